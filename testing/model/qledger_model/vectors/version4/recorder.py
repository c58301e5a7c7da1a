"""Records a conversation whose hello has version 4, and defines the state and settings that most cases share."""

from collections.abc import Sequence

from ... import protocol
from ...containers import Bucket
from ...records import Status, encode_transfer_target
from ...version2.builders import build_group, derive_key, encode_hold_target
from ...version2.records import RELEASE_KIND, Kind, Slot
from ...version2.records import Body as BaseBody
from ...version4.execution import BlockOutputs
from ...version4.protocol import encode_apply, encode_execute
from ...version4.records import ID_HASH_SIZE, RECORD_BATCH, Body, Settings, build_batch_record, encode_key
from ...version4.state import State
from ...version4.write_set import WriteSet
from ..recorder import SKIPPED, TIME_MS, derive_bytes
from ..version2 import recorder as version2
from ..version2.recorder import ISSUER, PAYEE, PAYER, Case, build_accounts

SECOND = TIME_MS // 1000
LIFETIME_MS = 100_000
FLOOR_MS = TIME_MS - LIFETIME_MS
FLOOR_SECOND = FLOOR_MS // 1000
SETTINGS = Settings(LIFETIME_MS, 10**9, 10**6, version2.SETTINGS.hold_quota, (ISSUER,), version2.SETTINGS.members)
DIGEST = bytes(range(0xF0, 0xFA))


def build_state(
    window: dict[int, Bucket] | None = None,
    slots: Sequence[Slot] = (),
    floor_ms: int = FLOOR_MS,
    seal_cursor: bytes | None = None,
) -> State:
    seal_cursor = seal_cursor or encode_key(floor_ms // 1000)
    return State(5, build_accounts(), window or {}, floor_ms, seal_cursor, slots=list(slots))


def build_bucket(label: str, hash_count: int = 1) -> Bucket:
    return [derive_bytes(f"{label} {index}", ID_HASH_SIZE) for index in range(hash_count)]


def build_keys(second: int, label: str, key_count: int = 1) -> list[bytes]:
    return [encode_key(second, id_hash) for id_hash in build_bucket(label, key_count)]


def build_record_slot(label: int, sender: int = PAYER, expires_ms: int = 2 * TIME_MS, member: int = 0) -> Slot:
    record = build_batch_record(sender, derive_bytes(f"record {label}", 16), DIGEST, 0, member)
    return record._replace(expires_ms=expires_ms)


def convert_to_version4(body: BaseBody, created_ms: int = TIME_MS) -> Body:
    return Body(*body._replace(version=4, lifetime=0)).replace_creation_time(created_ms)


class Vector(version2.Vector):
    """The inherited methods record the requests of versions 1 to 3, and build their bodies."""

    hello_version = 4
    settings4 = SETTINGS  # Those of the next blocks of version 4.

    @property
    def state(self) -> State:
        assert isinstance(self.executor.state, State)
        return self.executor.state

    def record_orders(
        self, note: str, cases: Sequence[Case], *, time_ms: int = TIME_MS, with_outputs: int = 1, discard: bool = False
    ) -> BlockOutputs:
        """Record `execute` of version 4, then `commit` or `discard`."""
        bodies = [body.encode() for body, _ in cases]
        payload = encode_execute(self.height + 1, time_ms, with_outputs, self.settings4, bodies)
        self.record_step(note, protocol.EXECUTE_4, payload)
        outputs = self.executor.outputs4
        actual = [(receipt.reference, receipt.status) for receipt in outputs.receipts if receipt.kind != RELEASE_KIND]
        expected = [(body.reference, status) for body, status in cases if status is not SKIPPED]
        assert actual == expected, f"{self.name}: {note}: receipts are {actual}, expected {expected}"
        self.record_block_end(discard)
        return outputs

    def record_floor(
        self, note: str, time_ms: int, expected_floor_ms: int, expected_sealed_count: int = 0, discard: bool = False
    ) -> BlockOutputs:
        """Record an empty block."""
        outputs = self.record_orders(note, [], time_ms=time_ms, discard=discard)
        actual, expected = (
            (outputs.summary.floor_ms, len(outputs.sealed_keys)),
            (expected_floor_ms, expected_sealed_count),
        )
        assert actual == expected, f"{self.name}: {note}: floor_ms and sealed_count are {actual}, expected {expected}"
        return outputs

    def record_write_set(self, note: str, write_set: WriteSet) -> None:
        self.record_step(note, protocol.APPLY_4, encode_apply(write_set))

    def build_order(
        self, kind: int, sender: int, value: int = 0, target: bytes | int = b"", created_ms: int = TIME_MS
    ) -> Body:
        """Build a body with a new reference and the sender's initial key. An integer `target` is a `to`."""
        target = encode_transfer_target(target) if isinstance(target, int) else target.ljust(32, b"\x00")
        return Body(4, kind, 0, sender, value, created_ms, 0, self.generate_reference(), derive_key(sender), target)

    def build_payment(self, created_ms: int = TIME_MS, sender: int = PAYER, amount: int = 1) -> Body:
        return self.build_order(Kind.TRANSFER, sender, amount, PAYER if sender == PAYEE else PAYEE, created_ms)

    def build_hold_order(self, reference: bytes | None = None, amount: int = 10, expires_ms: int = 0) -> Body:
        hold = self.build_order(Kind.HOLD, PAYER, amount, encode_hold_target(PAYEE, expires_ms))
        return hold._replace(reference=reference or hold.reference)

    def build_record(self, record_id: bytes | None = None, sender: int = PAYER, created_ms: int = TIME_MS) -> Body:
        return self.build_order(RECORD_BATCH, sender, 0, (record_id or self.generate_reference()) + DIGEST, created_ms)


def expect_failed_group(transfers: Sequence[Body], statuses: dict[int, Status]) -> list[Case]:
    """Return the legs of `transfers`. Those whose index is not in `statuses` get `group_failed`."""
    return [(leg, statuses.get(index, Status.GROUP_FAILED)) for index, leg in enumerate(build_group(transfers))]
