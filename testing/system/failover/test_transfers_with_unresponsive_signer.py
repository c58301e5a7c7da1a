"""A validator whose signer does not respond must not accept transfers that it can neither seal nor forward."""

import signal
import time

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, submit_transactions
from cluster_operations import configure_remote_signer
from process_faults import build_slow_sync_environment
from qledger import Transfer

NODE, RECIPIENT = 2, 500
# The node leaves the mesh about 4 s after its signer's last reply.
LOAD_DURATION_S = 6


def count_lost_transfers(cluster: Cluster, signer_signal: int, peer_sync_delay_ms: int = 0) -> int:
    """Send `signer_signal` to the signer, submit transfers, and restart the node with SIGTERM."""
    signer_command = configure_remote_signer(cluster, cluster.reserve_address(), NODE, validator=NODE)
    cluster.start_process("signer", *signer_command)
    delay_path = cluster.directory / "delay-syncs"
    environment = build_slow_sync_environment(delay_path, peer_sync_delay_ms) if peer_sync_delay_ms else {}
    cluster.start_nodes(*set(cluster.indexes) - {NODE}, environment=environment)
    cluster.start_nodes(NODE)
    cluster.wait_until_voting(*cluster.indexes)
    cluster.wait_for_blocks(NODE, 5)
    sender = create_genesis_sender(cluster, 14)
    initial_balance = cluster.get_balance(RECIPIENT)
    delay_path.touch()
    cluster.signal_processes(signer_signal, "signer")
    accepted_count, deadline = 0, time.monotonic() + LOAD_DURATION_S
    while time.monotonic() < deadline:
        [result] = submit_transactions(cluster, NODE, [sender.sign_transaction(Transfer(RECIPIENT, 1))])
        accepted_count += result.outcome in ("pending", "settled")
        time.sleep(0.005)
    cluster.stop_processes(NODE)
    delay_path.unlink()
    cluster.kill_processes("signer")
    cluster.start_process("signer", *signer_command)
    cluster.start_nodes(NODE)
    cluster.wait_until_voting(NODE)
    cluster.wait_for_blocks(0, 20)
    settled_count = cluster.get_balance(RECIPIENT) - initial_balance
    print(f"{accepted_count=} {settled_count=}")
    return accepted_count - settled_count


@pytest.mark.bug(975)
@pytest.mark.timed
def test_transfers_accepted_with_a_paused_signer_settle():
    with Cluster() as cluster:
        lost_count = count_lost_transfers(cluster, signal.SIGSTOP)
        assert lost_count == 0


@pytest.mark.bug(3241)
@pytest.mark.timed
def test_transfers_accepted_with_a_paused_signer_settle_beside_slow_peers():
    """A peer refuses forwards for 5 s after a sync of over 0.1 s (C27)."""
    with Cluster() as cluster:
        lost_count = count_lost_transfers(cluster, signal.SIGSTOP, peer_sync_delay_ms=120)
        assert lost_count == 0
