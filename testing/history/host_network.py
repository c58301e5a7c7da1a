"""Generates a network for a power-loss test on separate machines, and runs one machine's processes."""

import argparse
import fcntl
import json
import re
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

VALIDATOR_COUNT = 8
# A state above 64 MiB is stored in parts.
ACCOUNT_COUNT = 1_500_000
PRUNING_VALIDATORS = (2, 5, 6, 7)
RETAIN_HEIGHTS = 256
# By validator. One remote signer loses power with its node, and one without it.
SIGNER_HOSTS = {1: 1, 4: 0}
SIGNER_BASE_PORT = 7400
# The shortest checkpoint interval and small segments make a power loss likely to interrupt a checkpoint or a deletion.
STORAGE_SETTINGS = ("storage.checkpoint_interval=1", "storage.batch_segment_bytes=1048576")
CANARY_INTERVAL_S = 0.1


def run_qledger(*arguments: object) -> str:
    return subprocess.run(["qledger", *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


def parse_public_key(output: str) -> str:
    (key,) = re.findall(r"\b[0-9a-f]{64}\b", output)
    return str(key)


def generate_network(network: Path, hosts: list[str], block_interval_ms: int) -> None:
    run_qledger(
        *("devnet", "generate", "--dir", network, "--hosts", ",".join(hosts), "--validators", VALIDATOR_COUNT),
        *("--accounts", ACCOUNT_COUNT, "--block-interval-ms", block_interval_ms, "--max-lifetime-ms", 20_000),
        *("--cores-per-node", 2, *(f"--set={setting}" for setting in STORAGE_SETTINGS)),
    )
    # Each machine generates it again.
    (network / "genesis.checkpoint").unlink()
    for index in range(VALIDATOR_COUNT):
        directory = network / "nodes" / str(index)
        config = (directory / "node.toml").read_text()
        if index in PRUNING_VALIDATORS:
            config = config.replace("[storage]\n", f"[storage]\nretain_heights = {RETAIN_HEIGHTS}\n")
        else:
            config = config.replace("archive = false", "archive = true")
        if index in SIGNER_HOSTS:
            run_qledger("key", "generate", directory / "client.key")
            validator_key = parse_public_key(run_qledger("key", "show", directory / "validator.key"))
            address = f"{hosts[SIGNER_HOSTS[index] % len(hosts)]}:{SIGNER_BASE_PORT + index}"
            config = config.replace('key_path = "validator.key"\n', "")
            config += f'\n[signer]\naddress = "{address}"\nvalidator_key = "{validator_key}"\n'
            config += 'client_key_path = "client.key"\n'
        (directory / "node.toml").write_text(config)


class Host:
    """`data_directory` is on the disk under test. `log_directory` must survive a power loss."""

    def __init__(self, network: Path, index: int, data_directory: Path, log_directory: Path) -> None:
        self._source, self._index, self._data, self._logs = network, index, data_directory.resolve(), log_directory
        self._network = self._data / "network"

    def _log_event(self, name: str, **fields: object) -> None:
        event = {"event": name, "node": self._index, "time_ms": time.time_ns() // 1_000_000, **fields}
        with (self._logs / f"events-{self._index}.jsonl").open("a") as log:
            log.write(json.dumps(event) + "\n")

    def _install_network(self) -> None:
        shutil.copytree(self._source, self._network, dirs_exist_ok=True)
        run_qledger("devnet", "checkpoint", "--accounts", ACCOUNT_COUNT, self._network / "genesis.checkpoint")
        subprocess.run(["sync", "--file-system", self._network], check=True)

    def _write_canaries(self) -> None:
        """Appends to a file on each disk without a sync. Their contents differ only if a power loss dropped writes."""
        paths = [directory / f"canary-{self._index}" for directory in (self._logs, self._data)]
        if all(path.exists() for path in paths):
            # A file can keep its size, and have zeros instead of the dropped bytes.
            written_count, kept_count = (path.read_bytes().count(b".") for path in paths)
            self._log_event("canary", written_bytes=written_count, kept_bytes=kept_count)
        canaries = [path.open("wb", buffering=0) for path in paths]
        while True:
            for canary in canaries:
                canary.write(b".")
            time.sleep(CANARY_INTERVAL_S)

    def _run_process(self, name: str, arguments: list[object]) -> None:
        with (self._logs / f"{name}.log").open("ab") as log:
            status = subprocess.run(["qledger", *map(str, arguments)], stdout=log, stderr=log).returncode
        self._log_event("exit", process=name, status=status)

    def _build_signer_arguments(self, validator: int) -> list[object]:
        directory = self._network / "nodes" / str(validator)
        client_key = parse_public_key(run_qledger("key", "show", directory / "client.key"))
        return [
            *("signer", "--genesis", self._network / "genesis.json", "--key", directory / "validator.key"),
            *("--data-dir", directory / "signer-data", "--client-key", client_key),
            *("--listen-address", f"0.0.0.0:{SIGNER_BASE_PORT + validator}"),
        ]

    def run_processes(self) -> None:
        """Returns at once if they are running. Otherwise it returns when all have exited."""
        self._logs.mkdir(parents=True, exist_ok=True)
        lock = (self._logs / f"lock-{self._index}").open("w")
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return
        if not self._network.exists():
            self._install_network()
            self._log_event("lose_disk")
        if self._index in PRUNING_VALIDATORS:
            self._log_event("prune")
        config_path = self._network / "nodes" / str(self._index) / "node.toml"
        commands: dict[str, list[object]] = {f"node-{self._index}": ["node", "run", "--config", config_path]}
        for validator, host in SIGNER_HOSTS.items():
            if host == self._index:
                commands[f"signer-{validator}"] = self._build_signer_arguments(validator)
        threading.Thread(target=self._write_canaries, daemon=True).start()
        self._log_event("start")
        threads = [threading.Thread(target=self._run_process, args=command) for command in commands.items()]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()


def run_command() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="`qledger` must be on the PATH.")
    commands = parser.add_subparsers(dest="command", required=True)
    generate = commands.add_parser("generate", help="write the network's directory, to be copied to every machine")
    generate.add_argument("network", type=Path)
    generate.add_argument("--hosts", required=True, help=f"up to {VALIDATOR_COUNT} host names, separated by commas")
    generate.add_argument("--block-interval-ms", type=int, default=200)
    run = commands.add_parser("run", help="run one validator and its host's signers; repeat it after a power loss")
    run.add_argument("network", type=Path)
    run.add_argument("--index", type=int, required=True, choices=range(VALIDATOR_COUNT))
    run.add_argument("--data-directory", type=Path, required=True, help="on the disk that loses unsynced writes")
    run.add_argument("--log-directory", type=Path, required=True, help="on a disk that keeps them")
    arguments = parser.parse_args()
    if arguments.command == "generate":
        generate_network(arguments.network, arguments.hosts.split(","), arguments.block_interval_ms)
    else:
        Host(arguments.network, arguments.index, arguments.data_directory, arguments.log_directory).run_processes()
    return 0


if __name__ == "__main__":
    sys.exit(run_command())
