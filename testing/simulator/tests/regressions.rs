//! One family of scenarios per bug that the simulation found (`journal/simulation.md`). Each fails without its fix.

use qledger_simulator::{Behavior, BugKind, ExecutorBug, Fault, Scenario, run_scenario, run_seeds};
use qledger_types::testing::DEFAULT_STAKES;

/// Runs `seed_count` seeds of the default network after `configure_scenario` has added its faults.
fn assert_no_violation(seed_count: u64, configure_scenario: impl Fn(&mut Scenario) + Sync) {
    let summary = run_seeds(0..seed_count, |seed| {
        let mut scenario = Scenario::build_fault_free(seed, DEFAULT_STAKES.into());
        configure_scenario(&mut scenario);
        run_scenario(&scenario, false)
    });
    assert_eq!(summary.violations, []);
}

/// Runs the scenario that each of `seeds` generates.
fn assert_seeds_pass(seeds: &[u64]) {
    for seed in seeds {
        assert_eq!(run_scenario(&Scenario::generate(*seed, None), false).violation, None, "seed {seed}");
    }
}

#[test]
fn faulty_cross_check_does_not_block_independence() {
    for kind in [BugKind::WrongStateRoot, BugKind::Crash, BugKind::Hang] {
        assert_no_violation(4, |scenario| {
            scenario.settings.warm_cross_checks = false;
            scenario.bug = Some(ExecutorBug { implementation: 3, kind, start_ms: 0 });
            scenario.has_permanent_faults = true;
        });
    }
}

#[test]
fn false_round_in_a_recovery_answer_does_not_halt_the_chain() {
    assert_no_violation(40, |scenario| {
        scenario.byzantine = [3].into();
        scenario.behaviors = vec![Behavior::Lie];
        scenario.faults = vec![Fault::Crash];
    });
}

#[test]
fn largest_lane_sequence_does_not_panic() {
    assert_no_violation(10, |scenario| {
        scenario.byzantine = [3].into();
        scenario.behaviors = vec![Behavior::Flood];
    });
}

#[test]
fn prevote_from_before_its_sender_joined_does_not_panic() {
    assert_no_violation(200, |scenario| {
        scenario.byzantine = [4].into();
        scenario.behaviors = vec![Behavior::Collude];
        scenario.faults = vec![Fault::MembershipChange, Fault::Delay];
        scenario.mean_fault_gap_ms = 300;
    });
}

/// About one seed in 100,000 reaches this state, so the test pins one.
#[test]
fn forgotten_block_is_resolved_again() {
    assert_seeds_pass(&[96_672]);
}

/// The validators swap over 256 times in total, and each stays under its own sequence limit.
#[test]
fn operator_counts_declaration_sequences_per_validator() {
    assert_no_violation(2, |scenario| {
        scenario.faults = vec![Fault::Swap];
        scenario.mean_fault_gap_ms = 100;
        scenario.heal_ms = 20_000;
    });
}

/// A swap is recorded while a removal is pending, and two later swaps would leave two implementations.
#[test]
fn operator_checks_pending_change_against_recorded_swaps() {
    assert_seeds_pass(&[1_088_378]);
}

/// Most validators restart after a dispute, and the reported block is older than `clock_tolerance_ms`.
#[test]
fn stale_reported_dispute_does_not_delay_finality() {
    assert_seeds_pass(&[2_032_001, 2_032_185]);
}

/// A validator rejoins at height 2 and loses power before block 1 is durable. It must keep its lock of height 1.
#[test]
fn rejoin_keeps_the_lock_of_an_unsynced_block() {
    assert_seeds_pass(&[4_025_946, 4_050_471]);
}

/// A validator returns with a backup from when it held 62% of the stake, and two lying peers answer first.
#[test]
fn restored_validator_waits_for_an_honest_answer() {
    assert_seeds_pass(&[6_223_478]);
}

/// A power loss drops the only copy of the block that recorded a swap, and that validator then loses its disk.
#[test]
fn operator_repeats_a_swap_whose_block_was_lost() {
    assert_seeds_pass(&[6_198_025]);
}

/// A locked validator with 62% of the stake and two that claim the last round end every round without a message.
#[test]
fn nil_rounds_do_not_loop_within_one_step() {
    assert_seeds_pass(&[6_427_577]);
}

/// The only copy of a block that adds a validator is lost, and later swaps would leave a quorum only with that validator.
#[test]
fn operator_checks_swaps_against_the_durable_membership() {
    assert_seeds_pass(&[7_280_219]);
}

/// A fetch of a batch that does not exist alternates with one of an honest batch, which only half of the peers hold.
#[test]
fn missing_batch_is_fetched_beside_an_endless_fetch() {
    assert_seeds_pass(&[8_061_838]);
}

/// A prevote that exposes a double proposal arrives after its sender's key has left the membership.
#[test]
fn prevote_of_a_replaced_key_is_compared() {
    assert_seeds_pass(&[9_053_218]);
}

/// A Byzantine validator withholds its votes from one that has swapped, whose own votes then all arrive after finality.
#[test]
fn declaration_in_a_late_vote_is_recorded() {
    assert_seeds_pass(&[10_015_166]);
}

/// An owner loses its unsynced first batch four times, while a flood leaves its lane only the guaranteed share.
#[test]
fn abandoned_branches_do_not_block_a_lane() {
    assert_seeds_pass(&[11_071_399]);
}

/// A node that lags holds flooded batches that a later block includes, so it must not delete them to make room.
#[test]
fn full_lane_keeps_batches_of_later_blocks() {
    assert_seeds_pass(&[12_066_991, 12_232_511, 12_260_111]);
}

/// A validator with 70% of the stake ends each round before the votes of two that once claimed the last round arrive.
#[test]
fn timeouts_grow_despite_a_false_round_claim() {
    assert_seeds_pass(&[13_047_469]);
}

/// Two validators with 69% of the stake return with old backups, and hear each other first.
#[test]
fn restored_validators_do_not_confirm_each_other() {
    assert_seeds_pass(&[13_249_155]);
}

/// The only holder of evidence for height 8 loses power before block 7 is durable.
#[test]
fn evidence_outlasts_the_loss_of_its_parent_block() {
    assert_seeds_pass(&[14_140_277]);
}

/// The only proposer without a stale disputed block claimed the last round before it was repaired and restarted.
#[test]
fn repaired_proposer_is_not_skipped() {
    assert_seeds_pass(&[15_332_784]);
}
