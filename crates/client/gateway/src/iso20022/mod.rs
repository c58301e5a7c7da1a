//! ISO 20022 messages: pacs.008, pacs.004 and pacs.028 are read, and pacs.002, camt.053 and camt.054 are written.

mod document;
mod reports;
mod requests;
mod writer;

pub use document::MAX_MESSAGE_BYTES;
pub(crate) use reports::{StatementPage, TransactionReport, write_notification, write_statement, write_status_report};
pub(crate) use requests::find_instruction_id;
pub use requests::{Content, Message, Original, parse_message};

const NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";
