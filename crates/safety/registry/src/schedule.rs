//! The proposer of each slot, computed from the registry alone (C5).

use qledger_types::{Height, Penalty, Registry, Round, Validator, ValidatorId};

/// Rounds below this are drawn by stake. Later ones rotate over all unjailed validators, so that none is captured.
pub const WEIGHTED_ROUND_COUNT: Round = 4;
/// 2^64 divided by the golden ratio. Its multiples spread evenly, so few consecutive heights share an operator.
const GOLDEN_STEP: u64 = 0x9E37_79B9_7F4A_7C15;
/// The fractional part of the square root of 3, times 2^64. The points of one slot's draws are about a quarter apart.
const REDRAW_STEP: u64 = 0xBB67_AE85_84CA_A73B;
const DRAW_COUNT: u64 = 4;
const MIN_PENALTY_HEIGHTS: u64 = 16;
/// A first penalty outlasts this many turns of a validator with the mean stake.
const PENALTY_TURN_COUNT: u64 = 4;
const MAX_MISS_COUNT: u8 = 6;

type Candidate<'a> = (ValidatorId, &'a Validator);

/// Keeps the candidates that satisfy `predicate`, unless that would leave none.
fn prefer_candidates<'a>(
    candidates: Vec<Candidate<'a>>,
    predicate: impl Fn(&Candidate<'a>) -> bool,
) -> Vec<Candidate<'a>> {
    if candidates.iter().any(&predicate) { candidates.into_iter().filter(predicate).collect() } else { candidates }
}

/// The candidate at the fraction `point / 2^64` of the cumulative stake.
fn draw_candidate(candidates: &[Candidate], point: u64) -> Option<ValidatorId> {
    let total_stake: u64 = candidates.iter().map(|(_, validator)| validator.stake).sum();
    let offset = (u128::from(point).saturating_mul(total_stake.into()) >> 64) as u64;
    let mut cumulative_stake = 0_u64;
    candidates.iter().find_map(|(id, validator)| {
        cumulative_stake = cumulative_stake.saturating_add(validator.stake);
        (cumulative_stake > offset).then_some(*id)
    })
}

pub fn select_proposer(registry: &Registry, height: Height, round: Round) -> ValidatorId {
    let unjailed =
        prefer_candidates(registry.membership.list_active().collect(), |(_, validator)| !validator.is_jailed());
    if round >= WEIGHTED_ROUND_COUNT {
        let index = height.saturating_add(round.into()).checked_rem(unjailed.len() as u64);
        return index.and_then(|index| unjailed.get(index as usize)).map_or(0, |(id, _)| *id);
    }
    let penalties = &registry.progress.penalties;
    let is_eligible =
        |id: &ValidatorId| penalties.get(usize::from(*id)).is_none_or(|penalty| penalty.until_height < height);
    let mut chosen = Vec::new();
    for drawn_round in 0..=u64::from(round) {
        let fresh = prefer_candidates(unjailed.clone(), |(id, _)| !chosen.contains(id));
        let point = height.saturating_add(drawn_round).wrapping_mul(GOLDEN_STEP);
        chosen.extend(if registry.has_consensus_version_2() {
            // A penalty moves no other validator's turn, so the coming proposers are known. The draws are limited, so
            // that a minority cannot take every turn by causing the others' penalties.
            let points = (0..DRAW_COUNT).map(|draw| point.wrapping_add(draw.wrapping_mul(REDRAW_STEP)));
            let mut drawn = points.filter_map(|point| draw_candidate(&fresh, point));
            drawn.clone().find(is_eligible).or_else(|| drawn.next())
        } else {
            draw_candidate(&prefer_candidates(fresh, |(id, _)| is_eligible(id)), point)
        });
    }
    chosen.pop().unwrap_or(0)
}

/// The penalties after a block that was built for `round`: the proposers of the rounds before it missed theirs.
pub(crate) fn update_penalties(registry: &Registry, height: Height, round: Round) -> Vec<Penalty> {
    let mut penalties = registry.progress.penalties.clone();
    let validator_count =
        if registry.has_consensus_version_2() { registry.membership.list_active().count() as u64 } else { 0 };
    let base_heights = validator_count.saturating_mul(PENALTY_TURN_COUNT).max(MIN_PENALTY_HEIGHTS);
    for missed_round in 0..round.min(WEIGHTED_ROUND_COUNT) {
        let Some(penalty) = penalties.get_mut(usize::from(select_proposer(registry, height, missed_round))) else {
            continue;
        };
        penalty.until_height = height.saturating_add(base_heights << penalty.miss_count);
        penalty.miss_count = penalty.miss_count.saturating_add(1).min(MAX_MISS_COUNT);
    }
    if let Some(penalty) = penalties.get_mut(usize::from(select_proposer(registry, height, round))) {
        *penalty = Penalty::default();
    }
    penalties
}
