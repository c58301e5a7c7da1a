//! The table of validators, seeds and sessions, and the admission rules over it.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use qledger_types::PublicKey;

use crate::Role;
use crate::session::Session;
use crate::socket::get_source;
use crate::wire::Refusal;

pub(crate) struct PeerTable {
    own_key: PublicKey,
    max_observers: usize,
    /// Addresses to dial, without the own key.
    pub validators: HashMap<PublicKey, String>,
    /// The key last seen at each seed address.
    pub seed_keys: BTreeMap<String, PublicKey>,
    /// A closed session stays here until its last event is delivered, so that its successor can wait for it.
    pub sessions: HashMap<PublicKey, Arc<Session>>,
    pub last_session_number: u64,
}

impl PeerTable {
    pub(crate) fn new(own_key: PublicKey, max_observers: usize) -> Self {
        Self {
            own_key,
            max_observers,
            validators: HashMap::new(),
            seed_keys: BTreeMap::new(),
            sessions: HashMap::new(),
            last_session_number: 0,
        }
    }

    pub(crate) fn get_role(&self, key: &PublicKey) -> Role {
        if self.validators.contains_key(key) {
            Role::Validator
        } else if self.seed_keys.values().any(|seed_key| seed_key == key) {
            Role::Seed
        } else {
            Role::Observer
        }
    }

    pub(crate) fn get_open_session(&self, key: &PublicKey) -> Option<&Arc<Session>> {
        self.sessions.get(key).filter(|session| session.is_open())
    }

    pub(crate) fn iterate_open_sessions(&self) -> impl Iterator<Item = &Arc<Session>> {
        self.sessions.values().filter(|session| session.is_open())
    }

    fn iterate_observers(&self) -> impl Iterator<Item = &Arc<Session>> {
        self.iterate_open_sessions().filter(|session| self.get_role(&session.peer) == Role::Observer)
    }

    /// Checks whether `key` may have any connection.
    pub(crate) fn check_key(&self, key: &PublicKey) -> Result<(), Refusal> {
        if *key == self.own_key { Err(Refusal::SameKey) } else { Ok(()) }
    }

    /// Checks whether `key` may have a session from `address`. Returns the session that it would replace (N15).
    pub(crate) fn check_admission(&self, key: &PublicKey, address: SocketAddr) -> Result<Option<&Session>, Refusal> {
        self.check_key(key)?;
        if self.get_role(key) != Role::Observer {
            return Ok(None);
        }
        let observers: Vec<_> = self.iterate_observers().filter(|session| session.peer != *key).collect();
        if observers.len() < self.max_observers {
            return Ok(None);
        }
        let mut by_source: HashMap<IpAddr, Vec<&Session>> = HashMap::new();
        for session in observers {
            by_source.entry(get_source(session.remote_address)).or_default().push(session);
        }
        // A difference of one would only move the larger count to the other source.
        let min_count = by_source.get(&get_source(address)).map_or(0, Vec::len) + 2;
        let largest = by_source.into_values().max_by_key(Vec::len).filter(|sessions| sessions.len() >= min_count);
        let newest = largest.into_iter().flatten().max_by_key(|session| session.start_time);
        newest.map(Some).ok_or(Refusal::ObserverLimit(self.max_observers as u64))
    }

    /// A removed validator stays connected as an observer if the limit allows it.
    pub(crate) fn set_validators(&mut self, mut validators: HashMap<PublicKey, String>) {
        validators.remove(&self.own_key);
        self.validators = validators;
        let mut observers: Vec<_> = self.iterate_observers().collect();
        observers.sort_by_key(|session| session.start_time);
        for session in observers.into_iter().skip(self.max_observers) {
            session.close_connections(&format_args!("max_observers ({}) is exceeded", self.max_observers));
        }
    }

    /// The address for a request connection: one that is known to work, else the configured or the announced one.
    pub(crate) fn find_address(&self, key: &PublicKey) -> Option<String> {
        let session = self.get_open_session(key);
        let seed_address = || self.seed_keys.iter().find(|(_, seed_key)| *seed_key == key).map(|(address, _)| address);
        match (session, self.validators.get(key).or_else(seed_address)) {
            (Some(session), _) if session.is_dialer => Some(session.remote_address.to_string()),
            (_, Some(address)) => Some(address.clone()),
            (session, None) => session.map(|session| {
                let mut address = session.remote_address;
                address.set_port(session.hello.listen_port);
                address.to_string()
            }),
        }
    }
}
