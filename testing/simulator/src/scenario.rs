//! What a seed selects before the run: the network, the adversary and the enabled faults.

use std::collections::BTreeSet;

use fastrand::Rng;
use qledger_replica::Settings;
use qledger_types::{Height, ImplementationId, Rules, ValidatorId};

use crate::{CostModel, Load};

/// A load starts once the network has started and measured its round trips.
const LOAD_START_MS: u64 = 3000;
pub const IMPLEMENTATION_COUNT: ImplementationId = 4;
/// Every seed with this remainder modulo this period has 320 validators.
const FULL_SIZE_PERIOD: u64 = 10_000;
const FULL_SIZE_REMAINDER: u64 = 5000;
/// The share of the seeds that run the default settings, with relays and collectors as in a network of full size.
const DEFAULT_SETTINGS_PERCENT: u8 = 65;
/// The share of the seeds whose genesis has rule version 1, and of those with version 3.
const VERSION_1_PERCENT: u8 = 10;
const VERSION_3_PERCENT: u8 = 10;
/// The share of the small networks in which one node is down for longer than its peers retain blocks.
const LONG_OUTAGE_PERCENT: u8 = 6;
const LINK_CUT_PERCENT: u8 = 30;
/// Seeds from this one on also draw from [`Fault::EXTENDED`]. Lower ones keep the scenarios that tests and defects use.
pub const FIRST_EXTENDED_SEED: u64 = 100_000_000;
/// The share of those seeds that enable each extended fault.
const EXTENDED_FAULT_PERCENT: u8 = 25;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Delay,
    Loss,
    /// Some nodes receive no proposals, no prevotes or no precommits, which splits locks.
    PhaseLoss,
    /// Until the heal time, all links lose proposals, votes and valid blocks, so that locks conflict.
    ConsensusLoss,
    Disconnect,
    Partition,
    OneWayPartition,
    Pause,
    ClockSkew,
    /// Some clocks step by an hour together, and are corrected soon after.
    ClockStep,
    SlowDisk,
    Crash,
    CrashBetweenEffects,
    TotalPowerLoss,
    DiskLoss,
    /// All nodes stop, and any of them but one start first from file copies of an earlier time.
    MassRestore,
    SignerRestart,
    ExecutorKill,
    Swap,
    Patch,
    Rejoin,
    MembershipChange,
    KeyRotation,
    /// Each block with transactions takes up to 4.8 s longer, which is within an executor's limit.
    SlowExecutor,
    LimitedLink,
    /// A Byzantine validator sends a lane of `small_batch_count` batches, whose last one differs for each peer.
    SmallBatches,
    DamagedBatch,
    /// The remote signer of `standby_validator` starts to serve its other node.
    Standby,
    /// One validator stops until the spare node has been added, and a block has followed.
    Joiner,
}

impl Fault {
    #[rustfmt::skip]
    const ALL: [Self; 23] = [
        Self::Delay, Self::Loss, Self::PhaseLoss, Self::Disconnect, Self::Partition, Self::OneWayPartition, Self::Pause,
        Self::ClockSkew, Self::SlowDisk, Self::Crash, Self::CrashBetweenEffects, Self::TotalPowerLoss, Self::DiskLoss,
        Self::ExecutorKill, Self::Swap, Self::Patch, Self::Rejoin, Self::MembershipChange, Self::KeyRotation,
        Self::ConsensusLoss, Self::ClockStep, Self::MassRestore, Self::SignerRestart,
    ];
    const EXTENDED: [Self; 6] =
        [Self::SlowExecutor, Self::LimitedLink, Self::SmallBatches, Self::DamagedBatch, Self::Standby, Self::Joiner];
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Behavior {
    /// Two unmodified replicas share the key, and each talks to one side of the network.
    Twins,
    /// Each side of the network receives another signed proposal.
    Equivocate,
    /// Every honest voter receives a prevote and a precommit for its own value that attest every implementation.
    Collude,
    /// With [`Self::Collude`]: only a voter of the faulty implementation is answered, and every node receives the answer.
    EndorseWrongResult,
    ForkLane,
    /// Only one side receives batches, requests for them are ignored, and proposals include them anyway.
    WithholdLane,
    /// Batches go to every third validator, without relays.
    SendToFew,
    /// Forwards are accepted, and no batch is sent or relayed.
    SendToNobody,
    Flood,
    /// Transactions beyond every quota enter the own lane and are forwarded to all others.
    FloodLanes,
    /// Fetched blocks are forged, and recovery answers hide heights, locks and votes.
    ForgeReplies,
    /// One side receives no certificates and no relayed proposals. The other receives them, half of the certificates forged.
    CorruptCollector,
}

impl Behavior {
    /// [`Self::FloodLanes`] needs small quotas, so it is added with them.
    const DRAWN: [Self; 7] = [
        Self::Twins,
        Self::Equivocate,
        Self::Collude,
        Self::ForkLane,
        Self::WithholdLane,
        Self::Flood,
        Self::ForgeReplies,
    ];
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BugKind {
    WrongStateRoot,
    WrongReceipts,
    /// A different wrong root on every node.
    NondeterministicRoot,
    Crash,
    Hang,
    BadImport,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ExecutorBug {
    pub implementation: ImplementationId,
    pub kind: BugKind,
    /// Affects blocks built, and imports started, from this time on.
    pub start_ms: u64,
}

/// A fault with a fixed time and fixed nodes.
#[derive(Debug, Clone)]
pub enum ScriptedFault {
    SetClocks {
        nodes: Vec<usize>,
        skew_ms: i64,
    },
    Pause {
        node: usize,
        duration_ms: u64,
    },
    Crash {
        node: usize,
        downtime_ms: u64,
    },
    /// Until the heal time.
    SlowDisk {
        node: usize,
    },
    /// Overrides the cost model's bandwidth for one node.
    SetLink {
        node: usize,
        bytes_per_second: Option<u64>,
    },
    /// Adds to the cost model's delay of everything that the node sends.
    SetDelay {
        node: usize,
        delay_ms: u64,
    },
    /// Scales the cost model's CPU times for one node.
    SetCpuTime {
        node: usize,
        percent: u64,
    },
    /// Drops every message between `nodes` and the others.
    Isolate {
        nodes: Vec<usize>,
        duration_ms: u64,
    },
    /// Drops every message from `senders` to `receivers`.
    DropMessages {
        senders: Vec<usize>,
        receivers: Vec<usize>,
        duration_ms: u64,
    },
    /// Closes every connection between `nodes` and the others.
    Disconnect {
        nodes: Vec<usize>,
    },
    /// Closes the connection between two nodes.
    CloseConnection {
        nodes: [usize; 2],
    },
    /// Copies the files of every node.
    BackUp,
    /// Stops all nodes, starts `nodes` at once from their copies, and starts the others after `downtime_ms`.
    Restore {
        nodes: Vec<usize>,
        downtime_ms: u64,
    },
    /// Patches the current bug everywhere, and activates this one.
    ReplaceBug(ExecutorBug),
    /// Every implementation computes the same result, which breaks an invariant (V26).
    StartSharedBug,
    PatchSharedBug,
    /// Adds to the execution of each block with transactions.
    SetExecutionDelay {
        node: usize,
        delay_ms: u64,
    },
    /// Like `SetExecutionDelay`, for one implementation on every node.
    SetImplementationDelay {
        implementation: ImplementationId,
        delay_ms: u64,
    },
    /// Only `node` learns that the Byzantine `proposer` has signed two proposals for round 0 of height 1.
    SubmitDoubleProposal {
        node: usize,
        proposer: ValidatorId,
    },
    /// The validator's operator declares it, unless that would leave no quorum.
    Swap {
        validator: ValidatorId,
        implementation: ImplementationId,
    },
    /// See [`Fault::SmallBatches`].
    SendSmallBatches {
        node: usize,
    },
    /// Damages every unfinalized batch of the node that the fault budget allows.
    DamageBatches {
        node: usize,
    },
    /// The node that loses the signer learns of it after `detection_ms`.
    MoveSigner {
        to_standby: bool,
        detection_ms: u64,
    },
    /// See [`Fault::Joiner`], which the scenario must enable.
    StartJoin {
        absent_node: usize,
    },
}

#[derive(Debug, Clone)]
pub struct Scenario {
    pub seed: u64,
    pub stakes: Vec<(ImplementationId, u64)>,
    pub settings: Settings,
    /// Those of genesis. `None` for rule version 1. [`Fault::MembershipChange`] may upgrade an earlier version.
    pub rules: Option<Rules>,
    /// Nodes serve only this many of their latest blocks.
    pub retained_block_count: Height,
    pub block_interval_ms: u32,
    pub max_latency_ms: u64,
    /// Adds to the random latencies and execution times.
    pub cost_model: Option<CostModel>,
    pub load: Option<Load>,
    pub max_sync_ms: u64,
    pub max_execution_ms: u64,
    /// 0 for a signer inside the node.
    pub signer_round_trip_ms: u64,
    /// No fault lasts beyond this time.
    pub heal_ms: u64,
    pub mean_fault_gap_ms: u64,
    pub faults: Vec<Fault>,
    /// Each with its time.
    pub script: Vec<(u64, ScriptedFault)>,
    /// May include the spare node, which follows the validators of `stakes` and joins by a membership change.
    pub byzantine: BTreeSet<ValidatorId>,
    pub behaviors: Vec<Behavior>,
    /// `byzantine` includes all of this implementation, so the one-third bound gives way to S3's.
    pub byzantine_implementation: Option<ImplementationId>,
    pub bug: Option<ExecutorBug>,
    /// Every third node halves `backlog_limit` and `lane_bytes_per_second`, relative to the fixed lane limits.
    pub has_unequal_settings: bool,
    /// Gives every validator a standing swap with this `after_ms`.
    pub standing_swap_after_ms: Option<u64>,
    /// The bug and the Byzantine behavior outlast `heal_ms` if the other validators can form a quorum. Slow executors
    /// and limited links always do.
    pub has_permanent_faults: bool,
    /// Once the network has recovered from the other faults, links are cut for good, but a quorum stays connected.
    pub has_link_cuts: bool,
    pub small_batch_count: u64,
    /// It has a remote signer and a second node, which is the last one.
    pub standby_validator: Option<ValidatorId>,
}

/// The default settings, except that a network of any size uses collectors.
pub fn build_full_size_settings() -> Settings {
    Settings { max_direct_voters: 0, ..Settings::default() }
}

pub fn is_full_size_seed(seed: u64) -> bool {
    seed % FULL_SIZE_PERIOD == FULL_SIZE_REMAINDER
}

pub fn select_item<T: Copy>(rng: &mut Rng, items: &[T]) -> T {
    items[rng.usize(..items.len())]
}

impl Scenario {
    /// A network of `stakes` with default settings and no faults.
    pub fn build_fault_free(seed: u64, stakes: Vec<(ImplementationId, u64)>) -> Self {
        Self {
            seed,
            stakes,
            settings: Settings::default(),
            rules: Some(Rules::default()),
            retained_block_count: Height::MAX,
            block_interval_ms: 1000,
            max_latency_ms: 5,
            cost_model: None,
            load: None,
            max_sync_ms: 5,
            max_execution_ms: 5,
            signer_round_trip_ms: 0,
            heal_ms: 10_000,
            mean_fault_gap_ms: 1000,
            faults: Vec::new(),
            script: Vec::new(),
            byzantine: BTreeSet::new(),
            behaviors: Vec::new(),
            byzantine_implementation: None,
            bug: None,
            has_unequal_settings: false,
            standing_swap_after_ms: None,
            has_permanent_faults: false,
            has_link_cuts: false,
            small_batch_count: 0,
            standby_validator: None,
        }
    }

    /// Equal stakes in the 62/20/11/7 split, under the default cost model, with a load through every validator.
    pub fn build_loaded(seed: u64, validator_count: usize, transfers_per_second: u64, duration_ms: u64) -> Self {
        let find_implementation = |id: usize| {
            [62, 82, 93]
                .partition_point(|percent| percent * validator_count <= id * 100)
                .max((id + 4).saturating_sub(validator_count))
        };
        let stakes = (0..validator_count).map(|id| (find_implementation(id) as ImplementationId, 1000));
        let period_ms = LOAD_START_MS..LOAD_START_MS + duration_ms;
        Self {
            max_latency_ms: 1,
            heal_ms: period_ms.end,
            cost_model: Some(CostModel::default()),
            load: Some(Load {
                transfers_per_second,
                period_ms,
                entry_nodes: (0..validator_count).collect(),
                faulty_nodes: Vec::new(),
            }),
            ..Self::build_fault_free(seed, stakes.collect())
        }
    }

    /// `validator_count` overrides the size that the seed selects.
    pub fn generate(seed: u64, validator_count: Option<usize>) -> Self {
        let rng = &mut Rng::with_seed(seed).fork();
        let seeded_count = match rng.u32(..2000) {
            _ if is_full_size_seed(seed) => 320,
            0 => rng.usize(32..=100),
            1..20 => rng.usize(13..32),
            20..240 => rng.usize(8..=12),
            _ => rng.usize(4..=7),
        };
        let validator_count = validator_count.unwrap_or(seeded_count);
        let mut scenario = Self::build_fault_free(seed, generate_stakes(rng, validator_count));
        let is_large = validator_count >= 32;
        scenario.block_interval_ms = if is_large { 1000 } else { select_item(rng, &[200, 400, 1000]) };
        scenario.max_latency_ms = select_item(rng, &[2, 20, 80]);
        scenario.max_sync_ms = select_item(rng, &[2, 10, 50]);
        scenario.max_execution_ms = select_item(rng, &[2, 20, 150]);
        scenario.signer_round_trip_ms = select_item(rng, &[0, 0, 1, 5]);
        let max_heal_ms = if is_large { 6000 } else { select_item(rng, &[10_000, 10_000, 15_000, 40_000]) };
        scenario.heal_ms = rng.u64(3000..max_heal_ms);
        scenario.mean_fault_gap_ms = select_item(rng, &[300, 700, 1500]);
        // Few fault kinds per seed reach deeper states than all at once, which mostly halts the chain.
        let fault_percent = select_item(rng, &[15, 30, 60]);
        scenario.faults = Fault::ALL.into_iter().filter(|_| rng.u8(..100) < fault_percent).collect();
        scenario.has_permanent_faults = rng.bool();
        if rng.bool() {
            scenario.add_adversary(rng);
        }
        if rng.u8(..3) == 0 {
            scenario.add_bugs(rng);
        }
        if !scenario.byzantine.is_empty() && scenario.faults.contains(&Fault::MembershipChange) && rng.bool() {
            scenario.byzantine.insert(validator_count as ValidatorId);
        }
        // A mass restore exceeds the one-third budget. It is safe only if every current validator answers truthfully.
        if scenario.faults.contains(&Fault::MassRestore) {
            use Fault::*;
            let excluded: &[Fault] = if scenario.byzantine.is_empty() && rng.bool() {
                &[DiskLoss, Rejoin, MembershipChange, KeyRotation]
            } else {
                &[MassRestore]
            };
            scenario.faults.retain(|fault| !excluded.contains(fault));
        }
        if rng.u8(..100) < DEFAULT_SETTINGS_PERCENT {
            scenario.settings = build_full_size_settings();
        } else {
            scenario.draw_settings(rng, is_large);
        }
        scenario.behaviors.push(Behavior::CorruptCollector);
        match rng.u8(..100).checked_sub(VERSION_1_PERCENT) {
            None => scenario.rules = None,
            Some(..VERSION_3_PERCENT) => scenario.rules = Some(Rules { version: 3, ..Rules::default() }),
            Some(_) => {}
        }
        if rng.u8(..100) < LONG_OUTAGE_PERCENT && !is_large {
            scenario.add_long_outage();
        }
        if seed >= FIRST_EXTENDED_SEED && !is_large {
            for fault in Fault::EXTENDED {
                if rng.u8(..100) < EXTENDED_FAULT_PERCENT {
                    scenario.add_extended_fault(rng, fault);
                }
            }
        }
        scenario.has_link_cuts = rng.u8(..100) < LINK_CUT_PERCENT;
        scenario
    }

    /// Also disables the faults with which `fault` would exceed the fault model.
    fn add_extended_fault(&mut self, rng: &mut Rng, fault: Fault) {
        use Fault::*;
        let excluded: &[Fault] = match fault {
            LimitedLink => {
                self.cost_model = Some(CostModel::build_bandwidth_only());
                &[]
            }
            SmallBatches => {
                self.small_batch_count = select_item(rng, &[20, 200, 200, 2500]);
                &[]
            }
            // A lost disk could hold the only intact copy.
            DamagedBatch => &[DiskLoss, MassRestore],
            // The model keeps the signer's record and key on the disk of the node that it serves.
            Standby => {
                let honest_ids = (0..self.stakes.len() as ValidatorId).filter(|id| !self.byzantine.contains(id));
                self.standby_validator = rng.choice(Vec::from_iter(honest_ids));
                &[DiskLoss, MassRestore, KeyRotation]
            }
            // A rejoin needs every validator, and the other operations assume that every validator votes.
            Joiner => {
                self.byzantine.remove(&(self.stakes.len() as ValidatorId));
                &[DiskLoss, MassRestore, KeyRotation, MembershipChange, Swap]
            }
            _ => &[],
        };
        self.faults.retain(|fault| !excluded.contains(fault));
        self.faults.push(fault);
    }

    /// The validator with the least stake misses more blocks than its peers retain, so it must install a state.
    pub fn add_long_outage(&mut self) {
        let (start_ms, downtime_ms) = (1000, 12_000);
        let node = (0..self.stakes.len()).min_by_key(|node| self.stakes[*node].1).expect("stakes is not empty");
        self.script.push((start_ms, ScriptedFault::Crash { node, downtime_ms }));
        (self.block_interval_ms, self.retained_block_count) = (200, 16);
        self.heal_ms = self.heal_ms.max(start_ms + downtime_ms + 2000);
    }

    fn draw_settings(&mut self, rng: &mut Rng, is_large: bool) {
        let settings = &mut self.settings;
        if !is_large {
            settings.base_timeout_ms = select_item(rng, &[100, 250, 500]);
        }
        settings.warm_cross_checks = rng.u8(..3) > 0;
        if rng.u8(..3) == 0 {
            settings.fixed_lane_limits.get_or_insert_default().lane_bytes_per_second = 2000 * self.stakes.len() as u64;
        }
        if rng.u8(..3) == 0 {
            settings.max_direct_voters = 0;
        }
        if rng.u8(..3) > 0 {
            self.standing_swap_after_ms = Some(select_item(rng, &[0, 300, 2000]));
            // Only the majority implementation has warm cross-checks, so half of these seeds make it faulty.
            if rng.bool() && self.bug.is_none() {
                self.add_bugs(rng);
                let implementation = self.byzantine_implementation.unwrap_or(0);
                self.bug = self.bug.map(|bug| ExecutorBug { implementation, ..bug });
            }
        }
        if rng.u8(..3) == 0 {
            self.use_small_quotas();
            self.behaviors.push(Behavior::FloodLanes);
        }
        self.has_unequal_settings = self.seed.is_multiple_of(2);
    }

    /// Quotas that the clients stay under and that a flood exceeds.
    pub fn use_small_quotas(&mut self) {
        let limits = self.settings.fixed_lane_limits.get_or_insert_default();
        (limits.backlog_count, limits.network_rate) = (400, 30 * self.stakes.len() as u64);
        self.settings.forward_transactions_per_second = 0;
    }

    /// One bug, or up to three that follow each other.
    fn add_bugs(&mut self, rng: &mut Rng) {
        use BugKind::*;
        let mut start_times_ms: Vec<u64> =
            (0..select_item(rng, &[1, 1, 2, 3])).map(|_| rng.u64(..self.heal_ms).saturating_sub(1000)).collect();
        start_times_ms.sort_unstable();
        let mut bugs = start_times_ms.into_iter().map(|start_ms| ExecutorBug {
            implementation: self.byzantine_implementation.unwrap_or(rng.u8(..IMPLEMENTATION_COUNT)),
            kind: select_item(rng, &[WrongStateRoot, WrongReceipts, NondeterministicRoot, Crash, Hang, BadImport]),
            start_ms,
        });
        self.bug = bugs.next();
        self.script.extend(bugs.map(|bug| (bug.start_ms, ScriptedFault::ReplaceBug(bug))));
    }

    fn add_adversary(&mut self, rng: &mut Rng) {
        self.behaviors = Behavior::DRAWN.into_iter().filter(|_| rng.u8(..3) == 0).collect();
        self.behaviors.push(select_item(rng, &Behavior::DRAWN));
        if rng.u8(..5) == 0 {
            self.byzantine_implementation = Some(rng.u8(..IMPLEMENTATION_COUNT));
            // S3 promises only agreement, and assumes a fixed membership without swaps. A third of the stake can
            // move every node to the last round, so floods are left to the seeds with a smaller adversary.
            self.behaviors.retain(|behavior| *behavior != Behavior::Flood);
            self.behaviors.push(select_item(rng, &[Behavior::Twins, Behavior::Collude]));
            self.faults.retain(|fault| !matches!(fault, Fault::Swap | Fault::MembershipChange | Fault::DiskLoss));
            self.has_permanent_faults = false;
        }
        let mut candidates: Vec<ValidatorId> = (0..self.stakes.len() as ValidatorId).collect();
        rng.shuffle(&mut candidates);
        for candidate in candidates {
            let implementation = self.stakes[usize::from(candidate)].0;
            let is_in_scope = |other| self.byzantine_implementation.is_none() || other == implementation;
            let (mut byzantine_stake, mut total_stake) = (0, 0);
            for (id, (_, stake)) in (0..).zip(&self.stakes).filter(|(_, (other, _))| is_in_scope(*other)) {
                total_stake += stake;
                byzantine_stake += if id == candidate || self.byzantine.contains(&id) { *stake } else { 0 };
            }
            let is_within_bound = 3 * byzantine_stake < total_stake && rng.u8(..4) > 0;
            if is_within_bound || self.byzantine_implementation == Some(implementation) {
                self.byzantine.insert(candidate);
            }
        }
    }
}

/// Gives every implementation a validator, spreads the rest by share, and splits each share among its validators.
fn generate_stakes(rng: &mut Rng, validator_count: usize) -> Vec<(ImplementationId, u64)> {
    let shares: [u64; 4] = match rng.u8(..4) {
        0 => [25; 4],
        1 => [0; 4].map(|_| rng.u64(10..80)),
        _ => [62, 20, 11, 7],
    };
    let mut counts = [1; 4];
    for _ in counts.len()..validator_count {
        let mut point = rng.u64(..shares.iter().sum::<u64>());
        let index = shares.iter().position(|share| point.checked_sub(*share).map(|rest| point = rest).is_none());
        counts[index.expect("point is below the sum of shares")] += 1;
    }
    let max_weight = select_item(rng, &[1, 4]);
    let mut stakes = Vec::new();
    for (implementation, (share, count)) in (0..).zip(shares.into_iter().zip(counts)) {
        let weights: Vec<u64> = (0..count).map(|_| rng.u64(1..=max_weight)).collect();
        let weight_sum: u64 = weights.iter().sum();
        stakes.extend(weights.iter().map(|weight| (implementation, share * 1200 * weight / weight_sum)));
    }
    stakes
}
