"""A member's token prepares a group with another member's sender, and reads that group's outcome."""

import json
import secrets
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta

import pytest

from cluster import Cluster, send_request
from cluster_clients import create_client, format_current_time
from polling import SETUP_TIMEOUT_S, wait_for_value
from qledger import Cancelled, Group, Leg, Mismatch, SecretKey, Settled

TOKEN, TOKEN_NODES = secrets.token_hex(16), (1, 2)
EPOCH = datetime.fromtimestamp(0, UTC)


def run_as_operator(cluster: Cluster, command_line: str) -> str:
    """Node 0 has no tokens file."""
    return cluster.run_command(f"{command_line} --timeout={SETUP_TIMEOUT_S}", nodes=[0])


def get_token_node_height(cluster: Cluster, index: int) -> int:
    status, body = send_request(cluster.get_url(index), "/v1/status", headers={"Authorization": f"Bearer {TOKEN}"})
    return int(json.loads(body)["height"]) if status == 200 else 0


def run_as_member(cluster: Cluster, command_line: str) -> int:
    """Return the exit status. The member's nodes first get every block that is final."""
    height = cluster.get_height(0)
    wait_for_value(lambda: all(get_token_node_height(cluster, index) >= height for index in TOKEN_NODES))
    return cluster.try_command(
        f"{command_line} --timeout={SETUP_TIMEOUT_S} --token={TOKEN}", nodes=TOKEN_NODES
    ).returncode


def build_order_options() -> str:
    return f"--reference={secrets.token_hex(16)} --created-at={format_current_time()}"


def sign_group(cluster: Cluster, order_options: str) -> None:
    """Write group.json."""
    run_as_operator(cluster, f"group prepare legs.csv {order_options} --total=12 --output=group.json")
    run_as_operator(cluster, f"group sign group.json --legs=legs.csv {order_options} --key=1.key --key=2.key")


@pytest.fixture(name="cluster", params=["12,11,5\n11,12,7", "11,12,7\n12,11,5"], ids=["foreign first", "own first"])
def provide_cluster(request: pytest.FixtureRequest) -> Iterator[Cluster]:
    """Account 11 belongs to the token's member, and account 12 to member 2."""
    with Cluster("--members=2", account_count=10) as cluster:
        (tokens_path := cluster.directory / "tokens").write_text(f"bank {TOKEN} member=1\n")
        cluster.configure_nodes({"api.tokens_file": tokens_path}, *TOKEN_NODES)
        cluster.start_nodes(*cluster.indexes)
        cluster.wait_for_height(5, 0)
        for member in (1, 2):
            cluster.run_command(f"key generate {member}.key")
            command_line = f"account open --from={member - 1} --member={member} --new-key={member}.key --json"
            assert json.loads(run_as_operator(cluster, command_line))["to"] == 10 + member
            run_as_operator(cluster, f"transfer --from=2 --to={10 + member} --amount=1000")
        (cluster.directory / "legs.csv").write_text(f"from,to,amount\n{request.param}\n")
        yield cluster


def submit_with_sdk(cluster: Cluster) -> set[type]:
    """Return the types of the legs' outcomes, for the member's token."""
    key_paths = [cluster.directory / f"{member}.key" for member in (1, 2)]
    order = json.loads((cluster.directory / "group.json").read_text())["legs"][0]
    rows = (cluster.directory / "legs.csv").read_text().split()[1:]
    legs = [Leg(sender, recipient, amount) for sender, recipient, amount in (map(int, row.split(",")) for row in rows)]
    group = Group(
        bytes.fromhex(order["reference"]), legs, created_at=EPOCH + timedelta(milliseconds=order["created_ms"])
    )
    client = create_client(cluster, TOKEN_NODES, token=TOKEN, timeout_s=SETUP_TIMEOUT_S)
    keys = dict(zip((11, 12), map(SecretKey.read_file, key_paths), strict=True))
    return set(map(type, client.send_group(keys, group)))


@pytest.mark.bug(3320)
def test_member_prepares_a_group_with_a_foreign_sender(cluster: Cluster) -> None:
    order_options, foreign_key = (
        build_order_options(),
        SecretKey.read_file(cluster.directory / "2.key").public_key.hex(),
    )
    command_line = f"group prepare legs.csv {order_options} --total=12 --output=group.json"
    assert run_as_member(cluster, f"{command_line} --public-key=13={foreign_key}") != 0
    assert run_as_member(cluster, f"{command_line} --public-key=12={foreign_key}") == 0
    run_as_operator(cluster, f"group sign group.json --legs=legs.csv {order_options} --key=1.key --key=2.key")
    assert run_as_member(cluster, "group submit group.json") == 0


@pytest.mark.bug(3321)
def test_settled_group_stays_settled_after_a_foreign_key_rotation(cluster: Cluster) -> None:
    sign_group(cluster, build_order_options())
    run_as_operator(cluster, "group submit group.json")
    cluster.run_command("key generate next.key")
    run_as_operator(cluster, "account rotate-key 12 --key=2.key --new-key=next.key")
    assert run_as_member(cluster, "group submit group.json --receipt=proof.json") == 0
    assert "account 11" in cluster.run_command("verify proof.json", nodes=[0])
    assert submit_with_sdk(cluster) == {Settled}


@pytest.mark.bug(3321)
def test_group_with_a_cancelled_own_leg_is_cancelled(cluster: Cluster) -> None:
    sign_group(cluster, order_options := build_order_options())
    run_as_operator(cluster, f"cancel --from=11 {order_options} --key=1.key")
    assert run_as_member(cluster, "group submit group.json") == 1
    assert submit_with_sdk(cluster) == {Cancelled}


@pytest.mark.bug(3321)
def test_cancelled_group_reports_a_foreign_leg_whose_reference_is_paid(cluster: Cluster) -> None:
    sign_group(cluster, order_options := build_order_options())
    run_as_operator(cluster, f"cancel --from=11 {order_options} --key=1.key")
    run_as_operator(cluster, f"transfer --from=12 --to=11 --amount=5 {order_options} --key=2.key")
    assert run_as_member(cluster, "group submit group.json") == 5
    assert submit_with_sdk(cluster) == {Mismatch}


@pytest.mark.bug(3321)
def test_expired_group_has_a_proof_for_the_own_leg(cluster: Cluster) -> None:
    sign_group(cluster, f"--reference={secrets.token_hex(16)} --created-at=2026-01-01T00:00:00Z")
    assert run_as_member(cluster, "group submit group.json --receipt=proof.json") == 1
    assert json.loads((cluster.directory / "proof.json").read_text())["from"] == 11
