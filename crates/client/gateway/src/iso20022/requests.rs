//! Reads pacs.008, pacs.004 and pacs.028.

use anyhow::{Context, Result, bail, ensure};
use jiff::civil::Date;

use super::document::{Element, decode_text, find_document, parse_tree};
use crate::instruction::{Instruction, MAX_ID_CHARS, Party, ReturnOf, check_text, is_uuid_v4, parse_time};

const MAX_TRANSACTION_COUNT: usize = 1000;

#[derive(Debug, PartialEq, Eq)]
pub struct Message {
    /// One for each transaction.
    pub originals: Vec<Original>,
    pub content: Content,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Content {
    Payments(Vec<Instruction>),
    /// Asks for the status of each original.
    Inquiry,
}

/// What a pacs.002 repeats to identify a transaction.
#[derive(Debug, PartialEq, Eq)]
pub struct Original {
    /// The bank's id of the payment.
    pub id: String,
    /// The id and name of its message.
    pub message: Option<(String, String)>,
    pub instruction_id: Option<String>,
    pub end_to_end_id: Option<String>,
    pub uetr: Option<String>,
}

impl Original {
    fn check_format(&self) -> Result<()> {
        let message_texts = self.message.iter().flat_map(|(id, name)| [id, name]);
        let mut texts = message_texts.chain([&self.id]).chain(&self.instruction_id).chain(&self.end_to_end_id);
        texts.try_for_each(|text| check_text("an identifier", text, MAX_ID_CHARS))?;
        ensure!(self.uetr.as_deref().is_none_or(is_uuid_v4), "the UETR must be a UUID of version 4 in lower case");
        Ok(())
    }
}

type TransactionReader = fn(Element, Element) -> Result<(Original, Option<Instruction>)>;

pub fn parse_message(bytes: &[u8]) -> Result<Message> {
    let text = decode_text(bytes)?;
    let tree = parse_tree(&text)?;
    let (document, name) = find_document(&tree)?;
    let (body_name, transaction_name, read_transaction): (_, _, TransactionReader) = match name {
        "pacs.008.001.08" => ("FIToFICstmrCdtTrf", "CdtTrfTxInf", read_transfer),
        "pacs.004.001.09" | "pacs.004.001.10" => ("PmtRtr", "TxInf", read_return),
        "pacs.028.001.03" => ("FIToFIPmtStsReq", "TxInf", read_inquiry),
        _ => bail!(
            "the message is {name:.40?}, expected pacs.008.001.08, pacs.004.001.09, pacs.004.001.10 or pacs.028.001.03"
        ),
    };
    let body = document.require_element(body_name)?;
    let header = body.require_element("GrpHdr")?;
    let transaction_count = body.list_children(transaction_name).count();
    ensure!(
        (1..=MAX_TRANSACTION_COUNT).contains(&transaction_count),
        "the message has {transaction_count} {transaction_name} elements, expected 1 to {MAX_TRANSACTION_COUNT}"
    );
    if let Some(text) = header.find_text(&["NbOfTxs"])? {
        ensure!(
            text.parse() == Ok(transaction_count),
            "NbOfTxs is {text:.20?}, but the message has {transaction_count} transactions"
        );
    }
    let (message_id, mut originals, mut instructions) = (header.require_text(&["MsgId"])?, Vec::new(), Vec::new());
    for (number, transaction) in (1..).zip(body.list_children(transaction_name)) {
        let mut add_transaction = || {
            let (mut original, instruction) = read_transaction(header, transaction)?;
            if let Some(instruction) = instruction {
                instruction.check_format()?;
                original.message = Some((message_id.clone(), name.into()));
                instructions.push(instruction);
            }
            original.check_format().map(|()| originals.push(original))
        };
        add_transaction().with_context(|| format!("{transaction_name} {number}"))?;
    }
    Ok(Message {
        originals,
        content: if instructions.is_empty() { Content::Inquiry } else { Content::Payments(instructions) },
    })
}

/// The fields that a transfer and a return share.
fn read_settlement(header: Element, transaction: Element, amount_name: &str) -> Result<Instruction> {
    let created_at = header.require_text(&["CreDtTm"])?;
    let created_ms = parse_time("CreDtTm", &created_at)?;
    // The gateway pays at once, so it must not take a payment that is due later.
    if let Some(text) = transaction.find_text(&["IntrBkSttlmDt"])?.or(header.find_text(&["IntrBkSttlmDt"])?) {
        let parse_date = |text: &str| text.get(..10).and_then(|date| date.parse::<Date>().ok());
        let date = parse_date(&text).with_context(|| format!("IntrBkSttlmDt is {text:.40?}, expected a date"))?;
        let created_date = parse_date(&created_at).max(parse_date(&crate::instruction::format_time(created_ms)));
        ensure!(
            Some(date) <= created_date,
            "IntrBkSttlmDt is {date}, after the day of CreDtTm, but the gateway pays at once"
        );
    }
    let amount = transaction.require_element(amount_name)?;
    let priority = match transaction.find_text(&["SttlmPrty"])?.as_deref() {
        None => None,
        Some("NORM") => Some(0),
        Some("HIGH") => Some(1),
        Some("URGT") => Some(2),
        Some(text) => bail!("SttlmPrty is {text:.20?}, expected NORM, HIGH or URGT"),
    };
    Ok(Instruction {
        created_at,
        amount: amount.read_text()?,
        currency: amount.get_attribute("Ccy").with_context(|| format!("{amount_name} has no Ccy attribute"))?.into(),
        priority,
        transaction_xml: Some(transaction.serialize_subtree()),
        ..Instruction::default()
    })
}

fn read_party(transaction: Element, role: &str) -> Result<Party> {
    let find_text = |suffix: &str| transaction.find_text(&[&format!("{role}{suffix}")]);
    Ok(Party { name: find_text("/Nm")?, iban: find_text("Acct/Id/IBAN")?, bic: find_text("Agt/FinInstnId/BICFI")? })
}

/// `RjctTm` is a time of day. It is taken on the date that `CreDtTm` states.
fn read_deadline(transaction: Element, created_at: &str) -> Result<Option<String>> {
    ensure!(
        transaction.find_element("SttlmTmReq/FrTm")?.is_none(),
        "SttlmTmReq/FrTm is not supported, because the gateway pays at once"
    );
    let Some(time) = transaction.find_text(&["SttlmTmReq/RjctTm"])? else { return Ok(None) };
    let deadline = format!("{}T{time}", created_at.split(['T', 't', ' ']).next().unwrap_or_default());
    parse_time("RjctTm with its date", &deadline).map(|_| Some(deadline))
}

fn read_transfer(header: Element, transaction: Element) -> Result<(Original, Option<Instruction>)> {
    let settlement = read_settlement(header, transaction, "IntrBkSttlmAmt")?;
    let remittance =
        transaction.find_element("RmtInf")?.and_then(|information| information.list_children("Ustrd").next());
    let instruction = Instruction {
        id: transaction.require_text(&["PmtId/TxId", "PmtId/InstrId"])?,
        debtor: read_party(transaction, "Dbtr")?,
        creditor: read_party(transaction, "Cdtr")?,
        end_to_end_id: transaction.find_text(&["PmtId/EndToEndId"])?,
        uetr: transaction.find_text(&["PmtId/UETR"])?,
        remittance: remittance.map(Element::read_text).transpose()?.filter(|text| !text.is_empty()),
        deadline: read_deadline(transaction, &settlement.created_at)?,
        ..settlement
    };
    Ok((build_original(&instruction, transaction.find_text(&["PmtId/InstrId"])?), Some(instruction)))
}

fn read_return(header: Element, transaction: Element) -> Result<(Original, Option<Instruction>)> {
    // The creditor's agent of a return is the debtor's agent of its payment.
    let bic_paths =
        ["RtrChain/CdtrAgt/FinInstnId/BICFI", "OrgnlTxRef/DbtrAgt/FinInstnId/BICFI", "InstdAgt/FinInstnId/BICFI"];
    let reason = transaction.list_children("RtrRsnInf").next().context("RtrRsnInf is missing")?;
    let instruction = Instruction {
        id: transaction.require_text(&["RtrId"])?,
        creditor: Party {
            bic: transaction.find_text(&bic_paths)?.or(header.find_text(&bic_paths[2..])?),
            ..Party::default()
        },
        end_to_end_id: transaction.find_text(&["OrgnlEndToEndId"])?,
        uetr: transaction.find_text(&["OrgnlUETR"])?,
        return_of: Some(ReturnOf {
            id: transaction.require_text(&["OrgnlTxId", "OrgnlInstrId"])?,
            reason_code: reason.require_text(&["Rsn/Cd"])?,
        }),
        ..read_settlement(header, transaction, "RtrdIntrBkSttlmAmt")?
    };
    Ok((build_original(&instruction, None), Some(instruction)))
}

/// The `InstrId` in `transaction_xml`, or for a return its `OrgnlInstrId`.
pub fn find_instruction_id(instruction: &Instruction) -> Option<String> {
    let tree = parse_tree(instruction.transaction_xml.as_ref()?).ok()?;
    Element::from_root(&tree).find_text(&["PmtId/InstrId", "OrgnlInstrId"]).ok()?
}

fn build_original(
    Instruction { id, end_to_end_id, uetr, .. }: &Instruction,
    instruction_id: Option<String>,
) -> Original {
    Original { id: id.clone(), message: None, instruction_id, end_to_end_id: end_to_end_id.clone(), uetr: uetr.clone() }
}

fn read_inquiry(_: Element, transaction: Element) -> Result<(Original, Option<Instruction>)> {
    let original = Original {
        id: transaction.require_text(&["OrgnlTxId", "OrgnlInstrId"])?,
        message: transaction
            .find_text(&["OrgnlGrpInf/OrgnlMsgId"])?
            .zip(transaction.find_text(&["OrgnlGrpInf/OrgnlMsgNmId"])?),
        instruction_id: transaction.find_text(&["OrgnlInstrId"])?,
        end_to_end_id: transaction.find_text(&["OrgnlEndToEndId"])?,
        uetr: transaction.find_text(&["OrgnlUETR"])?,
    };
    Ok((original, None))
}
