//! The seeded subset of the simulation that runs with every test suite.

use qledger_simulator::{
    Behavior, Counter, FIRST_EXTENDED_SEED, Fault, Scenario, ScriptedFault, run_scenario, run_seeds,
};
use qledger_types::testing::DEFAULT_STAKES;

const EXTENDED_COUNTERS: [Counter; 9] = [
    Counter::SlowExecution,
    Counter::LimitedLink,
    Counter::SmallBatchLane,
    Counter::BatchDamaged,
    Counter::DamageDetected,
    Counter::SignerMoved,
    Counter::StandbyPrecommit,
    Counter::UnconfirmedRead,
    Counter::JoinerAdded,
];

#[test]
fn fault_free_network_finalizes_transfers() {
    let outcome = run_scenario(&Scenario::build_fault_free(0, DEFAULT_STAKES.into()), false);
    assert_eq!(outcome.violation, None);
    assert!(outcome.coverage.get_count(Counter::FinalizedBlocks) >= 10, "{:?}", outcome.coverage);
    assert!(outcome.coverage.get_count(Counter::FinalizedTransactions) >= 50, "{:?}", outcome.coverage);
}

#[test]
fn seed_replays_exactly() {
    let run_seed = |seed| run_scenario(&Scenario::generate(seed, None), false);
    for seed in (0..20).chain(FIRST_EXTENDED_SEED..FIRST_EXTENDED_SEED + 10) {
        assert_eq!(run_seed(seed), run_seed(seed), "seed {seed}");
    }
    assert_ne!(run_seed(0).event_digest, run_seed(1).event_digest);
}

#[test]
fn seeded_subset_keeps_every_promise_and_reaches_every_branch() {
    let summary = run_seeds(0..600, |seed| run_scenario(&Scenario::generate(seed, None), false));
    assert_eq!(summary.violations, []);
    assert!(summary.coverage.get_count(Counter::SeedsWithDefaultSettingsAndRules) > 300, "{:?}", summary.coverage);
    let too_rare = [
        Counter::LockedBlockDestroyed,
        Counter::SeedsWith32To319Validators,
        Counter::SeedsWith320Validators,
        Counter::DoubleSignAfterRollback,
        Counter::PrevoteInExtension,
        Counter::OrderExpired,
    ];
    for counter in Counter::ALL.iter().filter(|counter| !too_rare.contains(counter)) {
        let is_reached = summary.coverage.get_count(*counter) > 0;
        assert_eq!(is_reached, !EXTENDED_COUNTERS.contains(counter), "whether a seed reached {counter:?}");
    }
}

#[test]
fn extended_seeds_keep_every_promise_and_reach_every_extended_fault() {
    let seeds = FIRST_EXTENDED_SEED..FIRST_EXTENDED_SEED + 200;
    let summary = run_seeds(seeds, |seed| run_scenario(&Scenario::generate(seed, None), false));
    assert_eq!(summary.violations, []);
    for counter in EXTENDED_COUNTERS {
        assert!(summary.coverage.get_count(counter) > 0, "no seed reached {counter:?}");
    }
}

/// The run fails unless every client's transfer is finalized, and only those at the flooding node are ever resent.
#[test]
fn flooding_validator_is_limited_to_its_quotas_while_transfers_settle() {
    (0..5).for_each(assert_flood_is_limited);
}

fn assert_flood_is_limited(seed: u64) {
    let mut scenario = Scenario::build_fault_free(seed, DEFAULT_STAKES.into());
    scenario.use_small_quotas();
    (scenario.byzantine, scenario.behaviors) = ([3].into(), vec![Behavior::FloodLanes]);
    (scenario.heal_ms, scenario.mean_fault_gap_ms) = (120_000, 250);
    let outcome = run_scenario(&scenario, false);
    assert_eq!(outcome.violation, None);
    let get_count = |counter| outcome.coverage.get_count(counter);
    // The lane rate and the forward rate are each 30 per block. The own bucket holds 400, the receivers' 60 s.
    let rate_count = 30 * get_count(Counter::FinalizedBlocks);
    let lane_quota_count = rate_count + 400;
    let quota_count = lane_quota_count + rate_count + 60 * 30;
    let flood_count = get_count(Counter::FinalizedFloodTransactions);
    // The flood must exceed what its lane alone allows. Receivers may refuse any forward, so no more is certain.
    assert!((lane_quota_count + 1..quota_count).contains(&flood_count), "{flood_count} of {quota_count}");
    // The honest nodes are offered 900 transfers, with a standard deviation of 40, in about 360 submissions.
    assert!(get_count(Counter::IntakeRefused) <= 10, "{:?}", outcome.coverage);
    assert!(get_count(Counter::FinalizedTransactions) > 700, "{:?}", outcome.coverage);
}

#[test]
fn checker_reports_a_fork_beyond_the_fault_budget() {
    let summary = run_seeds(0..20, |seed| {
        let mut scenario = Scenario::build_fault_free(seed, (0..8).map(|id| (id / 2, 10)).collect());
        scenario.byzantine = (0..6).collect();
        scenario.behaviors = vec![Behavior::Twins, Behavior::Collude];
        run_scenario(&scenario, false)
    });
    assert!(summary.violations.iter().any(|(_, violation)| violation.contains("a fork")), "{:?}", summary.violations);
}

#[test]
fn short_block_interval_violates_no_property_under_faults() {
    let summary = run_seeds(0..20, |seed| {
        let mut scenario = Scenario::build_fault_free(seed, DEFAULT_STAKES.into());
        scenario.block_interval_ms = 50;
        scenario.faults = vec![Fault::Crash, Fault::DiskLoss, Fault::Partition];
        run_scenario(&scenario, false)
    });
    assert_eq!(summary.violations, []);
}

#[test]
fn lagging_node_installs_a_later_state_in_every_schedule() {
    for seed in 0..20 {
        let mut stopped = Scenario::build_fault_free(seed, DEFAULT_STAKES.into());
        let mut restored = Scenario { block_interval_ms: 50, retained_block_count: 32, ..stopped.clone() };
        stopped.add_long_outage();
        let restore = ScriptedFault::Restore { nodes: vec![3], downtime_ms: 100 };
        restored.script = vec![(1000, ScriptedFault::BackUp), (9000, restore)];
        for outcome in [stopped, restored].map(|scenario| run_scenario(&scenario, false)) {
            assert_eq!(outcome.violation, None, "seed {seed}");
            assert!(outcome.coverage.get_count(Counter::StateInstalled) > 0, "seed {seed}");
        }
    }
}
