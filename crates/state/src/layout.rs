//! The checkpoint file format (E18, V24), and its division into chunks.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::merkle::{self, BUCKET_GROUP_SIZE, GROUP_SIZE};
use qledger_types::{Account, Hash, HashTag, Height, Hold, LIFETIME_LIMIT, MAX_HOLDS, MAX_LIFETIME, TransactionHash};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::mapping::Mapping;
use crate::shard::SHARD_ACCOUNTS;

pub(crate) const HEADER_BYTES: usize = 4096;
pub(crate) const MAX_ACCOUNTS: u64 = u32::MAX as u64;
/// One shard of accounts, or 65,536 hashes of a bucket. Both are complete subtrees.
pub const MAX_CHUNK_BYTES: usize = SHARD_ACCOUNTS * size_of::<Account>();
pub(crate) const ACCOUNT_LEAF_BYTES: usize = GROUP_SIZE * size_of::<Account>();
const BUCKET_HEADER_BYTES: usize = 16;
/// Above anything that `LIFETIME_LIMIT` full blocks can add, and small enough that no offset overflows.
const MAX_BUCKET_HASHES: u64 = 1 << 40;
const MAGIC: [u8; 8] = *b"QLEDGERC";

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct FileHeader {
    magic: [u8; 8],
    version: U32,
    bucket_count: U32,
    height: U64,
    account_count: U64,
    /// These four are zero in version 1.
    payment_bucket_count: U32,
    slot_count: U32,
    supply: U64,
    payments_after: U64,
    padding: [u8; HEADER_BYTES - 56],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketSize {
    /// For a payment bucket, the height that filled it.
    pub expiry: Height,
    pub hash_count: u64,
}

/// The keys must ascend strictly, from above `previous_key` to at most `last_key`.
fn check_buckets(buckets: &[BucketSize], mut previous_key: Height, last_key: Height) -> Result<(), String> {
    for bucket in buckets {
        let keys = previous_key + 1..=last_key;
        if !keys.contains(&bucket.expiry) {
            return Err(format!("a bucket's expiry is {}, expected {keys:?}", bucket.expiry));
        }
        bucket.check_hash_count()?;
        previous_key = bucket.expiry;
    }
    Ok(())
}

impl BucketSize {
    fn check_hash_count(&self) -> Result<(), String> {
        if !(1..=MAX_BUCKET_HASHES).contains(&self.hash_count) {
            return Err(format!("hash_count is {}, expected 1 to {MAX_BUCKET_HASHES}", self.hash_count));
        }
        Ok(())
    }

    pub(crate) fn encode_header(&self) -> Vec<u8> {
        [self.expiry.to_le_bytes(), self.hash_count.to_le_bytes()].concat()
    }

    pub(crate) fn count_chunks(&self) -> usize {
        self.count_bytes().div_ceil(MAX_CHUNK_BYTES)
    }

    fn count_bytes(&self) -> usize {
        self.hash_count as usize * size_of::<TransactionHash>()
    }
}

/// The counts that determine where everything lies in a checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Layout {
    pub height: Height,
    pub account_count: u64,
    pub buckets: Vec<BucketSize>,
    /// `None` in a state of version 1.
    pub extension: Option<LayoutExtension>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LayoutExtension {
    pub supply: u64,
    pub payments_after: Height,
    pub payment_buckets: Vec<BucketSize>,
    pub slot_count: u64,
}

/// The list that a chunk belongs to, in the order of the file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ChunkKind {
    Accounts,
    ReplayBucket(Height),
    PaymentBucket(Height),
    Holds,
}

impl ChunkKind {
    pub fn is_bucket(self) -> bool {
        matches!(self, Self::ReplayBucket(_) | Self::PaymentBucket(_))
    }
}

pub(crate) struct ChunkRange {
    pub kind: ChunkKind,
    pub bytes: Range<usize>,
    pub leaf_bytes: usize,
}

impl ChunkRange {
    pub fn hash_leaves(&self, chunk: &[u8]) -> Vec<Hash> {
        let mut leaves = Vec::with_capacity(chunk.len().div_ceil(self.leaf_bytes));
        merkle::hash_many(HashTag::Leaf, chunk.chunks(self.leaf_bytes), &mut leaves);
        leaves
    }
}

fn read_value<T: FromBytes + IntoBytes>(file: &Mapping, offset: usize) -> Result<T, String> {
    if offset + size_of::<T>() > file.count_bytes() {
        return Err(format!("the file is truncated at {} bytes", file.count_bytes()));
    }
    let mut value = T::new_zeroed();
    file.copy_bytes(offset, value.as_mut_bytes());
    Ok(value)
}

impl Layout {
    /// Reads the layout of a whole file, and checks every rule of E18.
    pub(crate) fn parse_file(file: &Mapping) -> Result<Self, String> {
        let header: FileHeader = read_value(file, 0)?;
        if header.magic != MAGIC || header.padding.iter().any(|byte| *byte != 0) {
            return Err("the header's magic or padding is wrong".into());
        }
        let extension = LayoutExtension {
            supply: header.supply.get(),
            payments_after: header.payments_after.get(),
            payment_buckets: Vec::new(),
            slot_count: header.slot_count.get().into(),
        };
        let extension = match header.version.get() {
            1 if extension == LayoutExtension::default() && header.payment_bucket_count == 0 => None,
            1 => return Err("the header's padding is wrong".into()),
            2 => Some(extension),
            version => return Err(format!("the format version is {version}, expected 1 or 2")),
        };
        let mut layout = Self {
            height: header.height.get(),
            account_count: header.account_count.get(),
            buckets: Vec::new(),
            extension,
        };
        layout.check_limits()?;
        let mut offset = layout.locate_accounts().end;
        let mut read_buckets = |bucket_count: U32| {
            let read_bucket = |_| {
                let [expiry, hash_count]: [U64; 2] = read_value(file, offset)?;
                let bucket = BucketSize { expiry: expiry.get(), hash_count: hash_count.get() };
                bucket.check_hash_count()?;
                offset += BUCKET_HEADER_BYTES + bucket.count_bytes();
                Ok(bucket)
            };
            (0..bucket_count.get()).map(read_bucket).collect::<Result<Vec<_>, String>>()
        };
        layout.buckets = read_buckets(header.bucket_count)?;
        if let Some(extension) = &mut layout.extension {
            extension.payment_buckets = read_buckets(header.payment_bucket_count)?;
        }
        layout.check_limits()?;
        let offset = layout.count_file_bytes();
        if offset != file.count_bytes() {
            return Err(format!("the file has {} bytes, expected {offset}", file.count_bytes()));
        }
        Ok(layout)
    }

    pub(crate) fn parse_height(header: &[u8]) -> Option<Height> {
        FileHeader::ref_from_bytes(header).ok().filter(|header| header.magic == MAGIC).map(|header| header.height.get())
    }

    /// The other methods require that this check passed.
    pub(crate) fn check_limits(&self) -> Result<(), String> {
        if self.height >= 1 << 63 {
            return Err(format!("height is {}, expected below 2^63", self.height));
        }
        if !(1..=MAX_ACCOUNTS).contains(&self.account_count) {
            return Err(format!("account_count is {}, expected 1 to {MAX_ACCOUNTS}", self.account_count));
        }
        let Some(extension) = &self.extension else {
            return check_buckets(&self.buckets, self.height, self.height + MAX_LIFETIME);
        };
        if extension.payments_after > self.height {
            return Err(format!("payments_after is {}, expected at most {}", extension.payments_after, self.height));
        }
        if extension.slot_count > MAX_HOLDS {
            return Err(format!("slot_count is {}, expected at most {MAX_HOLDS}", extension.slot_count));
        }
        check_buckets(&self.buckets, self.height, self.height + LIFETIME_LIMIT)?;
        check_buckets(&extension.payment_buckets, extension.payments_after, self.height)
    }

    pub fn get_payment_buckets(&self) -> &[BucketSize] {
        self.extension.as_ref().map_or(&[], |extension| &extension.payment_buckets)
    }

    pub(crate) fn get_slot_count(&self) -> u64 {
        self.extension.as_ref().map_or(0, |extension| extension.slot_count)
    }

    pub(crate) fn encode_header(&self) -> Vec<u8> {
        let extension = self.extension.as_ref();
        let header = FileHeader {
            magic: MAGIC,
            version: if extension.is_some() { 2 } else { 1 }.into(),
            bucket_count: (self.buckets.len() as u32).into(),
            height: self.height.into(),
            account_count: self.account_count.into(),
            payment_bucket_count: (self.get_payment_buckets().len() as u32).into(),
            slot_count: (self.get_slot_count() as u32).into(),
            supply: extension.map_or(0, |extension| extension.supply).into(),
            payments_after: extension.map_or(0, |extension| extension.payments_after).into(),
            padding: [0; _],
        };
        header.as_bytes().to_vec()
    }

    pub(crate) fn locate_accounts(&self) -> Range<usize> {
        HEADER_BYTES..HEADER_BYTES + self.account_count as usize * size_of::<Account>()
    }

    /// Each bucket of both windows with the byte range of its hashes. Its header precedes that range.
    pub(crate) fn locate_buckets(&self) -> impl Iterator<Item = (&BucketSize, Range<usize>)> {
        self.buckets.iter().chain(self.get_payment_buckets()).scan(self.locate_accounts().end, |end, bucket| {
            let start = *end + BUCKET_HEADER_BYTES;
            *end = start + bucket.count_bytes();
            Some((bucket, start..*end))
        })
    }

    pub(crate) fn locate_holds(&self) -> Range<usize> {
        let start = self.locate_buckets().last().map_or(self.locate_accounts().end, |(_, range)| range.end);
        start..start + self.get_slot_count() as usize * size_of::<Hold>()
    }

    pub(crate) fn count_file_bytes(&self) -> usize {
        self.locate_holds().end
    }

    pub(crate) fn count_shards(&self) -> usize {
        (self.account_count as usize).div_ceil(SHARD_ACCOUNTS)
    }

    pub(crate) fn count_chunks(&self) -> usize {
        let bucket_chunk_count: usize = self.locate_buckets().map(|(bucket, _)| bucket.count_chunks()).sum();
        self.count_shards() + bucket_chunk_count + self.locate_holds().len().div_ceil(MAX_CHUNK_BYTES)
    }

    /// The bytes that no chunk covers, each with its offset: the file's header, then each bucket's.
    pub(crate) fn list_headers(&self) -> impl Iterator<Item = (usize, Vec<u8>)> {
        let buckets =
            self.locate_buckets().map(|(bucket, hashes)| (hashes.start - BUCKET_HEADER_BYTES, bucket.encode_header()));
        [(0, self.encode_header())].into_iter().chain(buckets)
    }

    pub(crate) fn write_headers(&self, file: &File) -> std::io::Result<()> {
        self.list_headers().try_for_each(|(offset, bytes)| file.write_all_at(&bytes, offset as u64))
    }

    /// The account chunks, then each bucket's, then the hold table's.
    pub(crate) fn list_chunks(&self) -> Vec<ChunkRange> {
        let accounts = (ChunkKind::Accounts, self.locate_accounts(), ACCOUNT_LEAF_BYTES);
        let buckets = self.locate_buckets().map(|(&BucketSize { expiry: key, .. }, range)| {
            let kind = if key > self.height { ChunkKind::ReplayBucket(key) } else { ChunkKind::PaymentBucket(key) };
            (kind, range, BUCKET_GROUP_SIZE * size_of::<TransactionHash>())
        });
        let holds = (ChunkKind::Holds, self.locate_holds(), GROUP_SIZE * size_of::<Hold>());
        let split_list = |(kind, list, leaf_bytes): (ChunkKind, Range<usize>, usize)| {
            let end = list.end;
            list.step_by(MAX_CHUNK_BYTES).map(move |start| ChunkRange {
                kind,
                bytes: start..end.min(start + MAX_CHUNK_BYTES),
                leaf_bytes,
            })
        };
        [accounts].into_iter().chain(buckets).chain([holds]).flat_map(split_list).collect()
    }
}
