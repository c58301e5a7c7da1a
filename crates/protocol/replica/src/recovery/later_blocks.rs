//! Keeps a validator's signer in its recovery while a later certified block is within reach (C33).

use qledger_quorum::is_at_least_one_third;
use qledger_signer::{State, Status};

use super::Recovery;
use crate::ArchiveCheck;
use crate::context::Context;

impl Recovery {
    /// `None` for an observer.
    fn get_recovering_status(&self, context: &Context) -> Option<Status> {
        self.status.filter(|status| status.state == State::Recovering && context.validator.is_some())
    }

    /// A complete record shows an ordinary restart, which must not depend on the store.
    pub fn is_waiting_for_archive(&self, context: &Context) -> bool {
        self.get_recovering_status(context).is_some_and(|status| match context.settings.archive_check {
            ArchiveCheck::Pending => true,
            ArchiveCheck::Unavailable => !status.has_complete_record,
            ArchiveCheck::Passed => false,
        })
    }

    /// Without intact responders, the statements of validators do not cover a block that only an observer has kept.
    /// A false claim can only delay such a restore, which any validator can do by its silence.
    pub fn is_waiting_for_peer_blocks(&self, context: &Context) -> bool {
        if self.get_recovering_status(context).is_none_or(|status| status.has_complete_record) {
            return false;
        }
        let membership = context.get_membership();
        let intact_ids = (self.attempt.statements.values())
            .filter(|statement| !statement.is_abstaining)
            .filter_map(|statement| membership.find_by_key(&statement.responder));
        context.peers.list_all().any(|(_, peer)| peer.finalized_height > context.tip.height)
            && !is_at_least_one_third(membership.sum_validator_stakes(intact_ids), membership.sum_stake())
    }
}
