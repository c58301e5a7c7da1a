"""A member's token prepares a group with another member's sender, and reads that group's outcome."""

import json
import secrets
from collections.abc import Iterator

import pytest

from cluster import Cluster, send_request
from cluster_clients import format_current_time
from polling import SETUP_TIMEOUT_S, wait_for_value
from regression import check_regression, mark_known_bug

TOKEN, TOKEN_NODES = secrets.token_hex(16), (1, 2)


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
    return cluster.try_command(f"{command_line} --timeout=10 --token={TOKEN}", nodes=TOKEN_NODES).returncode


def build_order_options() -> str:
    return f"--reference={secrets.token_hex(16)} --created-at={format_current_time()}"


def sign_group(cluster: Cluster) -> str:
    """Write group.json, and return the options that name its order."""
    order_options = build_order_options()
    run_as_operator(cluster, f"group prepare legs.csv {order_options} --total=12 --output=group.json")
    run_as_operator(cluster, f"group sign group.json --legs=legs.csv {order_options} --key=1.key --key=2.key")
    return order_options


@pytest.fixture(name="cluster")
def provide_cluster() -> Iterator[Cluster]:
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
        (cluster.directory / "legs.csv").write_text("from,to,amount\n11,12,7\n12,11,5\n")
        yield cluster


@pytest.mark.bug(3320)
@mark_known_bug(3320)
def test_member_prepares_a_group_with_a_foreign_sender(cluster: Cluster) -> None:
    """A fix that takes the foreign public key as an option must add it here."""
    status = run_as_member(cluster, f"group prepare legs.csv {build_order_options()} --total=12 --output=group.json")
    with check_regression():
        assert status == 0


@pytest.mark.bug(3321)
@mark_known_bug(3321)
def test_settled_group_stays_settled_after_a_foreign_key_rotation(cluster: Cluster) -> None:
    sign_group(cluster)
    run_as_operator(cluster, "group submit group.json")
    cluster.run_command("key generate next.key")
    run_as_operator(cluster, "account rotate-key 12 --key=2.key --new-key=next.key")
    status = run_as_member(cluster, "group submit group.json")
    with check_regression():
        assert status == 0


@pytest.mark.bug(3321)
@mark_known_bug(3321)
def test_group_with_a_cancelled_own_leg_is_cancelled(cluster: Cluster) -> None:
    run_as_operator(cluster, f"cancel --from=11 {sign_group(cluster)} --key=1.key")
    status = run_as_member(cluster, "group submit group.json")
    with check_regression():
        assert status == 1
