"""A certified chain in memory, and loopback nodes that serve it through a replaceable, possibly lying, handler."""

import json
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import msgspec

from qledger import Client, SecretKey, Transaction, schema
from qledger.commitments import ACCOUNTS_TAG, RECEIPTS_TAG, compute_commitment, compute_state_root
from qledger.keys import build_message
from qledger.records import ACCOUNT, RECEIPT
from qledger.submission import RESULT
from qledger.transactions import BODY, sign_bulk
from qledger.transport import LIST_HEADER, encode_records

ZERO = bytes(32).hex()
ACCOUNT_KEY = SecretKey(bytes([99]) * 32)
OPERATOR_KEY = SecretKey(bytes([98]) * 32)
VALIDATOR_KEYS = [SecretKey(bytes([index]) * 32) for index in range(4)]
INITIAL_BALANCE = 1000
SHORT_TIMEOUT_S = 1.0


def encode_account(entry_count: int) -> bytes:
    return ACCOUNT.pack(ACCOUNT_KEY.public_key, INITIAL_BALANCE - entry_count, entry_count)


def compute_mock_root(height: int, entry_count: int) -> str:
    accounts_root = compute_commitment(ACCOUNTS_TAG, encode_account(entry_count), ACCOUNT.size)
    return compute_state_root(height, accounts_root, bytes(32)).hex()


def sign_version_1(chain_id: bytes, key: SecretKey, sender: int, expiry_height: int, reference: bytes) -> Transaction:
    """Sign a transfer of 1 to account 1, as a release before rule version 2 did."""
    body = BODY.pack(1, 1, 0, sender, 1, expiry_height, 0, reference, key.public_key, b"\1")
    return sign_bulk(chain_id, key, [body])[0]


class MockChain:
    """Account 0 pays 1 per transfer. A block has at most 8 receipts, so that a proof has no siblings."""

    def __init__(self, stakes: Sequence[int] = (62, 20, 11, 7)) -> None:
        entries = [
            schema.ValidatorEntry("v", "o", OPERATOR_KEY.public_key.hex(), key.public_key.hex(), "a:1", stake, index)
            for index, (key, stake) in enumerate(zip(VALIDATOR_KEYS, stakes, strict=True))
        ]
        self.genesis = schema.Genesis(1, "mock", 0, compute_mock_root(0, 0), 1, schema.Parameters(), [*"abcd"], entries)
        self.chain_id = self.genesis.compute_chain_id()
        self.membership = self.genesis.build_membership()
        self.keys = list(VALIDATOR_KEYS)
        self.blocks: dict[int, schema.CertifiedHeader] = {}
        self.receipts: dict[int, list[bytes]] = {}
        self.transitions: list[schema.Transition] = []
        self.entry_count = 0
        self.backlog_count = self.finality_age_ms = 0

    def sign_transfer(self, number: int = 0, expiry_height: int = 100) -> Transaction:
        reference = bytes([number]) * 16
        return sign_version_1(self.chain_id, ACCOUNT_KEY, 0, expiry_height, reference)

    def sign_vote(self, certificate: schema.Certificate, endorsement: schema.Endorsement) -> None:
        message = build_message(b"qledger-vote", self.chain_id, certificate.encode_vote(endorsement))
        endorsement.signature = self.keys[endorsement.validator].sign_message(message).hex()

    def append_block(
        self, transactions: Sequence[Transaction] = (), next_membership: schema.Membership | None = None
    ) -> schema.CertifiedHeader:
        height = len(self.blocks) + 1
        records = self.receipts[height] = []
        for transaction in transactions:
            self.entry_count = count = self.entry_count + 1
            balance = INITIAL_BALANCE - count
            records.append(RECEIPT.pack(transaction.id, bytes(16), 1, 0, 0, 1, 1, balance, count, count, count))
        receipts_root = compute_commitment(RECEIPTS_TAG, b"".join(records), RECEIPT.size).hex()
        result = schema.Result(compute_mock_root(height, self.entry_count), receipts_root, ZERO)
        next_hash = (next_membership or self.membership).compute_hash().hex()
        parent = self.blocks[height - 1].certificate.value if height > 1 else schema.Value(self.chain_id.hex(), result)
        header = schema.Header(
            1, height, 0, height, parent.block_hash, parent.result, ZERO, self.membership.epoch, next_hash, ZERO
        )
        endorsements = [schema.Endorsement(index, 1 << index, None, "") for index in range(4)]
        value = schema.Value(header.compute_hash().hex(), result)
        certificate = schema.Certificate(height, 0, "precommit", value, endorsements)
        for endorsement in endorsements:
            self.sign_vote(certificate, endorsement)
        certified = self.blocks[height] = schema.CertifiedHeader(header, certificate)
        if next_membership:
            self.transitions.append(schema.Transition(certified, next_membership))
            self.membership = next_membership
        return certified

    def rotate_keys(self) -> None:
        keys = [SecretKey(bytes([10 + index]) * 32) for index in range(4)]
        membership = schema.decode_json(msgspec.json.encode(self.membership), schema.Membership)
        membership.epoch += 1
        for validator, key in zip(membership.validators, keys, strict=True):
            validator.entry.key = key.public_key.hex()
        self.append_block(next_membership=membership)
        self.keys = keys

    def list_positions(self) -> list[schema.ReceiptPosition]:
        return [
            schema.ReceiptPosition(record[:32].hex(), height, index)
            for height, records in self.receipts.items()
            for index, record in enumerate(records)
        ]

    def encode_results(self, results: Sequence[tuple[int, int, int, int]]) -> bytes:
        return encode_records(b"QLRS", self.chain_id, len(self.blocks), [RESULT.pack(*result) for result in results])

    def handle_request(self, request: "Request") -> object:
        """The honest response, except that min_height is ignored and nothing expires."""
        height, positions = len(self.blocks), {position.id: position for position in self.list_positions()}
        match request.path.split("/"):
            case ["blocks", name]:
                return self.blocks.get(height if name == "latest" else int(name))
            case ["blocks", name, "receipts"]:
                return encode_records(b"QLRC", self.chain_id, int(name), self.receipts[int(name)])
            case ["membership", "transitions"]:
                return schema.TransitionPage(self.transitions[int(request.query["after_epoch"]) :])
            case ["accounts", "0"]:
                proof = schema.MerkleProof(1, encode_account(self.entry_count).hex(), [])
                return schema.AccountView(height, schema.AccountProof(proof, ZERO))
            case ["accounts", "0", "statement"]:
                return schema.StatementPage(self.list_positions()[int(request.query["after_entry"]) :])
            case ["transactions", "batch"]:
                starts = range(LIST_HEADER.size, len(request.body), 176)
                found = (positions.get(Transaction(self.chain_id, request.body[i : i + 176]).id.hex()) for i in starts)
                return self.encode_results(
                    [(1, 0, item.index, item.height) if item else (0, 0, 0, 0) for item in found]
                )
            case ["transactions", transaction_id] if transaction_id in positions:
                records = self.receipts[positions[transaction_id].height]
                proof = schema.MerkleProof(len(records), b"".join(records).hex(), [])
                return schema.TransactionStatus("settled", height, positions[transaction_id], proof)
            case ["payments", "lookup"]:
                # Every receipt has reference 0, which no node indexes.
                return {
                    "payments": [
                        key | {"height": height, "known_from": 1, "receipt": None} for key in json.loads(request.body)
                    ]
                }
            case ["status"]:
                return {
                    "chain_id": self.chain_id.hex(),
                    "height": height,
                    "backlog_count": self.backlog_count,
                    "finality_age_ms": self.finality_age_ms,
                }
        return None


@dataclass(frozen=True)
class Request:
    path: str
    query: dict[str, str]
    body: bytes


@dataclass(frozen=True)
class HttpResponse:
    status: int
    body: bytes


# Returns an HttpResponse, bytes, a JSON value, or None for a 404 error.
Handler = Callable[[Request], object]


class MockNode:
    def __init__(self, handler: Handler) -> None:
        requests: list[Request] = []

        class RequestHandler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                url, length = urlsplit(self.path), int(self.headers.get("Content-Length", 0))
                request = Request(url.path.removeprefix("/v1/"), dict(parse_qsl(url.query)), self.rfile.read(length))
                # A client's timeout can end a request between its headers and its body.
                if len(request.body) < length:
                    return
                requests.append(request)
                response = handler(request)
                if response is None:
                    error = {"code": "not_found", "message": request.path}
                    response = HttpResponse(404, json.dumps({"error": error}).encode())
                elif not isinstance(response, HttpResponse):
                    response = HttpResponse(
                        200, response if isinstance(response, bytes) else msgspec.json.encode(response)
                    )
                self.send_response(response.status)
                # The client may have disconnected from a handler that stalled.
                with suppress(ConnectionError):
                    self.end_headers()
                    self.wfile.write(response.body)

            do_POST = do_GET

            def log_request(self, code: int | str = "-", size: int | str = "-") -> None:
                """Disable the access log; `requests` has the same data."""

        self.requests = requests
        self._server = ThreadingHTTPServer(("127.0.0.1", 0), RequestHandler)
        self._server.socket.listen(128)
        self.url = f"http://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, args=(0.01,), daemon=True).start()

    def close(self) -> None:
        self._server.shutdown()
        self._server.server_close()


class Network:
    def __init__(self) -> None:
        self.chain = MockChain()
        self.honest_handler: Handler = self.chain.handle_request
        self.nodes: list[MockNode] = []
        self.clients: list[Client] = []

    def create_client(self, *handlers: Handler, **options: Any) -> Client:
        nodes = [MockNode(handler) for handler in handlers]
        self.nodes += nodes
        self.clients.append(Client(self.chain.genesis, [node.url for node in nodes], **options))
        return self.clients[-1]

    def override_path(self, path: str, response: object) -> Handler:
        return lambda request: response if request.path == path else self.honest_handler(request)

    def override_result(self, state: int, reason: int = 0, index: int = 0, height: int = 0) -> Handler:
        return self.override_path("transactions/batch", self.chain.encode_results([(state, reason, index, height)]))
