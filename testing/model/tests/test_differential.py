"""Runs the differential runner against the model, defective copies of it, and the release executors."""

import os
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
from executor_process import EXECUTOR_NAMES, build_model_command

from devnet_process import find_program, require_program
from qledger_model.differential.replay import MismatchError, Step, replay_conversation
from qledger_model.protocol import HELLO, encode_frame, encode_hello

PACKAGE_DIRECTORY = Path(__file__).parents[1]

# Each defect is a statement that patches the model before it serves requests.
DEFECTS = {
    "lifetime-off-by-one": "execution.MAX_LIFETIME += 1",
    "saturating-entry-count": "execution.increment_count = lambda count: min(count + 1, 2**64 - 1)",
    "no-replay-check": "state.State.contains_hash = lambda *arguments: False",
    "discard-commits": "executor.Executor._handle_discard = executor.Executor._handle_commit",
    "zero-exit-status-after-failure": "sys.exit = lambda status: None",
}
VERSION2_DEFECTS = {
    "expiry-limit-off-by-one": "execution.MAX_BLOCK_EXPIRIES += 1",
    "group-limit-off-by-one": "records.MAX_GROUP_LEGS += 1",
    "expired-hold-is-posted": "checks.CHECKS_BY_KIND[12] = (20, 6, 24, 12, 13)",
    "any-key-is-usable": "checks.is_usable_key = lambda key: True",
    "hold-pool-ignores-admission": "records.Account.hold_pool = records.Account.member",
    "slots-are-not-reused": "state.State.find_free_slot = lambda self: len(self.slots)",
}
VERSION3_DEFECTS = {
    "version-1-reference-executes": "execution.BlockExecution.has_forbidden_reference = lambda *arguments: False",
    "mask-is-ignored": "records.FREEZE_EFFECTS.update({key: records.FREEZE_EFFECTS[key & 3] for key in (4, 6, 8, 9)})",
    "kept-flag-may-be-set": "records.FREEZE_EFFECTS.update(dict.fromkeys((5, 7, 10, 11), (0, 0)))",
}
VERSION4_DEFECTS = {
    "skew-off-by-one": "execution.MAX_CLOCK_SKEW_MS += 1",
    "pause-off-by-one": "execution.UPGRADE_PAUSE_MS += 1",
    "sealing-limit-off-by-one": "execution.MAX_BLOCK_SEALED_KEYS += 1",
    "bucket-limit-off-by-one": "execution.MAX_OPEN_BUCKETS += 1",
    "bucket-leaves-before-sealing": "state.State.min_retained_second = state.State.floor_second",
    "legs-have-any-time": "del execution.BlockExecution.find_group",
    "legs-share-an-id": "del execution.BlockExecution.is_group_skipped",
    "record-expires-like-a-hold": "del execution.BlockExecution.expire_slot",
    "void-ignores-records": "checks.CHECKS_BY_KIND[13] = (20,)",
    "records-use-the-hold-count": "checks.CONDITIONS[23] = checks.version2.is_hold_quota_reached",
    "assets-mix": "checks.CONDITIONS[27] = lambda tx: False",
    "perimeter-is-open": "checks.is_outside_perimeter = lambda *arguments: False",
    "suspended-member-pays": "checks.CONDITIONS[29] = lambda tx: False",
    "return-names-any-height": "checks.CONDITIONS[32] = lambda tx: False",
    "credit-is-never-locked": "execution.CreditRecord.compute_locked_amount = lambda *arguments: 0",
    "net-group-settles-gross": "del execution.BlockExecution.check_legs, execution.BlockExecution.settle_legs",
}
DEFECTS_BY_VERSION = {1: DEFECTS, 2: VERSION2_DEFECTS, 3: VERSION3_DEFECTS, 4: VERSION4_DEFECTS}
IMPORTS_BY_VERSION = {
    1: "from qledger_model import execution, executor, state",
    2: "from qledger_model.version2 import checks, execution, records, state",
    3: "from qledger_model.version2 import execution, records",
    4: "from qledger_model.version4 import checks, execution, state",
}


def run_differential(*arguments: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "qledger_model.differential", *arguments]
    environment = os.environ | {"PYTHONPATH": str(PACKAGE_DIRECTORY)}
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)


def test_model_executor_matches_model() -> None:
    result = run_differential("--seeds", "3", shlex.join([sys.executable, "-m", "qledger_model"]))
    assert result.returncode == 0, result.stderr
    assert "no mismatch: 3 seeds" in result.stdout
    assert "requests for version 2" in result.stdout
    assert "requests for version 3" in result.stdout
    assert "requests for version 4" in result.stdout


def test_partial_state_of_the_model_matches_its_full_state() -> None:
    options = ("--partial", "--first-seed", "10", "--seeds", "1", "--max-accounts", "3000")
    result = run_differential(*options, shlex.join([sys.executable, "-m", "qledger_model"]))
    assert result.returncode == 0, result.stderr


def test_release_executors_match_model_on_partial_states() -> None:
    paths = [find_program(f"qledger-executor-{name}") for name in EXECUTOR_NAMES]
    result = run_differential("--partial", "--seeds", "8", *(shlex.quote(str(path)) for path in paths))
    assert result.returncode == 0, result.stderr


def test_version2_is_optional_unless_it_is_requested() -> None:
    command = shlex.join(build_model_command("from qledger_model import protocol; protocol.RULE_VERSIONS = (1,)"))
    result = run_differential("--seeds", "1", "--max-accounts", "100", command)
    assert result.returncode == 0, result.stderr
    assert "refuses rule version 2" in result.stdout
    result = run_differential("--seeds", "1", "--max-accounts", "100", "--rule-version", "2", command)
    assert result.returncode == 1
    assert "hello version is 2" in result.stderr


@pytest.mark.parametrize(
    ("version", "defect"), [(version, defect) for version, defects in DEFECTS_BY_VERSION.items() for defect in defects]
)
def test_defect_is_reported_with_its_seed(version: int, defect: str) -> None:
    program = (
        f"import runpy, sys; {IMPORTS_BY_VERSION[version]}\n"
        f"{DEFECTS_BY_VERSION[version][defect]}\n"
        "runpy.run_module('qledger_model', run_name='__main__')"
    )
    options = ("--seeds", "20", "--max-accounts", "100", "--rule-version", str(version))
    result = run_differential(*options, shlex.join([sys.executable, "-c", program]))
    assert result.returncode == 1
    assert result.stderr.startswith("mismatch: seed ")
    assert "reproduce with: --first-seed" in result.stderr
    assert "Traceback" not in result.stderr


def test_unresponsive_executor_times_out() -> None:
    steps = [Step("hello", encode_frame(HELLO, encode_hello(bytes(32))), b"")]
    with pytest.raises(MismatchError, match="timeout after 0.2 s"):
        replay_conversation([sys.executable, "-c", "import sys; sys.stdin.buffer.read()"], steps, 0.2)


def test_missing_executor_is_a_usage_error(tmp_path: Path) -> None:
    result = run_differential("--seeds", "1", str(tmp_path / "missing"))
    assert result.returncode == 2
    assert "does not start with an executable file" in result.stderr


def test_release_executors_match_model() -> None:
    paths = [find_program(f"qledger-executor-{name}") for name in EXECUTOR_NAMES]
    result = run_differential("--seeds", "8", *(shlex.quote(str(path)) for path in paths))
    assert result.returncode == 0, result.stderr
    assert "refuses" not in result.stdout


@pytest.mark.bug(712)
def test_release_executors_match_model_without_avx512_and_sha_instructions() -> None:
    """Valgrind's virtual CPU has neither, so each executor selects its portable hash functions."""
    prefix = [require_program("valgrind"), "--tool=none", "--quiet"]
    commands = [shlex.join([*prefix, str(find_program(f"qledger-executor-{name}"))]) for name in EXECUTOR_NAMES]
    result = run_differential("--seeds", "1", "--max-accounts", "20000", "--timeout", "300", *commands)
    assert result.returncode == 0, result.stderr
    assert "requests for version 3" in result.stdout
    assert "requests for version 4" in result.stdout
