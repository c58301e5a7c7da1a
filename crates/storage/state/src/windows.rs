//! The windows of a state of any version, and what a block's outputs do to them (E17, V23, V35, V48).

use qledger_types::{
    Hash, Height, IdHash, LIFETIME_LIMIT, MAX_LIFETIME, Outputs, Receipt, Seal, TransactionHash, TransactionId,
    WindowBounds, WindowChanges, WindowKey, WriteSet, merkle,
};
use zerocopy::FromBytes;

use crate::checkpoint::OpenedChunk;
use crate::layout::ChunkKind;
use crate::seal_check::{Tally, UnsealedKeys};
use crate::window::{
    Additions, ChunkAccumulator, FrozenBucket, Window, WindowKind, WindowUpdate, get_first_kept_second,
};
use crate::{Checkpoint, Layout, LayoutExtension, StateError, StateSummary};

/// A state of version 4 has only `orders`, and an earlier one only `replay` and `payments`.
pub(crate) struct Windows {
    replay: Window<TransactionHash>,
    payments: Window<TransactionHash>,
    pub orders: Window<IdHash>,
    pub unsealed: UnsealedKeys,
}

/// What a state keeps of one chunk of a bucket.
pub(crate) enum BucketChunk {
    Expiring(ChunkAccumulator<TransactionHash>),
    Orders(ChunkAccumulator<IdHash>, (u64, Tally)),
}

impl BucketChunk {
    /// Also returns the chunk's root.
    pub fn load(OpenedChunk { kind, bytes, leaves, layout, .. }: OpenedChunk) -> (Hash, Self) {
        let root = merkle::compute_root(&leaves);
        let (ChunkKind::OrderBucket(second), Some(cursor)) = (kind, layout.get_seal_cursor()) else {
            return (root, Self::Expiring(ChunkAccumulator::from_leaves(bytes.as_chunks().0, leaves.into_iter())));
        };
        let hashes = <[IdHash]>::ref_from_bytes(bytes).expect("a chunk holds whole hashes");
        let tally = Tally::from_unsealed(second, hashes, &cursor);
        (root, Self::Orders(ChunkAccumulator::from_leaves(hashes, leaves.into_iter()), (second, tally)))
    }
}

enum Changes {
    Expiring { replay: WindowUpdate<TransactionHash>, payments: WindowUpdate<TransactionHash> },
    Orders { orders: WindowUpdate<IdHash>, unsealed: UnsealedKeys, seal_cursor: WindowKey },
}

pub(crate) struct WindowsUpdate {
    pub window_root: Hash,
    /// `None` under rule version 1.
    pub bounds: Option<WindowBounds>,
    /// The buckets that grow under rule version 4, before any is removed, each with the count of its new hashes.
    pub added_counts: Vec<(u64, u64)>,
    changes: Changes,
}

impl WindowsUpdate {
    /// The new tallies of the seconds that the block adds to or seals.
    pub fn get_unsealed(&self) -> Option<&UnsealedKeys> {
        let Changes::Orders { unsealed, .. } = &self.changes else { return None };
        Some(unsealed)
    }
}

/// Step 2 of E17.
fn group_by_expiry(
    receipts: &[Receipt],
    height: Height,
    max_lifetime: u64,
) -> Result<Additions<TransactionHash>, String> {
    let mut additions = Additions::new();
    for run in receipts.chunk_by(|left, right| left.id.get_expiry_height() == right.id.get_expiry_height()) {
        let expiry = run[0].id.get_expiry_height();
        if expiry > height + max_lifetime {
            return Err(format!("expiry {expiry} exceeds {}", height + max_lifetime));
        } else if expiry > height {
            additions.entry(expiry).or_default().extend(run.iter().map(|receipt| *receipt.id.get_hash()));
        }
    }
    Ok(additions)
}

impl Windows {
    /// `chunks` are those of every bucket of `layout`, in order, each with its root.
    pub fn new(layout: &Layout, chunks: Vec<(Hash, BucketChunk)>) -> Self {
        let (mut expiring_chunks, mut order_chunks, mut unsealed) = (Vec::new(), Vec::new(), UnsealedKeys::default());
        for (root, chunk) in chunks {
            match chunk {
                BucketChunk::Expiring(accumulator) => expiring_chunks.push((root, accumulator)),
                BucketChunk::Orders(accumulator, (second, tally)) => {
                    order_chunks.push((root, accumulator));
                    unsealed.add_tally(second, tally);
                }
            }
        }
        let (payment_sizes, order_sizes) = match layout.get_seal_cursor() {
            None => (layout.get_payment_buckets(), &[][..]),
            Some(_) => (&[][..], layout.get_payment_buckets()),
        };
        let expiring_chunks = &mut expiring_chunks.into_iter();
        Self {
            replay: Window::new(WindowKind::Replay, &layout.buckets, expiring_chunks),
            payments: Window::new(WindowKind::Payments, payment_sizes, expiring_chunks),
            orders: Window::new(WindowKind::Orders, order_sizes, &mut order_chunks.into_iter()),
            unsealed,
        }
    }

    /// Changes nothing. `previous` and `checkpoint` are the state's.
    pub fn prepare_update(
        &self,
        previous: &StateSummary,
        checkpoint: &Checkpoint,
        outputs: &Outputs,
    ) -> Result<WindowsUpdate, StateError> {
        let height = previous.height + 1;
        let reject = |reason| StateError::InvalidWriteSet { height, reason };
        let previous_bounds = previous.auxiliary.map(|auxiliary| auxiliary.bounds);
        match (previous_bounds, outputs.get_seal().zip(outputs.get_floor_ms())) {
            (Some(WindowBounds::Floor { .. }), None) => Err(reject("its rule version is below the state's 4".into())),
            (Some(WindowBounds::Floor { floor_ms, seal_cursor }), Some((seal, new_floor_ms))) => {
                if new_floor_ms < floor_ms || seal.end < seal_cursor {
                    return Err(reject(format!(
                        "floor_ms is {new_floor_ms} and seal_end is {}, expected at least {floor_ms} and {seal_cursor}",
                        seal.end
                    )));
                }
                Ok(self.prepare_orders(Additions::new(), outputs, seal, new_floor_ms))
            }
            (_, Some((seal, floor_ms))) => {
                let mut carried = Vec::with_capacity(self.payments.count_hashes() as usize);
                self.payments
                    .read_hashes(checkpoint, |hashes| carried.extend(hashes.iter().map(IdHash::from_payment_hash)))?;
                Ok(self.prepare_orders([(seal.get_carry_second(), carried)].into(), outputs, seal, floor_ms))
            }
            (_, None) => self.prepare_expiring(previous, outputs).map_err(reject),
        }
    }

    fn prepare_expiring(&self, previous: &StateSummary, outputs: &Outputs) -> Result<WindowsUpdate, String> {
        let (height, payments_after) = (previous.height + 1, outputs.get_payments_after());
        let allowed = previous.auxiliary.and_then(|auxiliary| auxiliary.get_payments_after())..=Some(height);
        if !allowed.contains(&payments_after) {
            return Err(format!("payments_after is {payments_after:?}, expected {allowed:?}"));
        }
        let max_lifetime = if payments_after.is_some() { LIFETIME_LIMIT } else { MAX_LIFETIME };
        let replay =
            self.replay.prepare_update(height + 1, group_by_expiry(outputs.get_receipts(), height, max_lifetime)?);
        let additions = [(height, outputs.compute_payment_hashes())].into();
        let payments = self.payments.prepare_update(payments_after.unwrap_or(0) + 1, additions);
        let payments_root = payments.window_root;
        Ok(WindowsUpdate {
            window_root: replay.window_root,
            bounds: payments_after.map(|payments_after| WindowBounds::Payments { payments_root, payments_after }),
            added_counts: Vec::new(),
            changes: Changes::Expiring { replay, payments },
        })
    }

    /// `additions` has the carried hashes of an upgrade.
    fn prepare_orders(
        &self,
        mut additions: Additions<IdHash>,
        outputs: &Outputs,
        seal: &Seal,
        floor_ms: u64,
    ) -> WindowsUpdate {
        for run in outputs.get_additions().chunk_by(|left, right| left.get_second() == right.get_second()) {
            additions.entry(run[0].get_second()).or_default().extend(run.iter().map(WindowKey::get_id_hash));
        }
        additions.retain(|_, hashes| !hashes.is_empty());
        let added_counts = additions.iter().map(|(second, hashes)| (*second, hashes.len() as u64)).collect();
        let (unsealed, seal_cursor) = (self.unsealed.compute_changes(&additions, seal), seal.end);
        let orders = self.orders.prepare_update(get_first_kept_second(floor_ms, &seal_cursor), additions);
        WindowsUpdate {
            window_root: orders.window_root,
            bounds: Some(WindowBounds::Floor { floor_ms, seal_cursor }),
            added_counts,
            changes: Changes::Orders { orders, unsealed, seal_cursor },
        }
    }

    pub fn commit_update(&mut self, update: WindowsUpdate) {
        match update.changes {
            Changes::Expiring { replay, payments } => {
                self.replay.commit_update(replay);
                self.payments.commit_update(payments);
            }
            Changes::Orders { orders, unsealed, seal_cursor } => {
                self.replay.remove_buckets();
                self.payments.remove_buckets();
                self.orders.commit_update(orders);
                self.unsealed.commit_changes(unsealed, &seal_cursor);
            }
        }
    }

    pub fn freeze_buckets(&self) -> FrozenWindows {
        let (replay, payments) = (self.replay.freeze_buckets(), self.payments.freeze_buckets());
        FrozenWindows { replay, payments, orders: self.orders.freeze_buckets() }
    }

    /// Drops the segments that the new checkpoint, written from `frozen`, holds.
    pub fn release_segments(&mut self, frozen: &FrozenWindows) {
        self.replay.release_segments(&frozen.replay);
        self.payments.release_segments(&frozen.payments);
        self.orders.release_segments(&frozen.orders);
    }

    pub fn count_hashes(&self) -> u64 {
        self.replay.count_hashes() + self.payments.count_hashes() + self.orders.count_hashes()
    }

    pub fn count_largest_bucket(&self) -> u64 {
        self.orders.list_sizes().map(|size| size.hash_count).fold(self.payments.count_hashes(), u64::max)
    }

    pub fn count_segment_bytes(&self) -> usize {
        self.replay.count_segment_bytes() + self.payments.count_segment_bytes() + self.orders.count_segment_bytes()
    }
}

/// The buckets as of one height.
pub(crate) struct FrozenWindows {
    pub replay: Vec<FrozenBucket>,
    payments: Vec<FrozenBucket>,
    orders: Vec<FrozenBucket>,
}

impl FrozenWindows {
    /// Those of [`crate::LayoutExtension::payment_buckets`].
    pub fn list_payment_buckets(&self) -> impl Iterator<Item = &FrozenBucket> {
        self.payments.iter().chain(&self.orders)
    }

    /// In the order of a checkpoint file.
    pub fn list_buckets(&self) -> impl Iterator<Item = &FrozenBucket> {
        self.replay.iter().chain(self.list_payment_buckets())
    }

    /// As [`Self::list_buckets`], each with its chunks' kind.
    pub fn list_bucket_kinds(&self) -> impl Iterator<Item = (ChunkKind, &FrozenBucket)> {
        let kinds = [WindowKind::Replay, WindowKind::Payments, WindowKind::Orders];
        let lists = kinds.into_iter().zip([&self.replay, &self.payments, &self.orders]);
        lists.flat_map(|(kind, list)| list.iter().map(move |bucket| (kind.get_chunk_kind(bucket.size.expiry), bucket)))
    }

    /// `summary` and `slot_count` are of the frozen height.
    pub fn build_layout(&self, summary: &StateSummary, slot_count: u64) -> Layout {
        let extension = summary.auxiliary.map(|auxiliary| LayoutExtension {
            supply: auxiliary.supply,
            window_floor: match auxiliary.bounds {
                WindowBounds::Payments { payments_after, .. } => payments_after,
                WindowBounds::Floor { floor_ms, .. } => floor_ms,
            },
            payment_buckets: self.list_payment_buckets().map(|bucket| bucket.size).collect(),
            seal_cursor: auxiliary.get_seal_cursor(),
            slot_count,
        });
        let buckets = self.replay.iter().map(|bucket| bucket.size).collect();
        Layout { height: summary.height, account_count: summary.account_count, buckets, extension }
    }

    /// A write set with what the checkpoint lacks of the windows, and no changes. `summary` is of the frozen height.
    pub fn build_write_set(&self, summary: &StateSummary) -> WriteSet {
        let [transaction_ids, payments] = [&self.replay, &self.payments].map(|buckets| {
            let hashes = buckets.iter().flat_map(FrozenBucket::list_added_hashes);
            hashes.map(|(key, hash)| TransactionId::new(key, hash)).collect()
        });
        let mut write_set = WriteSet { new_height: summary.height, transaction_ids, payments, ..WriteSet::default() };
        match summary.auxiliary.map(|auxiliary| auxiliary.bounds) {
            None => {}
            Some(WindowBounds::Payments { payments_after, .. }) => write_set.payments_after = Some(payments_after),
            Some(WindowBounds::Floor { floor_ms, seal_cursor }) => {
                let hashes = self.orders.iter().flat_map(FrozenBucket::list_added_hashes);
                let additions = hashes.map(|(second, hash)| WindowKey::new(second, hash)).collect();
                write_set.window = Some(WindowChanges { floor_ms, carry_second: 0, seal_cursor, additions });
            }
        }
        write_set
    }
}
