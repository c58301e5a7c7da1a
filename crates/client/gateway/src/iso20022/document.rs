//! Bounded XML parsing, and access to the elements of one namespace.

use std::borrow::Cow;

use anyhow::{Context, Result, bail, ensure};
use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use quick_xml::escape::escape;
use quick_xml::events::Event;
use roxmltree::{Document, Node, ParsingOptions};

use super::NAMESPACE_PREFIX;

pub const MAX_MESSAGE_BYTES: usize = 4 << 20;
const MAX_NODE_COUNT: u32 = 500_000;
const MAX_DEPTH: usize = 32;
/// Includes namespace declarations. The parser's time is quadratic in this count.
const MAX_ATTRIBUTE_COUNT: usize = 32;

/// The encoding is that of the byte order mark, or else that of the declaration, or else UTF-8.
pub fn decode_text(bytes: &[u8]) -> Result<Cow<'_, str>> {
    ensure!(bytes.len() <= MAX_MESSAGE_BYTES, "the message exceeds {MAX_MESSAGE_BYTES} bytes");
    let (encoding, mark_length) = match (Encoding::for_bom(bytes), bytes) {
        (Some(found), _) => found,
        (None, [b'<', 0, ..]) => (UTF_16LE, 0),
        (None, [0, b'<', ..]) => (UTF_16BE, 0),
        (None, _) => (find_declared_encoding(bytes)?, 0),
    };
    let text = encoding.decode_without_bom_handling_and_without_replacement(&bytes[mark_length..]);
    text.with_context(|| format!("the message is not valid {}", encoding.name()))
}

fn find_declared_encoding(bytes: &[u8]) -> Result<&'static Encoding> {
    let declaration =
        bytes.trim_ascii_start().split(|byte| *byte == b'>').next().filter(|tag| tag.starts_with(b"<?xml"));
    let rest = declaration.and_then(|tag| str::from_utf8(tag).ok()?.split_once("encoding"));
    let Some(label) = rest.and_then(|(_, rest)| rest.split(['"', '\'']).nth(1)) else { return Ok(UTF_8) };
    let encoding = Encoding::for_label_no_replacement(label.as_bytes());
    // A declaration that is readable as ASCII is not in UTF-16, whatever it says.
    Ok(encoding.with_context(|| format!("the encoding {label:.40?} is unknown"))?.output_encoding())
}

/// A streaming pass that rejects what would make building the tree expensive.
fn check_limits(text: &str) -> Result<()> {
    let (mut reader, mut depth) = (quick_xml::Reader::from_str(text), 0);
    loop {
        let event = reader.read_event().context("the XML is malformed")?;
        if let Event::Start(tag) | Event::Empty(tag) = &event {
            ensure!(depth < MAX_DEPTH, "the XML is nested deeper than {MAX_DEPTH} elements");
            let has_excess = tag.attributes().with_checks(false).nth(MAX_ATTRIBUTE_COUNT).is_some();
            ensure!(!has_excess, "an element has more than {MAX_ATTRIBUTE_COUNT} attributes");
        }
        match event {
            Event::Start(_) => depth += 1,
            Event::End(_) => depth = depth.saturating_sub(1),
            Event::DocType(_) => bail!("a DTD is forbidden"),
            Event::Eof => return Ok(()),
            _ => {}
        }
    }
}

pub fn parse_tree(text: &str) -> Result<Document<'_>> {
    let text = text.trim_start();
    check_limits(text)?;
    let options = ParsingOptions { allow_dtd: false, nodes_limit: MAX_NODE_COUNT, ..ParsingOptions::default() };
    Document::parse_with_options(text, options).context("the XML is malformed")
}

/// The only `Document` element of ISO 20022, inside any envelope, and its message name, such as `pacs.008.001.08`.
pub fn find_document<'a>(tree: &'a Document<'a>) -> Result<(Element<'a>, &'a str)> {
    let get_name = |node: &Node<'a, 'a>| {
        node.tag_name().namespace()?.strip_prefix(NAMESPACE_PREFIX).filter(|_| node.tag_name().name() == "Document")
    };
    let mut documents = tree.descendants().filter_map(|node| Some((Element(node), get_name(&node)?)));
    let document = documents
        .next()
        .with_context(|| format!("no Document element has a namespace that starts with {NAMESPACE_PREFIX}"))?;
    ensure!(documents.next().is_none(), "the message has several Document elements, expected one");
    Ok(document)
}

/// A path is a list of child names that `/` separates.
#[derive(Clone, Copy)]
pub struct Element<'a>(Node<'a, 'a>);

impl<'a> Element<'a> {
    pub fn from_root(tree: &'a Document<'a>) -> Self {
        Self(tree.root_element())
    }

    pub fn list_children(self, name: &str) -> impl Iterator<Item = Self> {
        let namespace = self.0.tag_name().namespace();
        self.0
            .children()
            .filter(move |child| child.tag_name().name() == name && child.tag_name().namespace() == namespace)
            .map(Self)
    }

    /// A repeated element is an error, because two readers could choose differently.
    pub fn find_element(mut self, path: &str) -> Result<Option<Self>> {
        for name in path.split('/') {
            let mut children = self.list_children(name);
            let Some(child) = children.next() else { return Ok(None) };
            ensure!(children.next().is_none(), "{name} occurs twice in {path}");
            self = child;
        }
        Ok(Some(self))
    }

    pub fn require_element(self, path: &str) -> Result<Self> {
        self.find_element(path)?.with_context(|| format!("{path} is missing"))
    }

    /// Skips comments, and replaces each line break and tab, with the indentation around it, by one space.
    pub fn read_text(self) -> Result<String> {
        ensure!(
            self.0.first_element_child().is_none(),
            "{} contains an element, expected text",
            self.0.tag_name().name()
        );
        let text: String = self.0.children().filter(Node::is_text).filter_map(|child| child.text()).collect();
        Ok(Vec::from_iter(text.split(['\n', '\r', '\t']).map(str::trim).filter(|part| !part.is_empty())).join(" "))
    }

    /// The text of the first of `paths` that has any.
    pub fn find_text(self, paths: &[&str]) -> Result<Option<String>> {
        for path in paths {
            if let Some(text) =
                self.find_element(path)?.map(Self::read_text).transpose()?.filter(|text| !text.is_empty())
            {
                return Ok(Some(text));
            }
        }
        Ok(None)
    }

    pub fn require_text(self, paths: &[&str]) -> Result<String> {
        self.find_text(paths)?.with_context(|| format!("{} is missing", paths.join(" or ")))
    }

    pub fn get_attribute(self, name: &str) -> Option<&'a str> {
        self.0.attribute(name)
    }

    /// A standalone copy without prefixes, comments and indentation.
    pub fn serialize_subtree(self) -> String {
        let mut output = String::new();
        write_subtree(self.0, None, &mut output);
        output
    }
}

fn write_subtree(node: Node, parent_namespace: Option<&str>, output: &mut String) {
    let (name, namespace) = (node.tag_name().name(), node.tag_name().namespace());
    output.extend(["<", name]);
    let declaration = (namespace != parent_namespace).then(|| ("xmlns", namespace.unwrap_or_default()));
    let attributes = node.attributes().filter(|attribute| attribute.namespace().is_none());
    for (name, value) in
        declaration.into_iter().chain(attributes.map(|attribute| (attribute.name(), attribute.value())))
    {
        output.extend([" ", name, "=\"", &escape(value), "\""]);
    }
    output.push('>');
    let is_leaf = node.first_element_child().is_none();
    for child in node.children() {
        match child.text().filter(|text| child.is_text() && (is_leaf || !text.trim().is_empty())) {
            Some(text) => output.push_str(&escape(text)),
            None if child.is_element() => write_subtree(child, namespace, output),
            None => {}
        }
    }
    output.extend(["</", name, ">"]);
}
