//! CPU time and peak memory of local nodes and their executors, from `/proc`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use procfs::process::{Process, all_processes};
use serde::Serialize;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Memory peaks are sampled once per second during the run.
#[derive(Debug, Clone, Default, Serialize)]
pub struct ValidatorUsage {
    pub pid: u32,
    /// User and system time of the node and its executors.
    pub cpu_seconds: f64,
    pub node_cpu_seconds: f64,
    /// Divided over all transactions that the network executed during the run.
    pub cpu_us_per_transfer: Option<f64>,
    /// The node's resident memory, without mapped files.
    pub node_peak_anonymous_mib: u64,
    pub node_peak_resident_mib: u64,
    /// The largest single executor.
    pub executor_peak_resident_mib: u64,
    #[serde(skip)]
    first_ticks: Option<(u64, u64)>,
}

pub struct UsageSampler {
    stop: oneshot::Sender<()>,
    task: JoinHandle<Vec<ValidatorUsage>>,
}

impl UsageSampler {
    pub fn start(pids: &[u32]) -> Self {
        let mut usages: Vec<_> = pids.iter().map(|pid| ValidatorUsage { pid: *pid, ..Default::default() }).collect();
        let (stop, mut stopped) = oneshot::channel();
        let task = tokio::spawn(async move {
            let mut is_last = usages.is_empty();
            tokio::task::block_in_place(|| sample_usages(&mut usages));
            while !is_last {
                is_last = tokio::time::timeout(SAMPLE_INTERVAL, &mut stopped).await.is_ok();
                tokio::task::block_in_place(|| sample_usages(&mut usages));
            }
            usages.retain(|usage| usage.first_ticks.is_some());
            usages
        });
        Self { stop, task }
    }

    /// Omits processes that never existed during the run. One that exited keeps its last sample.
    pub async fn collect_usage(self) -> Result<Vec<ValidatorUsage>> {
        let _ = self.stop.send(());
        Ok(self.task.await?)
    }
}

fn sample_usages(usages: &mut [ValidatorUsage]) {
    if usages.is_empty() {
        return;
    }
    let mut children = BTreeMap::<i32, Vec<_>>::new();
    for stat in all_processes().into_iter().flatten().flatten().filter_map(|process| process.stat().ok()) {
        children.entry(stat.ppid).or_default().push(stat);
    }
    for usage in usages {
        let pid = usage.pid.cast_signed();
        let Ok((stat, status)) = Process::new(pid).and_then(|node| Ok((node.stat()?, node.status()?))) else {
            continue;
        };
        let executors = children.remove(&pid).unwrap_or_default();
        let node_ticks = stat.utime + stat.stime;
        // An executor that exited has moved into the node's `cutime` and `cstime`.
        let executor_ticks = executors.iter().map(|executor| executor.utime + executor.stime).sum::<u64>()
            + (stat.cutime + stat.cstime).cast_unsigned();
        let first_ticks = *usage.first_ticks.get_or_insert((node_ticks, executor_ticks));
        let convert_ticks = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;
        usage.node_cpu_seconds = convert_ticks(node_ticks.saturating_sub(first_ticks.0));
        usage.cpu_seconds = usage.node_cpu_seconds + convert_ticks(executor_ticks.saturating_sub(first_ticks.1));

        let executor_pages = executors.iter().map(|executor| executor.rss).max().unwrap_or(0);
        for (peak_mib, kib) in [
            (&mut usage.node_peak_anonymous_mib, status.rssanon.unwrap_or(0)),
            (&mut usage.node_peak_resident_mib, status.vmrss.unwrap_or(0)),
            (&mut usage.executor_peak_resident_mib, executor_pages * procfs::page_size() / 1024),
        ] {
            *peak_mib = (*peak_mib).max(kib / 1024);
        }
    }
}
