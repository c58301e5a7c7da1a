"""Access to a running `qledger devnet --dir DIR` on this machine."""

import json
import subprocess
from pathlib import Path

from .client import Client
from .errors import QledgerError
from .keys import SecretKey
from .schema import read_genesis

MANIFEST_VERSION = 1


class Devnet:
    def __init__(self, directory: str | Path) -> None:
        self.directory = Path(directory)
        path = self.directory / "devnet.json"
        if not path.exists():
            raise FileNotFoundError(f"{path} does not exist; run `qledger devnet --dir {directory}` first")
        manifest = json.loads(path.read_bytes())
        if manifest.get("version") != MANIFEST_VERSION:
            raise ValueError(f"{path} has version {manifest.get('version')}, expected {MANIFEST_VERSION}")
        self.genesis = read_genesis(self.directory / "genesis.json")
        self.urls: list[str] = [node["api"] for node in manifest["nodes"]]
        self._program: str = manifest["nodes"][0]["command"][0]

    def create_client(self) -> Client:
        return Client(self.genesis, self.urls)

    def open_funded_account(self, amount: int = 1_000_000, funding_account: int = 0) -> tuple[int, SecretKey]:
        """Open an account with a new key, and return its id and key.

        Genesis accounts have test keys without an Ed25519 seed, so the devnet's own `qledger` program signs for them.
        """
        key = SecretKey.generate_key()
        command = [self._program, "account", "open", "--json", f"--devnet={self.directory}"]
        command += [f"--from={funding_account}", f"--amount={amount}", f"--new-key={key.public_key.hex()}"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise QledgerError(
                f"`qledger account open` exited with {result.returncode}: {result.stderr}{result.stdout}"
            )
        return int(json.loads(result.stdout)["to"]), key
