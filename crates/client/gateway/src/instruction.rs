//! A payment as the bank gave it, in JSON, pacs.008 or pacs.004.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::directory::strip_branch;
use crate::iso20022::find_instruction_id;
use crate::money::split_decimal;
use crate::reason::is_reason_code;

pub const MAX_ID_CHARS: usize = 35;
const MAX_TEXT_CHARS: usize = 140;
const MAX_XML_BYTES: usize = 16 << 10;
/// ISO 20022's value for an absent `EndToEndId`.
const NOT_PROVIDED: &str = "NOTPROVIDED";

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Instruction {
    /// The bank's own id, of 1 to 35 characters. An id is paid at most once.
    pub id: String,
    /// When the bank created the payment, in RFC 3339 with a UTC offset. Keep it unchanged in a resend.
    pub created_at: String,
    /// A decimal number, such as `12.50`.
    pub amount: String,
    pub currency: String,
    #[serde(default)]
    pub debtor: Party,
    pub creditor: Party,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub end_to_end_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uetr: Option<String>,
    /// Up to 140 characters.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub remittance: Option<String>,
    /// The latest time of settlement, in RFC 3339. With it, the payment waits in the queue for funds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deadline: Option<String>,
    /// The queue releases higher values first. The default is 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub priority: Option<i32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub return_of: Option<ReturnOf>,
    /// The whole CdtTrfTxInf or TxInf element of an ISO 20022 message, for the payee's bank.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transaction_xml: Option<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Party {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// Required, except in a return.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub iban: Option<String>,
    /// The party's bank. A return requires the creditor's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bic: Option<String>,
}

impl Party {
    /// `bic` without its branch code, or unchanged if it is malformed.
    fn get_bank_bic(&self) -> Option<&str> {
        self.bic.as_deref().map(|bic| strip_branch(bic).unwrap_or(bic))
    }
}

/// Makes a payment the return of one that the bank `creditor.bic` sent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReturnOf {
    /// That bank's id of the payment.
    pub id: String,
    /// An ISO 20022 return reason code, such as AC04.
    pub reason_code: String,
}

/// False for control characters, and for those that XML cannot carry.
pub fn is_printable(character: char) -> bool {
    !character.is_control() && !matches!(character, '\u{fffe}' | '\u{ffff}')
}

pub fn check_text(name: &str, text: &str, max_char_count: usize) -> Result<()> {
    let char_count = text.chars().count();
    ensure!(
        (1..=max_char_count).contains(&char_count),
        "{name} has {char_count} characters, expected 1 to {max_char_count}"
    );
    ensure!(text.chars().all(is_printable), "{name} contains a control character");
    Ok(())
}

/// Returns Unix milliseconds.
pub fn parse_time(name: &str, text: &str) -> Result<u64> {
    let time = text.parse::<jiff::Timestamp>().ok().filter(|_| text.len() <= 40);
    let time_ms = time.and_then(|time| u64::try_from(time.as_millisecond()).ok()).filter(|time_ms| *time_ms > 0);
    time_ms.with_context(|| {
        format!("{name} is {text:.40?}, expected a time with a UTC offset, such as 2027-01-31T16:00:00Z")
    })
}

pub fn format_time(time_ms: u64) -> String {
    let time = i64::try_from(time_ms).ok().and_then(|time_ms| jiff::Timestamp::from_millisecond(time_ms).ok());
    format!("{:.3}", time.unwrap_or(jiff::Timestamp::MAX))
}

pub fn get_clock_ms() -> u64 {
    jiff::Timestamp::now().as_millisecond().max(0).cast_unsigned()
}

pub fn is_uuid_v4(text: &str) -> bool {
    let is_valid = |(index, byte): (usize, u8)| match index {
        8 | 13 | 18 | 23 => byte == b'-',
        14 => byte == b'4',
        19 => b"89ab".contains(&byte),
        _ => byte.is_ascii_digit() || (b'a'..=b'f').contains(&byte),
    };
    text.len() == 36 && text.bytes().enumerate().all(is_valid)
}

impl Instruction {
    /// Checks the formats and lengths. [`crate::directory`] checks the values.
    pub fn check_format(&self) -> Result<()> {
        for (name, text, max_char_count) in [
            ("id", Some(&self.id), MAX_ID_CHARS),
            ("amount", Some(&self.amount), MAX_ID_CHARS),
            ("currency", Some(&self.currency), MAX_ID_CHARS),
            ("end_to_end_id", self.end_to_end_id.as_ref(), MAX_ID_CHARS),
            ("remittance", self.remittance.as_ref(), MAX_TEXT_CHARS),
            ("return_of.id", self.return_of.as_ref().map(|original| &original.id), MAX_ID_CHARS),
            ("debtor.name", self.debtor.name.as_ref(), MAX_TEXT_CHARS),
            ("debtor.iban", self.debtor.iban.as_ref(), 42),
            ("debtor.bic", self.debtor.bic.as_ref(), MAX_ID_CHARS),
            ("creditor.name", self.creditor.name.as_ref(), MAX_TEXT_CHARS),
            ("creditor.iban", self.creditor.iban.as_ref(), 42),
            ("creditor.bic", self.creditor.bic.as_ref(), MAX_ID_CHARS),
        ] {
            text.map_or(Ok(()), |text| check_text(name, text, max_char_count))?;
        }
        // XML loses that white space, so one id would have two spellings.
        ensure!(self.id.trim() == self.id, "id {:?} starts or ends with white space", self.id);
        ensure!(self.uetr.as_deref().is_none_or(is_uuid_v4), "uetr must be a UUID of version 4 in lower case");
        let reason_code = self.return_of.as_ref().map(|original| original.reason_code.as_str());
        ensure!(reason_code.is_none_or(is_reason_code), "return_of.reason_code must be 4 capital letters or digits");
        let xml_length = self.transaction_xml.as_ref().map_or(0, String::len);
        ensure!(
            xml_length <= MAX_XML_BYTES,
            "the transaction has {xml_length} bytes of XML, expected at most {MAX_XML_BYTES}"
        );
        self.parse_times().map(drop)
    }

    /// `created_at` and `deadline`, in Unix milliseconds.
    pub fn parse_times(&self) -> Result<(u64, Option<u64>)> {
        let deadline_ms = self.deadline.as_ref().map(|text| parse_time("deadline", text)).transpose()?;
        Ok((parse_time("created_at", &self.created_at)?, deadline_ms))
    }

    /// The first field that makes `other` a different payment. Times and the priority may change in a resend.
    pub fn find_difference(&self, other: &Self) -> Option<&'static str> {
        let is_same_party = |left: &Party, right: &Party| (&left.name, &left.iban) == (&right.name, &right.iban);
        let comparisons = [
            ("amount", split_decimal(&self.amount) == split_decimal(&other.amount)),
            ("currency", self.currency == other.currency),
            ("debtor", is_same_party(&self.debtor, &other.debtor)),
            ("creditor", is_same_party(&self.creditor, &other.creditor)),
            ("end_to_end_id", self.end_to_end_id == other.end_to_end_id),
            ("uetr", other.uetr.is_none() || self.uetr == other.uetr),
            ("remittance", self.remittance == other.remittance),
            ("return_of", self.return_of == other.return_of),
            ("creditor.bic", self.return_of.is_none() || self.creditor.get_bank_bic() == other.creditor.get_bank_bic()),
        ];
        comparisons.into_iter().find_map(|(name, is_equal)| (!is_equal).then_some(name))
    }

    /// The name of the first identifier that a status request or a return gives, and that this payment does not have.
    pub fn find_mismatched_identifier(
        &self,
        instruction_id: Option<&str>,
        end_to_end_id: Option<&str>,
        uetr: Option<&str>,
    ) -> Option<&'static str> {
        let own_end_to_end_id = self.end_to_end_id.as_deref().unwrap_or(NOT_PROVIDED);
        let comparisons = [
            ("InstrId", instruction_id.is_none_or(|id| find_instruction_id(self).as_deref() == Some(id))),
            ("EndToEndId", end_to_end_id.is_none_or(|id| id == own_end_to_end_id)),
            ("UETR", uetr.is_none() || uetr == self.uetr.as_deref()),
        ];
        comparisons.into_iter().find_map(|(name, is_equal)| (!is_equal).then_some(name))
    }
}
