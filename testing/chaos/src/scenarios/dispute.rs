//! The steps that every halt on a disputed block shares: observe it, resume finality and time the recovery.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qledger_bugs::{Bug, Symptom};
use qledger_schema::{HaltCause, HaltReport, ResultReport};
use qledger_types::{Hash, Height};

use crate::harness::{Harness, find_highest_height, get_unix_time_ms};

/// Blocks after the backlog is normal again, within which the last transactions of the halt settle.
const DRAIN_MARGIN_BLOCK_COUNT: u64 = 3;
/// From a transaction's creation until a proposer can include it.
const INCLUSION_MARGIN_MS: u64 = 1000;

pub struct Halt {
    /// The last finalized height.
    pub height: Height,
    pub started_at: Instant,
    /// The block on which the executors differ.
    pub disputed_block_hash: Hash,
    /// Hashes that later reports named. Each must be that of the disputed block with another time.
    pub later_block_hashes: Vec<Hash>,
}

pub fn find_bug(name: &str) -> Result<Bug> {
    qledger_bugs::find_bug(name).with_context(|| format!("no seeded bug is named {name:?}"))
}

pub fn list_voters(result: &ResultReport) -> BTreeSet<usize> {
    result.validators.iter().copied().map(usize::from).collect()
}

pub fn log_results(harness: &Harness, report: &HaltReport) {
    const MAX_LINE_COUNT: usize = 4;
    for result in report.votes.results.iter().take(MAX_LINE_COUNT) {
        let compute_percent = |stake: u64| 100.0 * stake as f64 / report.total_stake as f64;
        let shares = result.stake_by_implementation.iter().filter(|(_, stake)| **stake > 0);
        let shares: Vec<_> = shares.map(|(name, stake)| format!("{name} {:.0}%", compute_percent(*stake))).collect();
        let subject = result.result.map_or("no result".into(), |result| {
            let (root, receipts, changes) = (result.state_root, result.receipts_root, result.write_set_digest);
            format!("root {root:.8}, receipts {receipts:.4}, writes {changes:.4}")
        });
        let (percent, clauses) = (compute_percent(result.stake), result.failed_clauses.join(", "));
        harness.log(format!("  {subject}: {percent:.0}% ({}), fails {clauses}", shares.join(", ")));
    }
}

/// Triggers `bug`, and waits for a halt in which exactly the validators in `faulty` show its symptom.
pub fn halt_on_bug(harness: &mut Harness, bug: &Bug, faulty: &[usize]) -> Result<Halt> {
    let trigger_submission = harness.trigger_bug(bug)?;
    observe_dispute(harness, trigger_submission, bug.symptom, faulty)
}

pub fn observe_dispute(
    harness: &mut Harness,
    trigger_submission: Option<usize>,
    symptom: Symptom,
    faulty: &[usize],
) -> Result<Halt> {
    harness.wait_for_halt(trigger_submission)?;
    let faulty = BTreeSet::from_iter(faulty.iter().copied());
    let correct = BTreeSet::from_iter((0..harness.devnet.count_nodes()).filter(|index| !faulty.contains(index)));
    let condition =
        format!("the faulty validators show {symptom:?} and the others agree, and the halt's cause is a dispute");
    let report = harness.wait_until(&condition, harness.scale_timeout(30), |harness| {
        let report = harness.fetch_halt_report()?;
        let is_shown = report.votes.missing_operators.is_empty() && shows_symptom(&report, &correct, symptom);
        Ok((is_shown && report.cause == Some(HaltCause::Dispute)).then_some(report))
    })?;
    ensure!(!report.remedies.is_empty(), "the halt report names no remedy");
    harness.log(format!("HALTED at height {}; the votes for height {}:", report.height, report.votes.height));
    log_results(harness, &report);
    let started_at = harness.history.lock().find_observation_time(report.height).context("no block was observed")?;
    Ok(Halt {
        height: report.height,
        started_at,
        disputed_block_hash: report.votes.results[0].block_hash,
        later_block_hashes: Vec::new(),
    })
}

fn shows_symptom(report: &HaltReport, correct: &BTreeSet<usize>, symptom: Symptom) -> bool {
    let (agreeing, others): (Vec<_>, Vec<_>) =
        report.votes.results.iter().partition(|result| list_voters(result) == *correct);
    let [&ResultReport { block_hash, result: Some(expected), .. }] = agreeing[..] else { return false };
    let matches_symptom = |other: &&ResultReport| {
        let actual = match other.result {
            None => Symptom::NoResult,
            Some(result) if result.state_root == expected.state_root => Symptom::WrongOutputs,
            Some(_) => Symptom::WrongStateRoot,
        };
        other.block_hash == block_hash && actual == symptom
    };
    !others.is_empty() && others.iter().all(matches_symptom)
}

/// A block that takes over 2 s leaves more than the normal backlog, also if it has included all earlier transactions.
/// Only a block from `resumed_ms` on shows that the backlog of the halt is included.
fn is_backlog_drained(harness: &Harness, resumed_ms: u64) -> bool {
    let history = harness.history.lock();
    let block_time_ms = history.nodes.iter().filter_map(|node| Some(node.get_serving_status()?.block_time_ms)).max();
    let has_no_earlier_backlog = block_time_ms.filter(|time_ms| *time_ms >= resumed_ms).is_some_and(|time_ms| {
        let duration_ms = get_unix_time_ms().saturating_sub(time_ms) + INCLUSION_MARGIN_MS;
        history.get_backlog_count() <= harness.rate * duration_ms / 1000
    });
    drop(history);
    has_no_earlier_backlog || harness.load.is_backlog_normal()
}

impl Halt {
    /// Fails if a block is finalized within `duration`.
    pub fn check_for_duration(&self, harness: &mut Harness, duration: Duration) -> Result<()> {
        harness.wait_while_checking(duration, |harness| harness.check_halted_at(self.height))
    }

    /// C7: the block that ended the halt differs from each reported one only in its time.
    fn check_next_block(&self, harness: &mut Harness) -> Result<()> {
        let client = harness.select_client()?.with_min_height(self.height + 1);
        let parent_time_ms = harness.runtime.block_on(client.get_block(self.height))?.time_ms;
        let header =
            harness.runtime.block_on(client.get_block(self.height + 1))?.header.context("the block has no header")?;
        for expected in self.later_block_hashes.iter().chain([&self.disputed_block_hash]) {
            let is_match = |time_ms| qledger_types::Header { time_ms, ..header }.compute_hash() == *expected;
            ensure!(
                (parent_time_ms..=header.time_ms).any(is_match),
                "the halt ended with {header:?}, expected the disputed block {expected:?} with another time"
            );
        }
        Ok(())
    }

    /// Like [`Self::resume_finality`], for a chain that has no load yet.
    pub fn resume_idle_chain(
        self,
        harness: &mut Harness,
        repair: impl FnOnce(&mut Harness) -> Result<()>,
    ) -> Result<()> {
        harness.check_halted_at(self.height)?;
        repair(harness)?;
        harness.wait_for_height(self.height + 1)?;
        harness.log(format!("RESUMED: height {} is finalized", self.height + 1));
        harness.load.set_resending_admitted(true);
        self.check_next_block(harness)
    }

    /// Calls `repair`, waits for the backlog to drain, settles the load and records the recovery times.
    ///
    /// With `is_backlog_kept`, no node has restarted and clients have not sent admitted transactions again. The disputed
    /// block must then be the next one (C7), and every admitted transaction must settle.
    pub fn resume_finality(
        self,
        harness: &mut Harness,
        is_backlog_kept: bool,
        repair: impl FnOnce(&mut Harness) -> Result<()>,
    ) -> Result<()> {
        harness.check_halted_at(self.height)?;
        let (backlog_count, repaired_at) = (harness.history.lock().get_backlog_count(), Instant::now());
        harness.log(format!("{backlog_count} transactions are pending, and none was confirmed during the halt"));
        repair(harness)?;
        harness.wait_for_height(self.height + 1)?;
        let resumed_at = harness.history.lock().find_observation_time(self.height + 1).context("no next block")?;
        let (resume_time, resumed_ms) = (resumed_at - repaired_at, get_unix_time_ms());
        harness.log(format!("RESUMED: height {} is finalized after {resume_time:.2?}", self.height + 1));
        if is_backlog_kept || !self.later_block_hashes.is_empty() {
            self.check_next_block(harness)?;
        }

        let timeout = harness.scale_timeout(30) + Duration::from_micros(50 * backlog_count);
        harness.wait_until("the backlog drains", timeout, |harness| {
            Ok(is_backlog_drained(harness, resumed_ms).then_some(()))
        })?;
        harness.wait_for_blocks(DRAIN_MARGIN_BLOCK_COUNT)?;
        let resend_height = harness.get_height();
        harness.settle_load()?;

        let history = harness.history.lock();
        let submissions = history.submissions.iter().filter(|submission| submission.created_at < resumed_at);
        let drained_height = submissions.filter_map(|submission| find_highest_height(&submission.outcomes)).max();
        let drained_height = drained_height.context("no transaction was executed")?;
        let drain_time = history.find_observation_time(drained_height).context("no last block")? - resumed_at;
        drop(history);
        ensure!(
            !is_backlog_kept || drained_height <= resend_height,
            "a transaction of the halt settled at height {drained_height}, after it was sent again at {resend_height}"
        );
        harness
            .log(format!("the backlog had settled at height {drained_height}, {drain_time:.2?} after the first block"));
        harness.record_measurement("halt_ms", (resumed_at - self.started_at).as_millis() as u64);
        harness.record_measurement("backlog_count", backlog_count);
        harness.record_measurement("swap_to_finality_ms", resume_time.as_millis() as u64);
        harness.record_measurement("backlog_drain_ms", drain_time.as_millis() as u64);
        Ok(())
    }
}
