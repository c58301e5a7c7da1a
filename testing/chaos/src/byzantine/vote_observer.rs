//! An honest node that logs the height of each own vote that it sends only to the collectors (R2).

use qledger_node::Interceptor;
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_types::{Message, ValidatorId};

pub const VOTE_COLLECTED_MESSAGE: &str = "sent a vote only to the collectors of height ";

pub(super) struct VoteObserver {
    pub validator: ValidatorId,
}

impl Interceptor for VoteObserver {
    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        // Other events only repeat a vote.
        let is_signer_response = matches!(event, Event::Signer(_));
        let effects = replica.step(now, event);
        let first_vote = effects.iter().find_map(|effect| match effect {
            Effect::Send { message: Message::Vote { vote, .. }, .. }
            | Effect::Broadcast(Message::Vote { vote, .. })
                if is_signer_response && vote.validator == self.validator =>
            {
                Some((effect, vote.height))
            }
            _ => None,
        });
        if let Some((Effect::Send { .. }, height)) = first_vote {
            // One write, because the scenario parses the log while the node runs.
            let line = format!("{VOTE_COLLECTED_MESSAGE}{height}\n");
            eprint!("{line}");
        }
        effects
    }
}
