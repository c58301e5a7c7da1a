//! The steps that the equivocation scenarios share: start the attack, and find its evidence on chain.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use qledger_load::keys::derive_public_key;
use qledger_registry::verify_evidence;
use qledger_types::{Action, ChainVerifier, Evidence, Hash, Height, Reference, TransactionBody, ValidatorId};

use crate::byzantine::{Behavior, Equivocation, EquivocationRecord, SIGNAL_AMOUNT, Timing, read_records};
use crate::harness::Harness;

/// Evidence jails the proposer, so the attack has one round. With the default timeout, a delay of 100 ms ends that round
/// before both sides have voted (C15), and the fault does not occur.
const ROUND_TIMEOUT_MS: u64 = 8000;

/// Two blocks that one proposer signed for round 0 of `height`.
pub struct Attack {
    pub height: Height,
    pub proposer: ValidatorId,
    pub block_hashes: [Hash; 2],
    /// The height being decided when the second block was first sent.
    pub reveal_height: Height,
}

fn list_validator_ids(harness: &Harness, label: &str) -> BTreeSet<ValidatorId> {
    harness.list_group(label).into_iter().map(|node_index| node_index as ValidatorId).collect()
}

fn list_records(harness: &Harness, node_index: usize) -> Result<Vec<EquivocationRecord>> {
    read_records(&harness.devnet.get_layout().get_node_directory(node_index))
}

/// Starts the network with the group `byzantine` equivocating once. The group `second-side` gets the second block.
pub fn run_attack(harness: &mut Harness, timing: Timing, omits_evidence: bool) -> Result<Attack> {
    if timing == Timing::Simultaneous {
        let byzantine = harness.list_group("byzantine");
        let relay_loss = Behavior::RelayLoss { proposers: list_validator_ids(harness, "byzantine") };
        for node_index in (0..harness.devnet.count_nodes()).filter(|index| !byzantine.contains(index)) {
            harness.set_behavior(node_index, Some(&relay_loss))?;
        }
        harness.edit_all_configs(|config| {
            (config.replica.base_timeout_ms, config.replica.max_timeout_ms) = (ROUND_TIMEOUT_MS, ROUND_TIMEOUT_MS);
        })?;
    }
    run_relayed_attack(harness, timing, omits_evidence)
}

/// Like [`run_attack`], but the honest nodes are unmodified. A relayed block can then prevent the split.
pub fn run_relayed_attack(harness: &mut Harness, timing: Timing, omits_evidence: bool) -> Result<Attack> {
    let byzantine = harness.list_group("byzantine");
    let behavior = Behavior::Equivocation(Equivocation {
        byzantine: list_validator_ids(harness, "byzantine"),
        second_side: list_validator_ids(harness, "second-side"),
        timing,
        omits_evidence,
    });
    byzantine.iter().try_for_each(|&node_index| harness.set_behavior(node_index, Some(&behavior)))?;
    let percent = harness.compute_stake_percent(byzantine.iter().copied());
    harness.log(format!("validators with {percent:.0}% of the stake are Byzantine"));
    harness.start_network()?;

    let action = Action::Transfer { to: 1, amount: SIGNAL_AMOUNT };
    harness.load.submit_bodies(vec![TransactionBody::new(0, derive_public_key(0), action, Reference::ZERO, 0)], 0);
    let layout = harness.devnet.get_layout().clone();
    let find_attack = || -> Result<Option<Attack>> {
        for &node_index in &byzantine {
            for record in read_records(&layout.get_node_directory(node_index))? {
                if let EquivocationRecord::Proposals { height, block_hashes, reveal_height } = record {
                    let proposer = node_index as ValidatorId;
                    return Ok(Some(Attack { height, proposer, block_hashes, reveal_height }));
                }
            }
        }
        Ok(None)
    };
    harness.wait_for_turn("a Byzantine proposer sends two blocks", 90, || Ok(find_attack()?.is_some()))?;
    let attack = find_attack()?.context("the record of the attack is gone")?;
    let Attack { height, proposer, block_hashes: [first, second], reveal_height } = attack;
    harness.log(format!("height {height}: validator {proposer} proposed both {first:.8} and {second:.8}"));
    if reveal_height > height {
        harness
            .log(format!("it showed the second block to one validator, after height {} was final", reveal_height - 1));
    }
    Ok(attack)
}

impl Attack {
    /// Waits until every Byzantine validator has prevoted and precommitted both blocks.
    pub fn wait_for_double_votes(&self, harness: &mut Harness) -> Result<()> {
        let mut remaining = harness.list_group("byzantine");
        harness.wait_until(
            "every Byzantine validator votes for both blocks",
            harness.scale_timeout(30),
            |harness| {
                while let Some(&node_index) = remaining.last() {
                    let records = list_records(harness, node_index)?;
                    let is_signed = |&block_hash| records.contains(&EquivocationRecord::Votes { block_hash });
                    if !self.block_hashes.iter().all(is_signed) {
                        return Ok(None);
                    }
                    remaining.pop();
                }
                Ok(Some(()))
            },
        )?;
        let byzantine = harness.compute_stake_percent(harness.list_group("byzantine"));
        let first = byzantine + self.wait_for_side(harness, "first-side", self.block_hashes[0])?;
        let second = byzantine + self.wait_for_side(harness, "second-side", self.block_hashes[1])?;
        harness
            .log(format!("they voted for both: the blocks have at least {first:.0}% and {second:.0}% of the prevotes"));
        Ok(())
    }

    /// Waits until two thirds of the group `label` have prevoted `block_hash`, and returns their stake in percent.
    fn wait_for_side(&self, harness: &mut Harness, label: &str, block_hash: Hash) -> Result<f64> {
        let side = harness.list_group(label);
        let expected_percent = harness.compute_stake_percent(side.iter().copied()) * 2.0 / 3.0;
        harness.wait_until(&format!("the {label} prevotes its block"), harness.scale_timeout(30), |harness| {
            let records = list_records(harness, self.proposer.into())?;
            let voters = side.iter().copied().filter(|&node_index| {
                records
                    .contains(&EquivocationRecord::HonestPrevote { validator: node_index as ValidatorId, block_hash })
            });
            Ok(Some(harness.compute_stake_percent(voters)).filter(|percent| *percent >= expected_percent))
        })
    }

    /// Returns the height that recorded the double proposal, after verifying the evidence from genesis alone.
    pub fn wait_for_evidence(&self, harness: &mut Harness) -> Result<Height> {
        let (height, evidence) =
            harness.wait_until("the evidence is on chain", harness.scale_timeout(60), |harness| {
                let list = harness.read_from_chain(async |client| client.get_evidence().await)?;
                Ok(list.evidence.into_iter().find_map(|entry| {
                    let is_match =
                        entry.offender == self.proposer && matches!(entry.evidence, Evidence::DoubleProposal { .. });
                    Some((entry.recorded_height.filter(|_| is_match)?, entry.evidence))
                }))
            })?;
        let genesis = harness.devnet.get_genesis();
        verify_evidence(&genesis.build_membership(), &ChainVerifier(genesis.compute_chain_id()), &evidence)
            .context("the recorded evidence does not verify")?;
        ensure!(evidence.get_slot() == (self.height, 0), "the evidence is for slot {:?}", evidence.get_slot());
        let membership = harness.read_from_chain(async |client| client.get_membership().await)?.membership;
        ensure!(membership.validators[usize::from(self.proposer)].is_jailed(), "the offender is not jailed");
        harness.log(format!("height {height} records the proof; validator {} no longer proposes", self.proposer));
        harness.record_measurement("evidence_delay_blocks", height - self.reveal_height);
        Ok(height)
    }
}
