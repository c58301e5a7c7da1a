#!/usr/bin/env python3
"""Show that the checks detect deliberate defects in the node.

For each patch, this copies the working tree, applies the patch, builds it in a separate target directory and runs
the commands that the patch names. Each command must also pass on the unpatched tree.
The text before a patch's first `diff --git` line holds a description, and pairs of a check and an `Expect` line:

    Test: TARGET FILTER        an integration test target, or `lib:PACKAGE` for unit tests, and a test name
    Simulate: ARGUMENTS        arguments of qledger-simulator
    Expect: REGEX              must match the output of the failed check, which rules out other failures
"""

import argparse
import os
import queue
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
COMMAND_TIMEOUT_SECONDS = 1800
OUTPUT_TAIL_LINE_COUNT = 30
CORES_PER_TREE = 6
# Only an extended test builds it.
FAULTY_NODE_PATCH = REPOSITORY / "testing/guard/faulty-node.patch"


class DefectError(Exception):
    """A patch is malformed or does not apply, or the unpatched tree does not build."""


@dataclass(frozen=True, order=True)
class Check:
    build_command: str
    command: str


@dataclass(frozen=True)
class Defect:
    path: Path
    expected_patterns: dict[Check, re.Pattern[str]]


def build_check(kind: str, arguments: str) -> Check:
    # With --workspace and a test target, Cargo selects the same features for each check, so dependencies build once.
    if kind == "Simulate":
        return Check("cargo build --release --workspace --test simulation", f"qledger-simulator {arguments}")
    target, _, test_name = arguments.partition(" ")
    package = target.removeprefix("lib:")
    selection = f"--workspace --test {target}" if package == target else f"--package {package} --lib"
    return Check(f"cargo test --release {selection} --no-run", f"cargo test --release {selection} {test_name}")


def parse_defect(path: Path) -> Defect:
    header = path.read_text().partition("diff --git ")[0]
    pairs = re.findall(r"^(Test|Simulate): (.+)\nExpect: (.+)$", header, re.MULTILINE)
    if not pairs or len(pairs) != header.count("\nExpect: "):
        raise DefectError(f"{path} needs a Test or Simulate line, and one Expect line after each check")
    expected_patterns = {
        build_check(kind, arguments): re.compile(pattern, re.MULTILINE) for kind, arguments, pattern in pairs
    }
    return Defect(path.resolve(), expected_patterns)


def require_patches_apply(paths: list[Path]) -> None:
    stale_names = [
        path.name
        for path in paths
        if subprocess.run(["git", "apply", "--check", path], cwd=REPOSITORY, check=False).returncode != 0
    ]
    if stale_names:
        raise DefectError(f"these patches do not apply: {', '.join(stale_names)}")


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


def copy_artifact(source: str, destination: str) -> None:
    """Hard-link the compiled dependencies, which no patch changes. Cargo overwrites other files in place."""
    if Path(source).parent.name == "deps" and Path(source).suffix != ".d" and "qledger" not in Path(source).name:
        os.link(source, destination)
    else:
        shutil.copy2(source, destination)


def run_command(command: str, tree: Path) -> subprocess.CompletedProcess[str]:
    # A failed test keeps its network's files in TMPDIR.
    with tempfile.TemporaryDirectory() as temporary_directory:
        environment = os.environ | {
            "CARGO_TARGET_DIR": str(tree / "target"),
            # Inside an enclosing repository, `git apply` would silently skip every path.
            "GIT_CEILING_DIRECTORIES": str(tree),
            "PATH": f"{tree / 'target/release'}{os.pathsep}{os.environ['PATH']}",
            "TMPDIR": temporary_directory,
        }
        return subprocess.run(
            shlex.split(command),
            cwd=tree / "source",
            env=environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
            check=False,
        )


def describe_exit(completed: subprocess.CompletedProcess[str]) -> str:
    tail = "\n".join(completed.stdout.splitlines()[-OUTPUT_TAIL_LINE_COUNT:])
    return f"`{shlex.join(completed.args)}` exited with status {completed.returncode}:\n{tail}"


def require_success(command: str, tree: Path) -> None:
    completed = run_command(command, tree)
    if completed.returncode != 0:
        raise DefectError(describe_exit(completed))


def prepare_trees(checks: list[Check], work_directory: Path, tree_count: int) -> list[Path]:
    """Build the unpatched tree once, and return it with `tree_count - 1` copies."""
    trees = [work_directory / str(index) for index in range(tree_count)]
    mirror_tree(trees[0] / "source")
    for build_command in sorted({check.build_command for check in checks}):
        require_success(build_command, trees[0])
    for tree in trees[1:]:
        shutil.rmtree(tree, ignore_errors=True)
        # The incremental cache is valid only at its own path.
        shutil.copytree(trees[0], tree, copy_function=copy_artifact, ignore=shutil.ignore_patterns("incremental"))
    return trees


def require_detection(defect: Defect, tree: Path) -> None:
    require_success(shlex.join(["git", "apply", str(defect.path)]), tree)
    for check, pattern in defect.expected_patterns.items():
        require_success(check.build_command, tree)
        completed = run_command(check.command, tree)
        if completed.returncode == 0 or not pattern.search(completed.stdout):
            raise DefectError(f"expected a failure matching {pattern.pattern!r}, but {describe_exit(completed)}")


def run_job(job: Check | Defect, idle_trees: queue.SimpleQueue[Path]) -> bool:
    """Return whether a `Check` passes without a patch, or whether a `Defect` is detected."""
    tree, start_time = idle_trees.get(), time.monotonic()
    name = f"without a patch: {job.command}" if isinstance(job, Check) else f"detection of {job.path.stem}"
    try:
        mirror_tree(tree / "source")
        if isinstance(job, Check):
            require_success(job.build_command, tree)
            require_success(job.command, tree)
        else:
            require_detection(job, tree)
    except DefectError as error:
        print(f"FAILED {name}: {error}", flush=True)
        return False
    finally:
        idle_trees.put(tree)
    print(f"ok {time.monotonic() - start_time:4.0f} s  {name}", flush=True)
    return True


def check_defects(defects: list[Defect], work_directory: Path, tree_count: int) -> bool:
    checks = sorted({check for defect in defects for check in defect.expected_patterns})
    trees = prepare_trees(checks, work_directory, max(1, min(tree_count, len(defects))))
    idle_trees: queue.SimpleQueue[Path] = queue.SimpleQueue()
    for tree in trees:
        idle_trees.put(tree)
    jobs: list[Check | Defect] = [*checks, *defects]
    with ThreadPoolExecutor(len(trees)) as pool:
        outcomes = list(pool.map(lambda job: run_job(job, idle_trees), jobs))
    for tree in trees[1:]:
        shutil.rmtree(tree)
    print(f"{sum(outcomes[len(checks) :])} of {len(defects)} defects were detected")
    return all(outcomes)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("patches", nargs="*", type=Path, help="default: every patch in testing/defects")
    parser.add_argument("--apply-only", action="store_true", help="only check that each patch applies")
    parser.add_argument(
        "--jobs",
        type=int,
        default=len(os.sched_getaffinity(0)) // CORES_PER_TREE,
        help=f"patches checked in parallel (default: one per {CORES_PER_TREE} cores)",
    )
    parser.add_argument(
        "--work-directory",
        type=Path,
        default=REPOSITORY / "target/defects",
        help="holds a copy of the tree and its build between runs (default: target/defects)",
    )
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    # Compilation takes most of the time.
    os.environ.update(
        CARGO_PROFILE_RELEASE_OPT_LEVEL="1",
        CARGO_PROFILE_RELEASE_INCREMENTAL="true",
        CARGO_PROFILE_RELEASE_LTO="off",
    )
    try:
        paths = arguments.patches or sorted((REPOSITORY / "testing/defects").glob("*.patch"))
        defects = [parse_defect(path) for path in paths]
        require_patches_apply([FAULTY_NODE_PATCH, *(defect.path for defect in defects)])
        if arguments.apply_only:
            print(f"all {len(defects)} patches and {FAULTY_NODE_PATCH.name} apply")
            return 0
        selected = [defect for defect in defects if defect.expected_patterns]
        if not selected:
            raise DefectError("no patch has a check of the selected kind")
        return 0 if check_defects(selected, arguments.work_directory.resolve(), arguments.jobs) else 1
    except (DefectError, OSError, re.error, subprocess.SubprocessError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
