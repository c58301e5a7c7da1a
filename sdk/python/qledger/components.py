"""Assembles the parts of a client. They own threads, locks and connections, so they belong to one process."""

import os
from dataclasses import dataclass, field
from pathlib import Path

from .accounts import AccountReader
from .block_scan import BlockScanner
from .chain import VerifiedChain
from .connections import HttpClient
from .cutoff import CutoffReader
from .evidence import EvidenceReader
from .headers import HeaderReader
from .linking import Linker
from .lookup import Lookup
from .nodes import NodeSet
from .payer import Payer
from .reader import Reader
from .resolver import OutcomeResolver
from .schema import Genesis
from .session import Session
from .state import ChainState
from .submission import Submitter
from .view_reader import ViewReader


@dataclass(frozen=True)
class Settings:
    """The checked arguments of `Client`. Paths are absolute, because a child process may change its directory."""

    genesis: Genesis
    urls: list[str]
    token: str | None = field(repr=False)
    ca_certificate: Path | None
    timeout_s: float
    request_timeout_s: float
    state_directory: Path
    min_height: int
    trusted_header: str | None


class Components:
    def __init__(self, settings: Settings) -> None:
        self.process_id = os.getpid()
        self.chain = VerifiedChain(settings.genesis)
        state = ChainState(self.chain, settings.state_directory, settings.timeout_s)
        http = HttpClient(settings.urls, settings.token, settings.ca_certificate)
        self.nodes = NodeSet(self.chain, settings.urls, http, settings.request_timeout_s, state.directory)
        headers = HeaderReader(self.chain, self.nodes, Linker(self.chain, self.nodes))
        self.session = Session(headers, state, settings.timeout_s, settings.min_height, settings.trusted_header)
        self.reader = Reader(self.session)
        self.accounts = AccountReader(self.session, self.reader)
        self.cutoff = CutoffReader(self.session, self.reader, self.accounts, BlockScanner(self.reader))
        evidence = EvidenceReader(self.session, self.reader)
        self.submitter = Submitter(evidence)
        self.resolver = OutcomeResolver(Lookup(self.session, self.reader, evidence))
        self.views = ViewReader(self.resolver)
        self.payer = Payer(self.chain.chain_id, self.submitter, self.resolver)
