//! The outbound queue of one connection, bounded in bytes.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Charged for each message, so that the byte limit also bounds the message count.
const MESSAGE_OVERHEAD_BYTES: usize = 64;
/// The writer takes messages until their charged size reaches this.
const WRITE_BATCH_BYTES: usize = 64 << 10;
const IDLE_CAPACITY: usize = 8;

#[derive(Default)]
pub(crate) struct Queue {
    contents: Mutex<Contents>,
    /// Signalled when the writer has work.
    pub wakeup: Notify,
}

#[derive(Default)]
struct Contents {
    messages: VecDeque<Bytes>,
    byte_count: usize,
}

impl Queue {
    /// Returns false, and drops `message`, if the queue would exceed `limit_bytes`.
    pub(crate) fn push_message(&self, message: Bytes, limit_bytes: usize) -> bool {
        let mut contents = self.contents.lock();
        let byte_count = contents.byte_count + message.len() + MESSAGE_OVERHEAD_BYTES;
        if byte_count > limit_bytes {
            return false;
        }
        let was_empty = contents.messages.is_empty();
        contents.byte_count = byte_count;
        contents.messages.push_back(message);
        drop(contents);
        if was_empty {
            self.wakeup.notify_one();
        }
        true
    }

    /// Removes the messages for one coalesced write.
    pub(crate) fn pop_batch(&self) -> Vec<Bytes> {
        let mut contents = self.contents.lock();
        let mut batch = Vec::new();
        let mut batch_bytes = 0;
        while batch_bytes < WRITE_BATCH_BYTES
            && let Some(message) = contents.messages.pop_front()
        {
            batch_bytes += message.len() + MESSAGE_OVERHEAD_BYTES;
            batch.push(message);
        }
        contents.byte_count -= batch_bytes;
        if contents.messages.is_empty() {
            contents.messages.shrink_to(IDLE_CAPACITY);
        }
        batch
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.contents.lock().byte_count
    }
}
