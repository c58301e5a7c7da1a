//! Byzantine nodes: the production node, with an interceptor that rewrites what its replica sends and receives.

mod collector;
mod collusion;
mod conflicting_requests;
mod equivocation;
mod faulty_verifier;
mod flood;
mod isolated_witness;
mod lane_flood;
mod power_loss;
mod relay_loss;
mod split_brain;
mod sync_lie;
mod unchecked_intake;
mod vote_observer;
mod withholding;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
pub use collector::CERTIFICATE_FORGED_MESSAGE;
pub use collusion::Collusion;
pub use conflicting_requests::{CONFLICT_REFUSED_MESSAGE, CONFLICT_SIGNED_MESSAGE, PRECOMMIT_WITHHELD_MESSAGE};
pub use equivocation::{Equivocation, EquivocationRecord, SIGNAL_AMOUNT, Timing, read_records};
pub use faulty_verifier::FaultyVerifier;
pub use isolated_witness::SECOND_PROPOSAL_MESSAGE;
pub use power_loss::{LOCK_MESSAGE, POWER_LOST_MESSAGE, PowerLoss, PowerLossTrigger};
use qledger_node::key_file::read_key;
use qledger_node::{Config, Interceptor};
use qledger_types::{Genesis, Hash, ImplementationSet, SecretKey, ValidatorId};
use serde::{Deserialize, Serialize};
pub use split_brain::{PRECOMMITS_DENIED_MESSAGE, SplitBrain};
pub use sync_lie::{SYNC_LIE_MESSAGE, SyncLie};
pub use vote_observer::VOTE_COLLECTED_MESSAGE;
pub use withholding::{WITHHELD_BATCH_MESSAGE, WITHHELD_RELAY_MESSAGE, Withholding};

use crate::harness::{build_unpatched_program, find_binary};

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Behavior {
    Collusion(Collusion),
    /// Also withholds its precommit and stops, from the height that the file at `signal_path` names.
    ConflictingRequests {
        signal_path: PathBuf,
    },
    CorruptCollector,
    Equivocation(Equivocation),
    FaultyVerifier(FaultyVerifier),
    /// Floods its peers while the file at `signal_path` exists.
    Flood {
        signal_path: PathBuf,
    },
    SplitBrain(SplitBrain),
    /// Once the file at `signal_path` exists, receives a second block that is signed with the offender's key.
    IsolatedWitness {
        offender_config_path: PathBuf,
        signal_path: PathBuf,
    },
    /// Floods the lanes while the file at `signal_path` exists.
    LaneFlood {
        signal_path: PathBuf,
        sends_forwards: bool,
    },
    PowerLoss(PowerLoss),
    /// The node stays honest.
    RelayLoss {
        proposers: BTreeSet<ValidatorId>,
    },
    SyncLie(SyncLie),
    /// Queues the transactions of each file that appears in `directory`, and deletes the file.
    UncheckedIntake {
        directory: PathBuf,
    },
    /// The node stays honest.
    VoteObserver,
    Withholding(Withholding),
}

/// What a Byzantine validator signs with, outside the signing guard.
struct Identity {
    genesis: Genesis,
    chain_id: Hash,
    validator: ValidatorId,
    key: SecretKey,
}

impl Identity {
    fn load(config: &Config) -> Result<Self> {
        let genesis = config.load_genesis()?;
        let key = read_key(config.key_path.as_deref().context("key_path is not set")?)?;
        let validator = genesis.build_membership().find_by_key(&key.get_public_key());
        let validator = validator.context("the node's key is not in genesis")?;
        Ok(Self { chain_id: genesis.compute_chain_id(), genesis, validator, key })
    }

    /// The false claim that every implementation computed a result.
    fn build_full_attested_set(&self) -> ImplementationSet {
        (0..).take(self.genesis.implementations.len()).collect()
    }
}

pub fn run_node(config_path: &Path, behavior: Behavior) -> Result<()> {
    let mut config = Config::load(config_path)?;
    // The default program is the current binary, which contains no executor.
    for name in config.load_genesis()?.implementations {
        let program = build_unpatched_program(&name)?;
        config.executors.entry(name).or_insert(program);
    }
    config.guard.get_or_insert(qledger_execution::Program::from_guard_binary(find_binary("qledger")?));
    let node_directory = config_path.parent().context("the configuration has no directory")?;
    let interceptor: Arc<dyn Interceptor> = match behavior {
        Behavior::Collusion(plan) => Arc::new(collusion::Colluder::new(plan, Identity::load(&config)?)?),
        Behavior::Flood { signal_path } => Arc::new(flood::Flooder::new(signal_path, Identity::load(&config)?)),
        Behavior::ConflictingRequests { signal_path } => {
            Arc::new(conflicting_requests::ConflictingRequester::new(signal_path))
        }
        Behavior::Withholding(withholding) => Arc::new(withholding),
        Behavior::UncheckedIntake { directory } => Arc::new(unchecked_intake::UncheckedIntake { directory }),
        Behavior::FaultyVerifier(verifier) => Arc::new(verifier),
        Behavior::CorruptCollector => Arc::new(collector::CorruptCollector),
        Behavior::SplitBrain(split_brain) => Arc::new(split_brain),
        Behavior::IsolatedWitness { offender_config_path, signal_path } => {
            let offender = Identity::load(&Config::load(&offender_config_path)?)?;
            Arc::new(isolated_witness::IsolatedWitness::new(offender, signal_path))
        }
        Behavior::LaneFlood { signal_path, sends_forwards } => {
            Arc::new(lane_flood::LaneFlooder::new(signal_path, sends_forwards, Identity::load(&config)?))
        }
        Behavior::PowerLoss(plan) => Arc::new(power_loss::PowerLossNode::new(plan, Identity::load(&config)?.validator)),
        Behavior::RelayLoss { proposers } => {
            let keys = (0..).zip(config.load_genesis()?.validators).map(|(id, validator)| (id, validator.key));
            Arc::new(relay_loss::RelayLoss { proposer_keys: keys.filter(|(id, _)| proposers.contains(id)).collect() })
        }
        Behavior::VoteObserver => {
            Arc::new(vote_observer::VoteObserver { validator: Identity::load(&config)?.validator })
        }
        Behavior::SyncLie(lie) => Arc::new(lie),
        Behavior::Equivocation(plan) => {
            Arc::new(equivocation::Equivocator::new(plan, Identity::load(&config)?, node_directory)?)
        }
    };
    qledger_node::run_with(config, interceptor)
}
