"""Exceptions. Invalid arguments raise the built-in ValueError instead."""


class QledgerError(Exception):
    """The base class of this package's exceptions."""


class VerificationError(QledgerError):
    """A response is malformed, stale or contradicts the certified chain."""


class WrongChainError(VerificationError):
    """The node reports another chain id than that of the client's genesis."""


class TransportError(QledgerError):
    """A request got no complete response. `may_be_delivered` is false if no connection was established."""

    def __init__(self, message: str, may_be_delivered: bool = True) -> None:
        super().__init__(message)
        self.may_be_delivered = may_be_delivered


class ApiError(QledgerError):
    """A node's error response, which is not proved. docs/api.md lists each `code`."""

    def __init__(self, http_status: int, code: str, message: str, retry_after_s: float = 0.0) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message
        self.retry_after_s = retry_after_s
        self.is_retryable = http_status in (408, 410, 429) or http_status >= 500


class UnavailableError(QledgerError):
    """No node gave a verifiable response before the timeout. The message has each node's last error."""
