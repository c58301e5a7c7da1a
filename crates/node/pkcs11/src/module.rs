//! The PKCS#11 libraries of this process. Each has one initialization, which all of its keys share.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::object::ObjectHandle;
use cryptoki::session::Session;
use parking_lot::Mutex;

static MODULES: Mutex<BTreeMap<PathBuf, Arc<Mutex<Module>>>> = Mutex::new(BTreeMap::new());

pub(crate) struct Module {
    library: Pkcs11,
    /// By key URI. The module owns them, because a handle that outlived [`Self::reset_library`] could name a new session.
    pub signing_sessions: BTreeMap<String, (Session, ObjectHandle)>,
}

impl Module {
    pub fn load_shared(path: &Path) -> Result<Arc<Mutex<Self>>> {
        let (mut modules, path) = (MODULES.lock(), path.canonicalize()?);
        if let Some(module) = modules.get(&path) {
            return Ok(module.clone());
        }
        let module = Arc::new(Mutex::new(Self { library: Pkcs11::new(&path)?, signing_sessions: BTreeMap::new() }));
        modules.insert(path, module.clone());
        Ok(module)
    }

    pub fn initialize_library(&self) -> Result<&Pkcs11> {
        match self.library.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            Ok(()) | Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => Ok(&self.library),
            Err(error) => Err(error).context("cannot initialize the PKCS#11 module"),
        }
    }

    /// A library may discover its tokens and their objects only while it is being initialized.
    pub fn reset_library(&mut self) {
        self.signing_sessions.clear();
        // Fails if the last initialization did.
        let _ = self.library.clone().finalize();
    }
}
