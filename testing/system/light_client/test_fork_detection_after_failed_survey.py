"""A survey that times out between two transitions must not keep the next process from detecting a fork."""

import json
import time

import pytest
from test_fork_detection_with_slow_node import cluster as cluster
from test_fork_detection_with_slow_node import copy_first_state, has_conflict, read_balance

from proxies import start_http_proxy
from regression import check_regression


@pytest.fixture(scope="module")
def changed_cluster(cluster):
    """The running branch has two transitions above the head that the machine `first` has stored."""
    for account in (5, 6):
        cluster.record_change(f"membership propose member bank-{account} --account={account}")
        cluster.wait_for_blocks(0, 5)
    return cluster


def start_paging_proxy(cluster):
    """Serve one transition and never the next page, like a node that fails after the first page of 16."""

    def handle_request(path, _body, forward):
        if not path.startswith("/v1/membership/transitions"):
            return forward(0)
        if "after_epoch=0" not in path:
            return time.sleep(60)
        status, body = forward(0)
        page = json.loads(body)
        return status, json.dumps(page | {"transitions": page["transitions"][:1]}).encode()

    return start_http_proxy(cluster, handle_request)


@pytest.mark.bug(1137)
@pytest.mark.parametrize("client_kind", ["command", "sdk"])
@pytest.mark.parametrize("has_failed_survey", [False, True])
def test_failed_survey_hides_no_fork(changed_cluster, client_kind, has_failed_survey):
    machine = copy_first_state(changed_cluster)
    if has_failed_survey:
        url = start_paging_proxy(changed_cluster)
        assert read_balance(changed_cluster, client_kind, [url], machine, timeout_s=3) != 0
    exit_status = read_balance(changed_cluster, client_kind, [0], machine)
    with check_regression():
        assert (exit_status != 0, has_conflict(changed_cluster, machine)) == (True, True)
