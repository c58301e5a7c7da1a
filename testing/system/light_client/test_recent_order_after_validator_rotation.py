"""One dead listed node must not fail an order that was created over 2,048 blocks before a validator key rotation."""

import pytest

from cluster import Cluster
from cluster_operations import rotate_validator_key
from qledger import generate_reference


@pytest.mark.bug(519)
@pytest.mark.extended("takes about three minutes")
def test_recent_order_settles_after_a_rotation():
    with Cluster(interval_ms=50) as cluster:
        cluster.start_network()
        order, creation_height = f"--reference={generate_reference()}", cluster.get_height()
        # On a loaded machine, these blocks take longer than one set-up timeout.
        for block_count in range(215, 2151, 215):
            cluster.wait_for_height(creation_height + block_count, 0)
        rotate_validator_key(cluster, 0)
        cluster.wait_for_blocks(0, 40)
        cluster.kill_processes(3)
        transfer = "transfer --from=1 --to=2 --amount=5"
        cluster.run_command(transfer, machine="b", nodes=[1, 3])
        result = cluster.try_command(f"{transfer} {order} --timeout=10", machine="b", nodes=[1, 3])
        assert result.returncode == 0, result.stderr
