//! Ed25519 keys in a PKCS#11 token, named by a URI (`docs/configuration.md`).

#![forbid(unsafe_code)]

mod uri;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::Slot;
use cryptoki::types::AuthPin;
use parking_lot::Mutex;
use qledger_types::{KeyError, PublicKey, Signature, SigningKey};

use crate::uri::KeyUri;

/// The DER of the object identifier of Ed25519 (RFC 8410).
const ED25519_PARAMETERS: &[u8] = b"\x06\x03\x2b\x65\x70";

/// A process may initialize each library only once.
static MODULES: Mutex<BTreeMap<PathBuf, Pkcs11>> = Mutex::new(BTreeMap::new());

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
        let session = token.open_session(Pkcs11::open_rw_session)?;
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
        Self::from_token(token)
    }

    fn from_token(mut token: Token) -> Result<Self> {
        let session = token.open_session(Pkcs11::open_ro_session)?;
        let handle = token.find_key(&session, ObjectClass::PUBLIC_KEY)?;
        let attributes = session.get_attributes(handle, &[AttributeType::EcPoint])?;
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

struct Token {
    uri: KeyUri,
    module: Pkcs11,
    pin: Option<AuthPin>,
    /// Dropped after an error, so that signing resumes once a token has restarted.
    signing_session: Option<(Session, ObjectHandle)>,
}

impl Token {
    fn new(uri: &str) -> Result<Self> {
        let uri: KeyUri = uri.parse().context("invalid PKCS#11 URI")?;
        let module = load_module(&uri.module_path)
            .with_context(|| format!("cannot load PKCS#11 module {}", uri.module_path.display()))?;
        let pin = uri.pin_path.as_deref().map(read_pin).transpose()?;
        Ok(Self { uri, module, pin, signing_session: None })
    }

    fn find_slot(&self) -> Result<Slot> {
        let mut slots = Vec::new();
        for slot in self.module.get_slots_with_initialized_token()? {
            let information = self.module.get_token_info(slot)?;
            let fields = [
                (&self.uri.token, information.label()),
                (&self.uri.serial, information.serial_number()),
                (&self.uri.manufacturer, information.manufacturer_id()),
                (&self.uri.model, information.model()),
            ];
            if fields.iter().all(|(expected, actual)| expected.as_ref().is_none_or(|expected| expected == actual)) {
                slots.push(slot);
            }
        }
        let [slot] = slots[..] else { bail!("{} tokens match the PKCS#11 URI, expected 1", slots.len()) };
        Ok(slot)
    }

    fn open_session(&mut self, open: fn(&Pkcs11, Slot) -> Result<Session, Error>) -> Result<Session> {
        let session = open(&self.module, self.find_slot()?).context("cannot open a PKCS#11 session")?;
        match self.pin.as_ref().map_or(Ok(()), |pin| session.login(UserType::User, Some(pin))) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(session),
            Err(Error::Pkcs11(RvError::PinIncorrect, _)) => {
                // Further attempts would lock the token.
                self.pin = None;
                bail!("the PKCS#11 token refused the PIN in `pin-source`")
            }
            Err(error) => Err(error).context("cannot log in to the PKCS#11 token"),
        }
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
        let (session, handle) = match self.signing_session.take() {
            Some(signing_session) => signing_session,
            None => {
                let session = self.open_session(Pkcs11::open_ro_session)?;
                let handle = self.find_key(&session, ObjectClass::PRIVATE_KEY)?;
                (session, handle)
            }
        };
        let signature =
            session.sign(&Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure)), handle, message)?;
        self.signing_session = Some((session, handle));
        Ok(signature)
    }
}

fn load_module(path: &Path) -> Result<Pkcs11> {
    let mut modules = MODULES.lock();
    let path = path.canonicalize()?;
    if let Some(module) = modules.get(&path) {
        return Ok(module.clone());
    }
    let module = Pkcs11::new(&path)?;
    module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK))?;
    modules.insert(path, module.clone());
    Ok(module)
}

fn read_pin(path: &Path) -> Result<AuthPin> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read pin-source {}", path.display()))?;
    Ok(AuthPin::new(text.trim_end_matches(['\r', '\n']).into()))
}
