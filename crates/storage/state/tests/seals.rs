//! The window of version 4 at sizes that the conformance vectors lack, and V26 against wrong floors, seals and records.

use std::collections::BTreeSet;

use qledger_state::{BlockInput, CertifiedState, Pacing, StateError, Violation, write_genesis};
use qledger_types::*;
use zerocopy::FromZeros;

const LIFETIME_MS: u32 = 10_000;
const START_MS: u64 = 1_000_000;
const SUPPLY: u64 = 10;

/// A block's input and outputs before the outputs are hashed.
#[derive(Clone)]
struct Draft {
    time_ms: u64,
    bodies: Vec<TransactionBody>,
    receipts: Vec<Receipt>,
    hold_changes: Vec<HoldChange>,
    floor_ms: u64,
    seal: Seal,
}

struct Fixture {
    state: CertifiedState,
    directory: tempfile::TempDir,
    unsealed_keys: BTreeSet<WindowKey>,
    seal_cursor: WindowKey,
}

fn build_receipts(created_ms: u64, numbers: std::ops::Range<u128>) -> Vec<Receipt> {
    let (id, is_unique) = (TransactionId::new(created_ms, &[0; 24]), 4.into());
    numbers
        .map(|number| Receipt { id, is_unique, reference: Reference(number.to_le_bytes()), ..Receipt::new_zeroed() })
        .collect()
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("0.state");
        let root = write_genesis(&path, &[Account::new(PublicKey::ZERO, SUPPLY)]).unwrap().state_root;
        let state = CertifiedState::open(&path, &root, 2).unwrap();
        Self { state, directory, unsealed_keys: BTreeSet::new(), seal_cursor: WindowKey::ZERO }
    }

    /// A correct block, whose receipts must not be sealed in the same block.
    fn build_draft(&self, time_ms: u64, receipts: Vec<Receipt>) -> Draft {
        let floor_ms = time_ms - u64::from(LIFETIME_MS);
        let limit = WindowKey::from_second(floor_ms / 1000);
        let mut candidates = self.unsealed_keys.range(..limit).copied();
        let keys = candidates.by_ref().take(MAX_BLOCK_SEALED_KEYS).collect();
        let seal =
            Seal { start: self.seal_cursor, end: candidates.next().unwrap_or(limit.max(self.seal_cursor)), keys };
        Draft { time_ms, bodies: Vec::new(), receipts, hold_changes: Vec::new(), floor_ms, seal }
    }

    /// Applies the block if it passes.
    fn check_draft(&mut self, draft: Draft) -> Result<(), Violation> {
        let summary = OutputSummary { salt: Salt::ZERO, supply: SUPPLY, window_floor: draft.floor_ms };
        let extension = OutputExtension { summary, hold_changes: draft.hold_changes[..].into() };
        let outputs = Outputs::with_seal(draft.receipts[..].into(), Records::default(), extension, draft.seal.clone());
        let window =
            WindowSettings::Floor { lifetime_ms: LIFETIME_MS, max_floor_step_ms: u32::MAX, window_limit: 1 << 26 };
        let settings = BlockSettings { window, ..Rules::default().build_block_settings(1000, 1000) };
        let transactions =
            Vec::from_iter(draft.bodies.iter().map(|&body| Transaction { body, signature: Signature::ZERO }));
        let (height, time_ms) = (self.state.get_summary().height + 1, draft.time_ms);
        let block =
            BlockInput { chain_id: Hash::ZERO, height, time_ms, settings: Some(&settings), batches: &[&transactions] };
        let root = self.compute_root(&outputs);
        match self.state.check_outputs(&block, &outputs, &root) {
            Err(StateError::Violation { violation, .. }) => return Err(violation),
            result => result.unwrap(),
        }
        self.state.apply_outputs(height, &outputs, &root).unwrap();
        self.unsealed_keys.extend(outputs.get_additions());
        (self.unsealed_keys, self.seal_cursor) = (self.unsealed_keys.split_off(&draft.seal.end), draft.seal.end);
        Ok(())
    }

    fn compute_root(&self, outputs: &Outputs) -> Hash {
        match self.state.apply_outputs(self.state.get_summary().height + 1, outputs, &Hash::ZERO) {
            Err(StateError::RootMismatch { actual, .. }) => actual,
            result => panic!("a wrong root gave {result:?}"),
        }
    }

    fn append_block(&mut self, time_ms: u64, receipts: Vec<Receipt>) {
        self.check_draft(self.build_draft(time_ms, receipts)).unwrap();
    }

    /// Also opens the checkpoint as one file, as an executor imports it.
    fn reopen_state(&mut self) {
        let summary = self.state.get_summary();
        let path = self.directory.path().join(format!("{}.manifest", summary.height));
        let checkpoint = self.state.begin_checkpoint().unwrap().write_checkpoint(&path, &Pacing::default()).unwrap();
        CertifiedState::open(checkpoint.prepare_import().unwrap().get_path(), &summary.state_root, 2).unwrap();
        self.state = CertifiedState::open(&path, &summary.state_root, 2).unwrap();
    }

    /// Appends a block of rule version 2 that consumes the payment ids of `numbers`.
    fn append_version_2(&self, numbers: std::ops::Range<u128>) -> Vec<IdHash> {
        let receipts =
            build_receipts(100, numbers).into_iter().map(|receipt| Receipt { is_unique: 1.into(), ..receipt });
        let summary = OutputSummary { salt: Salt::ZERO, supply: SUPPLY, window_floor: 0 };
        let extension = OutputExtension { summary, hold_changes: Records::default() };
        let outputs = Outputs::with_extension(receipts.collect(), Records::default(), Some(extension));
        self.state.apply_outputs(self.state.get_summary().height + 1, &outputs, &self.compute_root(&outputs)).unwrap();
        outputs.compute_payment_hashes().iter().map(IdHash::from_payment_hash).collect()
    }
}

#[test]
fn large_bucket_grows_across_checkpoints_and_is_sealed_in_parts_across_a_restart() {
    let (mut fixture, mut expected) = (Fixture::new(), Vec::new());
    for (time_ms, numbers) in (START_MS..).zip([0..100_000, 100_000..131_072, 131_072..300_000]) {
        let receipts = build_receipts(START_MS, numbers);
        let orders = receipts.iter().filter_map(Receipt::get_order_id);
        expected.extend(compute_window_keys(orders).iter().map(WindowKey::get_id_hash));
        fixture.append_block(time_ms, receipts);
        fixture.reopen_state();
    }
    assert!(fixture.state.get_checkpoint().read_order_bucket(START_MS / 1000).unwrap() == expected);
    assert_eq!(fixture.state.get_checkpoint().count_file_bytes(), 4096 + 48 + 16 + 16 * 300_000);

    fixture.append_block(START_MS + 11_000, Vec::new());
    fixture.reopen_state();
    assert_eq!((fixture.state.count_window_hashes(), fixture.state.count_largest_bucket()), (300_000, 300_000));
    let mut incomplete = fixture.build_draft(START_MS + 11_001, Vec::new());
    incomplete.seal.keys = incomplete.seal.keys[1..].into();
    assert_eq!(fixture.check_draft(incomplete), Err(Violation::SealedKeys(START_MS / 1000)));
    fixture.append_block(START_MS + 11_001, Vec::new());
    assert_eq!(fixture.state.count_window_hashes(), 0);
}

#[test]
fn wrong_floor_seal_or_creation_time_is_refused() {
    let mut fixture = Fixture::new();
    fixture.append_block(START_MS, build_receipts(START_MS, 0..3));
    let correct = fixture.build_draft(START_MS + 11_000, Vec::new());
    let mut check_change = |change: fn(&mut Draft)| {
        let mut draft = correct.clone();
        change(&mut draft);
        fixture.check_draft(draft).unwrap_err()
    };
    let mismatch = Violation::SealedKeys(START_MS / 1000);
    assert_eq!(check_change(|draft| draft.seal.keys = Records::default()), mismatch);
    assert_eq!(
        check_change(|draft| draft.seal.keys =
            [WindowKey::from_second(START_MS / 1000), draft.seal.keys[1], draft.seal.keys[2]][..].into()),
        mismatch
    );
    let range_changes: [fn(&mut Draft); 4] = [
        |draft| draft.seal.keys = draft.seal.keys.iter().rev().copied().collect(),
        |draft| draft.seal.start = WindowKey::ZERO,
        |draft| draft.seal.end.0[23] = 1,
        |draft| (draft.seal.end, draft.seal.keys) = (draft.seal.start, Records::default()),
    ];
    range_changes.into_iter().for_each(|change| assert!(matches!(check_change(change), Violation::SealRange { .. })));
    assert!(matches!(check_change(|draft| draft.floor_ms += 1), Violation::Floor { .. }));
    assert!(matches!(check_change(|draft| draft.floor_ms -= 1), Violation::Floor { .. }));
    let time_changes: [fn(&mut Draft); 3] = [
        |draft| draft.receipts = build_receipts(START_MS - 10_001, 5..6),
        |draft| draft.receipts = build_receipts(draft.time_ms + MAX_CLOCK_SKEW_MS + 1, 5..6),
        |draft| draft.receipts = vec![Receipt { is_unique: 1.into(), ..build_receipts(START_MS, 5..6)[0] }],
    ];
    time_changes.into_iter().for_each(|change| assert!(matches!(check_change(change), Violation::CreationTime { .. })));
    assert_eq!(fixture.check_draft(correct), Ok(()));
}

#[test]
fn record_needs_its_body_and_stays_until_it_expires() {
    let (mut fixture, record_id, digest) = (Fixture::new(), Reference([3; 16]), RecordDigest([9; 10]));
    let record = BatchRecord { from: 0, record_id, digest, created_ms: START_MS, member: 0 };
    assert_eq!(record.build_slot().get_record(), Some(record));
    let id = PaymentId { from: 0, reference: record_id };
    let mut change_slot = |time_ms, hold, created_ms| {
        let order = OrderId { from: 0, reference: Reference::ZERO, created_ms };
        let bodies =
            vec![TransactionBody::from_order(order, PublicKey::ZERO, Action::RecordBatch { record_id, digest })];
        let hold_changes = vec![HoldChange { slot_index: 0.into(), hold }];
        let draft = Draft { bodies, hold_changes, ..fixture.build_draft(time_ms, Vec::new()) };
        fixture.check_draft(draft).map(|()| fixture.state.find_slots(&[id]).2[0])
    };
    let (expires_ms, refusal) = (START_MS + RECORD_RETENTION_MS, Err(Violation::UnnamedRecord(id)));
    assert_eq!(change_slot(START_MS, record.build_slot(), START_MS + 1), refusal);
    assert_eq!(change_slot(START_MS, record.build_slot(), START_MS), Ok(Some(0)));
    assert_eq!(change_slot(expires_ms, Hold::new_zeroed(), 0), refusal);
    assert_eq!(change_slot(expires_ms + 1, Hold::new_zeroed(), 0), Ok(None));
}

#[test]
fn test_bug_3101_exported_write_set_has_only_the_slots_that_changed_after_the_checkpoint() {
    let build_change = |slot_index: u32, amount: u64| HoldChange {
        slot_index: slot_index.into(),
        hold: Hold { amount: amount.into(), ..Hold::new_zeroed() },
    };
    let apply_changes = |fixture: &Fixture, hold_changes: &[HoldChange]| {
        let summary = OutputSummary { salt: Salt::ZERO, supply: SUPPLY, window_floor: 0 };
        let extension = OutputExtension { summary, hold_changes: hold_changes.into() };
        let outputs = Outputs::with_extension(Records::default(), Records::default(), Some(extension));
        let height = fixture.state.get_summary().height + 1;
        fixture.state.apply_outputs(height, &outputs, &fixture.compute_root(&outputs)).unwrap();
    };
    let mut fixture = Fixture::new();
    apply_changes(&fixture, &Vec::from_iter((0..100).map(|slot_index| build_change(slot_index, 1))));
    fixture.reopen_state();
    apply_changes(&fixture, &[build_change(7, 2), build_change(100, 2)]);
    apply_changes(&fixture, &[build_change(3, 0), build_change(7, 3)]);
    let expected = [build_change(3, 0), build_change(7, 3), build_change(100, 2)];
    assert_eq!(fixture.state.export_write_set().write_set.hold_changes, expected);
}

#[test]
fn upgrade_carries_stored_and_recent_hashes_also_while_an_earlier_checkpoint_is_written() {
    for is_stored in [false, true] {
        let mut fixture = Fixture::new();
        let mut expected = fixture.append_version_2(0..70_000);
        if is_stored {
            fixture.reopen_state();
        }
        expected.extend(fixture.append_version_2(70_000..70_010));
        let job = fixture.state.begin_checkpoint().unwrap();
        let carry_second = (START_MS + MAX_CLOCK_SKEW_MS) / 1000;
        fixture.seal_cursor = WindowKey::from_second(carry_second + 1);
        let draft = Draft { floor_ms: START_MS + UPGRADE_PAUSE_MS, ..fixture.build_draft(START_MS, Vec::new()) };
        fixture.check_draft(draft).unwrap();

        // One write set can span the upgrade only from a checkpoint without a payment window.
        let merged = fixture.state.export_write_set();
        let additions = merged.write_set.window.map(|window| window.additions.len());
        assert_eq!((merged.write_set.new_height, additions), if is_stored { (1, None) } else { (3, Some(70_010)) });
        job.write_checkpoint(&fixture.directory.path().join("2.manifest"), &Pacing::default()).unwrap();
        fixture.reopen_state();
        assert!(fixture.state.get_checkpoint().read_order_bucket(carry_second).unwrap() == expected);
        assert_eq!(fixture.state.count_window_hashes(), 70_010);
    }
}
