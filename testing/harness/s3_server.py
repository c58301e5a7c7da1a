"""Runs SeaweedFS as an S3 server on loopback."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import httpx

from devnet_process import require_program, wait_until
from ports import find_free_port

ACCESS_KEY_ID = "test-access-key-id"
SECRET_ACCESS_KEY = "test-secret-access-key"
BUCKET = "history"
SERVICES = ("master", "volume", "filer", "s3")


@dataclass
class S3Server:
    process: subprocess.Popen[bytes]
    endpoint: str


@contextmanager
def run_s3_server(directory: Path) -> Iterator[S3Server]:
    directory.mkdir()
    credentials = [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]
    identity = {"name": "node", "credentials": credentials, "actions": ["Read", "Write", "List"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    ports = {f"{service}.{option}": find_free_port() for service in SERVICES for option in ("port", "port.grpc")}
    command = [require_program("weed"), "-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"]
    command += ["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-master.telemetry=false"]
    command += ["-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=0"]
    command += [f"-{name}={port}" for name, port in ports.items()]
    endpoint = f"http://127.0.0.1:{ports['s3.port']}"

    def create_bucket() -> bool:
        assert process.poll() is None, (directory / "server.log").read_text()
        with suppress(httpx.TransportError), httpx.Client(trust_env=False) as client:
            url = f"http://127.0.0.1:{ports['filer.port']}/buckets/{BUCKET}/probe"
            is_created = client.post(url, files={"file": b"probe"}).is_success
            return is_created and client.get(f"{endpoint}/{BUCKET}/probe").status_code == httpx.codes.FORBIDDEN
        return False

    with (
        (directory / "server.log").open("wb") as log,
        subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as process,
    ):
        try:
            wait_until(create_bucket, 120)
            yield S3Server(process, endpoint)
        finally:
            process.kill()
