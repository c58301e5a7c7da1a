"""A read of the current state is linearizable or fails, also after the client has stored a header (K33)."""

import json

import pytest

from cluster import Cluster
from cluster_operations import override_address
from polling import SETUP_TIMEOUT_S, wait_for_value
from proxies import TcpProxy


@pytest.mark.bug(3082)
def test_commands_answer_from_a_partitioned_node_only_on_request():
    with Cluster(interval_ms=100) as cluster:
        proxies = [TcpProxy(cluster, cluster.mesh_addresses[index]) for index in cluster.indexes]
        for index in range(3):
            override_address(cluster, index, 3, proxies[3].address)
            override_address(cluster, 3, index, proxies[index].address)
        cluster.start_network()

        def run_for_json(command, **options):
            return json.loads(cluster.run_command(f"{command} --json --timeout={SETUP_TIMEOUT_S}", **options))

        reader = {"nodes": [3], "machine": "reader"}
        transfer = run_for_json("transfer --from=1 --to=2 --amount=5")
        hold = run_for_json("hold create --from=1 --to=3 --amount=9")
        balance = run_for_json("balance 2", **reader)["balance"]
        for proxy in proxies:
            proxy.set_refusing(True)
        wait_for_value(lambda: cluster.send_request(3, "/v1/accounts/1").status == 503)
        payment = run_for_json("transfer --from=1 --to=2 --amount=777")

        for command in ["balance 2", "statement 2", "header", "cutoff supply", f"receipt {hold['id']}"]:
            result = cluster.try_command(f"{command} --timeout=1", **reader)
            assert result.returncode != 0 and not result.stdout, result
            result = cluster.try_command(f"{command} --allow-stale --timeout={SETUP_TIMEOUT_S}", **reader)
            assert result.stdout and "the answer is from height" in result.stderr and " s old" in result.stderr, result
        stale = run_for_json("balance 2 --allow-stale", **reader)
        assert (stale["balance"], "age_ms" in stale) == (balance, True) and stale["height"] < payment["height"]

        # Final facts need no read barrier.
        assert run_for_json(f"receipt {transfer['id']}", **reader)["id"] == transfer["id"]
        assert run_for_json(f"cutoff balance 2 --at={stale['height']}", **reader)["balance"] == balance
        assert run_for_json("balance 2", nodes=[3, 0], machine="reader")["balance"] == payment["to_balance"]
