//! Waits with a timeout. Each fails early on a broken promise or a node's unexpected exit.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use qledger_client::{ClientError, RawClient};
use qledger_replica::NodeState;
use qledger_schema::{HaltReport, Outcome, Status};
use qledger_types::Height;

use super::checker::retry_pending_read;
use super::{Harness, check_no_exit};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Timeouts grow by their base value for this many validators on one machine, and for this many accounts.
const VALIDATORS_PER_TIMEOUT_STEP: usize = 64;
const ACCOUNTS_PER_TIMEOUT_STEP: u32 = 20_000_000;

impl Harness {
    /// A timeout for this network's size. It detects a stuck run, and is no performance target.
    pub fn scale_timeout(&self, base_seconds: u64) -> Duration {
        let validator_steps = (self.devnet.count_nodes() / VALIDATORS_PER_TIMEOUT_STEP) as u32;
        Duration::from_secs(base_seconds) * (1 + validator_steps + self.options.accounts / ACCOUNTS_PER_TIMEOUT_STEP)
    }

    fn check_health(&mut self) -> Result<()> {
        if !self.is_exit_expected {
            check_no_exit(&mut self.devnet)?;
        }
        ensure!(self.history.lock().violations.is_empty(), "the scenario stopped at a broken promise");
        Ok(())
    }

    /// Polls until `poll` returns a value. `condition` completes the sentence "timed out until ...".
    pub fn wait_until<T>(
        &mut self,
        condition: &str,
        timeout: Duration,
        mut poll: impl FnMut(&mut Self) -> Result<Option<T>>,
    ) -> Result<T> {
        let deadline = Instant::now() + timeout;
        loop {
            self.check_health()?;
            if let Some(value) = poll(self)? {
                return Ok(value);
            }
            let height = self.get_height();
            ensure!(Instant::now() < deadline, "timed out after {timeout:?} at height {height} until {condition}");
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Waits for an event in a validator's turn as the proposer. Turns follow the height (C5), so the limit is the number
    /// of block intervals in `base_seconds`.
    pub fn wait_for_turn(
        &mut self,
        condition: &str,
        base_seconds: u64,
        has_occurred: impl Fn() -> Result<bool>,
    ) -> Result<()> {
        let timeout = self.scale_timeout(base_seconds);
        let interval_ms = u64::from(self.devnet.get_genesis().parameters.block_interval_ms);
        let last_height = self.get_height() + timeout.as_millis() as u64 / interval_ms;
        while !has_occurred()? {
            let height = self.get_height();
            ensure!(height < last_height, "height {height} is finalized, expected that {condition} before it");
            self.wait_until(condition, timeout, |harness| {
                Ok((harness.get_height() > height || has_occurred()?).then_some(()))
            })?;
        }
        Ok(())
    }

    /// Waits for `duration`, and calls `check` throughout.
    pub fn wait_while_checking(
        &mut self,
        duration: Duration,
        mut check: impl FnMut(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let deadline = Instant::now() + duration;
        self.wait_until("the duration has passed", 2 * duration + self.scale_timeout(60), |harness| {
            check(harness)?;
            Ok((Instant::now() >= deadline).then_some(()))
        })
    }

    pub fn wait_for_height(&mut self, height: Height) -> Result<()> {
        let timeout = self.scale_timeout(30 + 2 * height.saturating_sub(self.get_height()));
        self.wait_until(&format!("height {height} is finalized"), timeout, |harness| {
            Ok((harness.get_height() >= height).then_some(()))
        })
    }

    pub fn wait_for_blocks(&mut self, block_count: u64) -> Result<()> {
        self.wait_for_height(self.get_height() + block_count)
    }

    /// Waits until all of `node_indexes` serve clients, with a status that satisfies `predicate`.
    pub fn wait_for_statuses(
        &mut self,
        condition: &str,
        node_indexes: &[usize],
        predicate: impl Fn(&Status) -> bool,
    ) -> Result<()> {
        let mut remaining = node_indexes.to_vec();
        let outcome = self.wait_until(condition, self.scale_timeout(60), |harness| {
            let history = harness.history.lock();
            remaining.retain(|node_index| !history.nodes[*node_index].get_serving_status().is_some_and(&predicate));
            Ok(remaining.is_empty().then_some(()))
        });
        outcome.map_err(|error| error.context(format!("waiting for nodes {remaining:?}")))
    }

    pub fn list_running_honest_nodes(&self) -> Vec<usize> {
        let history = self.history.lock();
        let is_included = |index: &usize| !history.nodes[*index].is_byzantine && self.devnet.get_pid(*index).is_some();
        (0..history.nodes.len()).filter(is_included).collect()
    }

    /// Waits until every running honest node serves the current height or a later one.
    pub fn wait_until_converged(&mut self) -> Result<()> {
        let (height, node_indexes) = (self.get_height(), self.list_running_honest_nodes());
        self.wait_for_statuses(&format!("they serve height {height}"), &node_indexes, |status| status.height >= height)
    }

    /// Returns the highest height at which a transaction of the submission was executed.
    pub fn wait_for_results(&mut self, submission_index: usize) -> Result<Height> {
        self.wait_until(&format!("submission {submission_index} has results"), self.scale_timeout(60), |harness| {
            let history = harness.history.lock();
            let submission = &history.submissions[submission_index];
            Ok(submission.resolved_at.and_then(|_| find_highest_height(&submission.outcomes)))
        })
    }

    /// Reads from `client`, again while its node is behind.
    pub fn read_from_node<T>(
        &self,
        client: &RawClient,
        fetch: impl AsyncFn(&RawClient) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        self.runtime.block_on(retry_pending_read(client, &fetch))
    }

    /// Like [`Self::read_from_node`], from the node with the highest height.
    pub fn read_from_chain<T>(&self, fetch: impl AsyncFn(&RawClient) -> Result<T, ClientError>) -> Result<T> {
        Ok(self.read_from_node(&self.select_client()?, fetch)?)
    }

    /// Fails if `duration` misses a speed goal, unless `--ignore-speed-goals` is given.
    pub fn check_speed_goal(&self, name: &str, duration: Duration, goal: Duration) -> Result<()> {
        ensure!(
            duration <= goal || self.options.ignore_speed_goals,
            "{name} is {duration:?}, expected at most {goal:?}"
        );
        Ok(())
    }

    pub fn fetch_halt_report(&self) -> Result<HaltReport> {
        Ok(self.runtime.block_on(self.select_client()?.get_halt())?)
    }

    /// Waits until every running honest node reports a halt. Fails at once if `trigger_submission` gets a result.
    pub fn wait_for_halt(&mut self, trigger_submission: Option<usize>) -> Result<HaltReport> {
        let node_indexes = self.list_running_honest_nodes();
        self.wait_until("every node reports a halt", self.scale_timeout(60), |harness| {
            let history = harness.history.lock();
            let trigger_height =
                trigger_submission.and_then(|index| find_highest_height(&history.submissions[index].outcomes));
            if let Some(height) = trigger_height {
                bail!("the triggering block was finalized at height {height}, expected a halt");
            }
            let is_halted =
                |status: &Status| status.state == NodeState::Halted && status.height == history.get_height();
            let are_halted =
                node_indexes.iter().all(|index| history.nodes[*index].get_serving_status().is_some_and(is_halted));
            drop(history);
            let report = are_halted.then(|| harness.fetch_halt_report()).transpose()?;
            // A slow round is no dispute yet.
            let is_disputed = |report: &HaltReport| {
                let results = &report.votes.results;
                let has_failed = matches!(&results[..], [only] if only.result.is_none());
                results.len() > 1 || (report.votes.missing_operators.is_empty() && has_failed)
            };
            Ok(report.filter(|report| trigger_submission.is_none() || is_disputed(report)))
        })
    }

    pub fn check_halted_at(&self, halted_height: Height) -> Result<()> {
        let height = self.get_height();
        ensure!(height == halted_height, "height {height} was finalized, expected a halt at height {halted_height}");
        Ok(())
    }
}

pub fn find_highest_height(outcomes: &[Outcome]) -> Option<Height> {
    let get_height =
        |outcome: &Outcome| if let Outcome::Executed { height, .. } = outcome { Some(*height) } else { None };
    outcomes.iter().filter_map(get_height).max()
}
