//! A least-recently-used cache bounded by bytes.

use std::hash::Hash;

use lru::LruCache;

pub struct ByteCache<K, V> {
    entries: LruCache<K, (V, u64)>,
    byte_count: u64,
    byte_limit: u64,
}

impl<K: Hash + Eq, V: Clone> ByteCache<K, V> {
    pub fn new(byte_limit: u64) -> Self {
        Self { entries: LruCache::unbounded(), byte_count: 0, byte_limit }
    }

    pub fn get(&mut self, key: &K) -> Option<V> {
        self.entries.get(key).map(|(value, _)| value.clone())
    }

    /// The new entry stays even if it alone exceeds the limit.
    pub fn insert(&mut self, key: K, value: V, byte_count: u64) {
        self.remove(&key);
        self.byte_count += byte_count;
        while self.byte_count > self.byte_limit
            && let Some((_, (_, evicted_byte_count))) = self.entries.pop_lru()
        {
            self.byte_count -= evicted_byte_count;
        }
        self.entries.put(key, (value, byte_count));
    }

    pub fn remove(&mut self, key: &K) {
        self.byte_count -= self.entries.pop(key).map_or(0, |(_, byte_count)| byte_count);
    }
}
