"""Input that cannot work must be refused, and a signal or a directory's mode must not stop a node."""

import os
import signal
from pathlib import Path

import pytest

from cluster import Cluster, send_request
from cluster_operations import configure_remote_signer
from polling import wait_for_value

TOKEN = "t" * 32


@pytest.mark.bug(850)
@pytest.mark.parametrize("address", ["::1", "host:0", "http://host:7300", "host :7300"])
def test_address_that_no_peer_can_dial_is_refused(address):
    with Cluster() as cluster:
        command = "genesis entry --network-name=n --name=v --operator=o --operator-key=operators/0.key --stake=1"
        command += " --validator-key=nodes/0/validator.key --implementation=flat"
        assert "host:port" in cluster.try_command(command, "--output=a.json", f"--address={address}").stderr
        cluster.run_command(command, "--output=b.json", "--address=[::1]:7300")


@pytest.mark.bug(850)
def test_data_dir_that_is_not_utf_8_is_refused():
    with Cluster() as cluster:
        directory = cluster.get_node_directory(0).rename(cluster.directory / os.fsdecode(b"nodes/\xff"))
        assert "expected UTF-8" in cluster.try_command("node check --config", directory / "node.toml").stderr


@pytest.mark.bug(850)
def test_signer_is_private_and_handles_sigterm():
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), 0))
        wait_for_value(lambda: "Signing with key" in cluster.read_log("signer"))
        process = cluster.processes["signer"]
        cluster.stop_processes("signer")
        assert (process.returncode, (cluster.directory / "signer-data").stat().st_mode & 0o777) == (0, 0o700)


@pytest.mark.bug(850)
def test_sighup_during_the_start_does_not_kill_the_node():
    with Cluster() as cluster:
        # The node blocks on this file after it has installed its first handlers, and before it starts the API.
        fifo_path = cluster.get_node_directory(0) / "genesis.fifo"
        os.mkfifo(fifo_path)
        cluster.configure_nodes({"genesis_path": fifo_path}, 0)
        cluster.start_nodes(0)
        with fifo_path.open("w"):
            status = Path(f"/proc/{cluster.processes[0].pid}/status").read_text()
        caught_signals = int(status.partition("SigCgt:")[2].split()[0], 16)
        assert caught_signals >> (signal.SIGHUP - 1) & 1


@pytest.mark.bug(850)
def test_encoded_integer_is_limited_and_monitoring_gets_no_supply():
    with Cluster() as cluster:
        (cluster.directory / "tokens").write_text(f"prometheus {TOKEN} monitoring\n")
        (cluster.directory / "tokens").chmod(0o600)
        cluster.configure_nodes({"api.tokens_file": cluster.directory / "tokens"}, 3)
        cluster.start_nodes(*cluster.indexes)
        cluster.wait_until_voting(0, 1, 2)
        wait_for_value(lambda: cluster.is_ready(3))
        headers = {"Authorization": f"Bearer {TOKEN}"}
        bodies = [send_request(cluster.get_url(3), "/v1/status", headers=headers).body for _ in range(10)]
        status = cluster.send_request(0, "/v1/accounts/1/statement?after_entry=%318446744073709551615").status
        assert (status, all(b'"supply":null' in body for body in bodies)) == (400, True)
