//! Divides stake among implementations and validators.

use anyhow::{Result, ensure};

/// The built-in implementations and their default percentages of the stake.
pub const DEFAULT_SHARES: [(&str, u32); 4] = [("flat", 62), ("sharded", 20), ("paged", 11), ("tree", 7)];
/// Large enough that every validator of a 1% share gets a positive stake.
const STAKE_PER_SHARE: u64 = 10_000;

/// Returns `(implementation name, stake)` by validator id. Each implementation gets exactly its share of the stake and
/// about that share of the validators, interleaved so that any range of ids is a mixed sample.
pub fn split_stake(shares: &[(String, u32)], validator_count: usize) -> Result<Vec<(String, u64)>> {
    ensure!(!shares.is_empty() && shares.iter().all(|(_, share)| *share > 0), "every stake share must be positive");
    ensure!(
        (shares.len()..=qledger_types::MAX_VALIDATORS).contains(&validator_count),
        "the validator count is {validator_count}, expected {} (one per implementation) to {}",
        shares.len(),
        qledger_types::MAX_VALIDATORS
    );
    let mut counts = vec![1u64; shares.len()];
    for _ in shares.len()..validator_count {
        // Sainte-Laguë apportionment.
        let compute_quotient = |index: &usize| f64::from(shares[*index].1) / (2 * counts[*index] + 1) as f64;
        let next = (0..shares.len()).max_by(|left, right| compute_quotient(left).total_cmp(&compute_quotient(right)));
        counts[next.expect("shares is not empty")] += 1;
    }
    let mut validators = Vec::new();
    for ((name, share), count) in shares.iter().zip(counts) {
        let total_stake = u64::from(*share) * STAKE_PER_SHARE;
        for index in 0..count {
            let stake = total_stake / count + u64::from(index < total_stake % count);
            validators.push(((index as f64 + 0.5) / count as f64, name.clone(), stake));
        }
    }
    validators.sort_by(|left, right| left.0.total_cmp(&right.0));
    Ok(validators.into_iter().map(|(_, name, stake)| (name, stake)).collect())
}

pub fn list_default_shares() -> Vec<(String, u32)> {
    DEFAULT_SHARES.map(|(name, share)| (name.to_owned(), share)).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_are_exact_for_every_validator_count() {
        assert!(split_stake(&list_default_shares(), 3).is_err());
        for validator_count in 4..=320 {
            let validators = split_stake(&list_default_shares(), validator_count).unwrap();
            assert_eq!(validators.len(), validator_count);
            for (name, share) in DEFAULT_SHARES {
                let stakes = validators.iter().filter(|validator| validator.0 == name).map(|validator| validator.1);
                assert_eq!(stakes.sum::<u64>(), u64::from(share) * STAKE_PER_SHARE);
            }
        }
    }

    #[test]
    fn implementations_are_interleaved() {
        for window in split_stake(&list_default_shares(), 320).unwrap().windows(20) {
            assert!(DEFAULT_SHARES.iter().all(|(name, _)| window.iter().any(|validator| validator.0 == *name)));
        }
    }
}
