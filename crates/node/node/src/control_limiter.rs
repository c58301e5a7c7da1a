//! Keeps a flood of control messages from occupying the replica thread (`spec/network.md`).

use std::time::{Duration, Instant};

use qledger_network::RateLimiter;
use qledger_types::PublicKey;

/// An honest validator sends at most a few hundred.
const MESSAGES_PER_SECOND: u32 = 1000;
const BURST_COUNT: u32 = 500;
/// Decrypting, decoding and hashing this much costs about as much as a vote, so a larger message counts as several.
const BYTES_PER_SLOT: usize = 4096;

/// By validator. All other peers share `None`, so that their number does not raise the replica's load.
pub struct ControlLimiter(RateLimiter<Option<PublicKey>>);

impl ControlLimiter {
    pub fn new() -> Self {
        Self(RateLimiter::new(MESSAGES_PER_SECOND, BURST_COUNT))
    }

    /// Returns how long the connection must pause before the message is handled. `validator` is its sender, if it is one.
    pub fn reserve_delay(&self, validator: Option<PublicKey>, byte_count: usize, now: Instant) -> Duration {
        let slot_count = byte_count.div_ceil(BYTES_PER_SLOT).max(1) as u32;
        if validator.is_some() {
            return self.0.reserve_slots(validator, slot_count, now);
        }
        // Anyone can use the shared slots, so a message's size must delay only its own connection.
        self.0.reserve_slot(None, now) + Duration::from_secs(1) / MESSAGES_PER_SECOND * (slot_count - 1)
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::MAX_MESSAGE_BYTES;

    use super::*;

    #[test]
    fn large_messages_of_unknown_peers_delay_only_their_senders() {
        let (limiter, now) = (ControlLimiter::new(), Instant::now());
        let delays = [(); 64].map(|()| limiter.reserve_delay(None, MAX_MESSAGE_BYTES, now));
        assert_eq!(limiter.reserve_delay(None, 100, now), Duration::ZERO);
        assert_eq!(delays, [Duration::from_millis(511); 64]);
    }

    #[test]
    fn large_message_of_a_validator_counts_as_several() {
        let (limiter, now, validator) = (ControlLimiter::new(), Instant::now(), Some(PublicKey([1; 32])));
        assert_eq!(limiter.reserve_delay(validator, 500 * BYTES_PER_SLOT, now), Duration::ZERO);
        assert_eq!(limiter.reserve_delay(validator, 100, now), Duration::from_millis(1));
    }
}
