//! The senders' keys.

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qledger_client::Client;
use qledger_node::key_file::open_key;
use qledger_types::{AccountId, Action, Hash, Height, PublicKey, Reference, SigningKey, Transaction, TransactionBody};

use super::input::Payment;
use crate::commands::transfer::require_test_keys;

pub enum Signer {
    TestKeys,
    AccountKeys(HashMap<AccountId, Arc<dyn SigningKey>>),
}

impl Signer {
    /// Checks the keys against the ledger, because a row that is signed with a wrong key is blocked until it expires.
    pub async fn load(client: &Client, key_paths: &[PathBuf], senders: BTreeSet<AccountId>) -> Result<Self> {
        let get_account = async |id| client.get_account(id).await.with_context(|| format!("cannot read sender {id}"));
        if key_paths.is_empty() {
            // Account ids are dense, so the highest one covers the others.
            if let Some(id) = senders.last() {
                require_test_keys(client)?;
                let is_test_key = get_account(*id).await?.key == qledger_load::keys::derive_public_key(*id);
                ensure!(is_test_key, "--key FILE is required, because account {id} does not have its test key");
            }
            return Ok(Self::TestKeys);
        }
        let keys = key_paths.iter().map(|path| open_key(path).map(|key| (key.get_public_key(), key)));
        let (keys, mut account_keys) = (keys.collect::<Result<HashMap<_, _>>>()?, HashMap::new());
        for id in senders {
            let owner = get_account(id).await?.key;
            let key = keys.get(&owner).with_context(|| format!("no --key owns account {id}, whose key is {owner}"))?;
            account_keys.insert(id, key.clone());
        }
        Ok(Self::AccountKeys(account_keys))
    }

    /// Each reference is random, so that equal payments get distinct ids.
    pub fn sign_payments(
        &self,
        chain_id: &Hash,
        payments: &[&Payment],
        expiry_height: Height,
    ) -> Result<Vec<Transaction>> {
        let bodies = payments.iter().map(|Payment { from, to, amount, .. }| {
            let action = Action::Transfer { to: *to, amount: *amount };
            TransactionBody::new(*from, PublicKey::ZERO, action, Reference(rand::random()), expiry_height)
        });
        match self {
            Self::TestKeys => Ok(qledger_load::keys::sign_bodies(chain_id, &bodies.collect::<Vec<_>>())),
            Self::AccountKeys(keys) => bodies
                .map(|body| {
                    let key = &keys[&body.from.get()];
                    Ok(TransactionBody { key: key.get_public_key(), ..body }.try_sign(chain_id, key)?)
                })
                .collect(),
        }
    }
}
