//! The owner sends one shard to each validator, which sends it to all others. Any third of the shards suffices.

use std::time::Instant;

use reed_solomon_simd::{Error, ReedSolomonDecoder, ReedSolomonEncoder};

const VALIDATOR_COUNT: usize = 320;
const ORIGINAL_COUNT: usize = VALIDATOR_COUNT.div_ceil(3);
/// A signed header and a Merkle path of nine hashes.
const PROOF_BYTES: usize = 174 + 9 * 32;
const REPETITION_COUNT: usize = 200;

fn main() -> Result<(), Error> {
    for transaction_count in [37, 256, 4096] {
        let shard_bytes = (transaction_count * 176_usize).div_ceil(ORIGINAL_COUNT).next_multiple_of(2);
        let payload: Vec<u8> = (0..shard_bytes * ORIGINAL_COUNT).map(|index| (index % 251) as u8).collect();
        let recovery_count = VALIDATOR_COUNT - ORIGINAL_COUNT;
        let mut encoder = ReedSolomonEncoder::new(ORIGINAL_COUNT, recovery_count, shard_bytes)?;
        let mut decoder = ReedSolomonDecoder::new(ORIGINAL_COUNT, recovery_count, shard_bytes)?;
        let (mut encode_times, mut decode_times) = (Vec::new(), Vec::new());
        for _ in 0..REPETITION_COUNT {
            let start_time = Instant::now();
            payload.chunks(shard_bytes).try_for_each(|shard| encoder.add_original_shard(shard))?;
            let encoded = encoder.encode()?;
            encode_times.push(start_time.elapsed());

            let start_time = Instant::now();
            for (index, shard) in encoded.recovery_iter().enumerate().take(ORIGINAL_COUNT) {
                decoder.add_recovery_shard(index, shard)?;
            }
            let decoded = decoder.decode()?;
            decode_times.push(start_time.elapsed());
            assert!(decoded.restored_original_iter().map(|(_, shard)| shard).eq(payload.chunks(shard_bytes)));
        }
        encode_times.sort_unstable();
        decode_times.sort_unstable();
        println!(
            "{transaction_count} transactions: median encoding {:?}, decoding {:?}, {:.1} bytes received per payload byte",
            encode_times[REPETITION_COUNT / 2],
            decode_times[REPETITION_COUNT / 2],
            ((VALIDATOR_COUNT - 1) * (shard_bytes + PROOF_BYTES)) as f64 / (transaction_count * 176) as f64,
        );
    }
    Ok(())
}
