//! A node without a key that asks its signer for a second, conflicting signature after every proposal and vote.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use qledger_node::Interceptor;
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_signer::{Output, Request, Response};
use qledger_types::{Choice, Hash, Height, Phase, Proposal, Vote};

pub const CONFLICT_REFUSED_MESSAGE: &str = "the signer refused a conflicting request";
pub const CONFLICT_SIGNED_MESSAGE: &str = "the signer signed a conflicting request";
pub const PRECOMMIT_WITHHELD_MESSAGE: &str = "withheld a precommit and stopped";

pub(super) struct ConflictingRequester {
    signal_path: PathBuf,
    is_stopped: AtomicBool,
    /// For each request in flight, whether it is a conflicting one, whose response the replica must not see.
    pending: Mutex<VecDeque<bool>>,
}

impl ConflictingRequester {
    pub fn new(signal_path: PathBuf) -> Self {
        Self { signal_path, is_stopped: false.into(), pending: Mutex::default() }
    }

    fn must_withhold(&self, response: &Response) -> bool {
        let Ok(Output::Vote(vote)) = &response.result else { return false };
        let read_stop_height = || std::fs::read_to_string(&self.signal_path).ok()?.parse::<Height>().ok();
        matches!((vote.phase, vote.choice), (Phase::Precommit, Choice::Value(_)))
            && read_stop_height().is_some_and(|height| vote.height >= height)
    }

    fn add_conflicting_requests(&self, effects: Vec<Effect>) -> Vec<Effect> {
        let (mut pending, mut rewritten) = (self.pending.lock(), Vec::new());
        for effect in effects {
            let mut conflict = None;
            if let Effect::Sign(request) = &effect {
                conflict = build_conflict(request);
                pending.push_back(false);
                pending.extend(conflict.is_some().then_some(true));
            }
            rewritten.push(effect);
            rewritten.extend(conflict.map(|request| Effect::Sign(Box::new(request))));
        }
        rewritten
    }
}

fn build_conflict(request: &Request) -> Option<Request> {
    let change_choice = |vote: &Vote| Vote { choice: Choice::Failed(Hash::ZERO), ..vote.clone() };
    Some(match request {
        Request::SignProposal(proposal) => Request::SignProposal(Proposal { block_hash: Hash::ZERO, ..*proposal }),
        Request::SignPrevote { vote, .. } => Request::SignPrevote { vote: change_choice(vote), justification: None },
        Request::SignPrecommit { vote, .. } => Request::SignPrecommit { vote: change_choice(vote), valid: None },
        _ => return None,
    })
}

impl Interceptor for ConflictingRequester {
    fn rewrite_initial_effects(&self, effects: Vec<Effect>) -> Vec<Effect> {
        self.pending.lock().clear();
        self.add_conflicting_requests(effects)
    }

    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        match &event {
            _ if self.is_stopped.load(Ordering::Relaxed) => return Vec::new(),
            Event::SignerReset => self.pending.lock().clear(),
            Event::Signer(response) if self.pending.lock().pop_front() == Some(true) => {
                eprintln!(
                    "{}",
                    if response.result.is_ok() { CONFLICT_SIGNED_MESSAGE } else { CONFLICT_REFUSED_MESSAGE }
                );
                return Vec::new();
            }
            Event::Signer(response) if self.must_withhold(response) => {
                self.is_stopped.store(true, Ordering::Relaxed);
                eprintln!("{PRECOMMIT_WITHHELD_MESSAGE}");
                return Vec::new();
            }
            _ => {}
        }
        self.add_conflicting_requests(replica.step(now, event))
    }
}
