//! Writes pacs.002, camt.054 and camt.053. Elements are in the order that the schemas require.

use std::ops::Range;

use qledger_schema::{Direction, StatementEntry};

use super::Original;
use super::writer::{Writer, write_message};
use crate::gateway::Account;
use crate::instruction::format_time;
use crate::reason::Reason;
use crate::record::{PaymentStatus, Record, Status};

const MAX_INFORMATION_CHARS: usize = 105;

pub enum TransactionReport {
    Known(PaymentStatus),
    /// Another payment has the id. That payment is unaffected.
    Duplicate(Reason),
    /// It may be paid, so it is reported as pending.
    Unknown(Reason),
}

/// `reports` has one item for each of `originals`.
pub fn write_status_report(originals: &[Original], reports: &[TransactionReport]) -> String {
    write_message("pacs.002.001.10", "FIToFIPmtStsRpt", |writer| {
        for (original, report) in originals.iter().zip(reports) {
            writer.write_group("TxInfAndSts", |writer| write_transaction_status(writer, original, report));
        }
    })
}

fn write_transaction_status(writer: &mut Writer, original: &Original, report: &TransactionReport) {
    if let Some((id, name)) = &original.message {
        writer.write_group("OrgnlGrpInf", |writer| {
            writer.write_text("OrgnlMsgId", id);
            writer.write_text("OrgnlMsgNmId", name);
        });
    }
    writer.write_optional("OrgnlInstrId", &original.instruction_id);
    writer.write_optional("OrgnlEndToEndId", &original.end_to_end_id);
    writer.write_text("OrgnlTxId", &original.id);
    writer.write_optional("OrgnlUETR", &original.uetr);
    let (code, reason) = match report {
        TransactionReport::Known(PaymentStatus { status: Status::Settled, .. }) => ("ACSC", None),
        TransactionReport::Known(PaymentStatus { status: Status::Pending, .. }) => ("PDNG", None),
        TransactionReport::Known(PaymentStatus { status: Status::Rejected, reason, .. }) => ("RJCT", reason.as_ref()),
        TransactionReport::Duplicate(reason) => ("RJCT", Some(reason)),
        TransactionReport::Unknown(reason) => ("PDNG", Some(reason)),
    };
    writer.write_text("TxSts", code);
    if let Some(Reason { code, message }) = reason {
        writer.write_group("StsRsnInf", |writer| {
            writer.write_text("Rsn/Cd", code);
            for part in Vec::from_iter(message.chars()).chunks(MAX_INFORMATION_CHARS) {
                writer.write_text("AddtlInf", &String::from_iter(part));
            }
        });
    }
    if let TransactionReport::Known(PaymentStatus {
        status: Status::Settled, receipt: Some(receipt), reference, ..
    }) = report
    {
        writer.write_text("FctvIntrBkSttlmDt/DtTm", &receipt.block_time);
        writer.write_text("ClrSysRef", &reference.to_string());
    }
}

pub fn write_notification(bic: &str, account: &Account, entries: &[(StatementEntry, Option<Record>)]) -> String {
    write_message("camt.054.001.08", "BkToCstmrDbtCdtNtfctn", |writer| {
        writer.write_group("Ntfctn", |writer| {
            writer.write_text("Id", &format!("{}-{}", account.id, entries.first().map_or(0, |(entry, _)| entry.entry)));
            write_account(writer, bic, account);
            write_entries(writer, account, entries);
        });
    })
}

pub struct StatementPage {
    pub period_ms: Range<u64>,
    pub page_number: u64,
    pub is_last: bool,
    pub opening_balance: u64,
    pub closing_balance: u64,
    pub entries: Vec<(StatementEntry, Option<Record>)>,
}

pub fn write_statement(bic: &str, account: &Account, page: &StatementPage) -> String {
    let Range { start, end } = page.period_ms;
    // Between pages, the balances are interim ones, at the times of the adjacent entries.
    let select_balance = |is_bound: bool, code, bound_ms, entry: Option<&(StatementEntry, _)>| match entry {
        Some((entry, _)) if !is_bound => ("ITBD", entry.time_ms),
        _ => (code, bound_ms),
    };
    let balances = [
        (page.opening_balance, select_balance(page.page_number == 1, "OPBD", start, page.entries.first())),
        (page.closing_balance, select_balance(page.is_last, "CLBD", end, page.entries.last())),
    ];
    write_message("camt.053.001.08", "BkToCstmrStmt", |writer| {
        writer.write_group("Stmt", |writer| {
            writer.write_text("Id", &format!("{}-{start:x}-{end:x}", account.id));
            writer.write_group("StmtPgntn", |writer| {
                writer.write_text("PgNb", &page.page_number.to_string());
                writer.write_text("LastPgInd", &page.is_last.to_string());
            });
            writer.write_group("FrToDt", |writer| {
                writer.write_text("FrDtTm", &format_time(start));
                writer.write_text("ToDtTm", &format_time(end));
            });
            write_account(writer, bic, account);
            for (balance, (code, time_ms)) in balances {
                writer.write_group("Bal", |writer| {
                    writer.write_text("Tp/CdOrPrtry/Cd", code);
                    writer.write_amount(&account.format_amount(balance), &account.currency);
                    writer.write_text("CdtDbtInd", "CRDT");
                    writer.write_text("Dt/DtTm", &format_time(time_ms));
                });
            }
            write_entries(writer, account, &page.entries);
        });
    })
}

fn write_account(writer: &mut Writer, bic: &str, account: &Account) {
    writer.write_group("Acct", |writer| {
        writer.write_text("Id/Othr/Id", &account.id.to_string());
        writer.write_text("Ccy", &account.currency);
        writer.write_text("Ownr/Id/OrgId/AnyBIC", bic);
    });
}

/// Omits the entries that move no money, such as a key rotation.
fn write_entries(writer: &mut Writer, account: &Account, entries: &[(StatementEntry, Option<Record>)]) {
    for (entry, record) in entries.iter().filter(|(entry, _)| entry.amount.0 > 0) {
        writer.write_group("Ntry", |writer| {
            writer.write_text("NtryRef", &entry.entry.to_string());
            writer.write_amount(&account.format_amount(entry.amount.0), &account.currency);
            writer.write_text("CdtDbtInd", if entry.direction == Direction::Credit { "CRDT" } else { "DBIT" });
            writer.write_text("Sts/Cd", "BOOK");
            writer.write_text("BookgDt/DtTm", &format_time(entry.time_ms));
            let reference = record.as_ref().map_or(entry.reference, |record| record.reference);
            writer.write_text("AcctSvcrRef", &reference.to_string());
            writer.write_text("BkTxCd/Prtry/Cd", &entry.operation);
            if let Some(record) = record {
                writer.write_group("NtryDtls/TxDtls", |writer| write_details(writer, record));
            }
        });
    }
}

fn write_details(writer: &mut Writer, Record { instruction, payer_bic, payee_bic, .. }: &Record) {
    writer.write_group("Refs", |writer| {
        writer.write_optional("EndToEndId", &instruction.end_to_end_id);
        writer.write_optional("UETR", &instruction.uetr);
        writer.write_text("TxId", &instruction.id);
    });
    writer.write_group("RltdPties", |writer| {
        writer.write_optional("Dbtr/Pty/Nm", &instruction.debtor.name);
        writer.write_optional("DbtrAcct/Id/IBAN", &instruction.debtor.iban);
        writer.write_optional("Cdtr/Pty/Nm", &instruction.creditor.name);
        writer.write_optional("CdtrAcct/Id/IBAN", &instruction.creditor.iban);
    });
    writer.write_group("RltdAgts", |writer| {
        writer.write_text("DbtrAgt/FinInstnId/BICFI", payer_bic);
        writer.write_optional("CdtrAgt/FinInstnId/BICFI", payee_bic);
    });
    writer.write_optional("RmtInf/Ustrd", &instruction.remittance);
    if let Some(original) = &instruction.return_of {
        writer.write_group("RtrInf", |writer| {
            writer.write_text("Rsn/Cd", &original.reason_code);
            writer.write_text("AddtlInf", &format!("return of {}", original.id));
        });
    }
}
