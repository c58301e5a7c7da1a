//! The checkpoint file format (E18, V24, V49), and its division into chunks.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::merkle::{self, BUCKET_GROUP_SIZE, GROUP_SIZE};
use qledger_types::{
    Account, Hash, HashTag, Height, Hold, IdHash, LIFETIME_LIMIT, MAX_HOLDS, MAX_LIFETIME, Second, TransactionHash,
    WindowKey,
};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::mapping::Mapping;
use crate::shard::SHARD_ACCOUNTS;
use crate::window::get_first_kept_second;

pub(crate) const HEADER_BYTES: usize = 4096;
pub(crate) const MAX_ACCOUNTS: u64 = u32::MAX as u64;
/// A complete subtree of a bucket.
pub(crate) const CHUNK_HASHES: usize = 65_536;
/// One shard of accounts, which is a complete subtree, or `CHUNK_HASHES` hashes of 24 bytes.
pub const MAX_CHUNK_BYTES: usize = SHARD_ACCOUNTS * size_of::<Account>();
pub(crate) const ACCOUNT_LEAF_BYTES: usize = GROUP_SIZE * size_of::<Account>();
const BUCKET_HEADER_BYTES: usize = 16;
/// Above anything that `LIFETIME_LIMIT` full blocks can add, and small enough that no offset overflows.
const MAX_BUCKET_HASHES: u64 = 1 << 40;
const MAGIC: [u8; 8] = *b"QLEDGERC";
const PARTIAL_MAGIC: [u8; 8] = *b"QLEDGERP";

const _: () = assert!(CHUNK_HASHES * size_of::<TransactionHash>() == MAX_CHUNK_BYTES);

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct FileHeader {
    magic: [u8; 8],
    version: U32,
    bucket_count: U32,
    height: U64,
    account_count: U64,
    /// Zero except in version 2.
    payment_bucket_count: U32,
    /// These three are zero in version 1.
    slot_count: U32,
    supply: U64,
    window_floor: U64,
    /// Zero before version 4.
    seal_cursor: WindowKey,
    padding: [u8; HEADER_BYTES - 80],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketSize {
    /// For a payment bucket, the height that filled it. In version 4, the second.
    pub expiry: Height,
    pub hash_count: u64,
}

/// The keys must ascend strictly, from `first_key` to at most `last_key`.
fn check_buckets(buckets: &[BucketSize], mut first_key: u64, last_key: u64) -> Result<(), String> {
    for bucket in buckets {
        let keys = first_key..=last_key;
        if !keys.contains(&bucket.expiry) {
            return Err(format!("a bucket's key is {}, expected {keys:?}", bucket.expiry));
        }
        bucket.check_hash_count()?;
        first_key = bucket.expiry + 1;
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
        (self.hash_count as usize).div_ceil(CHUNK_HASHES)
    }
}

/// The counts that determine where everything lies in a checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Layout {
    pub height: Height,
    pub account_count: u64,
    /// The replay window, which version 4 lacks.
    pub buckets: Vec<BucketSize>,
    /// `None` in a state of version 1.
    #[borsh(serialize_with = "write_extension", deserialize_with = "read_extension")]
    pub extension: Option<LayoutExtension>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LayoutExtension {
    pub supply: u64,
    /// `payments_after` in version 2, and `floor_ms` in version 4.
    pub window_floor: u64,
    /// The payment window in version 2, and the only window in version 4.
    pub payment_buckets: Vec<BucketSize>,
    pub slot_count: u64,
    /// Present exactly in version 4.
    #[borsh(skip)]
    pub seal_cursor: Option<WindowKey>,
}

/// The tags 0 and 1 are those of an `Option`. Tag 2 adds the cursor.
fn write_extension(extension: &Option<LayoutExtension>, writer: &mut impl io::Write) -> io::Result<()> {
    match extension {
        Some(extension @ LayoutExtension { seal_cursor: Some(cursor), .. }) => {
            (2u8, extension, cursor).serialize(writer)
        }
        _ => extension.serialize(writer),
    }
}

fn read_extension(reader: &mut impl io::Read) -> io::Result<Option<LayoutExtension>> {
    match u8::deserialize_reader(reader)? {
        0 => Ok(None),
        1 => LayoutExtension::deserialize_reader(reader).map(Some),
        2 => {
            let (extension, cursor) = BorshDeserialize::deserialize_reader(reader)?;
            Ok(Some(LayoutExtension { seal_cursor: Some(cursor), ..extension }))
        }
        tag => Err(io::Error::other(format!("the layout's version tag is {tag}, expected 0 to 2"))),
    }
}

/// The list that a chunk belongs to, in the order of the file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ChunkKind {
    Accounts,
    ReplayBucket(Height),
    PaymentBucket(Height),
    OrderBucket(Second),
    Holds,
}

impl ChunkKind {
    pub fn is_bucket(self) -> bool {
        matches!(self, Self::ReplayBucket(_) | Self::PaymentBucket(_) | Self::OrderBucket(_))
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
            window_floor: header.window_floor.get(),
            payment_buckets: Vec::new(),
            slot_count: header.slot_count.get().into(),
            seal_cursor: None,
        };
        let (mut replay_bucket_count, mut payment_bucket_count) = (header.bucket_count, header.payment_bucket_count);
        let has_cursor = header.seal_cursor != WindowKey::ZERO;
        let extension = match header.version.get() {
            1 if extension == LayoutExtension::default() && payment_bucket_count == 0 && !has_cursor => None,
            2 if !has_cursor => Some(extension),
            4 if payment_bucket_count == 0 => {
                std::mem::swap(&mut replay_bucket_count, &mut payment_bucket_count);
                Some(LayoutExtension { seal_cursor: Some(header.seal_cursor), ..extension })
            }
            1 | 2 | 4 => return Err("the header's padding is wrong".into()),
            version => return Err(format!("the format version is {version}, expected 1, 2 or 4")),
        };
        let mut layout = Self {
            height: header.height.get(),
            account_count: header.account_count.get(),
            buckets: Vec::new(),
            extension,
        };
        layout.check_limits()?;
        let (mut offset, hash_bytes) = (layout.locate_accounts().end, layout.get_hash_bytes());
        let mut read_buckets = |bucket_count: U32| {
            let read_bucket = |_| {
                let [expiry, hash_count]: [U64; 2] = read_value(file, offset)?;
                let bucket = BucketSize { expiry: expiry.get(), hash_count: hash_count.get() };
                bucket.check_hash_count()?;
                offset += BUCKET_HEADER_BYTES + bucket.hash_count as usize * hash_bytes;
                Ok(bucket)
            };
            (0..bucket_count.get()).map(read_bucket).collect::<Result<Vec<_>, String>>()
        };
        layout.buckets = read_buckets(replay_bucket_count)?;
        if let Some(extension) = &mut layout.extension {
            extension.payment_buckets = read_buckets(payment_bucket_count)?;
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
            return check_buckets(&self.buckets, self.height + 1, self.height + MAX_LIFETIME);
        };
        if extension.slot_count > MAX_HOLDS {
            return Err(format!("slot_count is {}, expected at most {MAX_HOLDS}", extension.slot_count));
        }
        if let Some(cursor) = &extension.seal_cursor {
            if !self.buckets.is_empty() {
                return Err("a state of version 4 has a replay window".into());
            }
            let first_second = get_first_kept_second(extension.window_floor, cursor);
            return check_buckets(&extension.payment_buckets, first_second, u64::MAX / 1000);
        }
        if extension.window_floor > self.height {
            return Err(format!("payments_after is {}, expected at most {}", extension.window_floor, self.height));
        }
        check_buckets(&self.buckets, self.height + 1, self.height + LIFETIME_LIMIT)?;
        check_buckets(&extension.payment_buckets, extension.window_floor + 1, self.height)
    }

    /// `None` before version 4.
    pub fn get_seal_cursor(&self) -> Option<WindowKey> {
        self.extension.as_ref()?.seal_cursor
    }

    /// As [`crate::CertifiedState::count_largest_bucket`].
    pub fn count_largest_bucket(&self) -> u64 {
        let counts = self.get_payment_buckets().iter().map(|bucket| bucket.hash_count);
        if self.get_seal_cursor().is_some() { counts.max().unwrap_or(0) } else { counts.sum() }
    }

    fn get_hash_bytes(&self) -> usize {
        if self.get_seal_cursor().is_some() { size_of::<IdHash>() } else { size_of::<TransactionHash>() }
    }

    pub fn get_payment_buckets(&self) -> &[BucketSize] {
        self.extension.as_ref().map_or(&[], |extension| &extension.payment_buckets)
    }

    pub(crate) fn get_slot_count(&self) -> u64 {
        self.extension.as_ref().map_or(0, |extension| extension.slot_count)
    }

    pub(crate) fn encode_header(&self) -> Vec<u8> {
        self.build_header().as_bytes().to_vec()
    }

    /// X13.
    pub(crate) fn encode_partial_header(&self, supply: u64) -> Vec<u8> {
        FileHeader { magic: PARTIAL_MAGIC, supply: supply.into(), ..self.build_header() }.as_bytes().to_vec()
    }

    fn build_header(&self) -> FileHeader {
        let extension = self.extension.as_ref();
        let [replay_count, payment_count] =
            [self.buckets.len(), self.get_payment_buckets().len()].map(|count| count as u32);
        let (version, bucket_count, payment_bucket_count) = match (extension, self.get_seal_cursor()) {
            (None, _) => (1, replay_count, 0),
            (Some(_), None) => (2, replay_count, payment_count),
            (Some(_), Some(_)) => (4, payment_count, 0),
        };
        FileHeader {
            magic: MAGIC,
            version: U32::new(version),
            bucket_count: bucket_count.into(),
            height: self.height.into(),
            account_count: self.account_count.into(),
            payment_bucket_count: payment_bucket_count.into(),
            slot_count: (self.get_slot_count() as u32).into(),
            supply: extension.map_or(0, |extension| extension.supply).into(),
            window_floor: extension.map_or(0, |extension| extension.window_floor).into(),
            seal_cursor: self.get_seal_cursor().unwrap_or(WindowKey::ZERO),
            padding: [0; _],
        }
    }

    pub(crate) fn locate_accounts(&self) -> Range<usize> {
        HEADER_BYTES..HEADER_BYTES + self.account_count as usize * size_of::<Account>()
    }

    /// Each bucket of both windows with the byte range of its hashes. Its header precedes that range.
    pub(crate) fn locate_buckets(&self) -> impl Iterator<Item = (&BucketSize, Range<usize>)> {
        self.buckets.iter().chain(self.get_payment_buckets()).scan(self.locate_accounts().end, |end, bucket| {
            let start = *end + BUCKET_HEADER_BYTES;
            *end = start + bucket.hash_count as usize * self.get_hash_bytes();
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
        let accounts = (ChunkKind::Accounts, self.locate_accounts(), ACCOUNT_LEAF_BYTES, MAX_CHUNK_BYTES);
        let buckets = self.locate_buckets().map(|(&BucketSize { expiry: key, .. }, range)| {
            let kind = match self.get_seal_cursor() {
                Some(_) => ChunkKind::OrderBucket(key),
                None if key > self.height => ChunkKind::ReplayBucket(key),
                None => ChunkKind::PaymentBucket(key),
            };
            (kind, range, BUCKET_GROUP_SIZE * self.get_hash_bytes(), CHUNK_HASHES * self.get_hash_bytes())
        });
        let holds = (ChunkKind::Holds, self.locate_holds(), GROUP_SIZE * size_of::<Hold>(), MAX_CHUNK_BYTES);
        let split_list = |(kind, list, leaf_bytes, chunk_bytes): (ChunkKind, Range<usize>, usize, usize)| {
            let end = list.end;
            list.step_by(chunk_bytes).map(move |start| ChunkRange {
                kind,
                bytes: start..end.min(start + chunk_bytes),
                leaf_bytes,
            })
        };
        [accounts].into_iter().chain(buckets).chain([holds]).flat_map(split_list).collect()
    }
}
