//! A bounded summary of the rounds that a key has used at earlier heights (G13 in `spec/signer.md`).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Height, Round};

const MAX_SLOT_COUNT: usize = 64;

/// Never understates the last used round of a height. It omits round 0.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundHistory {
    /// The `MAX_SLOT_COUNT` slots with the highest rounds.
    slots: Vec<(Height, Round)>,
    /// The highest height and the highest round of all other slots.
    evicted: (Height, Round),
}

impl RoundHistory {
    pub fn record_slot(&mut self, (height, round): (Height, Round)) {
        // `Round::MAX` stands for a lost record, and would close its height for ever.
        if round == 0 || round == Round::MAX {
            return;
        }
        self.slots.push((height, round));
        if self.slots.len() > MAX_SLOT_COUNT {
            self.slots.sort_unstable_by_key(|&(height, round)| (round, height));
            let (height, round) = self.slots.remove(0);
            self.evicted = (self.evicted.0.max(height), self.evicted.1.max(round));
        }
    }

    /// An upper bound of the rounds above 0 that were recorded for `height`.
    pub fn find_last_round(&self, height: Height) -> Option<Round> {
        let rounds = self.slots.iter().filter(|slot| slot.0 == height).map(|slot| slot.1);
        rounds.chain((height <= self.evicted.0).then_some(self.evicted.1)).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_bug_858_full_history_understates_no_round_and_keeps_a_long_halt_at_its_height() {
        let compute_round = |height: Height| if height == 5 { 500 } else { (height % 3) as Round };
        let mut history = RoundHistory::default();
        (1..=1000).for_each(|height| history.record_slot((height, compute_round(height))));
        history.record_slot((1001, Round::MAX));
        for height in 1..=1000 {
            let round = history.find_last_round(height).unwrap_or(0);
            assert!((compute_round(height)..=compute_round(height).max(2)).contains(&round), "height {height}");
        }
        assert_eq!((history.slots.len(), history.find_last_round(1001)), (MAX_SLOT_COUNT, None));
    }
}
