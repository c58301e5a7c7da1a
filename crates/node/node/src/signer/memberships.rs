//! The memberships that a signer has last entered. Both records name theirs only by its hash, but need it to verify a
//! restart manifest (G12), and no node has it once the block that began it is lost.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use qledger_types::{Membership, encode};

pub(crate) const MEMBERSHIP_FILE_NAME: &str = "signing-memberships";
/// A record is synced only at its next signature, so it can be one membership behind the file.
const MAX_MEMBERSHIP_COUNT: usize = 2;

pub(super) struct MembershipFile {
    path: PathBuf,
    /// The latest first. They need no checksum, because the signer and the guard compare their hashes.
    pub memberships: Vec<Arc<Membership>>,
}

impl MembershipFile {
    /// An absent or damaged file has no membership.
    pub fn open(directory: &Path) -> Self {
        let path = directory.join(MEMBERSHIP_FILE_NAME);
        let memberships = std::fs::read(&path).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
        Self { path, memberships: memberships.unwrap_or_default() }
    }

    /// A failed write stops no vote, because only a restart after a loss of blocks needs the file.
    pub fn store_membership(&mut self, membership: Arc<Membership>) {
        if membership.epoch == 0 || self.memberships.first() == Some(&membership) {
            return;
        }
        self.memberships.insert(0, membership);
        self.memberships.truncate(MAX_MEMBERSHIP_COUNT);
        if let Err(error) = qledger_files::write_atomically(&self.path, &encode(&self.memberships)) {
            tracing::warn!(%error, path = %self.path.display(), "cannot store the signer's membership");
        }
    }
}
