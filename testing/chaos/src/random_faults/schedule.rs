//! The seeded sequence of faults. It depends on the seed and the stakes only, never on timing.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use crate::recorder::Random;

const CLOCK_OFFSETS_SECONDS: [i64; 6] = [-3600, -30, -2, 2, 30, 3600];

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    KillOne,
    KillSeveral,
    KillAll,
    Pause,
    Partition,
    OneWayPartition,
    Slow,
    LoseDisk,
    RollBackDisk,
    CopyDisks,
    StepClocks,
}

use FaultKind::*;

impl FaultKind {
    pub const ALL: [Self; 11] = [
        KillOne,
        KillSeveral,
        KillAll,
        Pause,
        Partition,
        OneWayPartition,
        Slow,
        LoseDisk,
        RollBackDisk,
        CopyDisks,
        StepClocks,
    ];

    pub fn affects_disk(self) -> bool {
        matches!(self, LoseDisk | RollBackDisk | CopyDisks)
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Fault {
    pub kind: FaultKind,
    /// In a partition, one side. In a one-way partition, the side whose bytes are withheld.
    pub node_indexes: Vec<usize>,
    /// 0 unless `kind` is `StepClocks`.
    pub clock_offset_seconds: i64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Episode {
    pub fault: Fault,
    /// Starts halfway through the first fault, and is healed with it.
    pub second_fault: Option<Fault>,
    pub duration: Duration,
    /// If false, the next fault hits during recovery.
    pub waits_for_recovery: bool,
    /// After the heal.
    pub gap: Duration,
}

/// Yields every kind once, in random order, and then again.
pub struct Schedule {
    random: Random,
    node_count: usize,
    stakes: Vec<u64>,
    disk_fault_candidates: Vec<usize>,
    max_duration_ms: u64,
    remaining_kinds: Vec<FaultKind>,
}

impl Schedule {
    pub fn new(seed: u64, stakes: &[u64], is_short: bool) -> Self {
        // A validator that lost its disk counts against the one-third budget. Node 0 keeps its disk, because history
        // that every node has lost cannot be replayed.
        let total_stake: u64 = stakes.iter().sum();
        Self {
            random: Random::seed_from_u64(seed),
            node_count: stakes.len(),
            stakes: stakes.into(),
            disk_fault_candidates: (1..stakes.len()).filter(|index| 3 * stakes[*index] < total_stake).collect(),
            max_duration_ms: if is_short { 4000 } else { 12_000 },
            remaining_kinds: Vec::new(),
        }
    }

    fn sum_stakes(&self, node_indexes: &[usize]) -> u64 {
        node_indexes.iter().map(|index| self.stakes[*index]).sum()
    }

    fn draw_fault(&mut self, kind: FaultKind) -> Fault {
        let mut node_indexes = Vec::from_iter(0..self.node_count);
        node_indexes.shuffle(&mut self.random);
        let (total_stake, mut clock_offset_seconds) = (self.sum_stakes(&node_indexes), 0);
        match kind {
            KillAll => {}
            KillOne | Slow => node_indexes.truncate(1),
            KillSeveral => node_indexes.truncate(self.random.random_range(2..self.node_count)),
            Pause => node_indexes.truncate(self.random.random_range(1..=self.node_count / 2)),
            Partition | OneWayPartition => node_indexes.truncate(self.random.random_range(1..self.node_count)),
            LoseDisk | RollBackDisk => {
                node_indexes = Vec::from_iter(self.disk_fault_candidates.choose(&mut self.random).copied());
            }
            CopyDisks => {
                node_indexes.retain(|index| self.disk_fault_candidates.contains(index));
                while 3 * self.sum_stakes(&node_indexes) >= total_stake {
                    node_indexes.pop();
                }
            }
            StepClocks => {
                node_indexes.truncate(self.random.random_range(1..=self.node_count));
                clock_offset_seconds = CLOCK_OFFSETS_SECONDS[self.random.random_range(0..CLOCK_OFFSETS_SECONDS.len())];
            }
        }
        node_indexes.sort_unstable();
        Fault { kind, node_indexes, clock_offset_seconds }
    }

    pub fn draw_episode(&mut self) -> Episode {
        if self.remaining_kinds.is_empty() {
            self.remaining_kinds = FaultKind::ALL.into();
            self.remaining_kinds.shuffle(&mut self.random);
        }
        let kind = self.remaining_kinds.pop().expect("remaining_kinds was refilled");
        let second_kind = [KillOne, KillSeveral, KillAll].choose(&mut self.random).copied();
        let second_kind = second_kind.filter(|_| kind != KillAll && self.random.random_ratio(1, 4));
        Episode {
            fault: self.draw_fault(kind),
            second_fault: second_kind.map(|kind| self.draw_fault(kind)),
            duration: Duration::from_millis(self.random.random_range(2000..self.max_duration_ms)),
            waits_for_recovery: self.random.random_ratio(2, 3),
            gap: Duration::from_millis(self.random.random_range(0..self.max_duration_ms / 3)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_pass_has_every_kind_and_disk_faults_stay_within_the_budget() {
        let draw_episodes = |seed| {
            let mut schedule = Schedule::new(seed, &[20, 62, 11, 7], false);
            Vec::from_iter((0..10 * FaultKind::ALL.len()).map(|_| schedule.draw_episode()))
        };
        assert_eq!(draw_episodes(1), draw_episodes(1));
        assert_ne!(draw_episodes(1), draw_episodes(2));
        for pass in draw_episodes(1).chunks(FaultKind::ALL.len()) {
            assert!(FaultKind::ALL.iter().all(|kind| pass.iter().any(|episode| episode.fault.kind == *kind)));
            let mut disk_faults = pass.iter().map(|episode| &episode.fault).filter(|fault| fault.kind.affects_disk());
            assert!(disk_faults.all(|fault| matches!(fault.node_indexes[..], [2 | 3] | [2, 3])));
        }
    }
}
