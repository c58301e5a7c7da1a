"""Memberships and headers, verified from genesis without I/O (K5 and K7 of spec/client.md)."""

import threading
from collections import deque
from dataclasses import dataclass, field
from itertools import zip_longest
from typing import Self

from .errors import ConflictError, VerificationError
from .quorum import verify_certificate
from .schema import Certificate, CertifiedHeader, Genesis, Header, Membership, Transition

# Besides the head and the hash chain (K5).
MAX_CACHED_HEADERS = 4096
# A header of retired keys needs a hash chain up to this length. Beyond it, witnesses suffice.
MAX_REQUIRED_LINK_LENGTH = 2048
MAX_CACHED_CERTIFICATES = 64


@dataclass(frozen=True, slots=True)
class VerifiedHeader:
    height: int
    block_hash: bytes
    time_ms: int
    state_root: bytes
    receipts_root: bytes
    # The block hash and the encoded result, of this block and of its parent.
    value: bytes = field(default=b"", repr=False)
    parent_value: bytes = field(default=b"", repr=False)

    @classmethod
    def from_certified(cls, certified: CertifiedHeader) -> Self:
        """Verify nothing: the caller checks the certificate or the child's parent hash."""
        header, result = certified.header, certified.certificate.value.result
        block_hash, roots = (
            header.compute_hash(),
            (bytes.fromhex(result.state_root), bytes.fromhex(result.receipts_root)),
        )
        parent_value = bytes.fromhex(header.parent_hash) + header.parent_result.encode_borsh()
        return cls(header.height, block_hash, header.time_ms, *roots, block_hash + result.encode_borsh(), parent_value)


def is_retired(membership: Membership, latest: Membership) -> bool:
    """Whether a third of the stake of `membership` has keys that `latest` no longer uses."""
    retired_stake = sum(
        former.entry.stake
        for former, current in zip_longest(membership.validators, latest.validators)
        if former and not (current and current.entry.stake and current.entry.key.lower() == former.entry.key.lower())
    )
    return 3 * retired_stake >= sum(validator.entry.stake for validator in membership.validators)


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
        # The head before the first of the surveys that have not succeeded. It is not yet compared with later heads.
        self.uncompared_head: CertifiedHeader | None = None
        # The highest header of the last successful survey. The next one compares it, as calls advance the head (K3).
        self.surveyed_head: CertifiedHeader | None = None
        self._genesis_membership = genesis.build_membership()
        # Entry `e` ends epoch `e`.
        self._transitions: list[Transition] = []
        self._first_trusted_epoch = 0
        # No block up to this height consumed a reference. It is final once rule version 2 has begun.
        self.last_version_1_height = 0
        # The last height under an earlier rule version. Up to it, a body of version 1 may have settled a reference.
        self.last_unprotected_height = 0
        # The payment window covers no lower height, even if the longest lifetime has grown since (V11).
        self.min_unused_through = 0
        self._headers: dict[int, VerifiedHeader] = {}
        # The heights of the headers that may be evicted, in the order of insertion.
        self._eviction_queue: deque[int] = deque()
        # The verified certificates of the highest headers, as evidence in a conflict.
        self._certificates: dict[int, CertifiedHeader] = {}
        self._lock = threading.RLock()

    def get_latest_epoch(self) -> int:
        return len(self._transitions)

    def count_members(self) -> int:
        rules = self._get_membership(self.get_latest_epoch()).rules
        return len(rules.members) if rules else 0

    def get_rule_version(self) -> int:
        rules = self._get_membership(self.get_latest_epoch()).rules
        return rules.version if rules else 1

    def get_max_lifetime(self) -> int | None:
        return self._get_membership(self.get_latest_epoch()).compute_max_lifetime()

    def get_max_lifetime_ms(self) -> int:
        """Return 0 under rule version 1."""
        return (self.get_max_lifetime() or 0) * self.get_block_interval_ms()

    def get_payments_after(self) -> int:
        """Return the lowest `unused_through` of a body that a later block can execute (V12)."""
        with self._lock:
            if self.head.height < self._get_first_height(self.get_latest_epoch()):
                return self.min_unused_through
            return max(self.min_unused_through, self.head.height - (self.get_max_lifetime() or 0))

    def get_block_interval_ms(self) -> int:
        return self._get_membership(self.get_latest_epoch()).parameters.block_interval_ms

    def get_transition(self, ended_epoch: int) -> Transition:
        return self._transitions[ended_epoch]

    def get_header(self, height: int) -> VerifiedHeader | None:
        return self.genesis_header if height == 0 else self._headers.get(height)

    def find_certified_from(self, height: int) -> CertifiedHeader | None:
        """Return the lowest cached certificate from `height` on."""
        with self._lock:
            return self._certificates.get(min((key for key in self._certificates if key >= height), default=height))

    def get_snapshot(self) -> tuple[CertifiedHeader | None, list[Transition]]:
        """Return the head with its certificate, and every transition."""
        with self._lock:
            return self._certificates.get(self.head.height), list(self._transitions)

    def get_first_trusted_height(self) -> int:
        """Return the lowest height whose certificate suffices. A lower header needs a hash chain to a higher one."""
        return min(self.head.height, self._get_first_height(self._first_trusted_epoch))

    def get_max_link_length(self) -> int:
        """Return the length of the longest hash chain. It covers the bound of every recent order."""
        return max(MAX_REQUIRED_LINK_LENGTH, self.get_max_lifetime() or 0)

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
        subject = (certificate.phase, certificate.height, bytes.fromhex(certificate.value.block_hash))
        if subject != ("precommit", header.height, header.compute_hash()):
            raise VerificationError(f"the certificate is not a precommit certificate for header {header.height}")
        verify_certificate(self.chain_id, self._get_membership(header.membership_epoch), certificate)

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

    def append_transition(self, transition: Transition) -> None:
        """A transition into a known epoch is compared with the known one."""
        epoch = transition.certified.header.membership_epoch
        if self._transitions[epoch : epoch + 1] != [transition]:
            self._verify_finality(transition.certified.header, transition.certified.certificate)
            self.append_verified_transition(transition)

    def append_verified_transition(self, transition: Transition) -> None:
        """Check everything except the signatures."""
        certified, membership = transition.certified, transition.membership
        epoch, height = certified.header.membership_epoch, certified.header.height
        hashes = bytes.fromhex(certified.certificate.value.block_hash + certified.header.next_membership_hash)
        if membership.epoch != epoch + 1 or certified.header.compute_hash() + membership.compute_hash() != hashes:
            raise VerificationError(f"header {height} does not commit to this successor of epoch {epoch}")
        with self._lock:
            if epoch < self.get_latest_epoch():
                return check_same_block(self._transitions[epoch].certified, certified)
            self._check_epoch(certified.header)
            if min(self.head.height, self.committed_height) > height:
                raise self._build_conflict(height + 1, certified)
            self.insert_certified(certified)
            self._retain_heights(range(height + 1))
            self.head = self._headers[height]
            if (max_lifetime := self.get_max_lifetime()) is None:
                self.last_version_1_height = self.min_unused_through = height
            else:
                self.min_unused_through = max(self.min_unused_through, height - max_lifetime)
            if max_lifetime is None or (membership.rules and membership.rules.version > self.get_rule_version()):
                self.last_unprotected_height = height
            first_trusted_epoch = self._first_trusted_epoch
            for former_epoch in reversed(range(first_trusted_epoch, epoch + 1)):
                if is_retired(self._get_membership(former_epoch), membership):
                    first_trusted_epoch = former_epoch + 1
                    self._retain_heights(range(height, height + 1))
                    break
            # One statement, so that no interrupt records the transition without the retirement.
            self._transitions, self._first_trusted_epoch = [*self._transitions, transition], first_trusted_epoch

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
            return header

    def insert_certified(self, certified: CertifiedHeader, has_witnesses: bool = False) -> VerifiedHeader:
        """Cache a header whose certificate is verified, unless it contradicts a transition or a cached header."""
        header = VerifiedHeader.from_certified(certified)
        height = header.height
        with self._lock:
            self._check_epoch(certified.header)
            for cached in filter(None, map(self._headers.get, (height - 1, height, height + 1))):
                if cached != header and cached.value != header.parent_value and cached.parent_value != header.value:
                    raise self._build_conflict(cached.height, certified)
            if height < self.get_first_trusted_height() and not (has_witnesses or self.insert_matching(certified)):
                raise VerificationError(f"the keys that certify block {height} have been replaced")
            if self.head.height + 1 == self._get_first_height(self._first_trusted_epoch) < height:
                # A head that only former keys certify needs a hash chain too, once a later header is known.
                self._headers, self._eviction_queue = {}, deque()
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
        link_depth = self.get_first_trusted_height() - header.height
        if self._first_trusted_epoch and 0 <= link_depth <= self.get_max_link_length():
            return
        self._eviction_queue.append(header.height)
        while len(self._eviction_queue) > MAX_CACHED_HEADERS:
            if (height := self._eviction_queue.popleft()) == self.head.height:
                self._eviction_queue.append(height)
            else:
                self._headers.pop(height, None)

    def _build_conflict(self, height: int, certified: CertifiedHeader) -> ConflictError:
        """Pair `certified` with the lowest cached certificate that vouches for the cached header at `height`."""
        return ConflictError(self._certificates[min(key for key in self._certificates if key >= height)], certified)
