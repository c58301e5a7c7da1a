"""`restart propose` lists only the receipts that one branch has (F12), also if a signer is ahead of every node."""

import pytest

from cluster import Cluster
from cluster_operations import configure_remote_signer
from cluster_restart import propose_manifest, restore_backups, take_backups
from polling import SETUP_TIMEOUT_S, wait_for_value


@pytest.mark.bug(3340)
def test_proposal_omits_the_receipts_below_its_base() -> None:
    with Cluster(interval_ms=100, account_count=16) as cluster:
        # Every quorum needs validator 0, so its signer sees the blocks above the backups.
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), 0))
        cluster.start_network()
        cluster.run_command(f"transfer --from=1 --to=2 --amount=7 --timeout={SETUP_TIMEOUT_S}")
        cluster.wait_for_blocks(0, 10)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        cluster.wait_for_blocks(0, 10)
        cluster.stop_processes(*cluster.indexes)
        restore_backups(cluster, *cluster.indexes)
        cluster.start_nodes(*cluster.indexes)
        wait_for_value(lambda: cluster.get_json(0, "/v1/restart").get("signer_head"))
        path = propose_manifest(cluster, discards_heads=True)
        payments = path.with_name(f"{path.name}.payments.jsonl").read_text()
        assert not payments
