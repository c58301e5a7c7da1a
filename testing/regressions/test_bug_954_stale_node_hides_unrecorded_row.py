"""A node that is behind must not make `pay` miss a row that an earlier release has paid."""

import time

import pytest

from cluster import Cluster, finish_command
from cluster_operations import override_address
from cluster_payments import add_row_as_earlier_release, pay_rows, start_pay
from proxies import TcpProxy

ISOLATED_INDEX, PARTITION_S = 3, 5


@pytest.mark.parametrize(
    ("first_rows", "sender"), [([(1, 5, 10)], 1), ([(1, 5, 10)], 2), ([], 1)], ids=["edit", "other sender", "unmarked"]
)
def test_bug_954_search_includes_every_block_from_before_the_run(first_rows, sender):
    with Cluster("--rule-version=2") as cluster:
        proxies = []
        for peer in range(ISOLATED_INDEX):
            for source, target in (ISOLATED_INDEX, peer), (peer, ISOLATED_INDEX):
                proxies.append(TcpProxy(cluster, cluster.mesh_addresses[target]))
                override_address(cluster, source, target, proxies[-1].address)
        cluster.start_network()
        cluster.wait_for_blocks(ISOLATED_INDEX, 3)
        balance, flags = cluster.get_balance(7), f"--unused-through={cluster.get_height(ISOLATED_INDEX)}"
        # With a stored head, the client's reads pass no read barrier.
        cluster.run_command("balance 1", machine="b", nodes=[ISOLATED_INDEX])
        assert not first_rows or pay_rows(cluster, "b", first_rows, flags, nodes=[ISOLATED_INDEX]) == 0
        for proxy in proxies:
            proxy.set_refusing(True)
        add_row_as_earlier_release(cluster, sender, 7, 700)
        process = start_pay(cluster, "b", [*first_rows, (1, 7, 750)], flags, nodes=[ISOLATED_INDEX])
        time.sleep(PARTITION_S)
        for proxy in proxies:
            proxy.set_refusing(False)
        result = finish_command(process)
        assert (result.returncode, cluster.get_balance(7) - balance) == (3, 700)
        assert f"from {sender}, to 7, amount 700" in result.stderr
