//! The checks of one block after another.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qledger_execution::{ExecutorProcess, Program};
use qledger_quorum::verify_finality;
use qledger_registry::{build_tip, check_block};
use qledger_state::{BlockInput, CertifiedState};
use qledger_types::{
    Batch, Block, ChainTip, ChainVerifier, FinalizedBlock, Hash, LaneTip, Registry, SignatureLibrary, SupplyRecord,
};
use rayon::prelude::*;

pub struct Audit {
    verifier: ChainVerifier,
    pub executor: ExecutorProcess,
    pub tip: ChainTip,
    /// Kept apart from the executor, so that the invariant check does not depend on it.
    pub state: CertifiedState,
    pub signature_count: usize,
    pub settled_count: usize,
    pub rejected_count: usize,
}

impl Audit {
    /// `checkpoint_path` must hold the state after `tip`.
    pub fn start(
        chain_id: Hash,
        tip: ChainTip,
        checkpoint_path: &Path,
        program: &Program,
        thread_count: usize,
    ) -> Result<Self> {
        let state_root = tip.result.state_root;
        let state =
            CertifiedState::open(checkpoint_path, &state_root, thread_count).with_context(|| match tip.height {
                0 => "the checkpoint is not the state of this genesis".into(),
                height => format!("the checkpoint is not the state of height {height}"),
            })?;
        state.disable_checkpoints();
        let mut executor = ExecutorProcess::start(program, &chain_id, thread_count, Some(checkpoint_path))?;
        let root = executor.import_checkpoint(&std::path::absolute(checkpoint_path)?)?;
        ensure!(root == state_root, "the executor imports state root {root}, expected {state_root}");
        let verifier = ChainVerifier(chain_id);
        Ok(Self { verifier, executor, tip, state, signature_count: 0, settled_count: 0, rejected_count: 0 })
    }

    /// The code and the supply of each asset from 1 on.
    pub fn list_other_supplies(&self) -> Vec<(String, u64)> {
        let read_supply = |id| {
            let (_, table, slot_indexes) = self.state.find_slots(&[SupplyRecord::build_slot_id(id)]);
            Some(table.get_slot(slot_indexes[0]? as usize)?.get_supply()?.supply)
        };
        let assets = self.tip.registry.membership.rules.iter().flat_map(|rules| (0..).zip(&rules.assets).skip(1));
        assets.map(|(id, asset)| (asset.code.clone(), read_supply(id).unwrap_or(0))).collect()
    }

    pub fn check_block(&mut self, finalized: FinalizedBlock, batches: &[Arc<Batch>]) -> Result<()> {
        let FinalizedBlock { block, certificate, outputs: stored_outputs, .. } = finalized;
        verify_finality(&self.tip.registry.membership, &self.verifier, &block.header, &certificate)?;
        let next_registry = check_block(&self.tip, &self.verifier, &block)?;
        check_batch_chains(&self.tip.registry, &block, batches)?;
        batches.par_iter().try_for_each(|batch| check_signatures(&self.verifier, batch))?;

        let transactions: Vec<_> = batches.iter().map(|batch| batch.get_transactions()).collect();
        let settings = self.tip.build_block_settings(block.header.time_ms, block.body.records_restart());
        self.executor.set_largest_bucket_count(self.state.count_largest_bucket());
        let (result, _) = self.executor.execute_block(
            block.header.height,
            block.header.time_ms,
            settings.as_ref(),
            &transactions,
            false,
        )?;
        let certified = certificate.value.result;
        ensure!(result == certified, "the executor gives {result:?}, but the certificate has {certified:?}");
        ensure!(stored_outputs.matches_result(&certified), "the stored receipts or changes are not the certified ones");
        self.executor.commit_block()?;
        let (chain_id, height, time_ms) = (self.verifier.0, block.header.height, block.header.time_ms);
        let input = BlockInput { chain_id, height, time_ms, settings: settings.as_ref(), batches: &transactions };
        self.state.check_outputs(&input, &stored_outputs, &certified.state_root)?;
        self.state.apply_outputs(height, &stored_outputs, &certified.state_root)?;

        let settled_count = stored_outputs.get_receipts().iter().filter(|receipt| receipt.is_settled()).count();
        self.settled_count += settled_count;
        self.rejected_count += stored_outputs.get_receipts().len() - settled_count;
        self.signature_count += transactions.iter().map(|batch| batch.len()).sum::<usize>();
        self.tip = build_tip(&block.header, certified, next_registry);
        Ok(())
    }
}

/// Checks that `batches` are exactly the hash chains from each lane's finalized tip to its tip in the block.
fn check_batch_chains(registry: &Registry, block: &Block, batches: &[Arc<Batch>]) -> Result<()> {
    let mut batches = batches.iter();
    for cut in &block.body.cut {
        let (lane, mut tip) = (cut.lane, registry.progress.lane_tips[usize::from(cut.lane)]);
        let owner = &registry.membership.validators[usize::from(lane)];
        while tip.sequence < cut.tip.sequence {
            let (header, sequence) = (batches.next().context("a batch is missing")?.get_header(), tip.sequence + 1);
            let is_linked = (header.lane, header.sequence, header.parent) == (lane, sequence, tip.hash);
            ensure!(is_linked, "batch {sequence} of lane {lane} does not extend its parent");
            let is_owned = header.signer == owner.key || owner.former_keys.contains(&header.signer);
            ensure!(is_owned, "batch {sequence} of lane {lane} names the foreign signer {}", header.signer);
            tip = LaneTip { sequence, hash: header.compute_hash() };
        }
        ensure!(tip == cut.tip, "the batches of lane {lane} do not lead to the block's tip");
    }
    ensure!(batches.next().is_none(), "the archive lists a batch that the block does not include");
    Ok(())
}

/// Uses the signature library that nodes do not use by default, so that a defect in theirs is found.
fn check_signatures(verifier: &ChainVerifier, batch: &Batch) -> Result<()> {
    let header = batch.get_header();
    let (lane, sequence) = (header.lane, header.sequence);
    ensure!(header.is_signed_by(&header.signer, verifier), "batch {sequence} of lane {lane} has an invalid signature");
    let are_valid = SignatureLibrary::Zebra.verify_transactions(&verifier.0, batch.get_transactions());
    ensure!(are_valid, "a transaction in batch {sequence} of lane {lane} has an invalid signature");
    Ok(())
}

#[cfg(test)]
mod tests {
    use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
    use qledger_types::{Action, Body, LaneCut, Reference, TransactionBody};

    use super::*;

    #[test]
    fn substituted_batch_and_forged_transaction_are_detected() {
        let tip = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 2).build_tip();
        let (verifier, key) = (ChainVerifier(tip.block_hash), derive_validator_key(1));
        let action = Action::Transfer { to: 1, amount: 5 };
        let valid = TransactionBody::new(0, key.get_public_key(), action, Reference::ZERO, 9).sign(&verifier.0, &key);
        let mut forged = valid;
        forged.body.amount = 6.into();
        let [valid, forged] = [valid, forged]
            .map(|transaction| Arc::new(Batch::seal(&verifier.0, &key, 1, LaneTip::EMPTY, [transaction][..].into())));
        let cut = vec![LaneCut { lane: 1, tip: LaneTip { sequence: 1, hash: valid.compute_hash() } }];
        let body = Body { cut, operations: Vec::new(), transaction_count: None };
        let block = Block { header: qledger_registry::build_header(&tip, &verifier, 0, 1, &body).unwrap().0, body };

        assert!(check_signatures(&verifier, &valid).is_ok() && check_signatures(&verifier, &forged).is_err());
        check_batch_chains(&tip.registry, &block, std::slice::from_ref(&valid)).unwrap();
        for batches in [vec![], vec![forged], vec![valid.clone(), valid]] {
            assert!(check_batch_chains(&tip.registry, &block, &batches).is_err());
        }
    }
}
