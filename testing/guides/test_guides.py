"""Runs the `sh` blocks of the guides against `target/release/qledger`, and checks the `text` block after each.

In a `text` block, each line must occur in the output, in order, and `...` matches any characters of one line.
`console` blocks need root or a real network, and are not run.
"""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from devnet_process import REPOSITORY, find_program

FAULTY_EXECUTOR = Path(__file__).resolve().with_name("faulty_executor.py")
BLOCK_PATTERN = re.compile(r"^```sh\n(.*?)^```\n(?:```text\n(.*?)^```\n)?", re.MULTILINE | re.DOTALL)
BLOCK_SEPARATOR = "--- end of block ---"
TIMEOUT_SECONDS = 180

START_DEVNET = """
qledger devnet --dir devnet --accounts 100 --block-interval-ms 200 {options} > devnet.log 2>&1 &
until [ -f devnet/devnet.json ]; do sleep 0.2; done
export QLEDGER_DEVNET=devnet
CONFIG=devnet/nodes/{node_index}/node.toml OPERATOR_KEY=devnet/operators/{node_index}.key
"""
START_TLS_NETWORK = """
qledger devnet generate --dir devnet --hosts 127.0.1.11,127.0.1.12,127.0.1.13,127.0.1.14 --accounts 100 \\
    --block-interval-ms 200 {options} > /dev/null
export QLEDGER_GENESIS=devnet/genesis.json QLEDGER_CA_CERTIFICATE=devnet/api.crt
export QLEDGER_TOKEN=$(awk '{{print $2}}' devnet/api.tokens) QLEDGER_NODES=https://127.0.1.14:7301
CONFIG=devnet/nodes/0/node.toml OPERATOR_KEY=devnet/operators/0.key
echo "prometheus monitoring$QLEDGER_TOKEN monitoring" >> devnet/api.tokens
start_nodes() {{
    for index in 0 1 2 3; do qledger node run --config devnet/nodes/$index/node.toml > node$index.log 2>&1 & done
    qledger transfer --from 1 --to 2 --amount 1 --timeout 90
}}
"""
EXPECT_FIRST_DIFFERENCE = """
until qledger status --node https://127.0.1.11:7301 | grep -E 'transaction: [0-9a-f]+. First differing account: 5\\.'
do sleep 0.2; done
qledger status --node https://127.0.1.11:7301 --token "monitoring$QLEDGER_TOKEN" --json > monitoring.json
grep '"first_difference": *null' monitoring.json
grep 'First differing' monitoring.json && exit 1
until qledger status | grep -A1 'operator-0 (' | grep 'qledger swap --from flat .*--operator-key'; do sleep 0.2; done
"""
EXPECT_REFUSED_RETURN = """
qledger swap --validators 0 --to flat --operator-key "$OPERATOR_KEY" 2> refusal.log && exit 1
grep 'a certificate has contradicted flat' refusal.log
qledger swap --config "$CONFIG" --to flat --operator-key "$OPERATOR_KEY" 2> refusal.log && exit 1
grep 'a certificate has contradicted flat' refusal.log
"""
SEND_DURING_HALT = """
qledger transfer --from 5 --to 6 --amount 666 --timeout 3 && exit 1
test $? = 3
"""
EXPECT_ONE_SETTLEMENT = """
qledger transfer --resend "$XDG_STATE_HOME"/qledger/*/transfer-*.json
qledger balance 6 | grep 'balance 1000000666,'
"""
EXPECT_STANDING_SWAP = """
qledger transfer --from 5 --to 6 --amount 666 --timeout 90
qledger balance 6 | grep 'balance 1000000666,'
qledger swap --from flat --operator-key "$OPERATOR_KEY"
qledger transfer --from 5 --to 7 --amount 666 --timeout 90
"""
FETCH_METRICS = """
python3 -c 'import http.client, json
url = json.load(open("devnet/devnet.json"))["nodes"][0]["api"]
connection = http.client.HTTPConnection(url.removeprefix("http://"))
connection.request("GET", "/metrics")
print(connection.getresponse().read().decode())'
"""
LOSE_SIGNING_RECORDS = """
qledger transfer --from 5 --to 6 --amount 1
kill -9 $(python3 -c 'import json; print(*(node["pid"] for node in json.load(open("devnet/devnet.json"))["nodes"]))')
until [ "$(grep -c exited devnet.log)" -ge 4 ]; do sleep 0.2; done
for index in 0 1 2 3; do
    rm devnet/nodes/$index/data/signing
    qledger node run --config devnet/nodes/$index/node.toml > node-$index.log 2>&1 &
done
until [ "$(grep -l 'restart manifest' node-?.log | wc -l)" = 4 ]; do sleep 0.2; done
"""
LOSE_NODE_AND_DISK = """
python3 -c 'import json; print(*(node["pid"] for node in json.load(open("devnet/devnet.json"))["nodes"][2:]))' > pids
kill -9 $(cat pids)
until [ "$(grep -c exited devnet.log)" = 2 ]; do sleep 0.2; done
rm -r devnet/nodes/2/data
qledger node run --config "$CONFIG" > node.log 2>&1 &
sleep 2
"""


def read_guide(name: str) -> str:
    (path,) = (REPOSITORY / "docs").rglob(name)
    return path.read_text()


def read_runbook_section(title: str) -> str:
    return read_guide("halt-runbook.md").split(f"\n## {title}\n")[1].split("\n## ")[0]


def run_script(script: str, directory: Path) -> str:
    """Returns the standard output, after stopping every process that `script` started."""
    binary_directory = find_program("qledger").resolve().parent
    environment = {name: value for name, value in os.environ.items() if not name.startswith("QLEDGER_")}
    environment |= {"PATH": f"{binary_directory}:{os.environ['PATH']}", "TMPDIR": str(directory)}
    # Concurrent test runs get distinct loopback addresses.
    script = script.replace("127.0.1.", f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}.")
    script = "set -euxo pipefail\ntrap 'kill $(jobs -p) || true; wait' EXIT\n" + script
    output_path = directory / "script.out"
    with output_path.open("w") as output:
        process = subprocess.Popen(
            ["bash", "-c", script], cwd=directory, env=environment, stdout=output, start_new_session=True
        )
    try:
        exit_status = process.wait(TIMEOUT_SECONDS)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    assert exit_status == 0, output_path.read_text()
    return output_path.read_text()


def check_blocks(markdown: str, directory: Path, setup: str = "", final_check: str = "") -> None:
    blocks: list[tuple[str, str]] = BLOCK_PATTERN.findall(markdown)
    assert blocks, "the text has no sh block"
    commands = "".join(f"{command}echo '{BLOCK_SEPARATOR}'\n" for command, _ in blocks)
    outputs = run_script(setup + commands + final_check, directory).split(BLOCK_SEPARATOR)
    for (command, expected), output in zip(blocks, outputs[:-1], strict=True):
        lines = iter(output.splitlines())
        for expected_line in expected.splitlines():
            pattern = ".*".join(map(re.escape, expected_line.split("...")))
            assert any(re.fullmatch(pattern, line) for line in lines), f"{command}lacks {expected_line!r}:\n{output}"


@pytest.mark.parametrize(
    "name", ["member-guide.md", "banking.md", "operator-guide.md", "auditor-guide.md", "gateway.md"]
)
def test_guide(name: str, tmp_path: Path) -> None:
    check_blocks(read_guide(name), tmp_path)


def test_runbook_ends_a_dispute(tmp_path: Path) -> None:
    setup = START_DEVNET.format(options=f"--executor 'flat={FAULTY_EXECUTOR}'", node_index=0) + SEND_DURING_HALT
    setup += f"{FETCH_METRICS.rstrip()} | grep -x 'qledger_disputed 1.0'\n"
    markdown = read_runbook_section("Find the cause") + read_runbook_section("Executors disagree")
    check_blocks(markdown, tmp_path, setup, EXPECT_ONE_SETTLEMENT)


def test_runbook_ends_a_dispute_through_another_node_with_tls_and_tokens(tmp_path: Path) -> None:
    setup = START_TLS_NETWORK.format(options=f"--executor 'flat={FAULTY_EXECUTOR}'") + "start_nodes\n"
    setup += SEND_DURING_HALT + EXPECT_FIRST_DIFFERENCE
    markdown = read_runbook_section("Find the cause") + read_runbook_section("Executors disagree")
    check_blocks(markdown, tmp_path, setup, EXPECT_ONE_SETTLEMENT + EXPECT_REFUSED_RETURN)


def test_runbook_standing_swap_ends_a_dispute(tmp_path: Path) -> None:
    setup = START_TLS_NETWORK.format(options=f"--executor 'flat={FAULTY_EXECUTOR}'")
    check_blocks(read_runbook_section("Standing swaps"), tmp_path, setup, "start_nodes\n" + EXPECT_STANDING_SWAP)


def test_devnet_standing_swap_ends_a_dispute(tmp_path: Path) -> None:
    options = f"--executor 'flat={FAULTY_EXECUTOR}' --auto-swap-after-ms 500"
    run_script(START_DEVNET.format(options=options, node_index=0) + EXPECT_STANDING_SWAP, tmp_path)


def test_runbook_rejoins_after_a_lost_disk(tmp_path: Path) -> None:
    setup = START_DEVNET.format(options="", node_index=2) + LOSE_NODE_AND_DISK + SEND_DURING_HALT
    setup += f"{FETCH_METRICS.rstrip()} | grep -x 'qledger_disputed 0.0'\n"
    check_blocks(read_runbook_section("Validators are missing"), tmp_path, setup, EXPECT_ONE_SETTLEMENT)


def test_recovery_guide_restarts_the_chain(tmp_path: Path) -> None:
    setup = START_DEVNET.format(options="--set replica.restart_delay_ms=0", node_index=0) + LOSE_SIGNING_RECORDS
    approve_others = (
        "for key in devnet/operators/*; do qledger restart approve restart.json --operator-key $key; done\n"
    )
    markdown = read_guide("recovery.md").replace(
        "qledger restart apply restart", approve_others + "qledger restart apply restart"
    )
    check_blocks(markdown, tmp_path, setup, "qledger transfer --from 5 --to 6 --amount 666 --timeout 90\n")


def test_alert_rules_name_exported_metrics(tmp_path: Path) -> None:
    metrics = run_script(START_DEVNET.format(options="", node_index=0) + FETCH_METRICS, tmp_path)
    used_names = set(re.findall(r"qledger_\w+", (REPOSITORY / "deploy/alerts.yml").read_text()))
    # Only a spare has this series, and testing/system/failover reads it.
    used_names.remove("qledger_spare_ready")
    assert used_names and used_names <= set(re.findall(r"^qledger_\w+", metrics, re.MULTILINE))
