"""`pay --retry-rejected` of d329190 must not pay a row that the current release has cancelled and corrected."""

import pytest

from cluster import Cluster
from cluster_clients import open_account
from cluster_operations import get_earlier_program
from regression import check_regression


@pytest.mark.extended("needs d329190")
def test_bug_111_earlier_release_does_not_pay_a_corrected_row():
    with Cluster("--rule-version=1") as cluster:
        cluster.start_network()
        cluster.record_change("upgrade --rule-version=2")
        cluster.wait_for_blocks(0, 3)
        sender, balance = open_account(cluster, 1000), cluster.get_balance(7)
        options = f"--batch-id=payroll-01 --key={sender.key_path.name}"
        for machine in "ab":
            (cluster.directory / f"{machine}.csv").write_text(f"from,to,amount\n{sender.id},7,1250\n")
        cluster.run_command(f"pay a.csv --total=1250 {options}", program=get_earlier_program(), expected_status=1)
        cluster.run_command(f"pay b.csv --total=1250 {options}", machine="b", expected_status=1)
        (cluster.directory / "b.csv").write_text(f"from,to,amount\n{sender.id},7,950\n")
        cluster.run_command(f"pay b.csv --total=950 {options}", machine="b")
        cluster.run_command(f"transfer --from=0 --to={sender.id} --amount=5000", machine="funder")
        cluster.try_command(f"pay a.csv --total=1250 {options} --retry-rejected", program=get_earlier_program())
        with check_regression():
            assert cluster.get_balance(7) - balance == 950
