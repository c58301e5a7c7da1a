"""How a node reaches its archive store, who else can, and what `node check` says about it."""

import http.server
import stat

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import wait_for_value
from proxies import start_server


def start_refusing_server(cluster: Cluster, status: int, paths: list[str], head_status: int | None = None) -> str:
    """Return the URL of a server that answers `status` (`head_status` to HEAD), and appends each path to `paths`."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def refuse_request(self) -> None:
            paths.append(self.path)
            self.send_error(head_status if head_status and self.command == "HEAD" else status)

        do_GET = do_HEAD = do_PUT = refuse_request  # noqa: N815

    return f"http://{start_server(cluster, Handler)}"


def configure_bucket(cluster: Cluster, endpoint: str, credentials_mode: int = 0o600) -> None:
    path = cluster.get_node_directory(0) / "credentials"
    path.write_text("test-id test-secret\n")
    path.chmod(credentials_mode)
    s3 = {"endpoint": endpoint, "region": "r", "bucket": "b", "credentials_file": path}
    cluster.configure_nodes({f"archive_store.s3.{key}": value for key, value in s3.items()}, 0)


@pytest.mark.bug(917)
def test_loopback_store_is_not_reached_through_a_proxy():
    with Cluster(interval_ms=50) as cluster:
        store_paths, proxy_paths = [], []
        configure_bucket(cluster, start_refusing_server(cluster, 403, store_paths))
        proxy_url = start_refusing_server(cluster, 403, proxy_paths)
        environment = dict.fromkeys(("http_proxy", "HTTP_PROXY"), proxy_url) | {"no_proxy": "", "NO_PROXY": ""}
        cluster.start_nodes(*cluster.indexes, environment=environment)
        wait_for_value(lambda: store_paths or proxy_paths)
        assert proxy_paths == []


@pytest.mark.bug(917)
def test_node_check_fails_on_a_denial_and_warns_of_an_outage_and_of_exposed_credentials():
    with Cluster() as cluster:
        command_line = "node check --config=nodes/0/node.toml"
        configure_bucket(cluster, start_refusing_server(cluster, 403, []))
        result = cluster.try_command(command_line)
        assert result.returncode == 1
        assert "archive_store denies access" in result.stderr
        configure_bucket(cluster, start_refusing_server(cluster, 503, []), 0o644)
        output = cluster.run_command(command_line)
        assert "has mode 0644" in output
        assert "cannot archive until archive_store answers" in output


@pytest.mark.bug(932)
def test_node_check_fails_on_a_denied_listing_and_on_an_absent_bucket():
    with Cluster() as cluster:
        for status, expected_message in [(403, "archive_store denies access"), (404, "bucket does not exist")]:
            configure_bucket(cluster, start_refusing_server(cluster, status, [], head_status=404))
            result = cluster.try_command("node check --config=nodes/0/node.toml")
            assert result.returncode == 1
            assert expected_message in result.stderr


@pytest.mark.bug(917)
def test_only_a_set_group_id_store_is_shared_with_its_group():
    with Cluster(interval_ms=50) as cluster:
        cases = [(0, 0o2755, {0o640, 0o2750}), (1, 0o755, {0o600, 0o700})]
        for index, mode, _ in cases:
            directory = cluster.directory / f"store-{index}"
            cluster.configure_nodes(build_archive_settings(directory, local_seconds=None), index)
            directory.chmod(mode)
        cluster.start_network()
        wait_for_value(lambda: min(cluster.get_metric(index, "archive_uploaded_height") or 0 for index in (0, 1)) >= 64)
        for index, _, expected_modes in cases:
            (pack_path, *_) = (cluster.directory / f"store-{index}").glob("*/v1/blocks/*/000000000001/*")
            assert {stat.S_IMODE(path.stat().st_mode) for path in [pack_path, *pack_path.parents[:5]]} == expected_modes
