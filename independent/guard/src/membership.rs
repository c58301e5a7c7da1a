//! Queries on a membership.

use crate::crypto::{Hash, Key, hash_value, tag};
use crate::error::Result;
use crate::formats::*;
use crate::quorum::{MAX_IMPLEMENTATIONS, Voter, check_quorum, get_bit};

#[derive(Clone, Debug)]
pub struct HashedMembership {
    pub hash: Hash,
    pub membership: Membership,
}

impl From<Membership> for HashedMembership {
    fn from(membership: Membership) -> Self {
        HashedMembership { hash: hash_value(tag::MEMBERSHIP, &membership), membership }
    }
}

impl Validator {
    pub fn from_entry(entry: ValidatorEntry) -> Self {
        Validator {
            entry,
            declaration_sequence: 0,
            former_keys: Vec::new(),
            rotation_count: 0,
            has_double_proposal: false,
            has_double_vote: false,
            pardoned_height: 0,
        }
    }

    pub fn is_active(&self) -> bool {
        self.entry.stake > 0
    }

    pub fn is_jailed(&self) -> bool {
        self.has_double_proposal || self.has_double_vote
    }

    /// Lists the current key and then the former ones.
    pub fn list_keys(&self) -> impl Iterator<Item = &Key> {
        std::iter::once(&self.entry.key).chain(&self.former_keys)
    }
}

impl Membership {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Membership {
            epoch: 0,
            change_count: 0,
            parameters: genesis.parameters,
            implementations: genesis.implementations.clone(),
            validators: genesis.validators.iter().cloned().map(Validator::from_entry).collect(),
            rules: genesis.rules.clone(),
            restart: None,
        }
    }

    pub fn get_rule_version(&self) -> u16 {
        self.rules.as_ref().map_or(1, |rules| rules.settings.version)
    }

    pub fn get_incarnation(&self) -> u64 {
        self.restart.as_ref().map_or(0, |approved| approved.manifest.incarnation)
    }

    pub fn get_total_stake(&self) -> u128 {
        self.validators.iter().map(|validator| u128::from(validator.entry.stake)).sum()
    }

    /// Returns the attested set that names every registered implementation.
    pub fn get_implementation_set(&self) -> u8 {
        ((1u16 << self.implementations.len().min(MAX_IMPLEMENTATIONS)) - 1) as u8
    }

    pub fn check_implementation(&self, implementation: u8) -> Result<()> {
        let is_registered = self.get_implementation_set() & get_bit(implementation) != 0;
        ensure!(is_registered, "implementation {implementation} is not registered");
        Ok(())
    }

    pub fn get_validator(&self, id: u16) -> Result<&Validator> {
        self.validators.get(usize::from(id)).ok_or_else(|| error!("validator {id} does not exist"))
    }

    pub fn get_validator_mut(&mut self, id: u16) -> Result<&mut Validator> {
        self.validators.get_mut(usize::from(id)).ok_or_else(|| error!("validator {id} does not exist"))
    }

    pub fn get_active_validator(&self, id: u16) -> Result<&Validator> {
        let validator = self.get_validator(id)?;
        ensure!(validator.is_active(), "validator {id} is removed");
        Ok(validator)
    }

    pub fn get_active_validator_mut(&mut self, id: u16) -> Result<&mut Validator> {
        self.get_active_validator(id)?;
        self.get_validator_mut(id)
    }

    pub fn list_active_validators(&self) -> impl Iterator<Item = (u16, &Validator)> {
        (0..=u16::MAX).zip(&self.validators).filter(|(_, validator)| validator.is_active())
    }

    pub fn find_active_validator(&self, key: &Key) -> Option<(u16, &Validator)> {
        self.list_active_validators().find(|(_, validator)| validator.entry.key == *key)
    }

    /// Lists the selected active validators as voters that attest only their own implementation.
    pub fn list_plain_voters(&self, is_selected: impl Fn(u16, &Validator) -> bool) -> Vec<Voter> {
        let build_voter = |(id, validator): (u16, &Validator)| Voter {
            validator: id,
            attested: get_bit(validator.entry.implementation),
            declaration: None,
        };
        self.list_active_validators().filter(|(id, validator)| is_selected(*id, validator)).map(build_voter).collect()
    }

    /// Returns whether the selected active validators form a quorum if each attests every implementation.
    pub fn can_form_quorum(&self, is_selected: impl Fn(u16, &Validator) -> bool) -> bool {
        let mut voters = self.list_plain_voters(is_selected);
        voters.iter_mut().for_each(|voter| voter.attested = u8::MAX);
        check_quorum(self, &voters).is_ok()
    }
}
