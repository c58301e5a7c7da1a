"""`membership submit` must not report a voided replacement of an operator key as in effect."""

from cluster import Cluster


def test_bug_871_competing_change_with_the_same_new_key_is_reported():
    with Cluster() as cluster:
        cluster.start_network()
        key = cluster.run_command("key generate new.key")
        cluster.run_command(f"membership propose operator-key 2 {key} --output=voided.json")
        for operator in (0, 1):
            cluster.run_command(f"membership approve voided.json --operator-key=operators/{operator}.key")
        cluster.record_change(f"membership propose operator-key 3 {key}")
        result = cluster.try_command("membership submit voided.json --config=nodes/0/node.toml")
        assert result.returncode == 1 and "a competing change" in result.stderr
