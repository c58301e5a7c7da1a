"""What this machine has recorded about other senders must stop a second payment, and never permit one."""

import pytest

from cluster import Cluster
from test_bug_1063_equivalent_batch_id import AMOUNT, pay_as_earlier_release
from test_bug_1102_1103_journaled_batch_ids import TYPED_ID, USED_ID, run_pay


@pytest.mark.parametrize("trigger", ["moved_journal", "replaced_link", "replaced_link_without_records"])
def test_bug_1143_edited_file_is_refused_for_another_sender(trigger):
    with Cluster() as cluster:
        cluster.start_network()
        initial_balance, content = cluster.get_balance(7), f"to,amount\n7,{AMOUNT}\n"
        (cluster.directory / "outbox").mkdir()
        (cluster.directory / "outbox/payroll.csv").write_text(content)
        command_line = f"pay outbox/payroll.csv --batch-id=payroll-01 --from=1 --total={AMOUNT}"
        cluster.run_command(command_line)
        if trigger == "moved_journal":
            (cluster.directory / "outbox").rename(cluster.directory / "sent")
        else:
            closed_url = f"http://{cluster.reserve_address()}"
            cluster.run_command(f"{command_line} --journal=named --timeout=1", nodes=[closed_url], expected_status=3)
        if trigger == "replaced_link_without_records":
            record_paths = list(cluster.directory.rglob("batch-*.json"))
            assert record_paths
            for path in record_paths:
                path.unlink()

        (cluster.directory / "payroll-2.csv").write_text(f"{content}8,5\n")
        result = cluster.try_command(f"pay payroll-2.csv --batch-id=payroll-01 --from=2 --total={AMOUNT + 5}")
        assert (result.returncode, cluster.get_balance(7) - initial_balance) == (3, AMOUNT)
        assert "from the accounts [1]" in result.stderr
        (cluster.directory / "other.csv").write_text("to,amount\n9,5\n")
        cluster.run_command("pay other.csv --batch-id=payroll-01 --from=2 --total=5 --journal=other")


def test_bug_1144_equivalent_id_is_refused_beside_another_senders_journal():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        (cluster.directory / "other.csv").write_text(f"from,to,amount\n2,8,{AMOUNT}\n")
        cluster.run_command(f"pay other.csv --total={AMOUNT} --batch-id", TYPED_ID, machine="a")
        pay_as_earlier_release(cluster, USED_ID)
        assert run_pay(cluster, USED_ID).returncode == 0
        initial_balance, result = cluster.get_balance(7), run_pay(cluster, TYPED_ID, "--journal=named")
        assert (result.returncode, cluster.get_balance(7)) == (3, initial_balance)
        assert "is ambiguous" in result.stderr
        cluster.run_command(f"pay other.csv --total={AMOUNT} --journal=named --batch-id", TYPED_ID, machine="a")
