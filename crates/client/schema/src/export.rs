//! The text formats of a member's exports, which the node and the commands write alike.

use qledger_types::Height;
use serde::{Deserialize, Serialize};

use crate::{MemberBalance, MemberEntry, OpenHold};

pub trait ExportRow: Serialize {
    const COLUMNS: &[&str];

    fn get_csv_fields(&self) -> impl Serialize {
        self
    }
}

impl ExportRow for MemberBalance {
    const COLUMNS: &[&str] = &["account", "balance", "held", "entry_count"];
}

impl ExportRow for OpenHold {
    const COLUMNS: &[&str] = &["from", "reference", "to", "amount"];
}

impl ExportRow for MemberEntry {
    const COLUMNS: &[&str] = &[
        "account",
        "entry",
        "height",
        "index",
        "time_ms",
        "id",
        "reference",
        "kind",
        "direction",
        "counterparty",
        "amount",
        "balance",
        "operation",
    ];

    fn get_csv_fields(&self) -> impl Serialize {
        (self.account, &self.entry)
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ExportFormat {
    /// JSON Lines.
    #[default]
    Json,
    Csv,
}

impl ExportFormat {
    pub fn encode_header<T: ExportRow>(self) -> Vec<u8> {
        match self {
            Self::Json => Vec::new(),
            Self::Csv => (T::COLUMNS.join(",") + "\n").into(),
        }
    }

    pub fn encode_rows<T: ExportRow>(self, rows: &[T]) -> Vec<u8> {
        let mut bytes = Vec::new();
        if self == Self::Csv {
            let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(&mut bytes);
            rows.iter().for_each(|row| writer.serialize(row.get_csv_fields()).expect("every field is a scalar"));
        } else {
            for row in rows {
                serde_json::to_writer(&mut bytes, row).expect("every key is a string");
                bytes.push(b'\n');
            }
        }
        bytes
    }

    /// The last line. It shows that the export is not truncated, which a proxy or a file can hide.
    pub fn encode_trailer<T: ExportRow>(self, height: Height) -> Vec<u8> {
        match self {
            Self::Json => format!("{{\"end\":{height}}}\n").into(),
            Self::Csv => format!("end,{height}{}\n", ",".repeat(T::COLUMNS.len() - 2)).into(),
        }
    }
}
