//! The reader of ISO 20022 messages, on the forms in which banks save them and on hostile input.

use qledger_gateway::iso20022::{Content, MAX_MESSAGE_BYTES, parse_message};

const CLEAN: &str = include_str!("pacs.008.xml");

fn encode_utf16(text: &str, encode_unit: fn(u16) -> [u8; 2]) -> Vec<u8> {
    text.encode_utf16().flat_map(encode_unit).collect()
}

fn encode_latin1(text: &str) -> Vec<u8> {
    text.chars().map(|character| u8::try_from(character).unwrap()).collect()
}

#[test]
fn transfer_has_its_fields() {
    let Content::Payments(instructions) = parse_message(CLEAN.as_bytes()).unwrap().content else {
        panic!("no payment")
    };
    let [instruction] = &instructions[..] else { panic!("{instructions:?}") };
    assert_eq!([&instruction.id, &instruction.amount, &instruction.currency], ["pay-1", "12.50", "EUR"]);
    assert_eq!(instruction.debtor.name.as_deref(), Some("Müller & Söhne"));
    assert_eq!(instruction.creditor.bic.as_deref(), Some("BNKBDEFF"));
    assert_eq!((instruction.deadline.as_deref(), instruction.priority), (Some("2027-01-31T16:00:00+01:00"), Some(2)));
}

#[test]
fn saved_forms_give_the_clean_result() {
    let prefixed = CLEAN.replace('<', "<ns2:").replace("<ns2:/", "</ns2:").replace("xmlns=", "xmlns:ns2=");
    let header = "<AppHdr xmlns='urn:iso:std:iso:20022:tech:xsd:head.001.001.02'><BizMsgIdr>1</BizMsgIdr></AppHdr>";
    let declare = |encoding: &str| format!("<?xml version='1.0' encoding='{encoding}'?>\r\n{CLEAN}");
    let forms = [
        format!("\u{feff}{}", declare("UTF-8")).into_bytes(),
        format!("\r\n  {}", declare("utf-8")).into_bytes(),
        declare("utf-16").into_bytes(),
        encode_latin1(&declare("ISO-8859-1")),
        encode_utf16(&format!("\u{feff}{CLEAN}"), u16::to_le_bytes),
        encode_utf16(&declare("UTF-16"), u16::to_be_bytes),
        prefixed.clone().into_bytes(),
        format!("<e:Envelope xmlns:e='urn:example'><e:Body>{header}{prefixed}</e:Body></e:Envelope>").into_bytes(),
        CLEAN.replace('\n', "\r\n").replace("><", ">\r\n\t<").into_bytes(),
        CLEAN.replace("Müller &amp; Söhne", "<![CDATA[Müller &]]> S&#246;hne").into_bytes(),
        CLEAN.replace("12.50", "1<!-- comment -->2.50").into_bytes(),
    ];
    for (index, form) in forms.iter().enumerate() {
        assert_eq!(parse_message(form).unwrap(), parse_message(CLEAN.as_bytes()).unwrap(), "form {index}");
    }
}

#[test]
fn invalid_message_is_refused_with_its_cause() {
    let attributes: String = (0..33).map(|index| format!(" a{index}=''")).collect();
    for (message, cause) in [
        (format!("<!DOCTYPE a [<!ENTITY b 'c'>]>{CLEAN}"), "DTD is forbidden"),
        ("<a>".repeat(100_000), "nested deeper"),
        (format!("<a{attributes}/>"), "more than 32 attributes"),
        (format!("<a>{}</a>", "<b/>".repeat(500_000)), "too many"),
        (" ".repeat(MAX_MESSAGE_BYTES + 1), "exceeds"),
        (format!("<a>{CLEAN}{CLEAN}</a>"), "several Document"),
        (CLEAN.replace("</Document>", ""), "malformed"),
        (CLEAN.replace("008.001.08", "009.001.08"), "expected pacs.008.001.08"),
        (CLEAN.replace("<NbOfTxs>1", "<NbOfTxs>2"), "NbOfTxs is \"2\""),
        (CLEAN.replace("<ChrgBr>", "<IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt><ChrgBr>"), "occurs twice"),
        (CLEAN.replace("12.50", "1<a/>2.50"), "contains an element"),
        (CLEAN.replace("<TxId>pay-1</TxId>", ""), "PmtId/TxId or PmtId/InstrId is missing"),
        (CLEAN.replace("10:00:00+01:00", "10:00:00"), "UTC offset"),
        (CLEAN.replace("Dt>2027-01-31<", "Dt>2027-02-01<"), "pays at once"),
    ] {
        let error = format!("{:#}", parse_message(message.as_bytes()).unwrap_err());
        assert!(error.contains(cause), "{error:?} lacks {cause:?}");
    }
    assert!(parse_message(&encode_latin1(CLEAN)).unwrap_err().to_string().contains("not valid UTF-8"));
}
