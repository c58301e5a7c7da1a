//! Raw bytes from an authenticated peer, decoded and fed to running replicas.
#![no_main]

use qledger_fuzz::mutation::decode_canonical;
use qledger_fuzz::network::Network;
use qledger_types::Message;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(message) = decode_canonical::<Message>(bytes) else { return };
    let mut network = Network::start();
    for _ in 0..2 {
        network.inject_message(&message, u8::MAX);
        network.advance_time(1000);
    }
    assert!(network.finish_run() > 0, "{message:?} stopped finality");
});
