//! Changes of the rules, the members, the issuer and operator keys.

use qledger_registry::preview_change;
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_operator_key};
use qledger_types::{ChangeAction, Hash, Member, Membership, Parameters, PublicKey, RuleSettings, Rules, encode};

fn build_membership() -> Membership {
    build_genesis(&DEFAULT_STAKES, Hash::ZERO, 9).build_membership()
}

fn apply_actions(actions: &[ChangeAction]) -> Result<Membership, String> {
    let apply_action = |membership: Membership, action| preview_change(&membership, 1, action);
    actions.iter().try_fold(build_membership(), apply_action).map_err(|error| error.to_string())
}

fn build_activation() -> ChangeAction {
    ChangeAction::SetRules(Rules::default().get_settings())
}

fn build_registration(id: u16, name: &str, account: u32) -> ChangeAction {
    ChangeAction::SetMember { id, member: Member { name: name.into(), account: Some(account), account_quota: 5 } }
}

#[test]
fn membership_with_rules_round_trips_and_has_another_hash() {
    let upgraded = apply_actions(&[build_activation(), build_registration(1, "bank", 3)]).unwrap();
    assert_eq!(borsh::from_slice::<Membership>(&encode(&upgraded)).unwrap(), upgraded);
    assert_ne!(Membership { rules: None, ..upgraded.clone() }.compute_hash(), upgraded.compute_hash());
}

#[test]
fn shorter_blocks_keep_the_lifetime_and_the_window_limit() {
    for (block_interval_ms, window_limit) in [(1000, 1 << 26), (100, 1 << 26), (50, 1 << 27)] {
        let activation = ChangeAction::SetRules(RuleSettings { window_limit, ..Rules::default().get_settings() });
        let parameters = ChangeAction::SetParameters(Parameters { block_interval_ms, ..Parameters::default() });
        let membership = apply_actions(&[activation, parameters]).unwrap();
        let heights = u64::from(membership.get_max_lifetime().unwrap());
        assert_eq!(heights * u64::from(block_interval_ms), 1_024_000);
        assert!(heights * membership.get_block_limit() <= window_limit);
    }
}

#[test]
fn initial_rules_are_valid_and_bound_the_windows_at_every_block_interval() {
    for (block_interval_ms, expected_lifetime_ms) in [(1000, 1_024_000), (63, 1_024_000), (60, 983_040), (50, 819_200)]
    {
        let parameters = ChangeAction::SetParameters(Parameters { block_interval_ms, ..Parameters::default() });
        let settings = Rules::from_block_interval(block_interval_ms).get_settings();
        let membership = apply_actions(&[parameters, ChangeAction::SetRules(settings)]).unwrap();
        assert_eq!(settings.max_lifetime_ms, expected_lifetime_ms);
        assert!(membership.get_window_heights() * membership.get_block_limit() <= 1 << 26);
    }
}

#[test]
fn invalid_changes_name_their_cause() {
    let (settings, old_key) = (Rules::default().get_settings(), derive_operator_key(0).get_public_key());
    let replace_key = |new_key| ChangeAction::ReplaceOperatorKey { old_key, new_key };
    assert!(apply_actions(&[build_registration(1, "bank", 3)]).unwrap_err().contains("need rule version 2"));
    for (action, expected) in [
        (ChangeAction::SetRules(RuleSettings { version: 2, ..settings }), "at least the current 3"),
        (ChangeAction::SetRules(RuleSettings { version: 4, ..settings }), "rule version is 4"),
        (ChangeAction::SetRules(RuleSettings { max_lifetime_ms: 1000, ..settings }), "max_lifetime_ms"),
        (ChangeAction::SetRules(RuleSettings { window_limit: 1 << 20, ..settings }), "window_limit"),
        (ChangeAction::SetRules(RuleSettings { hold_quota: 1 << 24, ..settings }), "hold_quota"),
        (build_registration(0, "other", 4), "member id is 0"),
        (build_registration(3, "other", 4), "member id is 3"),
        (build_registration(2, "bank", 4), "used twice"),
        (ChangeAction::SetIssuer(Some(3)), "already acts"),
        (replace_key(PublicKey::ZERO), "small order"),
        (replace_key(derive_operator_key(1).get_public_key()), "must be no operator's"),
    ] {
        let error = apply_actions(&[build_activation(), build_registration(1, "bank", 3), action]).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}
