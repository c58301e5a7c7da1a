//! Prints the single-thread cost of each stage of the load generator (`journal/load-generator.md`).

use std::hint::black_box;
use std::time::Instant;

use qledger_load::keys::{derive_public_keys, sign_bodies};
use qledger_load::traffic::{Shape, Traffic, TrafficOptions};
use qledger_types::{Action, Hash, PublicKey, Reference, SecretKey, TransactionBody};

const ROW_COUNT: usize = 200_000;

fn measure_stage<T>(name: &str, run_stage: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let output = black_box(run_stage());
    println!("{name:<16} {:.2} us", start.elapsed().as_secs_f64() * 1e6 / ROW_COUNT as f64);
    output
}

fn main() -> anyhow::Result<()> {
    let options = TrafficOptions {
        shape: Shape::Zipf,
        rate: 1,
        seconds: None,
        seed: 1,
        account_count: 40_000_000,
        node_count: 4,
    };
    let bodies = Traffic::new(options)?.take(ROW_COUNT).map(|row| {
        let action = Action::Transfer { to: row.to, amount: row.amount };
        TransactionBody::new(row.from, PublicKey::ZERO, action, Reference::ZERO, row.offset_us)
    });
    let bodies: Vec<_> = measure_stage("schedule", || bodies.collect());
    measure_stage("genesis key", || derive_public_keys(0, ROW_COUNT));
    measure_stage("test signer", || sign_bodies(&Hash::ZERO, &bodies));
    let key = SecretKey::generate();
    measure_stage("ed25519-zebra", || Vec::from_iter(bodies.iter().map(|body| body.sign(&Hash::ZERO, &key))));
    Ok(())
}
