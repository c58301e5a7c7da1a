//! Counts the rounds in which a rejoined validator has waited in vain for another proposer (C20).

use qledger_types::{Height, Round};

/// C14: a node that still waits in its round enters the one after the next, if the others have already left that.
const MAX_ROUND_STEP: Round = 2;

#[derive(Default)]
pub(crate) struct IdleRounds {
    slot: (Height, Round),
    first_round: Round,
}

impl IdleRounds {
    /// Returns the number of consecutive rounds before `round` in which `can_finalize` held, after `prevoted_round`.
    /// A certificate that skips more rounds restarts the count: it leads to the last round of an absent validator.
    pub fn count_rounds(
        &mut self,
        (height, round): (Height, Round),
        prevoted_round: Option<Round>,
        can_finalize: bool,
    ) -> Round {
        let (previous_height, previous_round) = std::mem::replace(&mut self.slot, (height, round));
        if !can_finalize || height != previous_height || round > previous_round.saturating_add(MAX_ROUND_STEP) {
            self.first_round = round;
        }
        round.saturating_sub(self.first_round.max(prevoted_round.unwrap_or(0)))
    }
}
