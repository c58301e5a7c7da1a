//! Prints the CPU time of a signature by library, group size and key reuse (`journal/signatures.md`).

use qledger_types::{Action, Hash, Reference, SecretKey, SignatureLibrary, Transaction, TransactionBody};
use rustix::time::{ClockId, clock_gettime};

const TRANSACTION_COUNT: usize = 16_384;
const ACCOUNT_COUNT: f64 = 40e6;
const GROUP_SIZES: [usize; 9] = [1, 2, 4, 16, 64, 256, 1024, 4096, 16_384];
const LIBRARIES: [SignatureLibrary; 4] =
    [SignatureLibrary::Builtin, SignatureLibrary::Independent, SignatureLibrary::Commonware, SignatureLibrary::Zebra];
const REPETITION_COUNT: usize = 15;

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

fn read_cpu_microseconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn measure_cost(library: SignatureLibrary, transactions: &[Transaction], group_size: usize) -> f64 {
    let transactions = &transactions[..(16 * group_size).min(group_size.max(1024))];
    let start = read_cpu_microseconds();
    assert!(transactions.chunks(group_size).all(|group| library.verify_transactions(&Hash::ZERO, group)));
    (read_cpu_microseconds() - start) / transactions.len() as f64
}

fn main() {
    println!("us per signature, the median of {REPETITION_COUNT} alternating runs, in groups of {GROUP_SIZES:?}");
    for (keys, sample_sender) in [("zipf", sample_zipf_rank as fn() -> u32), ("distinct", rand::random::<u32>)] {
        let transactions: Vec<_> = (0..TRANSACTION_COUNT).map(|_| sign_transfer(sample_sender())).collect();
        let mut runs_by_size = GROUP_SIZES.map(|group_size| {
            [(); REPETITION_COUNT].map(|()| LIBRARIES.map(|library| measure_cost(library, &transactions, group_size)))
        });
        for (index, library) in LIBRARIES.iter().enumerate() {
            let costs = runs_by_size.each_mut().map(|runs| {
                runs.sort_by(|left, right| left[index].total_cmp(&right[index]));
                runs[REPETITION_COUNT / 2][index]
            });
            println!("{library:?} {keys} {costs:.1?}");
        }
    }
}
