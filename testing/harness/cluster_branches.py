"""Balance reads in separate processes, and two running branches of one genesis."""

import json
import re
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import Any

from cluster import Cluster
from cluster_operations import override_address
from proxies import start_http_proxy

OUTAGE_MESSAGE = "the node's archive is unavailable or damaged; retry later, or ask another node"
OUTAGE_RESPONSE = 503, json.dumps({"error": {"code": "overloaded", "message": OUTAGE_MESSAGE}}).encode()
PRUNED_RESPONSE = 410, b'{"error": {"code": "history_unavailable", "message": "the block is pruned"}}'
# Only the short branch has a transfer of 777 to account 2.
LONG_BRANCH_NODE, SHORT_BRANCH_NODE = 0, 4
LONG_BRANCH_BALANCE, SHORT_BRANCH_BALANCE = 1_000_000_000, 1_000_000_777
SDK_PROGRAM = """
import os, sys, qledger
client = qledger.Client(
    qledger.read_genesis(os.environ["QLEDGER_GENESIS"]), os.environ["QLEDGER_NODES"].split(","),
    state_directory=os.environ["XDG_STATE_HOME"] + "/qledger", timeout_s=float(sys.argv[1]),
    trusted_header=sys.argv[2] or None)
print("balance", client.get_account(2).balance, flush=True)
for _ in sys.stdin:
    print("balance", client.get_account(2).balance, flush=True)
"""


def start_read(
    cluster: Cluster,
    client_kind: str,
    nodes: Iterable[int | str],
    machine: str,
    trusted_header: str = "",
    timeout_s: float = 10,
) -> subprocess.Popen[str]:
    """The SDK reads again for each input line."""
    environment = cluster.build_environment(nodes, machine)
    if client_kind == "command":
        command = [str(cluster.program), "balance", "2", f"--timeout={timeout_s}"]
        command += [f"--trusted-header={trusted_header}"] if trusted_header else []
    else:
        command = [sys.executable, "-c", SDK_PROGRAM, str(timeout_s), trusted_header]
    return subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def parse_balance(output: str) -> int | None:
    match = re.search(r"balance (\d+)", output)
    return int(match[1]) if match else None


def read_balance(*arguments: Any, **options: Any) -> int | None:
    """Return the balance of account 2, or None if the read fails."""
    return parse_balance(start_read(*arguments, **options).communicate()[0])


def start_refusing_proxy(cluster: Cluster, index: int, max_height: int, response: tuple[int, bytes]) -> str:
    """Answer the request for each block up to `max_height` with `response`."""

    def handle_request(path: str, _body: bytes, forward: Callable[[int], tuple[int, bytes]]) -> tuple[int, bytes]:
        height = path.removeprefix("/v1/blocks/").partition("?")[0]
        return response if height.isdigit() and int(height) <= max_height else forward(index)

    return start_http_proxy(cluster, handle_request)


@contextmanager
def run_two_branches() -> Iterator[tuple[Cluster, str]]:
    """Nodes 0 to 3 and their copies 4 to 7 are not connected. Yield the cluster, and a header of the short branch."""
    with Cluster() as cluster:
        for index in range(4):
            shutil.copytree(cluster.get_node_directory(index), cluster.get_node_directory(index + 4))
            for peer in set(range(4)) - {index}:
                override_address(cluster, index + 4, peer, cluster.mesh_addresses[peer + 4])
        cluster.start_network()
        cluster.wait_for_height(110, LONG_BRANCH_NODE)
        cluster.start_nodes(4, 5, 6, 7)
        cluster.wait_until_voting(4, 5, 6, 7)
        cluster.run_command("transfer --from=1 --to=2 --amount=777", nodes=[SHORT_BRANCH_NODE], machine="setup")
        yield cluster, cluster.run_command("header", nodes=[SHORT_BRANCH_NODE], machine="setup")
