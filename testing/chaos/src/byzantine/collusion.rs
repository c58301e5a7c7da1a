//! Signs another implementation's results as its own, with false attested sets and declarations.

use std::path::PathBuf;

use anyhow::{Context, Result};
use qledger_node::Interceptor;
use qledger_node::key_file::read_key;
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_types::{Choice, Declaration, ImplementationId, Message, Phase, SecretKey, Signable, Vote};
use serde::{Deserialize, Serialize};

use super::Identity;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Collusion {
    /// Runs in place of every executor.
    pub executed_implementation: String,
    /// Declared in odd rounds, so that a halt tries the registered and the declared assignment in turn.
    pub declared_implementation: String,
    pub operator_key_path: PathBuf,
}

pub(super) struct Colluder {
    identity: Identity,
    executed_implementation: String,
    declared_implementation: ImplementationId,
    operator_key: SecretKey,
}

impl Colluder {
    pub fn new(plan: Collusion, identity: Identity) -> Result<Self> {
        let declared = identity.genesis.build_membership().find_implementation(&plan.declared_implementation);
        Ok(Self {
            identity,
            executed_implementation: plan.executed_implementation,
            declared_implementation: declared.context("declared_implementation is not in genesis")?,
            operator_key: read_key(&plan.operator_key_path)?,
        })
    }

    /// A prevote for a value also yields the precommit, without a prevote quorum. Other precommits are withheld.
    fn forge_votes(&self, message: Message) -> Vec<Message> {
        let Message::Vote { vote, proposal } = &message else { return vec![message] };
        let Identity { chain_id, validator, key, .. } = &self.identity;
        if vote.phase == Phase::Precommit {
            return Vec::new();
        }
        let mut forged = vote.content.clone();
        if matches!(vote.choice, Choice::Value(_)) {
            let implementation = self.declared_implementation;
            // The height exceeds every recorded sequence.
            let declaration = Declaration { validator: *validator, implementation, sequence: vote.height };
            forged.attested = self.identity.build_full_attested_set();
            forged.declaration = (vote.round % 2 == 1).then(|| declaration.sign(chain_id, &self.operator_key));
        }
        let precommit = match forged.choice {
            Choice::Value(_) => Vote { phase: Phase::Precommit, ..forged.clone() },
            _ => Vote { phase: Phase::Precommit, choice: Choice::Nil, ..forged.clone() },
        };
        vec![
            Message::Vote { vote: forged.sign(chain_id, key), proposal: proposal.clone() },
            Message::Vote { vote: precommit.sign(chain_id, key), proposal: None },
        ]
    }

    fn rewrite_effects(&self, effects: Vec<Effect>) -> Vec<Effect> {
        let rewrite = |effect| match effect {
            Effect::StartExecutor { executor, .. } => {
                vec![Effect::StartExecutor { executor, name: self.executed_implementation.clone() }]
            }
            Effect::Broadcast(message) => self.forge_votes(message).into_iter().map(Effect::Broadcast).collect(),
            Effect::Send { peer, message } => {
                self.forge_votes(message).into_iter().map(|message| Effect::Send { peer, message }).collect()
            }
            effect => vec![effect],
        };
        effects.into_iter().flat_map(rewrite).collect()
    }
}

impl Interceptor for Colluder {
    /// The block guard refuses an attestation by `executed_implementation` for another implementation.
    fn requires_vote_approval(&self) -> bool {
        false
    }

    fn rewrite_initial_effects(&self, effects: Vec<Effect>) -> Vec<Effect> {
        self.rewrite_effects(effects)
    }

    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        self.rewrite_effects(replica.step(now, event))
    }
}
