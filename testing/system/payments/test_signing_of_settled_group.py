"""`group sign` must refuse a settled group that its preparer has given a later creation time."""

import pytest

from cluster import Cluster
from cluster_clients import format_current_time, open_account, wait_for_expiry
from qledger import generate_reference
from regression import check_regression


@pytest.mark.bug(824)
def test_settled_group_is_not_signed_again():
    with Cluster("--max-lifetime-ms=8000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 200})
        cluster.start_network()
        sender, balance, reference = (
            open_account(cluster),
            cluster.get_balance(7),
            f"--reference={generate_reference()}",
        )
        (cluster.directory / "legs.csv").write_text(f"from,to,amount\n{sender.id},7,700\n")
        options = f"{reference} --created-at={format_current_time()} --key={sender.key_path.name}"
        cluster.run_command(f"group send legs.csv --total=700 {options}")
        wait_for_expiry(cluster)
        cluster.wait_for_pruning(cluster.get_height(), *cluster.indexes)
        later = f"--created-at={format_current_time()}"
        cluster.run_command(f"group prepare legs.csv --total=700 --output=group.json {reference} {later}", machine="b")
        result = cluster.try_command(f"group sign group.json --legs=legs.csv --timeout=3 {options}")
        cluster.try_command("group submit group.json", machine="b")
        with check_regression():
            assert (result.returncode, cluster.get_balance(7) - balance) == (3, 700)
