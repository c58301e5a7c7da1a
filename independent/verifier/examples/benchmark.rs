//! Prints the microseconds per signature of each backend, as the minimum of many runs.
//!
//! Usage: `benchmark [BACKEND|all] [BATCH_SIZE...]`. `KEY_COUNT` in the environment limits the distinct keys.

use std::error::Error;
use std::time::{Duration, Instant};

use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use qledger_verifier::{Backend, SignedMessage};

const MEASUREMENT_DURATION: Duration = Duration::from_millis(700);

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let name = arguments.next().unwrap_or_else(|| "all".into());
    let mut batch_sizes = arguments.map(|argument| argument.parse()).collect::<Result<Vec<usize>, _>>()?;
    if batch_sizes.is_empty() {
        batch_sizes = vec![1, 16, 256, 1024, 4096];
    }
    let key_count = std::env::var("KEY_COUNT").map_or(Ok(usize::MAX), |value| value.parse())?.max(1);
    let backends: Vec<_> =
        Backend::detect_all().filter(|backend| name == "all" || name == backend.get_name()).collect();
    if backends.is_empty() {
        return Err(format!("backend {name} is unknown, or unsupported by this processor").into());
    }

    let message = [7; 150];
    let inputs: Vec<([u8; 32], [u8; 64])> = (0..batch_sizes.iter().copied().fold(0, usize::max))
        .map(|index| {
            let mut seed = [0; 32];
            seed[..8].copy_from_slice(&((index % key_count) as u64).to_le_bytes());
            let signing_key = SigningKey::from(seed);
            (VerificationKeyBytes::from(&signing_key).into(), signing_key.sign(&message).to_bytes())
        })
        .collect();
    let batch: Vec<_> =
        inputs.iter().map(|(key, signature)| SignedMessage { key, message: &message, signature }).collect();
    for backend in backends {
        print!("{:8}", backend.get_name());
        for &batch_size in &batch_sizes {
            let minimum = measure_minimum(backend, &batch[..batch_size]);
            print!("  {batch_size}: {:6.2} µs", minimum.as_secs_f64() * 1e6 / batch_size as f64);
        }
        println!();
    }
    Ok(())
}

fn measure_minimum(backend: Backend, batch: &[SignedMessage<'_>]) -> Duration {
    let (deadline, mut minimum) = (Instant::now() + MEASUREMENT_DURATION, Duration::MAX);
    while Instant::now() < deadline {
        let start = Instant::now();
        assert!(backend.verify_batch(batch), "a valid batch was rejected");
        minimum = minimum.min(start.elapsed());
    }
    minimum
}
