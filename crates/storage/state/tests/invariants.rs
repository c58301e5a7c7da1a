//! V26 refuses wrong outputs whose state root is consistent. The conformance vectors show that it accepts right ones.

use qledger_state::{BlockInput, CertifiedState, StateError, Violation, write_genesis};
use qledger_types::*;
use zerocopy::FromZeros;

const ISSUER: AccountId = 0;
const KEY: PublicKey = PublicKey([1; 32]);
const OTHER_KEY: PublicKey = PublicKey([2; 32]);
const TRANSFER: Action = Action::Transfer { to: 2, amount: 3 };
const FUND: Action = Action::Fund { to: 2, amount: 5 };

/// Four accounts of 10 each.
struct Fixture {
    state: CertifiedState,
    _directory: tempfile::TempDir,
}

#[derive(Default)]
struct Case<'a> {
    bodies: &'a [(AccountId, PublicKey, Action)],
    /// The indexes of the bodies that have a settled receipt.
    settled_indexes: &'a [usize],
    balances: &'a [(AccountId, u64)],
    first_slot: Option<Hold>,
    /// `None` selects rule version 1.
    supply: Option<u64>,
    time_ms: u64,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("genesis");
        let root = write_genesis(&path, &[Account::new(KEY, 10); 4]).unwrap().state_root;
        Self { state: CertifiedState::open(&path, &root, 1).unwrap(), _directory: directory }
    }

    /// Applies the block if it passes.
    fn check_block(&self, case: Case) -> Result<(), Violation> {
        let build_transaction = |&(from, key, action): &(AccountId, PublicKey, Action)| Transaction {
            body: TransactionBody::new_unique(PaymentId { from, reference: Reference::ZERO }, key, action, 0, 9),
            signature: Signature::ZERO,
        };
        let transactions: Vec<_> = case.bodies.iter().map(build_transaction).collect();
        let receipts = case.settled_indexes.iter().map(|index| transactions[*index].body).map(|body| Receipt {
            id: body.compute_id(&Hash::ZERO),
            kind: body.kind,
            from: body.from,
            ..Receipt::new_zeroed()
        });
        let changes = case
            .balances
            .iter()
            .map(|&(id, balance)| AccountChange { id: id.into(), account: Account::new(KEY, balance) });
        let extension = case.supply.map(|supply| OutputExtension {
            summary: OutputSummary { salt: Salt::ZERO, supply, window_floor: 0 },
            hold_changes: case.first_slot.into_iter().map(|hold| HoldChange { slot_index: 0.into(), hold }).collect(),
        });
        let outputs = Outputs::with_extension(receipts.collect(), changes.collect(), extension);
        let settings = case
            .supply
            .map(|_| Rules { version: 3, issuer: Some(ISSUER), ..Rules::default() }.build_block_settings(1, 1));
        let (height, time_ms) = (self.state.get_summary().height + 1, case.time_ms);
        let block = BlockInput {
            chain_id: Hash::ZERO,
            height,
            time_ms,
            settings: settings.as_ref(),
            batches: &[&transactions],
        };
        let Err(StateError::RootMismatch { actual: root, .. }) =
            self.state.check_outputs(&block, &outputs, &Hash::ZERO)
        else {
            panic!("a wrong root was accepted");
        };
        match self.state.check_outputs(&block, &outputs, &root) {
            Err(StateError::Violation { violation, .. }) => return Err(violation),
            result => result.unwrap(),
        }
        assert!(self.state.apply_outputs(height, &outputs, &Hash::ZERO).is_err());
        self.state.apply_outputs(height, &outputs, &root).unwrap();
        Ok(())
    }
}

#[test]
fn minted_unit_is_refused_before_at_and_after_the_upgrade() {
    let (fixture, bodies) = (Fixture::new(), &[(1, KEY, TRANSFER)]);
    for (supply, moved) in [(None, 3), (Some(40), 6), (Some(40), 9)] {
        let minting = Case { bodies, balances: &[(1, 10 - moved), (2, 11 + moved)], supply, ..Case::default() };
        assert_eq!(fixture.check_block(minting), Err(Violation::Conservation { asset: 0, actual: 1, issued: 0 }));
        let inflated = Case { supply: Some(41), ..Case::default() };
        assert_eq!(fixture.check_block(inflated), Err(Violation::Supply { actual: 41, expected: 40 }));
        let balances = &[(1, 10 - moved), (2, 10 + moved)];
        assert_eq!(fixture.check_block(Case { bodies, balances, supply, ..Case::default() }), Ok(()));
    }
}

#[test]
fn fund_counts_once_and_only_with_the_current_key_of_the_issuer() {
    let rotation = (ISSUER, KEY, Action::RotateKey { key: OTHER_KEY });
    let forged_rotation = (ISSUER, OTHER_KEY, rotation.2);
    let cases: [(&[_], &[usize], bool); 7] = [
        (&[(ISSUER, KEY, FUND)], &[0], true),
        (&[rotation, (ISSUER, OTHER_KEY, FUND)], &[0, 1], true),
        (&[(ISSUER, KEY, FUND)], &[0, 0], false),
        (&[(1, KEY, FUND)], &[0], false),
        (&[(ISSUER, OTHER_KEY, FUND)], &[0], false),
        (&[rotation, (ISSUER, KEY, FUND)], &[0, 1], false),
        (&[forged_rotation, (ISSUER, OTHER_KEY, FUND)], &[0, 1], false),
    ];
    for (bodies, settled_indexes, is_authorized) in cases {
        let case = Case { bodies, settled_indexes, balances: &[(2, 15)], supply: Some(45), ..Case::default() };
        match (Fixture::new().check_block(case), is_authorized) {
            (Ok(()), true) | (Err(Violation::Unauthorized { .. }), false) => {}
            (result, _) => panic!("{bodies:?} gave {result:?}"),
        }
    }
}

#[test]
fn only_named_and_opened_accounts_change() {
    for id in [0, 3, 4] {
        let case =
            Case { bodies: &[(1, KEY, TRANSFER)], balances: &[(id, if id < 4 { 10 } else { 0 })], ..Case::default() };
        assert_eq!(Fixture::new().check_block(case), Err(Violation::UnnamedAccount(id)));
    }
}

#[test]
fn hold_is_released_only_after_its_expiry_and_only_to_its_sender() {
    let (fixture, supply) = (Fixture::new(), Some(40));
    let hold = Hold { from: 1.into(), to: 2.into(), amount: 3.into(), expires_ms: 100.into(), ..Hold::new_zeroed() };
    let bodies = &[(1, KEY, Action::Hold { to: 2, amount: 3, expires_ms: 100, message_hash: MessageHash::ZERO })];
    fixture
        .check_block(Case { bodies, balances: &[(1, 7)], first_slot: Some(hold), supply, ..Case::default() })
        .unwrap();
    let release_hold = |time_ms, balance| {
        let first_slot = Some(Hold::new_zeroed());
        fixture.check_block(Case { balances: &[balance], first_slot, supply, time_ms, ..Case::default() })
    };
    assert_eq!(release_hold(100, (1, 10)), Err(Violation::UnnamedHold(hold.get_id().unwrap())));
    assert_eq!(release_hold(101, (2, 13)), Err(Violation::UnnamedAccount(2)));
    assert_eq!(release_hold(101, (1, 10)), Ok(()));
}
