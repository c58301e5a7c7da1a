"""A new batch must be paid if its id is visibly different, or if only another sender has used an equivalent id."""

import pytest

from cluster import Cluster


@pytest.mark.parametrize(
    ("used_id", "new_id", "new_sender"),
    [("Jan-2027", "jan-2027", 2), ("dept-\u039f", "dept-\u03a3", 1), ("dept-\u0e04", "dept-\u0e15", 1)],
    ids=["other_sender", "greek_omicron_and_sigma", "thai_kho_khwai_and_to_tao"],
)
def test_bug_1157_distinct_batch_is_paid(used_id, new_id, new_sender):
    with Cluster() as cluster:
        cluster.start_network()
        (cluster.directory / "a.csv").write_text("from,to,amount\n1,7,100\n")
        (cluster.directory / "b.csv").write_text(f"from,to,amount\n{new_sender},8,5\n")
        cluster.run_command("pay a.csv --total=100 --batch-id", used_id)
        result = cluster.try_command("pay b.csv --total=5 --journal=new --batch-id", new_id)
        assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(("row", "flags"), [("2,7,100", "--journal=new"), ("2,8,100", "")], ids=["same_row", "default"])
def test_bug_1157_equivalent_id_is_refused_if_the_sender_may_be_a_mistake(row, flags):
    with Cluster() as cluster:
        cluster.start_network()
        (cluster.directory / "a.csv").write_text("from,to,amount\n1,7,100\n")
        (cluster.directory / "b.csv").write_text(f"from,to,amount\n{row}\n")
        cluster.run_command("pay a.csv --total=100 --batch-id=Jan-2027")
        result = cluster.try_command(f"pay b.csv --total=100 --batch-id=jan-2027 {flags}")
        assert (result.returncode, "is ambiguous" in result.stderr) == (3, True), result.stderr
