//! The members' shared file that maps IBANs and BICs to ledger accounts and gateways.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use qledger_types::{AccountId, Hash};
use serde::Deserialize;

use crate::config::read_toml;
use crate::instruction::{Instruction, Party};
use crate::money::parse_amount;
use crate::reason::{self, Reason};
use crate::record::Transfer;

/// The most that ISO 20022 amounts allow.
const MAX_DECIMAL_COUNT: u8 = 5;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Directory {
    /// The number of decimals by currency code.
    pub currencies: BTreeMap<String, u8>,
    pub banks: Vec<Bank>,
    #[serde(skip)]
    bank_indexes_by_prefix: HashMap<String, usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bank {
    pub bic: String,
    /// Each is a country code and the start of the account number that follows the check digits.
    pub iban_prefixes: Vec<String>,
    /// The settlement account by currency code.
    pub accounts: BTreeMap<String, AccountId>,
    pub gateway_url: Option<String>,
    /// The SHA-256 fingerprints of its gateway's certificates. A second one allows a rotation.
    #[serde(default)]
    pub certificates: Vec<Hash>,
}

fn is_capital_or_digit(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
}

fn is_capital(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_uppercase())
}

/// The first 8 characters, which name the bank without its branch. `None` if `bic` is malformed.
pub fn strip_branch(bic: &str) -> Option<&str> {
    (matches!(bic.len(), 8 | 11) && is_capital_or_digit(bic) && is_capital(&bic[4..6])).then(|| &bic[..8])
}

/// ISO 13616. Both arguments have only capital letters and digits.
pub fn build_iban(country: &str, account_number: &str) -> String {
    let digits = account_number.chars().chain(country.chars()).filter_map(|character| character.to_digit(36));
    let remainder = digits.fold(0, |remainder, digit| (remainder * if digit < 10 { 10 } else { 100 } + digit) % 97);
    format!("{country}{:02}{account_number}", 98 - remainder * 100 % 97)
}

fn check_iban(iban: &str) -> Result<(), &'static str> {
    if !((15..=34).contains(&iban.len()) && is_capital_or_digit(iban) && is_capital(&iban[..2])) {
        return Err("must be a country code and 13 to 32 capital letters or digits, without spaces");
    }
    (build_iban(&iban[..2], &iban[4..]) == iban).then_some(()).ok_or("has wrong check digits")
}

impl Directory {
    pub fn load(path: &Path) -> Result<Self> {
        read_toml::<Self>(path)?.build_index().with_context(|| format!("{} is invalid", path.display()))
    }

    fn build_index(mut self) -> Result<Self> {
        for (code, decimal_count) in &self.currencies {
            ensure!(code.len() == 3 && is_capital(code), "currency {code:?} must be 3 capital letters");
            ensure!(
                *decimal_count <= MAX_DECIMAL_COUNT,
                "{code} has {decimal_count} decimals, expected at most {MAX_DECIMAL_COUNT}"
            );
        }
        let (mut bics, mut accounts, mut certificates) = (HashSet::new(), HashSet::new(), HashSet::new());
        for (bank_index, bank @ Bank { bic, .. }) in self.banks.iter().enumerate() {
            ensure!(strip_branch(bic) == Some(bic), "bic {bic:?} must be a BIC of 8 characters");
            ensure!(bics.insert(bic), "bic {bic} occurs twice");
            for prefix in &bank.iban_prefixes {
                let is_valid = prefix.len() > 2 && is_capital_or_digit(prefix) && is_capital(&prefix[..2]);
                ensure!(is_valid, "IBAN prefix {prefix:?} must be a country code and a bank code");
                let previous_index = self.bank_indexes_by_prefix.insert(prefix.clone(), bank_index);
                ensure!(previous_index.is_none(), "IBAN prefix {prefix} occurs twice");
            }
            for (currency, account) in &bank.accounts {
                ensure!(
                    self.currencies.contains_key(currency),
                    "{bic} has an account in {currency}, which is not in [currencies]"
                );
                ensure!(accounts.insert(account), "account {account} occurs twice");
            }
            for certificate in &bank.certificates {
                ensure!(certificates.insert(certificate), "certificate {certificate} occurs twice");
            }
            if let Some(url) = &bank.gateway_url {
                ensure!(
                    url.starts_with("https://") && reqwest::Url::parse(url).is_ok(),
                    "gateway_url of {bic} must be an https URL"
                );
                ensure!(!bank.certificates.is_empty(), "{bic} has a gateway_url, but no certificates");
            }
        }
        Ok(self)
    }

    pub fn find_bank(&self, bic: &str) -> Option<&Bank> {
        let bic = strip_branch(bic)?;
        self.banks.iter().find(|bank| bank.bic == bic)
    }

    /// The bank with the longest matching prefix. `iban` must be valid.
    fn find_iban_bank(&self, iban: &str) -> Option<&Bank> {
        let key = [&iban[..2], &iban[4..]].concat();
        let bank_index = (3..=key.len()).rev().find_map(|length| self.bank_indexes_by_prefix.get(&key[..length]))?;
        Some(&self.banks[*bank_index])
    }

    /// The transfer with which `payer` settles `instruction`, and the payee's bank.
    pub fn resolve_transfer(&self, payer: &Bank, instruction: &Instruction) -> Result<(Transfer, &Bank), Reason> {
        let Instruction { currency, debtor, creditor, .. } = instruction;
        let get_account = |bank: &Bank| {
            let build_reason = || {
                Reason::new(reason::INVALID_CURRENCY, format!("{} has no account in currency {currency:?}", bank.bic))
            };
            bank.accounts.get(currency).copied().ok_or_else(build_reason)
        };
        let from = get_account(payer)?;
        let amount = parse_amount(&instruction.amount, currency, self.currencies[currency])?;
        let is_return = instruction.return_of.is_some();
        let debtor_codes = [reason::INVALID_DEBTOR_ACCOUNT, reason::INVALID_DEBTOR_BANK, reason::INVALID_DEBTOR_BANK];
        let debtor_bank = self.resolve_party("debtor", debtor, is_return, debtor_codes)?;
        if let Some(Bank { bic, .. }) = debtor_bank.filter(|bank| bank.bic != payer.bic) {
            return Err(Reason::new(
                reason::INVALID_DEBTOR_BANK,
                format!("the debtor's bank is {bic}, expected {}", payer.bic),
            ));
        }
        let creditor_codes =
            [reason::INVALID_CREDITOR_ACCOUNT, reason::INVALID_CREDITOR_BANK, reason::CREDITOR_BANK_NOT_REGISTERED];
        let payee = (self.resolve_party("creditor", creditor, is_return, creditor_codes)?)
            .ok_or_else(|| Reason::new(reason::INVALID_CREDITOR_BANK, "a return needs creditor.bic"))?;
        if payee.bic == payer.bic {
            return Err(Reason::new(
                reason::NOT_SUPPORTED,
                format!("the debtor and the creditor are both at {}", payer.bic),
            ));
        }
        Ok((Transfer { from, to: get_account(payee)?, amount }, payee))
    }

    fn resolve_party(
        &self,
        role: &str,
        party: &Party,
        is_return: bool,
        [account_code, bank_code, unknown_code]: [&str; 3],
    ) -> Result<Option<&Bank>, Reason> {
        let build_unknown = |name, value| {
            Reason::new(unknown_code, format!("no bank in the directory has the {role}'s {name} {value:?}"))
        };
        let iban_bank = match &party.iban {
            Some(iban) => {
                check_iban(iban)
                    .map_err(|cause| Reason::new(account_code, format!("the {role}'s IBAN {iban:?} {cause}")))?;
                Some(self.find_iban_bank(iban).ok_or_else(|| build_unknown("IBAN", iban))?)
            }
            None if is_return => None,
            None => return Err(Reason::new(account_code, format!("the {role} has no IBAN"))),
        };
        let Some(bic) = &party.bic else { return Ok(iban_bank) };
        match iban_bank {
            Some(bank) if strip_branch(bic) == Some(&bank.bic) => Ok(iban_bank),
            Some(bank) => Err(Reason::new(
                bank_code,
                format!("the {role}'s BIC is {bic:?}, but the IBAN belongs to {}", bank.bic),
            )),
            None => self.find_bank(bic).map(Some).ok_or_else(|| build_unknown("BIC", bic)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_directory(second_bank: &str) -> Result<Directory> {
        let first_bank = "{ bic = 'AAAADEFF', iban_prefixes = ['DE3704'], accounts = { EUR = 1 } }";
        toml::from_str::<Directory>(&format!("currencies.EUR = 2\nbanks = [{first_bank}, {second_bank}]"))?
            .build_index()
    }

    #[test]
    fn every_single_character_error_in_an_iban_is_detected() {
        for iban in ["DE89370400440532013000", "GB82WEST12345698765432", "NO9386011117947"] {
            assert_eq!(check_iban(iban), Ok(()));
            for (index, byte) in iban.bytes().enumerate() {
                let replacement = if byte == b'9' { '0' } else { char::from(byte + 1) };
                assert!(check_iban(&format!("{}{replacement}{}", &iban[..index], &iban[index + 1..])).is_err());
            }
        }
        assert!(check_iban("Dé89370400440532013000").is_err());
    }

    #[test]
    fn longest_prefix_selects_the_bank() {
        let directory = parse_directory("{ bic = 'BBBBDEFF', iban_prefixes = ['DE37040044'], accounts = {} }").unwrap();
        assert_eq!(directory.find_iban_bank("DE89370400440532013000").unwrap().bic, "BBBBDEFF");
        assert_eq!(directory.find_iban_bank(&build_iban("DE", "370400450532013000")).unwrap().bic, "AAAADEFF");
    }

    #[test]
    fn ambiguous_directory_is_refused() {
        for bank in [
            "{ bic = 'AAAADEFF', iban_prefixes = [], accounts = {} }",
            "{ bic = 'BBBBDEFF', iban_prefixes = ['DE3704'], accounts = {} }",
            "{ bic = 'BBBBDEFF', iban_prefixes = [], accounts = { EUR = 1 } }",
        ] {
            assert!(parse_directory(bank).err().unwrap().to_string().contains("occurs twice"));
        }
    }
}
