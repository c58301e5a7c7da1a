"""Memberships and headers, verified from genesis without I/O (spec/formats.md)."""

import threading
from dataclasses import dataclass

from .errors import VerificationError
from .quorum import verify_certificate
from .schema import PROTOCOL_VERSION, Certificate, Genesis, Header, Membership, Transition
from .transactions import MAX_LIFETIME

MAX_CACHED_HEADERS = 4 * MAX_LIFETIME


@dataclass(frozen=True, slots=True)
class VerifiedHeader:
    height: int
    block_hash: bytes
    time_ms: int
    state_root: bytes
    receipts_root: bytes


class VerifiedChain:
    """Thread-safe. `height` is the highest verified height, and never decreases."""

    def __init__(self, genesis: Genesis, min_height: int = 0) -> None:
        if genesis.version != PROTOCOL_VERSION:
            raise ValueError(f"genesis.version is {genesis.version}, expected {PROTOCOL_VERSION}")
        self.chain_id = genesis.compute_chain_id()
        self.height = min_height
        state_root = bytes.fromhex(genesis.state_root)
        self.genesis_header = VerifiedHeader(0, self.chain_id, genesis.time_ms, state_root, bytes(32))
        # The first height and the membership of each epoch.
        self._epochs: list[tuple[int, Membership]] = [(1, genesis.build_membership())]
        self._headers: dict[int, VerifiedHeader] = {}
        self._lock = threading.Lock()

    def get_latest_epoch(self) -> int:
        return len(self._epochs) - 1

    def get_header(self, height: int) -> VerifiedHeader | None:
        return self.genesis_header if height == 0 else self._headers.get(height)

    def append_transition(self, transition: Transition) -> None:
        """Ignore a transition into a known epoch."""
        header, membership = transition.certified.header, transition.membership
        with self._lock:
            epoch = self.get_latest_epoch()
            if membership.epoch <= epoch:
                return
            self.verify_header(header, transition.certified.certificate)
            is_successor = (header.membership_epoch, membership.epoch) == (epoch, epoch + 1)
            if not is_successor or membership.compute_hash() != bytes.fromhex(header.next_membership_hash):
                raise VerificationError(f"header {header.height} does not commit to this successor of epoch {epoch}")
            self._epochs.append((header.height + 1, membership))
            # A cached header above the epoch's end was signed by a membership that had already been replaced.
            self._headers = {height: cached for height, cached in self._headers.items() if height <= header.height}

    def _get_membership(self, epoch: int, height: int) -> Membership:
        """Return the membership of `epoch`. Validators that have left must not be able to sign for later heights."""
        if epoch > self.get_latest_epoch():
            raise VerificationError(f"no verified transition leads to epoch {epoch}")
        first_height, membership = self._epochs[epoch]
        if height < first_height or (epoch < self.get_latest_epoch() and height >= self._epochs[epoch + 1][0]):
            raise VerificationError(f"height {height} is outside membership epoch {epoch}")
        return membership

    def is_epoch_end(self, header: Header) -> bool:
        membership = self._get_membership(header.membership_epoch, header.height)
        return membership.compute_hash() != bytes.fromhex(header.next_membership_hash)

    def verify_header(self, header: Header, certificate: Certificate) -> VerifiedHeader:
        height, block_hash = header.height, header.compute_hash()
        membership = self._get_membership(header.membership_epoch, height)
        subject = (certificate.phase, certificate.height, bytes.fromhex(certificate.value.block_hash))
        if subject != ("precommit", height, block_hash):
            raise VerificationError(f"the certificate is not a precommit certificate for header {height}")
        verify_certificate(self.chain_id, membership, certificate)
        result = certificate.value.result
        roots = bytes.fromhex(result.state_root), bytes.fromhex(result.receipts_root)
        return VerifiedHeader(height, block_hash, header.time_ms, *roots)

    def insert_header(self, header: VerifiedHeader, epoch: int) -> None:
        """Cache `header` and advance `height`, unless a transition has excluded it since its verification."""
        with self._lock:
            self._get_membership(epoch, header.height)
            if len(self._headers) >= MAX_CACHED_HEADERS:
                del self._headers[next(iter(self._headers))]
            # First, so that no thread finds a cached header above `height`.
            self.height = max(self.height, header.height)
            self._headers[header.height] = header
