//! Prints the CPU time per signature of each supported verifier and of `ed25519-zebra` (`journal/signatures.md`).
//! Arguments select verifiers by name. With `RUSTFLAGS=` in the environment, zebra uses AVX2 instead of AVX-512 IFMA.

use qledger_ed25519::{SignedMessage, Verifier};
use rustix::time::{ClockId, clock_gettime};

const SIGNATURE_COUNT: usize = 16_384;
const GROUP_SIZES: [usize; 9] = [1, 4, 16, 32, 64, 256, 1024, 4096, 16_384];
const REPETITION_COUNT: usize = 5;
const ACCOUNT_COUNT: f64 = 40e6;
/// A transaction's namespace and body.
const MESSAGE_BYTES: usize = 155;

/// Approximates Zipf(1.1) by inverting the continuous distribution.
fn sample_zipf_rank() -> u32 {
    let (first, last) = (0.5_f64.powf(-0.1), ACCOUNT_COUNT.powf(-0.1));
    (first - rand::random::<f64>() * (first - last)).powi(-10).round() as u32
}

fn sign_random_message(sender: u32) -> ([u8; 32], [u8; 64], [u8; MESSAGE_BYTES]) {
    let mut seed = [0; 32];
    seed[..4].copy_from_slice(&sender.to_le_bytes());
    let (key, message): (_, [u8; MESSAGE_BYTES]) = (ed25519_zebra::SigningKey::from_bytes(&seed), rand::random());
    (key.verification_key().into(), key.sign(&message).to_bytes(), message)
}

fn verify_with_zebra(messages: &[SignedMessage]) -> bool {
    let mut verifier = ed25519_zebra::batch::Verifier::new();
    for SignedMessage { key, signature, parts } in messages {
        verifier.queue(((**key).into(), ed25519_zebra::Signature::from_bytes(signature), parts[1]));
    }
    verifier.verify(rand::rng()).is_ok()
}

fn read_cpu_microseconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

/// `None` selects zebra.
fn measure_cost(verifier: Option<Verifier>, messages: &[SignedMessage], group_size: usize) -> f64 {
    let messages = &messages[..(32 * group_size).min(group_size.max(4096))];
    let start = read_cpu_microseconds();
    for group in messages.chunks(group_size) {
        assert!(verifier.map_or_else(|| verify_with_zebra(group), |verifier| verifier.verify_batch(group)));
    }
    (read_cpu_microseconds() - start) / messages.len() as f64
}

fn main() {
    let names: Vec<_> = std::env::args().skip(1).collect();
    let get_name = |verifier: &Option<Verifier>| verifier.map_or("zebra", Verifier::get_name);
    let mut verifiers: Vec<_> = Verifier::list_supported().map(Some).chain([None]).collect();
    verifiers.retain(|verifier| names.is_empty() || names.iter().any(|name| name == get_name(verifier)));
    println!("us per signature, minimum (median) of {REPETITION_COUNT} alternating runs, in groups of {GROUP_SIZES:?}");
    for (keys, sample_sender) in [("zipf", sample_zipf_rank as fn() -> u32), ("distinct", rand::random::<u32>)] {
        let signed: Vec<_> = (0..SIGNATURE_COUNT).map(|_| sign_random_message(sample_sender())).collect();
        let messages: Vec<_> =
            signed.iter().map(|(key, signature, body)| SignedMessage { key, signature, parts: [&[], body] }).collect();
        let mut costs = vec![GROUP_SIZES.map(|_| Vec::new()); verifiers.len()];
        for _ in 0..REPETITION_COUNT {
            for (size_index, group_size) in GROUP_SIZES.into_iter().enumerate() {
                for (verifier, costs) in verifiers.iter().zip(&mut costs) {
                    costs[size_index].push(measure_cost(*verifier, &messages, group_size));
                }
            }
        }
        for (verifier, costs) in verifiers.iter().zip(costs) {
            let cells = costs.map(|mut runs| {
                runs.sort_by(f64::total_cmp);
                format!("{:.2} ({:.2})", runs[0], runs[REPETITION_COUNT / 2])
            });
            println!("| {}, {keys} | {} |", get_name(verifier), cells.join(" | "));
        }
    }
}
