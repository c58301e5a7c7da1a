"""Runs banks for the gateway's tests: gateway processes, their PostgreSQL server and their webhook receivers."""

import hashlib
import itertools
import json
import os
import re
import secrets
import shutil
import signal
import sqlite3
import ssl
import subprocess
import tempfile
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from glob import glob
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import httpx

from devnet_process import find_program, require_program, run_devnet
from polling import SETUP_TIMEOUT_S, wait_for_value
from ports import find_free_port
from qledger.devnet import Devnet

OPENING_BALANCE = 100_000
# Those of `run_member_devnet`, by asset id. Their issuers follow the funded accounts.
DECIMAL_COUNTS = {"EUR": 2, "KWD": 3}
FUNDED_ACCOUNT_COUNT = 10
WAIT_OPTIONS = "--wait", f"--timeout={SETUP_TIMEOUT_S}"
WEBHOOK_TOKEN = secrets.token_hex(16)
TOKENS = {role: secrets.token_hex(16) for role in ["payer", "approver", "reader"]}


def format_time(offset_s: float = 0) -> str:
    return (datetime.now(UTC) + timedelta(seconds=offset_s)).isoformat(timespec="milliseconds")


def build_iban(account_number: str) -> str:
    return f"DE{98 - int(account_number + '131400') % 97:02}{account_number}"


def run_qledger(*arguments: object) -> str:
    command = [str(argument) for argument in [find_program("qledger"), *arguments]]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=120).stdout


def generate_certificate(directory: Path, name: str) -> str:
    """Writes `name`.crt and `name`.key, and returns the certificate's fingerprint."""
    command = f"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {name}.key -out {name}.crt"
    names = ["-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    subprocess.run([require_program("openssl"), *command.split(), *names], cwd=directory, check=True)
    return hashlib.sha256(ssl.PEM_cert_to_DER_cert((directory / f"{name}.crt").read_text())).hexdigest()


def format_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_toml(item)}" for key, item in value.items()) + "}"
    return "[" + ", ".join(map(format_toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


def write_toml(path: Path, table: dict[str, Any]) -> None:
    path.write_text("".join(f"{key} = {format_toml(value)}\n" for key, value in table.items()))


class PostgresServer:
    def __init__(self, directory: Path) -> None:
        self.directory, self.port = directory, find_free_port()
        # Debian keeps the server's programs outside PATH.
        self.bin_directory = Path(require_program(*glob("/usr/lib/postgresql/*/bin/initdb"), "initdb")).parent
        # PostgreSQL refuses to run as root.
        self.user = "nobody" if os.geteuid() == 0 else None
        generate_certificate(directory, "server")
        if self.user:
            for path in [directory, *directory.iterdir()]:
                shutil.chown(path, self.user)
        self.run_program("initdb", "--no-sync", "--auth=trust", "--username=gateway", "data")

    def run_program(self, name: str, *arguments: str) -> None:
        subprocess.run([self.bin_directory / name, *arguments], cwd=self.directory, user=self.user, check=True)

    def start_server(self) -> None:
        options = f"-p {self.port} -c listen_addresses=127.0.0.1 -c unix_socket_directories=''"
        options += " -c ssl=on -c ssl_cert_file=../server.crt -c ssl_key_file=../server.key"
        # The tests kill processes, which loses no written page. A recovery that syncs every file can take minutes.
        options += " -c fsync=off"
        self.run_program("pg_ctl", "start", *WAIT_OPTIONS, "--pgdata=data", "--log=server.log", f"--options={options}")

    def crash_server(self) -> None:
        self.run_program("pg_ctl", "stop", *WAIT_OPTIONS, "--pgdata=data", "--mode=immediate")

    def create_database(self) -> str:
        name = f"journal_{secrets.token_hex(4)}"
        self.run_program("createdb", "--host=127.0.0.1", f"--port={self.port}", "--username=gateway", name)
        return f"postgresql://gateway@127.0.0.1:{self.port}/{name}"


@contextmanager
def run_postgres() -> Iterator[PostgresServer]:
    # Another user cannot enter pytest's directories.
    with tempfile.TemporaryDirectory() as directory:
        server = PostgresServer(Path(directory))
        server.start_server()
        try:
            yield server
        finally:
            server.crash_server()


@contextmanager
def run_webhook(handle_event: Callable[[Any], tuple[int, Any]]) -> Iterator[str]:
    """Yields the URL. `handle_event` returns the response's status and JSON body."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            assert self.headers["Authorization"] == f"Bearer {WEBHOOK_TOKEN}"
            status, answer = handle_event(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/"
        finally:
            server.shutdown()


class Gateway:
    """One instance. A change of `config` applies at the next start."""

    def __init__(self, directory: Path, name: str, config: dict[str, Any]) -> None:
        self.config_path, self.data_directory = directory / f"{name}.toml", directory / name
        address = f"127.0.0.1:{find_free_port()}"
        self.config = config | {"data_directory": name, "api": {"listen_address": address, "tokens_file": "tokens"}}
        self.http = httpx.Client(base_url=f"http://{address}", headers=build_headers("payer"), timeout=60)
        self.process: subprocess.Popen[bytes] | None = None

    def start_process(self) -> None:
        write_toml(self.config_path, self.config)
        self.process = subprocess.Popen([find_program("qledger"), "gateway", "--config", self.config_path])

    def kill_process(self) -> None:
        if self.process:
            self.process.send_signal(signal.SIGKILL)
            self.process.wait()

    def restart_process(self) -> None:
        self.kill_process()
        self.start_process()
        wait_for_value(self.is_ready)

    def is_ready(self) -> bool:
        assert self.process and self.process.poll() is None, "the gateway has exited"
        with suppress(httpx.TransportError):
            return self.http.get("/v1/status").status_code == 200
        return False

    def is_fencing(self) -> bool:
        return bool(self.http.get("/v1/status").raise_for_status().json()["is_fencing"])

    def copy_journal(self, backup_directory: Path) -> None:
        """Copies the SQLite journal of the running gateway."""
        backup_directory.mkdir()
        paths = [directory / "journal.sqlite" for directory in [self.data_directory, backup_directory]]
        with (
            closing(sqlite3.connect(paths[0], timeout=SETUP_TIMEOUT_S)) as source,
            closing(sqlite3.connect(paths[1])) as target,
        ):
            source.backup(target)

    def create_backup(self, backup_directory: Path) -> None:
        self.kill_process()
        shutil.copytree(self.data_directory, backup_directory)
        self.restart_process()

    def restore_backup(self, backup_directory: Path) -> None:
        """Leaves the gateway stopped."""
        self.kill_process()
        shutil.rmtree(self.data_directory)
        shutil.copytree(backup_directory, self.data_directory)

    def post_payment(self, payment: dict[str, Any], wait_ms: int = 30_000) -> httpx.Response:
        return self.http.post("/v1/payments", json=payment, params={"wait_ms": wait_ms})

    def send_payment(self, payment: dict[str, Any]) -> Any:
        """Returns the final status."""
        assert (response := self.post_payment(payment)).is_success, response.text
        return response.json() if response.status_code == 200 else self.wait_for_decision(payment["id"])

    def wait_for_decision(self, payment_id: str) -> Any:
        def get_decision() -> Any:
            response = self.http.get(f"/v1/payments/{payment_id}").raise_for_status()
            return response.status_code == 200 and response.json()

        return wait_for_value(get_decision)

    def wait_for_incoming(self, payer_bic: str, payment_id: str) -> Any:
        def get_decided_view() -> Any:
            response = self.http.get(f"/v1/incoming-payments/{payer_bic}/{payment_id}")
            # The payer's offer may not have arrived yet.
            if response.status_code == httpx.codes.NOT_FOUND:
                return None
            view = response.raise_for_status().json()
            return view["status"]["status"] != "pending" and view

        return wait_for_value(get_decided_view)

    def review_payment(self, payment_id: str, approved: bool, role: str = "approver") -> httpx.Response:
        path = f"/v1/payments/{payment_id}/review"
        return self.http.post(path, json={"approved": approved}, headers=build_headers(role))


def build_headers(role: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {TOKENS[role]}"}


@dataclass
class Bank:
    devnet: Devnet
    directory: Path
    bic: str
    iban: str
    accounts: dict[str, int]
    stack: ExitStack
    config: dict[str, Any]
    instances: list[Gateway] = field(default_factory=list)

    @property
    def account(self) -> int:
        return self.accounts["EUR"]

    @property
    def gateway(self) -> Gateway:
        return self.instances[0]

    def add_instance(self, peer_port: int) -> Gateway:
        peers = {"listen_address": f"127.0.0.1:{peer_port}", "tls_certificate": "peer.crt", "tls_key": "peer.key"}
        # A loaded machine must not cancel a payment.
        peers_config = {"peers": peers | {"acceptance_timeout_ms": 120_000}}
        instance = Gateway(self.directory, f"instance-{len(self.instances)}", self.config | peers_config)
        self.stack.callback(instance.kill_process)
        self.instances.append(instance)
        return instance

    def get_balance(self, currency: str = "EUR") -> int:
        output = run_qledger("balance", self.accounts[currency], "--json", "--devnet", self.devnet.directory)
        return int(json.loads(output)["balance"])

    def add_funds(self, amount: int) -> None:
        run_qledger(
            "transfer", "--from=0", f"--to={self.account}", f"--amount={amount}", "--devnet", self.devnet.directory
        )

    def issue_funds(self, currency: str, amount: int) -> None:
        """Needs the issuers of `run_member_devnet`."""
        issuer = FUNDED_ACCOUNT_COUNT + list(DECIMAL_COUNTS).index(currency)
        arguments = f"--from={issuer}", f"--amount={amount}", "--devnet", self.devnet.directory
        run_qledger("fund", self.accounts[currency], *arguments)

    def build_payment(self, payee: "Bank", payment_id: str, amount: str = "12.50", **fields: Any) -> dict[str, Any]:
        parties = {"debtor": {"name": "Müller & Söhne", "iban": self.iban}, "creditor": {"iban": payee.iban}}
        return {"id": payment_id, "created_at": format_time(), "amount": amount, "currency": "EUR"} | parties | fields

    def build_return(self, payer: "Bank", return_id: str, payment_id: str, amount: str) -> dict[str, Any]:
        fields = {"creditor": {"bic": payer.bic}, "return_of": {"id": payment_id, "reason_code": "AC04"}}
        return self.build_payment(payer, return_id, amount, **fields)


@contextmanager
def run_member_devnet(directory: Path, *options: str) -> Iterator[Devnet]:
    """Two members and two assets inside a closed perimeter. Each member's token reads only its own accounts."""
    directory.mkdir(exist_ok=True)
    scopes = {"operator": "operator", "bank-1": "member=1", "bank-2": "member=2"}
    tokens = {name: secrets.token_hex(16) for name in scopes}
    for name, token in tokens.items():
        (directory / f"{name}.token").write_text(token)
    (tokens_path := directory / "api.tokens").write_text(
        "".join(f"{name} {tokens[name]} {scopes[name]}\n" for name in scopes)
    )
    assets = ",".join(f"{currency}={count}" for currency, count in DECIMAL_COUNTS.items())
    options += "--members=2", f"--assets={assets}", f"--set=api.tokens_file='{tokens_path}'"
    with run_devnet(directory, *options, account_count=FUNDED_ACCOUNT_COUNT, timeout_s=300) as devnet:
        yield devnet


def open_account(devnet: Devnet, key_path: Path, *options: str) -> int:
    run_qledger("key", "generate", key_path)
    output = run_qledger("account", "open", *options, "--new-key", key_path, "--devnet", devnet.directory)
    return int(re.findall(r"Account (\d+) now has key", output)[0])


@contextmanager
def create_banks(
    devnet: Devnet, directory: Path, postgres: PostgresServer | None = None, has_members: bool = False
) -> Iterator[list[Bank]]:
    """Two banks with new accounts, whose gateways are not started. `has_members` needs `run_member_devnet`."""
    currencies = DECIMAL_COUNTS if has_members else {"EUR": 2}
    key_names = {currency: "account.key" if currency == "EUR" else f"{currency}.key" for currency in currencies}
    manifest = json.loads((devnet.directory / "devnet.json").read_bytes())
    network = {"genesis": str(devnet.directory / "genesis.json"), "nodes": [node["api"] for node in manifest["nodes"]]}
    with ExitStack() as stack:
        banks, directory_entries = [], []
        for member, bic, bank_code in [(1, "BNKADEFF", "10000000"), (2, "BNKBDEFF", "20000000")]:
            (bank_directory := directory / bic).mkdir()
            account_ids = {}
            for asset, currency in enumerate(currencies):
                options = ["--from=0", f"--amount={OPENING_BALANCE}"]
                if has_members:
                    options = [f"--from={member - 1}", f"--member={member}", f"--asset={asset}"]
                    network = network | {"token_file": str(devnet.directory / f"bank-{member}.token")}
                account_ids[currency] = open_account(devnet, bank_directory / key_names[currency], *options)
            (bank_directory / "tokens").write_text(
                "".join(f"{role} {token} {role}\n" for role, token in TOKENS.items())
            )
            (bank_directory / "webhook.token").write_text(WEBHOOK_TOKEN)
            accounts = [{"currency": currency, "key": name} for currency, name in key_names.items()]
            config = {"bic": bic, "directory_file": "../directory.toml", "network": network, "accounts": accounts}
            if postgres:
                (bank_directory / "postgres.url").write_text(postgres.create_database())
                config["postgres"] = {"url_file": "postgres.url"}
            banks.append(
                Bank(devnet, bank_directory, bic, build_iban(f"{bank_code}0000000001"), account_ids, stack, config)
            )
            for currency in currencies if has_members else []:
                banks[-1].issue_funds(currency, OPENING_BALANCE)
            banks[-1].add_instance(peer_port := find_free_port())
            directory_entries.append(
                {
                    "bic": bic,
                    "iban_prefixes": [f"DE{bank_code}"],
                    "accounts": account_ids,
                    "gateway_url": f"https://127.0.0.1:{peer_port}",
                    "certificates": [generate_certificate(bank_directory, "peer")],
                }
            )
        write_toml(directory / "directory.toml", {"currencies": currencies, "banks": directory_entries})
        yield banks


def wait_for_lifetime(payer: Bank, payee: Bank) -> None:
    """The ledger has forgotten the earlier orders once an order of a later second expires."""
    probe_time, probe_numbers = format_time(1), itertools.count()

    def is_probe_expired() -> bool:
        probe = payee.build_payment(payer, f"probe-{next(probe_numbers)}", "99999", created_at=probe_time)
        return bool(payee.gateway.send_payment(probe)["reason"]["code"] == "AB03")

    wait_for_value(is_probe_expired)


def start_gateways(*banks: Bank) -> None:
    instances = [instance for bank in banks for instance in bank.instances]
    for instance in instances:
        instance.start_process()
    for instance in instances:
        wait_for_value(instance.is_ready)
