//! Writes the elements of one message. A path is a list of nested element names that `/` separates.

use qledger_types::Reference;
use quick_xml::escape::escape;

use super::NAMESPACE_PREFIX;
use crate::instruction::{format_time, get_clock_ms, is_printable};

pub struct Writer {
    output: String,
    depth: usize,
}

/// A message of type `name`, with a group header that has a random id.
pub fn write_message(name: &str, body_name: &str, write_body: impl FnOnce(&mut Writer)) -> String {
    let output = format!("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<Document xmlns=\"{NAMESPACE_PREFIX}{name}\">\n");
    let mut writer = Writer { output, depth: 1 };
    writer.write_group(body_name, |writer| {
        writer.write_group("GrpHdr", |writer| {
            writer.write_text("MsgId", &Reference(rand::random()).to_string());
            writer.write_text("CreDtTm", &format_time(get_clock_ms()));
        });
        write_body(writer);
    });
    writer.output + "</Document>\n"
}

impl Writer {
    fn write_line(&mut self, start_path: &str, content: &str, end_path: &str) {
        self.output.extend(std::iter::repeat_n("  ", self.depth));
        self.output.extend(start_path.split_terminator('/').flat_map(|name| ["<", name, ">"]));
        self.output.push_str(content);
        self.output.extend(end_path.rsplit_terminator('/').flat_map(|name| ["</", name, ">"]));
        self.output.push('\n');
    }

    pub fn write_group(&mut self, path: &str, write_children: impl FnOnce(&mut Self)) {
        self.write_line(path, "", "");
        self.depth += 1;
        write_children(self);
        self.depth -= 1;
        self.write_line("", "", path);
    }

    pub fn write_text(&mut self, path: &str, text: &str) {
        self.write_line(path, &escape(text.replace(|character| !is_printable(character), " ")), path);
    }

    pub fn write_optional(&mut self, path: &str, text: &Option<String>) {
        text.iter().for_each(|text| self.write_text(path, text));
    }

    pub fn write_amount(&mut self, amount: &str, currency: &str) {
        self.write_line("", &format!("<Amt Ccy=\"{}\">{}</Amt>", escape(currency), escape(amount)), "");
    }
}
