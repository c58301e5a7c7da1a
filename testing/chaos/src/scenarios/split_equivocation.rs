//! A proposer sends one block to the majority implementation and another to the rest.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use qledger_registry::select_proposer;
use qledger_types::{Height, Operation};

use super::dead_proposer::append_next_block;
use super::equivocation::{Attack, run_attack, run_relayed_attack};
use super::{Scenario, build_cases};
use crate::byzantine::Timing;
use crate::harness::{Harness, NetworkPlan};

pub const SCENARIO: Scenario = Scenario {
    name: "split-equivocation",
    description: "a proposer sends two blocks; there is no fork, and the proof is on chain within 5 honest blocks",
    list_cases: || build_cases(&["split", "late-reveal", "omitted-evidence", "collectors", "relayed"]),
    // With the Byzantine votes, one side sees 62% of the stake for its block and the other 66%.
    plan_network: |_, _| {
        Ok(NetworkPlan::new(&[
            ("byzantine", "flat", 28),
            ("first-side", "flat", 34),
            ("second-side", "sharded", 20),
            ("second-side", "paged", 11),
            ("second-side", "tree", 7),
        ]))
    },
    run,
};

/// Byzantine proposers' blocks do not count, because they also get the turns of honest ones that are slow (C5).
const MAX_HONEST_BLOCKS_WITHOUT_EVIDENCE: usize = 4;

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    let (timing, omits_evidence) = match case {
        "split" | "collectors" | "relayed" => (Timing::Simultaneous, false),
        "late-reveal" => (Timing::AfterFinality, false),
        _ => (Timing::BeforeByzantineProposal, true),
    };
    if matches!(case, "collectors" | "relayed") {
        for node_index in [harness.list_group("first-side"), harness.list_group("second-side")].concat() {
            harness.devnet.get_layout().edit_config(node_index, |config| config.replica.max_direct_voters = 0)?;
        }
    }
    let start_attack = if case == "relayed" { run_relayed_attack } else { run_attack };
    let attack = start_attack(harness, timing, omits_evidence)?;
    let is_split = timing == Timing::Simultaneous && case != "relayed";
    if is_split {
        attack.wait_for_double_votes(harness)?;
    }
    let evidence_height = attack.wait_for_evidence(harness)?;
    let honest_count = count_honest_blocks(harness, attack.reveal_height..evidence_height)?;
    ensure!(
        honest_count <= MAX_HONEST_BLOCKS_WITHOUT_EVIDENCE,
        "the evidence of height {} was recorded at height {evidence_height}, after {honest_count} honest blocks",
        attack.reveal_height
    );
    if is_split {
        check_split(harness, &attack)?;
    }
    if omits_evidence {
        check_omission(harness, &attack)?;
    }
    harness.wait_for_blocks(harness.options.get_fault_duration(5, 2).as_secs())
}

fn count_honest_blocks(harness: &Harness, heights: Range<Height>) -> Result<usize> {
    let (byzantine, mut tip) = (harness.list_group("byzantine"), harness.devnet.get_genesis().build_tip());
    let mut honest_count = 0;
    for height in 1..heights.end {
        let registry = tip.registry.clone();
        let proposer = select_proposer(&registry, height, append_next_block(harness, &mut tip)?);
        honest_count += usize::from(heights.contains(&height) && !byzantine.contains(&proposer.into()));
    }
    Ok(honest_count)
}

fn check_split(harness: &Harness, attack: &Attack) -> Result<()> {
    let block = harness.read_from_chain(async |client| client.get_block(attack.height).await)?;
    let round = block.certificate.context("the block has no certificate")?.round;
    ensure!(round > 0, "height {} was finalized in round 0, although neither side had a quorum", attack.height);
    harness.log(format!("neither side had a quorum; round {round} finalized block {:.8}", block.hash));
    Ok(())
}

fn check_omission(harness: &Harness, attack: &Attack) -> Result<()> {
    let block = harness.read_from_chain(async |client| client.get_block(attack.reveal_height).await)?;
    let (header, body) = block.header.zip(block.body).context("the block has no header")?;
    let has_evidence = body.operations.iter().any(|operation| matches!(operation, Operation::Evidence(_)));
    ensure!(header.round == 0 && !has_evidence, "no Byzantine proposer omitted the evidence at {}", header.height);
    harness.log(format!("the Byzantine proposer of height {} omitted the evidence", header.height));
    Ok(())
}
