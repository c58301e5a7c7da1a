//! Random operations of every kind, with values near the limits of `spec/registry.md`. Many are invalid.

use qledger_registry::preview_activation;
use qledger_types::*;
use rand::RngExt;

use crate::chain::Chain;

impl Chain {
    /// `registry` is the one after the block's earlier operations.
    pub fn draw_operation(&mut self, registry: &Registry) -> Operation {
        let membership = &*registry.membership;
        let id = self.random.random_range(0..membership.validators.len()) as ValidatorId;
        let (member, incarnation) = (&membership.validators[usize::from(id)], membership.get_incarnation());
        let height = (self.get_height() + 1).saturating_sub(self.draw_item(&[0, 1, 1, 2, 5, 64, 65, 66, 70]));
        if !registry.progress.staged.is_empty() && self.draw_one_in(2) {
            return self.draw_activation(registry);
        }
        match self.random.random_range(0..10) {
            0 | 1 => Operation::Evidence(self.draw_evidence(id, member, height, incarnation)),
            2 => Operation::Rejoin(self.sign_content(
                Rejoin { validator: id, height },
                &member.operator_key,
                incarnation,
            )),
            3 => {
                // Any other implementation could leave the chain without a quorum.
                let implementation = self.draw_item(&[member.implementation, member.implementation, 9]);
                let sequence = self.draw_item(&[0, 1, 1, 5, 300]) + member.declaration_sequence;
                let declaration = Declaration { validator: id, implementation, sequence };
                Operation::Declaration(self.sign_content(declaration, &member.operator_key, 0))
            }
            4 => self.draw_rotation(id, member),
            _ => {
                let sequence = membership.change_count + 1 + u64::from(self.draw_one_in(20));
                let change = Change { sequence, action: self.draw_action(membership, id) };
                Operation::Change(ApprovedChange { approvals: self.draw_approvals(membership, &change, 0.05), change })
            }
        }
    }

    fn draw_evidence(&mut self, id: ValidatorId, member: &Validator, height: Height, incarnation: u64) -> Evidence {
        let key = self.draw_item(&[&member.former_keys[..], &[member.key]].concat());
        let hashes = [Hash::ZERO, Hash([self.draw_item(&[0, 1, 1, 1]); 32])];
        if self.draw_one_in(2) {
            let build_proposal = |block_hash| Proposal { height, round: 0, proposer: id, block_hash };
            let [first, second] = hashes.map(|hash| self.sign_content(build_proposal(hash), &key, incarnation).into());
            return Evidence::DoubleProposal { first, second };
        }
        let [first, second] = hashes.map(|block_hash| {
            let value = Value { block_hash, result: self.links[0].tip.result };
            let (choice, attested) = (Choice::Value(value), ImplementationSet(self.random.random()));
            let vote =
                Vote { height, round: 1, phase: Phase::Prevote, choice, validator: id, attested, declaration: None };
            self.sign_content(vote, &key, incarnation).into()
        });
        Evidence::DoubleVote { first, second }
    }

    fn draw_address(&mut self) -> String {
        self.draw_item(&["a:1", "b.example:65535", "[::1]:0", ":+07", "a:1", "c:2", "a:65536", "a", "\u{85}:1"]).into()
    }

    fn draw_rotation(&mut self, id: ValidatorId, member: &Validator) -> Operation {
        let new_key = self.create_key();
        let key = self.draw_item(&[new_key, new_key, member.key, *member.former_keys.first().unwrap_or(&new_key)]);
        let rotation =
            Rotation { validator: id, sequence: member.rotation_count + 1, key, address: self.draw_address() };
        let key_signature = self.sign_content(rotation.clone(), &key, 0).signature;
        let rotation = self.sign_content(rotation, &member.operator_key, 0);
        if self.draw_one_in(2) {
            Operation::Rotation(rotation)
        } else {
            Operation::ProvedRotation { rotation, key_signature }
        }
    }

    fn draw_account(&mut self) -> Option<AccountId> {
        self.draw_item(&[None, None, Some(0), Some(1), Some(2), Some(3), Some(4), Some(5), Some(NO_ACCOUNT)])
    }

    fn draw_action(&mut self, membership: &Membership, id: ValidatorId) -> ChangeAction {
        let (stake, member) = (self.draw_item(&[0, 1, 3, 10, 40, 1 << 53]), &membership.validators[usize::from(id)]);
        match self.random.random_range(0..14) {
            0 => {
                let (key, new_key) = (self.create_key(), self.create_key());
                let (operator_key, address) = (self.draw_item(&[new_key, member.operator_key]), self.draw_address());
                let implementation = self.random.random_range(0..5);
                let entry =
                    ValidatorEntry { key, operator_key, address, stake, implementation, ..member.entry.clone() };
                ChangeAction::AddValidator(entry)
            }
            1 => ChangeAction::RemoveValidator(id),
            2 => ChangeAction::SetStake { validator: id, stake },
            3 => ChangeAction::Unjail(id),
            4 => {
                let (numerator, denominator) = self.draw_item(&[(2, 3), (2, 3), (4, 6), (1, 2), (1, 1), (51, 100)]);
                ChangeAction::SetParameters(Parameters {
                    block_interval_ms: self.draw_item(&[49, 50, 70, 200, 1000, 60_000]),
                    min_implementations: self.draw_item(&[1, 2, 3, 3, 3, 4]),
                    implementation_quorum: Fraction { numerator, denominator },
                })
            }
            5 => ChangeAction::AddImplementation(self.draw_item(&["flat", "x-1", "y", "Z", ""]).into()),
            6 | 7 => ChangeAction::SetRules(RuleSettings {
                version: self.random.random_range(1..6),
                max_lifetime_ms: self.draw_item(&[1999, 2000, 16_000, 300_000, 300_000, 43_200_000]),
                window_limit: self.draw_item(&[1 << 21, 1 << 22, 1 << 26, 1 << 26, u64::MAX]),
                hold_quota: self.draw_item(&[0, 1000, 1 << 23]),
            }),
            8 => {
                let (name, account) = (self.draw_item(&["a", "b", "c", "d", ""]).into(), self.draw_account());
                let member = Member { name, account, account_quota: self.random.random() };
                ChangeAction::SetMember { id: self.random.random_range(0..4), member }
            }
            9 => ChangeAction::SetIssuer(self.draw_account()),
            10 => {
                let new_key = self.create_key();
                let new_key = self.draw_item(&[new_key, new_key, membership.validators[0].operator_key]);
                ChangeAction::ReplaceOperatorKey { old_key: member.operator_key, new_key }
            }
            11 => ChangeAction::UpgradeConsensus,
            12 => {
                let (code, scale) =
                    (self.draw_item(&["EUR", "USD", "X12", "1AB"]).into(), self.draw_item(&[2, 2, 18, 19]));
                let asset = Asset { code, scale, issuer: self.draw_account() };
                ChangeAction::SetAsset { id: self.random.random_range(0..3), asset }
            }
            _ => ChangeAction::SetPerimeter { is_closed: self.draw_one_in(2) },
        }
    }

    fn draw_activation(&mut self, registry: &Registry) -> Operation {
        let (action, parent_height) = (self.draw_item(&registry.progress.staged), self.get_height() - 1);
        let next = preview_activation(&registry.membership, parent_height + 1, &action);
        let (action_hash, mut signatures) = (action.compute_hash(), Vec::new());
        for (id, member) in self.draw_validators(next.as_ref().unwrap_or(&registry.membership), 0.08) {
            let height =
                parent_height.saturating_sub(if self.draw_one_in(6) { self.draw_item(&[10, 11, 40]) } else { 0 });
            let (implementation, sequence) = (self.random.random_range(0..5), self.random.random_range(0..2));
            let declaration = self.draw_one_in(10).then_some(Declaration { validator: id, implementation, sequence });
            let attested = ImplementationSet(self.draw_item(&[255, 255, 15, 15, 15, 1 << member.implementation, 129]));
            let readiness = Readiness { key: member.key, action_hash, height, declaration, attested };
            signatures.push(self.sign_content(readiness, &member.key, 0));
        }
        Operation::Activation(Activation { action_hash, signatures })
    }
}
