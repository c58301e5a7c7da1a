"""`python -m qledger_model.differential`: compare executor programs with the model."""

import argparse
import gc
import itertools
import shlex
import shutil
import sys
import time

from ..protocol import RULE_VERSIONS
from . import DEFAULT_MAX_ACCOUNT_COUNT, DEFAULT_TIMEOUT_SECONDS, is_version_refused, run_seed
from .replay import MismatchError


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def parse_command(text: str) -> list[str]:
    command = shlex.split(text)
    if not command or shutil.which(command[0]) is None:
        raise argparse.ArgumentTypeError(f"{text!r} does not start with an executable file")
    return command


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python -m qledger_model.differential",
        description="Compare executors with the model on seeded random input. Exit status 1 means a mismatch.",
    )
    limit = parser.add_mutually_exclusive_group(required=True)
    limit.add_argument("--seconds", type=parse_positive_integer, help="start no further seed after this duration")
    limit.add_argument("--seeds", type=parse_positive_integer, help="number of consecutive seeds to run")
    parser.add_argument("--first-seed", type=int, default=0, help="default: %(default)s")
    parser.add_argument(
        "--rule-version",
        type=int,
        choices=RULE_VERSIONS,
        help="test only this version, and require it (default: 1, and each later one that an executor accepts)",
    )
    parser.add_argument("--partial", action="store_true", help="test rule version 4 on partial states (X12 to X17)")
    parser.add_argument(
        "--max-accounts",
        type=parse_positive_integer,
        default=DEFAULT_MAX_ACCOUNT_COUNT,
        help="largest initial account count (default: %(default)s)",
    )
    parser.add_argument(
        "--timeout",
        type=parse_positive_integer,
        default=DEFAULT_TIMEOUT_SECONDS,
        help="seconds to wait for each reply (default: %(default)s)",
    )
    parser.add_argument(
        "commands", metavar="EXECUTOR_COMMAND", type=parse_command, nargs="+", help="quote a command that has arguments"
    )
    return parser.parse_args()


def select_commands(arguments: argparse.Namespace) -> dict[int, list[list[str]]]:
    """Return the commands to test, by rule version."""
    if arguments.partial:
        return {4: arguments.commands}
    if arguments.rule_version:
        return {arguments.rule_version: arguments.commands}
    commands_by_version = {1: arguments.commands}
    for version, command in itertools.product(RULE_VERSIONS[1:], arguments.commands):
        if is_version_refused(command, version, arguments.timeout):
            print(f"{shlex.join(command)} refuses rule version {version}, so that version is not tested")
        else:
            commands_by_version.setdefault(version, []).append(command)
    return commands_by_version


def run_differential(arguments: argparse.Namespace) -> None:
    start_time = time.monotonic()
    commands_by_version = select_commands(arguments)
    request_counts = dict.fromkeys(commands_by_version, 0)
    for seed_count, seed in enumerate(itertools.count(arguments.first_seed), start=1):
        for version, commands in commands_by_version.items():
            request_counts[version] += run_seed(
                seed, version, commands, arguments.max_accounts, arguments.timeout, arguments.partial
            )
        elapsed_seconds = time.monotonic() - start_time
        if seed_count == arguments.seeds or (arguments.seconds and elapsed_seconds >= arguments.seconds):
            break
    totals = ", ".join(f"{count} requests for version {version}" for version, count in request_counts.items())
    print(f"no mismatch: {seed_count} seeds, {totals}, {elapsed_seconds:.1f} s")


if __name__ == "__main__":
    # Large states hold millions of tuples, which each full collection traverses.
    gc.set_threshold(1_000_000)
    try:
        run_differential(parse_arguments())
    except MismatchError as error:
        sys.exit(f"mismatch: {error}")
