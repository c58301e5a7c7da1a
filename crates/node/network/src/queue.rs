//! The outbound queue of one connection, bounded in bytes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Charged for each message, so that the byte limit also bounds the message count.
pub(crate) const MESSAGE_OVERHEAD_BYTES: usize = 64;
/// The writer takes messages until their charged size reaches this.
const WRITE_BATCH_BYTES: usize = 64 << 10;
const IDLE_CAPACITY: usize = 8;

/// A message overtakes all queued messages of a lower priority, and does not share their limit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    Reply,
    Normal,
}

#[derive(Default)]
pub(crate) struct Queue {
    /// By [`Priority`].
    contents: Mutex<[Contents; 2]>,
    /// The bytes in all queues that share this counter.
    total_bytes: Arc<AtomicUsize>,
    /// Signalled when the writer has work.
    pub wakeup: Notify,
}

#[derive(Default)]
struct Contents {
    messages: VecDeque<Bytes>,
    byte_count: usize,
}

impl Queue {
    pub(crate) fn new(total_bytes: Arc<AtomicUsize>) -> Self {
        Self { contents: Mutex::default(), total_bytes, wakeup: Notify::new() }
    }

    /// Returns false, and drops `message`, if the messages with `priority` would exceed `limit_bytes`.
    pub(crate) fn push_message(&self, message: Bytes, priority: Priority, limit_bytes: usize) -> bool {
        let mut guard = self.contents.lock();
        let (contents, message_bytes) = (&mut guard[priority as usize], message.len() + MESSAGE_OVERHEAD_BYTES);
        if contents.byte_count + message_bytes > limit_bytes {
            return false;
        }
        let was_empty = contents.messages.is_empty();
        contents.byte_count += message_bytes;
        contents.messages.push_back(message);
        self.total_bytes.fetch_add(message_bytes, Relaxed);
        drop(guard);
        if was_empty {
            self.wakeup.notify_one();
        }
        true
    }

    /// Removes the messages for one coalesced write.
    pub(crate) fn pop_batch(&self) -> Vec<Bytes> {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for contents in &mut *self.contents.lock() {
            while batch_bytes < WRITE_BATCH_BYTES
                && let Some(message) = contents.messages.pop_front()
            {
                let message_bytes = message.len() + MESSAGE_OVERHEAD_BYTES;
                batch_bytes += message_bytes;
                contents.byte_count -= message_bytes;
                batch.push(message);
            }
            if contents.messages.is_empty() {
                contents.messages.shrink_to(IDLE_CAPACITY);
            }
        }
        self.total_bytes.fetch_sub(batch_bytes, Relaxed);
        batch
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.contents.lock().iter().map(|contents| contents.byte_count).sum()
    }

    pub(crate) fn get_reply_byte_count(&self) -> usize {
        self.contents.lock()[Priority::Reply as usize].byte_count
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.get_byte_count(), Relaxed);
    }
}
