"""A swap can lower the halt margin. Its command states that, and leaves a possible quorum.

See docs/concepts/fault-model.md.
"""

import os
import re
import signal
import threading

import pytest

from cluster import Cluster, finish_command
from cluster_operations import wrap_tree_executor
from polling import SETUP_TIMEOUT_S, wait_for_value
from process_faults import build_fixed_clock_environment
from proxies import start_http_proxy

# The stake of paged rises to 18%, so its quorum needs validator 3.
SWAP_COMMAND = "swap --validators=3 --to=paged --operator-key=operators/3.key"


def swap_and_stop_smallest_validator(cluster):
    for validator, stake in zip(cluster.genesis["validators"], [620_000, 214_000, 110_000, 56_000], strict=True):
        validator["stake"] = stake
    cluster.write_genesis()
    cluster.start_network()
    result = cluster.try_command("swap --config=nodes/3/node.toml --to=paged --operator-key=operators/3.key")
    cluster.wait_for_blocks(0, 5)
    cluster.kill_processes(3)
    return result.stdout


def test_two_agreeing_implementations_finalize_nothing_until_the_swapped_validator_returns():
    with Cluster() as cluster:
        swap_and_stop_smallest_validator(cluster)
        wait_for_value(lambda: cluster.get_json(0, "/v1/halt").get("is_halted"))
        height = cluster.get_height(0)
        assert not cluster.poll_for_blocks(0, 1, 3)
        cluster.start_nodes(3)
        cluster.wait_for_height(height + 5, *cluster.indexes)


def test_report_names_a_swap_that_ends_the_halt():
    with Cluster() as cluster:
        assert "the halt margin is 5.5% now" in swap_and_stop_smallest_validator(cluster)
        pattern = r"operator-(\d) can end the halt with `qledger (.*?)`"
        match = wait_for_value(lambda: re.search(pattern, str(cluster.get_json(0, "/v1/halt").get("remedies"))))
        cluster.run_command(f"{match[2]} --operator-key=operators/{match[1]}.key", nodes=[0])
        cluster.wait_for_blocks(0, 5)


def test_swap_of_a_validator_with_a_wrong_clock_is_refused():
    with Cluster() as cluster:
        cluster.start_nodes(0, 1, 2)
        cluster.start_nodes(3, environment=build_fixed_clock_environment("+60s"))
        wait_for_value(lambda: "clock" in str(cluster.get_status(3, "problem")))
        cluster.wait_for_blocks(0, 3)
        for options in ([], ["--config=nodes/3/node.toml"]):
            result = cluster.try_command(SWAP_COMMAND, *options)
            assert result.returncode == 1
            assert "validators [3] would not vote after their swap" in result.stderr
        assert cluster.poll_for_blocks(0, 5, 25)


def test_swap_counts_a_validator_with_a_failed_executor_only_while_it_follows_the_chain():
    with Cluster() as cluster:
        wrap_tree_executor(cluster, "raise SystemExit(1)")
        cluster.start_nodes(*cluster.indexes)
        cluster.wait_for_height(15, *cluster.indexes)

        def has_effect(verdict):
            return verdict in cluster.try_command(SWAP_COMMAND, "--dry-run", "--allow-no-quorum").stdout

        wait_for_value(lambda: has_effect("Q2 holds"))
        cluster.signal_processes(signal.SIGSTOP, 3)
        cluster.wait_for_blocks(0, 15)
        assert has_effect("Q2 FAILS")
        cluster.signal_processes(signal.SIGCONT, 3)
        wait_for_value(lambda: has_effect("Q2 holds"))
        cluster.run_command(SWAP_COMMAND)
        cluster.wait_until_voting(3)
        cluster.wait_for_blocks(0, 5)


@pytest.mark.parametrize("has_operator_keys", [True, False])
def test_simultaneous_swaps_leave_a_quorum(has_operator_keys):
    with Cluster() as cluster:
        cluster.start_network()
        commands = [f"swap --validators={index} --to=flat --operator-key=operators/{index}.key" for index in (2, 3)]
        if not has_operator_keys:
            for index in (2, 3):
                options = f"--validator={index} --operator-key=operators/{index}.key --output={index}.json"
                cluster.run_command(f"swap sign --genesis=genesis.json --to=flat {options}")
            commands = [f"swap --declaration={index}.json" for index in (2, 3)]
        wait_for_value(lambda: all(cluster.try_command(command, "--dry-run").returncode == 0 for command in commands))
        declarations, are_both_checked = set(), threading.Event()

        def delay_declaration(path, body, forward):
            if body:
                declarations.add(body)
                if len(declarations) == len(commands):
                    are_both_checked.set()
                are_both_checked.wait(SETUP_TIMEOUT_S)
            return forward(0)

        url = start_http_proxy(cluster, delay_declaration)
        for process in [cluster.start_command(command, nodes=[url]) for command in commands]:
            finish_command(process)
        assert cluster.poll_for_blocks(0, 15, 15)


@pytest.mark.parametrize("former_name", ["tree", "sharded"])
def test_declaration_file_reverts_only_to_the_former_implementation(former_name):
    has_checked, has_changed = threading.Event(), threading.Event()

    def handle_request(path, _body, forward):
        if path.startswith("/v1/swaps"):
            has_checked.set()
            has_changed.wait(SETUP_TIMEOUT_S)
        return forward(0)

    with Cluster() as cluster:
        cluster.start_network()
        options = f"--validator=3 --from={former_name} --operator-key=operators/3.key --output=swap.json"
        cluster.run_command(f"swap sign --genesis=genesis.json --to=paged {options}")
        url = start_http_proxy(cluster, handle_request)
        command = cluster.start_command("swap --declaration=swap.json", nodes=[url])
        assert has_checked.wait(SETUP_TIMEOUT_S)
        cluster.record_change("membership propose parameters --min-implementations=4")
        has_changed.set()
        result = finish_command(command)
        if former_name == "sharded":
            assert (result.returncode, "holds no swap back" in result.stderr) == (3, True)
            assert cluster.get_status(3, "implementation") == "paged"
            cluster.run_command("swap --validators=3 --to=tree --operator-key=operators/3.key")
        else:
            assert (result.returncode, "it was reverted" in result.stderr) == (1, True)
        assert cluster.poll_for_blocks(0, 5, 60)
        assert cluster.get_status(3, "implementation") == "tree"


def test_swap_through_the_socket_is_reverted_after_a_simultaneous_swap():
    with Cluster() as cluster:
        cluster.start_network()
        os.mkfifo(cluster.directory / "key.fifo", 0o600)
        command = cluster.start_command("swap --config=nodes/3/node.toml --to=paged --operator-key=key.fifo")
        # The command opens the key after its check, and can read this pipe only once.
        with (cluster.directory / "key.fifo").open("wb") as pipe:
            cluster.run_command("swap --validators=0 --to=sharded --operator-key=operators/0.key")
            pipe.write(cluster.get_operator_key_path(3).read_bytes())
        result = finish_command(command)
        assert cluster.poll_for_blocks(0, 5, 60)
        assert (result.returncode, "it was reverted" in result.stderr) == (1, True)
        assert [cluster.get_status(index, "implementation") for index in (0, 3)] == ["sharded", "tree"]


def test_swap_through_the_api_is_reverted_after_a_simultaneous_change():
    has_checked, has_changed = threading.Event(), threading.Event()

    def handle_request(path, _body, forward):
        if path.startswith("/v1/swaps"):
            has_checked.set()
            has_changed.wait(SETUP_TIMEOUT_S)
        return forward(0)

    with Cluster() as cluster:
        cluster.start_network()
        command = cluster.start_command(SWAP_COMMAND, nodes=[start_http_proxy(cluster, handle_request)])
        assert has_checked.wait(SETUP_TIMEOUT_S)
        cluster.record_change("membership propose parameters --min-implementations=4")
        has_changed.set()
        result = finish_command(command)
        assert cluster.poll_for_blocks(0, 5, 60)
        assert (result.returncode, "it was reverted" in result.stderr) == (1, True)
        assert cluster.get_status(3, "implementation") == "tree"
