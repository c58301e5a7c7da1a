//! Excludes the offers that may be of a fork's abandoned branch (F7).

use qledger_types::{Header, Height};

#[derive(Debug, Clone, Copy, Default)]
pub struct BranchFilter {
    /// Up to this height, a certificate does not show which branch was kept.
    pub resolved_fork_height: Height,
    /// The block time of the node's state, or 0 if it has none.
    pub state_time_ms: u64,
    /// For an emptied node (F8), only [`crate::Transport::list_later_validators`] count as validators.
    pub is_emptied: bool,
    /// Up to this height, the caller installs only a state that hashes link to its trusted header.
    pub trusted_height: Height,
}

impl BranchFilter {
    /// Block times increase along a chain, so a checkpoint that is not newer than the state does not descend from it.
    pub(crate) fn is_outdated(&self, height: Height, time_ms: u64) -> bool {
        height <= self.resolved_fork_height && time_ms <= self.state_time_ms
    }

    /// The fork procedure may have missed an observer, which the validators' operators do not control.
    pub(crate) fn accepts_header(&self, header: &Header, is_from_validator: bool) -> bool {
        (is_from_validator || header.height <= self.trusted_height || header.height > self.resolved_fork_height)
            && !self.is_outdated(header.height, header.time_ms)
    }
}
