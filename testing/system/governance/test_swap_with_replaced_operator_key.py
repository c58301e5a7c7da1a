"""A validator of genesis can prepare a declaration after its operator key was replaced."""

import pytest

from cluster import Cluster

SIGN_COMMAND = "swap sign --genesis=genesis.json --validator=0 --to=sharded --output=swap.json --operator-key=new.key"


@pytest.mark.bug(936)
def test_replaced_operator_key_signs_a_declaration():
    with Cluster() as cluster:
        cluster.start_network()
        cluster.run_command("key generate new.key")
        cluster.record_change("membership propose operator-key 0 new.key")
        refusal = cluster.try_command(SIGN_COMMAND)
        assert refusal.returncode == 1 and "in genesis; add --replaced-key" in refusal.stderr
        cluster.run_command(SIGN_COMMAND, "--replaced-key")
        cluster.run_command("swap --declaration=swap.json --dry-run")
