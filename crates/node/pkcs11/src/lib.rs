//! Ed25519 keys in a PKCS#11 token, named by a URI (`docs/reference/configuration.md`).

#![forbid(unsafe_code)]

mod login;
mod module;
mod uri;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use cryptoki::context::Pkcs11;
use cryptoki::error::Error;
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::Slot;
use parking_lot::Mutex;
use qledger_types::{KeyError, PublicKey, Signature, SigningKey};

pub use crate::login::PinError;
use crate::login::PinSource;
use crate::module::Module;
use crate::uri::KeyUri;

/// The DER of the object identifier of Ed25519 (RFC 8410).
const ED25519_PARAMETERS: &[u8] = b"\x06\x03\x2b\x65\x70";

/// After a failure, signing fails at once for this long, so that retries do not flood a token that is recovering.
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Whether an argument that names a key is a PKCS#11 URI, and not the path of a file.
pub fn is_uri(location: &Path) -> bool {
    location.to_str().is_some_and(|text| text.starts_with(uri::SCHEME))
}

/// The file that the `pin-source` of `uri` names.
pub fn parse_pin_path(uri: &str) -> Result<Option<PathBuf>> {
    Ok(uri.parse::<KeyUri>().context("invalid PKCS#11 URI")?.pin_path)
}

pub struct TokenKey {
    public_key: PublicKey,
    token: Mutex<Token>,
}

impl TokenKey {
    /// Without `pin-source`, only the public key is available.
    pub fn open(uri: &str) -> Result<Self> {
        Self::from_token(Token::new(uri)?)
    }

    /// Creates a key that cannot leave the token. An existing key is an error, so that a URI never becomes ambiguous.
    pub fn generate(uri: &str) -> Result<Self> {
        let mut token = Token::new(uri)?;
        ensure!(token.pin.is_some(), "the PKCS#11 URI needs `pin-source` to create a key");
        let shared_module = token.module.clone();
        let module = shared_module.lock();
        let session = token.open_session(&module, Pkcs11::open_rw_session)?;
        let [mut public, mut private] =
            [ObjectClass::PUBLIC_KEY, ObjectClass::PRIVATE_KEY].map(|class| token.build_template(class));
        let is_unused = session.find_objects(&public)?.is_empty() && session.find_objects(&private)?.is_empty();
        ensure!(is_unused, "the PKCS#11 token already has a key with this `object` and `id`");
        public.extend([Attribute::Private(false), Attribute::EcParams(ED25519_PARAMETERS.into())]);
        private.extend([Attribute::Private(true), Attribute::Sign(true)]);
        private.extend([Attribute::Sensitive(true), Attribute::Extractable(false)]);
        session
            .generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private)
            .context("the PKCS#11 token cannot create an Ed25519 key")?;
        drop((session, module));
        Self::from_token(token)
    }

    fn from_token(mut token: Token) -> Result<Self> {
        let attributes = token.call_module(|token, module| {
            let session = token.open_session(module, Pkcs11::open_ro_session)?;
            Ok(session.get_attributes(token.find_key(&session, ObjectClass::PUBLIC_KEY)?, &[AttributeType::EcPoint])?)
        })?;
        let [Attribute::EcPoint(point)] = attributes.as_slice() else { bail!("the PKCS#11 key has no CKA_EC_POINT") };
        // Tokens return the 32 bytes either raw or as a DER octet string.
        let bytes = point.strip_prefix(b"\x04\x20").filter(|bytes| bytes.len() == 32).unwrap_or(point);
        let bytes = bytes.try_into().map_err(|_| anyhow!("the PKCS#11 key has {} bytes, expected 32", bytes.len()))?;
        Ok(Self { public_key: PublicKey(bytes), token: Mutex::new(token) })
    }

    /// The two halves of a key are separate objects, so only a signature shows that they belong together.
    fn sign_and_verify(&self, message: &[u8]) -> Result<Signature> {
        let signature = ed25519_zebra::Signature::from_slice(&self.token.lock().sign_message(message)?)?;
        ed25519_zebra::VerificationKey::try_from(self.public_key.0)
            .and_then(|key| key.verify(&signature, message))
            .map_err(|_| anyhow!("the private key does not match the public key"))?;
        Ok(Signature(signature.to_bytes()))
    }
}

impl SigningKey for TokenKey {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature, KeyError> {
        let build_error = |error| KeyError(format!("cannot sign with PKCS#11 key {}: {error:#}", self.public_key));
        self.sign_and_verify(message).map_err(build_error)
    }
}

impl std::fmt::Debug for TokenKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "TokenKey(for {:?})", self.public_key)
    }
}

/// The only slot that matches. An unreadable slot is skipped, because its token may be unrelated to the key.
fn select_slot(mut slots: Vec<Slot>, is_match: impl Fn(Slot) -> Result<bool>) -> Result<Slot> {
    let mut failure = String::new();
    slots.retain(|slot| {
        is_match(*slot)
            .inspect_err(|error| failure = format!("; slot {slot} is unreadable: {error:#}"))
            .unwrap_or(false)
    });
    let [slot] = slots[..] else { bail!("{} tokens match the PKCS#11 URI, expected 1{failure}", slots.len()) };
    Ok(slot)
}

struct Token {
    uri: KeyUri,
    uri_text: String,
    module: Arc<Mutex<Module>>,
    pin: Option<PinSource>,
    last_failure: Option<(Instant, String)>,
}

impl Token {
    fn new(uri_text: &str) -> Result<Self> {
        let uri: KeyUri = uri_text.parse().context("invalid PKCS#11 URI")?;
        let module = Module::load_shared(&uri.module_path)
            .with_context(|| format!("cannot load PKCS#11 module {}", uri.module_path.display()))?;
        let pin = uri.pin_path.clone().map(PinSource::new);
        Ok(Self { uri, uri_text: uri_text.into(), module, pin, last_failure: None })
    }

    /// Resets the library after an error, so that the next call finds a token that has returned.
    fn call_module<T>(&mut self, call: impl FnOnce(&mut Self, &mut Module) -> Result<T>) -> Result<T> {
        if let Some((_, reason)) = self.last_failure.as_ref().filter(|(time, _)| time.elapsed() < RETRY_DELAY) {
            bail!("{reason}");
        }
        let shared_module = self.module.clone();
        let mut module = shared_module.lock();
        call(self, &mut module).inspect_err(|error| {
            module.reset_library();
            self.last_failure = Some((Instant::now(), format!("{error:#}")));
        })
    }

    fn find_slot(&self, library: &Pkcs11) -> Result<Slot> {
        select_slot(library.get_slots_with_token()?, |slot| {
            let information = library.get_token_info(slot)?;
            let fields = [
                (&self.uri.token, information.label()),
                (&self.uri.serial, information.serial_number()),
                (&self.uri.manufacturer, information.manufacturer_id()),
                (&self.uri.model, information.model()),
            ];
            Ok(information.token_initialized()
                && fields.iter().all(|(expected, actual)| expected.as_ref().is_none_or(|expected| expected == actual)))
        })
    }

    fn open_session(&mut self, module: &Module, open: fn(&Pkcs11, Slot) -> Result<Session, Error>) -> Result<Session> {
        let library = module.initialize_library()?;
        let slot = self.find_slot(library)?;
        let session = open(library, slot).context("cannot open a PKCS#11 session")?;
        if let Some(source) = &mut self.pin {
            let is_final_attempt = library.get_token_info(slot)?.user_pin_final_try();
            source.submit_pin(is_final_attempt, |pin| session.login(UserType::User, Some(pin)))?;
        }
        Ok(session)
    }

    fn build_template(&self, class: ObjectClass) -> Vec<Attribute> {
        let mut template =
            vec![Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS), Attribute::Token(true)];
        template.extend(self.uri.object.clone().map(Attribute::Label));
        template.extend(self.uri.id.clone().map(Attribute::Id));
        template
    }

    fn find_key(&self, session: &Session, class: ObjectClass) -> Result<ObjectHandle> {
        let handles = session.find_objects(&self.build_template(class))?;
        let hint = if self.pin.is_none() { "; private objects need the PIN in `pin-source`" } else { "" };
        let [handle] = handles[..] else {
            bail!("{} Ed25519 objects of class {class} match the PKCS#11 URI, expected 1{hint}", handles.len())
        };
        Ok(handle)
    }

    fn sign_message(&mut self, message: &[u8]) -> Result<Vec<u8>> {
        self.call_module(|token, module| {
            if !module.signing_sessions.contains_key(&token.uri_text) {
                let session = token.open_session(module, Pkcs11::open_ro_session)?;
                let handle = token.find_key(&session, ObjectClass::PRIVATE_KEY)?;
                module.signing_sessions.insert(token.uri_text.clone(), (session, handle));
            }
            let (session, handle) = &module.signing_sessions[&token.uri_text];
            Ok(session.sign(&Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure)), *handle, message)?)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_bug_3124_unreadable_slot_is_skipped() {
        let select_id = |matching_ids: &[u64]| {
            let slots = Vec::from_iter((0..3u64).map(|id| Slot::try_from(id).unwrap()));
            let is_match = |slot: Slot| {
                ensure!(slot.id() != 0, "token not recognized");
                Ok(matching_ids.contains(&slot.id()))
            };
            select_slot(slots, is_match).map(|slot| slot.id()).map_err(|error| error.to_string())
        };
        assert_eq!(select_id(&[2]), Ok(2));
        assert!(select_id(&[1, 2]).unwrap_err().starts_with("2 tokens match"));
        assert!(select_id(&[]).unwrap_err().ends_with("slot 0 is unreadable: token not recognized"));
    }
}
