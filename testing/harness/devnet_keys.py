"""The insecure keys of a devnet's genesis accounts (crates/tools/load/src/keys.rs)."""

from hashlib import sha512

from nacl.bindings import crypto_scalarmult_ed25519_base_noclamp

from qledger import SecretKey

GROUP_ORDER = (1 << 252) + 27742317777372353535851937790883648493


def hash_to_scalar(data: bytes) -> int:
    return int.from_bytes(sha512(data).digest(), "little") % GROUP_ORDER


def multiply_base_point(scalar: int) -> bytes:
    return crypto_scalarmult_ed25519_base_noclamp(scalar.to_bytes(32, "little"))


class GenesisAccountKey(SecretKey):
    """It has a scalar and no seed, so it cannot be written to a file."""

    def __init__(self, account: int) -> None:
        self._scalar = (hash_to_scalar(b"qledger insecure test account keys v1") + account) % GROUP_ORDER
        self.public_key = multiply_base_point(self._scalar)

    def sign_message(self, message: bytes) -> bytes:
        nonce = hash_to_scalar(self.public_key + message)
        nonce_point = multiply_base_point(nonce)
        challenge = hash_to_scalar(nonce_point + self.public_key + message)
        return nonce_point + ((nonce + challenge * self._scalar) % GROUP_ORDER).to_bytes(32, "little")
