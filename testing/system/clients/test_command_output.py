"""Small bugs in the commands' output and checks."""

import json
import shutil
from collections.abc import Iterator

import pytest

from cluster import Cluster
from devnet_process import find_program
from qledger import generate_reference


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with Cluster() as cluster:
        (cluster.directory / "prefix/lib").mkdir(parents=True)
        cluster.configure_nodes({"data_dir": cluster.directory / "prefix/lib/data"}, 3)
        cluster.start_network()
        yield cluster


@pytest.mark.bug(883)
def test_transfer_prints_json_for_a_cancelled_reference(cluster):
    order = f"--from=1 --reference={generate_reference()}"
    cluster.run_command(f"cancel {order}")
    document = json.loads(cluster.run_command(f"transfer {order} --to=2 --amount=5 --json", expected_status=1))
    assert (document["view"]["state"], document["cancel"]["kind"]) == ("cancelled", "cancel")
    assert "status" not in document


@pytest.mark.bug(883)
def test_post_of_an_unknown_hold_advises_a_new_signing(cluster):
    result = cluster.try_command(f"hold post {generate_reference()} --from=1 --amount=5")
    assert result.returncode == 3 and "Post or void the hold again" in result.stderr, result
    assert "Do not sign" not in result.stderr and "--resend" not in result.stderr


@pytest.mark.bug(883)
@pytest.mark.parametrize("command_line", ["balance 1", "status"])
def test_url_password_with_a_comma_is_not_printed(cluster, command_line):
    result = cluster.try_command(command_line, nodes=[f"http://user:first-part,last-part@{cluster.api_addresses[0]}"])
    assert result.returncode != 0 and "a node URL has a user name" in result.stderr, result
    assert "-part" not in result.stdout + result.stderr


@pytest.mark.bug(883)
def test_swap_refuses_a_program_that_can_read_the_data_directory(cluster):
    name = cluster.get_status(3, "implementation")
    for directory_name in ("prefix/bin", "isolated"):
        (cluster.directory / directory_name).mkdir()
        shutil.copy(find_program(f"qledger-executor-{name}"), cluster.directory / directory_name / "executor")
    cluster.configure_program(3, name, cluster.directory / "prefix/bin/executor")
    result = cluster.try_command("node reload --config=nodes/3/node.toml")
    assert result.returncode == 1 and "which executors can read" in result.stderr, result
    cluster.replace_program(3, name, cluster.directory / "isolated/executor")


@pytest.mark.bug(883)
def test_audit_reports_that_it_starts_below_from_height(cluster):
    cluster.wait_for_height(4, 0)
    result = cluster.try_command("audit nodes/0/data --from-height=3 --to-height=4")
    assert "The audit passed: heights 1 to 4," in result.stdout, result
    assert "no archived checkpoint below --from-height 3; starting at height 1" in result.stderr
