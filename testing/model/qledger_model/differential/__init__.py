"""Differential testing of executor programs against the model."""

import shlex
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path
from random import Random

from .. import protocol
from .partial import convert_conversation
from .replay import MismatchError, replay_conversation
from .scenario import Scenario
from .version2.scenario import Scenario as Version2Scenario
from .version2.scenario import Version3Scenario
from .version4.scenario import Scenario as Version4Scenario

DEFAULT_TIMEOUT_SECONDS = 60.0
DEFAULT_MAX_ACCOUNT_COUNT = 300_000
SCENARIO_BY_VERSION: dict[int, type[Scenario]] = {
    1: Scenario,
    2: Version2Scenario,
    3: Version3Scenario,
    4: Version4Scenario,
}


def is_version_refused(command: Sequence[str], version: int, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> bool:
    """X4. Only a failure reply is a refusal, so an executor that crashes on hello is still tested."""
    hello = protocol.encode_frame(protocol.HELLO, protocol.encode_hello(bytes(32), version=version))
    try:
        reply = subprocess.run(command, input=hello, capture_output=True, timeout=timeout_seconds, check=False).stdout
    except subprocess.TimeoutExpired:
        raise MismatchError(f"executor {shlex.join(command)}, hello: timeout after {timeout_seconds} s") from None
    return reply.startswith(bytes([protocol.FAILURE]))


def run_seed(
    seed: int,
    rule_version: int,
    commands: Sequence[Sequence[str]],
    max_account_count: int = DEFAULT_MAX_ACCOUNT_COUNT,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    is_partial: bool = False,
) -> int:
    """Replay the seed's conversations against every command. Return the request count, or raise MismatchError."""
    request_count = 0
    with tempfile.TemporaryDirectory(prefix="qledger-differential-") as checkpoint_directory:
        scenario = SCENARIO_BY_VERSION[rule_version](seed, Path(checkpoint_directory), max_account_count)
        for index, steps in enumerate(scenario.generate_conversations()):
            if is_partial and not (steps := convert_conversation(steps, Random(f"{seed} {index}"))):
                continue
            request_count += len(steps)
            for command in commands:
                try:
                    replay_conversation(command, steps, timeout_seconds)
                except MismatchError as error:
                    raise MismatchError(
                        f"seed {seed}, rule version {rule_version}, conversation {index}, {error}\n"
                        f"reproduce with: --first-seed {seed} --seeds 1 --max-accounts {max_account_count}"
                        f" --rule-version {rule_version}{' --partial' * is_partial}"
                    ) from None
    return request_count
