//! The proposer schedule and its penalties (C5, M3).

use crate::error::Result;
use crate::formats::{Membership, Penalty, Progress};

const DRAWN_ROUNDS: u32 = 4;
const MAX_MISS_COUNT: u8 = 6;
const DRAWS_PER_ROUND: u64 = 4;

/// A validator id and its stake.
type Candidate = (u16, u64);

pub struct Schedule<'a> {
    pub membership: &'a Membership,
    pub progress: &'a Progress,
    pub height: u64,
}

impl Schedule<'_> {
    pub fn select_proposer(&self, round: u32) -> Result<u16> {
        let proposer = if round < DRAWN_ROUNDS {
            self.draw_proposers(round + 1).last().copied()
        } else {
            let candidates = self.list_unjailed();
            let index = (u128::from(self.height) + u128::from(round)).checked_rem(candidates.len() as u128);
            index.and_then(|index| candidates.get(index as usize)).map(|&(id, _)| id)
        };
        proposer.ok_or_else(|| error!("the membership has no active validator"))
    }

    /// Returns the penalties after a block that was built for `round`.
    pub fn compute_next_penalties(&self, round: u32) -> Result<Vec<Penalty>> {
        let active_count = self.membership.list_active_validators().count() as u64;
        let base_heights = if self.is_version_2() { (4 * active_count).max(16) } else { 16 };
        let mut penalties = self.progress.penalties.clone();
        for id in self.draw_proposers(round.min(DRAWN_ROUNDS)) {
            if let Some(penalty) = penalties.get_mut(usize::from(id)) {
                penalty.until_height =
                    self.height.saturating_add(base_heights << penalty.miss_count.min(MAX_MISS_COUNT));
                penalty.miss_count = penalty.miss_count.saturating_add(1).min(MAX_MISS_COUNT);
            }
        }
        if let Some(penalty) = penalties.get_mut(usize::from(self.select_proposer(round)?)) {
            *penalty = Penalty::default();
        }
        Ok(penalties)
    }

    fn is_version_2(&self) -> bool {
        self.progress.burst_usage.is_some()
    }

    fn is_penalized(&self, id: u16) -> bool {
        self.progress.penalties.get(usize::from(id)).is_some_and(|penalty| self.height <= penalty.until_height)
    }

    fn list_unjailed(&self) -> Vec<Candidate> {
        let active = self.membership.list_active_validators().map(|(id, validator)| (id, validator.entry.stake));
        let is_unjailed = |id| self.membership.get_validator(id).is_ok_and(|validator| !validator.is_jailed());
        filter_unless_empty(&active.collect::<Vec<_>>(), is_unjailed)
    }

    /// Returns the proposers of the first `round_count` rounds.
    fn draw_proposers(&self, round_count: u32) -> Vec<u16> {
        let unjailed = self.list_unjailed();
        let mut proposers = Vec::new();
        for round in 0..round_count {
            let candidates = filter_unless_empty(&unjailed, |id| !proposers.contains(&id));
            let proposer = if self.is_version_2() {
                let mut draws = (0..DRAWS_PER_ROUND).filter_map(|draw| self.draw_candidate(&candidates, round, draw));
                draws.find(|&id| !self.is_penalized(id)).or_else(|| self.draw_candidate(&candidates, round, 0))
            } else {
                self.draw_candidate(&filter_unless_empty(&candidates, |id| !self.is_penalized(id)), round, 0)
            };
            proposers.extend(proposer);
        }
        proposers
    }

    fn draw_candidate(&self, candidates: &[Candidate], round: u32, draw: u64) -> Option<u16> {
        let fraction = (self.height.wrapping_add(round.into()).wrapping_mul(0x9E37_79B9_7F4A_7C15))
            .wrapping_add(draw.wrapping_mul(0xBB67_AE85_84CA_A73B));
        let total_stake = candidates.iter().fold(0u64, |sum, &(_, stake)| sum.saturating_add(stake));
        let mut offset = ((u128::from(fraction) * u128::from(total_stake)) >> 64) as u64;
        for &(id, stake) in candidates {
            match offset.checked_sub(stake) {
                Some(remainder) => offset = remainder,
                None => return Some(id),
            }
        }
        None
    }
}

fn filter_unless_empty(candidates: &[Candidate], is_kept: impl Fn(u16) -> bool) -> Vec<Candidate> {
    let kept: Vec<_> = candidates.iter().copied().filter(|&(id, _)| is_kept(id)).collect();
    if kept.is_empty() { candidates.to_vec() } else { kept }
}
