"""Two members, each within its share of the streams or exports, must not exclude a third member (M113)."""

import http.client
import secrets

import pytest

from cluster import Cluster, send_request
from polling import wait_for_value
from regression import check_regression

SERVING_NODE, LIMIT = 3, 16


def open_stream(cluster, path, token):
    """Return the response's status. The connection stays open until `cluster` closes."""
    connection = http.client.HTTPConnection(cluster.api_addresses[SERVING_NODE], timeout=70)
    cluster.resources.callback(connection.close)
    connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
    return cluster.resources.enter_context(connection.getresponse()).status


def open_third_stream(cluster, path, stream_count):
    """Return the status of a third member's request, while two others have `stream_count` streams each."""
    cluster.start_network()
    cluster.record_change("membership propose member a --account=1")
    tokens, tokens_path = {name: secrets.token_hex(32) for name in "abc"}, cluster.directory / "tokens"
    tokens_path.touch(0o600)
    tokens_path.write_text("".join(f"{name} {token} operator\n" for name, token in tokens.items()))
    cluster.restart_node(SERVING_NODE, {"api.tokens_file": tokens_path, "api.limits.max_streams": LIMIT})
    url, headers = cluster.get_url(SERVING_NODE), {"Authorization": f"Bearer {tokens['c']}"}
    wait_for_value(lambda: send_request(url, "/v1/accounts/1", headers=headers).status == 200)
    for name in "ab" * stream_count:
        assert open_stream(cluster, path, tokens[name]) == 200
    return open_stream(cluster, path, tokens["c"])


@pytest.mark.bug(1057)
@pytest.mark.parametrize("path", ["/v1/stream", "/v1/members/1/stream?after_height=1"])
def test_third_member_gets_a_stream(path):
    with Cluster() as cluster:
        status = open_third_stream(cluster, path, LIMIT // 2)
        with check_regression():
            assert status == 200
