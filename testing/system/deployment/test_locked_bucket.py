"""An archive in a bucket that demands checksums and temporary credentials. The bucket is a mock."""

import hashlib
from base64 import b64encode
from http.server import BaseHTTPRequestHandler

from cluster import Cluster
from polling import wait_for_value
from proxies import start_server


class Bucket:
    """Lists nothing, which an uploader does not need."""

    def __init__(self, cluster: Cluster) -> None:
        self.objects: dict[str, bytes] = {}
        self.token, self.is_writable = "first-token", True
        bucket = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, content = bucket.answer_request(self, body)
                self.send_response(status)
                self.send_header("Content-Length", str(len(content)))
                self.send_header("ETag", '"0"')
                self.send_header("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else content)

            do_PUT = do_HEAD = do_GET

        self.endpoint = f"http://{start_server(cluster, Handler)}"

    def answer_request(self, request: BaseHTTPRequestHandler, body: bytes) -> tuple[int, bytes]:
        if request.headers["x-amz-security-token"] != self.token:
            return 400, b"<Error><Code>ExpiredToken</Code></Error>"
        if "list-type" in request.path:
            return 200, b"<ListBucketResult></ListBucketResult>"
        if request.command != "PUT":
            return (200, self.objects[request.path]) if request.path in self.objects else (404, b"")
        if not self.is_writable:
            return 403, b"<Error><Code>AccessDenied</Code></Error>"
        if request.headers["x-amz-checksum-sha256"] != b64encode(hashlib.sha256(body).digest()).decode():
            return 400, b"<Error><Code>InvalidRequest</Code></Error>"
        self.objects[request.path] = body
        return 200, b""

    def count_packs(self) -> int:
        return sum("/blocks/" in name for name in list(self.objects))


def test_uploads_continue_after_the_token_is_replaced():
    with Cluster(interval_ms=50) as cluster:
        bucket, credentials_path = Bucket(cluster), cluster.directory / "credentials"
        credentials_path.write_text("key-id secret-key first-token\n")
        s3 = {"endpoint": bucket.endpoint, "region": "test", "bucket": "history", "credentials_file": credentials_path}
        cluster.configure_nodes({f"archive_store.s3.{name}": value for name, value in s3.items()}, 3)
        check = ("node check --config", cluster.get_node_directory(3) / "node.toml")

        bucket.is_writable = False
        assert "allows a listing, but no upload" in cluster.try_command(*check).stderr
        bucket.is_writable = True
        cluster.run_command(*check)

        cluster.start_network()
        wait_for_value(bucket.count_packs)
        credentials_path.write_text("key-id secret-key second-token\n")
        bucket.token, pack_count = "second-token", bucket.count_packs()
        wait_for_value(lambda: bucket.count_packs() > pack_count + 1)
