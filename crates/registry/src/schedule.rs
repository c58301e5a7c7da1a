//! The proposer of each slot, computed from the registry alone (C5).

use qledger_types::{Height, Penalty, Registry, Round, Validator, ValidatorId};

/// Rounds below this are drawn by stake. Later ones rotate over all unjailed validators, so that none is captured.
pub const WEIGHTED_ROUND_COUNT: Round = 4;
/// 2^64 divided by the golden ratio. Its multiples spread evenly, so few consecutive heights share an operator.
const GOLDEN_STEP: u64 = 0x9E37_79B9_7F4A_7C15;
const BASE_PENALTY_HEIGHTS: u64 = 16;
const MAX_MISS_COUNT: u8 = 6;

type Candidate<'a> = (ValidatorId, &'a Validator);

/// Keeps the candidates that satisfy `predicate`, unless that would leave none.
fn prefer_candidates<'a>(
    candidates: Vec<Candidate<'a>>,
    predicate: impl Fn(&Candidate<'a>) -> bool,
) -> Vec<Candidate<'a>> {
    if candidates.iter().any(&predicate) { candidates.into_iter().filter(predicate).collect() } else { candidates }
}

pub fn select_proposer(registry: &Registry, height: Height, round: Round) -> ValidatorId {
    let unjailed =
        prefer_candidates(registry.membership.list_active().collect(), |(_, validator)| !validator.is_jailed());
    if round >= WEIGHTED_ROUND_COUNT {
        let index = height.saturating_add(round.into()).checked_rem(unjailed.len() as u64);
        return index.and_then(|index| unjailed.get(index as usize)).map_or(0, |(id, _)| *id);
    }
    let penalties = &registry.progress.penalties;
    let mut chosen = Vec::new();
    for draw in 0..=u64::from(round) {
        let fresh = prefer_candidates(unjailed.clone(), |(id, _)| !chosen.contains(id));
        let candidates = prefer_candidates(fresh, |(id, _)| {
            penalties.get(usize::from(*id)).is_none_or(|penalty| penalty.until_height < height)
        });
        let total_stake: u64 = candidates.iter().map(|(_, validator)| validator.stake).sum();
        let point = height.saturating_add(draw).wrapping_mul(GOLDEN_STEP);
        let mut offset = (u128::from(point).saturating_mul(total_stake.into()) >> 64) as u64;
        for (id, validator) in candidates {
            let Some(remainder) = offset.checked_sub(validator.stake) else {
                chosen.push(id);
                break;
            };
            offset = remainder;
        }
    }
    chosen.pop().unwrap_or(0)
}

/// The penalties after a block that was built for `round`: the proposers of the rounds before it missed theirs.
pub(crate) fn update_penalties(registry: &Registry, height: Height, round: Round) -> Vec<Penalty> {
    let mut penalties = registry.progress.penalties.clone();
    for missed_round in 0..round.min(WEIGHTED_ROUND_COUNT) {
        let Some(penalty) = penalties.get_mut(usize::from(select_proposer(registry, height, missed_round))) else {
            continue;
        };
        penalty.until_height = height.saturating_add(BASE_PENALTY_HEIGHTS << penalty.miss_count);
        penalty.miss_count = penalty.miss_count.saturating_add(1).min(MAX_MISS_COUNT);
    }
    if let Some(penalty) = penalties.get_mut(usize::from(select_proposer(registry, height, round))) {
        *penalty = Penalty::default();
    }
    penalties
}
