"""`cutoff balances` must finish over a 25 Mbit/s downlink, which transfers its 48 MB of pages in 15 s."""

import pytest

from cluster import Cluster
from proxies import SharedLink

BYTES_PER_SECOND = 25e6 / 8


@pytest.mark.bug(814)
def test_cutoff_completes_over_a_slow_link():
    with Cluster(account_count=1_000_000, interval_ms=1000) as cluster:
        cluster.start_network()
        cluster.record_change("membership propose member bank --account=10")
        cluster.run_command("account join 12 --member=1")
        link = SharedLink(BYTES_PER_SECOND, limits_responses=True)
        result = cluster.try_command(
            "cutoff balances 1", machine="b", nodes=[link.start_proxy(cluster, index) for index in cluster.indexes]
        )
        assert result.returncode == 0, result.stderr
