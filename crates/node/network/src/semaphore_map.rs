//! A concurrency limit for each of many keys.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Holds memory only for keys whose permits are in use.
pub(crate) struct SemaphoreMap<Key> {
    permits_per_key: usize,
    semaphores: Mutex<HashMap<Key, Arc<Semaphore>>>,
}

impl<Key: Eq + Hash> SemaphoreMap<Key> {
    pub fn new(permits_per_key: usize) -> Self {
        Self { permits_per_key, semaphores: Mutex::default() }
    }

    pub async fn acquire_permit(&self, key: Key) -> OwnedSemaphorePermit {
        self.get_semaphore(key).acquire_owned().await.expect("the semaphore is never closed")
    }

    pub fn try_acquire_permit(&self, key: Key) -> Option<OwnedSemaphorePermit> {
        self.get_semaphore(key).try_acquire_owned().ok()
    }

    fn get_semaphore(&self, key: Key) -> Arc<Semaphore> {
        let mut semaphores = self.semaphores.lock();
        semaphores.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
        semaphores.entry(key).or_insert_with(|| Semaphore::new(self.permits_per_key).into()).clone()
    }
}
