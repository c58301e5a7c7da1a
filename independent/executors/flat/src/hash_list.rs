//! The hash list of a replay bucket. Imported buckets share large buffers, which need few page faults.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use zerocopy::FromBytes;

use crate::array::Array;
use crate::layout::TransactionHash;

#[derive(Default)]
pub struct HashList {
    /// The buffer that holds the first `imported_count` hashes, from `imported_offset` on.
    imported_bytes: Option<Arc<Array<u8>>>,
    imported_offset: usize,
    imported_count: usize,
    appended: Array<TransactionHash>,
}

impl HashList {
    pub fn from_buffer(bytes: Arc<Array<u8>>, imported_offset: usize, imported_count: usize) -> Self {
        Self { imported_bytes: Some(bytes), imported_offset, imported_count, appended: Array::default() }
    }

    #[inline]
    fn get_imported_hashes(&self) -> &[TransactionHash] {
        let Some(bytes) = &self.imported_bytes else { return &[] };
        let hashes = FromBytes::ref_from_prefix_with_elems(&bytes[self.imported_offset..], self.imported_count);
        hashes.expect("the buffer holds imported_count hashes").0
    }

    #[inline]
    pub fn get_count(&self) -> usize {
        self.imported_count + self.appended.len()
    }

    #[inline]
    pub fn get_hash(&self, index: usize) -> Option<&TransactionHash> {
        match index.checked_sub(self.imported_count) {
            Some(index) => self.appended.get(index),
            None => self.get_imported_hashes().get(index),
        }
    }

    pub fn get_hashes(&self, Range { start, end }: Range<usize>) -> Cow<'_, [TransactionHash]> {
        let count = self.imported_count;
        let imported = &self.get_imported_hashes()[start.min(count)..end.min(count)];
        concatenate_hashes(imported, &self.appended[start.saturating_sub(count)..end.saturating_sub(count)])
    }

    #[inline]
    pub fn append_hashes(&mut self, hashes: &[TransactionHash]) {
        let first_index = self.appended.len();
        self.appended.set_len(first_index + hashes.len());
        self.appended[first_index..].copy_from_slice(hashes);
    }

    /// `hash_count` must include the imported hashes.
    pub fn truncate_hashes(&mut self, hash_count: usize) {
        self.appended.set_len(hash_count - self.imported_count);
    }
}

/// Copies only if both parts are non-empty.
pub fn concatenate_hashes<'a>(head: &'a [TransactionHash], tail: &'a [TransactionHash]) -> Cow<'a, [TransactionHash]> {
    match (head, tail) {
        (hashes, []) | ([], hashes) => hashes.into(),
        _ => [head, tail].concat().into(),
    }
}
