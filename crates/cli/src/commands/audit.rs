//! `qledger audit`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qledger_execution::ExecutorProcess;
use qledger_quorum::verify_finality;
use qledger_registry::{build_tip, check_block};
use qledger_state::{BlockInput, CertifiedState};
use qledger_storage::Archive;
use qledger_types::{
    Batch, Block, CertifiedHeader, ChainTip, ChainVerifier, FinalizedBlock, Genesis, Height, LaneTip, Registry,
    SignatureLibrary,
};
use rayon::prelude::*;

use super::executor::{BuiltInExecutor, resolve_program};
use super::genesis::locate_checkpoint;
use crate::connection::NetworkArguments;
use crate::output::{print_line, print_progress};
use crate::trust::confirm_header;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_EXECUTOR_THREADS: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    /// The data directory of a node that keeps all history. It is only read, and the node may be running
    data_dir: PathBuf,
    /// The state at height 0 [default: genesis.checkpoint beside the genesis]
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// The built-in executor that re-executes the blocks
    #[arg(long, value_name = "NAME", default_value = "flat")]
    executor: BuiltInExecutor,
    /// Any other executor program, instead of a built-in one
    #[arg(long, value_name = "PATH", conflicts_with = "executor")]
    program: Option<PathBuf>,
    /// The last height to audit. It is an error if the archive ends earlier [default: the last one stored]
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
    to_height: Option<Height>,
    /// How long to wait for a running node to fetch a missing block or batch, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 15)]
    wait: u32,
    #[command(flatten)]
    network: NetworkArguments,
}

struct Audit {
    verifier: ChainVerifier,
    executor: ExecutorProcess,
    tip: ChainTip,
    /// Kept apart from the executor, so that the invariant check does not depend on it.
    state: CertifiedState,
    signature_count: usize,
    settled_count: usize,
    rejected_count: usize,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let genesis = arguments.network.load_genesis()?;
    let chain_id = genesis.compute_chain_id();
    let open_archive = || Archive::open(&arguments.data_dir, chain_id);
    let mut archive = open_archive()?;
    let stored_height = archive.list_stored_heights().last().map(|heights| *heights.end());
    let last_height = arguments.to_height.or(stored_height).context("the archive holds no block")?;
    let genesis_path = arguments.network.genesis.as_deref().context("--genesis FILE is required")?;
    let checkpoint_path = arguments.checkpoint.unwrap_or_else(|| locate_checkpoint(genesis_path));
    let thread_count = rayon::current_num_threads().min(MAX_EXECUTOR_THREADS);
    let state = CertifiedState::open(&checkpoint_path, &genesis.state_root, thread_count)
        .context("the checkpoint is not the state of this genesis")?;
    state.disable_checkpoints();
    let program = match &arguments.program {
        Some(path) => resolve_program(path, Vec::new())?,
        None => arguments.executor.build_program()?,
    };
    let mut executor = ExecutorProcess::start(&program, &chain_id, thread_count, Some(&checkpoint_path))?;
    let root = executor.import_checkpoint(&std::path::absolute(checkpoint_path)?)?;
    ensure!(root == genesis.state_root, "the executor imports state root {root}, expected {}", genesis.state_root);

    let (verifier, tip) = (ChainVerifier(chain_id), genesis.build_tip());
    let mut audit = Audit { verifier, executor, tip, state, signature_count: 0, settled_count: 0, rejected_count: 0 };
    let mut next_report = Instant::now() + PROGRESS_INTERVAL;
    for height in 1..=last_height {
        let deadline = Instant::now() + Duration::from_secs(arguments.wait.into());
        let mut check_height = || loop {
            if let Some((finalized, batches)) = archive.read_block(height)?.zip(archive.read_block_batches(height)?) {
                return audit.check_block(finalized, &batches);
            }
            ensure!(Instant::now() < deadline, "the block or one of its batches is damaged, pruned or not fetched yet");
            std::thread::sleep(POLL_INTERVAL);
            archive = open_archive()?;
        };
        check_height().with_context(|| format!("the audit FAILED at height {height}"))?;
        if Instant::now() >= next_report {
            next_report = Instant::now() + PROGRESS_INTERVAL;
            print_progress!("height {height} of {last_height}");
        }
    }
    let trusted_header = confirm_tip(&arguments.network, &genesis, &archive, &audit.tip)
        .with_context(|| format!("the audit FAILED: block {last_height} is not confirmed as the network's"))?;
    let Audit { tip, state, signature_count, settled_count, rejected_count, executor, .. } = audit;
    print_line!("The audit passed: heights 1 to {last_height}, re-executed with {}", executor.get_name());
    print_line!("  certificates  {last_height}, over {} membership changes", tip.registry.membership.epoch);
    print_line!("  transactions  {signature_count} signatures; {settled_count} settled, {rejected_count} rejected");
    let (supply, account_count) = (state.compute_supply()?, state.get_summary().account_count);
    print_line!("  supply        {supply} in {account_count} accounts, changed only by the issuer");
    print_line!("  block hash    {}\n  state root    {}", tip.block_hash, tip.result.state_root);
    print_line!("  trusted header {trusted_header}");
    Ok(ExitCode::SUCCESS)
}

/// Confirms the last audited block, whose hash chain covers all earlier ones.
fn confirm_tip(network: &NetworkArguments, genesis: &Genesis, archive: &Archive, tip: &ChainTip) -> Result<String> {
    let read_certified = |height| {
        let convert_block = |stored: FinalizedBlock| CertifiedHeader {
            header: stored.block.header.clone(),
            certificate: stored.certificate,
        };
        anyhow::Ok(archive.read_block(height)?.map(convert_block))
    };
    let certified = read_certified(tip.height)?.filter(|certified| certified.header.compute_hash() == tip.block_hash);
    let certified = certified.context("the archive changed during the audit")?;
    let mut contains_trusted = false;
    if let Some(trusted) = network.trusted_header.filter(|trusted| trusted.height > 0)
        && let Some(stored) = read_certified(trusted.height)?
    {
        let actual = stored.header.compute_hash();
        ensure!(
            actual == trusted.block_hash,
            "the archive has block hash {actual}, expected the trusted header {trusted}"
        );
        let mut parent_hash = tip.block_hash;
        for height in tip.height + 1..=trusted.height {
            let child = read_certified(height)?.filter(|child| child.header.parent_hash == parent_hash);
            parent_hash = child
                .with_context(|| format!("block {height} is missing or has another parent"))?
                .header
                .compute_hash();
        }
        contains_trusted = true;
    }
    confirm_header(network, genesis, &certified, |_| contains_trusted)
}

impl Audit {
    fn check_block(&mut self, finalized: FinalizedBlock, batches: &[Arc<Batch>]) -> Result<()> {
        let FinalizedBlock { block, certificate, outputs: stored_outputs, .. } = finalized;
        verify_finality(&self.tip.registry.membership, &self.verifier, &block.header, &certificate)?;
        let next_registry = check_block(&self.tip, &self.verifier, &block)?;
        check_batch_chains(&self.tip.registry, &block, batches)?;
        batches.par_iter().try_for_each(|batch| check_signatures(&self.verifier, batch))?;

        let transactions: Vec<_> = batches.iter().map(|batch| batch.get_transactions()).collect();
        let settings = self.tip.registry.membership.build_block_settings();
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
    use qledger_types::{Action, Body, Hash, LaneCut, Reference, TransactionBody};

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
