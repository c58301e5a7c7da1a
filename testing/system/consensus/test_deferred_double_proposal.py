"""A double proposal must be recorded if its only witness is one block behind, and the sender then disconnects.

The second proposal comes from a twin: another node with the offender's key.
"""

import shutil
import time

import pytest

from cluster import Cluster
from cluster_operations import list_evidence, override_address
from polling import wait_for_value
from proxies import TcpProxy

TWIN = 10


def select_proposer(stakes, penalized, height, round_number=0):
    """C5 of spec/consensus.md, for rounds 0 to 3."""
    chosen = []
    for drawn_round in range(round_number + 1):
        candidates, drawn = [index for index in range(len(stakes)) if index not in chosen], []
        for draw in range(4):
            point = ((height + drawn_round) * 0x9E3779B97F4A7C15 + draw * 0xBB67AE8584CAA73B) % 2**64
            offset = point * sum(stakes[index] for index in candidates) >> 64
            drawn.append(next(index for index in candidates if (offset := offset - stakes[index]) < 0))
        chosen.append(next((index for index in drawn if index not in penalized), drawn[0]))
    return chosen[-1]


def select_roles(cluster):
    """Return a height, its proposer and two other validators. All run flat, and have no turn just before it."""
    entries, penalized = cluster.genesis["validators"], set()
    stakes = [entry["stake"] for entry in entries]
    for height in (1, 2):
        block_round = cluster.wait_for_json(0, f"/v1/blocks/{height}?min_height=0")["header"]["round"]
        penalized |= {select_proposer(stakes, penalized, height, missed) for missed in range(min(block_round, 4))}
    flat = [index for index in cluster.indexes if entries[index]["implementation"] in (0, "flat")]
    for height in range(6, 20):
        *earlier, offender = [select_proposer(stakes, penalized, other) for other in range(height - 2, height + 1)]
        unused = [index for index in flat if index not in (*earlier, offender)]
        if offender in flat and offender not in earlier and len(unused) >= 2:
            return height, offender, *unused[:2]
    raise RuntimeError("no height from 6 to 19 has a suitable proposer")


@pytest.mark.bug(415)
@pytest.mark.extended("needs idle cores, because each step must fit between two blocks")
def test_deferred_double_proposal_is_recorded():
    with Cluster(validator_count=10, interval_ms=5000) as cluster:
        validators, proxies = cluster.indexes, {}
        for index in [*validators, TWIN]:
            for peer in set(validators) - {index}:
                proxies[index, peer] = TcpProxy(cluster, cluster.mesh_addresses[peer])
                override_address(cluster, index, peer, proxies[index, peer].address)

        def set_links(node, peers, is_up):
            for link, proxy in proxies.items():
                if any({node, peer} == set(link) for peer in peers):
                    proxy.set_refusing(not is_up)

        cluster.configure_nodes({"log.filter": "info,qledger_node=debug"}, TWIN)
        cluster.start_nodes(*validators)
        cluster.wait_for_height(2, *validators)
        height, offender, witness, source = select_roles(cluster)
        others = sorted(set(validators) - {offender, witness, source})
        # The load makes the two blocks differ, because the twin receives few of its batches.
        cluster.start_load("--rate=10 --seconds=120 --threads=1", others[:1])

        # The twin ends its recovery while the offender is disconnected. Neither sees a vote of the other.
        shutil.copy(cluster.get_node_directory(offender) / "validator.key", cluster.get_node_directory(TWIN))
        cluster.wait_for_height(height - 3, *validators)
        set_links(offender, [*validators, TWIN], False)
        cluster.start_nodes(TWIN)
        wait_for_value(lambda: cluster.get_status(TWIN, "state") == "live", 4)
        set_links(TWIN, validators, False)
        set_links(offender, others, True)
        cluster.wait_for_height(height - 2, witness)
        set_links(witness, validators, False)
        cluster.wait_for_height(height - 1, source, *others)
        set_links(TWIN, [source], True)
        cluster.wait_for_height(height - 1, TWIN, timeout_s=3)
        set_links(TWIN, [source], False)
        set_links(TWIN, [witness], True)
        wait_for_value(lambda: cluster.get_status(witness, "connected_validator_count") == 1, 3)
        wait_for_value(lambda: f"height={height} stage=ProposalReceived" in cluster.read_log(TWIN), 8)
        cluster.wait_for_height(height, *others)
        # This includes one repetition of the proposal (C11).
        time.sleep(2)
        block = cluster.wait_for_json(others[0], f"/v1/blocks/{height}?min_height=0")
        assert block["header"]["round"] == cluster.get_status(TWIN, "round") == 0
        assert block["receipt_count"] > cluster.get_status(TWIN, "backlog_count")
        assert cluster.get_status(witness, "connected_validator_count") == 1

        cluster.kill_processes(TWIN)
        for index in (witness, offender):
            set_links(index, validators, True)
        cluster.wait_for_height(height + 4, *validators)
        evidence = list_evidence(cluster, witness)
        assert offender in [
            index for index, kind, recorded_height in evidence if "proposal" in kind.lower() and recorded_height
        ]
