"""Records a fixture of test_stored_data.py with the `qledger` of an earlier release, from d329190 on.

PYTHONPATH must have testing/harness and sdk/python.
"""

import argparse
import shutil
from pathlib import Path

from cluster import Cluster
from cluster_restart import restore_backups, take_backups
from polling import wait_for_value
from recorded_network import ARCHIVING_INDEX, configure_archive, write_fixture

TRANSFER_REFERENCE, HOLD_REFERENCE = "11" * 16, "12" * 16
DISCARDED_RECIPIENT = 20


def resolve_fork(cluster: Cluster) -> None:
    """Validator 3 keeps blocks that the others lose in a restore. The release's runbook then discards them."""
    cluster.stop_processes(*cluster.indexes)
    take_backups(cluster, 0, 1, 2)
    cluster.start_network()
    options = f"--to={DISCARDED_RECIPIENT} --amount=100 --receipt=member/discarded.json"
    cluster.run_command(f"transfer --from=1 {options}", machine="discarded")
    cluster.wait_for_blocks(3, 70)
    cluster.stop_processes(3, 0, 1, 2)
    restore_backups(cluster, 0, 1, 2)
    cluster.start_nodes(0, 1, 2)
    wait_for_value(lambda: all(map(cluster.get_height, range(3))))
    while not cluster.poll_for_blocks(0, 2, 10):
        for index in range(3):
            cluster.permit_rejoin(index)
    cluster.start_nodes(3)
    wait_for_value(lambda: all(cluster.get_status(index, "state") == "forked" for index in cluster.indexes))

    kept_head = max((cluster.get_height(index), cluster.get_status(index, "block_hash")) for index in range(3))
    cluster.configure_nodes({"replica.resolved_fork_height": cluster.get_height(3)})
    cluster.configure_nodes({"trusted_header": "{}:{}".format(*kept_head)})
    cluster.stop_processes(*cluster.indexes)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_network()


def send_orders(cluster: Cluster) -> None:
    """Accounts 11 to 14 get 100 each. The hold stays open, and the file's third row is rejected."""
    (cluster.directory / "member/batch.csv").write_text("from,to,amount\n1,13,100\n1,14,100\n1,5000,100\n")
    options = f"--reference={TRANSFER_REFERENCE} --receipt=member/receipt.json"
    cluster.run_command(f"transfer --from=1 --to=11 --amount=100 {options}")
    cluster.run_command(f"hold create --from=1 --to=12 --amount=100 --reference={HOLD_REFERENCE}")
    cluster.run_command("pay member/batch.csv --batch-id=rent --total=300", expected_status=1)
    (cluster.directory / "member/statement.csv").write_text(cluster.run_command("statement 1"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--archive", action="store_true", help="needs release 04284e4 or a later one")
    parser.add_argument("--fork", action="store_true", help="first resolve a fork; needs release c2c08686")
    arguments = parser.parse_args()
    with Cluster(account_count=100, interval_ms=50, program=arguments.program.absolute()) as cluster:
        (cluster.directory / "member").mkdir()
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        if arguments.archive:
            configure_archive(cluster)
        cluster.start_network()
        if arguments.fork:
            resolve_fork(cluster)
        send_orders(cluster)
        if arguments.archive:
            cluster.wait_for_pruning(cluster.get_height(), ARCHIVING_INDEX)
        cluster.wait_for_height(70, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        write_fixture(cluster, arguments.output_path)


if __name__ == "__main__":
    main()
