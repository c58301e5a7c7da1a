"""A listed node that has no peers yet must not hide the pause that a rotation causes."""

import json
import time

from cluster import Cluster
from polling import wait_for_value
from proxies import start_http_proxy

READINESS_PATH = "/v1/membership/readiness"


def test_bug_1018_rotation_names_the_pause_if_a_node_without_peers_answers_first():
    with Cluster() as cluster:
        cluster.start_network()
        wait_for_value(lambda: len(cluster.wait_for_json(1, READINESS_PATH)["ready_nodes"]) == 4)

        def remove_peers(path, body, forward):
            status, response_body = forward(0)
            if path == READINESS_PATH:
                response_body = json.dumps(json.loads(response_body) | {"ready_nodes": []}).encode()
            return status, response_body

        def delay_readiness(path, body, forward):
            if path == READINESS_PATH:
                time.sleep(0.5)
            return forward(1)

        urls = [start_http_proxy(cluster, handler) for handler in (remove_peers, delay_readiness)]
        cluster.run_command("key generate other.key")
        options = "--validator-key=other.key --operator-key=operators/0.key --output=rotation.json"
        result = cluster.try_command(f"membership rotate 0 {options}", nodes=urls)
        assert result.returncode == 0, result.stderr
        assert "finality pauses" in result.stderr
