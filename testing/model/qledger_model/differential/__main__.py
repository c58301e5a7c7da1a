"""`python -m qledger_model.differential`: compare executor programs with the model."""

import argparse
import itertools
import shlex
import shutil
import sys
import time

from . import DEFAULT_MAX_ACCOUNT_COUNT, DEFAULT_TIMEOUT_SECONDS, run_seed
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


def run_differential(arguments: argparse.Namespace) -> int:
    """Return the process exit status."""
    start_time = time.monotonic()
    request_count = 0
    for seed_count, seed in enumerate(itertools.count(arguments.first_seed), start=1):
        try:
            request_count += run_seed(seed, arguments.commands, arguments.max_accounts, arguments.timeout)
        except MismatchError as error:
            print(f"mismatch: {error}", file=sys.stderr)
            print(
                f"reproduce with: --first-seed {seed} --seeds 1 --max-accounts {arguments.max_accounts}",
                file=sys.stderr,
            )
            return 1
        elapsed_seconds = time.monotonic() - start_time
        if seed_count == arguments.seeds or (arguments.seconds and elapsed_seconds >= arguments.seconds):
            break
    print(f"no mismatch: {seed_count} seeds, {request_count} requests per executor, {elapsed_seconds:.1f} s")
    return 0


if __name__ == "__main__":
    sys.exit(run_differential(parse_arguments()))
