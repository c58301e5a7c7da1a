"""Exceptions. Invalid arguments raise the built-in ValueError instead."""

from pathlib import Path
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .schema import CertifiedHeader


def sanitize_text(text: str, max_length: int) -> str:
    """Bound a node's text and replace its control characters, because callers print errors to terminals and logs."""
    return "".join(character if character.isprintable() else " " for character in text[:max_length])


class QledgerError(Exception):
    """The base class of this package's exceptions."""


class VerificationError(QledgerError):
    """A response is malformed, stale or contradicts the certified chain."""


class WrongChainError(VerificationError):
    """The node reports another chain id than that of the client's genesis, or lacks the trusted header."""


class UnprovedError(VerificationError):
    """No proof links the block at the first of `heights` to that at the second."""

    def __init__(self, height: int, descendant_height: int) -> None:
        super().__init__(height, descendant_height)
        self.heights = (height, descendant_height)

    def __str__(self) -> str:
        return f"no proof links block {self.heights[0]} to block {self.heights[1]}"


class UnlinkedError(VerificationError):
    """Replaced keys certify a block from before rule version 4, and no parent hashes link it to the head (K5)."""


class NotAncestorError(VerificationError):
    """The head's history lacks a certified block: its keys have been replaced, or a restart has discarded it."""


class TransportError(QledgerError):
    """A request got no complete response. The node may have received it."""


class ApiError(QledgerError):
    """A node's error response. Only an account's `not_found` is proved. docs/reference/api.md lists each `code`."""

    def __init__(self, http_status: int, code: str, message: str, retry_after_s: float = 0.0) -> None:
        super().__init__(f"{code}: {message}")
        self.http_status = http_status
        self.code = code
        self.message = message
        self.retry_after_s = retry_after_s
        self.is_retryable = http_status in (408, 410, 425, 429) or http_status >= 500


class UnavailableError(QledgerError):
    """No node gave a verifiable response before the timeout. The message has each node's last error."""


class ConflictError(QledgerError):
    """Two valid certificates contradict each other. Every later call with this state directory fails too (K7)."""

    def __init__(self, first: "CertifiedHeader", second: "CertifiedHeader") -> None:
        super().__init__(first, second)
        self.certified_headers = (first, second)
        # The file that holds both, if it could be written.
        self.path: Path | None = None

    def __str__(self) -> str:
        first, second = (certified.header.height for certified in self.certified_headers)
        return (
            f"CONFLICT: the valid certificates of heights {first} and {second} contradict each other; both are in "
            f"{self.path or 'certified_headers'}. Do not rely on any listed node until the network's operators have "
            "examined them. Then move that file out of the state directory, or call `accept_restart` if they have "
            "restarted the chain"
        )


class DiscardedError(ConflictError):
    """A restart has discarded the client's head. Every later call fails too, until `accept_restart` (F11).

    `certified_headers` are that head, and the first block of `incarnation`.
    """

    @property
    def incarnation(self) -> int:
        return self.certified_headers[1].header.incarnation

    def __str__(self) -> str:
        return (
            "DISCARDED: the operators have restarted the chain without block "
            f"{self.certified_headers[0].header.height}, "
            "which this client has verified. Its receipts and earlier ones may be void: check your recent payments "
            f"again after `accept_restart` or `qledger restart accept {self.incarnation}`"
        )


class StateError(QledgerError):
    """The state directory is damaged, or cannot be read or written."""


def convert_error(error: Exception) -> QledgerError:
    """Any exception from handling a node's response is that node's failure, because the node chose the input."""
    if isinstance(error, QledgerError):
        return error
    converted = VerificationError(f"the response caused {type(error).__name__}: {sanitize_text(str(error), 512)}")
    converted.__cause__ = error
    return converted


# The failures of one node, after which another node may still answer.
NODE_ERRORS = (VerificationError, TransportError, ApiError)
