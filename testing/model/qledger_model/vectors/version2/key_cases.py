"""Vectors for usable and unusable keys (V18)."""

from collections.abc import Iterator

from ...records import Status
from ...version2.builders import derive_key
from ...version2.edge_keys import list_unusable_keys, list_usable_keys
from ...version2.records import Body, Kind
from ..recorder import expect_status
from .recorder import (
    CUSTOMER_1,
    FROZEN,
    MEMBER_1,
    NEW_KEY,
    PAYEE,
    PAYER,
    SETTINGS,
    Vector,
    build_state,
)


def build_key_bodies(vector: Vector, keys: list[bytes], with_rotations: bool) -> list[Body]:
    """Build one body for each key, alternating between the kinds that have a new key."""
    forms = [
        (Kind.OPEN_ACCOUNT, PAYER, 1),
        (Kind.OPEN_MEMBER_ACCOUNT, MEMBER_1, 1),
        (Kind.REPLACE_KEY, MEMBER_1, FROZEN),
    ]
    if with_rotations:
        forms.append((Kind.ROTATE_KEY, PAYEE, 0))
    return [vector.build_body(*forms[index % len(forms)], key) for index, key in enumerate(keys)]


def generate_vectors() -> Iterator[Vector]:
    state = build_state()
    state.write_account(CUSTOMER_1, state.accounts[CUSTOMER_1]._replace(key=bytes(32)))
    vector = Vector("keys", "V18: usable and unusable new keys", state)
    vector.settings = SETTINGS._replace(members=(SETTINGS.members[0]._replace(account_quota=100),))
    for is_usable, keys_by_class in ((False, list_unusable_keys()), (True, list_usable_keys())):
        status = Status.SETTLED if is_usable else Status.UNUSABLE_KEY
        random_keys = [derive_key(label, is_usable) for label in range(100, 108)]
        for name, keys in (keys_by_class | {"pseudorandom keys": random_keys}).items():
            bodies = build_key_bodies(vector, keys, with_rotations=not is_usable)
            vector.record_block(f"{status.name.lower()}: {name}", expect_status(status, *bodies))
    cases = [
        (vector.build_transfer(CUSTOMER_1), Status.SETTLED),
        (vector.build_body(Kind.ROTATE_KEY, CUSTOMER_1, 0, bytes(32)), Status.UNUSABLE_KEY),
        (vector.build_body(Kind.ROTATE_KEY, CUSTOMER_1, 0, NEW_KEY), Status.SETTLED),
    ]
    cases = [(body._replace(key=bytes(32)), status) for body, status in cases]
    vector.record_block("an account's current key may be unusable", cases)
    yield vector
