//! What certificates and manifests prove: the height, the round, a lock and a restart (U4 to U6, U10, U11).

use std::sync::Arc;

use super::{Limits, Record, SigningGuard, ValidBlock};
use crate::certificate::verify_round_certificate;
use crate::crypto::{Domain, hash_value, tag};
use crate::error::Result;
use crate::formats::*;
use crate::membership::HashedMembership;
use crate::restart::verify_restart;
use crate::verdict::{Check, Denial, OrRefuse};

impl SigningGuard {
    /// U11. The verifier remembers a valid certificate, and nothing else changes.
    pub fn prepare_certificate(&mut self, certificate: &Certificate) {
        if let Ok(membership) = self.get_membership()
            && certificate.height >= self.get_height()
        {
            let _ = self.verifier.verify_certificate(&self.get_domain(), &membership, certificate);
        }
    }

    /// U4, without U9.
    pub(super) fn verify_prevote_quorum(&mut self, certificate: &Certificate) -> Result<(), Denial> {
        let (membership, height) = (self.get_membership()?, self.get_height());
        require!(
            Certificate,
            certificate.phase == Phase::Prevote && certificate.height == height,
            "U4: the certificate is a {:?} of height {}, expected a Prevote of height {height}",
            certificate.phase,
            certificate.height
        );
        self.verifier.verify_certificate(&self.get_domain(), &membership, certificate).or_refuse(Check::Certificate)
    }

    /// U4, without U9.
    pub(super) fn verify_valid_block(&mut self, valid: &ValidBlock) -> Result<(), Denial> {
        self.get_membership()?;
        let Block { header, body } = &valid.block;
        let is_certified = hash_value(tag::HEADER, header) == valid.certificate.value.block_hash;
        require!(Certificate, is_certified, "U4: the header is not the certified one");
        require!(Certificate, hash_value(tag::BODY, body) == header.body_hash, "U4: the body is not the header's");
        let actual = (header.height, header.membership_epoch, header.incarnation);
        let expected = (self.get_height(), self.record.membership_epoch, self.record.incarnation);
        require!(
            Certificate,
            actual == expected,
            "U4: height, epoch and incarnation are {actual:?}, expected {expected:?}"
        );
        let parent = Value { block_hash: header.parent_hash, result: header.parent_result };
        require!(
            Certificate,
            parent == self.record.parent.value,
            "U4: the block of height {} does not extend the finalized block and result",
            header.height
        );
        self.verify_prevote_quorum(&valid.certificate)
    }

    /// U5.
    pub(super) fn enter_height(
        &mut self,
        certified: &CertifiedHeader,
        supplied: Option<Membership>,
    ) -> Result<(), Denial> {
        if certified.header.height >= self.get_height() {
            self.verify_finalized_header(certified)?;
            self.observe_certificate(&certified.certificate)?;
            self.advance_position(certified);
        }
        self.accept_membership(supplied.map(HashedMembership::from).as_slice());
        Ok(())
    }

    fn verify_finalized_header(
        &mut self,
        CertifiedHeader { header, certificate }: &CertifiedHeader,
    ) -> Result<(), Denial> {
        let hashed = self.get_membership()?;
        if header.membership_epoch > self.record.membership_epoch {
            return Err(Denial::NeedsMembership { epoch: self.record.membership_epoch.saturating_add(1) });
        }
        let (epoch, expected_epoch) = (header.membership_epoch, hashed.membership.epoch);
        require!(Certificate, epoch == expected_epoch, "U5: the header has epoch {epoch}, expected {expected_epoch}");
        let latest_restart = self.record.manifest.as_ref().or(hashed.membership.restart.as_ref());
        let incarnation = latest_restart.map_or(0, |approved| approved.manifest.incarnation);
        let is_transition = header.next_membership_hash != hashed.hash;
        require!(
            Certificate,
            header.incarnation == incarnation || (header.incarnation > incarnation && is_transition),
            "U5: the header has incarnation {}, and the membership {incarnation}",
            header.incarnation
        );
        require!(
            Certificate,
            certificate.phase == Phase::Precommit
                && certificate.height == header.height
                && certificate.value.block_hash == hash_value(tag::HEADER, header),
            "U5: the certificate is no precommit certificate for the header of height {}",
            header.height
        );
        let domain = Domain { chain_id: self.chain_id, incarnation: header.incarnation };
        self.verifier.verify_certificate(&domain, &hashed, certificate).or_refuse(Check::Certificate)
    }

    fn advance_position(&mut self, CertifiedHeader { header, certificate }: &CertifiedHeader) {
        let record = &mut self.record;
        if header.next_membership_hash != record.membership_hash {
            record.membership_hash = header.next_membership_hash;
            record.membership_epoch = record.membership_epoch.saturating_add(1);
            self.supplied_membership = None;
        }
        record.parent = BlockId { height: header.height, value: certificate.value };
        record.incarnation = header.incarnation;
        record.manifest = None;
        record.limits.round_certificate = None;
        record.limits.lock.take_if(|lock| lock.certificate.height <= header.height);
    }

    fn accept_membership(&mut self, candidates: &[HashedMembership]) {
        if let Some(candidate) = candidates.iter().find(|candidate| candidate.hash == self.record.membership_hash) {
            self.supplied_membership = Some(Arc::new(candidate.clone()));
        }
    }

    /// U6.
    pub(super) fn enter_round(&mut self, certificate: RoundCertificate) -> Result<(), Denial> {
        if certificate.height != self.get_height() || certificate.round >= self.get_round() {
            self.verify_round_exit(&certificate)?;
            self.record.limits.round_certificate = Some(certificate);
        }
        Ok(())
    }

    pub(super) fn verify_round_exit(&self, certificate: &RoundCertificate) -> Result<(), Denial> {
        let (actual, expected) = (certificate.height, self.get_height());
        require!(Slot, actual == expected, "U6: the round certificate has height {actual}, expected {expected}");
        verify_round_certificate(&self.get_domain(), &self.get_membership()?.membership, certificate, self.thread_count)
            .or_refuse(Check::Certificate)
    }

    /// U10.
    pub(super) fn adopt_restart(&mut self, approved: ApprovedRestart, supplied: Vec<Membership>) -> Result<(), Denial> {
        let supplied: Vec<_> = supplied.into_iter().map(HashedMembership::from).collect();
        self.accept_membership(&supplied);
        let manifest = &approved.manifest;
        if manifest.incarnation <= self.record.incarnation {
            return Ok(());
        }
        verify_restart(&self.get_domain(), &self.get_membership()?.membership, &approved).or_refuse(Check::Restart)?;

        let Limits { record_id, is_complete, .. } = self.record.limits;
        let limits = Limits {
            used_slot: Slot { height: manifest.base.height, round: 0 },
            is_complete: is_complete || record_id.is_some_and(|id| manifest.record_ids.contains(&id)),
            record_id,
            ..Limits::default()
        };
        self.supplied_membership.take_if(|known| known.hash != manifest.membership_hash);
        self.record = Record {
            incarnation: manifest.incarnation,
            parent: manifest.base,
            membership_epoch: manifest.membership_epoch,
            membership_hash: manifest.membership_hash,
            manifest: Some(approved),
            limits,
        };
        self.early_proposal = None;
        self.accept_membership(&supplied);
        self.start_recovery();
        Ok(())
    }
}
