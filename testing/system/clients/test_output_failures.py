"""An unwritable output gives exit status 4, and a blocked one must not disable SIGTERM."""

import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster
from cluster_payments import BATCH_CREATED_AT
from polling import poll_until, wait_for_value
from regression import check_regression


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with Cluster() as cluster:
        cluster.start_network()
        cluster.record_change("membership propose member bank --account=10")
        yield cluster


@pytest.mark.bug(1145)
@pytest.mark.parametrize("command_line", ["statement 1", "cutoff balances 1"])
@pytest.mark.parametrize("is_closed_pipe", [False, True])
def test_export_has_the_status_of_a_failed_write(cluster: Cluster, command_line: str, is_closed_pipe: bool) -> None:
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "w") as pipe, open("/dev/full", "w") as full_device:
        command, output = [str(cluster.program), *command_line.split()], pipe if is_closed_pipe else full_device
        result = subprocess.run(command, env=cluster.build_environment(), stdout=output)
    with check_regression():
        assert result.returncode == (0 if is_closed_pipe else 4)


@pytest.mark.bug(1145)
@pytest.mark.parametrize(
    "command_line",
    [
        "transfer --from=1 --to=7 --amount=1 --receipt",
        f"pay a.csv --from=1 --total=1 --batch-id=a --created-at={BATCH_CREATED_AT} --result",
    ],
    ids=["transfer", "pay"],
)
def test_sigterm_ends_the_wait_for_a_fifo_reader(cluster: Cluster, tmp_path: Path, command_line: str) -> None:
    (cluster.directory / "a.csv").write_text("id,to,amount\na,7,1\n")
    initial_balance, output_path = cluster.get_balance(7), tmp_path / "output"
    os.mkfifo(output_path)
    process = cluster.start_command(command_line, output_path)
    wait_for_value(lambda: cluster.get_balance(7) > initial_balance)
    cluster.wait_for_blocks(0, 10)
    process.send_signal(signal.SIGINT)
    process.send_signal(signal.SIGTERM)
    with check_regression():
        assert poll_until(lambda: process.poll() is not None, 10)
    # `pay` has reported no outcome without its result file.
    assert process.returncode == (3 if command_line.startswith("pay") else 4)
