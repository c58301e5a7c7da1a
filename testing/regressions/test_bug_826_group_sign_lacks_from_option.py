"""`group sign` must accept the file without a `from` column from which `group prepare --from` built the group."""

import uuid

from cluster import Cluster
from cluster_clients import open_account
from regression import check_regression, mark_known_bug


@mark_known_bug(826)
def test_bug_826_group_sign_accepts_a_file_without_senders():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        sender, reference = open_account(cluster), f"--reference={uuid.uuid4()}"
        (cluster.directory / "legs.csv").write_text("to,amount\n7,700\n")
        cluster.run_command(f"group prepare legs.csv {reference} --from={sender.id} --total=700 --output=group.json")
        sign = f"group sign group.json --legs=legs.csv {reference} --key={sender.key_path.name}"
        statuses = [cluster.try_command(f"{sign} {option}").returncode for option in ("", f"--from={sender.id}")]
        with check_regression():
            assert 0 in statuses
