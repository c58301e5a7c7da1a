"""With both `--created-at` and `--unused-through`, `group sign` must apply the lower bound."""

import uuid

from cluster import Cluster
from cluster_clients import format_current_time, open_account
from regression import check_regression


def test_bug_824_settled_group_is_not_signed_again():
    with Cluster("--max-lifetime-ms=8000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 200})
        cluster.start_network()
        sender, balance, reference = open_account(cluster), cluster.get_balance(7), f"--reference={uuid.uuid4()}"
        (cluster.directory / "legs.csv").write_text(f"from,to,amount\n{sender.id},7,700\n")
        options = f"{reference} --created-at={format_current_time()} --key={sender.key_path.name}"
        cluster.run_command(f"group send legs.csv --total=700 {options}")
        cluster.wait_for_pruning(cluster.get_height(), *cluster.indexes)
        bound = f"--unused-through={cluster.get_height()}"
        cluster.run_command(f"group prepare legs.csv --total=700 --output=group.json {reference} {bound}", machine="b")
        cluster.try_command(f"group sign group.json --legs=legs.csv --timeout=3 {options} {bound}")
        cluster.try_command("group submit group.json", machine="b")
        with check_regression():
            assert cluster.get_balance(7) - balance == 700
