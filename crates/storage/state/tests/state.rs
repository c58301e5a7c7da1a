//! The certified state against the plain model.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use qledger_state::testing::{ModelState, build_account, build_receipt};
use qledger_state::{
    CertifiedState, Checkpoint, GenesisWriter, Pacing, PartialCheckpoint, Replay, StateError, write_genesis,
};
use qledger_types::{AccountChange, Hash, HashTag, Outputs, Records, merkle};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const SHARD_ACCOUNTS: u64 = 32_768;

struct Fixture {
    directory: tempfile::TempDir,
    model: ModelState,
    state: CertifiedState,
    rng: StdRng,
}

impl Fixture {
    fn new(account_count: u64, thread_count: usize) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let model = ModelState::new((0..account_count).map(build_account).collect());
        let path = directory.path().join("genesis");
        assert_eq!(write_genesis(&path, &model.accounts).unwrap().state_root, model.compute_root());
        let state = CertifiedState::open(&path, &model.compute_root(), thread_count).unwrap();
        Self { directory, model, state, rng: StdRng::seed_from_u64(account_count) }
    }

    fn build_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn build_manifest_path(&self) -> PathBuf {
        self.build_path(&format!("{:04}.manifest", self.model.height))
    }

    fn write_checkpoint(&self) -> Result<Arc<Checkpoint>, StateError> {
        self.state.begin_checkpoint()?.write_checkpoint(&self.build_manifest_path(), &Pacing::default())
    }

    fn count_directory_bytes(&self) -> u64 {
        fs::read_dir(self.directory.path()).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum()
    }

    /// Changes the balances of two accounts for each receipt.
    fn apply_transfers(&mut self, transfer_count: u64) {
        let (height, account_count) = (self.model.height + 1, self.model.accounts.len() as u32);
        let ids: BTreeSet<u32> = (0..2 * transfer_count).map(|_| self.rng.random_range(0..account_count)).collect();
        let changes = ids.into_iter().map(|id| {
            let mut account = self.model.accounts[id as usize];
            account.balance = self.rng.random_range(0..3).into();
            AccountChange { id: id.into(), account }
        });
        let receipts = (0..transfer_count).map(|index| build_receipt(height + 3 + index % 5, height << 32 | index));
        let outputs = Outputs::new(receipts.collect(), changes.collect());
        self.apply_outputs(&outputs);
    }

    fn apply_random_block(&mut self, change_count: usize, opened_count: u32) {
        let (height, account_count) = (self.model.height + 1, self.model.accounts.len() as u32);
        let mut ids: BTreeSet<u32> = (0..change_count).map(|_| self.rng.random_range(0..account_count)).collect();
        ids.extend(account_count..account_count + opened_count);
        let changes = ids.into_iter().map(|id| build_change(id, self.rng.random())).collect();
        let receipts = (0..change_count)
            .map(|_| build_receipt(height + [0, 1, 2, 5, 1023][self.rng.random_range(0..5)], self.rng.random()))
            .collect();
        self.apply_outputs(&Outputs::new(receipts, changes));
    }

    fn apply_outputs(&mut self, outputs: &Outputs) {
        let state_root = self.model.apply_outputs(outputs);
        self.state.apply_outputs(self.model.height, outputs, &state_root).unwrap();
        self.check_reads();
    }

    fn check_reads(&mut self) {
        let account_count = self.model.accounts.len() as u32;
        let mut ids: Vec<u32> = (0..40).map(|_| self.rng.random_range(0..account_count)).collect();
        ids.extend([0, account_count - 1, account_count, u32::MAX]);
        let expected: Vec<_> = ids.iter().map(|id| self.model.accounts.get(*id as usize).copied()).collect();
        for (id, account) in ids.iter().zip(&expected) {
            assert_eq!(read_proved_account(&self.state, *id).1, *account, "account {id}");
        }
        assert_eq!(self.state.read_accounts(&ids).unwrap(), (self.model.height, expected));
    }
}

fn build_change(id: u32, seed: u64) -> AccountChange {
    AccountChange { id: id.into(), account: build_account(seed) }
}

fn read_proved_account(state: &CertifiedState, id: u32) -> (u64, Option<qledger_types::Account>) {
    let read = state.read_account(id, true).unwrap();
    assert_eq!(read.proof.is_some(), read.account.is_some());
    if let Some(proof) = read.proof {
        let (account, accounts_root) = proof.open(HashTag::Accounts, id.into()).unwrap();
        let state_root = merkle::compute_state_root(read.summary.height, &accounts_root, &read.summary.auxiliary_root);
        assert_eq!((Some(account), state_root), (read.account, read.summary.state_root));
    }
    (read.summary.height, read.account)
}

#[test]
fn roots_and_proofs_match_the_model_while_accounts_are_opened() {
    for (account_count, thread_count) in [(1, 1), (7, 1), (64, 2), (SHARD_ACCOUNTS - 9, 1), (2 * SHARD_ACCOUNTS, 2)] {
        let mut fixture = Fixture::new(account_count, thread_count);
        for (change_count, opened_count) in [(0, 0), (1, 0), (3, 1), (700, 8), (0, 1), (5000, 30), (2, 0), (0, 0)] {
            fixture.apply_random_block(change_count, opened_count);
        }
    }
}

#[test]
fn replay_of_merged_blocks_matches_the_model_and_refuses_another_root() {
    let mut fixture = Fixture::new(SHARD_ACCOUNTS - 9, 2);
    for block_count in [0, 1, 5] {
        let mut replay = Replay::new(&fixture.state);
        for _ in 0..block_count {
            let (height, account_count) = (fixture.model.height + 1, fixture.model.accounts.len() as u32);
            let mut ids: BTreeSet<u32> = (0..3000).map(|_| fixture.rng.random_range(0..account_count)).collect();
            ids.extend(account_count..account_count + 5);
            let changes = ids.into_iter().map(|id| build_change(id, fixture.rng.random())).collect();
            let outputs = Outputs::new([build_receipt(height + 3, height)].into_iter().collect(), changes);
            fixture.model.apply_outputs(&outputs);
            replay.append_block(height, &outputs).unwrap();
        }
        let state_root = fixture.model.compute_root();
        replay.verify_state(&state_root).unwrap();
        fixture.check_reads();
        fixture.apply_transfers(10);
        let checkpoint = fixture.write_checkpoint().unwrap();
        let reopened = CertifiedState::open(checkpoint.get_path(), &fixture.model.compute_root(), 1).unwrap();
        assert_eq!(reopened.get_supply(), fixture.state.get_supply());
    }
    let (mut replay, height) = (Replay::new(&fixture.state), fixture.model.height + 1);
    let state_root = fixture.model.apply_outputs(&Outputs::new(Records::default(), Records::default()));
    replay.append_block(height, &Outputs::new(Records::default(), [build_change(0, 7)].into_iter().collect())).unwrap();
    assert!(matches!(replay.verify_state(&state_root), Err(StateError::RootMismatch { .. })));
}

#[test]
fn one_block_opens_several_shards() {
    let mut fixture = Fixture::new(5, 2);
    fixture.apply_random_block(3, 2 * SHARD_ACCOUNTS as u32);
    fixture.apply_random_block(100, 0);
}

#[test]
fn readers_see_the_block_when_it_is_reported_visible() {
    let Fixture { mut model, state, directory: _directory, .. } = Fixture::new(20, 2);
    let change = build_change(3, 99);
    let outputs = Outputs::new(Default::default(), [change].into_iter().collect());
    let (state_root, mut read) = (model.apply_outputs(&outputs), None);
    state.apply_and_notify(1, &outputs, &Hash::ZERO, || panic!("a wrong root was reported visible")).unwrap_err();
    state.apply_and_notify(1, &outputs, &state_root, || read = Some(read_proved_account(&state, 3))).unwrap();
    assert_eq!(read, Some((1, Some(change.account))));
}

#[test]
fn rejected_outputs_leave_the_state_unchanged() {
    let mut fixture = Fixture::new(20, 1);
    let build_outputs = |ids: &[u32], expiry| {
        Outputs::new(
            [build_receipt(expiry, 1)].into_iter().collect(),
            ids.iter().map(|id| build_change(*id, 9)).collect(),
        )
    };
    let error = fixture.state.apply_outputs(1, &build_outputs(&[3, 20], 4), &Hash::ZERO).unwrap_err();
    assert!(matches!(error, StateError::RootMismatch { height: 1, .. }), "{error}");
    let invalid: [(u64, &[u32], u64); 6] =
        [(2, &[], 4), (1, &[4, 3], 4), (1, &[3, 3], 4), (1, &[21], 4), (1, &[], 1026), (1, &[], u64::MAX)];
    for (height, ids, expiry) in invalid {
        let error = fixture.state.apply_outputs(height, &build_outputs(ids, expiry), &Hash::ZERO).unwrap_err();
        assert!(matches!(error, StateError::InvalidWriteSet { .. }), "{error}");
    }
    fixture.check_reads();
    fixture.apply_random_block(5, 1);
}

#[test]
fn checkpoint_holds_its_frozen_height_while_blocks_are_applied() {
    let mut fixture = Fixture::new(SHARD_ACCOUNTS - 3, 2);
    for name in ["1.manifest", "2.manifest", "3.manifest"] {
        fixture.apply_random_block(3000, 5);
        // The changes of a dropped job must reach the next one.
        drop(fixture.state.begin_checkpoint().unwrap());
        fixture.apply_random_block(3000, 5);
        let (job, frozen_model) = (fixture.state.begin_checkpoint().unwrap(), fixture.model.clone());
        assert!(matches!(fixture.state.begin_checkpoint(), Err(StateError::CheckpointInProgress)));
        fixture.apply_random_block(300, 5);

        let merged = fixture.state.export_write_set();
        let file = merged.checkpoint.prepare_import().unwrap();
        let mut imported = CertifiedState::open(file.get_path(), &merged.checkpoint.get_state_root(), 1)
            .map(|state| read_model(&state, file.get_path()))
            .unwrap();
        assert_eq!(
            imported.apply_write_set(
                merged.write_set.new_height,
                &merged.write_set.changes,
                &merged.write_set.transaction_ids
            ),
            merged.state_root
        );

        let path = fixture.build_path(name);
        let checkpoint = job.write_checkpoint(&path, &Pacing::default()).unwrap();
        assert!(read_whole_file(&checkpoint) == frozen_model.encode_checkpoint());
        assert_eq!(fixture.state.get_checkpoint().get_path(), path);
        fixture.check_reads();
    }
    // Each idle checkpoint rewrites at least one of the two shards.
    for _ in 0..3 {
        fixture.apply_random_block(0, 0);
        fixture.write_checkpoint().unwrap();
    }
    assert_eq!(fixture.state.get_overlay_bytes(), 0);
    fixture.state = CertifiedState::open(&fixture.build_manifest_path(), &fixture.model.compute_root(), 1).unwrap();
    fixture.apply_random_block(3000, 0);
}

fn read_whole_file(checkpoint: &Arc<Checkpoint>) -> Vec<u8> {
    let bytes = checkpoint.stream_bytes().collect::<Result<Vec<_>, _>>().unwrap().concat();
    assert_eq!(bytes.len() as u64, checkpoint.count_file_bytes());
    bytes
}

#[test]
fn every_checkpoint_of_a_mixed_history_reopens_and_stays_unchanged() {
    let (mut fixture, mut written) = (Fixture::new(3 * SHARD_ACCOUNTS - 20, 2), Vec::new());
    for round in 0..24 {
        fixture.apply_transfers([20_000, 50, 3000, 0][round % 4]);
        if round % 7 == 3 {
            fixture.apply_random_block(2, 9);
        }
        let (job, path) = (fixture.state.begin_checkpoint().unwrap(), fixture.build_manifest_path());
        let frozen_model = fixture.model.clone();
        fixture.apply_transfers(5000);
        written.push((job.write_checkpoint(&path, &Pacing::default()).unwrap(), frozen_model.encode_checkpoint()));
        let reopened = CertifiedState::open(&path, &frozen_model.compute_root(), 2).unwrap();
        if round % 5 == 0 {
            (fixture.state, fixture.model) = (reopened, frozen_model);
        }
        let ids = Vec::from_iter(0..fixture.model.accounts.len() as u32);
        assert!(fixture.state.read_accounts(&ids).unwrap().1.iter().flatten().eq(&fixture.model.accounts));
    }
    assert!(written.iter().all(|(checkpoint, expected)| read_whole_file(checkpoint) == *expected));
}

#[test]
fn written_bytes_follow_the_transfers_and_memory_stays_flat() {
    const TRANSFER_COUNT: u64 = 20_000;
    let (mut fixture, mut samples) = (Fixture::new(16 * SHARD_ACCOUNTS, 2), Vec::new());
    for _ in 0..24 {
        let previous_bytes = fixture.count_directory_bytes();
        fixture.apply_transfers(TRANSFER_COUNT);
        let file_count = fixture.write_checkpoint().unwrap().list_files().count();
        // An id of 24 bytes, two changes of 18, twice that in rewrites, and the rest of the last rewritten shard.
        let written_bytes = fixture.count_directory_bytes() - previous_bytes;
        assert!(written_bytes < 133 * TRANSFER_COUNT + 16 * SHARD_ACCOUNTS, "{written_bytes} bytes");
        samples.push((fixture.state.get_overlay_bytes(), file_count));
    }
    assert!(samples[23].0 < samples[11].0 * 5 / 4 && samples[23].1 <= samples[11].1 + 1, "{samples:?}");
    let mut write_idle_checkpoint = |_| {
        let previous_bytes = fixture.count_directory_bytes();
        fixture.apply_transfers(0);
        fixture.write_checkpoint().unwrap();
        fixture.count_directory_bytes() - previous_bytes
    };
    let idle_bytes = Vec::from_iter((0..17).map(&mut write_idle_checkpoint));
    assert!(idle_bytes[16] < 2000, "{idle_bytes:?}");
}

#[test]
fn imports_share_a_preloaded_file_which_the_last_one_deletes() {
    let mut fixture = Fixture::new(SHARD_ACCOUNTS + 9, 1);
    fixture.apply_transfers(100);
    let (checkpoint, stored_bytes) = (fixture.write_checkpoint().unwrap(), fixture.count_directory_bytes());
    let [first, second] = [(); 2].map(|()| checkpoint.prepare_import().unwrap());
    assert_eq!(fixture.count_directory_bytes(), stored_bytes + checkpoint.count_file_bytes());
    drop(first);
    assert!(fs::read(second.get_path()).unwrap() == fixture.model.encode_checkpoint());
    drop(second);
    assert_eq!(fixture.count_directory_bytes(), stored_bytes);
}

#[test]
fn a_checkpoint_spreads_its_writes_over_its_duration() {
    let mut fixture = Fixture::new(100, 1);
    fixture.apply_transfers(100_000);
    let (start, duration) = (std::time::Instant::now(), std::time::Duration::from_millis(400));
    let job = fixture.state.begin_checkpoint().unwrap();
    job.write_checkpoint(&fixture.build_manifest_path(), &Pacing { duration, ..Pacing::default() }).unwrap();
    assert!(start.elapsed() > duration * 9 / 10, "{:?}", start.elapsed());
}

#[test]
fn damage_to_any_file_of_a_manifest_is_detected() {
    let mut fixture = Fixture::new(SHARD_ACCOUNTS + 9, 1);
    for _ in 0..2 {
        fixture.apply_transfers(4000);
        fixture.write_checkpoint().unwrap();
    }
    let open_checkpoint = || Checkpoint::open(&fixture.build_manifest_path(), &fixture.model.compute_root(), 1);
    let paths = Vec::from_iter(open_checkpoint().unwrap().list_files().cloned());
    assert!(paths.len() >= 6, "{paths:?}");
    for path in paths {
        let bytes = fs::read(&path).unwrap();
        let (last, rest) = bytes.split_last().unwrap();
        for content in [Some([rest, &[!last]].concat()), Some(Vec::new()), None] {
            let opened = Arc::new(open_checkpoint().unwrap());
            content.map_or_else(|| fs::remove_file(&path), |content| fs::write(&path, content)).unwrap();
            assert!(opened.stream_bytes().any(|bytes| bytes.is_err()) || opened.verify_metadata().is_err());
            assert!(opened.is_damaged() && open_checkpoint().unwrap_err().is_damage(), "{}", path.display());
            fs::write(&path, &bytes).unwrap();
        }
    }
}

/// Decodes the checkpoint at `path`, on which `state` was just opened.
fn read_model(state: &CertifiedState, path: &std::path::Path) -> ModelState {
    let (file, checkpoint) = (fs::read(path).unwrap(), state.get_checkpoint());
    let layout = &checkpoint.get_manifest().layout;
    let (accounts, mut rest) = file[4096..].split_at(layout.account_count as usize * 48);
    let mut model = ModelState::new(Records::from_bytes(accounts.to_vec()).unwrap().to_vec());
    for bucket in &layout.buckets {
        let hashes;
        (hashes, rest) = rest[16..].split_at(bucket.hash_count as usize * 24);
        model.window.insert(bucket.expiry, hashes.as_chunks().0.to_vec());
    }
    model
}

#[test]
fn cancelled_checkpoint_leaves_no_file() {
    let mut fixture = Fixture::new(100, 1);
    fixture.apply_random_block(10, 0);
    let job = fixture.state.begin_checkpoint().unwrap();
    assert!(matches!(
        job.write_checkpoint(
            &fixture.build_manifest_path(),
            &Pacing { is_cancelled: true.into(), ..Pacing::default() }
        ),
        Err(StateError::Cancelled)
    ));
    assert_eq!(fs::read_dir(fixture.directory.path()).unwrap().count(), 1);
    fixture.apply_random_block(10, 0);
}

#[test]
fn damage_after_opening_reaches_neither_readers_nor_checkpoints() {
    let mut fixture = Fixture::new(100, 1);
    fixture.apply_transfers(1);
    fixture.write_checkpoint().unwrap();
    fixture.apply_transfers(0);
    let path = fixture.build_path("genesis");
    fs::File::options().write(true).open(&path).unwrap().write_all_at(&[0xAA], 4096 + 48 * 50 + 32).unwrap();
    assert!(fixture.state.read_account(50, false).unwrap_err().is_damage());
    assert!(fixture.write_checkpoint().unwrap_err().is_damage(), "the shard's rewrite reads the damaged byte");
    assert!(!fixture.build_manifest_path().exists());
    let genesis_root = ModelState::new((0..100).map(build_account).collect()).compute_root();
    assert!(Checkpoint::open(&path, &genesis_root, 1).unwrap_err().is_damage());
}

#[test]
fn malformed_checkpoints_are_rejected() {
    let mut fixture = Fixture::new(9, 1);
    fixture.apply_random_block(8, 0);
    let (file, state_root, path) =
        (fixture.model.encode_checkpoint(), fixture.model.compute_root(), fixture.build_path("bad"));
    let offsets = (0..33).chain(4095..file.len());
    let flipped = offsets.clone().map(|offset| [&file[..offset], &[!file[offset]], &file[offset + 1..]].concat());
    for content in flipped.chain(offsets.map(|length| file[..length].to_vec())).chain([[&file[..], &[0]].concat()]) {
        fs::write(&path, content).unwrap();
        assert!(Checkpoint::open(&path, &state_root, 1).unwrap_err().is_damage());
    }
}

#[test]
fn concurrent_readers_see_one_whole_height() {
    let mut fixture = Fixture::new(2 * SHARD_ACCOUNTS + 100, 2);
    let ids: Vec<u32> = (0..2 * SHARD_ACCOUNTS as u32 + 100).step_by(13).collect();
    let blocks: Vec<_> = (1..=12)
        .map(|height| Outputs::new(Records::default(), ids.iter().map(|id| build_change(*id, height)).collect()))
        .map(|outputs| (fixture.model.apply_outputs(&outputs), outputs))
        .collect();
    let (state, is_done) = (&fixture.state, AtomicBool::new(false));
    state.apply_outputs(1, &blocks[0].1, &blocks[0].0).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for sample in ids.chunks(1700).cycle().take_while(|_| !is_done.load(Ordering::Relaxed)) {
                let (height, account) = read_proved_account(state, sample[0]);
                assert_eq!(account, Some(build_account(height)));
                let sample = [sample[0], ids[0], ids[ids.len() / 2], ids[ids.len() - 1]];
                let (height, accounts) = state.read_accounts(&sample).unwrap();
                assert_eq!(accounts, [Some(build_account(height)); 4]);
            }
        });
        for (height, (state_root, outputs)) in (1..).zip(&blocks).skip(1) {
            state.apply_outputs(height, outputs, state_root).unwrap();
            if height == 4 {
                let (job, path) = (state.begin_checkpoint().unwrap(), fixture.build_manifest_path());
                scope.spawn(move || job.write_checkpoint(&path, &Pacing::default()).unwrap());
            }
        }
        is_done.store(true, Ordering::Relaxed);
    });
    fixture.check_reads();
}

#[test]
fn genesis_root_does_not_depend_on_slice_lengths() {
    let directory = tempfile::tempdir().unwrap();
    let (path, model) = (directory.path().join("genesis"), ModelState::new((0..203).map(build_account).collect()));
    for slice_length in [1, 7, 8, 9, 64] {
        let mut writer = GenesisWriter::create(&path).unwrap();
        model.accounts.chunks(slice_length).for_each(|accounts| writer.append_accounts(accounts).unwrap());
        assert_eq!(writer.finish_file().unwrap().state_root, model.compute_root());
        assert_eq!(fs::read(&path).unwrap(), model.encode_checkpoint());
    }
    assert!(write_genesis(&path, &[]).unwrap_err().to_string().contains("account_count is 0"));
}

#[test]
fn chunks_rebuild_the_checkpoint_and_wrong_ones_are_refused() {
    let mut fixture = Fixture::new(SHARD_ACCOUNTS + 5, 1);
    fixture.apply_outputs(&Outputs::new((0..300).map(|seed| build_receipt(9, seed)).collect(), Records::default()));
    fixture.write_checkpoint().unwrap();
    fixture
        .apply_outputs(&Outputs::new((300..70_000).map(|seed| build_receipt(9, seed)).collect(), Records::default()));
    fixture.apply_random_block(20, 0);
    let source = fixture.write_checkpoint().unwrap();
    let (manifest, state_root, path) = (source.get_manifest(), source.get_state_root(), fixture.build_path("copy"));

    let mutations: [fn(&mut qledger_state::Manifest); 5] = [
        |manifest| manifest.chunk_roots[1].0[0] ^= 1,
        |manifest| manifest.chunk_roots.truncate(2),
        |manifest| manifest.layout.account_count += 1,
        |manifest| manifest.layout.buckets[0].hash_count = u64::MAX,
        |manifest| manifest.layout.buckets.reverse(),
    ];
    for mutate in mutations {
        let mut wrong = manifest.clone();
        mutate(&mut wrong);
        assert!(wrong.verify_root(&state_root).is_err());
    }

    for index in 0..manifest.chunk_roots.len() {
        let partial = PartialCheckpoint::open(&path, manifest, &state_root).unwrap();
        assert_eq!(partial.list_missing_chunks(2).unwrap(), Vec::from_iter(index..partial.count_chunks()));
        let chunk = &source.read_chunk(index).unwrap().unwrap();
        for wrong in [&chunk[1..], &[&[!chunk[0]], &chunk[1..]].concat()] {
            assert!(matches!(partial.write_chunk(index, wrong), Err(StateError::InvalidChunk { .. })));
        }
        partial.write_chunk(index, chunk).unwrap();
    }
    assert!(fs::read(&path).unwrap() == fixture.model.encode_checkpoint());
    fixture.state = CertifiedState::open(&path, &state_root, 2).unwrap();
    fixture.apply_outputs(&Outputs::new((0..300).map(|seed| build_receipt(9, !seed)).collect(), Records::default()));
}
