"""After a restart, a client refuses a proof from a discarded branch below the base, and continues (F11)."""

import json
from contextlib import suppress
from pathlib import Path

import pytest

from cluster import Cluster, Response
from cluster_clients import create_client
from cluster_restart import read_incarnation, restart_chain, restore_backups, take_backups, wait_for_manifest_request
from proxies import ORDER_LOOKUP_PATH, start_http_proxy
from qledger import Payment, QledgerError, Settled, Transfer, generate_reference


def send_transfer_after_backups(cluster: Cluster) -> Payment:
    """Machine `payer` saves its receipt as `receipt.json`, and one from before the backups as `kept.json`."""
    cluster.start_network()
    cluster.run_command("transfer --from=3 --to=4 --amount=1 --receipt=kept.json --timeout=240", machine="payer")
    cluster.stop_processes(*cluster.indexes)
    take_backups(cluster, *cluster.indexes)
    cluster.start_network()
    reference = generate_reference()
    command_line = f"transfer --from=1 --to=2 --amount=777 --reference={reference} --receipt=receipt.json --timeout=240"
    cluster.run_command(command_line, machine="payer")
    return Payment(1, reference, Transfer(2, 777))


def restart_from_longer_branch(cluster: Cluster, *options: str) -> Path:
    """The directory `discarded-0` keeps the current branch. Return the manifest's path."""
    cluster.wait_for_blocks(0, 2)
    height = cluster.get_height()
    cluster.stop_processes(*cluster.indexes)
    take_backups(cluster, 0, name="discarded")
    restore_backups(cluster, *cluster.indexes, is_rollback=True)
    cluster.start_network()
    cluster.wait_for_height(height + 10, *cluster.indexes)
    cluster.stop_processes(*cluster.indexes)
    take_backups(cluster, *cluster.indexes, name="kept")
    restore_backups(cluster, *cluster.indexes, name="kept")
    cluster.start_nodes(*cluster.indexes)
    wait_for_manifest_request(cluster, *cluster.indexes)
    return restart_chain(cluster, *options, discards_heads=True)


@pytest.mark.bug(1985)
def test_sdk_saves_no_conflict_for_a_receipt_of_a_discarded_branch() -> None:
    responses: list[Response] = []

    def record_lookup(path, _body, forward):
        response = forward(0)
        if path.startswith(ORDER_LOOKUP_PATH) and response.status == 200:
            responses.append(response)
        return response

    def replay_lookup(path, _body, forward):
        return responses.pop() if path.startswith(ORDER_LOOKUP_PATH) and responses else forward(0)

    with Cluster(interval_ms=100, account_count=16) as cluster:
        payment = send_transfer_after_backups(cluster)
        client = create_client(cluster, [start_http_proxy(cluster, record_lookup)], "recorder", timeout_s=240)
        assert isinstance(client.find_outcome(payment), Settled)
        restart_from_longer_branch(cluster, "--source=discarded-0")

        client = create_client(cluster, [start_http_proxy(cluster, replay_lookup)], "reader", timeout_s=240)
        with suppress(QledgerError):
            assert not isinstance(client.find_outcome(payment), Settled)
        assert not responses
        assert not list(cluster.directory.glob("state-reader/**/conflict-*.json"))


@pytest.mark.bug(1986)
def test_verify_refuses_a_receipt_of_a_branch_that_the_manifest_does_not_name() -> None:
    with Cluster(interval_ms=100, account_count=16) as cluster:
        send_transfer_after_backups(cluster)
        height = json.loads((cluster.directory / "receipt.json").read_text())["header"]["height"]
        trusted_header = cluster.run_command(f"header {height}", machine="payer").split()[0]
        incarnation = read_incarnation(restart_from_longer_branch(cluster))

        def assert_refusal(options: str, expected: str, nodes: list[int]) -> None:
            result = cluster.try_command(f"verify receipt.json {options}", nodes=nodes, machine="payer")
            assert result.returncode == 1 and expected in result.stderr, result

        assert "above height 0 may be void" in cluster.run_command(f"restart accept {incarnation}", machine="payer")
        assert_refusal("", "may have discarded", [])
        assert_refusal(f"--trusted-header={trusted_header}", "may have discarded", [])
        assert_refusal("", "DISCARDED", [0])
        assert not list(cluster.directory.glob("state-payer/qledger/*/conflict-*.json"))
        cluster.run_command("verify kept.json", machine="payer")
