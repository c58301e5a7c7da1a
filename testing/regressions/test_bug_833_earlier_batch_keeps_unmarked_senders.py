"""A copy without the journal must not pay the edit of a row whose sender 04284e4 left without a marker."""

import struct

import pytest

from cluster import Cluster
from qledger.commitments import compute_hash


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_bug_833_edited_row_of_an_unmarked_sender_is_not_paid(is_upgraded):
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        balance = cluster.get_balance(7)
        # For its 17th sender, 04284e4 sent only the row (K22).
        reference = compute_hash(0x31, struct.pack("<I7sIIQII", 7, b"january", 17, 7, 700, 0, 0))[:16]
        cluster.run_command(f"transfer --from=17 --to=7 --amount=700 --reference={reference.hex()}")
        if is_upgraded:
            cluster.record_change("upgrade")
            cluster.wait_for_blocks(0, 3)
        (cluster.directory / "rows.csv").write_text("from,to,amount\n17,7,750\n")
        cluster.try_command("pay rows.csv --batch-id=january --total=750")
        assert cluster.get_balance(7) - balance == 700
        cluster.run_command("pay rows.csv --batch-id=february --total=750")


@pytest.mark.parametrize("begins_after_upgrade", [False, True])
def test_bug_880_row_of_an_earlier_release_is_found_after_the_upgrade(begins_after_upgrade):
    """An earlier release can begin a batch after the upgrade, through a proxy that adds `User-Agent`."""
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        balance, bound = cluster.get_balance(7), cluster.get_height()
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)
        if begins_after_upgrade:
            bound = cluster.get_height()
        reference = compute_hash(0x31, struct.pack("<I7sIIQII", 7, b"january", 17, 7, 700, 0, 0))[:16]
        cluster.run_command(f"transfer --from=17 --to=7 --amount=700 --reference={reference.hex()}")
        (cluster.directory / "rows.csv").write_text("from,to,amount\n17,7,750\n")
        cluster.try_command(f"pay rows.csv --batch-id=january --total=750 --unused-through={bound}")
        assert cluster.get_balance(7) - balance == 700
