//! The subset of RFC 7512 that selects one key.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};

pub(crate) const SCHEME: &str = "pkcs11:";

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct KeyUri {
    pub token: Option<String>,
    pub serial: Option<String>,
    pub manufacturer: Option<String>,
    pub model: Option<String>,
    pub object: Option<Vec<u8>>,
    pub id: Option<Vec<u8>>,
    pub module_path: PathBuf,
    pub pin_path: Option<PathBuf>,
}

impl std::str::FromStr for KeyUri {
    type Err = anyhow::Error;

    /// No error quotes an attribute's value, which may be a PIN.
    fn from_str(text: &str) -> Result<Self> {
        let text = text.strip_prefix(SCHEME).with_context(|| format!("expected the prefix `{SCHEME}`"))?;
        let (path, query) = text.split_once('?').unwrap_or((text, ""));
        let mut uri = Self::default();
        let mut names = Vec::new();
        for attribute in path.split(';').chain(query.split('&')).filter(|attribute| !attribute.is_empty()) {
            let (name, value) = attribute.split_once('=').context("an attribute is not of the form name=value")?;
            ensure!(!names.contains(&name), "attribute `{name}` is repeated");
            names.push(name);
            let bytes: Vec<u8> = percent_encoding::percent_decode_str(value).collect();
            let text = String::from_utf8(bytes.clone()).with_context(|| format!("attribute `{name}` is not UTF-8"));
            match name {
                "token" => uri.token = Some(text?),
                "serial" => uri.serial = Some(text?),
                "manufacturer" => uri.manufacturer = Some(text?),
                "model" => uri.model = Some(text?),
                "object" => uri.object = Some(bytes),
                "id" => uri.id = Some(bytes),
                "type" => ensure!(matches!(value, "private" | "public"), "`type` must be `private` or `public`"),
                "module-path" => uri.module_path = text?.into(),
                "pin-source" => uri.pin_path = Some(text?.trim_start_matches("file:").into()),
                "pin-value" => bail!("`pin-value` would show the PIN to other users; use `pin-source=FILE`"),
                _ => bail!(
                    "attribute `{name}` is not supported, expected token, serial, manufacturer, model, object, id, \
                     type, module-path or pin-source"
                ),
            }
        }
        ensure!(uri.module_path.is_absolute(), "`module-path` must be the absolute path of the token's library");
        ensure!(uri.object.is_some() || uri.id.is_some(), "`object` or `id` is required");
        Ok(uri)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attributes_are_percent_decoded() {
        let text = "pkcs11:token=My%20Bank;id=%00%ff;type=private?module-path=/lib/p11.so&pin-source=file:/run/pin";
        let expected = KeyUri {
            token: Some("My Bank".into()),
            id: Some(vec![0, 255]),
            module_path: "/lib/p11.so".into(),
            pin_path: Some("/run/pin".into()),
            ..KeyUri::default()
        };
        assert_eq!(text.parse::<KeyUri>().unwrap(), expected);
    }

    #[test]
    fn errors_name_the_attribute_and_hide_its_value() {
        for (text, expected) in [
            ("pkcs11:object=a?module-path=/p.so&pin-value=secret", "use `pin-source=FILE`"),
            ("pkcs11:object=a?module-path=/p.so&pin=secret", "`pin` is not supported"),
            ("pkcs11:object=a;object=b?module-path=/p.so", "`object` is repeated"),
            ("pkcs11:object=a", "`module-path` must be"),
            ("pkcs11:token=a?module-path=/p.so", "`object` or `id` is required"),
            ("pkcs11:secret", "name=value"),
        ] {
            let message = text.parse::<KeyUri>().unwrap_err().to_string();
            assert!(message.contains(expected) && !message.contains("secret"), "{message}");
        }
    }
}
