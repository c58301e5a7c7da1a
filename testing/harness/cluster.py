"""A network whose nodes a test configures, starts and stops individually.

Unlike a devnet's nodes, they are children of the test's process, so a signal cannot reach a reused process id.
"""

import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any, NamedTuple, Self

from devnet_process import find_program
from lag_refusals import is_lag_refusal, repeat_while_refused
from polling import SETUP_TIMEOUT_S, poll_until, wait_for_value
from ports import iterate_free_ports
from regression import RegressionError

DEFAULT_SETTINGS: dict[str, object] = {
    "version": 1,
    "genesis_path": "../../genesis.json",
    "genesis_checkpoint_path": "../../genesis.checkpoint",
    "key_path": "validator.key",
    "data_dir": "data",
    "network.observers_file": "observers.txt",
    **{f"threads.{pool}": 2 for pool in ("io", "verification", "sync", "executor")},
}
# An earlier program refuses these keys. The default delay would add a minute to each restart of the chain (F13).
CURRENT_PROGRAM_SETTINGS: dict[str, object] = {"replica.restart_delay_ms": 0}

open_clusters: list["Cluster"] = []


class Response(NamedTuple):
    status: int
    body: bytes


def send_request(url: str, path: str, body: bytes | None = None, headers: Mapping[str, str] = {}) -> Response:
    """Send a POST if there is a `body`, and else a GET. A transport error gives status 0."""
    try:
        with closing(http.client.HTTPConnection(url.removeprefix("http://"), timeout=70)) as connection:
            connection.request("POST" if body else "GET", path, body or None, headers)
            response = connection.getresponse()
            return Response(response.status, response.read())
    except (OSError, http.client.HTTPException):
        return Response(0, b"")


def wait_for_answer(send_request: Callable[[], Response]) -> Response:
    """Return the first response that is no refusal of a node that is behind."""
    return repeat_while_refused(send_request, lambda response: is_lag_refusal(*response))


def finish_command(process: subprocess.Popen[str]) -> subprocess.CompletedProcess[str]:
    stdout, stderr = process.communicate(timeout=SETUP_TIMEOUT_S)
    print(f"{process.args!r} exited with {process.returncode}: {(stdout + stderr)[-1500:]}")
    return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)


class Cluster:
    """A context manager. Commands run in `directory`, which has the layout of `qledger devnet generate`.

    With four validators, nodes 0 to 3 run flat, sharded, paged and tree, with 62%, 20%, 11% and 7% of the stake.
    """

    def __init__(
        self,
        *generate_options: str,
        validator_count: int = 4,
        account_count: int = 1000,
        interval_ms: int = 200,
        program: Path | None = None,
    ) -> None:
        self.program = program or find_program("qledger")
        self.indexes = range(validator_count)
        self.processes: dict[int | str, subprocess.Popen[bytes]] = {}
        self.resources = ExitStack()
        self._ports = iterate_free_ports(self.resources)
        self.mesh_addresses: dict[int, str] = defaultdict(self.reserve_address)
        self.api_addresses: dict[int, str] = defaultdict(self.reserve_address)
        settings = DEFAULT_SETTINGS | ({} if program else CURRENT_PROGRAM_SETTINGS)
        self._settings: dict[int, dict[str, object]] = defaultdict(settings.copy)
        self._generate_options = [f"--validators={validator_count}", f"--accounts={account_count}"]
        self._generate_options += [f"--block-interval-ms={interval_ms}", *generate_options]

    def __enter__(self) -> Self:
        # pytest's tmp_path outlives the test, and can be too long for the admin socket.
        self.directory, self._are_files_kept = Path(tempfile.mkdtemp()), False
        self.resources.callback(self._remove_files)
        self.run_command("devnet generate --hosts=127.0.0.1 --dir", self.directory, *self._generate_options)
        self.genesis = json.loads((self.directory / "genesis.json").read_text())
        for index in self.indexes:
            self.genesis["validators"][index]["address"] = self.mesh_addresses[index]
        self.write_genesis()
        self.configure_nodes({})
        open_clusters.append(self)
        self.resources.callback(open_clusters.remove, self)
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        with self.resources:
            self.kill_processes(*self.processes)
            if error_type not in (None, RegressionError):
                print(self.keep_files())

    def _remove_files(self) -> None:
        if not self._are_files_kept:
            shutil.rmtree(self.directory, ignore_errors=True)

    def keep_files(self) -> str:
        """Keep `directory` after the test. Return its path and the end of each log."""
        self._are_files_kept = True
        lines = [f"The cluster's files are in {self.directory}"]
        for path in sorted(self.directory.glob("*.log")):
            lines += [path.name, *(f"  {line}" for line in self.read_log(path.stem).splitlines()[-20:])]
        return "\n".join(lines)

    def reserve_address(self) -> str:
        return f"127.0.0.1:{next(self._ports)}"

    # Files

    def write_genesis(self) -> None:
        (self.directory / "genesis.json").write_text(json.dumps(self.genesis))

    def get_node_directory(self, index: int) -> Path:
        return self.directory / f"nodes/{index}"

    def get_data_directory(self, index: int) -> Path:
        return self.get_node_directory(index) / "data"

    def copy_data_directory(self, index: int, target: Path) -> None:
        shutil.copytree(self.get_data_directory(index), target, ignore=shutil.ignore_patterns("admin.sock"))

    def get_first_local_height(self, index: int) -> int:
        """The start of the lowest block segment, sealed or open. It is 0 while the node has no sealed segment."""
        paths = [path for path in self.get_data_directory(index).glob("blocks/*") if path.suffix in (".log", ".open")]
        return min(int(path.stem) for path in paths) if any(path.suffix == ".log" for path in paths) else 0

    def get_operator_key_path(self, index: int) -> Path:
        names = [validator["operator"] for validator in self.genesis["validators"]]
        return self.directory / f"operators/{list(dict.fromkeys(names)).index(names[index])}.key"

    def read_log(self, name: int | str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def configure_nodes(self, settings: Mapping[str, object], *indexes: int) -> None:
        """Set dotted keys of node.toml, by default for every validator. The value None removes a key."""
        for index in indexes or self.indexes:
            self._settings[index] |= {
                "network.listen_address": self.mesh_addresses[index],
                "api.listen_address": self.api_addresses[index],
                **settings,
            }
            directory, items = self.get_node_directory(index), self._settings[index].items()
            directory.mkdir(exist_ok=True)
            (directory / "observers.txt").touch()
            lines = (f"{key} = {json.dumps(value, default=str)}\n" for key, value in items if value is not None)
            (directory / "node.toml").write_text("".join(lines))

    def configure_program(self, index: int, name: str, path: object, *arguments: object) -> None:
        """Name the program of the implementation `name` in node.toml. The path None selects the built-in one."""
        values = {"path": path, "arguments": list(arguments) or None}
        self.configure_nodes({f"executors.{name}.{key}": value for key, value in values.items()}, index)

    def replace_program(self, index: int, name: str, path: object, *arguments: object) -> None:
        """Like `configure_program`, and reload the running node."""
        self.configure_program(index, name, path, *arguments)
        self.run_command(f"node reload --config=nodes/{index}/node.toml")

    # Processes

    def build_environment(self, nodes: Iterable[int | str] = (0, 1), machine: str = "a") -> dict[str, str]:
        """`nodes` are the indexes or URLs that a client lists. Each `machine` has its own client state."""
        environment = {name: value for name, value in os.environ.items() if not name.startswith("QLEDGER_")}
        if urls := ",".join(map(self.get_url, nodes)):
            environment["QLEDGER_NODES"] = urls
        return environment | {
            "PYTHONPATH": os.pathsep.join(sys.path),
            "QLEDGER_GENESIS": str(self.directory / "genesis.json"),
            "XDG_STATE_HOME": str(self.directory / f"state-{machine}"),
        }

    def start_process(self, name: int | str, *command: object, environment: Mapping[str, str] = {}) -> None:
        assert name not in self.processes, f"process {name} has not been stopped"
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)),
                cwd=self.directory,
                env={**self.build_environment(), **environment},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def start_nodes(self, *indexes: int, environment: Mapping[str, str] = {}) -> None:
        for index in indexes:
            config_path = self.get_node_directory(index) / "node.toml"
            self.start_process(index, self.program, "node", "run", "--config", config_path, environment=environment)

    def start_network(self) -> None:
        self.start_nodes(*self.indexes)
        self.wait_until_voting(*self.indexes)

    def signal_processes(self, signal_number: int, *names: int | str) -> None:
        for name in names:
            self.processes[name].send_signal(signal_number)

    def stop_processes(self, *names: int | str, signal_number: int = signal.SIGTERM) -> None:
        self.signal_processes(signal_number, *names)
        for name in names:
            self.processes[name].wait(SETUP_TIMEOUT_S)
            del self.processes[name]

    def kill_processes(self, *names: int | str) -> None:
        self.stop_processes(*names, signal_number=signal.SIGKILL)

    def restart_node(self, index: int, settings: Mapping[str, object] = {}) -> None:
        self.stop_processes(index)
        self.configure_nodes(settings, index)
        self.start_nodes(index)

    # Commands

    def start_command(
        self,
        command_line: str,
        *arguments: object,
        nodes: Iterable[int | str] = (0, 1),
        machine: str = "a",
        program: Path | None = None,
    ) -> subprocess.Popen[str]:
        """Start `qledger` with the words of `command_line`, followed by `arguments`, which are not split."""
        process = subprocess.Popen(
            [str(program or self.program), *command_line.split(), *map(str, arguments)],
            cwd=self.directory,
            env=self.build_environment(nodes, machine),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        self.resources.enter_context(process)
        self.resources.callback(process.kill)
        return process

    def try_command(self, command_line: str, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        return finish_command(self.start_command(command_line, *arguments, **options))

    def run_command(self, command_line: str, *arguments: object, expected_status: int = 0, **options: Any) -> str:
        result = self.try_command(command_line, *arguments, **options)
        if result.returncode != expected_status:
            raise RuntimeError(f"expected exit status {expected_status}, got {result}")
        return result.stdout.strip()

    def start_load(self, options: str, nodes: Iterable[int] = (0,)) -> None:
        urls = ",".join(map(self.get_url, nodes))
        self.start_process("bench", self.program, "bench", f"--node={urls}", *options.split())

    def submit_change(
        self, proposal: str, approvers: Sequence[int] = (0, 1), timeout_s: int = 60
    ) -> subprocess.CompletedProcess[str]:
        """Propose, approve and submit a change. Return the result of the first failed command, or of the last one."""
        path = f"change-{uuid.uuid4()}.json"
        commands = [[f"{proposal} --output={path}"]]
        for index in approvers:
            commands.append([f"membership approve {path} --operator-key", str(self.get_operator_key_path(index))])
        commands.append([f"membership submit {path} --config=nodes/{approvers[0]}/node.toml --timeout={timeout_s}"])
        for command in commands:
            if (result := self.try_command(*command, nodes=approvers[:1])).returncode != 0:
                break
        return result

    def record_change(self, proposal: str, approvers: Sequence[int] = (0, 1)) -> None:
        """Repeat `submit_change`, until the change is in effect."""
        wait_for_value(lambda: self.submit_change(proposal, approvers).returncode == 0)

    def permit_rejoin(self, index: int) -> subprocess.CompletedProcess[str]:
        command_line = f"node rejoin --config=nodes/{index}/node.toml --operator-key"
        return self.try_command(command_line, self.get_operator_key_path(index))

    # API

    def get_url(self, node: int | str) -> str:
        return node if isinstance(node, str) else f"http://{self.api_addresses[node]}"

    def send_request(self, index: int, path: str, body: bytes | None = None) -> Response:
        return send_request(self.get_url(index), path, body)

    def wait_for_answer(self, index: int, path: str, body: bytes | None = None) -> Response:
        """Use this instead of `send_request` to assert on the answer of a healthy node."""
        return wait_for_answer(lambda: self.send_request(index, path, body))

    def get_json(self, index: int, path: str) -> Any:
        """Return an empty dictionary unless the status is 200."""
        status, body = self.send_request(index, path)
        return json.loads(body) if status == 200 else {}

    def wait_for_json(self, index: int, path: str) -> Any:
        return wait_for_value(lambda: self.get_json(index, path))

    def get_status(self, index: int, field: str) -> Any:
        return self.get_json(index, "/v1/status").get(field)

    def get_height(self, index: int = 0) -> int:
        return self.get_status(index, "height") or 0

    def get_balance(self, account: int) -> int:
        return int(self.wait_for_json(0, f"/v1/accounts/{account}")["balance"])

    def get_metric(self, index: int, name: str) -> int:
        """Return -1 if the node does not answer, or lacks the metric."""
        text = self.send_request(index, "/metrics").body.decode()
        match = re.search(rf"^qledger_{name} (\S+)", text, re.MULTILINE)
        return int(float(match[1])) if match else -1

    def is_ready(self, index: int) -> bool:
        return self.send_request(index, "/health/ready").status == 200

    def is_voting(self, index: int) -> bool:
        status = self.get_json(index, "/v1/status")
        return bool(status.get("is_voting") and status["state"] == "live" and status["height"]) and self.is_ready(index)

    def wait_until_voting(self, *indexes: int) -> None:
        def list_exited() -> list[int]:
            return [index for index in indexes if self.processes[index].poll() is not None]

        wait_for_value(lambda: list_exited() or all(map(self.is_voting, indexes)))
        if list_exited():
            raise RuntimeError(f"nodes {list_exited()} have exited")

    def wait_for_height(self, height: int, *indexes: int, timeout_s: float = SETUP_TIMEOUT_S) -> None:
        wait_for_value(lambda: all(self.get_height(index) >= height for index in indexes), timeout_s)

    def poll_for_blocks(self, index: int, block_count: int, timeout_s: float) -> bool:
        """Whether node `index` gets `block_count` blocks above the current height of every running node."""
        height = max(self.get_height(name) for name in self.processes if isinstance(name, int)) + block_count
        return poll_until(lambda: self.get_height(index) >= height, timeout_s)

    def wait_for_blocks(self, index: int, block_count: int) -> None:
        if not self.poll_for_blocks(index, block_count, SETUP_TIMEOUT_S):
            raise TimeoutError(f"node {index} got no {block_count} blocks in {SETUP_TIMEOUT_S} s")

    def wait_for_pruning(self, height: int, *indexes: int) -> None:
        wait_for_value(lambda: all(self.get_first_local_height(index) > height for index in indexes))
