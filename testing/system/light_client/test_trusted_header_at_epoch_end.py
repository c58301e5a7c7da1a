"""A client whose trusted header ends an epoch must not accept a state that only replaced keys have certified."""

import json
import struct
from contextlib import suppress
from urllib.parse import parse_qs, urlsplit

import msgspec
import pytest

from cluster import Cluster
from cluster_clients import create_client, get_chain_id
from cluster_operations import rotate_validator_key
from proxies import start_http_proxy
from qledger import QledgerError, SecretKey
from qledger.commitments import ACCOUNTS_TAG, compute_state_root, open_proof
from qledger.keys import build_message
from qledger.schema import Certificate, Endorsement, Header, Membership, Result, Value
from regression import check_regression

FALSE_BALANCE = 777


def sign_certificate(chain_id, keys, header, result):
    value = Value(msgspec.convert(header, Header).compute_hash().hex(), msgspec.convert(result, Result))
    certificate = Certificate(header["height"], header["round"], "precommit", value, [])
    for index, key in enumerate(keys):
        endorsement = Endorsement(index, 0b1111, None, "")
        message = build_message(b"qledger-vote", chain_id, certificate.encode_vote(endorsement))
        endorsement.signature = key.sign_message(message).hex()
        certificate.endorsements.append(endorsement)
    return msgspec.to_builtins(certificate)


def start_mock_node(cluster, former_keys, height):
    """It serves the true header of `height` with another state root, and transitions that keep `former_keys`."""
    paths = ["status", f"blocks/{height}", "accounts/0?proof=true", "membership/transitions?after_epoch=0"]
    status, block, account, history = (cluster.wait_for_json(0, f"/v1/{path}") for path in paths)
    chain_id, transitions, proof = get_chain_id(cluster), history["transitions"], account["proof"]["accounts"]
    proof["group"] = proof["group"][:64] + struct.pack("<Q", FALSE_BALANCE).hex() + proof["group"][80:]
    account |= {"balance": str(FALSE_BALANCE), "height": height}
    siblings = list(map(bytes.fromhex, proof["siblings"]))
    _, accounts_root = open_proof(ACCOUNTS_TAG, 48, 0, proof["record_count"], bytes.fromhex(proof["group"]), siblings)
    state_root = compute_state_root(height, accounts_root, bytes.fromhex(account["proof"]["window_root"]))
    result = block["certificate"]["value"]["result"] | {"state_root": state_root.hex()}
    for transition in transitions:
        header = transition["certified"]["header"]
        if header["height"] < height:
            for validator, key in zip(transition["membership"]["validators"], former_keys, strict=True):
                validator["entry"]["key"], validator["former_keys"] = key.public_key.hex(), []
            header["next_membership_hash"] = msgspec.convert(transition["membership"], Membership).compute_hash().hex()
        transition["certified"]["certificate"] = sign_certificate(chain_id, former_keys, header, result)
    block["certificate"] = sign_certificate(chain_id, former_keys, block["header"], result)
    documents = {
        "/v1/status": status,
        f"/v1/blocks/{height}": block,
        "/v1/blocks/latest": block,
        "/v1/accounts/0": account,
    }

    def handle_request(path, *_):
        url = urlsplit(path)
        document = documents.get(url.path)
        if url.path.endswith("transitions"):
            after_epoch = int(parse_qs(url.query)["after_epoch"][0])
            document = {"height": height, "latest_epoch": len(transitions), "transitions": transitions[after_epoch:]}
        if not document:
            return 410, b'{"error":{"code":"history_unavailable","message":"not stored"}}'
        return 200, json.dumps(document).encode()

    return start_http_proxy(cluster, handle_request)


@pytest.mark.bug(823)
def test_trusted_epoch_end_admits_no_false_state():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        former_keys = [
            SecretKey.read_file(cluster.get_node_directory(index) / "validator.key") for index in cluster.indexes
        ]
        for index in cluster.indexes:
            rotate_validator_key(cluster, index)
        cluster.record_change("membership propose member bank --account=10")
        cluster.wait_for_blocks(0, 3)
        transition = cluster.wait_for_json(0, "/v1/membership/transitions?after_epoch=0")["transitions"][-1]
        height = transition["certified"]["header"]["height"]
        header, nodes = cluster.run_command(f"header {height}"), [start_mock_node(cluster, former_keys, height)]
        result = cluster.try_command(f"balance 0 --trusted-header={header} --timeout=3", nodes=nodes, machine="b")
        sdk_balance = None
        with suppress(QledgerError):
            sdk_balance = create_client(cluster, nodes, "c", trusted_header=header, timeout_s=3).get_account(0).balance
        with check_regression():
            assert (result.returncode != 0, sdk_balance) == (True, None)
