"""A mistyped `--after-entry` must not hide entries behind an empty statement."""

from cluster import Cluster


def test_statement_refuses_an_entry_above_the_entry_count():
    with Cluster() as cluster:
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=2 --amount=5")
        assert len(cluster.run_command("statement 1 --after-entry=1").splitlines()) == 1
        result = cluster.try_command("statement 1 --after-entry=2")
        assert (result.returncode, result.stdout) == (1, "") and "has only 1 entries" in result.stderr
