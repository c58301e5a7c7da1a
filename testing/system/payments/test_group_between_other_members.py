"""A member submits a corrected group, whose reference has settled with a leg between two other members."""

import json
import secrets

import pytest

from cluster import Cluster
from cluster_clients import format_current_time
from polling import SETUP_TIMEOUT_S
from regression import check_regression, mark_known_bug


@pytest.mark.bug(3631)
@mark_known_bug(3631, is_strict=True)
@pytest.mark.extended("waits for the command's timeout")
def test_member_learns_that_another_group_has_used_the_reference() -> None:
    token = secrets.token_hex(16)
    with Cluster("--members=3", account_count=10) as cluster:
        (path := cluster.directory / "tokens").write_text(f"bank {token} member=1\n")
        cluster.configure_nodes({"api.tokens_file": path}, 1, 2)
        cluster.start_nodes(*cluster.indexes)
        cluster.wait_for_height(5, 0)

        def run_command(command_line: str) -> str:
            return cluster.run_command(f"{command_line} --timeout={SETUP_TIMEOUT_S}", nodes=[0])

        for member in (1, 2, 3):
            cluster.run_command(f"key generate {member}.key")
            output = run_command(f"account open --from={member - 1} --member={member} --new-key={member}.key --json")
            run_command(f"transfer --from=5 --to={json.loads(output)['to']} --amount=1000")
        options = f"--reference={secrets.token_hex(16)} --created-at={format_current_time()}"
        for amount in (5, 6):
            (cluster.directory / f"{amount}.csv").write_text(f"from,to,amount\n12,13,{amount}\n11,12,7\n")
            run_command(f"group prepare {amount}.csv {options} --total={amount + 7} --output={amount}.json")
            run_command(f"group sign {amount}.json --legs={amount}.csv {options} --key=1.key --key=2.key")
        run_command("group submit 5.json")
        cluster.wait_for_blocks(0, 3)
        result = cluster.try_command(f"group submit 6.json --timeout=20 --token={token}", nodes=[1, 2])
    with check_regression():
        assert result.returncode == 5, result.stderr
