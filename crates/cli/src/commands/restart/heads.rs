//! Collects the heads of nodes, archive stores and data directories, and follows their branches by hash.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use qledger_archive::BlockSource;
use qledger_client::RawClient;
use qledger_node::backup::{is_incomplete_backup, list_backups};
use qledger_quorum::verify_finality;
use qledger_schema::{RestartView, StoredHeadView};
use qledger_storage::{Archive, SignerFile, compute_segment_start};
use qledger_types::{
    BlockId, CertifiedHeader, ChainVerifier, Genesis, Hash, Height, Incarnation, Membership, Receipt, RestartManifest,
};
use tokio::runtime::Runtime;

use crate::commands::audit::source::find_store_config;
use crate::output::print_line;

/// The headers that are requested from a node at once.
const WINDOW_SIZE: u64 = 32;
/// How far below the lowest head a store is searched for a branch that no node has. The search reads whole packs.
const BRANCH_SEARCH_DEPTH: u64 = 1024;
/// How long a node that has just started may take to get its signer's first response, and to read its archive store.
const START_TIMEOUT: Duration = Duration::from_secs(5);
const START_POLL_INTERVAL: Duration = Duration::from_millis(100);

enum Reader {
    Node(RawClient),
    Store(Box<BlockSource>),
    Directory(Box<Archive>),
}

/// A place that holds blocks.
pub struct Holder {
    pub name: String,
    reader: Reader,
}

pub struct Head {
    pub incarnation: Incarnation,
    pub id: BlockId,
    /// The names of the places that have it.
    pub holders: Vec<String>,
    /// The verified membership that it commits to, if a node's state is at this block. Only such a head can be the base.
    pub membership: Option<Membership>,
    /// The hash of that membership, also from a source's header.
    pub membership_hash: Option<Hash>,
    /// The manifests of its chain.
    pub manifests: Vec<RestartManifest>,
    /// Its ancestors that hashes have linked so far, by height, and itself.
    branch: BTreeMap<Height, BlockId>,
}

pub struct Collector<'a> {
    genesis: &'a Genesis,
    chain_id: Hash,
    runtime: Runtime,
    holders: Vec<Holder>,
    pub heads: Vec<Head>,
    /// The answers of the reachable nodes.
    pub views: Vec<RestartView>,
    /// Those of the nodes' signers and of the data directories.
    pub record_ids: BTreeSet<Hash>,
}

impl<'a> Collector<'a> {
    pub fn new(genesis: &'a Genesis) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (holders, heads, views, record_ids) = Default::default();
        Ok(Self { genesis, chain_id: genesis.compute_chain_id(), runtime, holders, heads, views, record_ids })
    }

    fn add_head(&mut self, incarnation: Incarnation, id: BlockId, holder: &str) -> &mut Head {
        let index = self.heads.iter().position(|head| head.id == id).unwrap_or(self.heads.len());
        if index == self.heads.len() {
            let (holders, membership, membership_hash, manifests) = Default::default();
            let branch = BTreeMap::from([(id.height, id)]);
            self.heads.push(Head { incarnation, id, holders, membership, membership_hash, manifests, branch });
        }
        self.heads[index].holders.push(holder.into());
        &mut self.heads[index]
    }

    /// Returns the error of each node that gave no verified head.
    pub fn add_nodes(&mut self, nodes: Vec<RawClient>) -> Vec<anyhow::Error> {
        let (genesis, mut errors) = (self.genesis, Vec::new());
        let answers = self.runtime.block_on(join_all(nodes.iter().map(|node| query_node(genesis, node))));
        for (node, answer) in nodes.into_iter().zip(answers) {
            let name = node.get_url().to_owned();
            let NodeAnswer { view, id, memberships } = match answer.with_context(|| format!("{name} gave no head")) {
                Ok(answer) => answer,
                Err(error) => {
                    errors.push(error);
                    continue;
                }
            };
            let membership = memberships.last().cloned();
            let incarnation = membership.as_ref().map_or(0, Membership::get_incarnation);
            let head = self.add_head(incarnation, id, &name);
            head.membership_hash = membership.as_ref().map(Membership::compute_hash);
            head.membership = membership;
            head.manifests =
                memberships.into_iter().filter_map(|membership| Some(membership.restart?.manifest)).collect();
            head.manifests.dedup();
            // A signer that has adopted a manifest has its base, which no block of this node needs to precede.
            let is_adopted = |id: &BlockId| view.notice.iter().any(|notice| notice.approved.manifest.base == *id);
            if let Some(signer_head) = view.signer_head.filter(|seen| seen.height > id.height && !is_adopted(seen)) {
                self.add_head(incarnation, signer_head, &format!("the signer of {name}"));
            }
            self.record_ids.extend(view.record_id);
            self.views.push(view);
            self.holders.push(Holder { name, reader: Reader::Node(node) });
        }
        errors
    }

    /// Adds the base of each adopted manifest that no head continues, because its holder may be lost. A manifest is
    /// unverified here, so it only adds a head. Returns whether there is such a manifest.
    pub fn add_adopted_bases(&mut self) -> bool {
        let incarnation = self.heads.iter().map(|head| head.incarnation).max().unwrap_or(0);
        let manifests = self.views.iter().filter_map(|view| Some(&view.notice.as_ref()?.approved.manifest));
        let pending = manifests.filter(|manifest| manifest.incarnation > incarnation);
        let bases = BTreeSet::from_iter(pending.map(|manifest| manifest.base));
        for base in &bases {
            self.add_head(incarnation, *base, "the base of an adopted manifest");
        }
        !bases.is_empty()
    }

    /// Adds the heads of an archive store, a data directory or backups that no restart of `manifests` has discarded.
    /// Returns the damaged objects that may hide higher ones.
    pub fn add_path(&mut self, path: &Path, manifests: &[RestartManifest]) -> Result<Vec<String>> {
        let Some(config) = find_store_config(path, self.chain_id)? else {
            let mut is_damaged = false;
            for directory in list_data_directories(path, self.chain_id)? {
                is_damaged |= self.add_directory(&directory, manifests)?;
            }
            return Ok(Vec::from_iter(is_damaged.then(|| "a recent block or checkpoint".into())));
        };
        let mut store = BlockSource::open(&config, self.chain_id)?;
        let lowest_height = self.heads.iter().map(|head| head.id.height).filter(|height| *height > 0).min();
        let mut headers = list_store_heads(&mut store, manifests, lowest_height)?;
        // The nodes may be restored from before a restart that only the store knows. It is unverified, so it only adds a head.
        let known_incarnation = manifests.last().map_or(0, |manifest| manifest.incarnation);
        for later in store.list_manifests()?.into_iter().filter(|manifest| manifest.incarnation > known_incarnation) {
            headers.extend(list_store_heads(&mut store, &[later], lowest_height)?);
        }
        let damaged_names = Vec::from_iter(store.take_damaged_names());
        self.add_holder(path, Reader::Store(store.into()), headers);
        Ok(damaged_names)
    }

    /// Returns whether damage may hide a higher head.
    fn add_directory(&mut self, path: &Path, manifests: &[RestartManifest]) -> Result<bool> {
        let blocks = Archive::open(path, self.chain_id)?;
        let head = blocks.read_head_header()?;
        let head_height = head.as_ref().map_or(0, |head| head.header.height);
        if let Some((record, is_original)) = SignerFile::read_stored_record(path)? {
            self.record_ids.extend(record.record_id.filter(|_| is_original));
            // A truncated copy looks like a torn write, except that its signer has seen later blocks.
            if let Some(seen) =
                record.parent.filter(|seen| record.restart.is_none() && seen.header.height > head_height)
            {
                self.add_certified_head(&seen, &format!("the signer of {}", path.display()));
            }
        }
        let is_damaged = is_incomplete_backup(path, head_height) || blocks.get_damage_count() > 0;
        let headers = Vec::from_iter(head.filter(|head| is_kept(manifests, head)));
        self.add_holder(path, Reader::Directory(blocks.into()), headers);
        Ok(is_damaged)
    }

    fn add_holder(&mut self, path: &Path, reader: Reader, mut headers: Vec<CertifiedHeader>) {
        // Writers store one block with different certificates.
        headers.sort_by_key(|certified| BlockId::from(certified));
        headers.dedup_by_key(|certified| BlockId::from(&*certified));
        let name = path.display().to_string();
        if headers.is_empty() {
            print_line!("NOT COLLECTED: --source {name} has no block of this chain, or only a discarded branch");
        }
        headers.iter().for_each(|certified| self.add_certified_head(certified, &name));
        self.holders.push(Holder { name, reader });
    }

    fn add_certified_head(&mut self, certified: &CertifiedHeader, holder: &str) {
        self.add_head(certified.header.incarnation, certified.into(), holder).membership_hash =
            Some(certified.header.next_membership_hash);
    }

    /// The ancestor of head `index` at `height`, if the holders have the headers between them.
    pub fn find_ancestor(&mut self, index: usize, height: Height) -> Result<Option<BlockId>> {
        let branch = &mut self.heads[index].branch;
        let get_lowest = |branch: &BTreeMap<Height, BlockId>| *branch.values().next().expect("it has the head");
        while let start = get_lowest(branch)
            && start.height > height
        {
            let heights = start.height.saturating_sub(WINDOW_SIZE).max(height) + 1..=start.height;
            for holder_index in 0..self.holders.len() {
                for certified in self.holders[holder_index].list_headers(&self.runtime, heights.clone())?.iter().rev() {
                    if certified.header.compute_hash() == get_lowest(branch).value.block_hash {
                        let parent = BlockId::from_parent(&certified.header);
                        branch.insert(parent.height, parent);
                    }
                }
                if get_lowest(branch) != start {
                    // The next window is most likely at the same holder.
                    self.holders.swap(0, holder_index);
                    break;
                }
            }
            if get_lowest(branch) == start {
                break;
            }
        }
        Ok(branch.get(&height).copied())
    }

    /// `None` if no holder has them.
    pub fn read_receipts(&mut self, id: BlockId) -> Result<Option<Vec<Receipt>>> {
        for index in 0..self.holders.len() {
            let finalized = match &mut self.holders[index].reader {
                Reader::Node(node) => match self.runtime.block_on(node.get_stored_receipts(&self.chain_id, id)) {
                    Ok(receipts) => {
                        self.holders.swap(0, index);
                        return Ok(Some(receipts));
                    }
                    Err(_) => None,
                },
                Reader::Store(store) => {
                    let copies = store.list_blocks(id.height, |copy| copy.finalized.certificate.value == id.value)?;
                    copies.into_iter().next().map(|copy| copy.finalized)
                }
                Reader::Directory(blocks) => blocks.read_block(id.height)?.map(Into::into),
            };
            if let Some(finalized) = finalized.filter(|finalized| finalized.outputs.matches_result(&id.value.result)) {
                return Ok(Some(finalized.outputs.get_receipts().to_vec()));
            }
        }
        Ok(None)
    }
}

/// `path` itself, unless it holds backups. Then each one whose head the next backup neither has nor has pruned: after
/// a rollback they are of different branches.
fn list_data_directories(path: &Path, chain_id: Hash) -> Result<Vec<PathBuf>> {
    let backups = list_backups(path)?;
    let mut directories = Vec::new();
    for pair in backups.windows(2) {
        let Some(head) = Archive::open(&pair[0], chain_id)?.read_head_header()? else { continue };
        let next = Archive::open(&pair[1], chain_id)?;
        let is_continued = match next.read_certified_header(head.header.height)? {
            Some(certified) => BlockId::from(&certified) == BlockId::from(&head),
            None => next.read_head_header()?.is_some_and(|next_head| next_head.header.height > head.header.height),
        };
        if !is_continued {
            directories.push(pair[0].clone());
        }
    }
    directories.push(backups.last().map_or(path, PathBuf::as_path).into());
    Ok(directories)
}

fn is_kept(manifests: &[RestartManifest], certified: &CertifiedHeader) -> bool {
    manifests.iter().all(|manifest| !manifest.discards_header(certified))
}

/// The headers of `store` that `manifests` do not discard, and that no other one extends. The search ends
/// `BRANCH_SEARCH_DEPTH` below both `lowest_height` and the first such header, because a discarded branch can be longer.
fn list_store_heads(
    store: &mut BlockSource,
    manifests: &[RestartManifest],
    lowest_height: Option<Height>,
) -> Result<Vec<CertifiedHeader>> {
    let first_height = manifests.last().map_or(1, RestartManifest::get_first_height);
    let (checkpoint_heights, mut last_height) =
        (store.list_checkpoint_heights()?, store.find_last_height()?.unwrap_or(0));
    let (mut heads, mut min_height, mut parents) = (Vec::new(), first_height, BTreeSet::new());
    while last_height >= min_height {
        let heights = compute_segment_start(last_height).max(first_height)..=last_height;
        let mut headers = store.list_segment_headers(last_height)?;
        for height in checkpoint_heights.iter().filter(|height| heights.contains(height)) {
            headers.extend(
                store.list_checkpoints(*height)?.iter().filter_map(|stored| stored.get_head().certified.clone()),
            );
        }
        headers.retain(|certified| heights.contains(&certified.header.height) && is_kept(manifests, certified));
        parents.retain(|parent: &BlockId| parent.height <= last_height);
        parents.extend(headers.iter().map(|certified| BlockId::from_parent(&certified.header)));
        heads.extend(headers.into_iter().filter(|certified| !parents.contains(&certified.into())));
        if let Some(highest_height) = heads.iter().map(|certified| certified.header.height).max() {
            let height = highest_height.min(lowest_height.unwrap_or(Height::MAX));
            min_height = height.saturating_sub(BRANCH_SEARCH_DEPTH).max(first_height);
        }
        last_height = heights.start() - 1;
    }
    Ok(heads)
}

impl Holder {
    /// Unverified and ascending, without those that it lacks.
    fn list_headers(
        &mut self,
        runtime: &Runtime,
        heights: impl Iterator<Item = Height>,
    ) -> Result<Vec<CertifiedHeader>> {
        let headers = match &mut self.reader {
            Reader::Node(node) => {
                let answers = runtime.block_on(join_all(heights.map(|height| node.get_stored_header(height))));
                Ok(answers.into_iter().flatten().collect())
            }
            Reader::Store(store) => {
                heights.map(|height| store.list_headers(height)).collect::<Result<Vec<_>>>().map(|lists| lists.concat())
            }
            Reader::Directory(blocks) => heights
                .filter_map(|height| blocks.read_certified_header(height).map_err(Into::into).transpose())
                .collect(),
        };
        headers.with_context(|| format!("cannot read {}", self.name))
    }
}

struct NodeAnswer {
    view: RestartView,
    id: BlockId,
    /// From the genesis to the one that the head commits to.
    memberships: Vec<Membership>,
}

async fn fetch_view(node: &RawClient) -> Result<RestartView> {
    let deadline = Instant::now() + START_TIMEOUT;
    loop {
        let view = node.get_restart(0).await?;
        if (view.record_id.is_some() && !view.has_unread_store) || Instant::now() >= deadline {
            return Ok(view);
        }
        tokio::time::sleep(START_POLL_INTERVAL).await;
    }
}

/// Verifies the node's head from the genesis, because each branch can have its own memberships.
async fn query_node(genesis: &Genesis, node: &RawClient) -> Result<NodeAnswer> {
    let (chain_id, mut view) = (genesis.compute_chain_id(), fetch_view(node).await?);
    ensure!(view.chain_id == chain_id, "it serves chain {}, expected {chain_id}", view.chain_id);
    let StoredHeadView { certified, membership } = view.head.clone().context("it has no state yet")?;
    if membership.restart.is_some() {
        view.notice = node.get_restart(membership.get_incarnation()).await?.notice;
    }
    let transitions = node.verify_stored_transitions(genesis, membership.epoch).await?;
    let memberships = Vec::from_iter(
        [genesis.build_membership()].into_iter().chain(transitions.into_iter().map(|next| next.membership)),
    );
    let Some(certified) = certified else {
        ensure!(memberships.len() == 1, "its head is the genesis, but its membership is not");
        return Ok(NodeAnswer { view, id: (&genesis.build_tip()).into(), memberships });
    };
    let CertifiedHeader { header, certificate } = &certified;
    let voters = memberships.get(header.membership_epoch as usize).context("its head is of an unknown epoch")?;
    verify_finality(voters, &ChainVerifier(chain_id), header, certificate)?;
    let is_committed = memberships.last().is_some_and(|last| last.compute_hash() == header.next_membership_hash);
    ensure!(is_committed, "its head does not commit to its membership");
    Ok(NodeAnswer { view, id: (&certified).into(), memberships })
}
