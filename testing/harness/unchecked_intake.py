"""A faulty validator that puts any bytes into its lane, so that only execution can prevent a second debit."""

import json
import struct
import uuid
from collections.abc import Iterable, Sequence

from cluster import Cluster
from cluster_clients import BODY_BYTES, Sender
from devnet_process import find_program
from polling import wait_for_value
from qledger import Action, Transaction
from qledger.transactions import sign_bulk

FAULTY_INDEX = 3
LIFETIME_BLOCKS = 1000


def sign_earlier_bulk(
    cluster: Cluster, sender: Sender, actions: Iterable[Action], reference: bytes, body_version: int = 1
) -> Sequence[Transaction]:
    """Sign bodies of version 1 or 2, which no node admits any more."""
    prefix = bytes([body_version]), struct.pack("<H", LIFETIME_BLOCKS if body_version == 2 else 0)
    expiry_height = struct.pack("<Q", cluster.get_height() + LIFETIME_BLOCKS)
    bodies = (sender.sign_transaction(action).data[:BODY_BYTES] for action in actions)
    bodies = (
        body[1:2].join(prefix) + body[4:16] + expiry_height + body[24:32] + reference + body[48:] for body in bodies
    )
    return sign_bulk(sender.chain_id, sender.key, list(bodies))


def start_with_unchecked_intake(cluster: Cluster) -> None:
    (directory := cluster.directory / "intake").mkdir()
    behavior = json.dumps({"unchecked_intake": {"directory": str(directory)}})
    options = f"--config={cluster.get_node_directory(FAULTY_INDEX) / 'node.toml'}", f"--behavior={behavior}"
    cluster.start_nodes(*range(FAULTY_INDEX))
    cluster.start_process(FAULTY_INDEX, find_program("qledger-chaos"), "byzantine-node", *options)
    cluster.wait_until_voting(*cluster.indexes)


def append_to_lane(cluster: Cluster, transactions: bytes) -> None:
    (path := cluster.directory / uuid.uuid4().hex).write_bytes(transactions)
    path.rename(cluster.directory / "intake" / path.name)


def force_into_block(cluster: Cluster, transactions: bytes) -> None:
    """Return once a final block has `transactions`, executed or skipped."""
    next_height = cluster.get_height() + 1
    append_to_lane(cluster, transactions)

    def find_block() -> bool:
        nonlocal next_height
        while (response := cluster.send_request(0, f"/v1/blocks/{next_height}/transactions")).status == 200:
            if transactions in response.body:
                return True
            next_height += 1
        return False

    wait_for_value(find_block)
