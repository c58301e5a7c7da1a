#!/usr/bin/env python3
"""Show that the checks detect deliberate defects in the node.

For each patch, this copies the working tree, applies the patch, builds it in a separate target directory and runs
the commands that the patch names. Each command must first pass on the unpatched tree.
The text before a patch's first `diff --git` line holds a description and:

    Build: -p qledger-simulator     optional arguments of `cargo build --release`; the default builds the scenarios
    Check: COMMAND                  runs in the patched tree, with its binaries on PATH; must exit with a failure
    Expect: REGEX                   must match the output of the preceding command, which rules out other failures
"""

import argparse
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
DEFAULT_BUILD_ARGUMENTS = "-p qledger -p qledger-bugs -p qledger-chaos -p qledger-simulator"
CHECK_TIMEOUT_SECONDS = 1800
OUTPUT_TAIL_LINE_COUNT = 30


class DefectError(Exception):
    """A patch is malformed, does not apply or does not build, or a check fails without it."""


@dataclass(frozen=True)
class Check:
    command: str
    expected_pattern: re.Pattern[str]


@dataclass(frozen=True)
class Defect:
    path: Path
    build_arguments: list[str]
    checks: list[Check]


def parse_defect(path: Path) -> Defect:
    header = path.read_text().partition("diff --git ")[0]
    builds, commands, patterns = (
        re.findall(rf"^{name}: (.+)$", header, re.MULTILINE) for name in ("Build", "Check", "Expect")
    )
    if not commands or len(commands) != len(patterns):
        raise DefectError(
            f"{path} has {len(commands)} Check and {len(patterns)} Expect lines, expected 1 or more pairs"
        )
    checks = [
        Check(command, re.compile(pattern, re.MULTILINE)) for command, pattern in zip(commands, patterns, strict=True)
    ]
    return Defect(path.resolve(), shlex.split(" ".join(builds) or DEFAULT_BUILD_ARGUMENTS), checks)


def mirror_tree(source_directory: Path) -> None:
    """Make `source_directory` equal to the working tree. Unchanged files keep their mtime, so Cargo skips them."""
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    listing = subprocess.run(command, cwd=REPOSITORY, check=True, capture_output=True, text=True).stdout
    names = {Path(name) for name in listing.split("\0") if (REPOSITORY / name).is_file()}
    for path in source_directory.rglob("*"):
        if path.is_file() and path.relative_to(source_directory) not in names:
            path.unlink()
    for name in names:
        original, copy = REPOSITORY / name, source_directory / name
        if not copy.is_file() or copy.read_bytes() != original.read_bytes():
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(original, copy)


def build_tree(defect: Defect, is_patched: bool, source_directory: Path, environment: dict[str, str]) -> None:
    mirror_tree(source_directory)
    # Inside an enclosing repository, `git apply` would silently skip every path.
    environment = environment | {"GIT_CEILING_DIRECTORIES": str(source_directory.parent)}
    build_command = ["cargo", "build", "--quiet", "--release", *defect.build_arguments]
    apply_command = ["git", "apply", *([] if is_patched else ["--check"]), str(defect.path)]
    for command in (apply_command, build_command):
        if subprocess.run(command, cwd=source_directory, env=environment, check=False).returncode != 0:
            raise DefectError(f"`{shlex.join(command)}` failed for {defect.path.name}")


def run_command(command: str, source_directory: Path, environment: dict[str, str]) -> subprocess.CompletedProcess[str]:
    # A failed scenario keeps its network's files in TMPDIR.
    with tempfile.TemporaryDirectory() as temporary_directory:
        return subprocess.run(
            shlex.split(command),
            cwd=source_directory,
            env=environment | {"TMPDIR": temporary_directory},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=CHECK_TIMEOUT_SECONDS,
            check=False,
        )


def require_unpatched_success(defects: list[Defect], source_directory: Path, environment: dict[str, str]) -> None:
    """Run each distinct command once on the unpatched tree."""
    passed_commands: set[str] = set()
    for defect in defects:
        commands = {check.command for check in defect.checks} - passed_commands
        if commands:
            build_tree(defect, False, source_directory, environment)
        for command in sorted(commands):
            completed = run_command(command, source_directory, environment)
            if completed.returncode != 0:
                tail = "\n".join(completed.stdout.splitlines()[-OUTPUT_TAIL_LINE_COUNT:])
                raise DefectError(f"`{command}` exits with {completed.returncode} without any patch:\n{tail}")
            print(f"passes without a patch: `{command}`", flush=True)
        passed_commands |= commands


def run_check(check: Check, source_directory: Path, environment: dict[str, str]) -> bool:
    """Return whether `check` detected the defect."""
    start = time.monotonic()
    completed = run_command(check.command, source_directory, environment)
    is_caught = completed.returncode != 0 and check.expected_pattern.search(completed.stdout) is not None
    print(
        f"  {'caught' if is_caught else 'MISSED'} by `{check.command}` ({time.monotonic() - start:.0f} s)", flush=True
    )
    if not is_caught:
        print(f"  exit status {completed.returncode}, expected a failure matching {check.expected_pattern.pattern!r}:")
        print("\n".join(completed.stdout.splitlines()[-OUTPUT_TAIL_LINE_COUNT:]), flush=True)
    return is_caught


def check_defects(paths: list[Path], work_directory: Path) -> bool:
    patch_paths = [patch for path in paths for patch in (sorted(path.glob("*.patch")) if path.is_dir() else [path])]
    if not patch_paths:
        raise DefectError(f"no patch was found in {', '.join(map(str, paths))}")
    source_directory, target_directory = work_directory / "source", work_directory / "target"
    environment = dict(os.environ, CARGO_TARGET_DIR=str(target_directory))
    environment["PATH"] = f"{target_directory / 'release'}{os.pathsep}{environment['PATH']}"
    defects = [parse_defect(path) for path in patch_paths]
    require_unpatched_success(defects, source_directory, environment)
    outcomes = []
    for defect in defects:
        print(defect.path.stem, flush=True)
        build_tree(defect, True, source_directory, environment)
        outcomes += [run_check(check, source_directory, environment) for check in defect.checks]
    print(f"{sum(outcomes)} of {len(outcomes)} checks caught their defect")
    return all(outcomes)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "paths",
        nargs="*",
        type=Path,
        default=[REPOSITORY / "testing/defects"],
        help="patches, or directories of them (default: testing/defects)",
    )
    parser.add_argument(
        "--work-directory",
        type=Path,
        default=REPOSITORY / "target/defects",
        help="holds the patched tree and its build between runs (default: target/defects)",
    )
    arguments = parser.parse_args()
    try:
        return 0 if check_defects(arguments.paths, arguments.work_directory.resolve()) else 1
    except (DefectError, OSError, re.error, subprocess.SubprocessError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
