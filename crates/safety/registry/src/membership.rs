//! What makes a membership acceptable, in genesis and after every change.

use std::collections::BTreeSet;

use qledger_quorum::can_form_quorum;
use qledger_types::{
    FIRST_GENESIS_VERSION_WITH_RULES, GENESIS_VERSION, Genesis, MAX_IMPLEMENTATIONS, MAX_TOTAL_STAKE, MAX_VALIDATORS,
    Membership, PROTOCOL_VERSION, ValidatorEntry,
};

pub(crate) const MAX_NAME_BYTES: usize = 64;
const MAX_ADDRESS_BYTES: usize = 255;
const MAX_IMPLEMENTATION_NAME_BYTES: usize = 32;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct MembershipError(pub(crate) String);

pub(crate) fn require_condition(holds: bool, describe: impl FnOnce() -> String) -> Result<(), MembershipError> {
    if holds { Ok(()) } else { Err(MembershipError(describe())) }
}

pub(crate) fn check_text(field: &str, text: &str, max_bytes: usize) -> Result<(), MembershipError> {
    require_condition((1..=max_bytes).contains(&text.len()) && !text.contains(char::is_control), || {
        format!("{field} {text:.80?} must have 1 to {max_bytes} bytes and no control characters")
    })
}

pub fn check_genesis(genesis: &Genesis) -> Result<(), MembershipError> {
    let (expected, form) = if genesis.rules.is_some() {
        (genesis.version.clamp(FIRST_GENESIS_VERSION_WITH_RULES, GENESIS_VERSION), "with")
    } else {
        (PROTOCOL_VERSION, "without")
    };
    require_condition(genesis.version == expected, || {
        format!("genesis version is {}, expected {expected} {form} `rules`", genesis.version)
    })?;
    check_text("network_name", &genesis.network_name, MAX_NAME_BYTES)?;
    check_membership(&genesis.build_membership())
}

/// Checks the fields that do not depend on other validators.
pub fn check_entry(entry: &ValidatorEntry) -> Result<(), MembershipError> {
    check_text("name", &entry.name, MAX_NAME_BYTES)?;
    check_text("operator", &entry.operator, MAX_NAME_BYTES)?;
    check_text("address", &entry.address, MAX_ADDRESS_BYTES)?;
    let has_port = entry.address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    require_condition(has_port, || format!("address {:?} is not host:port", entry.address))
}

pub fn check_membership(membership: &Membership) -> Result<(), MembershipError> {
    check_parameters(membership)?;
    crate::rules::check_rules(membership)?;
    check_implementations(&membership.implementations)?;
    require_condition(membership.validators.len() <= MAX_VALIDATORS, || {
        format!("there are {} validators, expected at most {MAX_VALIDATORS}", membership.validators.len())
    })?;
    let mut keys = BTreeSet::new();
    for validator in &membership.validators {
        check_entry(validator)?;
        require_condition(usize::from(validator.implementation) < membership.implementations.len(), || {
            format!("validator {:?} names the unknown implementation {}", validator.name, validator.implementation)
        })?;
        // Former keys stay reserved, or evidence could not be attributed to one validator.
        for key in validator.former_keys.iter().chain([&validator.key]) {
            require_condition(keys.insert(*key), || format!("validator key {key} is used twice"))?;
        }
    }
    let total_stake: u128 = membership.validators.iter().map(|validator| u128::from(validator.stake)).sum();
    require_condition(total_stake <= MAX_TOTAL_STAKE.into(), || {
        format!("total stake {total_stake} exceeds {MAX_TOTAL_STAKE}")
    })?;
    require_condition(can_form_quorum(membership, membership.list_active().map(|(id, _)| id)), || {
        let count = membership.parameters.min_implementations;
        format!("no quorum is possible: min_implementations is {count}, and each needs 2% of all stake")
    })
}

fn check_parameters(membership: &Membership) -> Result<(), MembershipError> {
    let parameters = membership.parameters;
    require_condition((50..=60_000).contains(&parameters.block_interval_ms), || {
        format!("block_interval_ms is {}, expected 50 to 60000", parameters.block_interval_ms)
    })?;
    require_condition(parameters.min_implementations >= 2, || {
        format!("min_implementations is {}, expected at least 2", parameters.min_implementations)
    })?;
    let (numerator, denominator) =
        (parameters.implementation_quorum.numerator, parameters.implementation_quorum.denominator);
    require_condition(numerator <= denominator && 2 * u64::from(numerator) > u64::from(denominator), || {
        format!("implementation_quorum is {numerator}/{denominator}, expected above 1/2 and at most 1")
    })
}

fn check_implementations(names: &[String]) -> Result<(), MembershipError> {
    require_condition(names.len() <= MAX_IMPLEMENTATIONS, || {
        format!("there are {} implementations, expected at most {MAX_IMPLEMENTATIONS}", names.len())
    })?;
    require_condition(names.iter().collect::<BTreeSet<_>>().len() == names.len(), || {
        "an implementation is named twice".into()
    })?;
    names.iter().try_for_each(|name| {
        check_text("implementation", name, MAX_IMPLEMENTATION_NAME_BYTES)?;
        require_condition(name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-')), || {
            format!("implementation {name:?} may hold only a-z, 0-9 and -")
        })
    })
}
