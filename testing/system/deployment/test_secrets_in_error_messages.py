"""An error must not quote a key file that is given as a configuration or as a payment file."""

import pytest

from cluster import Cluster
from regression import check_regression

COMMAND_LINES = [
    "node check --config=nodes/0/validator.key",
    "node run --config=nodes/0/validator.key",
    "swap --config=operators/0.key --operator-key=nodes/0/node.toml",
    "node rejoin --config=operators/0.key --operator-key=nodes/0/node.toml",
    "pay nodes/0/validator.key --dry-run --from=1",
]


@pytest.mark.bug(505)
@pytest.mark.parametrize("command_line", COMMAND_LINES)
def test_error_quotes_no_key(command_line):
    with Cluster() as cluster:
        result = cluster.try_command(command_line)
        for name in ("nodes/0/validator.key", "operators/0.key"):
            secret = (cluster.directory / name).read_text().strip().split(":")[1]
            with check_regression():
                assert secret not in result.stdout + result.stderr


@pytest.mark.bug(505)
@pytest.mark.parametrize("command_line", ["key show", "balance", "node check --config"])
def test_error_quotes_no_key_argument(command_line):
    with Cluster() as cluster:
        key_text = cluster.get_operator_key_path(0).read_text().strip()
        result = cluster.try_command(command_line, key_text)
        assert result.returncode != 0 and key_text.split(":")[1] not in result.stdout + result.stderr


@pytest.mark.bug(505)
@pytest.mark.parametrize("command_line", ["node check --config=tokens", "pay tokens --dry-run --from=1"])
def test_error_quotes_no_token(command_line):
    with Cluster() as cluster:
        token = "0123456789abcdef" * 2
        (cluster.directory / "tokens").write_text(f"bank {token}\n")
        result = cluster.try_command(command_line)
        assert result.returncode != 0 and token not in result.stdout + result.stderr
