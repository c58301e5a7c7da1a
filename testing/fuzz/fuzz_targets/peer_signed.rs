//! A Byzantine validator that mutates real messages and signs them, under a fuzzer-chosen schedule.
#![no_main]

use arbitrary::Arbitrary;
use qledger_fuzz::forgery::{Template, build_message, build_transactions, sign_message};
use qledger_fuzz::mutation::{Mutation, mutate_value};
use qledger_fuzz::network::{Network, VALIDATOR_COUNT};
use qledger_replica::Event;

const MAX_STEP_COUNT: usize = 48;

#[derive(Debug, Arbitrary)]
enum Step {
    Inject { template: Template, recipients: u8, is_signed: bool, mutations: [Option<Mutation>; 2] },
    Deliver { event_count: u8 },
    AdvanceTime { duration_ms: u16 },
    DropLinks(u16),
    Submit { index: u8, transaction_count: u8 },
    MutateResponses(Mutation),
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let mut network = Network::start();
    for step in steps.into_iter().take(MAX_STEP_COUNT) {
        match step {
            Step::Inject { template, recipients, is_signed, mutations } => {
                let mutations = Vec::from_iter(mutations.into_iter().flatten());
                let original = build_message(&template, &network.history, &network.tip);
                let Some(mut message) = original.and_then(|message| mutate_value(&message, &mutations)) else {
                    continue;
                };
                if is_signed {
                    sign_message(&mut message, &network.tip);
                }
                network.inject_message(&message, recipients);
            }
            Step::Deliver { event_count } => network.deliver_events(event_count.into()),
            Step::AdvanceTime { duration_ms } => network.advance_time((duration_ms % 4096).into()),
            Step::DropLinks(links) => network.dropped_links = links,
            Step::Submit { index, transaction_count } => {
                let event = Event::Intake(build_transactions(transaction_count));
                network.step_replica(usize::from(index) % VALIDATOR_COUNT, event);
            }
            Step::MutateResponses(mutation) => network.response_mutations = vec![mutation],
        }
    }
    network.finish_run();
});
