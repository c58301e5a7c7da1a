"""A member's `stream` export must end once its node is isolated, so that the client fails over."""

import pytest

from cluster import Cluster
from cluster_operations import override_address
from isolation import start_call
from lag_refusals import repeating_client
from polling import poll_until, wait_for_value
from regression import check_regression


def read_lines(url, lines):
    with repeating_client.stream("GET", url, timeout=120) as response:
        for line in response.iter_lines():
            lines.append(line)


@pytest.mark.bug(509)
def test_member_stream_ends_on_an_isolated_node():
    with Cluster() as cluster:
        cluster.start_network()
        cluster.record_change("membership propose member bank --account=5")
        cluster.run_command("account join 7 --member=1")
        cluster.wait_for_blocks(3, 2)
        lines = []
        stream = start_call(
            read_lines, f"{cluster.get_url(3)}/v1/members/1/stream?after_height={cluster.get_height(3)}", lines
        )
        cluster.run_command("transfer --from=7 --to=2 --amount=111")
        wait_for_value(lambda: any('"111"' in line for line in lines))
        # Node 3 and the others dial each other at closed ports, as if a firewall separated them.
        cluster.stop_processes(0, 1, 2)
        cluster.mesh_addresses.clear()
        for index in range(3):
            for peer in cluster.indexes:
                override_address(cluster, index, peer, cluster.mesh_addresses[peer])
        cluster.start_nodes(0, 1, 2)
        cluster.wait_until_voting(0, 1, 2)
        cluster.run_command("transfer --from=7 --to=2 --amount=222")
        with check_regression():
            assert poll_until(lambda: stream.done() or any('"222"' in line for line in lines), 45)
