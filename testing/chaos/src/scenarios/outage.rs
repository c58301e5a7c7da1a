//! The steps that scenarios with killed nodes share: kill, restart, read the log and measure what clients saw.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qledger_types::{Certificate, Height};

use crate::harness::Harness;

pub const FIRST_VOTE_MESSAGE: &str = "cast the first vote";

/// What a node logs after this value is created.
pub struct LogReader {
    path: PathBuf,
    offset: u64,
}

impl LogReader {
    pub fn new(harness: &Harness, node_index: usize) -> Self {
        let path = harness.devnet.get_layout().get_log_path(node_index);
        Self { offset: fs::metadata(&path).map_or(0, |metadata| metadata.len()), path }
    }

    pub fn list_lines(&self, pattern: &str) -> Result<Vec<String>> {
        let (mut file, mut bytes) = (File::open(&self.path)?, Vec::new());
        file.seek(SeekFrom::Start(self.offset))?;
        file.read_to_end(&mut bytes)?;
        Ok(String::from_utf8_lossy(&bytes).lines().filter(|line| line.contains(pattern)).map(String::from).collect())
    }

    pub fn contains_text(&self, pattern: &str) -> Result<bool> {
        Ok(!self.list_lines(pattern)?.is_empty())
    }

    pub fn wait_for_text(&self, harness: &mut Harness, pattern: &str) -> Result<()> {
        let condition = format!("{} contains {pattern:?}", self.path.display());
        harness.wait_until(&condition, harness.scale_timeout(60), |_| Ok(self.contains_text(pattern)?.then_some(())))
    }
}

pub struct Restart {
    pub log: LogReader,
    pub started_at: Instant,
}

impl Restart {
    pub fn start(harness: &mut Harness, node_index: usize) -> Result<Self> {
        let restart = Self { log: LogReader::new(harness, node_index), started_at: Instant::now() };
        harness.devnet.start_node(node_index).map(|()| restart)
    }

    /// Returns the time since the process was spawned.
    pub fn wait_for_first_vote(&self, harness: &mut Harness) -> Result<Duration> {
        self.log.wait_for_text(harness, FIRST_VOTE_MESSAGE).map(|()| self.started_at.elapsed())
    }
}

/// Sends SIGKILL, and waits until the history holds no status of the killed processes.
pub fn kill_nodes(harness: &mut Harness, node_indexes: &[usize]) -> Result<()> {
    harness.devnet.kill_nodes(node_indexes)?;
    harness.wait_until("the killed nodes stop answering", harness.scale_timeout(30), |harness| {
        let history = harness.history.lock();
        Ok(node_indexes.iter().all(|node_index| history.nodes[*node_index].status.is_none()).then_some(()))
    })
}

/// Starts the nodes, and returns the time until the last of them has voted.
pub fn restart_until_voting(harness: &mut Harness, node_indexes: &[usize]) -> Result<Duration> {
    let restarts: Vec<_> = node_indexes.iter().map(|index| Restart::start(harness, *index)).collect::<Result<_>>()?;
    restarts.iter().try_fold(Duration::ZERO, |_, restart| restart.wait_for_first_vote(harness))
}

pub fn erase_disk(harness: &Harness, node_index: usize) -> Result<()> {
    Ok(fs::remove_dir_all(harness.devnet.get_layout().get_data_dir(node_index))?)
}

/// Fails if the certificate of `height` holds a vote of one of `node_indexes`.
pub fn check_absent_from_certificate(harness: &Harness, height: Height, node_indexes: &[usize]) -> Result<()> {
    let view = harness.runtime.block_on(harness.select_client()?.with_min_height(height).get_block(height))?;
    let Certificate { endorsements, .. } = view.certificate.context("the block has no certificate")?;
    let voter = endorsements.iter().find(|endorsement| node_indexes.contains(&endorsement.validator.into()));
    ensure!(
        voter.is_none(),
        "the certificate of height {height} holds {voter:?}, expected no vote of {node_indexes:?}"
    );
    Ok(())
}

/// The value of the metric `qledger_NAME`, or `None` if the node does not answer or does not export it yet.
pub fn read_metric(harness: &Harness, node_index: usize, name: &str) -> Option<u64> {
    let text = harness.runtime.block_on(harness.get_client(node_index).get_metrics()).ok()?;
    let prefix = format!("qledger_{name} ");
    text.lines().find_map(|line| line.strip_prefix(&prefix)?.parse::<f64>().ok()).map(|value| value as u64)
}

/// The longest time between the first sightings of two consecutive blocks, from `first_height` on.
pub fn find_longest_block_interval(harness: &Harness, first_height: Height) -> Duration {
    let times = Vec::from_iter(harness.history.lock().blocks.range(first_height..).map(|(_, claim)| claim.observed_at));
    times.windows(2).map(|pair| pair[1].saturating_duration_since(pair[0])).max().unwrap_or_default()
}

pub fn compute_percentile(mut durations: Vec<Duration>, percent: usize) -> Option<Duration> {
    durations.sort_unstable();
    durations.get((durations.len() * percent).div_ceil(100).saturating_sub(1)).copied()
}

pub fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis() as u64
}
