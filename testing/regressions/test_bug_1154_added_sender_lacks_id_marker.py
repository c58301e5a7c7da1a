"""A sender that a correction adds to a batch must also refuse the equivalent ids of that batch."""

import pytest

from cluster import Cluster

AMOUNT, RECIPIENT = 100, 7


def run_pay(cluster, machine, batch_id, sender, flags=""):
    (cluster.directory / machine).mkdir(exist_ok=True)
    (cluster.directory / machine / "a.csv").write_text(f"from,to,amount\n{sender},{RECIPIENT},{AMOUNT}\n")
    command_line = f"pay {machine}/a.csv --total={AMOUNT} --batch-id={batch_id} {flags}"
    return cluster.try_command(command_line, machine=machine).returncode


@pytest.mark.parametrize(("rule_version", "used_id"), [(3, "Payroll-01"), (2, "Payroll-Jan")])
def test_bug_1154_corrected_file_is_refused_under_an_equivalent_id(rule_version, used_id):
    with Cluster(f"--rule-version={rule_version}") as cluster:
        cluster.start_network()
        initial_balance = cluster.get_balance(RECIPIENT)
        assert run_pay(cluster, "a", used_id, 1, "--deadline=2020-01-01T00:00:00Z") == 1
        assert run_pay(cluster, "a", used_id, 2) == 0
        exit_status = run_pay(cluster, "b", used_id.lower(), 2)
        assert (exit_status, cluster.get_balance(RECIPIENT) - initial_balance) == (3, AMOUNT)
        assert run_pay(cluster, "a", used_id, 2) == 0


def test_bug_1154_correction_is_refused_for_a_sender_with_an_equivalent_id():
    with Cluster() as cluster:
        cluster.start_network()
        initial_balance = cluster.get_balance(RECIPIENT)
        assert run_pay(cluster, "a", "Payroll-01", 1, "--deadline=2020-01-01T00:00:00Z") == 1
        assert run_pay(cluster, "b", "payroll-01", 2) == 0
        assert run_pay(cluster, "a", "Payroll-01", 2) == 3
        assert cluster.get_balance(RECIPIENT) - initial_balance == AMOUNT
        assert run_pay(cluster, "a", "Payroll-01", 1, "--cancel") == 1
