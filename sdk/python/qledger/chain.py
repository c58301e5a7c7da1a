"""Memberships and headers, verified from genesis without I/O (K5 and K7 of spec/client.md)."""

import threading
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from itertools import zip_longest

from .ancestry import Proofs, ProvedLeaves, Relation
from .ancestry import VerifiedHeader as VerifiedHeader
from .errors import ConflictError, NotAncestorError, QledgerError, UnlinkedError, VerificationError
from .quorum import verify_finality, verify_restart
from .schema import (
    BlockId,
    Certificate,
    CertifiedHeader,
    Genesis,
    Header,
    Membership,
    RestartManifest,
    Rules,
    Transition,
    Value,
)

# Besides the head and the hash chain (K5).
MAX_CACHED_HEADERS = 4096
# A client follows at least this many parent hashes to a header from before the accumulator (K5).
MIN_LINK_LENGTH = 2048
MAX_CACHED_CERTIFICATES = 64
ORDER_RULE_VERSION = 4


def is_retired(membership: Membership, latest: Membership) -> bool:
    """Whether a third of the stake of `membership` has keys that `latest` no longer uses."""
    retired_stake = sum(
        former.entry.stake
        for former, current in zip_longest(membership.validators, latest.validators)
        if former and not (current and current.entry.stake and current.entry.key.lower() == former.entry.key.lower())
    )
    return 3 * retired_stake >= sum(validator.entry.stake for validator in membership.validators)


def is_first_block(manifest: RestartManifest, header: Header) -> bool:
    parent = BlockId(max(0, header.height - 1), Value(header.parent_hash, header.parent_result))
    return (header.incarnation, parent.encode_borsh()) == (manifest.incarnation, manifest.base.encode_borsh())


def discards_header(manifest: RestartManifest, certified: CertifiedHeader) -> bool:
    """Whether `manifest` suffices to refute `certified`. It can also discard a branch that it does not name."""
    height = certified.header.height
    encoded, kept_ids = (
        BlockId(height, certified.certificate.value).encode_borsh(),
        (manifest.base, *manifest.common_ancestors),
    )
    return certified.header.incarnation < manifest.incarnation and (
        height > manifest.base.height
        or any(head.encode_borsh() == encoded for head in manifest.discarded_heads)
        or any(kept.height == height and kept.encode_borsh() != encoded for kept in kept_ids)
    )


def build_discard_error(certified: CertifiedHeader) -> NotAncestorError:
    return NotAncestorError(f"a restart has discarded block {certified.header.height}, so its receipts are void")


def check_same_block(first: CertifiedHeader, second: CertifiedHeader) -> None:
    """Both certificates must be valid."""
    if VerifiedHeader.from_certified(first) != VerifiedHeader.from_certified(second):
        raise ConflictError(first, second)


class VerifiedChain:
    """Thread-safe. `head` is the highest verified header."""

    def __init__(self, genesis: Genesis) -> None:
        if genesis.version not in (expected_versions := [1] if genesis.rules is None else [2, 3]):
            raise ValueError(f"genesis.version is {genesis.version}, expected one of {expected_versions}")
        self.chain_id = genesis.compute_chain_id()
        state_root = bytes.fromhex(genesis.state_root)
        self.head = self.genesis_header = VerifiedHeader(0, self.chain_id, genesis.time_ms, state_root, bytes(32))
        # No answer relies on a header above this height, so a transition discards such a header without a conflict.
        self.committed_height: float = 0
        # Whether the head is the genesis, or a transition on which nothing relies. It is replaced without a proof.
        self.is_head_provisional = True
        # Above the latest epoch while a verified transition awaits its proof of descent.
        self.announced_epoch = 0
        self._leaves = ProvedLeaves()
        self._genesis_membership = genesis.build_membership()
        # Entry `e` ends epoch `e`.
        self._transitions: list[Transition] = []
        self._first_trusted_epoch = 0
        # The last block before rule version 4, on a chain that has been upgraded to it.
        self.upgrade_header: Header | None = None
        self._headers: dict[int, VerifiedHeader] = {}
        # The heights of the headers that may be evicted, in the order of insertion.
        self._eviction_queue: deque[int] = deque()
        # The verified certificates of the highest headers, as evidence in a conflict.
        self._certificates: dict[int, CertifiedHeader] = {}
        self._lock = threading.RLock()

    def get_latest_epoch(self) -> int:
        return len(self._transitions)

    def get_latest_membership(self) -> Membership:
        return self._get_membership(self.get_latest_epoch())

    def get_rules(self) -> Rules:
        return self._get_membership(self.get_latest_epoch()).rules or Rules(version=1)

    def count_members(self) -> int:
        return len(self.get_rules().members)

    def get_rule_version(self) -> int:
        rules = self._get_membership(self.get_latest_epoch()).rules
        return rules.version if rules else 1

    def has_order_rules(self) -> bool:
        return self.get_rule_version() >= ORDER_RULE_VERSION

    def get_block_interval_ms(self) -> int:
        return self._get_membership(self.get_latest_epoch()).parameters.block_interval_ms

    def get_transition(self, ended_epoch: int) -> Transition:
        return self._transitions[ended_epoch]

    def get_header(self, height: int) -> VerifiedHeader | None:
        return self.genesis_header if height == 0 else self._headers.get(height)

    def get_snapshot(self) -> tuple[CertifiedHeader | None, list[Transition]]:
        """Return the head with its certificate, and every transition."""
        with self._lock:
            return self._certificates.get(self.head.height), list(self._transitions)

    def get_first_trusted_height(self) -> int:
        """Return the lowest height whose keys are not retired."""
        return min(self.head.height, self._get_first_height(self._first_trusted_epoch))

    def get_first_linkable_height(self) -> int:
        """Return the lowest height that needs no hash chain: a proof links it, or its certificate suffices."""
        height, ancestors = self.get_first_trusted_height(), self.head.ancestors
        return min(height, ancestors.first_height) if ancestors else height

    def get_max_link_length(self) -> int:
        """Return the length of the longest hash chain. It covers the lifetime of an order."""
        return max(MIN_LINK_LENGTH, self._get_membership(self.get_latest_epoch()).compute_max_lifetime() or 0)

    def _get_first_height(self, epoch: int) -> int:
        return self._transitions[epoch - 1].certified.header.height + 1 if epoch else 1

    def _get_membership(self, epoch: int) -> Membership:
        if epoch > self.get_latest_epoch():
            raise VerificationError(f"no verified transition leads to epoch {epoch}")
        return self._transitions[epoch - 1].membership if epoch else self._genesis_membership

    def _check_epoch(self, header: Header) -> None:
        """Validators that have left must not be able to sign for later heights."""
        epoch, height = header.membership_epoch, header.height
        is_after_end = epoch < self.get_latest_epoch() and height >= self._get_first_height(epoch + 1)
        if epoch > self.get_latest_epoch() or height < self._get_first_height(epoch) or is_after_end:
            raise VerificationError(f"height {height} is outside membership epoch {epoch}")

    def is_epoch_end(self, header: Header) -> bool:
        return self._get_membership(header.membership_epoch).compute_hash() != bytes.fromhex(
            header.next_membership_hash
        )

    def _verify_finality(self, header: Header, certificate: Certificate) -> None:
        verify_finality(
            self.chain_id, self._get_membership(header.membership_epoch), CertifiedHeader(header, certificate)
        )

    def verify_header(self, header: Header, certificate: Certificate) -> VerifiedHeader:
        """Check the certificate under the membership of its epoch, whether or not those keys are retired."""
        self._check_epoch(header)
        self._verify_finality(header, certificate)
        return VerifiedHeader.from_certified(CertifiedHeader(header, certificate))

    def has_valid_certificate(self, certified: CertifiedHeader) -> bool:
        """Whether a known membership has certified this header, in any branch."""
        try:
            self.verify_header(certified.header, certified.certificate)
        except VerificationError:
            return False
        return True

    def is_doubtful(self, certified: CertifiedHeader) -> bool:
        """Whether a restart follows `certified`. Its certificate then proves no conflict (F11).

        A branch that no manifest names may begin at any height.
        """
        return certified.header.incarnation < self.get_latest_membership().get_incarnation()

    def _check_manifests(self, certified: CertifiedHeader) -> None:
        restarts = (transition.membership.restart for transition in self._transitions)
        if self.is_doubtful(certified) and any(item and discards_header(item.manifest, certified) for item in restarts):
            raise build_discard_error(certified)

    def check_epoch_end(self, certified: CertifiedHeader) -> None:
        """Compare `certified`, whose certificate is valid, with the known transition that ends its epoch."""
        known = self._transitions[certified.header.membership_epoch].certified
        if VerifiedHeader.from_certified(known) != VerifiedHeader.from_certified(certified):
            raise self._build_refutation(known, certified)

    def append_transition(self, transition: Transition, proofs: Proofs = ()) -> None:
        """A transition into a known epoch is compared with the known one."""
        epoch = transition.certified.header.membership_epoch
        if self._transitions[epoch : epoch + 1] != [transition]:
            self._verify_finality(transition.certified.header, transition.certified.certificate)
            self._verify_incarnation(transition)
            self.append_verified_transition(transition, proofs)

    def _verify_incarnation(self, transition: Transition) -> None:
        """A transition that changes the incarnation needs a manifest whose base is its parent."""
        header, restart = transition.certified.header, transition.membership.restart
        previous = self._get_membership(header.membership_epoch)
        if header.incarnation != transition.membership.get_incarnation() or (
            header.incarnation != previous.get_incarnation()
            and not (restart and is_first_block(restart.manifest, header))
        ):
            raise VerificationError(f"block {header.height} does not match the restart manifest of its incarnation")
        if restart and header.incarnation != previous.get_incarnation():
            verify_restart(self.chain_id, previous, restart)

    def append_verified_transition(self, transition: Transition, proofs: Proofs | None = ()) -> None:
        """Check everything except the signatures. `proofs` is as in `insert_certified`."""
        certified, membership = transition.certified, transition.membership
        epoch, height = certified.header.membership_epoch, certified.header.height
        hashes = bytes.fromhex(certified.certificate.value.block_hash + certified.header.next_membership_hash)
        if membership.epoch != epoch + 1 or certified.header.compute_hash() + membership.compute_hash() != hashes:
            raise VerificationError(f"header {height} does not commit to this successor of epoch {epoch}")
        with self._lock:
            if epoch < self.get_latest_epoch():
                return self.check_epoch_end(certified)
            self._check_epoch(certified.header)
            if min(self.head.height, self.committed_height) > height:
                raise self._build_conflict(height + 1, certified)
            # Former keys may have forged those. The survey compares them again once it knows whether they are retired.
            self._discard_uncommitted_headers()
            self.announced_epoch, is_provisional = epoch + 1, self.is_head_provisional or self.head.height == 0
            self.insert_certified(certified, proofs)
            self.is_head_provisional = is_provisional
            if not self.has_order_rules() and membership.rules and membership.rules.version >= ORDER_RULE_VERSION:
                self.upgrade_header = certified.header
            first_trusted_epoch = self._first_trusted_epoch
            for former_epoch in reversed(range(first_trusted_epoch, epoch + 1)):
                if is_retired(self._get_membership(former_epoch), membership):
                    first_trusted_epoch = former_epoch + 1
                    self._retain_heights(range(height, height + 1))
                    break
            # One statement, so that no interrupt records the transition without the retirement.
            self._transitions, self._first_trusted_epoch = [*self._transitions, transition], first_trusted_epoch

    def _discard_uncommitted_headers(self) -> None:
        last_height = max(self.committed_height, self._get_first_height(self.get_latest_epoch()) - 1)
        if self.head.height <= last_height:
            return
        head_height = max((height for height in self._certificates if height <= last_height), default=0)
        kept = self._certificates.get(head_height)
        self.head = VerifiedHeader.from_certified(kept) if kept else self.genesis_header
        self._retain_heights(range(head_height + 1))
        self._leaves = ProvedLeaves()

    def _retain_heights(self, heights: range) -> None:
        self._headers = {height: header for height, header in self._headers.items() if height in heights}
        self._eviction_queue = deque(height for height in self._eviction_queue if height in heights)
        self._certificates = {height: item for height, item in self._certificates.items() if height in heights}

    def insert_matching(self, certified: CertifiedHeader) -> VerifiedHeader | None:
        """Verify and cache a header without signature checks, if it or its child is cached."""
        header = VerifiedHeader.from_certified(certified)
        with self._lock:
            child = self._headers.get(header.height + 1)
            if self._headers.get(header.height) != header and not (child and child.parent_value == header.value):
                return None
            self._insert_header(header)
            self.is_head_provisional = False
            return header

    def contains_header(self, header: VerifiedHeader) -> bool:
        """Whether `header` is cached, or proved to be an ancestor of the head."""
        child = self._headers.get(header.height + 1)
        is_parent = child is not None and child.parent_value == header.value
        return is_parent or self._headers.get(header.height) == header or self._leaves.contains_header(header)

    def _check_ancestor(self, header: VerifiedHeader, certified: CertifiedHeader, proofs: Proofs) -> None:
        """Check that `header`, which is not above the head, is in its history (K5)."""
        self._check_manifests(certified)
        if self.contains_header(header):
            return
        relation = self._leaves.relate_lower(self.head, header, self._headers, proofs)
        # Former keys can forge any number of such blocks, which must not stop a client.
        if header.height >= self.get_first_trusted_height():
            if relation is Relation.DIVERGED:
                raise self._build_conflict(self.head.height, certified)
        elif relation is Relation.DIVERGED:
            raise NotAncestorError(
                f"the keys that certify block {header.height} have been replaced, and the chain lacks it"
            )
        elif relation is Relation.BEFORE_ACCUMULATOR:
            raise UnlinkedError(
                f"block {header.height} is unlinked: the keys that certify it have been replaced, and it precedes "
                "rule version 4"
            )

    def _check_descendant(self, header: VerifiedHeader, certified: CertifiedHeader, proofs: Proofs | None) -> None:
        """Check that `header`, which is above the head, may replace it (K3). The caller must then do that."""
        head = self.head
        if head.height == 0 or head.value == header.parent_value:
            return
        is_linked = header.commits_to(head.height)
        if (
            proofs is not None
            and not self.is_head_provisional
            and self._leaves.relate_higher(head, header, proofs) is Relation.DIVERGED
        ):
            raise self._build_conflict(head.height, certified)
        # A head that only former keys certify needs a hash chain like any other.
        if self.is_head_provisional or not (
            is_linked or head.height >= self._get_first_height(self._first_trusted_epoch)
        ):
            self._headers, self._eviction_queue = {}, deque()

    def import_head(
        self, transitions: Sequence[Transition], head: CertifiedHeader, common_height: int, proofs: Proofs
    ) -> None:
        """Adopt what another process has stored. `head` is known to descend from the blocks up to `common_height`."""
        with self._lock:
            required_proofs = None if self.head.height <= common_height else proofs
            try:
                for transition in transitions:
                    self.append_verified_transition(transition, required_proofs)
                self.verify_header(head.header, head.certificate)
                with suppress(UnlinkedError):
                    self.insert_certified(head, required_proofs)
            except NotAncestorError:
                # An answer has relied on it.
                raise ConflictError(self._certificates[self.head.height], head) from None
            self.committed_height = max(self.committed_height, head.header.height)

    def export_head(self) -> tuple[CertifiedHeader | None, list[Transition]]:
        """Like `get_snapshot`, for a head on which other processes will rely."""
        with self._lock:
            self.is_head_provisional &= self.head.height == 0
            return self.get_snapshot()

    def insert_certified(self, certified: CertifiedHeader, proofs: Proofs | None = ()) -> VerifiedHeader:
        """Cache a header whose certificate is verified, once `proofs` link it to the head.

        `proofs` is None if another process has proved that it descends from the head (K2).
        """
        header = VerifiedHeader.from_certified(certified)
        height = header.height
        with self._lock:
            self._check_epoch(certified.header)
            for cached in filter(None, map(self._headers.get, (height - 1, height, height + 1))):
                if cached != header and cached.value != header.parent_value and cached.parent_value != header.value:
                    raise self._build_conflict(cached.height, certified)
            if height > self.head.height:
                self._check_descendant(header, certified, proofs)
            elif proofs is not None:
                self._check_ancestor(header, certified, proofs)
            self.is_head_provisional = False
            self._certificates.setdefault(height, certified)
            if len(self._certificates) > MAX_CACHED_CERTIFICATES:
                del self._certificates[min(self._certificates)]
            # First, so that no thread finds a cached header above the head.
            self.head = max(self.head, header, key=lambda header: header.height)
            self._insert_header(header)
            return header

    def _insert_header(self, header: VerifiedHeader) -> None:
        is_new, self._headers[header.height] = header.height not in self._headers, header
        if not is_new:
            return
        # A link of the hash chain stays until the next retirement, because it costs every link above it.
        link_depth = self.get_first_linkable_height() - header.height
        if self._first_trusted_epoch and 0 <= link_depth <= self.get_max_link_length():
            return
        self._eviction_queue.append(header.height)
        while len(self._eviction_queue) > MAX_CACHED_HEADERS:
            if (height := self._eviction_queue.popleft()) == self.head.height:
                self._eviction_queue.append(height)
            else:
                self._headers.pop(height, None)

    def _build_conflict(self, height: int, certified: CertifiedHeader) -> QledgerError:
        """Pair `certified` with the lowest cached certificate that vouches for the cached header at `height`."""
        known = self._certificates[min(key for key in self._certificates if key >= height)]
        # A cached header from before the accumulator may itself be of the discarded branch.
        is_kept = height == self.head.height or self.head.commits_to(height)
        return self._build_refutation(known, certified) if is_kept else ConflictError(known, certified)

    def _build_refutation(self, kept: CertifiedHeader, certified: CertifiedHeader) -> QledgerError:
        """Return the error for a valid `certified` that contradicts `kept`, which is in the history of the head."""
        return build_discard_error(certified) if self.is_doubtful(certified) else ConflictError(kept, certified)
