"""Two processes of one machine that send the same order must both show its receipt."""

import pytest

from cluster import Cluster, finish_command
from qledger import generate_reference
from regression import check_regression


@pytest.mark.bug(222)
def test_concurrent_processes_show_the_same_order():
    with Cluster() as cluster:
        cluster.start_network()
        for _ in range(10):
            order = f"transfer --from=1 --to=2 --amount=5 --reference={generate_reference()}"
            for result in map(finish_command, [cluster.start_command(order), cluster.start_command(order)]):
                with check_regression():
                    assert result.returncode == 0, result.stderr
