//! Raw bytes as a message to the gateway. An accepted message reads the same in an envelope and in UTF-16.
#![no_main]

use qledger_gateway::iso20022::{Content, parse_message};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(message) = parse_message(bytes) else { return };
    if let Content::Payments(instructions) = &message.content {
        assert_eq!(instructions.len(), message.originals.len());
        for instruction in instructions {
            instruction.check_format().unwrap();
            roxmltree::Document::parse(instruction.transaction_xml.as_ref().unwrap()).unwrap();
        }
    }
    let Some(text) = str::from_utf8(bytes).ok().filter(|text| text.starts_with("<Document")) else { return };
    let utf16_bytes = Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
    assert_eq!(parse_message(&utf16_bytes).unwrap(), message);
    match parse_message(format!("<Envelope>{text}</Envelope>").as_bytes()) {
        Ok(enveloped) => assert_eq!(enveloped, message),
        Err(error) => assert!(error.to_string().contains("nested deeper"), "{error:#}"),
    }
});
