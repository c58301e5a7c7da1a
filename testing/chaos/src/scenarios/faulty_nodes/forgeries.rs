//! Payments and operations that nobody has authorized. Only a node with a seeded bug admits them.

use anyhow::Result;
use qledger_bugs::RESERVED_ACCOUNT_COUNT;
use qledger_load::keys::{TestKey, derive_public_key};
use qledger_node::key_file::read_key;
use qledger_types::*;

use crate::harness::{Harness, get_unix_time_ms};

/// The validator with the least stake.
fn get_attacker(harness: &Harness) -> Result<(ValidatorId, SecretKey)> {
    let node_index = harness.devnet.count_nodes() - 1;
    Ok((node_index.try_into()?, read_key(&harness.devnet.get_layout().get_operator_key_path(node_index))?))
}

/// Returns the key of an attacker's account, a transfer from a victim to it, and the opposite transfer.
fn build_theft(harness: &Harness) -> (TestKey, [TransactionBody; 2]) {
    let victim = harness.options.accounts - RESERVED_ACCOUNT_COUNT;
    let build_body = |from, to, amount| {
        let order = OrderId { from, reference: Reference(rand::random()), created_ms: get_unix_time_ms() };
        TransactionBody::from_order(order, derive_public_key(from), Action::Transfer { to, amount })
    };
    (TestKey::new(victim + 1), [build_body(victim, victim + 1, 1000), build_body(victim + 1, victim, 1)])
}

/// A transfer with the signature of another key.
pub fn forge_transfer(harness: &Harness) -> Result<Vec<Transaction>> {
    let (attacker_key, [theft, _]) = build_theft(harness);
    Ok(sign_bulk(&harness.devnet.get_genesis().compute_chain_id(), &attacker_key, &[theft])?)
}

/// A bulk with a valid signature by the key of its last row. Its first row has another key.
pub fn forge_bulk(harness: &Harness) -> Result<Vec<Transaction>> {
    let (attacker_key, bodies) = build_theft(harness);
    Ok(sign_bulk(&harness.devnet.get_genesis().compute_chain_id(), &attacker_key, &bodies)?)
}

/// A change that names an account as the issuer, with one operator's approval repeated up to all stake.
pub fn forge_change(harness: &Harness) -> Result<Operation> {
    let (genesis, (attacker, key)) = (harness.devnet.get_genesis(), get_attacker(harness)?);
    let change = Change { sequence: 1, action: ChangeAction::SetIssuer(Some(harness.options.accounts - 1)) };
    let signature = change.clone().sign(&genesis.compute_chain_id(), &key).signature;
    let count = genesis.build_membership().sum_stake().div_ceil(genesis.validators[usize::from(attacker)].stake);
    let approvals = vec![Approval { operator_key: key.get_public_key(), signature }; count.try_into()?];
    Ok(Operation::Change(ApprovedChange { change, approvals }))
}

/// Another operator's rotation of validator 0 to the address of that operator's node.
pub fn forge_rotation(harness: &Harness) -> Result<Operation> {
    let (genesis, (attacker, key)) = (harness.devnet.get_genesis(), get_attacker(harness)?);
    let address = genesis.validators[usize::from(attacker)].address.clone();
    let rotation = Rotation { validator: 0, sequence: 1, key: genesis.validators[0].key, address };
    Ok(Operation::Rotation(rotation.sign(&genesis.compute_chain_id(), &key)))
}
