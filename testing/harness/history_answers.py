"""Compares a node's answers about past heights with those of node 0, which holds the whole history."""

from collections.abc import Iterable

from cluster import Cluster

REFUSALS = (0, 410, 503)


def list_paths(cluster: Cluster, heights: Iterable[int], min_height: int) -> list[str]:
    paths = []
    for height in heights:
        time_ms = cluster.wait_for_json(0, f"/v1/blocks/{height}")["time_ms"]
        paths += [f"/v1/blocks/{height}/receipts?", f"/v1/blocks/{height}/transactions?"]
        paths += [f"/v1/height?time_ms={time_ms}&", f"/v1/accounts/{height % 16}/balance?height={height}&"]
    return [f"{path}min_height={min_height}" for path in paths]


def check_answers(cluster: Cluster, paths: list[str], index: int = 3) -> bool:
    """Remove the paths that node `index` answers, and return whether none is left. An answer must be that of node 0."""
    for path in list(paths):
        actual, expected = cluster.send_request(index, path), cluster.send_request(0, path)
        if actual.status not in REFUSALS and expected.status == 200:
            assert actual == expected, path
            paths.remove(path)
    return not paths
