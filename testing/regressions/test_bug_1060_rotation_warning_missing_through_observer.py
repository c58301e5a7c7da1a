"""`membership rotate` must name the pause that a rotation causes, also if the only listed node is an observer."""

from cluster import Cluster
from polling import wait_for_value
from regression import check_regression

OBSERVER, READINESS_PATH = 4, "/v1/membership/readiness"


def rotate_through_observer(cluster, listing_indexes):
    """Return the command's standard error. Only the validators `listing_indexes` list OBSERVER."""
    cluster.configure_nodes({}, OBSERVER)
    public_key = cluster.run_command(f"key generate nodes/{OBSERVER}/validator.key")
    for index in listing_indexes:
        (cluster.get_node_directory(index) / "observers.txt").write_text(f"observer {public_key}\n")
    cluster.start_network()
    cluster.start_nodes(OBSERVER)
    cluster.wait_for_blocks(OBSERVER, 20)
    wait_for_value(lambda: len(cluster.wait_for_json(OBSERVER, READINESS_PATH)["ready_nodes"]) >= len(listing_indexes))
    cluster.run_command("key generate other.key")
    options = "--validator-key=other.key --operator-key=operators/0.key --output=rotation.json"
    result = cluster.try_command(f"membership rotate 0 {options}", nodes=[OBSERVER])
    assert result.returncode == 0, result.stderr
    return result.stderr


def test_bug_1060_rotation_through_an_observer_prints_a_warning():
    with Cluster() as cluster:
        stderr = rotate_through_observer(cluster, [3])
        with check_regression():
            assert "finality" in stderr
