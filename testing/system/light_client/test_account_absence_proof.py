"""`get_account` may raise `not_found` only with a proof of absence."""

import json

import pytest

from cluster import Cluster
from cluster_clients import create_client
from isolation import start_call
from polling import SETUP_TIMEOUT_S
from proxies import start_http_proxy
from regression import check_regression


def deny_headers(path, body, forward):
    if path.startswith("/v1/blocks/"):
        return 404, json.dumps({"error": {"code": "not_found", "message": "account 1 does not exist"}}).encode()
    return forward(0)


@pytest.mark.bug(217)
@pytest.mark.parametrize("cause", ["denied-header", "wrong-url"])
def test_existing_account_is_not_reported_as_absent(cause):
    with Cluster() as cluster:
        cluster.start_network()
        url = start_http_proxy(cluster, deny_headers) if cause == "denied-header" else f"{cluster.get_url(0)}/v1"
        error = start_call(lambda: create_client(cluster, [url], timeout_s=3).get_account(1)).exception(SETUP_TIMEOUT_S)
        with check_regression():
            assert getattr(error, "code", None) != "not_found"
