"""An error must not quote a key file that is given as a configuration or as a payment file."""

import pytest

from cluster import Cluster
from regression import check_regression, mark_known_bug

COMMAND_LINES = [
    "node check --config=nodes/0/validator.key",
    "node run --config=nodes/0/validator.key",
    "swap --config=operators/0.key --operator-key=nodes/0/node.toml",
    "node rejoin --config=operators/0.key --operator-key=nodes/0/node.toml",
    "pay nodes/0/validator.key --dry-run --from=1",
]


@pytest.mark.parametrize("command_line", COMMAND_LINES)
@mark_known_bug(505)
def test_bug_505_error_quotes_no_key(command_line):
    with Cluster() as cluster:
        result = cluster.try_command(command_line)
        for name in ("nodes/0/validator.key", "operators/0.key"):
            secret = (cluster.directory / name).read_text().strip().split(":")[1]
            with check_regression():
                assert secret not in result.stdout + result.stderr
