"""The duration of a call must not be the sum of its senders' statements."""

import threading
import uuid

from cluster import Cluster
from cluster_clients import create_client, open_account
from cluster_payments import pay_rows
from proxies import start_http_proxy


def test_bug_908_expired_group_reads_one_statement():
    with Cluster("--max-lifetime-ms=8000") as cluster:
        cluster.start_network()
        senders, reference = [open_account(cluster, 100) for _ in range(3)], uuid.uuid4()
        rows = "".join(f"{sender.id},1,1\n" for sender in senders)
        (cluster.directory / "legs.csv").write_text(f"from,to,amount\n{rows}")
        cluster.run_command(f"group prepare legs.csv --reference={reference} --total=3 --output=group.json")
        keys = [f"--key={sender.key_path}" for sender in senders]
        cluster.run_command(f"group sign group.json --legs=legs.csv --reference={reference}", *keys)
        cluster.wait_for_blocks(0, 45)
        paths = []

        def handle_request(path, body, forward):
            paths.append(path)
            return forward(0)

        nodes = [start_http_proxy(cluster, handle_request)]
        assert "this signing has expired" in cluster.try_command("group submit group.json", nodes=nodes).stderr
        assert {int(path.split("/")[3]) for path in paths if "/statement" in path} == {senders[0].id}

        # The lookup still finds another sender's cancel.
        create_client(cluster, timeout_s=120).cancel_payment(senders[2].key, senders[2].id, reference)
        output = cluster.try_command("group submit group.json", nodes=nodes)
        assert (output.returncode, "cancelled reference" in output.stderr) == (1, True), output.stderr


def test_bug_908_pay_reads_version_1_statements_concurrently():
    with Cluster("--rule-version=1") as cluster:
        cluster.start_network()
        cluster.wait_for_blocks(0, 5)
        while cluster.get_status(0, "rule_version") < 3:
            cluster.record_change("upgrade")
            cluster.wait_for_blocks(0, 5)
        open_counts, open_paths, has_overlap = [], set(), threading.Event()

        def handle_request(path, body, forward):
            if "/statement" in path:
                open_paths.add(path)
                open_counts.append(len(open_paths))
                if len(open_paths) > 1:
                    has_overlap.set()
                has_overlap.wait(5)
                open_paths.discard(path)
            return forward(0)

        rows = [(sender, 900, 1) for sender in range(1, 5)]
        assert pay_rows(cluster, "a", rows, nodes=[start_http_proxy(cluster, handle_request)]) == 0
        assert open_counts[1] == 2
