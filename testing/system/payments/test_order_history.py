"""Any one node with the history decides an order: after a restart, a state sync, and pruning (O5 to O8)."""

import uuid
from datetime import UTC, datetime, timedelta
from itertools import count

from cluster import Cluster
from cluster_clients import create_client
from cluster_operations import add_observer, build_archive_settings
from cluster_payments import pay_rows
from devnet_keys import GenesisAccountKey
from polling import wait_for_value
from qledger import Expired, Payment, Rejected, Settled, Transfer

GENESIS_BALANCE, UNKNOWN_ACCOUNT = 1_000_000_000, 5000

account_ids = count(10)


class Orders:
    """One order of each kind and outcome, all of one new sender."""

    def __init__(self, cluster: Cluster, lead_s: int = 0) -> None:
        self.cluster, self.sender, other_sender = cluster, next(account_ids), next(account_ids)
        self.rows = [(self.sender, 1, 1000), (other_sender, UNKNOWN_ACCOUNT, 1)]
        self.legs_name = f"legs-{self.sender}.csv"
        (cluster.directory / self.legs_name).write_text(f"from,to,amount\n{self.sender},1,100\n{other_sender},1,1\n")
        self.commands, self.payments = list[tuple[str, int]](), list[Payment]()
        hold, cancelled, sender = uuid.uuid4(), uuid.uuid4(), f"--from={self.sender}"
        for command, reference, expected_status in [
            (f"transfer {sender} --to=1 --amount=1", uuid.uuid4(), 0),
            (f"transfer {sender} --to={UNKNOWN_ACCOUNT} --amount=1", uuid.uuid4(), 1),
            (f"hold create {sender} --to=1 --amount=30", hold, 0),
            (f"group send {self.legs_name} --total=101", uuid.uuid4(), 0),
            (f"cancel --from={other_sender}", cancelled, 0),
        ]:
            created_at = datetime.now(UTC) + timedelta(seconds=lead_s)
            order = f"--reference={reference} --created-at={created_at.isoformat()}"
            self._add_command(f"{command} {order}", expected_status)
            if command.startswith("transfer"):
                action = Transfer(UNKNOWN_ACCOUNT if expected_status else 1, 1)
                self.payments.append(Payment(self.sender, reference, action, created_at=created_at))
                # Another deadline gives another body of the same order.
                self._add_command(f"{command} {order} --deadline=2100-01-01T00:00:00Z", expected_status)
            elif reference == hold:
                self._add_command(f"{command} {order} --deadline=2100-01-01T00:00:00Z", 0)
                self._add_command(f"hold post {hold} {sender} --amount=10", 0)
                self._add_command(f"payment {sender} {order}", 0)
                self._add_command(f"cancel {sender} {order}", 1)
        self._add_command(f"group send {self.legs_name} --total=101 {order}", 1)
        assert pay_rows(cluster, "a", self.rows, f"--batch-id={self.sender}") == 1
        self.unsent = Payment(self.sender, uuid.uuid4(), Transfer(1, 10_000), created_at=created_at)
        self.end_ms = created_at.timestamp() * 1000 + 1000

    def _add_command(self, command_line: str, expected_status: int) -> None:
        self.cluster.run_command(command_line, expected_status=expected_status)
        self.commands.append((command_line, expected_status))

    def wait_until_sealed(self) -> None:
        wait_for_value(lambda: (self.cluster.get_status(0, "floor_ms") or 0) > self.end_ms)

    def check_outcomes(self, nodes: list[int], is_sealed: bool) -> None:
        """Repeat every order from a new machine."""
        cluster, machine = self.cluster, uuid.uuid4().hex
        for command_line, expected_status in self.commands:
            cluster.run_command(command_line, expected_status=expected_status, nodes=nodes, machine=machine)
        assert pay_rows(cluster, machine, self.rows, f"--batch-id={self.sender}", nodes=nodes) == 1
        payments, expected = self.payments + [self.unsent] * is_sealed, [Settled, Rejected] + [Expired] * is_sealed
        with create_client(cluster, nodes, machine) as client:
            assert list(map(type, client.find_outcomes(payments))) == expected
            assert list(map(type, client.send_payments(GenesisAccountKey(self.sender), payments))) == expected
        assert cluster.get_balance(self.sender) == GENESIS_BALANCE - 1111


def test_restarted_and_state_synced_nodes_decide_the_orders_of_open_buckets():
    with Cluster("--max-lifetime-ms=20000", validator_count=5, interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.start_network()
        sealed = Orders(cluster)
        sealed.wait_until_sealed()
        orders = Orders(cluster, lead_s=55)
        cluster.wait_for_blocks(0, 130)
        cluster.kill_processes(1)
        cluster.start_nodes(1)
        cluster.wait_until_voting(1)
        orders.check_outcomes([1], is_sealed=False)
        add_joiner(cluster, 5)
        orders.check_outcomes([5, 0], is_sealed=False)
        wait_for_value(lambda: cluster.get_metric(5, "missing_blocks") == 0)
        orders.check_outcomes([5], is_sealed=False)
        sealed.check_outcomes([5], is_sealed=True)
        orders.wait_until_sealed()
        orders.check_outcomes([5], is_sealed=True)


def add_joiner(cluster: Cluster, index: int) -> None:
    """Without the genesis checkpoint, the node needs a state sync."""
    add_observer(cluster, index)
    cluster.configure_nodes({"genesis_checkpoint_path": None}, index)
    cluster.start_nodes(index)
    wait_for_value(lambda: cluster.is_ready(index))


def test_archive_store_decides_pruned_orders():
    with Cluster("--max-lifetime-ms=6000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64})
        settings = build_archive_settings(cluster.directory / "store", 1)
        cluster.configure_nodes(settings | {"storage.retain_heights": None}, 0)
        cluster.start_network()
        orders = Orders(cluster)
        orders.wait_until_sealed()
        cluster.wait_for_pruning(cluster.get_height(), 0, 1)
        orders.check_outcomes([0], is_sealed=True)
        orders.check_outcomes([1, 2, 0], is_sealed=True)
        cluster.kill_processes(0)
        cluster.start_nodes(0)
        cluster.wait_until_voting(0)
        orders.check_outcomes([1, 0], is_sealed=True)


def test_joiner_without_the_blocks_of_open_buckets_gives_no_false_outcome():
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64})
        settings = build_archive_settings(cluster.directory / "store", 1)
        cluster.configure_nodes(settings | {"storage.retain_heights": None}, 0)
        cluster.start_network()
        orders = Orders(cluster, lead_s=58)
        cluster.wait_for_pruning(cluster.get_height(), 0, 1, 2, 3)
        add_joiner(cluster, 4)
        cluster.run_command(orders.commands[0][0], "--timeout=5", nodes=[4], expected_status=3, machine="z")
        orders.check_outcomes([4, 0], is_sealed=False)
        orders.wait_until_sealed()
        cluster.run_command(orders.commands[0][0], "--timeout=5", nodes=[4], expected_status=3, machine="z")
        with create_client(cluster, [4], "z") as client:
            assert client.find_outcomes([*orders.payments, orders.unsent]) == [None, None, Expired()]
        orders.check_outcomes([4, 0], is_sealed=True)
