//! Reads the CSV files that people save from spreadsheets, one row at a time.

use std::borrow::Cow;
use std::fs::File;
use std::io::{BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder, Terminator};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// With `\n`, the `\r` of CRLF is trimmed from the last field. The parser's own CRLF mode miscounts lines.
const TERMINATORS: [u8; 2] = *b"\n\r";
const MAX_TITLE_ROWS: usize = 20;
const MAX_REPORTED_ERRORS: usize = 10;
/// The first bytes of a ZIP archive (xlsx, ods) and of an OLE2 file (xls).
const WORKBOOK_SIGNATURES: [&[u8; 4]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];
/// Common units that are neither a currency symbol nor in upper case.
const CURRENCY_NAMES: &str = "eur euro euros usd dollar dollars gbp pound pounds chf fr kr zł kč ft lei";
/// These have the form of a currency code, but `13 JAN` is a date.
const MONTH_ABBREVIATIONS: &str = "JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC";

pub struct Table {
    reader: Reader<Box<dyn Read>>,
    /// The same text again, because `reader` does not tell which fields were quoted.
    raw_reader: BufReader<Box<dyn Read>>,
    delimiter: u8,
    /// In lower case.
    column_names: Vec<String>,
}

pub struct Row<'a> {
    /// Counted from 1.
    pub line: u64,
    record: &'a ByteRecord,
    /// With its quotes, and after any empty lines.
    raw_bytes: &'a [u8],
    delimiter: u8,
    column_names: &'a [String],
}

impl Table {
    /// Finds the delimiter with which the first row that is no title names all of `required_columns`.
    pub fn open(path: &Path, required_columns: &[&str]) -> Result<Self> {
        let mut signature = Vec::new();
        File::open(path)?.take(4).read_to_end(&mut signature)?;
        let is_workbook = WORKBOOK_SIGNATURES.iter().any(|workbook_signature| signature == *workbook_signature);
        ensure!(!is_workbook, "it is a spreadsheet workbook or a ZIP archive; save it as CSV UTF-8");
        let mut widest_header = Vec::new();
        for (terminator, delimiter) in TERMINATORS.iter().flat_map(|byte| DELIMITERS.map(|other| (*byte, other))) {
            let table = Self::read_header(path, terminator, delimiter)?;
            let names = &table.column_names;
            if names.iter().any(|name| name.contains(['\r', '\n'])) {
                continue;
            }
            if required_columns.iter().all(|name| table.has_column(name)) {
                let is_repeated = |(index, name): &(usize, &String)| !name.is_empty() && names[..*index].contains(name);
                if let Some((_, name)) = names.iter().enumerate().find(is_repeated) {
                    bail!("the header names column {name:?} twice");
                }
                return Ok(table);
            }
            if names.len() > widest_header.len() {
                widest_header = table.column_names;
            }
        }
        let (actual, expected) = (truncate_text(&widest_header.join(", ")), required_columns.join(", "));
        bail!("the header has the columns [{actual}], expected at least [{expected}]")
    }

    fn read_header(path: &Path, terminator: u8, delimiter: u8) -> Result<Self> {
        let mut reader = ReaderBuilder::new()
            .has_headers(false)
            .flexible(true)
            .delimiter(delimiter)
            .terminator(Terminator::Any(terminator))
            .from_reader(open_text(path)?);
        let mut column_names = Vec::new();
        for record in reader.byte_records().take(MAX_TITLE_ROWS + 1) {
            let names: Vec<_> = record?.iter().map(|field| decode_field(field).to_lowercase()).collect();
            let is_title = names.iter().filter(|name| !name.is_empty()).count() < 2;
            if !is_title {
                column_names = names;
                break;
            }
        }
        let mut raw_reader = BufReader::new(open_text(path)?);
        std::io::copy(&mut raw_reader.by_ref().take(reader.position().byte()), &mut std::io::sink())?;
        Ok(Self { reader, raw_reader, delimiter, column_names })
    }

    pub fn has_column(&self, name: &str) -> bool {
        self.column_names.iter().any(|candidate| candidate == name)
    }

    pub fn list_other_columns(&self, known_columns: &[&str]) -> Vec<&str> {
        let names = self.column_names.iter().map(String::as_str);
        names.filter(|name| !name.is_empty() && !known_columns.contains(name)).collect()
    }

    /// Calls `visit` for each row that is not empty. The error lists the first rows that failed, by line.
    pub fn visit_rows(mut self, mut visit: impl FnMut(&Row) -> Result<()>) -> Result<()> {
        let (mut record, mut raw_bytes, mut errors) = (ByteRecord::new(), Vec::new(), Vec::new());
        let mut offset = self.reader.position().byte();
        while errors.len() < MAX_REPORTED_ERRORS && self.reader.read_byte_record(&mut record)? {
            let position = self.reader.position();
            raw_bytes.resize((position.byte() - std::mem::replace(&mut offset, position.byte())) as usize, 0);
            self.raw_reader.read_exact(&mut raw_bytes)?;
            if record.iter().all(|field| decode_field(field).is_empty()) {
                continue;
            }
            // The parser counts only `\n`, so a file with `\r` terminators is numbered by record.
            let newline_count = record.as_slice().iter().filter(|byte| **byte == b'\n').count() as u64;
            let line = (position.line() - newline_count).saturating_sub(1).max(position.record());
            let row = Row {
                line,
                record: &record,
                raw_bytes: &raw_bytes,
                delimiter: self.delimiter,
                column_names: &self.column_names,
            };
            if let Err(error) = row.check_shape().and_then(|()| visit(&row)) {
                errors.push(format!("\n  line {line}: {error:#}"));
            }
        }
        ensure!(errors.is_empty(), "invalid rows (at most {MAX_REPORTED_ERRORS} are listed):{}", errors.concat());
        Ok(())
    }
}

/// Yields UTF-8 that ends with a line break.
fn open_text(path: &Path) -> Result<Box<dyn Read>> {
    let decoder = encoding_rs_io::DecodeReaderBytesBuilder::new().strip_bom(true).build(File::open(path)?);
    Ok(Box::new(decoder.chain(&b"\n"[..])))
}

fn is_digits(field: &[u8]) -> bool {
    !field.is_empty() && field.iter().all(u8::is_ascii_digit)
}

/// Whether `unit` has the form of an ISO 4217 code, is a symbol such as `€` or `US$`, or is in [`CURRENCY_NAMES`].
fn is_currency(unit: &str) -> bool {
    let is_code = unit.len() == 3 && unit.bytes().all(|byte| byte.is_ascii_uppercase());
    let is_symbol = |character| matches!(character, '$' | '¢'..='¥' | '\u{20a0}'..='\u{20cf}');
    let is_listed = |list: &str, word: &str| list.split(' ').any(|entry| entry == word);
    is_code && !is_listed(MONTH_ABBREVIATIONS, unit)
        || unit.chars().count() <= 3 && unit.ends_with(is_symbol)
        || is_listed(CURRENCY_NAMES, &unit.trim_end_matches('.').to_lowercase())
}

/// Whether `field` can follow a decimal comma or a thousands separator, as in `12,50`, `1,000.50` and `12,50 EUR`.
fn is_number_suffix(field: &[u8]) -> bool {
    let number_length = field.iter().take_while(|byte| byte.is_ascii_digit() || **byte == b'.').count();
    let (number, unit) = field.split_at(number_length);
    let is_suffix = match number.split_at_checked(3) {
        Some((group, [b'.', decimals @ ..])) => is_digits(group) && is_digits(decimals),
        _ => number.len() <= 3 && is_digits(number),
    };
    is_suffix && (unit.is_empty() || is_currency(&decode_field(unit)))
}

fn decode_field(field: &[u8]) -> Cow<'_, str> {
    match String::from_utf8_lossy(field) {
        Cow::Borrowed(text) => text.trim().into(),
        Cow::Owned(text) => text.trim().to_owned().into(),
    }
}

fn truncate_text(text: &str) -> String {
    text.chars().take(120).collect()
}

impl Row<'_> {
    /// An unquoted `1,000` adds a field, and an unclosed quote absorbs the following rows.
    fn check_shape(&self) -> Result<()> {
        let has_line_break = |field: &[u8]| field.trim_ascii().iter().any(|byte| b"\r\n".contains(byte));
        ensure!(!self.record.iter().any(has_line_break), "a field holds a line break; remove it, or close the quote");
        let (actual, expected) = (self.record.len(), self.column_names.len());
        ensure!(actual == expected, "the row has {actual} fields, expected {expected} as in the header");
        let mut fields = self.record.iter().map(decode_field).zip(self.column_names);
        match fields.find(|(field, name)| name.is_empty() && !field.is_empty()) {
            Some((field, _)) => bail!("{:?} is in a column without a name", truncate_text(&field)),
            None => Ok(()),
        }
    }

    fn find_column(&self, column: &str) -> Option<usize> {
        self.column_names.iter().position(|name| name == column)
    }

    /// Empty if there is no such column.
    pub fn get_text(&self, column: &str) -> Cow<'_, str> {
        self.find_column(column).and_then(|index| self.record.get(index)).map(decode_field).unwrap_or_default()
    }

    /// Accepts only digits: `1.000` and `1,000` are each one or one thousand, depending on the locale.
    pub fn parse_integer<T: TryFrom<u64>>(&self, column: &str) -> Result<T> {
        let text = self.get_text(column);
        ensure!(!text.is_empty(), "{column} is empty");
        ensure!(
            text.bytes().all(|byte| byte.is_ascii_digit()),
            "{column} is {:?}, expected a whole number in digits only, without a sign, separator, decimals or exponent \
             (amounts count the smallest currency unit)",
            truncate_text(&text)
        );
        let value = text.parse::<u64>().ok().and_then(|value| value.try_into().ok());
        value.ok_or_else(|| anyhow!("{column} {} is too large", truncate_text(&text)))
    }

    /// Like [`Self::parse_integer`], but also refuses an unquoted `1,000` or `12,50` in a row that has the expected
    /// field count because it omits an optional field. Every row must fill those of `id_columns` that the header has.
    pub fn parse_amount(&self, column: &str, id_columns: &[&str]) -> Result<u64> {
        let amount = self.parse_integer(column)?;
        if let Some(index) = self.find_column(column).filter(|index| self.may_be_split(*index, id_columns)) {
            let (suffix, next_column) = (decode_field(&self.record[index + 1]), &self.column_names[index + 1]);
            let split_id = index.checked_sub(1).and_then(|previous| self.get_split_id(previous, id_columns));
            let id_advice = split_id.map_or_else(String::new, |(prefix, group)| {
                format!(". If {prefix},{group} is one account id, write {prefix}{group}")
            });
            bail!(
                "{amount},{suffix} is ambiguous: it is either {column} {amount} with {next_column} {suffix}, or one \
                 number with a thousands separator or a decimal comma. For the first, write \"{suffix}\" in quotes, or \
                 make {column} the last column. For the second, write {column} in digits only, in the smallest \
                 currency unit, and give the row every field{id_advice}"
            );
        }
        Ok(amount)
    }

    /// Whether the row is also valid if the fields at `index` and `index + 1` are one number.
    fn may_be_split(&self, index: usize, id_columns: &[&str]) -> bool {
        if !self.record.get(index + 1).is_some_and(|field| is_number_suffix(field.trim_ascii_end())) {
            return false;
        }
        // In that reading, each column up to the omitted one takes the field of the next.
        let is_optional = |other: &usize| !id_columns.contains(&self.column_names[*other].as_str());
        let Some(omitted_index) = (index + 1..self.record.len()).find(is_optional) else { return false };
        let has_ids = (index + 2..=omitted_index).all(|other| is_digits(self.record[other].trim_ascii()));
        has_ids && self.is_unquoted_comma_pair(index)
    }

    /// Refuses an unquoted `1,234` in one of `id_columns`, in a row that is also valid with that id and without its
    /// last field. Accepts `1,234,5000` under `to,amount,reference`: it equals a row with a numeric reference.
    pub fn check_id_separators(&self, id_columns: &[&str], amount_column: &str) -> Result<()> {
        for (index, column) in self.column_names.iter().enumerate() {
            let Some((prefix, group)) = self.get_split_id(index, id_columns) else { continue };
            let integer_indexes = id_columns.iter().chain([&amount_column]).filter_map(|name| self.find_column(name));
            let later_indexes: Vec<_> = integer_indexes.filter(|other| *other > index).collect();
            // An id or amount does not normally start with 0.
            let has_leading_zero = later_indexes.contains(&(index + 1)) && group.starts_with('0');
            // In the other reading, each later column takes the field of the next.
            let is_valid_shifted = later_indexes
                .iter()
                .all(|other| self.record.get(other + 1).is_some_and(|field| is_digits(field.trim_ascii())));
            let is_ambiguous = later_indexes.is_empty() || has_leading_zero && is_valid_shifted;
            ensure!(
                !is_ambiguous,
                "{prefix},{group} is ambiguous: it is either {column} {prefix} with {} {group}, or one account id with \
                 a thousands separator. For the first, write \"{group}\" in quotes. For the second, write \
                 {prefix}{group}, and give the row every field",
                self.column_names[index + 1]
            );
        }
        Ok(())
    }

    /// Returns the fields at `index` and `index + 1` if they have the form `1,234` and start in one of `id_columns`.
    fn get_split_id(&self, index: usize, id_columns: &[&str]) -> Option<(Cow<'_, str>, Cow<'_, str>)> {
        let (prefix, group) =
            (self.record.get(index)?.trim_ascii_start(), self.record.get(index + 1)?.trim_ascii_end());
        let is_split = group.len() == 3
            && is_digits(group)
            && prefix.len() <= 3
            && is_digits(prefix)
            && !prefix.starts_with(b"0")
            && id_columns.contains(&self.column_names[index].as_str())
            && self.is_unquoted_comma_pair(index);
        is_split.then(|| (decode_field(prefix), decode_field(group)))
    }

    /// Whether a comma separates the fields at `index` and `index + 1`, and neither is quoted.
    fn is_unquoted_comma_pair(&self, index: usize) -> bool {
        let quoted_comma_count = self.record.iter().take(index).flatten().filter(|byte| **byte == b',').count();
        let raw_fields = self.raw_bytes.split(|byte| *byte == b',').skip(index + quoted_comma_count);
        self.delimiter == b',' && raw_fields.take(2).all(|field| !field.contains(&b'"'))
    }

    pub fn parse_value<T: std::str::FromStr<Err: std::error::Error + Send + Sync + 'static>>(
        &self,
        column: &str,
    ) -> Result<T> {
        let text = self.get_text(column);
        text.parse().with_context(|| format!("{column} is {:?}", truncate_text(&text)))
    }
}

/// Keeps a spreadsheet from evaluating `text`, also one that splits the line at another delimiter.
pub fn escape_formulas(text: &str) -> String {
    let (mut escaped, mut is_cell_start) = (String::with_capacity(text.len()), true);
    for character in text.chars() {
        if is_cell_start && "=+-@".contains(character) {
            escaped.push('\'');
        }
        escaped.push(character);
        let is_padding = character.is_whitespace() || character == '"';
        is_cell_start =
            u8::try_from(character).is_ok_and(|byte| DELIMITERS.contains(&byte)) || is_cell_start && is_padding;
    }
    escaped
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns `(line, to, amount)` for each row.
    fn read_rows(content: &[u8]) -> Result<Vec<(u64, u32, u64)>> {
        let (file, mut rows) = (tempfile::NamedTempFile::new()?, Vec::new());
        std::fs::write(&file, content)?;
        Table::open(file.path(), &["to", "amount"])?.visit_rows(|row| {
            rows.push((row.line, row.parse_integer("to")?, row.parse_amount("amount", &["to"])?));
            Ok(())
        })?;
        Ok(rows)
    }

    #[test]
    fn spreadsheet_dialects_give_the_same_rows() {
        let utf16: Vec<u8> =
            "\u{feff}to\tamount\r\n1\t20\r\n3\t40\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
        for content in [
            &b"to,amount\n1,20\n3,40"[..],
            b"\xef\xbb\xbfto,amount\r\n1,20\r\n3,40\r\n",
            b"to,amount,name\r1,20,a\r3,40,b\r",
            b"Amount; TO ;Name\n20;1;M\xfcller, A\n\"40\";\"3\";\"a;b\"\r\n;;\n",
            &utf16,
        ] {
            assert_eq!(read_rows(content).unwrap(), [(2, 1, 20), (3, 3, 40)], "{}", content.escape_ascii());
        }
        assert_eq!(read_rows(b"Payroll,\n\nto,amount\n\n,\n1,20\n").unwrap(), [(6, 1, 20)]);
    }

    #[test]
    fn ambiguous_rows_are_refused_by_line() {
        for (content, expected) in [
            ("to;amount\n1;1.000", "line 2: amount is \"1.000\""),
            ("to;amount\r\n\r\n1;1,000", "line 3: amount is \"1,000\""),
            ("to,amount\n1,1,000", "line 2: the row has 3 fields"),
            ("to,amount,\n1,1,000", "\"000\" is in a column without a name"),
            ("to,amount,reference\n7,1,000", "line 2: 1,000 is ambiguous: it is either amount 1 with reference 000"),
            ("to,amount,reference\r\n1,2,\"a\"\r\n\r\n7,1250,50\r\n", "line 4: 1250,50 is ambiguous"),
            ("to,amount,reference\r7,1,000.50", "1,000.50 is ambiguous"),
            ("name,to,amount,reference,note\n\"a,\"\"b,\",7,12,5,\"c\"", "12,5 is ambiguous"),
            ("to,amount,name\n7,12,50 EUR", "12,50 EUR is ambiguous"),
            ("amount,to,reference\n1,000,7", "either amount 1 with to 000"),
            ("to,amount\n1,1E+15", "\"1E+15\""),
            ("to,amount\n4294967296,1", "to 4294967296 is too large"),
            ("to,amount,name\n1,2,\"a\n3,4,b\n", "line 2: a field holds a line break"),
            ("to,amount,Amount\n1,2,3", "\"amount\" twice"),
            ("PK\x03\x04\x14\0", "spreadsheet workbook"),
            ("payee;amount\n1;2", "[payee, amount], expected at least [to, amount]"),
        ] {
            let message = format!("{:#}", read_rows(content.as_bytes()).unwrap_err());
            assert!(message.contains(expected), "{content:?}: {message}");
        }
    }

    #[test]
    fn digits_after_an_amount_are_accepted_if_they_cannot_continue_it() {
        for content in [
            "to,amount,reference\n7,1,\"000\"",
            "\u{feff}name,to,amount,reference\r\n\"a,b,c\",7,\"1\",000\r\n",
            "to;amount;reference\n7;1;000",
            "to, amount, reference\n7, 1, 000",
            "to,amount,reference\n7,1,2027",
            "to,amount,reference\n7,1,13 January",
            "to,reference,amount\n7,000,1",
            "amount,to\n1,7",
            "amount,to,reference\n1,7,rent",
            "amount,to,reference\n1,7,",
        ] {
            assert_eq!(read_rows(content.as_bytes()).unwrap(), [(2, 7, 1)], "{content:?}");
        }
    }

    #[test]
    fn formulas_are_escaped_after_any_delimiter() {
        assert_eq!(escape_formulas("=1+1; \"@a"), "'=1+1; \"'@a");
        assert_eq!(escape_formulas("INV-7"), "INV-7");
    }
}
