"""The duration of a call must not be the sum of its senders' statements."""

import pytest

from cluster import Cluster
from cluster_clients import open_account, wait_for_expiry
from proxies import start_http_proxy
from qledger import generate_reference


@pytest.mark.bug(908)
def test_expired_group_reads_no_statement():
    with Cluster("--max-lifetime-ms=8000") as cluster:
        cluster.start_network()
        senders, reference = [open_account(cluster, 100) for _ in range(3)], generate_reference()
        rows = "".join(f"{sender.id},1,1\n" for sender in senders)
        (cluster.directory / "legs.csv").write_text(f"from,to,amount\n{rows}")
        cluster.run_command(f"group prepare legs.csv --reference={reference} --total=3 --output=group.json")
        keys = [f"--key={sender.key_path}" for sender in senders]
        cluster.run_command(f"group sign group.json --legs=legs.csv --reference={reference}", *keys)
        wait_for_expiry(cluster)
        paths = []

        def handle_request(path, body, forward):
            paths.append(path)
            return forward(0)

        nodes = [start_http_proxy(cluster, handle_request)]
        result = cluster.try_command("group submit group.json", nodes=nodes)
        assert (result.returncode, "expired" in result.stdout + result.stderr) == (1, True), result
        assert paths and not [path for path in paths if "/statement" in path]
