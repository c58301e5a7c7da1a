"""A validator below the stated halt margin of 6% must not halt the chain by swapping and then falling silent."""

from cluster import Cluster
from regression import check_regression, mark_known_bug


@mark_known_bug(703)
def test_bug_703_swap_and_silence_of_a_small_validator_cause_no_halt():
    with Cluster() as cluster:
        for validator, stake in zip(cluster.genesis["validators"], [620_000, 214_000, 110_000, 56_000], strict=True):
            validator["stake"] = stake
        cluster.write_genesis()
        cluster.start_network()
        cluster.try_command("swap --config=nodes/3/node.toml --to=paged --operator-key=operators/3.key")
        cluster.wait_for_blocks(0, 5)
        cluster.kill_processes(3)
        with check_regression():
            assert cluster.poll_for_blocks(0, 5, 25)
