"""The loss of every disk, and the start that follows a restore."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster import Cluster
from cluster_restart import restart_chain, wait_for_manifest_request
from polling import wait_for_value


def pay_and_get_height(cluster: Cluster, amount: int = 777) -> int:
    """Pay account 2, and return a height whose state has the payment."""
    cluster.run_command(f"transfer --from=1 --to=2 --amount={amount}")
    return int(cluster.wait_for_json(0, "/v1/accounts/2")["height"])


def wait_for_upload(cluster: Cluster, height: int, index: int = 0) -> None:
    wait_for_value(lambda: cluster.get_metric(index, "archive_uploaded_height") >= height)


def erase_disks(cluster: Cluster, *indexes: int) -> None:
    """Kill the nodes, and delete their data directories."""
    cluster.kill_processes(*indexes)
    for index in indexes:
        shutil.rmtree(cluster.get_data_directory(index))


def list_packs(store: Path) -> list[Path]:
    """Ascending by height. An upload in progress has a `#` in its name."""
    return sorted(path for path in store.glob("*/v1/blocks/*/*/*") if "#" not in path.name)


@contextmanager
def hide_objects(store: Path) -> Iterator[None]:
    """Make `store` empty, and add its objects back afterwards. Validators restored meanwhile start a second branch."""
    hidden = store.rename(store.with_name("hidden-store"))
    store.mkdir()
    yield
    shutil.copytree(hidden, store, dirs_exist_ok=True)
    shutil.rmtree(hidden)


def start_restored_validators(cluster: Cluster) -> None:
    """Resume the chain after every validator has lost its signing record."""
    cluster.start_nodes(*cluster.indexes)
    wait_for_manifest_request(cluster, *cluster.indexes)
    restart_chain(cluster, discards_heads=True)
    cluster.wait_until_voting(*cluster.indexes)
