//! `qledger restart propose` (F12).

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use qledger_quorum::verify_restart;
use qledger_schema::ReceiptView;
use qledger_types::{
    ApprovedRestart, BlockId, ChainVerifier, Genesis, Height, Incarnation, KnownBlock, MAX_KNOWN_BLOCKS,
    MAX_MANIFEST_BLOCKS, MAX_VALIDATORS, Membership, PublicKey, RestartManifest, TrustedHeader,
};
use serde::Serialize;

use super::heads::Collector;
use super::{FILE_VERSION, ManifestFile, describe_manifest};
use crate::connection::NetworkArguments;
use crate::output::{print_line, print_progress};
use crate::output_file::OutputFile;

/// A node that is this many blocks behind the base or a discarded head adopts the manifest without being listed.
const KNOWN_ANCESTOR_COUNT: u64 = 32;

#[derive(clap::Args)]
pub struct Arguments {
    /// The manifest to write. The payments of the branches go to FILE.payments.jsonl
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// An archive store's directory, a file with its [archive_store] table, a data directory, a backup or a directory of backups; repeat it
    #[arg(long = "source", value_name = "PATH")]
    sources: Vec<PathBuf>,
    /// The head to continue, instead of the highest
    #[arg(long, value_name = "HEIGHT:HASH")]
    base: Option<TrustedHeader>,
    /// A head that may be discarded; repeat it for each
    #[arg(long = "discard", value_name = "HEIGHT:HASH")]
    discarded: Vec<TrustedHeader>,
    /// A running node whose blocks, archive store and signing record the manifest may ignore; repeat it for each
    #[arg(long = "omit", value_name = "KEY")]
    omitted: Vec<PublicKey>,
    /// A --source whose damaged objects the manifest may ignore, with any later blocks in them; repeat it for each
    #[arg(long = "omit-damaged", value_name = "PATH")]
    damaged_sources: Vec<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
}

/// How a head relates to the base.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Relation {
    Kept,
    /// It is no ancestor of the base. `common` is their highest common ancestor, if the holders have the headers down to it.
    Discarded {
        common: Option<BlockId>,
        /// The branches are proved to differ above this height. It is that of `common`, if that is known.
        max_common_height: Height,
    },
    /// It is lower than the base, and nobody has the headers between them.
    Unlinked,
}

/// One line of the payments file.
#[derive(Serialize)]
struct PaymentLine {
    head: TrustedHeader,
    /// `None` if nobody has the headers that show whether the base descends from the receipt's block.
    is_discarded: Option<bool>,
    #[serde(flatten)]
    receipt: ReceiptView,
}

pub fn propose_manifest(arguments: &Arguments) -> Result<()> {
    // Checked before the payments file is replaced: that of an approved manifest cannot be generated again.
    OutputFile::prepare_json(&arguments.output, |old: ManifestFile| old.restart.approvals.is_empty())?;
    let genesis = arguments.network.load_genesis()?;
    let mut collector = Collector::new(&genesis)?;
    let errors = collector.add_nodes(arguments.network.build_raw_clients()?);
    errors.iter().for_each(|error| print_progress!("warning: {error:#}"));
    let highest = collector.heads.iter().filter(|head| head.membership.is_some());
    let highest = highest.max_by_key(|head| (head.incarnation, head.id)).context("no listed node gave a head")?;
    let (manifests, is_genesis) = (highest.manifests.clone(), highest.id.height == 0);
    let has_adopted_base = collector.add_adopted_bases();
    // The emptied holder of a lost base reports the genesis.
    ensure!(
        !(is_genesis && has_adopted_base) || errors.is_empty(),
        "no listed node gave a head above the genesis, and those without a head may store blocks, so no manifest was written"
    );
    for path in &arguments.sources {
        let name = path.display();
        let damaged_names =
            collector.add_path(path, &manifests).with_context(|| format!("cannot read --source {name}"))?;
        for damaged_name in &damaged_names {
            print_line!("NOT COLLECTED: {damaged_name} of --source {name} is damaged");
        }
        ensure!(
            damaged_names.is_empty() || arguments.damaged_sources.contains(path),
            "--source {name} is damaged and may have later blocks, so no manifest was written. Repair it from a copy. \
             To continue with its intact objects, add: --omit-damaged {name}"
        );
    }
    // An earlier restart has discarded those, and their nodes follow it as soon as they connect.
    collector.heads.retain(|head| manifests.iter().all(|manifest| !manifest.discards_block(head.id, head.incarnation)));
    collector.heads.sort_by_key(|head| std::cmp::Reverse((head.incarnation, head.id)));

    let base_index = select_base(&collector, arguments)?;
    let (base, membership) = (collector.heads[base_index].id, collector.heads[base_index].membership.clone());
    let membership = membership.expect("the base is a node's head");
    let relations = (0..collector.heads.len()).map(|index| relate_head(&mut collector, base_index, index));
    let relations = relations.collect::<Result<Vec<_>>>()?;
    report_heads(&mut collector, base_index, &relations, &arguments.output.with_added_extension("payments.jsonl"))?;
    let running = report_missing_nodes(&collector, &membership);
    let options = Vec::from_iter(
        running.iter().filter(|key| !arguments.omitted.contains(key)).map(|key| format!("--omit {key}")),
    );
    ensure!(
        options.is_empty(),
        "a running node is NOT COLLECTED, so no manifest was written. It may have later blocks, or a signing record \
         that the quorum needs. To continue without it, add: {}",
        options.join(" ")
    );

    let doubtful = collector.heads.iter().zip(&relations).filter(|(_, relation)| **relation != Relation::Kept);
    let doubtful = Vec::from_iter(doubtful.map(|(head, _)| TrustedHeader::from(head.id)));
    if let Some(named) = arguments.discarded.iter().find(|named| !doubtful.contains(named)) {
        bail!("--discard {named} names no head that this manifest could discard");
    }
    let unnamed = doubtful.iter().filter(|head| !arguments.discarded.contains(head));
    let options = Vec::from_iter(unnamed.map(|head| format!("--discard {head}")));
    ensure!(
        options.is_empty(),
        "continuing {base} can discard blocks, so no manifest was written. To keep a head, restore a node to it and \
         give it as --base. Otherwise add: {}",
        options.join(" ")
    );
    let manifest = build_manifest(&genesis, &mut collector, &membership, base, &relations)?;
    let (description, restart) = (describe_manifest(&manifest), ApprovedRestart { manifest, approvals: Vec::new() });
    let file = ManifestFile { version: FILE_VERSION, chain_id: genesis.compute_chain_id(), restart, membership };
    file.write(&arguments.output)?;
    print_line!("Wrote {} for `qledger restart approve`: {description}", arguments.output.display());
    Ok(())
}

/// The index of `--base`, or else of the highest head of a node. `heads` descend.
fn select_base(collector: &Collector, arguments: &Arguments) -> Result<usize> {
    let is_requested = |id: BlockId| arguments.base.is_none_or(|base| base == id.into());
    let index = collector.heads.iter().position(|head| head.membership.is_some() && is_requested(head.id));
    index.context("--base is not the head of a listed node; restore a node to that block first")
}

fn relate_head(collector: &mut Collector, base_index: usize, index: usize) -> Result<Relation> {
    let (base, head) = (collector.heads[base_index].id, collector.heads[index].id);
    // Every branch starts at the genesis, and a proof would read all headers.
    if head.height == 0 {
        return Ok(Relation::Kept);
    }
    match collector.find_ancestor(base_index, head.height)? {
        Some(ancestor) if ancestor == head => return Ok(Relation::Kept),
        None if head.height < base.height => return Ok(Relation::Unlinked),
        _ => {}
    }
    for height in (0..=base.height.min(head.height)).rev() {
        match (collector.find_ancestor(base_index, height)?, collector.find_ancestor(index, height)?) {
            (Some(kept), Some(other)) if kept != other => {}
            (kept, other) => {
                return Ok(Relation::Discarded { common: kept.filter(|_| other.is_some()), max_common_height: height });
            }
        }
    }
    Ok(Relation::Discarded { common: None, max_common_height: 0 })
}

/// Prints each head, and writes the payments that lie on only one of the branches.
fn report_heads(collector: &mut Collector, base_index: usize, relations: &[Relation], path: &Path) -> Result<()> {
    let build_error = || format!("cannot write {}", path.display());
    let mut file = std::io::BufWriter::new(std::fs::File::create(path).with_context(build_error)?);
    let get_common_heights = |relation: &Relation| match relation {
        Relation::Discarded { common, max_common_height } => {
            Some((common.map_or(0, |common| common.height), *max_common_height))
        }
        Relation::Kept | Relation::Unlinked => None,
    };
    let (base_height, mut written) = (collector.heads[base_index].id.height, BTreeSet::new());
    // A head that may extend the base, such as a signer's, is no evidence of a fork.
    let fork_heights = (relations.iter().filter_map(get_common_heights))
        .filter(|(_, max_height)| *max_height < base_height)
        .reduce(|left, right| (left.0.min(right.0), left.1.min(right.1)));
    for (index, relation) in relations.iter().enumerate() {
        let is_base = index == base_index;
        let common_heights = if is_base { fork_heights } else { get_common_heights(relation) };
        let payments =
            common_heights.map(|heights| write_payments(collector, index, heights, !is_base, &mut written, &mut file));
        let payments = payments.transpose()?.unwrap_or_default();
        let verdict = match relation {
            Relation::Kept if is_base => "KEPT as the base",
            Relation::Kept => "KEPT, an ancestor of the base",
            Relation::Discarded { .. } => "DISCARDED",
            Relation::Unlinked => {
                "UNKNOWN: nobody has the blocks between it and the base. It is discarded if it is of a fork"
            }
        };
        let head = &collector.heads[index];
        print_line!("{}\n  {verdict}{payments}\n  at {}", head.id, head.holders.join(", "));
        let is_other_membership =
            head.membership_hash.is_some_and(|hash| Some(hash) != collector.heads[base_index].membership_hash);
        if matches!(relation, Relation::Discarded { .. }) && is_other_membership {
            print_line!(
                "  Its membership differs from the base's. Repeat its changes and key rotations after the restart"
            );
        }
    }
    file.flush().with_context(build_error)?;
    print_line!("{} lists each receipt that is on only one branch", path.display());
    Ok(())
}

/// Writes the receipts of head `index` above `min_common_height`, unless their block is in `written`. Those up to
/// `max_common_height` may be on both branches. Returns a summary.
fn write_payments(
    collector: &mut Collector,
    index: usize,
    (min_common_height, max_common_height): (Height, Height),
    is_discarded: bool,
    written: &mut BTreeSet<BlockId>,
    file: &mut impl Write,
) -> Result<String> {
    let (head, mut read_count) = (collector.heads[index].id, 0);
    let (mut own_receipt_count, mut own_block_count, mut uncertain_receipt_count) = (0, 0, 0);
    for height in (min_common_height + 1..=head.height).rev() {
        let Some(id) = collector.find_ancestor(index, height)? else { break };
        let Some(receipts) = collector.read_receipts(id)? else { continue };
        read_count += 1;
        let is_discarded = if height > max_common_height {
            (own_receipt_count, own_block_count) = (own_receipt_count + receipts.len(), own_block_count + 1);
            Some(is_discarded)
        } else {
            uncertain_receipt_count += receipts.len();
            (!is_discarded).then_some(false)
        };
        for (position, receipt) in (0..).zip(&receipts).filter(|_| !written.contains(&id)) {
            let line =
                PaymentLine { head: head.into(), is_discarded, receipt: ReceiptView::new(height, position, receipt) };
            serde_json::to_writer(&mut *file, &line)?;
            writeln!(file)?;
        }
        written.insert(id);
    }
    let mut summary =
        format!(", with {own_receipt_count} receipts in the {own_block_count} blocks that only its branch has");
    if uncertain_receipt_count > 0 {
        summary += &format!(
            ". Its {uncertain_receipt_count} receipts up to height {max_common_height} MAY BE ON BOTH branches, \
             because nobody has the other branch's headers there"
        );
    }
    let is_complete = read_count == head.height - min_common_height;
    Ok(if is_complete { summary } else { summary + ". Nobody has its other blocks, so that list is INCOMPLETE" })
}

/// An unreachable holder of later blocks looks like no holder, so the operator must see who is missing.
/// Returns the keys of those that are running.
fn report_missing_nodes(collector: &Collector, membership: &Membership) -> BTreeSet<PublicKey> {
    let answered = BTreeSet::from_iter(collector.views.iter().map(|view| view.key));
    for (_, validator) in membership.list_active().filter(|(_, validator)| !answered.contains(&validator.key)) {
        print_line!("NOT COLLECTED: validator {:?}. Its later blocks, if it has any, are discarded", validator.name);
    }
    let peers = BTreeSet::from_iter(collector.views.iter().flat_map(|view| &view.peers).copied());
    let observers = BTreeSet::from_iter(collector.views.iter().flat_map(|view| &view.observers).copied());
    for observer in &observers - &(&answered | &peers) {
        print_line!("NOT COLLECTED: the observer with key {observer}. Its later blocks, if it has any, are discarded");
    }
    let mut running = &peers - &answered;
    for peer in &running {
        print_line!("NOT COLLECTED: the connected node with key {peer}. Add its URL with --node");
    }
    for view in collector.views.iter().filter(|view| view.record_id.is_none()) {
        if membership.find_by_key(&view.key).is_some() {
            print_line!(
                "NOT COLLECTED: the signing record of the validator with key {}. Start its signer, unless the node waits \
                 for the lost base of a manifest",
                view.key
            );
            running.insert(view.key);
        }
    }
    for key in collector.views.iter().filter(|view| view.has_unread_store).map(|view| view.key) {
        print_line!(
            "NOT COLLECTED: the archive store of the node with key {key}, which may have later blocks. Wait until that \
             node has replayed it. If it cannot, give the store as --source and the key as --omit"
        );
        running.insert(key);
    }
    running
}

/// Every head, and as many of the latest ancestors of the base and of the discarded heads as the limit allows.
fn list_known_blocks(collector: &mut Collector, base: BlockId, relations: &[Relation]) -> Result<Vec<KnownBlock>> {
    let mut kept_heights = BTreeMap::new();
    for depth in 0..=KNOWN_ANCESTOR_COUNT {
        for (index, relation) in relations.iter().enumerate() {
            let head = collector.heads[index].id;
            let (kept_height, max_depth) = match relation {
                Relation::Kept => (head.height, if head == base { KNOWN_ANCESTOR_COUNT } else { 0 }),
                Relation::Discarded { common, .. } => (common.map_or(0, |common| common.height), KNOWN_ANCESTOR_COUNT),
                Relation::Unlinked => (0, 0),
            };
            if depth <= max_depth.min(head.height)
                && (depth == 0 || kept_heights.len() < MAX_KNOWN_BLOCKS)
                && let Some(block) = collector.find_ancestor(index, head.height - depth)?
            {
                kept_heights.entry(block).or_insert(kept_height.min(block.height));
            }
        }
    }
    let build_entry = |(block, kept_height): (BlockId, _)| KnownBlock { leaf: block.compute_leaf(), kept_height };
    Ok(kept_heights.into_iter().map(build_entry).collect())
}

fn build_manifest(
    genesis: &Genesis,
    collector: &mut Collector,
    membership: &Membership,
    base: BlockId,
    relations: &[Relation],
) -> Result<RestartManifest> {
    let (mut discarded_heads, mut common_ancestors) = (Vec::new(), BTreeSet::new());
    for (head, relation) in collector.heads.iter().zip(relations) {
        let Relation::Discarded { common, .. } = relation else { continue };
        discarded_heads.push(head.id);
        // A head above the base whose branch is unknown, such as a signer's, is no evidence of a fork.
        let fallback = (head.id.height <= base.height).then(|| (&genesis.build_tip()).into());
        common_ancestors.extend(common.or(fallback).filter(|common| *common != base));
    }
    let known_blocks = list_known_blocks(collector, base, relations)?;
    for (name, count, limit) in [
        ("discarded_heads", discarded_heads.len(), MAX_MANIFEST_BLOCKS),
        ("known_blocks", known_blocks.len(), MAX_KNOWN_BLOCKS),
        ("record_ids", collector.record_ids.len(), MAX_VALIDATORS),
    ] {
        ensure!(count <= limit, "{name} would have {count} entries, expected at most {limit}; list fewer nodes");
    }
    let verifier = ChainVerifier(genesis.compute_chain_id());
    let adopted = collector.views.iter().filter_map(|view| view.notice.as_ref());
    let adopted = adopted.filter(|notice| verify_restart(membership, &verifier, &notice.approved).is_ok());
    let known = adopted
        .map(|notice| notice.approved.manifest.incarnation)
        .chain(collector.heads.iter().filter_map(|head| Some(head.membership.as_ref()?.get_incarnation())));
    // The time keeps it above an incarnation that every reachable node has lost.
    let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as Incarnation;
    Ok(RestartManifest {
        incarnation: now_ms.max(known.max().unwrap_or(0) + 1),
        base,
        membership_epoch: membership.epoch,
        membership_hash: membership.compute_hash(),
        discarded_heads,
        common_ancestors: common_ancestors.into_iter().collect(),
        known_blocks,
        record_ids: collector.record_ids.iter().copied().collect(),
    })
}
