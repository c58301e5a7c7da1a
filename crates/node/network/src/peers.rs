//! The table of validators, observers, seeds and sessions, and the admission rules over it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use qledger_types::PublicKey;
use tokio::time::Instant;

use crate::Role;
use crate::session::Session;
use crate::socket::get_source;
use crate::wire::{Hello, Refusal};

pub(crate) struct PeerTable {
    own_key: PublicKey,
    max_unknown_peers: usize,
    /// Addresses to dial, without the own key.
    pub validators: HashMap<PublicKey, String>,
    /// The registered address of the own key, if the membership has it.
    pub own_address: Option<String>,
    observers: HashSet<PublicKey>,
    /// The key last seen at each seed address.
    pub seed_keys: BTreeMap<String, PublicKey>,
    /// The key last seen at each validator address where it was not the registered one, as after a rotation.
    unexpected_keys: BTreeMap<String, PublicKey>,
    /// The key that was registered at each validator address before the current one.
    pub former_keys: BTreeMap<String, PublicKey>,
    /// The wire versions of each validator or seed address whose latest dial failed on them.
    pub incompatible_versions: BTreeMap<String, crate::VersionRange>,
    /// A closed session stays here until its last event is delivered, so that its successor can wait for it.
    pub sessions: HashMap<PublicKey, Arc<Session>>,
    pub last_session_number: u64,
}

impl PeerTable {
    pub(crate) fn new(own_key: PublicKey, max_unknown_peers: usize) -> Self {
        Self {
            own_key,
            max_unknown_peers,
            validators: HashMap::new(),
            own_address: None,
            observers: HashSet::new(),
            seed_keys: BTreeMap::new(),
            unexpected_keys: BTreeMap::new(),
            former_keys: BTreeMap::new(),
            incompatible_versions: BTreeMap::new(),
            sessions: HashMap::new(),
            last_session_number: 0,
        }
    }

    pub(crate) fn get_role(&self, key: &PublicKey) -> Role {
        if self.validators.contains_key(key) {
            Role::Validator
        } else if self.observers.contains(key) {
            Role::Observer
        } else if self.seed_keys.values().any(|seed_key| seed_key == key) {
            Role::Seed
        } else {
            Role::Unknown
        }
    }

    pub(crate) fn get_open_session(&self, key: &PublicKey) -> Option<&Arc<Session>> {
        self.sessions.get(key).filter(|session| session.is_open())
    }

    pub(crate) fn iterate_open_sessions(&self) -> impl Iterator<Item = &Arc<Session>> {
        self.sessions.values().filter(|session| session.is_open())
    }

    fn iterate_unknown_sessions(&self) -> impl Iterator<Item = &Arc<Session>> {
        self.iterate_open_sessions().filter(|session| self.get_role(&session.peer) == Role::Unknown)
    }

    /// Checks whether `key` may have any connection.
    pub(crate) fn check_key(&self, key: &PublicKey) -> Result<(), Refusal> {
        if *key == self.own_key { Err(Refusal::SameKey) } else { Ok(()) }
    }

    /// Checks whether `key` may have a session from `address`. Returns the session that it would replace (N15).
    pub(crate) fn check_admission(
        &self,
        key: &PublicKey,
        hello: &Hello,
        address: SocketAddr,
    ) -> Result<Option<&Session>, Refusal> {
        self.check_key(key)?;
        // N3: two processes that took turns would both complete a recovery, and then both vote.
        let is_in_use = |held: &Hello| held.incarnation != hello.incarnation && held.assignment >= hello.assignment;
        if self.get_open_session(key).is_some_and(|session| is_in_use(&session.hello)) {
            return Err(Refusal::KeyInUse);
        }
        if self.get_role(key) != Role::Unknown {
            return Ok(None);
        }
        let others: Vec<_> = self.iterate_unknown_sessions().filter(|session| session.peer != *key).collect();
        if others.len() < self.max_unknown_peers {
            return Ok(None);
        }
        let mut by_source: HashMap<IpAddr, Vec<&Session>> = HashMap::new();
        for session in others {
            by_source.entry(get_source(session.remote_address)).or_default().push(session);
        }
        // A difference of one would only move the larger count to the other source.
        let min_count = by_source.get(&get_source(address)).map_or(0, Vec::len) + 2;
        let largest = by_source.into_values().max_by_key(Vec::len).filter(|sessions| sessions.len() >= min_count);
        let newest = largest.into_iter().flatten().max_by_key(|session| session.start_time);
        newest.map(Some).ok_or(Refusal::UnknownPeerLimit(self.max_unknown_peers as u64))
    }

    /// Checks whether `key` may send a request.
    pub(crate) fn check_access(&self, key: &PublicKey) -> Result<(), Refusal> {
        self.check_key(key)?;
        if self.get_role(key).is_served() { Ok(()) } else { Err(Refusal::UnknownKey) }
    }

    pub(crate) fn set_validators(&mut self, mut validators: HashMap<PublicKey, String>) {
        self.own_address = validators.remove(&self.own_key);
        let former = self.validators.drain().filter(|(key, _)| !validators.contains_key(key));
        self.former_keys.extend(former.map(|(key, address)| (address, key)));
        for keys in [&mut self.unexpected_keys, &mut self.former_keys] {
            keys.retain(|address, _| validators.values().any(|other| other == address));
        }
        self.validators = validators;
        self.update_sessions();
    }

    pub(crate) fn set_own_key(&mut self, key: PublicKey) {
        self.validators.extend(self.own_address.take().map(|address| (self.own_key, address)));
        (self.own_key, self.own_address) = (key, self.validators.remove(&key));
    }

    pub(crate) fn list_observers(&self) -> Vec<PublicKey> {
        self.observers.iter().copied().collect()
    }

    pub(crate) fn set_observers(&mut self, observers: HashSet<PublicKey>) {
        self.observers = observers;
        self.update_sessions();
    }

    /// Ends each session whose access has changed (N19).
    fn update_sessions(&self) {
        for session in self.iterate_open_sessions() {
            match (session.is_served, self.get_role(&session.peer).is_served()) {
                // The next session's connected event makes consensus repeat what this one withheld.
                (false, true) => session.close_connections(&"the key is now admitted"),
                (true, false) => _ = session.revocation_time.get_or_init(Instant::now),
                _ => {}
            }
        }
    }

    /// Records that `key` answered at a validator's `address` instead of the registered key.
    pub(crate) fn record_unexpected_key(&mut self, address: &str, key: PublicKey) {
        self.unexpected_keys.insert(address.to_owned(), key);
    }

    /// The addresses for a request connection, the likeliest first (N25).
    pub(crate) fn list_addresses(&self, key: &PublicKey) -> Vec<String> {
        if let Some(session) = self.get_open_session(key).filter(|session| session.is_dialer) {
            return vec![session.remote_address.to_string()];
        }
        let answered = self.seed_keys.iter().chain(&self.unexpected_keys).filter(|(_, other)| *other == key);
        let configured = self.validators.get(key).into_iter().chain(answered.map(|(address, _)| address));
        let mut addresses: Vec<_> = configured.cloned().collect();
        addresses.dedup();
        addresses
    }
}
