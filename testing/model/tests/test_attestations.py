"""X18."""

from pathlib import Path

import pytest
from executor_process import EXECUTOR_NAMES, build_model_command

from devnet_process import find_program
from qledger_model.differential.attestations import check_attestations
from qledger_model.differential.replay import MismatchError

VECTOR_DIRECTORY = Path(__file__).parents[3] / "spec/vectors"


def test_model_attests_under_its_own_name_only() -> None:
    command, paths = build_model_command(""), [VECTOR_DIRECTORY / "version-4-partial/upgrade-from-2.json"]
    assert check_attestations(command, "model", paths) > 0
    with pytest.raises(MismatchError, match=r"\(attest\)"):
        check_attestations(command, "flat", paths)


@pytest.mark.parametrize("name", EXECUTOR_NAMES)
def test_executor_attests_each_block_of_the_vectors(name: str) -> None:
    paths = sorted(VECTOR_DIRECTORY.glob("version-4*/*.json"))
    assert check_attestations([str(find_program(f"qledger-executor-{name}"))], name, paths) > 200
