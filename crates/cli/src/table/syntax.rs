//! Lines and fields. The `csv` crate accepts malformed quoting, and does not tell which fields were quoted.

use std::borrow::Cow;
use std::io::BufRead;

use anyhow::{Context, Result, ensure};

const MAX_LINE_BYTES: usize = 1 << 20;

pub struct LineReader {
    input: Box<dyn BufRead>,
    /// The number of the last line that was read, from 1.
    pub line_number: u64,
}

impl LineReader {
    pub fn new(input: impl BufRead + 'static) -> Self {
        Self { input: Box::new(input), line_number: 0 }
    }

    /// Returns the next line with its LF, CRLF or CR, which only the last line can lack.
    pub fn read_line(&mut self) -> Result<Option<String>> {
        let mut line = Vec::new();
        self.line_number += 1;
        while !matches!(line.last(), Some(b'\r' | b'\n')) {
            let buffer = self.input.fill_buf()?;
            if buffer.is_empty() {
                break;
            }
            let length = buffer.iter().position(|byte| b"\r\n".contains(byte)).map_or(buffer.len(), |index| index + 1);
            line.extend_from_slice(&buffer[..length]);
            self.input.consume(length);
            ensure!(line.len() <= MAX_LINE_BYTES, "line {} exceeds {MAX_LINE_BYTES} bytes", self.line_number);
        }
        if line.ends_with(b"\r") && self.input.fill_buf()?.starts_with(b"\n") {
            self.input.consume(1);
        }
        Ok((!line.is_empty()).then(|| String::from_utf8_lossy(&line).into_owned()))
    }
}

pub struct Field<'a> {
    /// Without quotes and surrounding whitespace.
    pub text: Cow<'a, str>,
    pub is_quoted: bool,
}

/// Splits by RFC 4180, but a field cannot hold a line break: two stray quotes would hide the rows between them.
pub fn split_fields(line: &str, delimiter: char) -> Result<Vec<Field<'_>>> {
    let (mut fields, mut remainder) = (Vec::new(), Some(line));
    while let Some(text) = remainder {
        let field;
        (field, remainder) =
            parse_field(text, delimiter).with_context(|| format!("malformed quoting in field {}", fields.len() + 1))?;
        fields.push(field);
    }
    Ok(fields)
}

/// Returns the first field of `text`, and the text after its delimiter.
fn parse_field(text: &str, delimiter: char) -> Result<(Field<'_>, Option<&str>)> {
    let is_padding = |character: char| character.is_whitespace() && character != delimiter;
    let Some(quoted_text) = text.trim_start_matches(is_padding).strip_prefix('"') else {
        let (content, remainder) = split_at_delimiter(text, delimiter);
        ensure!(!content.contains('"'), "an unquoted field holds a quote; quote the field, and double the inner quote");
        return Ok((Field { text: content.trim().into(), is_quoted: false }, remainder));
    };
    let mut length = 0;
    loop {
        length +=
            quoted_text[length..].find('"').context("the quote is not closed, or the field holds a line break")?;
        if !quoted_text[length..].starts_with("\"\"") {
            break;
        }
        length += 2;
    }
    let (padding, remainder) = split_at_delimiter(&quoted_text[length + 1..], delimiter);
    ensure!(padding.trim().is_empty(), "text follows the closing quote");
    Ok((Field { text: quoted_text[..length].trim().replace("\"\"", "\"").into(), is_quoted: true }, remainder))
}

fn split_at_delimiter(text: &str, delimiter: char) -> (&str, Option<&str>) {
    text.split_once(delimiter).map_or((text, None), |(field, remainder)| (field, Some(remainder)))
}
