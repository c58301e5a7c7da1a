"""What real nodes report while a dependency fails, and their recovery without a restart."""

import base64
import json
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import httpx
import pytest

from api_node import is_ready, is_running, restart_node
from devnet_process import (
    delay_disk_syncs,
    find_program,
    read_node_entry,
    require_program,
    run_command,
    run_devnet,
    run_process,
    signal_nodes,
    wait_until,
)
from lag_refusals import repeating_client
from ports import find_free_port
from qledger.devnet import Devnet

# The other three validators finalize without it.
TESTED_NODE = 3
FIRST_TOKEN, SECOND_TOKEN = (digit * 32 for digit in "12")


@pytest.fixture
def devnet(tmp_path: Path) -> Iterator[Devnet]:
    with run_devnet(tmp_path / "net", "--block-interval-ms=200", account_count=100) as devnet:
        yield devnet


def run_program(*arguments: str | Path, prefix: tuple[str, ...] = ()) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*prefix, find_program("qledger"), *arguments], capture_output=True, text=True, timeout=30)


def send_request(url: str, path: str, token: str = FIRST_TOKEN) -> httpx.Response:
    return httpx.get(url + path, headers={"Authorization": f"Bearer {token}"}, trust_env=False, timeout=20)


def fetch_json(url: str, path: str) -> Any:
    """Return an empty object while the node does not listen."""
    with suppress(httpx.TransportError):
        return send_request(url, path).json()
    return {}


def get_config_path(devnet: Devnet, node_index: int = TESTED_NODE) -> Path:
    return devnet.directory / f"nodes/{node_index}/node.toml"


def reload_tree_program(devnet: Devnet, path: str | Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    with get_config_path(devnet).open("a") as config_file:
        config_file.write(f"\n[executors.tree]\npath = {json.dumps(str(path))}\narguments = {json.dumps(arguments)}\n")
    return run_program("node", "reload", "--config", get_config_path(devnet))


def replace_key_setting(config_path: Path, setting: str) -> None:
    config_path.write_text(re.sub(r"(?m)^key_path = .*$", setting, config_path.read_text()))


def stop_node(devnet: Devnet, node_index: int) -> None:
    signal_nodes(devnet, signal.SIGKILL, node_index)
    wait_until(lambda: not is_running(read_node_entry(devnet, node_index)["pid"]))


def move_key_to_token(devnet: Devnet, node_index: int) -> Path:
    """Stop the node and import its key into a new SoftHSM token. Return the directory of the token's files."""
    stop_node(devnet, node_index)
    softhsm_config_path = Path(os.environ["SOFTHSM2_CONF"])
    token_directory, pem_path, pin_path = (softhsm_config_path.with_name(name) for name in ("hsm", "key.pem", "pin"))
    token_directory.mkdir()
    softhsm_config_path.write_text(f"directories.tokendir = {token_directory}\n")
    seed = (devnet.directory / f"nodes/{node_index}/validator.key").read_text().strip().split(":")[1]
    encoded_key = base64.b64encode(bytes.fromhex(f"302e020100300506032b657004220420{seed}")).decode()
    pem_path.write_text(f"-----BEGIN PRIVATE KEY-----\n{encoded_key}\n-----END PRIVATE KEY-----\n")
    pin_path.write_text("1234")
    for arguments in (
        ["--init-token", "--free", "--label=bank", "--so-pin=5678"],
        [f"--import={pem_path}", "--token=bank", "--label=key", "--id=01"],
    ):
        subprocess.run([require_program("softhsm2-util"), "--pin=1234", *arguments], check=True)
    uri = f"pkcs11:token=bank;object=key?module-path=/usr/lib/softhsm/libsofthsm2.so&pin-source={pin_path}"
    replace_key_setting(get_config_path(devnet, node_index), f"key_path = {json.dumps(uri)}")
    return token_directory


@pytest.fixture(autouse=True)
def set_softhsm_config(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SOFTHSM2_CONF", str(tmp_path / "softhsm.conf"))


@contextmanager
def remove_temporarily(path: Path) -> Iterator[None]:
    moved_path = path.rename(path.with_suffix(".moved"))
    try:
        yield
    finally:
        moved_path.rename(path)


def test_finality_resumes_after_an_outage_of_a_required_token(devnet: Devnet) -> None:
    token_directory = move_key_to_token(devnet, 0)
    with run_process(*read_node_entry(devnet, 0)["command"]):
        run_command(devnet, "transfer", "--from=1", "--to=2", "--amount=1")
        with remove_temporarily(token_directory):
            time.sleep(3)
            wait_until(lambda: fetch_json(devnet.urls[1], "/v1/status")["state"] == "halted")
        run_command(devnet, "transfer", "--from=1", "--to=2", "--amount=1")
        wait_until(lambda: is_ready(devnet.urls[0]))


@pytest.mark.parametrize("subcommand", ["check", "run"])
def test_key_that_cannot_sign_is_refused(devnet: Devnet, subcommand: str) -> None:
    move_key_to_token(devnet, TESTED_NODE)
    config_path = get_config_path(devnet)
    assert "is valid" in run_program("node", "check", "--config", config_path).stdout
    config_path.write_text(re.sub(r'&pin-source=[^"]*', "", config_path.read_text()))
    result = run_program("node", subcommand, "--config", config_path)
    assert result.returncode == 1 and "cannot sign with PKCS#11 key" in result.stderr


def test_service_is_not_restarted_with_a_refused_pin(devnet: Devnet) -> None:
    move_key_to_token(devnet, TESTED_NODE).with_name("pin").write_text("4321")
    result = run_program("node", "run", "--config", get_config_path(devnet))
    assert result.returncode == 78 and "refused the PIN" in result.stderr
    unit = (Path(__file__).parents[2] / "deploy/qledger.service").read_text()
    assert "\nRestartPreventExitStatus=78\n" in unit and "\nExecStartPre=" not in unit


def test_check_uses_the_sandbox_the_executors_and_the_signer(devnet: Devnet) -> None:
    config_path = get_config_path(devnet)
    original_config = config_path.read_text()

    def run_check(*prefix: str) -> str:
        result = run_program("node", "check", "--config", config_path, prefix=prefix)
        return result.stderr if result.returncode == 1 else result.stdout

    assert "is valid" in run_check()
    for system_call in ("seccomp", "landlock_restrict_self"):
        injection = (f"--trace={system_call}", f"--inject={system_call}:error=EPERM")
        assert "does not start in its sandbox" in run_check("strace", "--follow-forks", "--quiet=all", *injection)
    config_path.write_text(f'{original_config}\n[executors.tree]\npath = "/bin/false"\n')
    assert "executor tree does not start" in run_check()
    config_path.write_text(original_config)
    signer_command = move_key_to_signer(devnet)
    assert "cannot use the signer" in run_check()
    with run_process(*signer_command):
        wait_until(lambda: "is valid" in run_check())
        with run_process(*read_node_entry(devnet, TESTED_NODE)["command"]):
            wait_until(lambda: is_ready(devnet.urls[TESTED_NODE]))
            assert "is valid" in run_check()


def move_key_to_signer(devnet: Devnet) -> list[str]:
    """Stop the tested node and configure a remote signer for it. Return the signer's command."""
    stop_node(devnet, TESTED_NODE)
    directory, address = get_config_path(devnet).parent, f"127.0.0.1:{find_free_port()}"
    client_key = run_program("key", "generate", directory / "client.key").stdout.strip()
    validator_key = run_program("key", "show", directory / "validator.key").stdout.strip()
    setting = f'signer = {{ address = "{address}", validator_key = "{validator_key}", client_key_path = "client.key" }}'
    replace_key_setting(get_config_path(devnet), setting)
    return [
        *(str(find_program("qledger")), "signer", f"--genesis={devnet.directory / 'genesis.json'}"),
        *(f"--key={directory / 'validator.key'}", f"--data-dir={directory / 'signer'}"),
        *(f"--listen-address={address}", f"--client-key={client_key}"),
    ]


@pytest.mark.parametrize("is_readable", [True, False])
def test_failed_reload_keeps_no_deleted_token(devnet: Devnet, tmp_path: Path, is_readable: bool) -> None:
    url, tokens_path = devnet.urls[TESTED_NODE], tmp_path / "tokens"
    tokens_path.write_text(f"first {FIRST_TOKEN}\nsecond {SECOND_TOKEN}\n")
    edited_content = f"# Z\xfcrich\nsecond {SECOND_TOKEN}\nm\xfcller {'3' * 32}\n".encode("latin-1")
    with restart_node(devnet, TESTED_NODE, {"tokens_file": tokens_path}):
        if is_readable:
            tokens_path.write_bytes(edited_content)
        else:
            tokens_path.unlink()
        wait_until(lambda: send_request(url, "/v1/status").status_code == 401, 20)
        tokens_path.write_bytes(edited_content)
        wait_until(lambda: "qledger_api_reload_failed 1" in send_request(url, "/metrics", SECOND_TOKEN).text)


def test_invalid_observers_file_sets_a_gauge(devnet: Devnet) -> None:
    for content, expected_value in [(b"auditor 12\n", 1), (b"# Z\xfcrich\n", 0)]:
        (devnet.directory / "observers.txt").write_bytes(content)
        wait_for_metric(devnet.urls[0], f"qledger_observers_reload_failed {expected_value}")


def wait_for_metric(url: str, expected_text: str) -> None:
    wait_until(lambda: f"\n{expected_text}" in send_request(url, "/metrics").text, 30)


def test_signed_declaration_is_private(devnet: Devnet, tmp_path: Path) -> None:
    output_path = tmp_path / "swap.json"
    files = [f"--genesis={devnet.directory}/genesis.json", f"--operator-key={devnet.directory}/operators/0.key"]
    for _ in ("new file", "replaced file"):
        run_program("swap", "sign", "--validator=0", "--to=tree", *files, "--output", output_path).check_returncode()
        assert output_path.stat().st_mode & 0o777 == 0o600
        output_path.chmod(0o644)


def test_control_characters_in_files_do_not_reach_the_terminal(devnet: Devnet, tmp_path: Path) -> None:
    created_at = f"--created-at={datetime.now(UTC).isoformat()}"
    path, controls = tmp_path / "input", "\x1b\x07\x9b\u202e"
    for content, arguments in [
        (
            f"id,from,marker{controls},amount\n1,1,2,3\n",
            ["pay", f"--devnet={devnet.directory}", "--batch-id=b", "--total=3", created_at],
        ),
        (json.dumps(f"marker{controls}") + " = 1\n", ["node", "check", "--config"]),
    ]:
        path.write_text(content)
        message = run_program(*arguments, path).stderr
        assert "marker" in message and not set(message) & set(controls)


def test_control_characters_from_an_executor_do_not_reach_the_log(devnet: Devnet) -> None:
    reload_tree_program(devnet, "/bin/sh", "-c", "printf '\\033c%s\\n' $((6*7))marker >&2")
    log_path = get_config_path(devnet).with_name("node.log")
    wait_until(lambda: "42marker" in log_path.read_text())
    assert "\x1b" not in log_path.read_text()


def assert_failure_is_reported(devnet: Devnet, expected_text: str) -> None:
    url, peer_url = devnet.urls[TESTED_NODE], devnet.urls[0]
    wait_until(lambda: "validator-3" in str(fetch_json(peer_url, "/v1/halt")["unavailable_operators"]), 30)
    wait_for_metric(peer_url, "qledger_quorum_margin_ratio 0.03")
    wait_for_metric(url, "qledger_signing_failed 1")
    status = fetch_json(url, "/v1/status")
    assert not status["is_voting"] and not is_ready(url) and expected_text in status["problem"]
    transfer = ["transfer", "--from=1", "--to=2", "--amount=1", "--timeout=3", f"--devnet={devnet.directory}"]
    run_program(*transfer, f"--node={url}")
    assert "qledger_api_admitted_transactions_total 0" in send_request(url, "/metrics").text


def wait_until_voting(devnet: Devnet) -> None:
    wait_until(lambda: is_ready(devnet.urls[TESTED_NODE]))
    wait_for_metric(devnet.urls[TESTED_NODE], "qledger_voting 1")
    wait_until(lambda: fetch_json(devnet.urls[0], "/v1/halt")["unavailable_operators"] == [])


def test_validator_whose_token_fails_reports_it(devnet: Devnet) -> None:
    token_directory = move_key_to_token(devnet, TESTED_NODE)
    with run_process(*read_node_entry(devnet, TESTED_NODE)["command"]):
        wait_until_voting(devnet)
        with remove_temporarily(token_directory):
            assert_failure_is_reported(devnet, "its key cannot sign")
        wait_until_voting(devnet)


def test_validator_whose_signer_hangs_reports_it(devnet: Devnet) -> None:
    wait_until_voting(devnet)
    with delay_disk_syncs(devnet, TESTED_NODE, "100s", thread_name="signer"):
        assert_failure_is_reported(devnet, "its signer does not answer")
    wait_until_voting(devnet)


def test_validator_whose_executor_cannot_restart_is_not_ready(devnet: Devnet, tmp_path: Path) -> None:
    url, program_path = devnet.urls[TESTED_NODE], tmp_path / "executor"
    shutil.copy(find_program("qledger-executor-tree"), program_path)
    reload_tree_program(devnet, program_path).check_returncode()
    list_command = ["pgrep", "--parent", str(read_node_entry(devnet, TESTED_NODE)["pid"]), "--exact", "executor"]
    wait_until(lambda: subprocess.run(list_command).returncode == 0)
    wait_until_voting(devnet)
    with remove_temporarily(program_path):
        os.kill(int(subprocess.check_output(list_command)), signal.SIGKILL)
        wait_until(lambda: "its executor is restarting" in send_request(url, "/health/ready").text, 20)
    wait_until_voting(devnet)


def test_stream_of_an_isolated_node_ends_with_an_error(devnet: Devnet) -> None:
    with repeating_client.stream("GET", f"{devnet.urls[TESTED_NODE]}/v1/stream", timeout=20) as stream:
        signal_nodes(devnet, signal.SIGKILL, 0, 1, 2)
        lines = stream.iter_lines()
        wait_until(lambda: '"partitioned"' in next(lines), 20)


@pytest.mark.parametrize("listing_nodes", [(3,), (0,), (0, 1)])
def test_observer_serves_reads_and_blames_no_validator(
    devnet: Devnet, tmp_path: Path, listing_nodes: tuple[int, ...]
) -> None:
    port, config_path, observers_path = find_free_port(), tmp_path / "observer.toml", tmp_path / "listed.txt"
    url, key = f"http://127.0.0.1:{port}", run_program("key", "generate", tmp_path / "observer.key").stdout
    config_path.write_text(
        'version = 1\ngenesis_path = "net/genesis.json"\nkey_path = "observer.key"\ndata_dir = "archive"\n'
        'genesis_checkpoint_path = "net/genesis.checkpoint"\n'
        f'network.listen_address = "127.0.0.1:0"\napi.listen_address = "127.0.0.1:{port}"\n'
    )
    observers_path.write_text("")
    with ExitStack() as stack:
        for node_index in listing_nodes:
            stop_node(devnet, node_index)
            path = get_config_path(devnet, node_index)
            path.write_text(re.sub(r"observers_file = .*", f'observers_file = "{observers_path}"', path.read_text()))
            stack.enter_context(run_process(*read_node_entry(devnet, node_index)["command"]))
        stack.enter_context(run_process(str(find_program("qledger")), "node", "run", f"--config={config_path}"))
        wait_until(lambda: bool(fetch_json(url, "/v1/status")))
        unlisted_status = fetch_json(url, "/v1/status")
        run_command(devnet, "transfer", "--from=1", "--to=2", "--amount=1")
        height = repeating_client.get(f"{devnet.urls[1]}/v1/accounts/2").json()["height"]
        observers_path.write_text(f"auditor {key}")
        wait_until(lambda: fetch_json(url, "/v1/status")["state"] == "live", 40)
        assert repeating_client.get(f"{url}/v1/accounts/2?min_height={height}").json()["balance"] == "1000000001"
        report = fetch_json(url, "/v1/halt")
        assert (report["unavailable_operators"], report["margin_stake"]) == ([], None)
        assert "network.observers_file" in unlisted_status["problem"]
        if len(listing_nodes) == 1:
            wait_until(lambda: fetch_json(url, "/v1/accounts/2").get("balance") == "1000000001", 40)
            assert "network.observers_file" in run_program("status", f"--node={url}").stdout
