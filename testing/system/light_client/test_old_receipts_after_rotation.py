"""Over a link with a round trip of 80 ms, commands must show a payment from 1,000 blocks before a key rotation."""

import pytest

from cluster import Cluster
from cluster_operations import rotate_validator_key
from polling import poll_until
from proxies import TcpProxy
from qledger import generate_reference

DEFAULT_TIMEOUT_S = 30


@pytest.mark.bug(518)
@pytest.mark.extended("takes about three minutes")
def test_old_payment_is_shown_within_the_timeout():
    with Cluster(interval_ms=50) as cluster:
        cluster.start_network()
        order = f"--from=0 --reference={generate_reference()}"
        transfer = f"transfer {order} --to=1 --amount=5"
        cluster.run_command(transfer)
        # On a loaded machine, 1,000 blocks take longer than one set-up timeout.
        for _ in range(4):
            cluster.wait_for_blocks(1, 250)
        rotate_validator_key(cluster, 0)
        cluster.wait_for_blocks(0, 20)
        nodes = [
            f"http://{TcpProxy(cluster, cluster.api_addresses[index], delay_s=0.08).address}"
            for index in cluster.indexes
        ]
        cluster.run_command("balance 0", nodes=nodes)
        commands = [cluster.start_command(line, nodes=nodes) for line in (transfer, f"payment {order}", "statement 0")]
        poll_until(lambda: all(command.poll() is not None for command in commands), DEFAULT_TIMEOUT_S)
        assert [command.poll() for command in commands] == [0, 0, 0]
