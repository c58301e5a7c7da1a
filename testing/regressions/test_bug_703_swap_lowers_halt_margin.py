"""A validator below the stated halt margin of 6% must not halt the chain by swapping and then falling silent."""

import re

from cluster import Cluster
from polling import wait_for_value
from regression import check_regression, mark_known_bug


def swap_and_stop_smallest_validator(cluster):
    for validator, stake in zip(cluster.genesis["validators"], [620_000, 214_000, 110_000, 56_000], strict=True):
        validator["stake"] = stake
    cluster.write_genesis()
    cluster.start_network()
    result = cluster.try_command("swap --config=nodes/3/node.toml --to=paged --operator-key=operators/3.key")
    cluster.wait_for_blocks(0, 5)
    cluster.kill_processes(3)
    return result.stdout


@mark_known_bug(703)
def test_bug_703_swap_and_silence_of_a_small_validator_cause_no_halt():
    with Cluster() as cluster:
        swap_and_stop_smallest_validator(cluster)
        with check_regression():
            assert cluster.poll_for_blocks(0, 5, 25)


def test_bug_703_report_names_a_swap_that_ends_the_halt():
    with Cluster() as cluster:
        assert "the halt margin is 5.5% now" in swap_and_stop_smallest_validator(cluster)
        pattern = r"operator-(\d) can end the halt with `qledger (.*?)`"
        match = wait_for_value(lambda: re.search(pattern, str(cluster.get_json(0, "/v1/halt").get("remedies"))))
        cluster.run_command(f"{match[2]} --operator-key=operators/{match[1]}.key", nodes=[0])
        cluster.wait_for_blocks(0, 5)
