//! Prints the single-thread cost of a signature by library, group size and key reuse (`journal/performance.md`).

use std::time::Instant;

use qledger_types::{Action, Hash, Reference, SecretKey, SignatureLibrary, Transaction, TransactionBody};

const TRANSACTION_COUNT: usize = 32_768;
const ACCOUNT_COUNT: f64 = 40e6;
const GROUP_SIZES: [usize; 6] = [16, 64, 256, 1024, 4096, 16_384];

/// Approximates Zipf(1.1) by inverting the continuous distribution.
fn sample_zipf_rank() -> u32 {
    let (first, last) = (0.5_f64.powf(-0.1), ACCOUNT_COUNT.powf(-0.1));
    (first - rand::random::<f64>() * (first - last)).powi(-10).round() as u32
}

fn sign_transfer(sender: u32) -> Transaction {
    let mut seed = [0; 32];
    seed[..4].copy_from_slice(&sender.to_le_bytes());
    let (key, action) = (SecretKey::from_seed(&seed), Action::Transfer { to: 0, amount: 1 });
    TransactionBody::new(sender, key.get_public_key(), action, Reference(rand::random()), 1).sign(&Hash::ZERO, &key)
}

fn main() {
    println!("us per signature in groups of {GROUP_SIZES:?}");
    for (keys, sample_sender) in [("zipf", sample_zipf_rank as fn() -> u32), ("distinct", rand::random::<u32>)] {
        let transactions: Vec<_> = (0..TRANSACTION_COUNT).map(|_| sign_transfer(sample_sender())).collect();
        for library in [SignatureLibrary::Commonware, SignatureLibrary::Zebra] {
            let costs = GROUP_SIZES.map(|group_size| {
                let start = Instant::now();
                assert!(transactions.chunks(group_size).all(|group| library.verify_transactions(&Hash::ZERO, group)));
                start.elapsed().as_secs_f64() * 1e6 / TRANSACTION_COUNT as f64
            });
            println!("{library:?} {keys} {costs:.1?}");
        }
    }
}
