"""A bad sector in a finalized batch of the last segment must not prevent a start, because the peers hold the batch."""

import pytest

from cluster import Cluster
from cluster_clients import open_account, settle_transactions
from polling import wait_for_value
from process_faults import SECTOR_BYTES, build_bad_sector_environment

RECORD_MARKER = b"\xc5QLRlive"
MAX_HEADER_BYTES = 512


def select_sector_offset(content: bytes, has_last_header: bool) -> int:
    """The middle sector can contain the last record's header, depending on how the node split the batches."""
    header_offset = content.rindex(RECORD_MARKER)
    header_sectors = range(header_offset // SECTOR_BYTES, (header_offset + MAX_HEADER_BYTES) // SECTOR_BYTES + 1)
    if has_last_header:
        return header_sectors.start * SECTOR_BYTES
    middle_sector = len(content) // 2 // SECTOR_BYTES
    return (header_sectors.stop if middle_sector in header_sectors else middle_sector) * SECTOR_BYTES


@pytest.mark.bug(319)
@pytest.mark.parametrize("has_last_header", [False, True], ids=["payload", "last_header"])
def test_node_starts_with_a_bad_sector_in_its_last_segment(has_last_header):
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        sender = open_account(cluster)
        settle_transactions(cluster, 3, [sender.sign_transaction() for _ in range(1000)])
        cluster.wait_for_blocks(3, 20)
        cluster.stop_processes(3)
        path = max(cluster.get_data_directory(3).glob("batches/*"))
        offset = select_sector_offset(path.read_bytes(), has_last_header)
        length = path.stat().st_size
        cluster.start_nodes(3, environment=build_bad_sector_environment(cluster.directory, path, offset))
        wait_for_value(lambda: cluster.processes[3].poll() is not None or cluster.is_ready(3))
        assert cluster.processes[3].poll() is None, cluster.read_log(3)[-200:]
        assert path.stat().st_size == length
        cluster.wait_until_voting(3)
