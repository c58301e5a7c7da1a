"""Records a history of a network on separate machines: the recorder, the SDK's gateways, payment files and ancestry."""

import argparse
import csv
import http.client
import json
import multiprocessing
import random
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import urlsplit

from qledger_history.history import Json
from sdk_gateways import Gateway

PAYER_COUNT = 4
FILE_INTERVAL_S = 4
ROW_COUNT = 20
# Above every amount of the recorder's load, so that a receipt's sender, recipient and amount identify a row.
FIRST_AMOUNT = 20_000_000
# Above every balance.
OVERDRAFT_AMOUNT = 1 << 60
ANCESTRY_INTERVAL_S = 0.5


@dataclass
class PaymentFile:
    batch_id: str
    sender: int
    created_at: str
    # Each row's id, recipient and amount.
    rows: list[tuple[str, int, int]]


class Clients:
    def __init__(self, network: Path, output_path: Path) -> None:
        self._network, self._output = network, output_path.open("ab", buffering=0)
        self._urls = (network / "api.urls").read_text().split()
        self._token = (network / "api.tokens").read_text().split()[1]
        self._account_count = json.loads((network / "genesis.json").read_text())["account_count"]
        self._files: list[PaymentFile] = []
        self.stopping = threading.Event()

    def _write_record(self, name: str, fields: Json) -> None:
        self._output.write(json.dumps({"record": name, "fields": fields}).encode() + b"\n")

    def _create_file(self) -> None:
        rows = [(f"row-{index}", 1000 + index, FIRST_AMOUNT + index) for index in range(ROW_COUNT)]
        rows.append(("overdraft", 999, OVERDRAFT_AMOUNT))
        created_at = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        file = PaymentFile(f"file-{time.time_ns()}", self._account_count - 1 - len(self._files), created_at, rows)
        self._write_record("payment_file", vars(file))
        self._files.append(file)

    def _pay_file(self, file: PaymentFile, is_final: bool) -> None:
        """Each run has its own copy and state directory. All but the final one use random nodes and may be killed."""
        urls = self._urls if is_final else random.sample(self._urls, random.randint(1, 3))
        options = ["--timeout=60" if is_final else "--timeout=4", *(f"--node={url}" for url in urls)]
        if not is_final and random.random() < 0.2:
            options.append("--retry-rejected")
        kill_delay_s = random.uniform(0.05, 1.5) if not is_final and random.random() < 0.2 else None
        with tempfile.TemporaryDirectory() as directory:
            path, result_path = Path(directory, "payments.csv"), Path(directory, "result.csv")
            with path.open("w") as output:
                csv.writer(output).writerows([("id", "to", "amount"), *random.sample(file.rows, len(file.rows))])
            command = [
                *("env", f"XDG_STATE_HOME={directory}", "qledger", "pay", str(path), f"--devnet={self._network}"),
                *(f"--batch-id={file.batch_id}", f"--created-at={file.created_at}", f"--from={file.sender}"),
                *(f"--total={sum(row[2] for row in file.rows)}", f"--result={result_path}", *options),
            ]
            try:
                process = subprocess.run(command, capture_output=True, text=True, timeout=kill_delay_s)
            except subprocess.TimeoutExpired:
                return
            rows = list(csv.DictReader(result_path.read_text().splitlines())) if result_path.exists() else []
        results = [{name: row[name] for name in ("id", "status", "reason", "height", "index")} for row in rows]
        fields = {"batch_id": file.batch_id, "is_final": is_final, "options": options, "results": results}
        self._write_record("pay_run", {**fields, "exit_status": process.returncode, "stderr": process.stderr})

    def _repeat_files(self) -> None:
        while not self.stopping.wait(random.uniform(0, 1)):
            self._pay_file(random.choice(self._files[-2:] if random.random() < 0.7 else self._files), False)

    def _fetch_json(self, node: int, target: str) -> Json | None:
        context = ssl.create_default_context(cafile=self._network / "api.crt")
        connection = http.client.HTTPSConnection(urlsplit(self._urls[node]).netloc, timeout=3, context=context)
        try:
            connection.request("GET", target, headers={"Authorization": f"Bearer {self._token}"})
            response = connection.getresponse()
            return json.load(response) if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def _read_ancestry(self, node: int, is_final: bool) -> None:
        if not (status := self._fetch_json(node, "/v1/status")) or not status["height"]:
            return
        height = status["height"]
        heights = sorted({1, height, *(random.randint(max(1, height - span), height) for span in (50, height, height))})
        proof = self._fetch_json(node, f"/v1/ancestry?heights={','.join(map(str, heights))}")
        self._write_record("ancestry", {"node": node, "heights": heights, "is_final": is_final, "proof": proof})

    def _poll_ancestry(self, node: int) -> None:
        while not self.stopping.wait(ANCESTRY_INTERVAL_S):
            self._read_ancestry(node, False)

    def run_clients(self, seconds: float) -> None:
        deadline, nodes = time.monotonic() + seconds, range(len(self._urls))
        self._create_file()
        with ThreadPoolExecutor(PAYER_COUNT + len(nodes)) as pool:
            tasks = [pool.submit(self._repeat_files) for _ in range(PAYER_COUNT)]
            tasks += [pool.submit(self._poll_ancestry, node) for node in nodes]
            while time.monotonic() < deadline and not self.stopping.wait(FILE_INTERVAL_S):
                self._create_file()
            self.stopping.set()
            for task in tasks:
                task.result()
            list(pool.map(lambda file: self._pay_file(file, True), self._files))
            list(pool.map(lambda node: self._read_ancestry(node, True), nodes))


def run_command() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="`qledger` and `qledger-chaos` must be on the PATH.")
    parser.add_argument("network", type=Path, help="written by host_network.py; all nodes must be up")
    parser.add_argument("output_directory", type=Path, help="must be absent; it gets history/ and sdk/")
    parser.add_argument("--rate", type=int, default=5000, help="the recorder's transactions per second")
    parser.add_argument("--seconds", type=int, default=300, help="SIGTERM ends the load early; heal all faults first")
    arguments = parser.parse_args()
    network, history, sdk = arguments.network, *(arguments.output_directory / name for name in ("history", "sdk"))
    sdk.mkdir(parents=True)
    start_time = time.time()

    def run_gateway(index: int) -> None:
        Gateway(network, sdk / f"gateway-{index}.jsonl", start_time).run_threads()

    # The recorder runs until it is interrupted, so that its final height covers every other client's results.
    options = [f"--devnet={network}", f"--history={history}", f"--rate={arguments.rate}", "--seconds=1000000"]
    recorder = subprocess.Popen(["qledger-chaos", "record", *options])
    while not (history / "history.json").exists():
        if recorder.poll() is not None:
            return 1
        time.sleep(0.1)
    context = multiprocessing.get_context("fork")
    gateways = [context.Process(target=run_gateway, args=(index,), daemon=True) for index in range(2)]
    for gateway in gateways:
        gateway.start()
    clients = Clients(network, history / "records.jsonl")
    signal.signal(signal.SIGTERM, lambda *_: clients.stopping.set())
    try:
        clients.run_clients(arguments.seconds)
    finally:
        for gateway in gateways:
            gateway.kill()
        recorder.send_signal(signal.SIGINT)
    return recorder.wait()


if __name__ == "__main__":
    sys.exit(run_command())
