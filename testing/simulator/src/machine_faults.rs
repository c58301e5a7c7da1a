//! The slow, paused and isolated machines whose cost to clients the latency model measures.

use std::ops::Range;

use crate::link_cuts::SILENCE_TIMEOUT_MS;
use crate::{Scenario, ScriptedFault};

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum MachineFault {
    Crash,
    Pause,
    /// Half of the load's bytes, as 10 Mbit/s is of 15,000 transfers per second.
    SlowLink,
    /// 200 ms more for everything that it sends.
    Delay,
    /// Until the load ends.
    SlowDisk,
    /// It runs for 10 of every 100 ms.
    SlowCpu,
    /// The machines reach only each other.
    Isolation,
}

impl Scenario {
    /// Injects `fault` into `nodes` during `offsets_ms` of the load. Their own clients are reported separately.
    pub fn add_machine_fault(&mut self, fault: MachineFault, nodes: &[usize], offsets_ms: Range<u64>) {
        let load = self.load.as_mut().expect("the scenario is loaded");
        load.faulty_nodes.extend(nodes);
        let [start_ms, end_ms] = [offsets_ms.start, offsets_ms.end].map(|offset_ms| load.period_ms.start + offset_ms);
        let (duration_ms, script) = (end_ms - start_ms, &mut self.script);
        for &node in nodes {
            let set_link = |bytes_per_second| ScriptedFault::SetLink { node, bytes_per_second };
            let set_delay = |delay_ms| ScriptedFault::SetDelay { node, delay_ms };
            match fault {
                MachineFault::Crash => script.push((start_ms, ScriptedFault::Crash { node, downtime_ms: duration_ms })),
                MachineFault::Pause => script.push((start_ms, ScriptedFault::Pause { node, duration_ms })),
                MachineFault::SlowLink => script
                    .extend([(start_ms, set_link(Some(load.transfers_per_second * 90))), (end_ms, set_link(None))]),
                MachineFault::Delay => script.extend([(start_ms, set_delay(200)), (end_ms, set_delay(0))]),
                MachineFault::SlowDisk => script.push((start_ms, ScriptedFault::SlowDisk { node })),
                MachineFault::SlowCpu => script.extend(
                    (start_ms..end_ms)
                        .step_by(100)
                        .map(|time_ms| (time_ms, ScriptedFault::Pause { node, duration_ms: 90 })),
                ),
                MachineFault::Isolation => {}
            }
        }
        if fault == MachineFault::Isolation {
            script.push((start_ms, ScriptedFault::Isolate { nodes: nodes.into(), duration_ms }));
        }
        if matches!(fault, MachineFault::Isolation | MachineFault::Pause) && duration_ms > SILENCE_TIMEOUT_MS {
            script.push((start_ms + SILENCE_TIMEOUT_MS, ScriptedFault::Disconnect { nodes: nodes.into() }));
        }
    }
}
