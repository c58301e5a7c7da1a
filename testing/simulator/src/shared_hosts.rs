//! The speeds and stalls of virtual machines on shared hosts, fitted to the run in `journal/time-budget.md`.

use fastrand::Rng;

use crate::{Scenario, ScriptedFault};

#[derive(Clone, Copy)]
struct MachineClass {
    /// The machines of this class and the faster ones, per thousand.
    cumulative_permille: usize,
    cpu_time_percent: u64,
    stalled_percent: u64,
    mean_stall_ms: u64,
}

const MACHINE_CLASSES: [MachineClass; 6] = [
    MachineClass { cumulative_permille: 500, cpu_time_percent: 85, stalled_percent: 4, mean_stall_ms: 3 },
    MachineClass { cumulative_permille: 750, cpu_time_percent: 110, stalled_percent: 8, mean_stall_ms: 5 },
    MachineClass { cumulative_permille: 900, cpu_time_percent: 135, stalled_percent: 15, mean_stall_ms: 8 },
    MachineClass { cumulative_permille: 965, cpu_time_percent: 170, stalled_percent: 25, mean_stall_ms: 20 },
    MachineClass { cumulative_permille: 980, cpu_time_percent: 200, stalled_percent: 40, mean_stall_ms: 60 },
    MachineClass { cumulative_permille: 1000, cpu_time_percent: 300, stalled_percent: 65, mean_stall_ms: 150 },
];
/// Clients resend to another node if theirs stalls this often, so its own transfers are reported separately.
const AVOIDED_STALLED_PERCENT: u64 = 40;

fn draw_exponential_ms(rng: &mut Rng, mean_ms: u64) -> u64 {
    (-(1.0 - rng.f64()).ln() * mean_ms as f64).ceil() as u64
}

impl Scenario {
    /// Assigns each validator a machine class, and schedules its stalls during the load.
    pub fn use_shared_hosts(&mut self) {
        let (rng, node_count) = (&mut Rng::with_seed(self.seed), self.stakes.len());
        let (model, load) = self.cost_model.as_mut().zip(self.load.as_mut()).expect("the scenario is loaded");
        (model.message_us, model.execution_ns_per_transaction) = (30, 2500);
        (self.max_sync_ms, self.max_execution_ms) = (3, 11);
        let mut ranks = Vec::from_iter(0..node_count);
        rng.shuffle(&mut ranks);
        for (node, rank) in ranks.into_iter().enumerate() {
            let permille = (2 * rank + 1) * 500 / node_count;
            let class = MACHINE_CLASSES[MACHINE_CLASSES.partition_point(|class| class.cumulative_permille <= permille)];
            self.script.push((0, ScriptedFault::SetCpuTime { node, percent: class.cpu_time_percent }));
            load.faulty_nodes.extend((class.stalled_percent >= AVOIDED_STALLED_PERCENT).then_some(node));
            let mean_run_ms = class.mean_stall_ms * (100 - class.stalled_percent) / class.stalled_percent;
            // Lagging machines must already lag when the load starts.
            let mut time_ms = load.period_ms.start.saturating_sub(1000) + draw_exponential_ms(rng, mean_run_ms);
            while time_ms < load.period_ms.end {
                let duration_ms = draw_exponential_ms(rng, class.mean_stall_ms);
                self.script.push((time_ms, ScriptedFault::Pause { node, duration_ms }));
                time_ms += duration_ms + 1 + draw_exponential_ms(rng, mean_run_ms);
            }
        }
    }
}
