//! `qledger audit`: splits the history at checkpoints, audits the ranges, and checks that they form one chain.

mod branch;
mod checks;
mod progress;
pub(super) mod source;
mod stored_blocks;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use qledger_execution::Program;
use qledger_storage::SEGMENT_HEIGHTS;
use qledger_types::{CertifiedHeader, ChainTip, Genesis, Height, TrustedHeader};
use rayon::prelude::*;

use self::branch::Anchor;
use self::checks::Audit;
use self::progress::{Progress, RangeReport};
use self::source::Source;
use super::executor::{BuiltInExecutor, resolve_program};
use super::genesis::locate_checkpoint;
use crate::connection::{NetworkArguments, run_async};
use crate::output::{print_line, print_progress};
use crate::trust::{NodesBehind, confirm_header, is_conclusive, list_node_heads};

const MAX_EXECUTOR_THREADS: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    /// The data directory of a node that keeps all history, an archive's directory, or a TOML file with an
    /// `archive_store` section. It is only read, and the node may be running
    source: PathBuf,
    /// The state at height 0 [default: genesis.checkpoint beside the genesis]
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// The built-in executor that re-executes the blocks
    #[arg(long, value_name = "NAME", default_value = "flat")]
    executor: BuiltInExecutor,
    /// Any other executor program, instead of a built-in one
    #[arg(long, value_name = "PATH", conflicts_with = "executor")]
    program: Option<PathBuf>,
    /// The first height to audit. The audit starts at the last archived checkpoint below it. A data directory has
    /// none, so its audit starts at height 1
    #[arg(long, value_name = "HEIGHT", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    from_height: Height,
    /// The last height to audit. It is an error if the archive ends earlier [default: the last one stored]
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
    to_height: Option<Height>,
    /// How many ranges between archived checkpoints to audit at once. Each holds the whole state
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=256))]
    jobs: u16,
    /// Records each range that passes, so that the same command resumes after an interruption
    #[arg(long, value_name = "FILE")]
    progress_file: Option<PathBuf>,
    /// How long to wait for a running node to fetch a missing block or batch, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 15)]
    wait: u32,
    #[command(flatten)]
    network: NetworkArguments,
}

struct Auditor {
    arguments: Arguments,
    genesis: Genesis,
    program: Program,
    progress: Progress,
    /// The first error, which stops the other ranges.
    failure: OnceLock<anyhow::Error>,
    /// The height of the first block that failed.
    failed_height: OnceLock<Height>,
    anchor: Anchor,
    /// The packs of the anchor's ancestors. Tracing them reads each once more, so it is `None` until a second history shows.
    branch: Option<qledger_archive::Branch>,
    /// 0, the heights of the checkpoints below the last height, and the last height.
    bounds: Vec<Height>,
    /// `arguments` omits that of the genesis while the audit starts above it.
    trusted_header: Option<TrustedHeader>,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let genesis = arguments.network.load_genesis()?;
    let chain_id = genesis.compute_chain_id();
    let mut source = Source::open(&arguments.source, chain_id)?;
    let mut last_height = arguments.to_height.or(source.find_last_height()?).context("the archive holds no block")?;
    let mut anchor = Anchor::from_trusted_header(arguments.network.trusted_header, &mut source)?;
    // The nodes may prune `last_height` during the re-execution.
    if anchor.get_height() < last_height {
        anchor.query_nodes(&arguments.network, &genesis, &mut source, last_height)?;
    }
    let mut branch = None;
    if let Some(block) = anchor.get_block()
        && source.has_other_branch(block)?
    {
        ensure!(
            arguments.to_height.is_none_or(|to_height| to_height <= block.height),
            "the store has two histories, and one is proved up to height {}, expected --to-height {last_height}",
            block.height
        );
        print_progress!("the store has two histories; auditing that of block {block}, and no later height");
        (last_height, branch) = (last_height.min(block.height), Some(Default::default()));
    }
    let from_height = arguments.from_height;
    ensure!(from_height <= last_height, "--from-height is {from_height}, above the last height {last_height}");
    let mut bounds = source.list_checkpoint_heights()?;
    bounds.retain(|height| (1..last_height).contains(height));
    let bounds = [&[0], &bounds[..], &[last_height]].concat();
    if bounds[1] >= from_height && from_height > 1 {
        print_progress!(
            "the source has no archived checkpoint below --from-height {from_height}; starting at height 1"
        );
    }
    let program = match &arguments.program {
        Some(path) => resolve_program(path, Vec::new())?,
        None => arguments.executor.build_program()?,
    };
    let location = source::describe_location(&arguments.source)?;
    let progress = Progress::open(arguments.progress_file.clone(), chain_id, &program, location)?;
    let mut auditor = Auditor {
        trusted_header: arguments.network.trusted_header,
        bounds,
        arguments,
        genesis,
        program,
        progress,
        failure: OnceLock::new(),
        failed_height: OnceLock::new(),
        anchor,
        branch,
    };
    let (reports, trusted_header) =
        auditor.audit_history(auditor.bounds.clone()).or_else(|error| auditor.audit_anchor_branch(error))?;
    let (start_height, last) = (reports[0].start_height, &reports[reports.len() - 1]);
    let last_height = last.certified.header.height;
    auditor.progress.remove_file()?;

    let sum_counts = |get_count: fn(&RangeReport) -> usize| reports.iter().map(get_count).sum::<usize>();
    let (first_height, change_count) = (start_height + 1, reports.iter().map(|report| report.epoch_count).sum::<u64>());
    print_line!("The audit passed: heights {first_height} to {last_height}, re-executed with {}", last.executor_name);
    print_line!("  certificates  {}, over {change_count} membership changes", last_height - start_height);
    print_line!(
        "  transactions  {} signatures; {} settled, {} rejected",
        sum_counts(|report| report.signature_count),
        sum_counts(|report| report.settled_count),
        sum_counts(|report| report.rejected_count)
    );
    print_line!("  supply        {} in {} accounts, changed only by the issuer", last.supply, last.account_count);
    for (code, supply) in &last.other_supplies {
        print_line!("  supply        {supply} of {code} in addition, changed only by its issuer");
    }
    let value = last.certified.certificate.value;
    print_line!("  block hash    {}\n  state root    {}", value.block_hash, value.result.state_root);
    print_line!("  trusted header {trusted_header}");
    Ok(ExitCode::SUCCESS)
}

fn describe_missing_ancestor(anchor: TrustedHeader, height: Height) -> String {
    format!("the audit FAILED at height {height}: the ancestor of block {anchor} is damaged or missing")
}

impl Auditor {
    fn open_source(&self) -> Result<Source> {
        let mut source = Source::open(&self.arguments.source, self.genesis.compute_chain_id())?;
        if let Source::Store(listing) = &mut source {
            listing.branch = self.branch.clone().unwrap_or_default();
        }
        Ok(source)
    }

    /// Repeats a failed audit on the anchor's ancestors. Returns `error` unless it occurred where the store has two histories.
    fn audit_anchor_branch(&mut self, error: anyhow::Error) -> Result<(Vec<RangeReport>, String)> {
        let (Some(failed_height), None) = (self.failed_height.take(), &self.branch) else { return Err(error) };
        let mut source = self.open_source()?;
        for height in [failed_height - 1, failed_height] {
            if let Source::Store(_) = source
                && let Some(header) = source.read_header(height)?
                && source.has_other_branch(TrustedHeader { height, block_hash: header.compute_hash() })?
            {
                if height > self.anchor.get_height() {
                    return Err(error.context(self.describe_conflict(height)));
                }
                print_progress!("the store has two histories at height {height}; auditing the proved one");
                self.branch = Some(Default::default());
                return self.audit_history(self.bounds.clone());
            }
        }
        Err(error)
    }

    fn describe_conflict(&self, height: Height) -> String {
        let failure = self.anchor.describe_failure();
        format!("the store has two histories at height {height}, and the listed nodes select neither{failure}")
    }

    /// Above the anchor, nothing selects one of two blocks.
    fn check_unique_block(&self, source: &mut Source, height: Height) -> Result<()> {
        ensure!(height <= self.anchor.get_height() || !source.has_conflict(height)?, self.describe_conflict(height));
        Ok(())
    }

    /// Extends `branch` down to `start_height`, and forgets the passed ranges of any other.
    fn extend_branch(&mut self, start_height: Height) -> Result<()> {
        let (Some(anchor), Some(_)) = (self.anchor.get_block(), &self.branch) else { return Ok(()) };
        let mut source = self.open_source()?;
        let ancestor = source.trace_ancestors(anchor, start_height)?;
        ensure!(ancestor.height <= start_height, describe_missing_ancestor(anchor, ancestor.height));
        if let Source::Store(listing) = &source {
            self.branch = Some(listing.branch.clone());
        }
        self.progress
            .retain_ranges(|header| source.read_header(header.height).is_ok_and(|own| own.as_ref() == Some(header)));
        Ok(())
    }

    /// Returns the ranges, and the header that confirms them.
    fn audit_history(&mut self, mut bounds: Vec<Height>) -> Result<(Vec<RangeReport>, String)> {
        let (reports, last_height) = (self.audit_chain(&mut bounds)?, bounds[bounds.len() - 1]);
        let (confirmed_height, trusted_header) = self
            .confirm_tip(reports[0].start_height, &reports[reports.len() - 1].certified)
            .with_context(|| format!("the audit FAILED: block {last_height} is not confirmed as the network's"))?;
        if confirmed_height == last_height {
            return Ok((reports, trusted_header));
        }
        print_progress!("warning: nothing proves the blocks above height {confirmed_height}; auditing no later height");
        bounds.retain(|height| *height < confirmed_height);
        bounds.push(confirmed_height);
        Ok((self.audit_chain(&mut bounds)?, trusted_header))
    }

    /// Returns ranges that form one chain. The range before an unusable checkpoint continues past it.
    fn audit_chain(&mut self, bounds: &mut Vec<Height>) -> Result<Vec<RangeReport>> {
        let reports = loop {
            let audited = &bounds[bounds.partition_point(|height| *height < self.arguments.from_height) - 1..];
            // Nothing in the audit links the genesis to a later checkpoint.
            self.arguments.network.trusted_header =
                self.trusted_header.filter(|trusted| trusted.height > 0 || audited[0] == 0);
            self.extend_branch(audited[0])?;
            let (reports, unusable_heights) = self.audit_ranges(audited)?;
            if unusable_heights.is_empty() {
                break reports;
            }
            bounds.retain(|height| !unusable_heights.contains(height));
        };
        for (previous, next) in reports.iter().zip(&reports[1..]) {
            if previous.certified.certificate.value != next.start_value {
                let height = *self.failed_height.get_or_init(|| next.start_height);
                bail!("the audit FAILED at height {height}: the checkpoint is not the result of the blocks before it");
            }
        }
        Ok(reports)
    }

    /// Audits the heights between each two consecutive `bounds`. Also returns the heights of the unusable checkpoints.
    fn audit_ranges(&mut self, bounds: &[Height]) -> Result<(Vec<RangeReport>, Vec<Height>)> {
        self.progress.reset_counter(bounds[bounds.len() - 1] - bounds[0]);
        let (queue, reports, unusable_heights) =
            (Mutex::new(bounds.windows(2)), Mutex::new(Vec::new()), Mutex::new(Vec::new()));
        let take_range = || queue.lock().next().filter(|_| self.failure.get().is_none());
        let run_job = || {
            while let Some(&[start_height, last_height]) = take_range() {
                match self.audit_range(start_height, last_height) {
                    Ok(Some(report)) => reports.lock().push(report),
                    Ok(None) => {
                        print_progress!(
                            "warning: checkpoint {start_height} is damaged or of another history; re-executing from an earlier one"
                        );
                        unusable_heights.lock().push(start_height);
                    }
                    Err(error) => _ = self.failure.set(error),
                }
            }
        };
        std::thread::scope(|scope| (0..self.arguments.jobs).for_each(|_| _ = scope.spawn(run_job)));
        self.failure.take().map_or(Ok(()), Err)?;
        let mut reports = reports.into_inner();
        reports.sort_by_key(|report| report.start_height);
        Ok((reports, unusable_heights.into_inner()))
    }

    fn check_trusted_header(&self, tip: &ChainTip) -> Result<()> {
        if let Some(trusted) = self.arguments.network.trusted_header.filter(|trusted| trusted.height == tip.height) {
            let actual = tip.block_hash;
            ensure!(
                actual == trusted.block_hash,
                "the archive has block hash {actual}, expected the trusted header {trusted}"
            );
        }
        Ok(())
    }

    /// Audits the blocks after the checkpoint of `start_height`. `None` if that is unusable.
    fn audit_range(&self, start_height: Height, last_height: Height) -> Result<Option<RangeReport>> {
        let (arguments, chain_id) = (&self.arguments, self.genesis.compute_chain_id());
        let mut source = self.open_source()?;
        if let Some(report) =
            self.progress.resume_range(&mut source, start_height, last_height, arguments.network.trusted_header)?
        {
            return self.check_unique_block(&mut source, last_height).map(|()| Some(report));
        }
        let download_directory = (start_height > 0).then(tempfile::tempdir).transpose()?;
        let (start, checkpoint_path) = if let Some(directory) = &download_directory {
            let path = directory.path().join("checkpoint");
            let Some(start) = source.download_checkpoint(start_height, &path)? else { return Ok(None) };
            (start, path)
        } else {
            let devnet_path = arguments.network.devnet.as_ref().map(|directory| directory.join("genesis.json"));
            let genesis_path = arguments
                .network
                .genesis
                .as_deref()
                .or(devnet_path.as_deref())
                .context("--genesis FILE is required")?;
            (self.genesis.build_tip(), arguments.checkpoint.clone().unwrap_or_else(|| locate_checkpoint(genesis_path)))
        };
        self.check_trusted_header(&start).inspect_err(|_| _ = self.failed_height.set(start_height + 1))?;
        let thread_count = (rayon::current_num_threads() / usize::from(arguments.jobs)).clamp(1, MAX_EXECUTOR_THREADS);
        let mut audit = Audit::start(chain_id, start.clone(), &checkpoint_path, &self.program, thread_count)?;
        let mut certified = None;
        for height in start_height + 1..=last_height {
            ensure!(self.failure.get().is_none(), "another range has failed");
            let mut check_height = || {
                let (finalized, batches) = source.wait_for_block(height, Duration::from_secs(arguments.wait.into()))?;
                let (header, certificate) = (finalized.block.header.clone(), finalized.certificate.clone());
                certified = Some(CertifiedHeader { header, certificate });
                audit.check_block(finalized, &batches)?;
                self.check_trusted_header(&audit.tip)
            };
            check_height()
                .inspect_err(|_| _ = self.failed_height.set(height))
                .with_context(|| format!("the audit FAILED at height {height}"))?;
            if height.is_multiple_of(SEGMENT_HEIGHTS) || height == last_height {
                self.check_unique_block(&mut source, height)?;
            }
            self.progress.add_heights(1);
        }
        let report = RangeReport::new(
            &start,
            certified.context("the range is empty")?,
            &audit,
            arguments.network.trusted_header,
        )?;
        self.progress.record_range(&report).map(|()| Some(report))
    }

    /// Returns whether `anchor` descends from `last`, and fails if it descends from another block of that height.
    fn link_to_anchor(&mut self, source: &mut Source, anchor: TrustedHeader, last: TrustedHeader) -> Result<bool> {
        if anchor.height > last.height {
            print_progress!("following the parent hashes from height {} to {}", anchor.height, last.height);
        }
        let ancestor = source.trace_ancestors(anchor, last.height)?;
        if ancestor.height > last.height {
            // Another block at that height shows an abandoned branch, which may contain `last`.
            ensure!(!source.has_other_branch(ancestor)?, describe_missing_ancestor(anchor, ancestor.height));
            self.anchor.gap_height = Some(ancestor.height);
            return Ok(false);
        }
        if ancestor != last {
            _ = self.failed_height.set(last.height);
            let owner = if self.anchor.node_block == Some(anchor) { "listed nodes'" } else { "trusted header's" };
            bail!("the {owner} history has block hash {}, expected {}", ancestor.block_hash, last.block_hash);
        }
        Ok(true)
    }

    /// Returns whether a block that the listed nodes serve descends from `last`.
    fn link_to_nodes(&mut self, source: &mut Source, last: TrustedHeader) -> Result<bool> {
        loop {
            self.anchor.query_nodes(&self.arguments.network, &self.genesis, source, last.height)?;
            let Some(block) = self.anchor.node_block.filter(|block| block.height >= last.height) else {
                return Ok(false);
            };
            if self.link_to_anchor(source, block, last)? {
                return Ok(true);
            }
            // The next search ends below the gap.
            self.anchor.node_block = None;
        }
    }

    /// Confirms the last audited block, whose hash chain covers all earlier ones and the checkpoint of `start_height`.
    /// Returns the confirmed height, which can be lower only without `--to-height`, and the header that confirms it.
    fn confirm_tip(&mut self, start_height: Height, certified: &CertifiedHeader) -> Result<(Height, String)> {
        let last = TrustedHeader { height: certified.header.height, block_hash: certified.header.compute_hash() };
        let mut source = self.open_source()?;
        let mut trusted = self.arguments.network.trusted_header.filter(|trusted| trusted.height >= start_height);
        if let Some(later) =
            trusted.take_if(|trusted| trusted.height > last.height && self.anchor.trusted_block != Some(*trusted))
            && let Some(actual) = source.read_header(later.height)?.map(|header| header.compute_hash())
        {
            ensure!(
                actual == later.block_hash,
                "the archive has block hash {actual}, expected the trusted header {later}"
            );
        }
        let mut has_trusted_link = false;
        if let Some(block) = self.anchor.trusted_block.filter(|block| block.height >= last.height) {
            has_trusted_link = self.link_to_anchor(&mut source, block, last)?;
            if !has_trusted_link {
                (trusted, self.anchor.trusted_block) = (None, None);
            }
        }
        // In a store, this comes first: the confirmation of its abandoned branch would record a conflict with the network.
        let mut has_node_link = false;
        if matches!(source, Source::Store(_)) && !has_trusted_link {
            has_node_link = self.link_to_nodes(&mut source, last)?;
            if let Some(anchor) = self.anchor.get_block().filter(|_| !has_node_link) {
                ensure!(
                    !source.has_other_branch(anchor)?,
                    "the store has two histories, and one is proved only up to block {anchor}"
                );
            }
        }
        let confirmation = match confirm_header(&self.arguments.network, &self.genesis, certified, |_| {
            trusted.is_some()
        }) {
            Ok(confirmation) => confirmation,
            Err(error) if error.downcast_ref().is_some_and(is_conclusive) => return Err(error),
            Err(error) if error.is::<NodesBehind>() => {
                return self.confirm_trusted_heights(&mut source, last.height, error);
            }
            Err(error) => return self.confirm_descendant(last, trusted)?.map(|text| (last.height, text)).ok_or(error),
        };
        if confirmation.is_linked {
            return Ok((last.height, confirmation.text));
        }
        let is_online = confirmation.is_online || self.anchor.has_node_header;
        if has_node_link || is_online && self.link_to_nodes(&mut source, last)? {
            return Ok((last.height, confirmation.text));
        }
        if let Some(height) = self.anchor.mismatch_height {
            bail!(
                "the source's block {height} is not that of the listed nodes, and they do not prove that the histories \
                 diverge above height {}",
                last.height
            );
        }
        if !has_trusted_link {
            self.check_unproved_heights(&mut source, start_height, last.height)?;
        }
        // An abandoned branch has certificates too, so they suffice only offline.
        ensure!(
            !is_online || has_trusted_link && self.anchor.is_search_complete,
            "no hash chain links it to a block of the listed nodes{}",
            self.anchor.describe_failure()
        );
        Ok((last.height, confirmation.text))
    }

    /// Confirms a later block of the listed nodes that descends from `last`, and returns the header that confirms it.
    /// The request for `last` itself times out if one node is stopped and the others have pruned it.
    /// `trusted` is the trusted header, if it is in one history with `last`.
    fn confirm_descendant(&self, last: TrustedHeader, trusted: Option<TrustedHeader>) -> Result<Option<String>> {
        // Without a trusted header, the search at the start has run, and shows whether a node answers.
        if trusted.is_none() && !self.anchor.has_node_header {
            return Ok(None);
        }
        let (network, mut source, mut gap_height) = (&self.arguments.network, self.open_source()?, None);
        let block = loop {
            // A new search from the source's end, because the nodes may have pruned an earlier anchor.
            let mut anchor = Anchor::from_source_end(gap_height);
            anchor.query_nodes(network, &self.genesis, &mut source, last.height)?;
            let Some(block) = anchor.node_block.filter(|block| block.height > last.height) else { return Ok(None) };
            let ancestor = source.trace_ancestors(block, last.height)?;
            if ancestor == last {
                break block;
            }
            if ancestor.height <= last.height || source.has_other_branch(ancestor)? {
                return Ok(None);
            }
            gap_height = Some(ancestor.height);
        };
        let Some(certified) = source.read_certified_header(block.height)? else { return Ok(None) };
        if let Some(trusted) = trusted
            && (trusted.height <= last.height || source.trace_ancestors(block, trusted.height)? == trusted)
        {
            return Ok(Some(format!("{trusted}, from --trusted-header, and {block}, from the listed nodes")));
        }
        match confirm_header(network, &self.genesis, &certified, |_| false) {
            Err(error) if error.downcast_ref().is_some_and(is_conclusive) => Err(error),
            result => Ok(result.ok().map(|confirmation| confirmation.text)),
        }
    }

    /// Returns `error` unless each node's head is an ancestor of the trusted header, which then proves the heights up to
    /// its own. Like [`Self::confirm_tip`] otherwise.
    fn confirm_trusted_heights(
        &self,
        source: &mut Source,
        last_height: Height,
        error: anyhow::Error,
    ) -> Result<(Height, String)> {
        if let (Some(NodesBehind { head }), Some(trusted)) = (error.downcast_ref(), self.anchor.trusted_block)
            && trusted.height >= self.arguments.to_height.unwrap_or(self.arguments.from_height)
            && self.anchor.mismatch_height.is_none()
            && source.trace_ancestors(trusted, head.height)? == *head
        {
            // `head` may omit a slow node, which can be on another branch.
            let mut ancestor = trusted;
            for node_head in run_async(list_node_heads(&self.arguments.network))? {
                ancestor = source.trace_ancestors(ancestor, node_head.height)?;
                ensure!(
                    ancestor == node_head,
                    "a listed node reports the head {node_head}, expected an ancestor of the trusted header {trusted}"
                );
            }
            return Ok((trusted.height.min(last_height), format!("{trusted}, from --trusted-header ({error:#})")));
        }
        Err(error)
    }

    /// Warns of the audited heights above the anchor, and fails if the store has a second branch there or before them.
    fn check_unproved_heights(&self, source: &mut Source, start_height: Height, last_height: Height) -> Result<()> {
        print_progress!(
            "warning: heights {} to {last_height} have only their certificates, and no hash chain to a proved header{}",
            self.anchor.get_height().max(start_height) + 1,
            self.anchor.describe_failure()
        );
        // The kept branch may end below the audited heights.
        // The ranges have checked their own heights, unless they relied on an anchor above a gap.
        let unchecked_height = if self.anchor.gap_height.is_some() { last_height } else { start_height };
        self.check_unique_block(source, last_height)?;
        let segments = self.anchor.get_height() / SEGMENT_HEIGHTS + 1..=unchecked_height / SEGMENT_HEIGHTS;
        segments.into_par_iter().try_for_each_init(
            || self.open_source(),
            |source, segment| {
                let source = source.as_mut().map_err(|error| anyhow!("{error:#}"))?;
                self.check_unique_block(source, segment * SEGMENT_HEIGHTS)
            },
        )
    }
}
