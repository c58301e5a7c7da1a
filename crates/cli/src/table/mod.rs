//! Reads the CSV files that people save from spreadsheets, one row at a time.

mod syntax;

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};

use self::syntax::{Field, LineReader, split_fields};

const DELIMITERS: [char; 4] = [',', ';', '\t', '|'];
const MAX_TITLE_ROWS: usize = 20;
const MAX_REPORTED_ERRORS: usize = 10;
/// The first bytes of a ZIP archive (xlsx, ods) and of an OLE2 file (xls).
const WORKBOOK_SIGNATURES: [&[u8; 4]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];

pub struct Table {
    lines: LineReader,
    delimiter: char,
    /// In lower case.
    column_names: Vec<String>,
    /// The text columns that would receive the rest of a number with a comma, in a row that omits a field.
    overflow_indexes: Vec<usize>,
}

pub struct Row<'a> {
    /// Counted from 1.
    pub line: u64,
    /// Whether a line break ends the row.
    pub is_terminated: bool,
    fields: Vec<Field<'a>>,
    table: &'a Table,
}

impl Table {
    /// A column that is in neither list holds free text.
    pub fn open(path: &Path, required_columns: &[&str], integer_columns: &[&str]) -> Result<Self> {
        let mut file = BufReader::new(File::open(path)?);
        let prefix = file.fill_buf()?;
        let is_workbook = WORKBOOK_SIGNATURES.iter().any(|signature| prefix.starts_with(*signature));
        ensure!(!is_workbook, "it is a spreadsheet workbook or a ZIP archive; save it as CSV UTF-8");
        let decoder = encoding_rs_io::DecodeReaderBytesBuilder::new().strip_bom(true).build(file);
        let mut lines = LineReader::new(BufReader::new(decoder));
        let (delimiter, names) = read_header(&mut lines, required_columns)?;
        let is_repeated = |(index, name): &(usize, &String)| !name.is_empty() && names[..*index].contains(name);
        if let Some((_, name)) = names.iter().enumerate().find(is_repeated) {
            bail!("the header names column {name:?} twice");
        }
        let is_integer = |index: usize| integer_columns.contains(&names[index].as_str());
        let is_text = |index: usize| !is_integer(index) && !required_columns.contains(&names[index].as_str());
        let overflow_indexes =
            (1..names.len()).filter(|index| delimiter == ',' && is_integer(index - 1) && is_text(*index)).collect();
        Ok(Self { lines, delimiter, column_names: names, overflow_indexes })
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
        let mut errors = Vec::new();
        while errors.len() < MAX_REPORTED_ERRORS
            && let Some(text) = self.lines.read_line()?
        {
            let line = self.lines.line_number;
            let result = split_fields(&text, self.delimiter).and_then(|fields| {
                if fields.iter().all(|field| field.text.is_empty()) {
                    return Ok(());
                }
                let row = Row { line, is_terminated: text.ends_with(['\r', '\n']), fields, table: &self };
                row.check_shape().and_then(|()| visit(&row))
            });
            if let Err(error) = result {
                errors.push(format!("\n  line {line}: {error:#}"));
            }
        }
        ensure!(errors.is_empty(), "invalid rows (at most {MAX_REPORTED_ERRORS} are listed):{}", errors.concat());
        Ok(())
    }
}

/// Finds the delimiter with which the first row that is no title names all of `required_columns`.
fn read_header(lines: &mut LineReader, required_columns: &[&str]) -> Result<(char, Vec<String>)> {
    let (mut delimiters, mut widest_header, mut title_count) = (DELIMITERS.to_vec(), Vec::new(), 0);
    while title_count <= MAX_TITLE_ROWS
        && let Some(line) = lines.read_line()?
    {
        title_count += usize::from(!line.trim().is_empty());
        for delimiter in std::mem::take(&mut delimiters) {
            let names: Vec<_> = match split_fields(&line, delimiter) {
                Ok(fields) => fields.iter().map(|field| field.text.to_lowercase()).collect(),
                Err(_) if !line.contains(delimiter) => Vec::new(),
                Err(error) if DELIMITERS.iter().all(|other| split_fields(&line, *other).is_err()) => {
                    return Err(error.context(format!("line {}", lines.line_number)));
                }
                Err(_) => continue,
            };
            if required_columns.iter().all(|required| names.iter().any(|name| name == required)) {
                return Ok((delimiter, names));
            }
            let is_title = names.iter().filter(|name| !name.is_empty()).count() < 2;
            if is_title {
                delimiters.push(delimiter);
            }
            if names.len() > widest_header.len() {
                widest_header = names;
            }
        }
    }
    // A token has at least 32 characters, and a key more. Either may be in a file that was given by mistake.
    widest_header.iter_mut().filter(|name| name.len() >= 32).for_each(|name| *name = "...".into());
    let (actual, expected) = (truncate_text(&widest_header.join(", ")), required_columns.join(", "));
    bail!("the header has the columns [{actual}], expected at least [{expected}]")
}

fn truncate_text(text: &str) -> String {
    text.chars().take(120).collect()
}

impl Row<'_> {
    /// An unquoted `1,000` adds a field. If the row also omits one, a text field starts with a digit instead.
    fn check_shape(&self) -> Result<()> {
        let (fields, names) = (&self.fields, &self.table.column_names);
        let (actual, expected) = (fields.len(), names.len());
        let hint = if self.is_terminated || actual > expected { "" } else { "; the file may be truncated" };
        ensure!(actual == expected, "the row has {actual} fields, expected {expected} as in the header{hint}");
        for (field, name) in fields.iter().zip(names) {
            ensure!(
                !name.is_empty() || field.text.is_empty(),
                "{:?} is in a column without a name",
                truncate_text(&field.text)
            );
        }
        for &index in &self.table.overflow_indexes {
            if !fields[index].is_quoted && fields[index].text.starts_with(|first: char| first.is_ascii_digit()) {
                let (name, text) = (&names[index], truncate_text(&fields[index].text));
                bail!(
                    "{name} {text} is ambiguous: it starts with a digit, so a comma before it may be a thousands \
                     separator or a decimal comma. If the row is correct, write \"{text}\" in quotes, make {name} the \
                     first column, or separate the fields with semicolons"
                );
            }
        }
        Ok(())
    }

    /// Fails if the file ends inside an unquoted field of `column`, which may therefore have lost digits.
    pub fn check_complete(&self, column: &str) -> Result<()> {
        let last_index = self.fields.len() - 1;
        ensure!(
            self.is_terminated || self.fields[last_index].is_quoted || self.find_column(column) != Some(last_index),
            "the file ends in {column} {} without a line break, so it may be truncated. If it is complete, add one",
            truncate_text(self.get_text(column))
        );
        Ok(())
    }

    fn find_column(&self, column: &str) -> Option<usize> {
        self.table.column_names.iter().position(|name| name == column)
    }

    /// Empty if there is no such column.
    pub fn get_text(&self, column: &str) -> &str {
        self.find_column(column).map_or("", |index| &self.fields[index].text)
    }

    /// Accepts only digits: `1.000` and `1,000` are each one or one thousand, depending on the locale.
    pub fn parse_integer<T: TryFrom<u64>>(&self, column: &str) -> Result<T> {
        let text = self.get_text(column);
        ensure!(!text.is_empty(), "{column} is empty");
        ensure!(
            text.bytes().all(|byte| byte.is_ascii_digit()),
            "{column} is {:?}, expected a whole number in digits only, without a sign, separator, decimals or exponent \
             (amounts count the smallest currency unit)",
            truncate_text(text)
        );
        let value = text.parse::<u64>().ok().and_then(|value| value.try_into().ok());
        value.ok_or_else(|| anyhow!("{column} {} is too large", truncate_text(text)))
    }

    pub fn parse_value<T: std::str::FromStr<Err: std::error::Error + Send + Sync + 'static>>(
        &self,
        column: &str,
    ) -> Result<T> {
        let text = self.get_text(column);
        text.parse().with_context(|| format!("{column} is {:?}", truncate_text(text)))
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
        is_cell_start = DELIMITERS.contains(&character) || is_cell_start && is_padding;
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
        Table::open(file.path(), &["to", "amount"], &["to", "amount"])?.visit_rows(|row| {
            rows.push((row.line, row.parse_integer("to")?, row.parse_integer("amount")?));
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
            ("to,amount,reference\n7,1,000", "line 2: reference 000 is ambiguous"),
            ("to,amount,reference\r\n1,2,\"a\"\r\n\r\n7,1250,50\r\n", "line 4: reference 50 is ambiguous"),
            ("to,amount,reference\r7,1,000.50", "reference 000.50 is ambiguous"),
            ("name,to,amount,reference,note\n\"a,\"\"b,\",7,12,5,\"c\"", "reference 5 is ambiguous"),
            ("to,amount,name\n7,12,50 EUR", "name 50 EUR is ambiguous"),
            ("amount,to,reference\n1,000,7", "reference 7 is ambiguous"),
            ("to,amount\n1,1E+15", "\"1E+15\""),
            ("to,amount\n4294967296,1", "to 4294967296 is too large"),
            ("to,amount,name\n1,2,\"a\n3,4,b\n", "line 2: malformed quoting in field 3"),
            ("to,amount,name\n1,2,a\"b\n", "an unquoted field holds a quote"),
            ("to,\"amount\n1,2\n", "line 1: malformed quoting"),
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
            "\u{feff}name,to,amount,reference\r\n\"a,\"\"b\"\",c\",7,1, \"000\" \r\n",
            "to;amount;reference\n7;1;000",
            "to,amount,reference,date\n7,1,rent,2027-01-08",
            "reference,to,amount\n000,7,1",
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
