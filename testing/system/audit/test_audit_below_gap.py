"""`audit` must pass an intact range that a trusted header proves, whatever the store lacks above it (O64)."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import wait_for_value
from process_faults import flip_bit

STORE_INDEX, PRUNING_INDEXES = 3, (0, 1, 2)


@pytest.mark.bug(1097)
@pytest.mark.extended("takes about a minute")
@pytest.mark.parametrize("is_deleted", [True, False], ids=["gap", "damage"])
def test_range_below_a_missing_block_passes(is_deleted):
    with Cluster(interval_ms=50) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.configure_nodes({"storage.retain_heights": 256}, *PRUNING_INDEXES)
        cluster.configure_nodes(build_archive_settings(store, None), STORE_INDEX)
        cluster.start_network()
        cluster.wait_for_pruning(320, *PRUNING_INDEXES)
        wait_for_value(lambda: cluster.get_metric(STORE_INDEX, "archive_uploaded_height") >= cluster.get_height(0) - 80)
        (path,) = store.glob("*/v1/blocks/*/000000000257/*")
        if is_deleted:
            path.unlink()
        else:
            flip_bit(path, -10)

        def run_audit(trusted_height, nodes):
            command = "audit store --to-height=128 --wait=0"
            if trusted_height:
                block_hash = cluster.wait_for_json(STORE_INDEX, f"/v1/blocks/{trusted_height}")["hash"]
                command += f" --trusted-header={trusted_height}:{block_hash}"
            return cluster.try_command(command, nodes=nodes, machine=f"auditor-{trusted_height}")

        # The nodes prove that block 128 is their ancestor, which needs no block above it.
        for trusted_height in (0, 100, 128, 200):
            result = run_audit(trusted_height, PRUNING_INDEXES)
            assert result.returncode == 0 and "only their certificates" not in result.stderr, result
        # An offline audit still passes them on their certificates (AR10).
        result = run_audit(99, ())
        assert result.returncode == 0 and "heights 100 to 128 have only their certificates" in result.stderr, result
        result = run_audit(384, ())
        assert result.returncode == 1 and "does not contain the trusted header" in result.stderr, result
