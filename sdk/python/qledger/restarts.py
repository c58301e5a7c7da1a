"""Stops a client whose head a restart manifest has discarded, until its user accepts it (F11 of spec/forks.md)."""

import time
from collections.abc import Sequence
from contextlib import closing, suppress
from dataclasses import replace
from pathlib import Path

from .chain import VerifiedChain, VerifiedHeader, discards_header, is_first_block
from .connections import HttpClient
from .errors import NODE_ERRORS, DiscardedError, StateError, UnavailableError, VerificationError
from .files import create_directory, sync_directory
from .quorum import verify_finality, verify_restart
from .schema import (
    CertifiedHeader,
    Genesis,
    Membership,
    RestartManifest,
    RestartNotice,
    RestartView,
    TransitionPage,
    decode_json,
)
from .state import ChainState, SavedConflict
from .transport import Node, normalize_urls

STATE_FILE_PREFIXES = ("head.", "transition-", "trusted-", "uncompared-")


def fetch_notice(node: Node, after_incarnation: int) -> RestartNotice | None:
    return node.fetch_json("restart", {"after_incarnation": after_incarnation}, RestartView).notice


def verify_notice(chain_id: bytes, membership: Membership | None, notice: RestartNotice) -> CertifiedHeader:
    """Return the first block of a manifest that the operators of `membership`, by default the base's, have signed."""
    manifest, proof = notice.approved.manifest, notice.proof
    if not (
        proof
        and is_first_block(manifest, proof.certified.header)
        and proof.membership.compute_hash() == bytes.fromhex(manifest.membership_hash)
    ):
        raise VerificationError(f"no block of restart {manifest.incarnation} is proved")
    verify_restart(chain_id, membership or proof.membership, notice.approved)
    verify_finality(chain_id, proof.membership, proof.certified)
    return proof.certified


def is_discarded(chain: VerifiedChain, node: Node, manifest: RestartManifest, head: CertifiedHeader) -> bool:
    if discards_header(manifest, head):
        return True
    height, fork_heights = head.header.height, [ancestor.height for ancestor in manifest.common_ancestors]
    if height in (manifest.base.height, *fork_heights) or height < min(fork_heights, default=height + 1):
        return False
    other = node.fetch_json(f"restart/blocks/{height}", {}, CertifiedHeader)
    is_other = VerifiedHeader.from_certified(other) != VerifiedHeader.from_certified(head)
    return other.header.height == height and is_other and chain.has_valid_certificate(other)


def check_restarts(chain: VerifiedChain, node: Node) -> None:
    """Fail if `node` proves a restart that discards the head. Any other failure is left to the caller."""
    (head, _), membership = chain.get_snapshot(), chain.get_latest_membership()
    node, incarnation = replace(node, min_height=0, is_local=False), membership.get_incarnation()
    with suppress(*NODE_ERRORS):
        while (
            head and (notice := fetch_notice(node, incarnation)) and notice.approved.manifest.incarnation > incarnation
        ):
            first_block = verify_notice(chain.chain_id, membership, notice)
            if is_discarded(chain, node, notice.approved.manifest, head):
                raise DiscardedError(head, first_block)
            incarnation = first_block.header.incarnation


def fetch_restarted_chain(genesis: Genesis, node: Node, stored: Membership | None, incarnation: int) -> VerifiedChain:
    """Return a chain whose head is the first block of `incarnation`."""
    chain, notice = VerifiedChain(genesis), fetch_notice(node, incarnation - 1)
    if notice is None or notice.approved.manifest.incarnation != incarnation:
        raise VerificationError(f"the node has no restart with incarnation {incarnation}")
    first_block = verify_notice(chain.chain_id, stored, notice)
    while (missing_count := first_block.header.membership_epoch + 1 - (epoch := chain.get_latest_epoch())) > 0:
        page = node.fetch_json("restart/transitions", {"after_epoch": epoch}, TransitionPage)
        for transition in page.transitions[:missing_count]:
            chain.append_transition(transition)
        if chain.get_latest_epoch() == epoch:
            raise VerificationError(f"no transition follows membership epoch {epoch}")
    if chain.head != VerifiedHeader.from_certified(first_block):
        raise VerificationError(f"the transitions do not lead to restart {incarnation}")
    return chain


def find_kept_height(manifest: RestartManifest, head: VerifiedHeader) -> int:
    """Return the height up to which the branch of `head` is proved to be kept, or 0 if `manifest` does not name it."""
    leaf = head.compute_leaf()
    return next((known.kept_height for known in manifest.known_blocks if bytes.fromhex(known.leaf) == leaf), 0)


def move_files(paths: Sequence[Path], target: Path) -> None:
    create_directory(target)
    for path in sorted(paths):
        path.replace(target / path.name)
        sync_directory(path.parent)


def accept_restart(
    genesis: Genesis,
    urls: Sequence[str],
    incarnation: int,
    *,
    token: str | None = None,
    ca_certificate: str | Path | None = None,
    timeout_s: float = 30.0,
    state_directory: str | Path | None = None,
) -> int:
    """Replace the stored head by the first block of `incarnation`, which `DiscardedError` names.

    Return the height above which receipts may be void, which is 0 if the manifest does not name the stored head.
    Then create a new `Client`. The arguments are those of `Client`, and `timeout_s` applies to each node.
    The former state moves to `discarded-INCARNATION`.
    """
    former, urls, errors = VerifiedChain(genesis), normalize_urls(urls, token is not None), []
    directory = ChainState(former, state_directory, timeout_s, ignores_conflicts=True).directory
    is_new = (membership := former.get_latest_membership()).get_incarnation() < incarnation
    with closing(HttpClient(urls, token, None if ca_certificate is None else Path(ca_certificate))) as http:
        for url in urls:
            try:
                node = Node(http, url, timeout_s, time.monotonic() + timeout_s)
                stored = membership if is_new and former.head.height else None
                chain = fetch_restarted_chain(genesis, node, stored, incarnation)
                break
            except NODE_ERRORS as error:
                errors.append(f"{url}: {error}")
        else:
            raise UnavailableError(f"no node proves restart {incarnation}: {'; '.join(errors)}")

    def is_resolved(path: Path) -> bool:
        headers = decode_json(path.read_bytes(), SavedConflict).certified_headers
        return any(certified.header.incarnation < incarnation for certified in headers)

    try:
        target = directory / f"discarded-{incarnation}"
        if is_new:
            move_files([path for path in directory.iterdir() if path.name.startswith(STATE_FILE_PREFIXES)], target)
            ChainState(chain, state_directory, timeout_s, ignores_conflicts=True).save_head()
        # Last, so that every client stays stopped after a crash.
        move_files(list(filter(is_resolved, directory.glob("conflict-*.json"))), target)
    except OSError as error:
        raise StateError(f"cannot use the client state in {directory}: {error}") from error
    restart = chain.get_latest_membership().restart
    assert restart, "the head is the first block of an incarnation"
    return find_kept_height(restart.manifest, former.head)
