"""A fork procedure with the correct `trusted_header` must not tell the operators to replace that header."""

import shutil

from cluster import Cluster
from cluster_operations import build_fork
from regression import check_regression
from test_bug_1152_1153_blocks_above_trusted_header import REFUSAL_WARNING

NO_ACTION_CASE = "If that block was finalized after the fork procedure, no action is needed"
KEPT_INDEXES, EMPTIED_INDEX = (0, 1, 2), 3


def test_bug_1175_emptied_validator_requests_no_action_for_a_block_of_the_resumed_chain() -> None:
    with Cluster(interval_ms=100) as cluster:
        build_fork(cluster, 10, 25)
        heads = [cluster.wait_for_json(index, "/v1/status") for index in cluster.indexes]
        cluster.stop_processes(*cluster.indexes)
        kept_head = max((heads[index] for index in KEPT_INDEXES), key=lambda head: head["height"])
        cluster.configure_nodes({"replica.resolved_fork_height": heads[EMPTIED_INDEX]["height"]})
        cluster.configure_nodes({"trusted_header": f"{kept_head['height']}:{kept_head['block_hash']}"})
        shutil.rmtree(cluster.get_data_directory(EMPTIED_INDEX))
        # Step 3 of the runbook: the nodes of the kept branch start first.
        cluster.start_nodes(*KEPT_INDEXES)
        cluster.wait_for_height(kept_head["height"] + 3, *KEPT_INDEXES)
        cluster.start_nodes(EMPTIED_INDEX)
        cluster.wait_until_voting(*cluster.indexes)
        warnings = [line for line in cluster.read_log(EMPTIED_INDEX).splitlines() if REFUSAL_WARNING in line]
        with check_regression():
            assert [line for line in warnings if NO_ACTION_CASE not in line] == []
