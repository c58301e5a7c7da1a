"""A Prometheus that scrapes the validators of a `Cluster` every second, and evaluates deploy/alerts.yml."""

import json
from urllib.parse import quote

from cluster import Cluster, send_request
from devnet_process import REPOSITORY, require_program
from polling import wait_for_value


class AlertMonitor:
    def __init__(self, cluster: Cluster) -> None:
        self._address = cluster.reserve_address()
        targets = [
            {"targets": [cluster.api_addresses[index]], "labels": {"instance": str(index)}} for index in cluster.indexes
        ]
        config = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "500ms"},
            "rule_files": [str(REPOSITORY / "deploy/alerts.yml")],
            "scrape_configs": [{"job_name": "qledger", "static_configs": targets}],
        }
        (cluster.directory / "prometheus.yml").write_text(json.dumps(config))
        options = ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", f"--web.listen-address={self._address}"]
        cluster.start_process("prometheus", require_program("prometheus"), *options)
        wait_for_value(lambda: self._list_nodes("up") == set(cluster.indexes))

    def _list_nodes(self, query: str) -> set[int]:
        status, body = send_request(f"http://{self._address}", f"/api/v1/query?query={quote(query)}")
        series = json.loads(body)["data"]["result"] if status == 200 else []
        return {int(item["metric"]["instance"]) for item in series}

    def list_alerted_nodes(self, alert_name: str) -> set[int]:
        return self._list_nodes(f'ALERTS{{alertname="{alert_name}"}}')
