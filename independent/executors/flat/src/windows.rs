//! The windows of a state: two by height under versions 1 and 2 (V1), and one by second under version 4 (V31).

use anyhow::Result;
use zerocopy::IntoBytes;

use crate::hashing::{Tag, hash_parts};
use crate::id_window::{Bounds, IdWindow};
use crate::layout::{Digest, RuleVersion, TransactionId, WindowKey};
use crate::parallel::join_tasks;
use crate::payments::Payments;
use crate::window::Window;

/// The part of a write set that concerns the windows.
#[derive(Clone, Copy)]
pub enum WindowChanges<'a> {
    /// E17 and V23. Under rule version 1, the last two fields are zero or empty.
    ByHeight { ids: &'a [TransactionId], payments_after: u64, payments: &'a [TransactionId] },
    /// V48.
    BySecond { bounds: Bounds, carry_second: u64, additions: &'a [WindowKey] },
}

/// What a state root takes from the windows.
pub enum WindowRoots {
    ByHeight { window_root: Digest, payments_root: Digest, payments_after: u64 },
    BySecond { window_root: Digest, bounds: Bounds },
}

impl WindowRoots {
    /// V21 and V47.
    pub fn compute_auxiliary_root(&self, holds_root: &Digest, supply: u64) -> Digest {
        let supply = supply.to_le_bytes();
        match self {
            Self::ByHeight { window_root, payments_root, payments_after } => hash_parts(
                Tag::Auxiliary,
                [&window_root[..], payments_root, holds_root, &supply, &payments_after.to_le_bytes()],
            ),
            Self::BySecond { window_root, bounds } => {
                let (floor_ms, seal_cursor) = (bounds.floor_ms.to_le_bytes(), bounds.seal_cursor.as_bytes());
                hash_parts(Tag::DatedAuxiliary, [&window_root[..], holds_root, &supply, &floor_ms, seal_cursor])
            }
        }
    }
}

/// A pending upgrade (V35) has all three windows. Its commit drops the first two, and its discard drops the third.
#[derive(Default)]
pub struct Windows {
    pub replay: Window,
    pub payments: Payments,
    pub id_window: Option<IdWindow>,
}

impl Windows {
    /// The arguments are those of the committed or the pending block. The roots omit what its commit removes.
    pub fn compute_roots(&mut self, height: u64, payments_after: u64) -> WindowRoots {
        if let Some(window) = &mut self.id_window {
            return WindowRoots::BySecond { window_root: window.compute_root(), bounds: window.get_bounds() };
        }
        let (window_root, payments_root) =
            join_tasks(|| self.replay.compute_root(height), || self.payments.compute_root(payments_after));
        WindowRoots::ByHeight { window_root, payments_root, payments_after }
    }

    pub fn commit_block(&mut self, height: u64, payments_after: u64, previous_version: RuleVersion) {
        let Some(window) = &mut self.id_window else {
            self.replay.commit_block(height);
            return self.payments.commit_block(height, payments_after);
        };
        window.commit_block();
        if previous_version < RuleVersion::Four {
            (self.replay, self.payments) = Default::default();
        }
    }

    /// `version` is that of the committed state.
    pub fn discard_block(&mut self, height: u64, version: RuleVersion) {
        match &mut self.id_window {
            Some(window) if version == RuleVersion::Four => window.discard_block(),
            Some(_) => self.id_window = None,
            None => {
                self.payments.discard_block(height);
                self.replay.discard_block();
            }
        }
    }

    /// Moves the windows from `height` to `new_height`. `version` is that of the write set.
    pub fn apply_changes(
        &mut self,
        version: RuleVersion,
        height: u64,
        new_height: u64,
        changes: WindowChanges,
    ) -> Result<()> {
        match changes {
            WindowChanges::ByHeight { ids, payments_after, payments } => {
                let (replay_result, payments_result) = join_tasks(
                    || self.replay.apply_ids(new_height, version.get_lifetime_limit(), ids),
                    || self.payments.apply_payments(height, new_height, payments_after, payments),
                );
                replay_result.and(payments_result)
            }
            WindowChanges::BySecond { bounds, carry_second, additions } => {
                let window = match self.id_window.take() {
                    Some(window) => window,
                    None => {
                        self.replay = Window::default();
                        IdWindow::from_payments(Bounds::ZERO, carry_second, &std::mem::take(&mut self.payments))?
                    }
                };
                self.id_window.insert(window).apply_additions(bounds, additions)
            }
        }
    }
}
