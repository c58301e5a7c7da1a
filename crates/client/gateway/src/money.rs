//! Decimal amounts, and the ledger's integer units.

use crate::reason::{self, Reason};

/// ISO 20022 allows 18 digits. That also fits an SQL BIGINT.
const MAX_UNITS: u64 = 999_999_999_999_999_999;

/// The digits before and after the point, without leading and trailing zeros. `None` if `text` is no decimal number.
pub fn split_decimal(text: &str) -> Option<(&str, &str)> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let is_number =
        whole.len() + fraction.len() > 0 && whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
    is_number.then(|| (whole.trim_start_matches('0'), fraction.trim_end_matches('0')))
}

pub fn parse_amount(text: &str, currency: &str, decimal_count: u8) -> Result<u64, Reason> {
    let build_reason = |code, cause: &str| Reason::new(code, format!("amount {text:?} {cause}"));
    let (whole, fraction) = split_decimal(text)
        .ok_or_else(|| build_reason(reason::INVALID_AMOUNT, "must have only digits and one decimal point"))?;
    // Written zeros count, because 1.000 may mean one thousand.
    let written_count = text.split_once('.').map_or(0, |(_, digits)| digits.len());
    if written_count > decimal_count.into() {
        let cause = format!("has {written_count} decimals, but {currency} has {decimal_count}");
        return Err(build_reason(reason::INVALID_DECIMALS, &cause));
    }
    match format!("0{whole}{fraction:0<width$}", width = decimal_count.into()).parse() {
        Ok(0) => Err(build_reason(reason::ZERO_AMOUNT, "is zero")),
        Ok(units @ ..=MAX_UNITS) => Ok(units),
        _ => Err(build_reason(reason::INVALID_AMOUNT, "has more than 18 digits")),
    }
}

pub fn format_amount(units: u64, decimal_count: u8) -> String {
    let scale = 10u64.pow(decimal_count.into());
    match decimal_count {
        0 => units.to_string(),
        _ => format!("{}.{:0width$}", units / scale, units % scale, width = decimal_count.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_convert_exactly() {
        for (text, units) in [("12.5", 1250), ("0.01", 1), (".5", 50), ("007", 700), ("9999999999999999.99", MAX_UNITS)]
        {
            assert_eq!(parse_amount(text, "EUR", 2), Ok(units));
            assert_eq!(parse_amount(&format_amount(units, 2), "EUR", 2), Ok(units));
        }
        assert_eq!((parse_amount("5", "JPY", 0), format_amount(5, 0).as_str()), (Ok(5), "5"));
    }

    #[test]
    fn invalid_amount_has_its_reason_code() {
        let cases =
            [("1.000", "CH20"), ("0.00", "AM01"), ("1,5", "AM12"), ("-1", "AM12"), ("1e3", "AM12"), (".", "AM12")];
        for (text, code) in cases.into_iter().chain([("10000000000000000", "AM12"), ("1.2.3", "AM12")]) {
            assert_eq!(parse_amount(text, "EUR", 2).unwrap_err().code, code, "{text}");
        }
    }
}
