//! V63 refuses wrong supplies and credit whose state root is consistent. The vectors show that it accepts right ones.

use qledger_state::{BlockInput, CertifiedState, StateError, Violation, write_genesis};
use qledger_types::*;
use zerocopy::FromZeros;
use zerocopy::little_endian::U32;

const KEY: PublicKey = PublicKey([1; 32]);
/// Accounts 0 and 1 issue assets 0 and 1, which accounts 2 and 3 hold.
const FOREIGN_ACCOUNT: AccountId = 3;
const CREDIT: CreditRecord = CreditRecord { account: FOREIGN_ACCOUNT, granted: 5, limit: 5, expires_ms: 7 };
const SET_CREDIT: Action = Action::SetCredit { to: FOREIGN_ACCOUNT, limit: 5, expires_ms: 7 };
const FUND: Action = Action::Fund { to: FOREIGN_ACCOUNT, amount: 5 };

fn build_account(asset: AssetId, balance: u64) -> Account {
    Account::new_admitted(KEY, balance, 1, asset)
}

fn build_supply(supply: u64) -> Hold {
    SupplyRecord { asset: 1, supply }.build_slot()
}

/// The first block, with one settled body. Its window is that of version 3, which needs no seal.
fn check_block(
    from: AccountId,
    action: Action,
    accounts: &[(AccountId, Account)],
    slots: &[Hold],
) -> Result<(), Violation> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("genesis");
    let genesis = [Account::new(KEY, 0), Account::new(KEY, 0), build_account(0, 10), build_account(1, 0)];
    let state = CertifiedState::open(&path, &write_genesis(&path, &genesis).unwrap().state_root, 1).unwrap();
    let body = TransactionBody::from_order(OrderId { from, reference: Reference::ZERO, created_ms: 0 }, KEY, action);
    let receipt =
        Receipt { id: body.compute_id(&Hash::ZERO), kind: body.kind, from: body.from, ..Receipt::new_zeroed() };
    let extension = OutputExtension {
        summary: OutputSummary { salt: Salt::ZERO, supply: 10, window_floor: 0 },
        hold_changes: (0..).zip(slots).map(|(index, &hold)| HoldChange { slot_index: U32::new(index), hold }).collect(),
    };
    let changes = accounts.iter().map(|&(id, account)| AccountChange { id: id.into(), account }).collect();
    let outputs = Outputs::with_extension([receipt][..].into(), changes, Some(extension));
    let rules = Rules { version: 3, issuer: Some(0), ..Rules::default() };
    let settings = BlockSettings { rule_version: 4, other_issuers: vec![1], ..rules.build_block_settings(1, 1) };
    let batches: &[&[_]] = &[&[Transaction { body, signature: Signature::ZERO }]];
    let block = BlockInput { chain_id: Hash::ZERO, height: 1, time_ms: 0, settings: Some(&settings), batches };
    let Err(StateError::RootMismatch { actual: root, .. }) = state.check_outputs(&block, &outputs, &Hash::ZERO) else {
        panic!("a wrong root was accepted");
    };
    state.check_outputs(&block, &outputs, &root).map_err(|error| match error {
        StateError::Violation { violation, .. } => violation,
        error => panic!("{error}"),
    })
}

#[test]
fn each_asset_is_conserved_and_issued_only_by_its_issuer() {
    let funded = &[(FOREIGN_ACCOUNT, build_account(1, 5))];
    assert_eq!(check_block(1, FUND, funded, &[build_supply(5)]), Ok(()));
    assert!(matches!(check_block(0, FUND, funded, &[build_supply(5)]), Err(Violation::Unauthorized { .. })));
    for (slots, actual) in [(&[][..], 0), (&[build_supply(6)], 6)] {
        assert_eq!(check_block(1, FUND, funded, slots), Err(Violation::SupplyRecord { asset: 1, actual, issued: 5 }));
    }
    let (transfer, sender) = (Action::Transfer { to: FOREIGN_ACCOUNT, amount: 5 }, (2, build_account(0, 5)));
    let converted = check_block(2, transfer, &[sender, funded[0]], &[]);
    assert_eq!(converted, Err(Violation::Conservation { asset: 0, actual: -5, issued: 0 }));
    let relabelled = check_block(2, transfer, &[sender, (FOREIGN_ACCOUNT, build_account(0, 5))], &[]);
    assert_eq!(relabelled, Err(Violation::Asset(FOREIGN_ACCOUNT)));
}

#[test]
fn credit_follows_the_signed_limit() {
    let check_credit = |from, action, record: Option<CreditRecord>, has_credit| {
        let granted = record.map_or(5, |record| record.granted);
        let slots = Vec::from_iter([build_supply(granted)].into_iter().chain(record.map(|record| record.build_slot())));
        check_block(from, action, &[(FOREIGN_ACCOUNT, build_account(1, granted).with_credit_flag(has_credit))], &slots)
    };
    assert_eq!(check_credit(1, SET_CREDIT, Some(CREDIT), true), Ok(()));
    assert!(matches!(check_credit(0, SET_CREDIT, Some(CREDIT), true), Err(Violation::Unauthorized { .. })));
    for (action, record, has_credit) in [
        (FUND, Some(CREDIT), true),
        (FUND, None, true),
        (SET_CREDIT, None, false),
        (SET_CREDIT, Some(CREDIT), false),
        (SET_CREDIT, Some(CreditRecord { granted: 6, ..CREDIT }), true),
        (SET_CREDIT, Some(CreditRecord { limit: 4, ..CREDIT }), true),
        (SET_CREDIT, Some(CreditRecord { expires_ms: 0, ..CREDIT }), true),
    ] {
        assert_eq!(check_credit(1, action, record, has_credit), Err(Violation::Credit(FOREIGN_ACCOUNT)), "{record:?}");
    }
}
