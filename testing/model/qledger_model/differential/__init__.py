"""Differential testing of executor programs against the model."""

import tempfile
from collections.abc import Sequence
from pathlib import Path

from .replay import MismatchError, replay_conversation
from .scenario import Scenario

DEFAULT_TIMEOUT_SECONDS = 60.0
DEFAULT_MAX_ACCOUNT_COUNT = 300_000


def run_seed(
    seed: int,
    commands: Sequence[Sequence[str]],
    max_account_count: int = DEFAULT_MAX_ACCOUNT_COUNT,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
) -> int:
    """Replay the seed's conversations against every command. Return the request count, or raise MismatchError."""
    request_count = 0
    with tempfile.TemporaryDirectory(prefix="qledger-differential-") as checkpoint_directory:
        scenario = Scenario(seed, Path(checkpoint_directory), max_account_count)
        for index, steps in enumerate(scenario.generate_conversations()):
            request_count += len(steps)
            for command in commands:
                try:
                    replay_conversation(command, steps, timeout_seconds)
                except MismatchError as error:
                    raise MismatchError(f"seed {seed}, conversation {index}, {error}") from None
    return request_count
