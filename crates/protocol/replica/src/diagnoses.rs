//! Exchanges what validators have found out about a dispute, so that a node without a disagreeing cross-check can
//! explain the halt too.

use std::collections::BTreeMap;

use qledger_types::{Diagnosis, Message, ValidatorId};

use crate::context::Context;
use crate::outbox::Outbox;

/// Each validator's latest diagnosis, this node's included.
#[derive(Default)]
pub(crate) struct Diagnoses(BTreeMap<ValidatorId, Diagnosis>);

impl Diagnoses {
    pub fn record_diagnosis(&mut self, validator: ValidatorId, diagnosis: Diagnosis) {
        self.0.insert(validator, diagnosis);
    }

    pub fn get_own(&self, context: &Context) -> Option<Diagnosis> {
        self.0.get(&context.validator?).copied().filter(|diagnosis| diagnosis.height == context.get_height())
    }

    /// Sends `diagnosis` if it is new. `None` withdraws an earlier one, as after a swap.
    pub fn announce_own(&mut self, context: &Context, outbox: &mut Outbox, diagnosis: Option<Diagnosis>) {
        let previous = self.get_own(context);
        let diagnosis = diagnosis.or(previous.map(|previous| Diagnosis { has_failed_check: false, ..previous }));
        if let Some((validator, diagnosis)) = context.validator.zip(diagnosis).filter(|_| diagnosis != previous) {
            self.record_diagnosis(validator, diagnosis);
            outbox.broadcast_message(Message::Diagnosis(diagnosis));
            context.peers.list_observers().for_each(|peer| outbox.send_message(peer, Message::Diagnosis(diagnosis)));
        }
    }

    pub fn list_current(&self, context: &Context) -> BTreeMap<ValidatorId, Diagnosis> {
        let current = self.0.iter().filter(|(_, diagnosis)| diagnosis.height == context.get_height());
        current.map(|(validator, diagnosis)| (*validator, *diagnosis)).collect()
    }
}
