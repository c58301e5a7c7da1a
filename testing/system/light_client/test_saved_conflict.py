"""After a client has saved conflicting certificates, no later process on that state directory may pay."""

import json
import os

import msgspec
import pytest

from cluster import Cluster
from cluster_clients import create_client, get_chain_id, open_account
from isolation import call_in_subprocess
from proxies import start_http_proxy
from qledger import ConflictError, SecretKey
from qledger.keys import build_message
from qledger.schema import CertifiedHeader
from regression import check_regression


def build_conflicting_block(cluster, height):
    """Sign another header for `height` with the validators' keys."""
    block = cluster.wait_for_json(0, f"/v1/blocks/{height}")
    certified, chain_id = msgspec.json.decode(json.dumps(block), type=CertifiedHeader), get_chain_id(cluster)
    certificate = certified.certificate
    block["header"]["time_ms"] = certified.header.time_ms = certified.header.time_ms + 1
    block["certificate"]["value"]["block_hash"] = certificate.value.block_hash = certified.header.compute_hash().hex()
    for endorsement, document in zip(certificate.endorsements, block["certificate"]["endorsements"], strict=True):
        key = SecretKey.read_file(cluster.get_node_directory(endorsement.validator) / "validator.key")
        message = build_message(b"qledger-vote", chain_id, certificate.encode_vote(endorsement))
        document["signature"] = key.sign_message(message).hex()
    return json.dumps(block).encode()


def start_conflict_proxy(cluster, blocks):
    """While `blocks` is not empty, its element is the latest block."""

    def handle_request(path, body, forward):
        return (200, blocks[0]) if blocks and path.startswith("/v1/blocks/latest") else forward(0)

    return start_http_proxy(cluster, handle_request)


@pytest.mark.bug(218)
def test_command_fails_after_a_saved_conflict():
    with Cluster() as cluster:
        cluster.start_network()
        cluster.run_command("balance 1")
        head_path = next(cluster.directory.glob("state-a/**/head.jsonl"))
        block = build_conflicting_block(cluster, json.loads(head_path.read_text().splitlines()[0])["height"])
        transfer = "transfer --from=1 --to=2 --amount=5"
        cluster.try_command(transfer, nodes=[start_conflict_proxy(cluster, [block])])
        assert list(head_path.parent.glob("conflict-*"))
        with check_regression():
            assert cluster.try_command(transfer).returncode != 0


def detect_payment_after_fork():
    with Cluster() as cluster:
        cluster.start_network()
        sender, blocks = open_account(cluster), []
        client = create_client(cluster, [start_conflict_proxy(cluster, blocks)])
        blocks.append(build_conflicting_block(cluster, client.get_latest_header().height))
        with pytest.raises(ConflictError):
            client.get_latest_header()
        blocks.clear()
        balance = cluster.get_balance(1)
        if (process_id := os.fork()) == 0:
            try:
                client.send_payment(sender.key, sender.create_payment())
            finally:
                os._exit(0)
        os.waitpid(process_id, 0)
        return cluster.get_balance(1) != balance


@pytest.mark.bug(218)
def test_forked_sdk_client_fails_after_a_conflict():
    has_paid = call_in_subprocess(detect_payment_after_fork)
    with check_regression():
        assert not has_paid
