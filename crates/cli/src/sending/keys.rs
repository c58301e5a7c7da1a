//! The senders' keys.

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use qledger_client::Client;
use qledger_load::keys::KeyAssignment;
use qledger_node::key_file::open_key;
use qledger_schema::AccountView;
use qledger_types::{AccountId, PublicKey, SigningKey};

use crate::staleness::check_recent_account;

const MAX_CONCURRENT_READS: usize = 16;

pub enum SenderKeys {
    TestKeys(KeyAssignment),
    AccountKeys(HashMap<AccountId, Arc<dyn SigningKey>>),
}

impl SenderKeys {
    /// Uses a devnet's test keys if `key_paths` is empty. Checks the keys against proofs, because after sending, a
    /// refusal leaves the outcome unknown.
    pub async fn load_keys(client: &Client, key_paths: &[PathBuf], senders: BTreeSet<AccountId>) -> Result<Self> {
        if key_paths.is_empty() {
            let mut keys = KeyAssignment::default();
            // Account ids are dense, so the highest one covers the others.
            if let Some(&id) = senders.last() {
                keys = require_test_keys(&client.get_genesis().network_name)?;
                let actual = keys.get_key(id).get_public_key();
                let compare_keys = |account: Result<AccountView, _>| {
                    let expected = account?.key;
                    ensure!(
                        actual == expected,
                        "the signing key is {actual}, but account {id} has key {expected}; give --key"
                    );
                    Ok(())
                };
                check_recent_account(client, id, compare_keys).await?;
            }
            return Ok(Self::TestKeys(keys));
        }
        let keys = open_keys(key_paths)?;
        let select_key = |id, expected| {
            keys.get(&expected)
                .cloned()
                .with_context(|| format!("no --key owns account {id}, which has key {expected}"))
        };
        map_public_keys(client, senders, select_key).await.map(Self::AccountKeys)
    }

    /// `sender` must be one of those that were loaded.
    pub fn get_key(&self, sender: AccountId) -> Arc<dyn SigningKey> {
        match self {
            Self::TestKeys(keys) => Arc::new(keys.get_key(sender)),
            Self::AccountKeys(keys) => Arc::clone(&keys[&sender]),
        }
    }
}

pub fn open_keys(paths: &[PathBuf]) -> Result<HashMap<PublicKey, Arc<dyn SigningKey>>> {
    paths.iter().map(|path| open_key(path).map(|key| (key.get_public_key(), key))).collect()
}

pub async fn fetch_public_keys(client: &Client, ids: BTreeSet<AccountId>) -> Result<HashMap<AccountId, PublicKey>> {
    map_public_keys(client, ids, |_, key| Ok(key)).await
}

async fn map_public_keys<T>(
    client: &Client,
    ids: BTreeSet<AccountId>,
    map_key: impl Fn(AccountId, PublicKey) -> Result<T> + Copy,
) -> Result<HashMap<AccountId, T>> {
    let reads =
        ids.into_iter().map(|id| check_recent_account(client, id, move |account| Ok((id, map_key(id, account?.key)?))));
    stream::iter(reads).buffered(MAX_CONCURRENT_READS).try_collect().await
}

fn require_test_keys(network_name: &str) -> Result<KeyAssignment> {
    KeyAssignment::parse_network_name(network_name)
        .with_context(|| format!("--key FILE is required, because network {network_name:?} is no devnet"))
}
