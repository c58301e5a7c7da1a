//! Causes each fault of an episode, asserts that it happened, and heals it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use qledger_client::{ClientError, ConnectionOptions, RawClient};
use qledger_devnet::Devnet;
use qledger_replica::NodeState;
use qledger_schema::Status;
use tokio::runtime::Handle;

use super::clock::Clock;
use super::proxy::{Link, Links};
use super::schedule::{Episode, Fault, FaultKind};
use crate::harness::{Timeline, check_no_exit, pause_and_wait};
use crate::recorder::Recorder;

/// Detects a stuck network; it is no performance target.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const SLOW_LINK_DELAY_MS: u64 = 250;
/// A slow node is paused for this many of every `SLOW_PERIOD` poll intervals.
const SLOW_PAUSED_INTERVALS: u32 = 3;
const SLOW_PERIOD: u32 = 4;

pub struct Injector<'a> {
    pub devnet: &'a mut Devnet,
    pub links: Links,
    pub clocks: Vec<Clock>,
    pub fault_counts: BTreeMap<FaultKind, u64>,
    pub recorder: Arc<Recorder>,
    pub runtime: &'a Handle,
    pub timeline: &'a Timeline,
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let status = Command::new("cp").arg("-a").args([source, destination]).status()?;
    ensure!(status.success(), "cannot copy {}: {status}", source.display());
    Ok(())
}

impl Injector<'_> {
    pub fn probe_nodes(&self, node_indexes: &[usize]) -> Result<Vec<Result<Status, ClientError>>> {
        let options = ConnectionOptions { request_timeout: PROBE_TIMEOUT, ..ConnectionOptions::default() };
        let build_client =
            |index: &usize| Ok(RawClient::new(&self.devnet.get_layout().get_api_url(*index)?, &options)?);
        let clients: Vec<_> = node_indexes.iter().map(build_client).collect::<Result<_>>()?;
        Ok(self.runtime.block_on(join_all(clients.iter().map(RawClient::get_status))))
    }

    fn check_health(&mut self) -> Result<()> {
        check_no_exit(self.devnet)?;
        ensure!(!self.recorder.is_stopping(), "the recorder stopped");
        Ok(())
    }

    /// Waits until every node votes again and serves a block that was finalized after this call.
    pub fn wait_for_recovery(&mut self) -> Result<()> {
        let (started_at, start_height) = (Instant::now(), self.recorder.get_height());
        let is_recovered =
            |status: &Status| status.state == NodeState::Live && !status.is_abstaining && status.height > start_height;
        loop {
            self.check_health()?;
            let statuses = self.probe_nodes(&Vec::from_iter(0..self.devnet.count_nodes()))?;
            if statuses.iter().all(|status| status.as_ref().is_ok_and(is_recovered)) {
                let (elapsed, progress) = (started_at.elapsed(), self.recorder.describe_progress());
                self.timeline.log(format!("  all nodes live after {elapsed:.1?}: {progress}"));
                return Ok(());
            }
            ensure!(
                started_at.elapsed() < RECOVERY_TIMEOUT,
                "not every node is live above height {start_height} after {RECOVERY_TIMEOUT:?}: {statuses:?}"
            );
            sleep(POLL_INTERVAL);
        }
    }

    fn kill_nodes(&mut self, node_indexes: &[usize]) -> Result<()> {
        self.check_health()?;
        self.devnet.kill_nodes(node_indexes)?;
        node_indexes.iter().try_for_each(|node_index| self.recorder.log_event("kill", *node_index))?;
        self.assert_silent(node_indexes)
    }

    fn assert_silent(&self, node_indexes: &[usize]) -> Result<()> {
        let has_answer = self.probe_nodes(node_indexes)?.iter().any(Result::is_ok);
        ensure!(!has_answer, "one of the nodes {node_indexes:?} answered during its fault");
        Ok(())
    }

    pub fn start_stopped_nodes(&mut self) -> Result<()> {
        for node_index in 0..self.devnet.count_nodes() {
            if self.devnet.get_pid(node_index).is_none() {
                self.recorder.log_event("start", node_index)?;
                self.devnet.start_node(node_index)?;
            }
        }
        Ok(())
    }

    /// The links from `node_indexes` to the other nodes, and the reverse ones unless `is_one_way`.
    fn list_crossing_links(&self, node_indexes: &[usize], is_one_way: bool) -> Vec<Arc<Link>> {
        let mut links = Vec::new();
        for &inside in node_indexes {
            for outside in (0..self.links.len()).filter(|index| !node_indexes.contains(index)) {
                links.push(Arc::clone(&self.links[inside][outside]));
                links.extend((!is_one_way).then(|| Arc::clone(&self.links[outside][inside])));
            }
        }
        links
    }

    /// Copies the disk of the killed node, lets the node vote on further blocks, and restores the copy.
    fn roll_back_disk(&mut self, node_index: usize) -> Result<()> {
        let data_directory = self.devnet.get_layout().get_data_dir(node_index);
        let backup_directory = data_directory.with_file_name("backup");
        self.kill_nodes(&[node_index])?;
        copy_directory(&data_directory, &backup_directory)?;
        self.start_stopped_nodes()?;
        // The second wait makes the node finalize a block that did not exist when the copy was made.
        self.wait_for_recovery()?;
        self.wait_for_recovery()?;
        self.kill_nodes(&[node_index])?;
        fs::remove_dir_all(&data_directory)?;
        fs::rename(&backup_directory, &data_directory)?;
        self.recorder.log_event("lose_disk", node_index)
    }

    fn get_first_backup_path(&self, node_index: usize) -> PathBuf {
        self.devnet.get_layout().get_node_directory(node_index).join("first-backup")
    }

    /// Copies the disk of each running node, for every later `CopyDisks`.
    pub fn back_up_disks(&self) -> Result<()> {
        (0..self.devnet.count_nodes()).try_for_each(|node_index| {
            pause_and_wait(self.devnet, node_index)?;
            copy_directory(
                &self.devnet.get_layout().get_data_dir(node_index),
                &self.get_first_backup_path(node_index),
            )?;
            self.devnet.resume_node(node_index)
        })
    }

    fn restore_first_backups(&mut self, node_indexes: &[usize]) -> Result<()> {
        self.kill_nodes(node_indexes)?;
        node_indexes.iter().try_for_each(|&node_index| {
            let data_directory = self.devnet.get_layout().get_data_dir(node_index);
            fs::remove_dir_all(&data_directory)?;
            copy_directory(&self.get_first_backup_path(node_index), &data_directory)?;
            self.recorder.log_event("lose_disk", node_index)
        })
    }

    /// Returns once each of the nodes has read its stepped clock.
    fn step_clocks(&mut self, node_indexes: &[usize], offset_seconds: i64) -> Result<()> {
        self.timeline.log(format!("  by {offset_seconds} s"));
        node_indexes.iter().try_for_each(|index| self.recorder.log_event("step_clock", *index))?;
        node_indexes.iter().try_for_each(|index| self.clocks[*index].set_offset(offset_seconds))?;
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        for &node_index in node_indexes {
            while !self.clocks[node_index].has_shifted_read()? {
                self.check_health()?;
                ensure!(Instant::now() < deadline, "node {node_index} did not read its clock in {RECOVERY_TIMEOUT:?}");
                sleep(POLL_INTERVAL);
            }
        }
        Ok(())
    }

    /// Returns the links that the fault impairs.
    pub fn inject_fault(
        &mut self,
        Fault { kind, node_indexes, clock_offset_seconds }: &Fault,
    ) -> Result<Vec<Arc<Link>>> {
        self.timeline.log(format!("{kind:?} {node_indexes:?} at height {}", self.recorder.get_height()));
        let mut links = Vec::new();
        match kind {
            FaultKind::KillOne | FaultKind::KillSeveral | FaultKind::KillAll => self.kill_nodes(node_indexes)?,
            FaultKind::Pause => {
                node_indexes.iter().try_for_each(|node_index| pause_and_wait(self.devnet, *node_index))?;
                self.assert_silent(node_indexes)?;
            }
            FaultKind::Partition | FaultKind::OneWayPartition => {
                links = self.list_crossing_links(node_indexes, *kind == FaultKind::OneWayPartition);
                links.iter().for_each(|link| link.is_blocked.store(true, Ordering::Relaxed));
            }
            FaultKind::Slow => {
                links = self.list_crossing_links(node_indexes, false);
                links.iter().for_each(|link| link.delay_ms.store(SLOW_LINK_DELAY_MS, Ordering::Relaxed));
            }
            FaultKind::LoseDisk => {
                self.kill_nodes(node_indexes)?;
                fs::remove_dir_all(self.devnet.get_layout().get_data_dir(node_indexes[0]))?;
                self.recorder.log_event("lose_disk", node_indexes[0])?;
            }
            FaultKind::RollBackDisk => self.roll_back_disk(node_indexes[0])?,
            FaultKind::CopyDisks => self.restore_first_backups(node_indexes)?,
            FaultKind::StepClocks => self.step_clocks(node_indexes, *clock_offset_seconds)?,
        }
        *self.fault_counts.entry(*kind).or_default() += 1;
        Ok(links)
    }

    /// Keeps `fault` in effect for `duration`, and then until `is_done`.
    fn hold_fault(&mut self, fault: &Fault, duration: Duration, is_done: impl Fn() -> bool) -> Result<()> {
        let (started_at, node_index) = (Instant::now(), fault.node_indexes[0]);
        for interval_index in 0.. {
            self.check_health()?;
            if started_at.elapsed() >= duration && is_done() {
                break;
            }
            ensure!(started_at.elapsed() < RECOVERY_TIMEOUT, "{fault:?} affected no peer traffic");
            if fault.kind == FaultKind::Slow && self.devnet.get_pid(node_index).is_some() {
                match interval_index % SLOW_PERIOD < SLOW_PAUSED_INTERVALS {
                    true => self.devnet.pause_node(node_index)?,
                    false => self.devnet.resume_node(node_index)?,
                }
            }
            sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    pub fn heal_faults(&mut self) -> Result<()> {
        for link in self.links.iter().flatten() {
            link.is_blocked.store(false, Ordering::Relaxed);
            link.delay_ms.store(0, Ordering::Relaxed);
        }
        self.clocks.iter().try_for_each(|clock| clock.set_offset(0))?;
        self.start_stopped_nodes()?;
        (0..self.devnet.count_nodes()).try_for_each(|node_index| self.devnet.resume_node(node_index))
    }

    pub fn run_episode(&mut self, episode: &Episode) -> Result<()> {
        // Under a third of the stake may lack its signing record at a time.
        if episode.fault.kind.affects_disk() {
            self.wait_for_recovery()?;
        }
        self.links.iter().flatten().for_each(|link| link.affected_bytes.store(0, Ordering::Relaxed));
        let links = self.inject_fault(&episode.fault)?;
        let has_happened =
            || links.is_empty() || links.iter().any(|link| link.affected_bytes.load(Ordering::Relaxed) > 0);
        self.hold_fault(&episode.fault, episode.duration / 2, has_happened)?;
        if let Some(fault) = &episode.second_fault {
            self.inject_fault(fault)?;
        }
        self.hold_fault(&episode.fault, episode.duration / 2, || true)?;
        self.heal_faults()?;
        self.timeline.log("  healed".into());
        if episode.waits_for_recovery {
            self.wait_for_recovery()?;
        }
        sleep(episode.gap);
        Ok(())
    }
}
