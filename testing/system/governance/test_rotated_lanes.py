"""A key rotation keeps the validator's lane: every `pending` transfer settles, and none is copied (C26)."""

import signal
import socket
import socketserver
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

import pytest

from cluster import Cluster
from cluster_clients import BODY_BYTES, create_genesis_sender, open_account, settle_transactions, submit_transactions
from cluster_operations import add_observer, has_dispute, override_address, prepare_rotation
from devnet_process import find_program
from isolation import start_call
from polling import poll_until, wait_for_value
from process_faults import build_fixed_clock_environment
from proxies import TcpProxy, start_server
from qledger import Transaction, Transfer
from qledger.transactions import sign_bulk

OWNER, PEERS, TRANSFER_COUNT, BULK_SIZE = 3, (0, 1, 2), 100, 4096
SUBMIT_ROTATION = "membership submit rotation.json --config=nodes/0/node.toml"
SETTLEMENT_TIMEOUT_S = 25
# The sender's balance exceeds every backlog, so that a repeated execution would raise the credit.
SENDER, RECIPIENT, GENESIS_BALANCE = 15, 500, 1_000_000_000
TRANSFER = Transfer(RECIPIENT, 1)


def copy_bytes(source: socket.socket, target: socket.socket, is_discarding: Callable[[], bool]) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 16):
            if not is_discarding():
                target.sendall(data)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def start_uplink_proxy(cluster: Cluster, peer: int, uplink_failure: threading.Event) -> None:
    """Connect OWNER and `peer` only through a proxy that discards OWNER's bytes while `uplink_failure` is set."""
    host, port = cluster.mesh_addresses[peer].split(":")

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection((host, int(port))) as target:
                start_call(copy_bytes, target, self.request, lambda: False)
                copy_bytes(self.request, target, uplink_failure.is_set)

    override_address(cluster, OWNER, peer, start_server(cluster, Handler))
    override_address(cluster, peer, OWNER, cluster.reserve_address())


def store_transfers_only_at_owner(cluster: Cluster, uplink_failure: threading.Event) -> Sequence[Transaction]:
    """Start the network and set `uplink_failure`. Return one singly signed transfer, followed by the rows of a bulk."""
    for peer in PEERS:
        start_uplink_proxy(cluster, peer, uplink_failure)
    cluster.start_network()
    sender = create_genesis_sender(cluster, SENDER)
    cluster.wait_for_blocks(OWNER, 2)
    transfers = [sender.sign_transaction(TRANSFER), *sender.sign_transfers(TRANSFER_COUNT - 1, action=TRANSFER)]
    uplink_failure.set()
    assert {result.outcome for result in submit_transactions(cluster, OWNER, transfers)} == {"pending"}
    directory, signature_suffix = cluster.get_data_directory(OWNER), transfers[-1].data[-24:]
    wait_for_value(lambda: any(signature_suffix in path.read_bytes() for path in directory.glob("batches/*.log")))
    return transfers


def resend_transfers(cluster: Cluster, transfers: Sequence[Transaction]) -> None:
    """Settle the singly signed transfer and one row through node 0. The bulk's signature still covers that row."""
    sender = create_genesis_sender(cluster, SENDER)
    settle_transactions(cluster, 0, transfers[:1])
    settle_transactions(cluster, 0, sign_bulk(sender.chain_id, sender.key, [transfers[1].data[:BODY_BYTES]]))
    cluster.wait_for_blocks(0, 10)
    assert get_credit(cluster) == 2


def prepare_next_rotation(cluster: Cluster) -> str:
    """Return the new public key of OWNER."""
    (cluster.get_node_directory(OWNER) / "next.key").unlink(missing_ok=True)
    (cluster.directory / "rotation.json").unlink(missing_ok=True)
    prepare_rotation(cluster, OWNER)
    return cluster.run_command(f"key show nodes/{OWNER}/next.key")


def wait_for_key(cluster: Cluster, index: int, key: str) -> None:
    wait_for_value(lambda: key in str(cluster.get_json(index, "/v1/membership?min_height=0")))


def start_with_next_key(cluster: Cluster, clock_offset: str | None = None) -> None:
    cluster.configure_nodes({"key_path": "next.key"}, OWNER)
    cluster.start_nodes(OWNER, environment=build_fixed_clock_environment(clock_offset) if clock_offset else {})


def get_credit(cluster: Cluster) -> int:
    return cluster.get_balance(RECIPIENT) - GENESIS_BALANCE


def assert_credit(cluster: Cluster, expected_credit: int) -> None:
    poll_until(lambda: get_credit(cluster) >= expected_credit, SETTLEMENT_TIMEOUT_S)
    assert get_credit(cluster) == expected_credit
    cluster.wait_for_blocks(0, 3)
    assert get_credit(cluster) == expected_credit


def submit_backlog_in_halt(cluster: Cluster, bulk_count: int, *holders: int) -> int:
    """Stop validators 1 and 2, and submit the rotation of OWNER behind a backlog. Return its transfer count."""
    sender = open_account(cluster)
    cluster.stop_processes(1, 2)
    wait_for_value(lambda: cluster.get_status(OWNER, "state") == "halted")
    for transfers in (sender.sign_transfers(BULK_SIZE, action=TRANSFER) for _ in range(bulk_count)):
        while {row.outcome for row in submit_transactions(cluster, OWNER, transfers)} == {"HTTP 429"}:
            time.sleep(0.1)
    for holder in holders:
        wait_for_value(lambda: cluster.get_metric(holder, "backlog_transactions") >= bulk_count * BULK_SIZE)  # noqa: B023
    cluster.run_command(SUBMIT_ROTATION, "--timeout=1", expected_status=3)
    return bulk_count * BULK_SIZE


def assign_small_stakes(cluster: Cluster) -> None:
    """The quorum then needs only validators 0 to 2."""
    for index, validator in enumerate(cluster.genesis["validators"]):
        validator.update(implementation=min(index, 3), stake=(40, 25, 25, 4)[min(index, 3)])
    cluster.write_genesis()
    cluster.configure_nodes({"replica.max_timeout_ms": 20_000})


@pytest.mark.parametrize("procedure", ["stopped", "running", "restarted_with_former_key"])
@pytest.mark.parametrize(("rotation_count", "has_resends"), [(1, False), (1, True), (2, False)])
def test_batches_of_the_only_holder_settle_after_rotations(
    procedure: str, rotation_count: int, has_resends: bool
) -> None:
    with Cluster(interval_ms=50) as cluster:
        # OWNER must receive the rotations, and cannot reconnect without its uplink.
        cluster.configure_nodes({"network.limits.silence_timeout_ms": 3_600_000})
        transfers = store_transfers_only_at_owner(cluster, uplink_failure := threading.Event())
        if procedure == "stopped":
            cluster.stop_processes(OWNER)
        for _ in range(rotation_count):
            key = prepare_next_rotation(cluster)
            cluster.run_command(SUBMIT_ROTATION)
            if OWNER in cluster.processes:
                wait_for_key(cluster, OWNER, key)
                if procedure == "restarted_with_former_key":
                    cluster.restart_node(OWNER)
                    wait_for_value(lambda: cluster.read_log(OWNER).count("starting the replica") > 1)
                cluster.stop_processes(OWNER)
        assert get_credit(cluster) == 0
        if has_resends:
            resend_transfers(cluster, transfers)
        uplink_failure.clear()
        start_with_next_key(cluster)
        cluster.wait_until_voting(OWNER)
        settle_transactions(cluster, OWNER, [create_genesis_sender(cluster, 14).sign_transaction()])
        assert_credit(cluster, TRANSFER_COUNT)


def test_batches_settle_after_their_holder_has_caught_up_as_an_observer() -> None:
    with Cluster(interval_ms=50) as cluster:
        store_transfers_only_at_owner(cluster, uplink_failure := threading.Event())
        cluster.stop_processes(OWNER)
        prepare_next_rotation(cluster)
        cluster.run_command(SUBMIT_ROTATION)
        final_key = prepare_next_rotation(cluster)
        for peer in PEERS:
            (cluster.get_node_directory(peer) / "observers.txt").write_text(f"observer {final_key}\n")
        uplink_failure.clear()
        start_with_next_key(cluster)
        wait_for_value(lambda: cluster.is_ready(OWNER))
        cluster.wait_for_blocks(OWNER, 10)
        assert get_credit(cluster) == 0
        cluster.run_command(SUBMIT_ROTATION)
        assert_credit(cluster, TRANSFER_COUNT)


@pytest.mark.parametrize("clock_offset", [None, "+60"])
def test_batches_survive_a_crash_of_the_rotated_owner_in_a_halt(clock_offset: str | None) -> None:
    with Cluster() as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-flat-shared-mint")})
        store_transfers_only_at_owner(cluster, uplink_failure := threading.Event())
        cluster.stop_processes(OWNER)
        key = prepare_next_rotation(cluster)
        cluster.run_command(SUBMIT_ROTATION)
        cluster.start_command("transfer --from=1 --to=2 --amount=7777777", nodes=[1])
        wait_for_value(lambda: has_dispute(cluster, 1))
        uplink_failure.clear()
        start_with_next_key(cluster, clock_offset)
        wait_for_key(cluster, OWNER, key)
        cluster.kill_processes(OWNER)
        start_with_next_key(cluster, clock_offset)
        cluster.restart_node(0, {"executors.flat.path": find_program("qledger-executor-flat")})
        cluster.wait_for_blocks(1, 2)
        assert_credit(cluster, TRANSFER_COUNT)


def test_rotation_under_load_keeps_pending_transfers() -> None:
    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        sender, balance, pending_count = open_account(cluster), cluster.get_balance(1), 0
        prepare_rotation(cluster, OWNER)

        def submit_rotation() -> None:
            time.sleep(2)
            cluster.run_command(SUBMIT_ROTATION)
            time.sleep(8)

        rotation = start_call(submit_rotation)
        while not rotation.done():
            results = submit_transactions(cluster, OWNER, [sender.sign_transaction() for _ in range(5)])
            pending_count += sum(result.outcome == "pending" for result in results)
            time.sleep(0.005)
        rotation.result()
        cluster.restart_node(OWNER, {"key_path": "next.key"})
        assert pending_count > 0
        assert poll_until(lambda: cluster.get_balance(1) - balance >= pending_count, 15)


@pytest.mark.parametrize(
    ("bulk_count", "max_block_count"),
    [(8, 10), pytest.param(512, 30, marks=pytest.mark.extended("needs gigabytes of memory"))],
)
def test_backlog_of_a_halt_settles_once_after_a_rotation(bulk_count: int, max_block_count: int) -> None:
    with Cluster(interval_ms=1000) as cluster:
        cluster.configure_nodes({"replica.max_timeout_ms": 20_000})
        cluster.start_network()
        # 512 bulks fill the burst pool.
        cluster.record_change(
            f"membership propose rules --window-limit={2 * 512 * BULK_SIZE} --max-lifetime-ms=1024000"
        )
        key = prepare_next_rotation(cluster)
        transfer_count, height = submit_backlog_in_halt(cluster, bulk_count, 0), cluster.get_height()
        cluster.start_nodes(1, 2)
        wait_for_key(cluster, OWNER, key)
        cluster.restart_node(OWNER, {"key_path": "next.key"})
        cluster.wait_for_height(height + max_block_count, 0, timeout_s=600)
        assert (get_credit(cluster), cluster.get_metric(0, "backlog_transactions")) == (transfer_count, 0)


@pytest.mark.extended("needs several cores")
def test_node_without_batches_continues_the_lane_that_it_gains() -> None:
    with Cluster(interval_ms=1000) as cluster:
        add_observer(cluster, successor := 4)
        cluster.configure_nodes({"replica.max_timeout_ms": 20_000})
        cluster.start_network()
        cluster.start_nodes(successor)
        options = f"--validator-key=nodes/{successor}/validator.key --address={cluster.mesh_addresses[successor]}"
        cluster.run_command(f"membership rotate 3 {options} --operator-key=operators/3.key --output=rotation.json")
        other_sender, transfer_count = create_genesis_sender(cluster, 14), submit_backlog_in_halt(cluster, 300, 0)
        cluster.start_nodes(1, 2)
        while cluster.get_status(successor, "validator") is None:
            time.sleep(0.02)
        settle_transactions(cluster, successor, [other_sender.sign_transaction()])
        wait_for_value(lambda: cluster.get_metric(0, "backlog_transactions") == 0)
        assert_credit(cluster, transfer_count)


@pytest.mark.extended("needs several cores")
@pytest.mark.parametrize("is_paused", [False, True], ids=["stopped", "paused"])
def test_returning_holder_resubmits_nothing(is_paused: bool) -> None:
    with Cluster(validator_count=5) as cluster:
        assign_small_stakes(cluster)
        cluster.start_network()
        prepare_rotation(cluster, OWNER)
        transfer_count = submit_backlog_in_halt(cluster, 150, holder := 4)
        cluster.signal_processes(signal.SIGSTOP, holder) if is_paused else cluster.stop_processes(holder)
        cluster.start_nodes(1, 2)
        wait_for_value(lambda: get_credit(cluster) >= transfer_count)
        wait_for_value(lambda: cluster.get_metric(0, "backlog_transactions") == 0)
        cluster.wait_for_blocks(0, 5)
        cluster.signal_processes(signal.SIGCONT, holder) if is_paused else cluster.start_nodes(holder)
        assert not poll_until(lambda: cluster.get_metric(0, "backlog_transactions") > 0, 15)
        cluster.wait_until_voting(holder)
        assert_credit(cluster, transfer_count)


def test_removed_validator_stops_answering_pending() -> None:
    with Cluster(validator_count=6) as cluster:
        proxies, removed = [], 5
        for peer in range(removed):
            for source, target in ((removed, peer), (peer, removed)):
                proxies.append(TcpProxy(cluster, cluster.mesh_addresses[target]))
                override_address(cluster, source, target, proxies[-1].address)
        cluster.start_network()
        cluster.wait_for_blocks(removed, 5)
        sender, expected_balance = create_genesis_sender(cluster, 14), cluster.get_balance(500) + 1
        transaction = sender.sign_transaction(Transfer(500, 1))
        for proxy in proxies:
            proxy.set_refusing(True)
        assert submit_transactions(cluster, removed, [transaction])[0].outcome == "pending"
        cluster.record_change(f"membership propose remove {removed}", range(removed))
        for proxy in proxies:
            proxy.set_refusing(False)
        assert poll_until(
            lambda: submit_transactions(cluster, removed, [sender.sign_transaction()])[0].outcome == "HTTP 503",
            SETTLEMENT_TIMEOUT_S,
        )
        settle_transactions(cluster, 0, [transaction])
        assert cluster.get_balance(500) == expected_balance
