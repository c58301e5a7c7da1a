"""The status and the metrics must name a primary executor that is slower than the block interval."""

import pytest

from executor_faults import ExecutorFaultCluster
from polling import wait_for_value
from regression import check_regression

SLOW_SERIES = 'executor_slow{implementation="flat"}'


@pytest.mark.bug(1074)
def test_slow_primary_is_named_until_it_recovers():
    with ExecutorFaultCluster() as cluster:
        cluster.install_proxies("flat")
        cluster.start_network()
        cluster.set_fault("flat", "long_execution")
        cluster.wait_for_blocks(0, 6)
        with check_regression():
            assert "executor flat is slow" in cluster.try_command("status", nodes=[0]).stdout
            assert cluster.get_metric(0, SLOW_SERIES) == 1
        assert cluster.is_ready(0)
        assert "executor flat is slow" not in cluster.try_command("status", nodes=[1, 2, 3]).stdout
        cluster.set_fault("flat", "")
        wait_for_value(lambda: cluster.wait_for_json(0, "/v1/status")["problem"] is None)
