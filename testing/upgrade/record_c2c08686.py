"""Records the fixture of test_upgrade_from_c2c08686.py. Usage: record_c2c08686.py QLEDGER_OF_C2C08686 OUTPUT_PATH

PYTHONPATH must have testing/harness and sdk/python.
"""

import json
import shutil
import sys
import uuid
from pathlib import Path

from cluster import Cluster
from cluster_clients import format_current_time, store_signed_transfer
from polling import wait_for_value
from proxies import is_submission, start_http_proxy
from recorded_network import ARCHIVING_INDEX, configure_archive, write_fixture


def keep_signed_transfer(cluster: Cluster, command_line: str, url: str, name: str) -> None:
    path = store_signed_transfer(cluster, f"{command_line} --timeout=2", url)
    shutil.move(path, cluster.directory / "member" / name)


def send_orders(cluster: Cluster) -> None:
    """Each order has its own recipient, from 11 on, and the amount 100."""
    directory, created_at = cluster.directory / "member", format_current_time()
    references = {name: str(uuid.uuid4()) for name in ("transfer", "hold", "group", "unsent_group", "rejected")}
    options = {name: f"--reference={reference} --created-at={created_at}" for name, reference in references.items()}
    directory.mkdir()
    (directory / "orders.json").write_text(json.dumps({"created_at": created_at, "references": references}))
    cluster.run_command(f"transfer --from=1 --to=11 --amount=100 {options['transfer']} --receipt=member/receipt.json")
    cluster.run_command(f"hold create --from=1 --to=12 --amount=100 {options['hold']}")
    cluster.run_command(f"transfer --from=1 --to=5000 --amount=100 {options['rejected']}", expected_status=1)
    (directory / "batch.csv").write_text("from,to,amount\n1,13,100\n")
    cluster.run_command(f"pay member/batch.csv --batch-id=rent --total=100 --created-at={created_at}")

    cluster.run_command("key generate member/2.key")
    cluster.run_command("account rotate-key 2 --new-key=member/2.key")
    for name, recipient in ("group", 14), ("unsent_group", 15):
        (directory / f"{name}.csv").write_text(f"from,to,amount\n2,{recipient},100\n")
        cluster.run_command(f"group prepare member/{name}.csv --total=100 {options[name]} --output=member/{name}.json")
        cluster.run_command(
            f"group sign member/{name}.json --legs=member/{name}.csv --key=member/2.key {options[name]}"
        )
    cluster.run_command("group submit member/group.json")
    url = start_http_proxy(cluster, lambda path, body, forward: None if is_submission(path, body) else forward(0))
    keep_signed_transfer(cluster, "transfer --from=1 --to=16 --amount=100", url, "unsent.json")


def record_network(program: Path, output_path: Path) -> None:
    with Cluster(account_count=100, interval_ms=50, program=program) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        configure_archive(cluster)
        cluster.start_network()
        send_orders(cluster)
        cluster.wait_for_pruning(cluster.get_height(), ARCHIVING_INDEX)
        # This transfer stays in the backlog.
        cluster.stop_processes(2, 3)
        keep_signed_transfer(cluster, "transfer --from=1 --to=17 --amount=100", cluster.get_url(0), "pending.json")
        wait_for_value(lambda: cluster.get_status(0, "backlog_count"))
        cluster.stop_processes(0, 1)
        write_fixture(cluster, output_path)


if __name__ == "__main__":
    record_network(Path(sys.argv[1]).absolute(), Path(sys.argv[2]))
