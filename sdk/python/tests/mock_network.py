"""A certified chain in memory, and loopback nodes that serve it through a replaceable, possibly lying, handler."""

import json
import struct
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import msgspec

from qledger import Client, SecretKey, Transaction, Transfer, schema, state_pages
from qledger.actions import encode_action
from qledger.ancestry import INNER_TAG, LEAF_TAG
from qledger.commitments import (
    ACCOUNTS_TAG,
    BLINDED,
    SALTED,
    ReceiptScheme,
    compute_commitment,
    compute_hash,
    compute_receipts_root,
    compute_state_root,
    hash_receipt_leaf,
)
from qledger.connections import ANCESTRY_HEADER
from qledger.evidence import ORDER_RECORD
from qledger.keys import build_message
from qledger.proofs import EXPIRED, PENDING, PROOFS_PREFIX, RESULT, SEALED_GROUP_SIZE, SETTLED, AbsenceProof
from qledger.records import ACCOUNT, RECEIPT
from qledger.schema import encode_list
from qledger.transactions import TRANSACTION_SIZE, Order, compute_order_key, sign_bulk
from qledger.transport import LIST_HEADER, encode_records

SALT = bytes(range(16))
ZERO = bytes(32).hex()
ACCOUNT_KEY = SecretKey(bytes([99]) * 32)
OPERATOR_KEY = SecretKey(bytes([98]) * 32)
VALIDATOR_KEYS = [SecretKey(bytes([index]) * 32) for index in range(4)]
INITIAL_BALANCE = 1000
# For calls that must time out. Their steps before the refusal, which include syncs, must fit into it.
SHORT_TIMEOUT_S = 4.0


@cache
def compute_tree_root(leaves: tuple[bytes, ...]) -> bytes:
    if len(leaves) == 1:
        return leaves[0]
    left_count = 1 << (len(leaves) - 1).bit_length() - 1
    return compute_hash(INNER_TAG, compute_tree_root(leaves[:left_count]) + compute_tree_root(leaves[left_count:]))


def encode_account(entry_count: int) -> bytes:
    return ACCOUNT.pack(ACCOUNT_KEY.public_key, INITIAL_BALANCE - entry_count, entry_count)


def compute_mock_root(height: int, entry_count: int) -> str:
    accounts_root = compute_commitment(ACCOUNTS_TAG, encode_account(entry_count), ACCOUNT.size)
    return compute_state_root(height, accounts_root, bytes(32)).hex()


def encode_certified(certified: schema.CertifiedHeader) -> bytes:
    header, certificate = certified.header, certified.certificate
    endorsements = (
        struct.pack("<HBx", item.validator, item.attested) + bytes.fromhex(item.signature)
        for item in certificate.endorsements
    )
    value = bytes.fromhex(certificate.value.block_hash) + certificate.value.result.encode_borsh()
    position = struct.pack("<QI?", certificate.height, certificate.round, True)
    return header.encode_borsh() + position + value + encode_list(endorsements)


def encode_absence(proof: AbsenceProof) -> bytes:
    leaves = (struct.pack("<I", index) + encode_list(keys) for index, keys in proof.leaves)
    fields = b"\0" + proof.seal_start + proof.seal_end + proof.changes_digest + struct.pack("<I", proof.sealed_count)
    return fields + encode_list(leaves) + encode_list([])


def list_siblings(scheme: ReceiptScheme, records: Sequence[bytes], index: int) -> list[str]:
    level = [hash_receipt_leaf(scheme.build_opening(leaf), leaf, record) for leaf, record in enumerate(records)]
    siblings = []
    while len(level) > 1:
        siblings += level[index ^ 1 :][:1]
        pairs = (level[start : start + 2] for start in range(0, len(level), 2))
        level, index = [compute_hash(1, b"".join(pair)) if pair[1:] else pair[0] for pair in pairs], index // 2
    return [sibling.hex() for sibling in siblings]


def list_request_keys(request: "Request") -> list[bytes]:
    """Return the key of each order of a binary submission or lookup."""
    data = request.body[LIST_HEADER.size :]
    if request.path == "orders/lookup":
        return [compute_order_key(record[:2], record[2]) for record in ORDER_RECORD.iter_unpack(data)]
    records = struct.iter_unpack(f"{TRANSACTION_SIZE}s", data)
    return [Transaction(bytes(32), record).decode_order().compute_key() for (record,) in records]


class MockChain:
    """Account 0 pays 1 per transfer. A block's `time_ms` is its height."""

    def __init__(self, stakes: Sequence[int] = (62, 20, 11, 7)) -> None:
        # Without it, the headers are like those from before rule version 4.
        self.has_accumulator = False
        self.leaves: list[bytes] = []
        # With SALTED, the receipts are like those of rule versions 2 and 3.
        self.scheme = ReceiptScheme(BLINDED, SALT)
        entries = [
            schema.ValidatorEntry("v", "o", OPERATOR_KEY.public_key.hex(), key.public_key.hex(), "a:1", stake, index)
            for index, (key, stake) in enumerate(zip(VALIDATOR_KEYS, stakes, strict=True))
        ]
        self.genesis = schema.Genesis(
            3, "mock", 0, compute_mock_root(0, 0), 1, schema.Parameters(), [*"abcd"], entries, schema.Rules(4)
        )
        self.chain_id = self.genesis.compute_chain_id()
        self.membership = self.genesis.build_membership()
        self.keys = list(VALIDATOR_KEYS)
        self.blocks: dict[int, schema.CertifiedHeader] = {}
        self.receipts: dict[int, list[bytes]] = {}
        self.transitions: list[schema.Transition] = []
        # The height and index of each order's receipt, by its key.
        self.positions: dict[bytes, tuple[int, int]] = {}
        self.seals: dict[int, AbsenceProof] = {}
        self.entry_count = self.incarnation = 0
        self.backlog_count = self.finality_age_ms = 0

    def sign_transfer(self, number: int = 0, created_ms: int = 0) -> Transaction:
        order = Order((0, bytes([number]) * 16), encode_action(Transfer(1, 1)), created_ms)
        return sign_bulk(self.chain_id, ACCOUNT_KEY, [order.encode_body(ACCOUNT_KEY.public_key)])[0]

    def sign_vote(self, certificate: schema.Certificate, endorsement: schema.Endorsement) -> None:
        payload = certificate.encode_vote(endorsement) + schema.encode_incarnation(self.incarnation)
        message = build_message(b"qledger-vote", self.chain_id, payload)
        endorsement.signature = self.keys[endorsement.validator].sign_message(message).hex()

    def append_block(
        self,
        transactions: Sequence[Transaction] = (),
        next_membership: schema.Membership | None = None,
        sealed_seconds: range = range(0),
    ) -> schema.CertifiedHeader:
        height = len(self.blocks) + 1
        records = self.receipts[height] = []
        for transaction in transactions:
            self.entry_count = count = self.entry_count + 1
            self.positions[transaction.decode_order().compute_key()] = height, len(records)
            fields = 1, 0, 0, 1, 1, INITIAL_BALANCE - count, count, count, count
            record = RECEIPT.pack(transaction.id, transaction.payment_id[1], *fields)
            records.append(record[:50] + b"\4" + record[51:])
        start, end = (second.to_bytes(8, "big") + bytes(16) for second in (sealed_seconds.start, sealed_seconds.stop))
        keys = sorted(key for key in self.positions if start <= key < end)
        leaves = [keys[index : index + SEALED_GROUP_SIZE] for index in range(0, len(keys), SEALED_GROUP_SIZE)]
        seal = self.seals[height] = AbsenceProof(start, end, bytes(32), len(keys), list(enumerate(leaves)), b"")
        roots = compute_receipts_root(self.scheme, b"".join(records)).hex(), seal.compute_digest().hex()
        result = schema.Result(compute_mock_root(height, self.entry_count), *roots)
        next_hash = (next_membership or self.membership).compute_hash().hex()
        parent = self.blocks[height - 1].certificate.value if height > 1 else schema.Value(self.chain_id.hex(), result)
        header = schema.Header(
            1, height, 0, height, parent.block_hash, parent.result, ZERO, self.membership.epoch, next_hash, ZERO
        )
        header.incarnation = self.incarnation
        self.leaves.append(compute_hash(LEAF_TAG, schema.BlockId(height - 1, parent).encode_borsh()))
        if self.has_accumulator:
            header.ancestors = schema.AncestorRoot(0, compute_tree_root(tuple(self.leaves)).hex())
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

    def restart_chain(self, discarded_heads: Sequence[schema.CertifiedHeader] = ()) -> None:
        """Append the first block of a new incarnation. The manifest names no common ancestor."""
        self.incarnation += 1
        heads = [self.blocks[len(self.blocks)], *discarded_heads]
        base, *discarded = (schema.BlockId(head.header.height, head.certificate.value) for head in heads)
        epoch, membership_hash = self.membership.epoch, self.membership.compute_hash().hex()
        manifest = schema.RestartManifest(self.incarnation, base, epoch, membership_hash, discarded, [], [], [])
        signature = OPERATOR_KEY.sign_message(build_message(b"qledger-restart", self.chain_id, manifest.encode_borsh()))
        restart = schema.ApprovedRestart(manifest, [schema.Approval(OPERATOR_KEY.public_key.hex(), signature.hex())])
        self.append_block(next_membership=msgspec.structs.replace(self.membership, epoch=epoch + 1, restart=restart))

    def list_positions(self) -> list[schema.ReceiptPosition]:
        return [
            schema.ReceiptPosition(record[:32].hex(), height, index)
            for height, records in self.receipts.items()
            for index, record in enumerate(records)
        ]

    def encode_receipts(self, height: int, records: Sequence[bytes]) -> bytes:
        header = LIST_HEADER.pack(b"QLRC", self.scheme.version, len(records), height, self.chain_id)
        return header + self.scheme.salt + b"".join(records)

    def build_receipt_proof(self, height: int, index: int) -> schema.MerkleProof:
        records = self.receipts[height]
        proof = schema.MerkleProof(len(records), records[index].hex(), list_siblings(self.scheme, records, index))
        if self.scheme.version == SALTED:
            proof.salt = self.scheme.salt.hex()
        else:
            proof.opening = self.scheme.build_opening(index).hex()
        return proof

    def encode_results(
        self, results: Sequence[tuple[int, int, int, int]], sealing_heights: Sequence[int] = ()
    ) -> bytes:
        """Add all receipts of the results' blocks, and all sealed keys of `sealing_heights`."""

        def encode_block(height: int) -> bytes:
            records = [
                struct.pack("<I", index) + record + self.scheme.build_opening(index)
                for index, record in enumerate(self.receipts[height])
            ]
            proof = struct.pack("<I", len(records)) + encode_list(records) + encode_list([])
            return encode_certified(self.blocks[height]) + proof

        blocks = map(encode_block, sorted({height for *_, height in results if height})[:8])
        absences = (encode_certified(self.blocks[item]) + encode_absence(self.seals[item]) for item in sealing_heights)
        proofs = PROOFS_PREFIX + encode_list(blocks) + encode_list(absences) + encode_list([])
        return encode_records(b"QLRS", self.chain_id, len(self.blocks), [RESULT.pack(*row) for row in results]) + proofs

    def answer_orders(self, keys: Sequence[bytes]) -> bytes:
        results, sealing_heights = [], set()
        for key in keys:
            # A test may append a block meanwhile.
            height, index = self.positions.get(key, (0, 0))
            heights = {item for item in list(self.blocks) if self.seals[item].is_absent(key)}
            results.append(
                (SETTLED, 0, index, height) if height in self.blocks else (EXPIRED if heights else PENDING, 0, 0, 0)
            )
            sealing_heights |= heights
        return self.encode_results(results, sorted(sealing_heights))

    def handle_request(self, request: "Request") -> object:
        """The honest response, except that min_height is ignored."""
        height, positions = len(self.blocks), {position.id: position for position in self.list_positions()}
        match request.path.split("/"):
            case ["blocks", name]:
                return self.blocks.get(height if name == "latest" else int(name))
            case ["blocks", name, "receipts"]:
                return self.encode_receipts(int(name), self.receipts[int(name)])
            case ["ancestry"]:
                return schema.AncestryProof([schema.SubtreeRoot(0, leaf.hex()) for leaf in self.leaves])
            case ["membership", "transitions"]:
                return schema.TransitionPage(self.transitions[int(request.query["after_epoch"]) :])
            case ["accounts", "0"]:
                proof = schema.MerkleProof(1, encode_account(self.entry_count).hex(), [])
                return state_pages.AccountView(height, state_pages.AccountProof(proof, ZERO))
            case ["accounts", "0", "statement"]:
                return schema.StatementPage(self.list_positions()[int(request.query["after_entry"]) :])
            case ["transactions", "batch"] | ["orders", "lookup"]:
                return self.answer_orders(list_request_keys(request))
            case ["transactions", transaction_id] if transaction_id in positions:
                position = positions[transaction_id]
                proof = self.build_receipt_proof(position.height, position.index)
                return schema.TransactionStatus("settled", height, position, proof)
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
    # The value of ANCESTRY_HEADER.
    proved_heights: str | None = None


@dataclass(frozen=True)
class HttpResponse:
    status: int
    body: bytes
    # The value of ANCESTRY_HEADER.
    attached_proof: str | None = None


# Returns an HttpResponse, bytes, a JSON value, or None for a 404 error.
Handler = Callable[[Request], object]


class MockNode:
    def __init__(self, handler: Handler) -> None:
        requests: list[Request] = []

        class RequestHandler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                url, length = urlsplit(self.path), int(self.headers.get("Content-Length", 0))
                path, query = url.path.removeprefix("/v1/"), dict(parse_qsl(url.query))
                request = Request(path, query, self.rfile.read(length), self.headers.get(ANCESTRY_HEADER))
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
                if response.attached_proof:
                    self.send_header(ANCESTRY_HEADER, response.attached_proof)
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

    def override_result(
        self, state: int, reason: int = 0, index: int = 0, height: int = 0, sealing_heights: Sequence[int] = ()
    ) -> Handler:
        """Give this result for a submission or a lookup of one order."""
        response = self.chain.encode_results([(state, reason, index, height)], sealing_heights)
        return lambda request: response if request.body else self.honest_handler(request)
