"""`pay` must exit after its timeout, although a write of the client state never returns."""

from cluster import Cluster
from cluster_payments import start_pay
from process_faults import build_slow_sync_environment


def test_bug_883_pay_exits_while_a_write_of_its_state_is_stalled(monkeypatch):
    with Cluster() as cluster:
        cluster.start_network()
        signal_path = cluster.directory / "stalled"
        signal_path.touch()
        environment = build_slow_sync_environment(signal_path, 600_000) | {"SYNC_DELAY_FILTER": "/pending/"}
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        process = start_pay(cluster, "a", [(1, 7, 10)], "--timeout=5")
        assert "the disk is stalled" in process.communicate(timeout=60)[1]
        assert process.returncode == 3
