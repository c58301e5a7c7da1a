//! Secret key files: one line, `qledger-secret-key-v1:` and the seed in hexadecimal, readable only by the owner.

use std::fs::{File, OpenOptions};
use std::io::{Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qledger_pkcs11::TokenKey;
pub use qledger_pkcs11::{PinError, is_uri as is_pkcs11_uri};
use qledger_types::{SecretKey, SigningKey};

const PREFIX: &str = "qledger-secret-key-v1:";
const MAX_FILE_BYTES: u64 = 1024;

/// Removes the digits of every secret key from `text`, which may quote a mistaken file or argument.
pub fn redact_keys(text: &str) -> String {
    let mut parts = text.split(PREFIX);
    let start = parts.next().unwrap_or_default().to_owned();
    parts.fold(start, |text, part| text + PREFIX + part.trim_start_matches(|digit: char| digit.is_ascii_hexdigit()))
}

/// Opens the key that `location` names: a key file's path, or a PKCS#11 URI.
pub fn open_key(location: &Path) -> Result<Arc<dyn SigningKey>> {
    if is_pkcs11_uri(location) {
        return Ok(Arc::new(TokenKey::open(&location.to_string_lossy())?));
    }
    Ok(Arc::new(read_key(location)?))
}

/// Like [`open_key`], and signs an empty message, which is valid in no domain. A token shows a public key even if it
/// cannot sign with it.
pub(crate) fn open_tested_key(location: &Path) -> Result<Arc<dyn SigningKey>> {
    let key = open_key(location)?;
    key.sign_message(&[])?;
    Ok(key)
}

/// The file that must stay private for the key at `location`: the key file, or a token's PIN file.
pub fn locate_secret(location: &Path) -> Result<Option<PathBuf>> {
    if is_pkcs11_uri(location) {
        qledger_pkcs11::parse_pin_path(&location.to_string_lossy())
    } else {
        Ok(Some(location.into()))
    }
}

/// Creates a key for [`open_key`]. An existing key is an error.
pub fn generate_key(location: &Path) -> Result<Arc<dyn SigningKey>> {
    if is_pkcs11_uri(location) {
        return Ok(Arc::new(TokenKey::generate(&location.to_string_lossy())?));
    }
    write_key(location, &SecretKey::generate())?;
    open_key(location)
}

/// Creates `path` with mode 0600 and syncs it and its directory. An existing file is an error, so a key is never overwritten.
pub fn write_key(path: &Path, key: &SecretKey) -> Result<()> {
    let write = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(format!("{PREFIX}{}\n", hex::encode(key.to_seed())).as_bytes())?;
        file.sync_all()?;
        qledger_files::sync_parent(path)
    };
    write().with_context(|| format!("cannot create key file {}", path.display()))
}

/// Refuses a file that other users can access. No error quotes the file's content.
pub fn read_key(path: &Path) -> Result<SecretKey> {
    let name = path.display();
    let file = File::open(path).with_context(|| format!("cannot open key file {name}"))?;
    let mode = file.metadata()?.permissions().mode() & 0o777;
    ensure!(mode & 0o077 == 0, "key file {name} has mode {mode:04o}, expected owner-only; run `chmod 600 {name}`");
    let mut content = Vec::new();
    file.take(MAX_FILE_BYTES).read_to_end(&mut content).with_context(|| format!("cannot read key file {name}"))?;
    let seed = content.trim_ascii().strip_prefix(PREFIX.as_bytes());
    let seed = seed.and_then(|digits| hex::FromHex::from_hex(digits).ok());
    let seed = seed.with_context(|| format!("key file {name} must hold `{PREFIX}` and 64 hexadecimal digits"))?;
    Ok(SecretKey::from_seed(&seed))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_round_trips_and_is_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let (path, key) = (directory.path().join("key"), SecretKey::generate());
        write_key(&path, &key).unwrap();
        assert!(write_key(&path, &SecretKey::generate()).is_err());
        assert_eq!(read_key(&path).unwrap().get_public_key(), key.get_public_key());
    }

    #[test]
    fn group_readable_key_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("key");
        write_key(&path, &SecretKey::generate()).unwrap();
        std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o640)).unwrap();
        assert!(read_key(&path).unwrap_err().to_string().contains("mode 0640"));
    }

    #[test]
    fn malformed_key_is_not_quoted() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("key");
        write_key(&path, &SecretKey::generate()).unwrap();
        std::fs::write(&path, format!("{PREFIX}abcdef123456")).unwrap();
        assert!(!format!("{:#}", read_key(&path).unwrap_err()).contains("abcdef123456"));
    }
}
