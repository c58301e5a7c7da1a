//! Changes of the rules, the members, the issuer and operator keys.

use qledger_registry::preview_change;
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_operator_key};
use qledger_types::{
    Asset, ChangeAction, Hash, Member, Membership, Parameters, PublicKey, RuleSettings, Rules, WindowSettings, encode,
};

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
        let activation =
            ChangeAction::SetRules(RuleSettings { window_limit, ..Rules::from_version(3, 1000).get_settings() });
        let parameters = ChangeAction::SetParameters(Parameters { block_interval_ms, ..Parameters::default() });
        let membership = apply_actions(&[activation, parameters]).unwrap();
        let heights = u64::from(membership.get_max_lifetime().unwrap());
        assert_eq!(heights * u64::from(block_interval_ms), 1_024_000);
        assert!(heights * membership.get_block_limit() <= window_limit);
    }
}

#[test]
fn initial_rules_of_version_3_are_valid_and_bound_the_windows_at_every_block_interval() {
    for (block_interval_ms, expected_lifetime_ms) in [(1000, 1_024_000), (63, 1_024_000), (60, 983_040), (50, 819_200)]
    {
        let parameters = ChangeAction::SetParameters(Parameters { block_interval_ms, ..Parameters::default() });
        let settings = Rules::from_version(3, block_interval_ms).get_settings();
        let membership = apply_actions(&[parameters, ChangeAction::SetRules(settings)]).unwrap();
        assert_eq!(settings.max_lifetime_ms, expected_lifetime_ms);
        assert!(membership.get_window_heights() * membership.get_block_limit() <= 1 << 26);
    }
}

#[test]
fn default_limits_sustain_100_000_transfers_per_second_at_every_block_interval() {
    for block_interval_ms in [50, 500, 1000] {
        let parameters = ChangeAction::SetParameters(Parameters { block_interval_ms, ..Parameters::default() });
        let membership = apply_actions(&[parameters, ChangeAction::SetRules(Rules::default().get_settings())]).unwrap();
        let rate = membership.get_burst_refill() * 1000 / u64::from(block_interval_ms);
        assert!(rate > 100_000, "{rate}/s with blocks of {block_interval_ms} ms");
        assert!(membership.get_burst_capacity() > 300 * (180_000 - rate));
    }
}

#[test]
fn lifetime_of_version_4_is_independent_of_the_block_interval() {
    for (block_interval_ms, max_lifetime_ms) in [(50, 2000), (50, 1_024_000), (50, 43_200_000), (60_000, 2000)] {
        let parameters = ChangeAction::SetParameters(Parameters { block_interval_ms, ..Parameters::default() });
        let settings = RuleSettings { max_lifetime_ms, ..Rules::default().get_settings() };
        let membership = apply_actions(&[parameters, ChangeAction::SetRules(settings)]).unwrap();
        assert!(membership.get_block_limit() >= 4096 && membership.get_burst_refill() > 0);
        let WindowSettings::Floor { lifetime_ms, .. } = membership.build_block_settings(0, 1, false).unwrap().window
        else {
            panic!()
        };
        assert_eq!(lifetime_ms, max_lifetime_ms);
    }
}

#[test]
fn floor_step_ignores_a_halt() {
    for (block_interval_ms, elapsed_ms, expected) in
        [(1000, 1000, 1250), (1000, 1_800_000, 5000), (50, 40, 50), (50, u64::MAX, 1250)]
    {
        let window = Rules::default().build_block_settings(block_interval_ms, elapsed_ms).window;
        assert!(
            matches!(window, WindowSettings::Floor { max_floor_step_ms, .. } if max_floor_step_ms == expected),
            "{window:?}"
        );
    }
}

#[test]
fn invalid_changes_name_their_cause() {
    let (settings, old_key) = (Rules::default().get_settings(), derive_operator_key(0).get_public_key());
    let replace_key = |new_key| ChangeAction::ReplaceOperatorKey { old_key, new_key };
    assert!(apply_actions(&[build_registration(1, "bank", 3)]).unwrap_err().contains("need rule version 2"));
    for (action, expected) in [
        (ChangeAction::SetRules(RuleSettings { version: 3, ..settings }), "at least the current 4"),
        (ChangeAction::SetRules(RuleSettings { version: 5, ..settings }), "rule version is 5"),
        (ChangeAction::SetRules(RuleSettings { max_lifetime_ms: 1000, ..settings }), "max_lifetime_ms"),
        (ChangeAction::SetRules(RuleSettings { max_lifetime_ms: 43_200_001, ..settings }), "expected 2000 to 43200000"),
        (
            ChangeAction::SetRules(RuleSettings { max_lifetime_ms: 43_200_000, window_limit: 1 << 25, ..settings }),
            "at least 43200000",
        ),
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

fn build_asset(id: u8, code: &str, scale: u8, issuer: Option<u32>) -> ChangeAction {
    ChangeAction::SetAsset { id, asset: Asset { code: code.into(), scale, issuer } }
}

#[test]
fn assets_and_the_perimeter_reach_the_block_settings_and_the_hash() {
    let mut actions = vec![build_activation(), build_registration(1, "bank", 3)];
    let mut hashes = vec![apply_actions(&actions).unwrap().compute_hash()];
    for action in [
        ChangeAction::SetPerimeter { is_closed: true },
        build_asset(0, "EUR", 2, Some(4)),
        build_asset(1, "JPY", 0, Some(5)),
        ChangeAction::SetIssuer(Some(6)),
    ] {
        actions.push(action);
        let membership = apply_actions(&actions).unwrap();
        assert_eq!(borsh::from_slice::<Membership>(&encode(&membership)).unwrap(), membership);
        assert!(!hashes.contains(&membership.compute_hash()));
        hashes.push(membership.compute_hash());
    }
    let settings = apply_actions(&actions).unwrap().rules.unwrap().build_block_settings(1000, 1);
    assert_eq!((Vec::from_iter(settings.list_issuers()), settings.is_perimeter_closed), (vec![6, 5], true));
}

#[test]
fn invalid_assets_and_perimeters_are_refused() {
    for (action, expected) in [
        (build_asset(2, "USD", 2, None), "asset id is 2"),
        (build_asset(1, "EUR", 2, None), "used twice"),
        (build_asset(1, "usd", 2, None), "asset code is"),
        (build_asset(1, "USD", 19, None), "expected 0 to 18"),
        (build_asset(1, "USD", 2, Some(4)), "already acts"),
        (build_asset(0, "EUR", 3, Some(4)), "neither can change"),
        (build_asset(0, "USD", 2, Some(4)), "neither can change"),
        (ChangeAction::SetPerimeter { is_closed: true }, "register the members first"),
    ] {
        let error = apply_actions(&[build_activation(), build_asset(0, "EUR", 2, Some(4)), action]).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    let version_3 = ChangeAction::SetRules(Rules::from_version(3, 1000).get_settings());
    assert!(apply_actions(&[version_3, build_asset(0, "EUR", 2, None)]).unwrap_err().contains("need rule version 4"));
    let assets = (0..=32).map(|id| build_asset(id, &format!("AA{id}"), 0, None));
    let actions = Vec::from_iter([build_activation()].into_iter().chain(assets));
    assert!(apply_actions(&actions[..33]).is_ok() && apply_actions(&actions).unwrap_err().contains("over 32 assets"));
}
