"""The trusted header of a receipt's own block must confirm the true receipt, and no other."""

import base64
import copy
import json
import struct

import msgspec
import pytest

from cluster import Cluster
from qledger import SecretKey
from qledger.commitments import compute_hash, seal_leaves
from qledger.keys import build_message
from qledger.schema import Certificate, Endorsement, Header, Membership, Result, Value


def sign_certificate(chain_id, keys, header, result):
    value = Value(msgspec.convert(header, Header).compute_hash().hex(), msgspec.convert(result, Result))
    certificate = Certificate(header["height"], header["round"], "precommit", value, [])
    for index, key in enumerate(keys):
        endorsement = Endorsement(index, 0b1111, None, "")
        endorsement.signature = key.sign_message(
            build_message(b"qledger-vote", chain_id, certificate.encode_vote(endorsement))
        ).hex()
        certificate.endorsements.append(endorsement)
    return certificate


def alter_amount(original, former_keys, amount):
    """Keeps the block's header, and replaces the receipt, the certificate and the transitions."""
    proof, chain_id = copy.deepcopy(original), bytes.fromhex(original["chain_id"])
    for transition in proof["transitions"]:
        for validator, key in zip(transition["membership"]["validators"], former_keys, strict=True):
            validator["entry"]["key"], validator["former_keys"] = key.public_key.hex(), []
        certified = transition["certified"]
        certified["header"]["next_membership_hash"] = (
            msgspec.convert(transition["membership"], Membership).compute_hash().hex()
        )
        certificate = sign_certificate(
            chain_id, former_keys, certified["header"], certified["certificate"]["value"]["result"]
        )
        certified["certificate"] = msgspec.to_builtins(certificate)
    record = bytes.fromhex(proof["record"])[:64] + struct.pack("<Q", amount)
    proof["record"], proof["receipt"]["amount"] = record.hex(), str(amount)
    receipts_root = seal_leaves(0x0E, 1, [compute_hash(0x00, record + bytes.fromhex(proof["balances_digest"]))])
    result = proof["header"]["parent_result"] | {"receipts_root": receipts_root.hex()}
    certificate = sign_certificate(chain_id, former_keys, proof["header"], result)
    encoded = struct.pack("<QIB", certificate.height, certificate.round, 1) + bytes.fromhex(
        certificate.value.block_hash
    )
    encoded += certificate.value.result.encode_borsh() + struct.pack("<I", len(former_keys))
    for endorsement in certificate.endorsements:
        encoded += struct.pack("<HBB", endorsement.validator, endorsement.attested, 0) + bytes.fromhex(
            endorsement.signature
        )
    return proof | {"certificate": base64.b64encode(encoded).decode()}


def save_receipt(cluster, options):
    """Return the `verify` option with the header of the receipt's block."""
    receipt = json.loads(cluster.run_command("transfer --from=1 --to=2 --amount=5 --json"))
    cluster.run_command(f"receipt {receipt['id']} --output=receipt.json {options}")
    return "--trusted-header=" + cluster.run_command(f"header {receipt['height']}").split()[0]


@pytest.mark.bug(812)
def test_receipt_of_a_replaced_membership_is_refused():
    with Cluster() as cluster:
        cluster.start_network()
        former_keys = [SecretKey.read_file(cluster.get_node_directory(i) / "validator.key") for i in cluster.indexes]
        cluster.run_command("key generate new.key")
        cluster.run_command(
            "membership rotate 3 --validator-key=new.key --operator-key=operators/3.key --output=rotation.json"
        )
        cluster.run_command("membership submit rotation.json --config=nodes/0/node.toml")
        option = save_receipt(cluster, "--with-transitions")
        original = json.loads((cluster.directory / "receipt.json").read_text())
        (cluster.directory / "altered.json").write_text(json.dumps(alter_amount(original, former_keys, 5_000_000)))
        for machine, nodes in (("b", []), ("c", [0, 1])):
            cluster.run_command(f"verify altered.json {option}", machine=machine, nodes=nodes, expected_status=1)
            cluster.run_command(f"verify receipt.json {option}", machine=machine, nodes=nodes)


@pytest.mark.bug(816)
def test_nodes_supply_the_membership_of_a_trusted_header():
    with Cluster() as cluster:
        cluster.start_network()
        cluster.record_change("membership propose parameters --block-interval-ms=150")
        cluster.run_command(f"verify receipt.json {save_receipt(cluster, '')}", machine="b")
