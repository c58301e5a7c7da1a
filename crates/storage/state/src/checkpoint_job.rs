//! Writes a frozen height as a checkpoint while later blocks are applied. The new checkpoint shares the previous one's
//! pieces, and adds the new window entries, the changed records, and a few rewritten shards.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use qledger_types::{Hash, Height, merkle};
use zerocopy::transmute_ref;

use crate::block_changes::{BlockChanges, merge_changes};
use crate::checkpoint::ShardBase;
use crate::delta::get_id;
use crate::holds::get_slot_index;
use crate::layout::{ChunkKind, ChunkRange};
use crate::manifest_file::{ManifestFile, STORED_PIECE_BYTES};
use crate::part_name::{get_group_path, list_group_paths};
use crate::part_writer::{PartWriter, PieceList};
use crate::piece::{self, KEY_BYTES, MappedFile, Piece, PieceKind, RECORD_BYTES};
use crate::shard::SHARD_ACCOUNTS;
use crate::state::Shared;
use crate::window::FrozenBucket;
use crate::windows::FrozenWindows;
use crate::{Checkpoint, HoldTable, Manifest, Pacing, StateError, StateSummary};

/// Bytes of shards that are rewritten for each byte of changes. A higher ratio writes more, and leaves fewer changes in
/// memory and for a restart to merge (`journal/incremental-checkpoints.md`).
const REWRITE_RATIO: usize = 2;

/// The content of new pieces of changes, by chunk index.
type EncodedChanges = BTreeMap<usize, Vec<u8>>;

/// Dropping a job cancels it. The next job then includes its changes.
pub struct CheckpointJob {
    shared: Arc<Shared>,
    summary: StateSummary,
    previous: Arc<Checkpoint>,
    blocks: Vec<Arc<BlockChanges>>,
    shard_roots: Vec<Hash>,
    windows: FrozenWindows,
    holds: HoldTable,
}

impl CheckpointJob {
    pub(crate) fn new(shared: &Arc<Shared>) -> Result<Self, StateError> {
        if shared.has_checkpoint_job.swap(true, Ordering::AcqRel) {
            return Err(StateError::CheckpointInProgress);
        }
        let windows = shared.windows.lock();
        let head = shared.head.read();
        Ok(Self {
            shared: Arc::clone(shared),
            summary: head.summary,
            previous: Arc::clone(&head.checkpoint),
            blocks: shared.list_block_changes(),
            shard_roots: head.top_levels[0].clone(),
            windows: windows.freeze_buckets(),
            holds: head.holds.clone(),
        })
    }

    pub fn get_height(&self) -> Height {
        self.summary.height
    }

    /// Writes the checkpoint, and makes it the state's base. Blocks until that is done or cancelled. `manifest_path`
    /// must have the extension [`crate::MANIFEST_EXTENSION`], and be in the directory of the previous checkpoint.
    pub fn write_checkpoint(self, manifest_path: &Path, pacing: &Pacing) -> Result<Arc<Checkpoint>, StateError> {
        assert_eq!(manifest_path.parent(), self.previous.get_path().parent(), "checkpoints share one directory");
        let (checkpoint, rewritten_indexes) = self.write_files(manifest_path, pacing)?;
        let checkpoint = Arc::new(checkpoint);
        // The overlay covers every change after either base, so readers see the same values before and after each
        // step. The job holds the last references, so nothing large is freed under a lock.
        let mut windows = self.shared.windows.lock();
        self.shared.head.write().checkpoint = Arc::clone(&checkpoint);
        windows.release_segments(&self.windows);
        self.shared.block_changes.lock().iter_mut().for_each(|blocks| drop(blocks.drain(..self.blocks.len())));
        drop(windows);
        let shards = Arc::clone(&self.shared.head.read().shards);
        for index in rewritten_indexes.range(..self.shard_roots.len()) {
            shards[*index].write().trim_overlay(*index, &checkpoint)?;
        }
        Ok(checkpoint)
    }

    fn build_manifest(&self) -> Manifest {
        let mut chunk_roots = self.shard_roots.clone();
        chunk_roots.extend(self.windows.list_buckets().flat_map(FrozenBucket::list_chunk_roots));
        chunk_roots.extend(self.holds.list_chunk_roots());
        Manifest { layout: self.windows.build_layout(&self.summary, self.holds.get_slot_count()), chunk_roots }
    }

    /// Also returns the indexes of the rewritten chunks.
    fn write_files(&self, path: &Path, pacing: &Pacing) -> Result<(Checkpoint, BTreeSet<usize>), StateError> {
        let manifest = self.build_manifest();
        let chunks = manifest.layout.list_chunks();
        let mut pieces = self.inherit_pieces(&chunks);
        let mut shard_bases = self.previous.shard_bases.clone();
        shard_bases.resize_with(self.shard_roots.len(), ShardBase::default);

        let mut changes = self.encode_changes(chunks.partition_point(|chunk| chunk.kind < ChunkKind::Holds));
        let change_bytes: usize = changes.values().map(Vec::len).sum();
        // Each manifest lists the old pieces again. Counting that keeps them few on a nearly idle ledger.
        let piece_count: usize = pieces.iter().map(|pieces| piece::split_pieces(pieces).1.len()).sum();
        let rewrite_budget = REWRITE_RATIO * (change_bytes + piece_count * STORED_PIECE_BYTES);
        let window_bytes: usize = self.list_new_hashes().map(<[u8]>::len).sum();
        let mut writer = PartWriter::new(path, pacing, window_bytes + change_bytes + rewrite_budget);

        self.write_hashes(&mut writer, &chunks, &mut pieces)?;
        let rewritten_indexes =
            self.rewrite_chunks(&mut writer, &manifest, &mut pieces, &mut changes, rewrite_budget)?;
        let mut bytes = Vec::new();
        for index in rewritten_indexes.range(..shard_bases.len()) {
            // Also maps the new pages, so that no commit has to.
            let pieces = &pieces[*index];
            shard_bases[*index] = self.previous.read_pieces(pieces, || {
                piece::read_base(pieces, &mut bytes).and_then(|()| ShardBase::new(pieces, &bytes))
            })?;
        }
        let contents: Vec<_> = changes.values().map(|bytes| vec![bytes.as_slice()]).collect();
        for (index, piece) in changes.keys().zip(writer.write_pieces(PieceKind::Changes, &contents)?) {
            pieces[*index].push(piece);
        }

        let manifest_bytes = ManifestFile::new(&manifest.layout, &pieces).encode_file();
        let checkpoint = Checkpoint::new(path, manifest, &self.summary.state_root, pieces, shard_bases)?;
        if let Some(handler) = self.previous.repair_handler.get() {
            checkpoint.set_repair_handler(Arc::clone(handler));
        }
        writer.publish_manifest(&manifest_bytes).map_err(StateError::wrap_io(path))?;
        Ok((checkpoint, rewritten_indexes))
    }

    /// The previous checkpoint's pieces of each of `chunks`.
    fn inherit_pieces(&self, chunks: &[ChunkRange]) -> Vec<Vec<Piece>> {
        let inherit_list = |list: &[ChunkRange]| {
            let previous = &self.previous.pieces[self.previous.locate_chunks(list[0].kind)];
            (0..list.len()).map(|index| previous.get(index).cloned().unwrap_or_default())
        };
        chunks.chunk_by(|left, right| left.kind == right.kind).flat_map(inherit_list).collect()
    }

    fn encode_changes(&self, first_hold_chunk: usize) -> EncodedChanges {
        let mut encoded = EncodedChanges::new();
        let mut append_change = |first_chunk: usize, index: usize, record: &piece::RecordBytes, is_whole: bool| {
            let output = encoded.entry(first_chunk + index / SHARD_ACCOUNTS).or_default();
            piece::append_change(output, index % SHARD_ACCOUNTS, record, is_whole);
        };
        let rekeyed_ids: BTreeSet<_> = self.blocks.iter().flat_map(|block| block.rekeyed_ids.iter().copied()).collect();
        merge_changes(
            &self.blocks,
            |block| &block.accounts,
            get_id,
            |id, change| {
                append_change(0, id, transmute_ref!(&change.account), rekeyed_ids.contains(&(id as u32)));
            },
        );
        merge_changes(
            &self.blocks,
            |block| &block.holds,
            get_slot_index,
            |index, change| {
                append_change(first_hold_chunk, index, transmute_ref!(&change.hold), true);
            },
        );
        encoded
    }

    /// The window entries that the previous checkpoint lacks, in the order of the chunks.
    fn list_new_hashes(&self) -> impl Iterator<Item = &[u8]> {
        self.windows.list_buckets().flat_map(|bucket| &bucket.segments).map(|segment| &**segment)
    }

    /// Completes each bucket's chunks with one piece.
    fn write_hashes(
        &self,
        writer: &mut PartWriter,
        chunks: &[ChunkRange],
        pieces: &mut [Vec<Piece>],
    ) -> Result<(), StateError> {
        let (mut segments, mut segment) = (self.list_new_hashes(), &[][..]);
        let (mut indexes, mut contents) = (Vec::new(), Vec::new());
        for (index, chunk) in chunks.iter().enumerate().filter(|(_, chunk)| chunk.kind.is_bucket()) {
            let stored_bytes: usize = pieces[index].iter().map(|piece| piece.length as usize).sum();
            let (mut missing_bytes, mut slices) = (chunk.bytes.len() - stored_bytes, Vec::new());
            while missing_bytes > 0 {
                if segment.is_empty() {
                    segment = segments.next().expect("the segments hold what the previous checkpoint lacks");
                }
                let slice;
                (slice, segment) = segment.split_at(missing_bytes.min(segment.len()));
                missing_bytes -= slice.len();
                slices.push(slice);
            }
            if !slices.is_empty() {
                indexes.push(index);
                contents.push(slices);
            }
        }
        for (index, piece) in indexes.into_iter().zip(writer.write_pieces(PieceKind::Bytes, &contents)?) {
            pieces[index].push(piece);
        }
        Ok(())
    }

    /// Gives chunks a new base until `budget` bytes are written, and removes their `changes`. Keeps the keys of a chunk
    /// if it can. Returns the chunks' indexes.
    fn rewrite_chunks(
        &self,
        writer: &mut PartWriter,
        manifest: &Manifest,
        pieces: &mut [Vec<Piece>],
        changes: &mut EncodedChanges,
        mut budget: usize,
    ) -> Result<BTreeSet<usize>, StateError> {
        let (chunks, sparse_files) = (manifest.layout.list_chunks(), find_sparse_files(pieces));
        let is_sparse = |piece: &Piece| sparse_files.contains(&Arc::as_ptr(&piece.file));
        let sparse_indexes = (0..pieces.len()).filter(|index| pieces[*index].iter().take(2).any(is_sparse));
        let mut lists =
            [PieceKind::Keys, PieceKind::Values].map(|kind| (kind, PieceList::new(kind, budget), Vec::new()));
        let mut rewritten_indexes = BTreeSet::new();
        for index in Vec::from_iter(sparse_indexes.chain(order_by_oldest_change(pieces))) {
            if budget == 0 {
                break;
            } else if !rewritten_indexes.insert(index) {
                continue;
            }
            let (pieces, new_changes) = (&mut pieces[index], changes.remove(&index).unwrap_or_default());
            let (bytes, has_same_keys) =
                self.merge_chunk(&chunks[index], &manifest.chunk_roots[index], pieces, &new_changes)?;
            pieces.truncate(usize::from(has_same_keys && !is_sparse(&pieces[0])));
            for (kind, list, indexes) in &mut lists[pieces.len()..] {
                let content = piece::extract_piece(*kind, &bytes);
                writer.append_piece(list, &[&content])?;
                budget = budget.saturating_sub(content.len());
                indexes.push(index);
            }
        }
        for (_, list, indexes) in lists {
            indexes.into_iter().zip(writer.finish_pieces(list)?).for_each(|(index, piece)| pieces[index].push(piece));
        }
        Ok(rewritten_indexes)
    }

    /// Returns the verified chunk after `pieces` and `new_changes`, and whether it has the keys of its base.
    fn merge_chunk(
        &self,
        chunk: &ChunkRange,
        root: &Hash,
        pieces: &[Piece],
        new_changes: &[u8],
    ) -> Result<(Vec<u8>, bool), StateError> {
        let mut bytes = Vec::with_capacity(2 * chunk.bytes.len());
        let base = self.previous.read_pieces(pieces, || {
            piece::read_base(pieces, &mut bytes)?;
            let base = bytes.clone();
            piece::complete_chunk(pieces, 0..chunk.bytes.len(), &mut bytes, drop).map(|()| base)
        })?;
        piece::apply_changes(&mut bytes, new_changes, drop).expect("the job encoded new_changes");
        let actual = merkle::compute_root(&chunk.hash_leaves(&bytes));
        if actual != *root {
            return Err(self.previous.record_damage(format!("a merged chunk has the root {actual}, expected {root}")));
        }
        let [records, base_records] = [&bytes, &base].map(|bytes| bytes.as_chunks::<RECORD_BYTES>().0);
        let has_same_keys = records.len() == base_records.len()
            && records.iter().zip(base_records).all(|(new, old)| new[..KEY_BYTES] == old[..KEY_BYTES]);
        Ok((bytes, has_same_keys))
    }
}

/// The files of keys and values whose groups are less than half in use. A group is deleted only as a whole, so without
/// a rewrite one unchanged chunk could keep it on the disk for ever.
fn find_sparse_files(pieces: &[Vec<Piece>]) -> HashSet<*const MappedFile> {
    let mut files = HashMap::<_, (&Path, u64)>::new();
    let bases = pieces.iter().flat_map(|pieces| pieces.iter().take(2));
    for piece in bases.filter(|piece| piece.kind.get_record_bytes().is_some()) {
        files.entry(Arc::as_ptr(&piece.file)).or_insert((&piece.file.path, 0)).1 += u64::from(piece.length);
    }
    let mut groups = HashMap::<PathBuf, (Vec<_>, u64)>::new();
    for (file, (path, used_bytes)) in files {
        let group = groups.entry(get_group_path(path)).or_default();
        group.0.push(file);
        group.1 += used_bytes;
    }
    let count_bytes = |path: &Path| -> u64 {
        list_group_paths(path).iter().map_while(|path| path.metadata().ok()).map(|metadata| metadata.len()).sum()
    };
    let sparse_groups = groups.into_iter().filter(|(path, (_, used_bytes))| 2 * used_bytes < count_bytes(path));
    sparse_groups.flat_map(|(_, (files, _))| files).collect()
}

impl Drop for CheckpointJob {
    fn drop(&mut self) {
        self.shared.has_checkpoint_job.store(false, Ordering::Release);
    }
}

/// The indexes of the chunks that have changes. Rewriting them in this order frees the files of changes in turn.
fn order_by_oldest_change(pieces: &[Vec<Piece>]) -> Vec<usize> {
    // A part's name starts with its padded height.
    let get_oldest = |index: usize| Some((piece::split_pieces(&pieces[index]).1.first()?.file.path.as_os_str(), index));
    BTreeSet::from_iter((0..pieces.len()).filter_map(get_oldest)).into_iter().map(|(_, index)| index).collect()
}
