"""The data directories, archive, receipt, payment journal and client state of an earlier release open whole.

record_release.py wrote the fixtures, and lists their orders.
"""

import csv

import pytest

from cluster import Cluster
from cluster_clients import format_current_time, upgrade_rules
from cluster_restart import restart_chain
from polling import wait_for_value
from record_release import DISCARDED_RECIPIENT, HOLD_REFERENCE, TRANSFER_REFERENCE
from recorded_network import ARCHIVING_INDEX, GENESIS_BALANCE, extract_fixture


def assert_rows_kept(old_text, new_text, ignored_columns=()):
    """Each old row has its values in a new one, which may have more columns."""
    old_rows, new_rows = (list(csv.DictReader(text.splitlines())) for text in (old_text, new_text))
    assert old_rows
    for row in old_rows:
        items = {(column, value) for column, value in row.items() if column not in ignored_columns}
        assert any(items <= new_row.items() for new_row in new_rows), (row, new_rows)


def check_history(cluster):
    """With an archive store, node ARCHIVING_INDEX has these blocks only there."""
    for nodes in [0], [ARCHIVING_INDEX]:
        assert "The proof is valid" in cluster.run_command("verify member/receipt.json", nodes=nodes)
        statement = cluster.run_command("statement 1", nodes=nodes)
        assert_rows_kept((cluster.directory / "member/statement.csv").read_text(), statement)


def check_upgrade(cluster):
    check_history(cluster)
    report = cluster.run_command("pay member/batch.csv.pay-journal --print-journal")
    assert_rows_kept((cluster.directory / "member/batch.csv.result.csv").read_text(), report, ("line", "reference"))

    upgrade_rules(cluster)
    check_history(cluster)
    cluster.run_command(f"payment --from=1 --reference={TRANSFER_REFERENCE}")
    cluster.run_command(f"hold post {HOLD_REFERENCE} --from=1 --amount=100")
    (cluster.directory / "copy.csv").write_text("id,from,to,amount\na,1,13,100\nb,1,14,100\n")
    command_line = f"pay copy.csv --batch-id=rent --total=200 --created-at={format_current_time()}"
    assert "earlier release" in cluster.try_command(command_line, machine="b").stderr
    cluster.run_command("transfer --from=1 --to=15 --amount=100")
    assert [cluster.get_balance(account) - GENESIS_BALANCE for account in range(11, 16)] == [100] * 5
    for source in "nodes/0/data", "store":
        if (cluster.directory / source).exists():
            assert "The audit passed: heights 1 to" in cluster.run_command(f"audit {source}")


@pytest.mark.parametrize("release", ["d329190", "04284e4"])
def test_network_of_an_earlier_release_opens_whole_and_activates_rule_version_4(release):
    with Cluster() as cluster:
        extract_fixture(cluster, release)
        cluster.start_network()
        check_upgrade(cluster)


def test_fork_that_c2c08686_resolved_needs_one_manifest():
    with Cluster() as cluster:
        extract_fixture(cluster, "c2c08686-fork")
        cluster.configure_nodes({"replica.resolved_fork_height": 100})
        cluster.start_nodes(*cluster.indexes)
        wait_for_value(lambda: all(cluster.get_status(index, "state") == "forked" for index in range(3)))
        # The command is refused until the signers have answered and the archive store is read.
        draft_command = "restart propose --output=draft.json"
        wait_for_value(lambda: cluster.try_command(draft_command, nodes=cluster.indexes).returncode == 0)
        restart_chain(cluster)
        check_upgrade(cluster)
        assert cluster.get_balance(DISCARDED_RECIPIENT) == GENESIS_BALANCE
        result = cluster.try_command("verify member/discarded.json", machine="discarded")
        assert result.returncode == 1 and "DISCARDED" in result.stderr, result
