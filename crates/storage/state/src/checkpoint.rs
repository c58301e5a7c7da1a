//! The state of one height in mapped, immutable files: one whole E18 file, or the pieces that a manifest lists.
//! It is verified against the certified root when it is opened, and by checksums on every read.

use std::collections::HashSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use qledger_types::merkle::{self, GROUP_SIZE};
use qledger_types::{Account, Hash, Height, IdHash, Record, Records, Second, TransactionHash};
use zerocopy::{FromZeros, IntoBytes};

use crate::export::ImportFile;
use crate::layout::{ACCOUNT_LEAF_BYTES, ChunkKind, ChunkRange};
use crate::manifest_file::{ManifestFile, is_manifest};
use crate::piece::{self, KEY_BYTES, MappedFile, Piece, PieceKind, RECORD_BYTES, VALUE_BYTES};
use crate::shard::{SHARD_ACCOUNTS, SHARD_DEPTH};
use crate::workers::Workers;
use crate::{Layout, Manifest, RepairHandler, RepairRequest, StateError, StateSummary};

/// A failing disk can damage a piece again between its repair and the next read.
const MAX_REPAIR_COUNT: usize = 8;

/// A shard's accounts as of its last rewrite. The state's overlay holds every later change.
#[derive(Clone, Default)]
pub(crate) struct ShardBase {
    /// Whole records, or only their keys.
    records: Option<Piece>,
    values: Option<Piece>,
    /// The CRC-32 of each leaf's bytes, computed from a verified copy.
    leaf_checksums: Arc<[u32]>,
}

impl ShardBase {
    /// `bytes` is the verified base of `pieces`.
    pub fn new(pieces: &[Piece], bytes: &[u8]) -> Result<Self, String> {
        let (base, record_count) = (piece::split_pieces(pieces).0, bytes.len() / RECORD_BYTES);
        let is_complete = |piece: &Piece| piece.length as usize == record_count * get_stride(piece);
        let has_valid_kinds = matches!(
            Vec::from_iter(base.iter().map(|piece| piece.kind))[..],
            [] | [PieceKind::Bytes] | [PieceKind::Bytes | PieceKind::Keys, PieceKind::Values]
        );
        if !has_valid_kinds || !base.iter().all(is_complete) {
            return Err("a shard's base is not one piece of records or keys, and at most one of values".into());
        }
        let leaf_checksums = bytes.chunks(ACCOUNT_LEAF_BYTES).map(crc32fast::hash).collect();
        Ok(Self { records: base.first().cloned(), values: base.get(1).cloned(), leaf_checksums })
    }
}

/// The bytes for each account in a piece of a shard's base.
fn get_stride(piece: &Piece) -> usize {
    piece.kind.get_record_bytes().unwrap_or(RECORD_BYTES)
}

/// The bytes of a leaf in the file of `piece`, which is in the base of the leaf's shard.
fn locate_group(piece: &Piece, leaf_index: usize) -> Range<usize> {
    let locate_record = |index: usize| piece.offset + (piece.length as usize).min(index * get_stride(piece));
    let first_index = leaf_index * GROUP_SIZE % SHARD_ACCOUNTS;
    locate_record(first_index)..locate_record(first_index + GROUP_SIZE)
}

/// A chunk while its checkpoint is being opened.
pub(crate) struct OpenedChunk<'a> {
    pub layout: &'a Layout,
    pub index: usize,
    pub kind: ChunkKind,
    pub bytes: &'a [u8],
    pub leaves: Vec<Hash>,
    /// For each change after the chunk's base: the record's index, and whether its key may have changed.
    pub changes: Vec<(usize, bool)>,
}

pub struct Checkpoint {
    path: PathBuf,
    manifest: Manifest,
    summary: StateSummary,
    pub(crate) chunks: Vec<ChunkRange>,
    /// By chunk.
    pub(crate) pieces: Vec<Vec<Piece>>,
    pub(crate) shard_bases: Vec<ShardBase>,
    pub(crate) import_file: Mutex<Weak<ImportFile>>,
    /// Successors inherit it.
    pub(crate) repair_handler: OnceLock<RepairHandler>,
    is_damaged: AtomicBool,
}

impl Checkpoint {
    /// Maps an E18 file, or a manifest's files, and checks every byte of the state against `state_root`.
    pub fn open(path: &Path, state_root: &Hash, thread_count: usize) -> Result<Self, StateError> {
        let summarize_chunk = |chunk: OpenedChunk| (merkle::compute_root(&chunk.leaves), ());
        Ok(Self::open_with(path, state_root, &Workers::new(thread_count)?, summarize_chunk)?.0)
    }

    /// `summarize_chunk` turns a chunk into its root and a value to keep, which is returned by chunk index.
    pub(crate) fn open_with<T: Send>(
        path: &Path,
        state_root: &Hash,
        workers: &Workers,
        summarize_chunk: impl Fn(OpenedChunk) -> (Hash, T) + Sync,
    ) -> Result<(Self, Vec<T>), StateError> {
        let describe_damage = |reason| StateError::InvalidCheckpoint { path: path.to_owned(), reason };
        let (layout, listed_pieces, whole_file) = if is_manifest(path) {
            let manifest = ManifestFile::read_file(path)?;
            let pieces = manifest.map_pieces(path)?;
            (manifest.layout, pieces, None)
        } else {
            let file = MappedFile::open(path)?;
            (Layout::parse_file(&file.mapping).map_err(describe_damage)?, Vec::new(), Some(file))
        };
        let chunks = layout.list_chunks();
        let load_chunk = |bytes: &mut Vec<u8>, index: usize| {
            let chunk = &chunks[index];
            let pieces = if let Some(file) = whole_file.clone() {
                file.mapping.append_range(chunk.bytes.clone(), bytes);
                let (offset, length, checksum) = (chunk.bytes.start, bytes.len() as u32, crc32fast::hash(bytes));
                vec![Piece { file, kind: PieceKind::Bytes, offset, length, checksum }]
            } else {
                piece::read_base(&listed_pieces[index], bytes)?;
                listed_pieces[index].clone()
            };
            let base = (chunk.kind == ChunkKind::Accounts).then(|| ShardBase::new(&pieces, bytes)).transpose()?;
            let mut changes = Vec::new();
            piece::complete_chunk(&pieces, 0..chunk.bytes.len(), bytes, |change| changes.push(change))?;
            let opened = OpenedChunk {
                layout: &layout,
                index,
                kind: chunk.kind,
                bytes,
                leaves: chunk.hash_leaves(bytes),
                changes,
            };
            Ok((summarize_chunk(opened), (pieces, base)))
        };
        let loaded: Result<_, String> = workers.map_with_buffer(chunks.len(), load_chunk).into_iter().collect();
        let ((chunk_roots, values), (pieces, bases)): ((_, _), (_, Vec<_>)) = loaded.map_err(describe_damage)?;
        let manifest = Manifest { layout, chunk_roots };
        Ok((Self::new(path, manifest, state_root, pieces, bases.into_iter().flatten().collect())?, values))
    }

    pub(crate) fn new(
        path: &Path,
        manifest: Manifest,
        state_root: &Hash,
        pieces: Vec<Vec<Piece>>,
        shard_bases: Vec<ShardBase>,
    ) -> Result<Self, StateError> {
        let (path, chunks) = (path.to_owned(), manifest.layout.list_chunks());
        let summary = (manifest.verify_root(state_root))
            .map_err(|error| StateError::InvalidCheckpoint { path: path.clone(), reason: error.to_string() })?;
        let (import_file, repair_handler, is_damaged) = Default::default();
        let checkpoint =
            Self { path, manifest, summary, chunks, pieces, shard_bases, import_file, repair_handler, is_damaged };
        checkpoint.release_sequential_files();
        Ok(checkpoint)
    }

    /// Only the shards' bases are read at random, so no other file needs to stay in memory.
    fn release_sequential_files(&self) {
        let bases = self.shard_bases.iter().flat_map(|base| [&base.records, &base.values]).flatten();
        let base_files: HashSet<_> = bases.map(|piece| Arc::as_ptr(&piece.file)).collect();
        let files = self.list_mapped_files().filter(|file| !base_files.contains(&Arc::as_ptr(file)));
        files.for_each(|file| file.mapping.release_pages());
    }

    /// The E18 file or the manifest.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_height(&self) -> Height {
        self.summary.height
    }

    pub fn get_state_root(&self) -> Hash {
        self.summary.state_root
    }

    pub fn get_summary(&self) -> StateSummary {
        self.summary
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    fn list_mapped_files(&self) -> impl Iterator<Item = &Arc<MappedFile>> {
        let mut visited = HashSet::new();
        self.pieces.iter().flatten().map(|piece| &piece.file).filter(move |file| visited.insert(Arc::as_ptr(file)))
    }

    /// Every file that the checkpoint needs.
    pub fn list_files(&self) -> impl Iterator<Item = &PathBuf> {
        self.list_mapped_files().map(|file| &file.path).chain(is_manifest(&self.path).then_some(&self.path))
    }

    /// Whether any read has found a change to a file that could not be repaired.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    pub(crate) fn record_damage(&self, reason: String) -> StateError {
        self.is_damaged.store(true, Ordering::Relaxed);
        StateError::InvalidCheckpoint { path: self.path.clone(), reason }
    }

    /// From now on, a read that finds damage calls `handler` and reads again. Only the first call has an effect.
    pub fn set_repair_handler(&self, handler: RepairHandler) {
        _ = self.repair_handler.set(handler);
    }

    /// Repeats a failed `read` after each `repair`.
    fn read_or_repair<T>(
        &self,
        mut read: impl FnMut() -> Result<T, String>,
        repair: impl Fn(&RepairHandler),
    ) -> Result<T, StateError> {
        let mut result = read();
        for _ in 0..MAX_REPAIR_COUNT {
            let Some(handler) = self.repair_handler.get().filter(|_| result.is_err() && !self.is_damaged()) else {
                break;
            };
            repair(handler);
            result = read();
        }
        result.map_err(|reason| self.record_damage(reason))
    }

    /// `read` must verify what it takes from `pieces`.
    pub(crate) fn read_pieces<T>(
        &self,
        pieces: &[Piece],
        read: impl FnMut() -> Result<T, String>,
    ) -> Result<T, StateError> {
        self.read_or_repair(read, |handler| {
            for piece in pieces.iter().filter(|piece| piece.append_to(&mut Vec::new()).is_err()) {
                piece.file.repair_range(piece.locate_bytes(), handler);
            }
        })
    }

    /// Verifies the metadata, and every piece in a selected file. Calls `begin_step` before each piece.
    pub fn verify_files<E: From<StateError>>(
        &self,
        is_selected: impl Fn(&Path) -> bool,
        mut begin_step: impl FnMut() -> Result<(), E>,
    ) -> Result<(), E> {
        let files = self.list_mapped_files().filter(|file| is_selected(&file.path));
        let (files, mut bytes): (HashSet<_>, _) = (files.map(Arc::as_ptr).collect(), Vec::new());
        for piece in self.pieces.iter().flatten().filter(|piece| files.contains(&Arc::as_ptr(&piece.file))) {
            begin_step()?;
            self.read_pieces(std::slice::from_ref(piece), || {
                bytes.clear();
                piece.append_to(&mut bytes)
            })?;
        }
        Ok(self.verify_metadata()?)
    }

    /// Appends the verified chunk at `index` to `output`.
    pub(crate) fn append_chunk(&self, index: usize, output: &mut Vec<u8>) -> Result<(), StateError> {
        let (pieces, length) = (&self.pieces[index], self.chunks[index].bytes.len());
        let start = output.len();
        self.read_pieces(pieces, || {
            output.truncate(start);
            piece::append_base(pieces, output)?;
            piece::complete_chunk(pieces, start..start + length, output, drop)
        })
    }

    /// `None` if the manifest has no chunk at `index`.
    pub fn read_chunk(&self, index: usize) -> Result<Option<Vec<u8>>, StateError> {
        let Some(chunk) = self.chunks.get(index) else { return Ok(None) };
        // Values and changes are staged behind the chunk.
        let mut bytes = Vec::with_capacity(chunk.bytes.len() * 3 / 2);
        self.append_chunk(index, &mut bytes)?;
        Ok(Some(bytes))
    }

    /// The indexes of a list's chunks.
    pub(crate) fn locate_chunks(&self, kind: ChunkKind) -> Range<usize> {
        self.chunks.partition_point(|chunk| chunk.kind < kind)..self.chunks.partition_point(|chunk| chunk.kind <= kind)
    }

    /// All accounts in id order, a shard at a time.
    pub fn read_shards(&self) -> impl Iterator<Item = Result<Records<Account>, StateError>> {
        self.read_records(ChunkKind::Accounts)
    }

    fn read_records<T: Record>(&self, kind: ChunkKind) -> impl Iterator<Item = Result<Records<T>, StateError>> {
        self.locate_chunks(kind).map(|index| {
            Ok(Records::from_bytes(self.read_chunk(index)?.unwrap_or_default()).expect("a chunk holds whole records"))
        })
    }

    /// A bucket of the replay window. Empty if it did not exist at this height.
    pub fn read_bucket(&self, expiry: Height) -> Result<Vec<TransactionHash>, StateError> {
        self.read_hashes(ChunkKind::ReplayBucket(expiry))
    }

    /// A bucket of a state of version 4. Empty if it did not exist at this height.
    pub fn read_order_bucket(&self, second: Second) -> Result<Vec<IdHash>, StateError> {
        self.read_hashes(ChunkKind::OrderBucket(second))
    }

    fn read_hashes<H: Record>(&self, kind: ChunkKind) -> Result<Vec<H>, StateError> {
        let mut hashes = Vec::new();
        for chunk in self.read_records::<H>(kind) {
            hashes.extend_from_slice(&chunk?);
        }
        Ok(hashes)
    }

    /// The accounts of a leaf in its shard's base. Those that the base lacks are zero.
    pub(crate) fn read_group(&self, leaf_index: usize) -> Result<[Account; GROUP_SIZE], StateError> {
        self.read_verified_group(leaf_index).or_else(|_| {
            self.read_pieces(&self.pieces[leaf_index >> SHARD_DEPTH], || self.read_verified_group(leaf_index))
        })
    }

    #[inline]
    fn read_verified_group(&self, leaf_index: usize) -> Result<[Account; GROUP_SIZE], String> {
        let (group, length) = self.copy_group(leaf_index);
        if length > 0 && self.get_group_checksum(leaf_index) != Some(&crc32fast::hash(&group.as_bytes()[..length])) {
            return Err(format!("account leaf {leaf_index} changed after it was verified"));
        }
        Ok(group)
    }

    /// Like [`Self::read_group`], for a caller that checks the result against a certified root.
    pub(crate) fn read_unverified_group(&self, leaf_index: usize) -> [Account; GROUP_SIZE] {
        self.copy_group(leaf_index).0
    }

    /// Also returns how many of the group's bytes the base holds.
    #[inline]
    fn copy_group(&self, leaf_index: usize) -> ([Account; GROUP_SIZE], usize) {
        let mut group = <[Account; GROUP_SIZE]>::new_zeroed();
        let Some(ShardBase { records: Some(records), values, .. }) = self.shard_bases.get(leaf_index >> SHARD_DEPTH)
        else {
            return (group, 0);
        };
        let range = locate_group(records, leaf_index);
        let length = if records.kind == PieceKind::Keys {
            let mut keys = [0; GROUP_SIZE * KEY_BYTES];
            records.file.mapping.copy_bytes(range.start, &mut keys[..range.len()]);
            piece::apply_keys(group.as_mut_bytes(), &keys);
            range.len() / KEY_BYTES * RECORD_BYTES
        } else {
            records.file.mapping.copy_bytes(range.start, &mut group.as_mut_bytes()[..range.len()]);
            range.len()
        };
        if let Some(values) = values {
            let (range, mut bytes) = (locate_group(values, leaf_index), [0; GROUP_SIZE * VALUE_BYTES]);
            values.file.mapping.copy_bytes(range.start, &mut bytes[..range.len()]);
            piece::apply_values(group.as_mut_bytes(), &bytes);
        }
        (group, length)
    }

    pub(crate) fn prefetch_group(&self, leaf_index: usize) {
        let Some(base) = self.shard_bases.get(leaf_index >> SHARD_DEPTH) else { return };
        for piece in [&base.records, &base.values].into_iter().flatten() {
            piece.file.mapping.prefetch_range(locate_group(piece, leaf_index));
        }
    }

    pub(crate) fn get_group_checksum(&self, leaf_index: usize) -> Option<&u32> {
        self.shard_bases.get(leaf_index >> SHARD_DEPTH)?.leaf_checksums.get(leaf_index % (1 << SHARD_DEPTH))
    }

    /// Verifies what no chunk covers: the headers or the manifest, and that each path still names the mapped file.
    pub fn verify_metadata(&self) -> Result<(), StateError> {
        for file in self.list_mapped_files() {
            let describe_change =
                || format!("{} was deleted, replaced or resized after it was verified", file.path.display());
            let check_link = || file.is_linked().then_some(()).ok_or_else(describe_change);
            self.read_or_repair(check_link, |handler| file.repair_range(0..usize::MAX, handler))?;
        }
        let check_layout = |is_equal: bool| {
            is_equal.then_some(()).ok_or_else(|| String::from("a header or the manifest changed after it was verified"))
        };
        if !is_manifest(&self.path) {
            let file = &self.pieces[0][0].file;
            let read_headers = || check_layout(Layout::parse_file(&file.mapping).as_ref() == Ok(&self.manifest.layout));
            return self.read_or_repair(read_headers, |handler| file.repair_range(0..usize::MAX, handler));
        }
        let read_manifest = || match ManifestFile::read_file(&self.path) {
            Err(error) if !error.is_damage() => Ok(Err(error)),
            result => check_layout(result.is_ok_and(|stored| stored.layout == self.manifest.layout)).map(Ok),
        };
        self.read_or_repair(read_manifest, |handler| {
            handler(RepairRequest { path: &self.path, range: 0..usize::MAX, unlinked_content: None });
        })?
    }
}

impl std::fmt::Debug for Checkpoint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "checkpoint {} at height {}", self.path.display(), self.get_height())
    }
}
