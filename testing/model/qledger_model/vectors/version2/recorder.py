"""Records a conversation whose hello has version 2, and defines the state and settings that most cases share."""

from collections.abc import Sequence

from ... import protocol
from ...records import Status, encode_transfer_target
from ...version2.builders import build_group, derive_key, encode_hold_target
from ...version2.execution import BlockOutputs
from ...version2.protocol import encode_apply, encode_execute
from ...version2.records import (
    ADMITTED,
    CREDITS_FROZEN,
    DEBITS_FROZEN,
    OPENED_BY_MEMBER,
    RELEASE_KIND,
    Account,
    Body,
    Kind,
    Member,
    Settings,
    Slot,
)
from ...version2.state import State
from ...version2.write_set import WriteSet
from ..recorder import SKIPPED, TIME_MS, Recorder, derive_bytes, expect_status

# A body and its expected status, or SKIPPED.
Case = tuple[Body, Status | None]

# The account ids of `build_state`.
ISSUER = 0
MEMBER_1 = 1
MEMBER_2 = 2
PAYER = 3
PAYEE = 4
CUSTOMER_1 = 5
CUSTOMER_2 = 6
FROZEN_DEBITS = 7
FROZEN_CREDITS = 8
FROZEN = 9
FROZEN_WITHOUT_MEMBER = 10
CUSTOMER_OF_UNKNOWN_MEMBER = 11
ACCOUNT_COUNT = 12
UNKNOWN_ACCOUNT = 1000

ATTRIBUTES_BY_ACCOUNT = {
    CUSTOMER_1: 1 | OPENED_BY_MEMBER | ADMITTED,
    CUSTOMER_2: 2,
    FROZEN_DEBITS: 1 | DEBITS_FROZEN,
    FROZEN_CREDITS: 1 | CREDITS_FROZEN | ADMITTED,
    FROZEN: 1 | DEBITS_FROZEN | CREDITS_FROZEN,
    FROZEN_WITHOUT_MEMBER: 0xF000,
    CUSTOMER_OF_UNKNOWN_MEMBER: 3 | ADMITTED,
}
BALANCE = 1000
SETTINGS = Settings(max_lifetime=100, hold_quota=100, issuer=ISSUER, members=(Member(MEMBER_1, 3), Member(MEMBER_2, 0)))
NEW_KEY = derive_key(-1)
UNUSABLE_KEY = derive_key(-1, is_usable=False)


def build_accounts(account_count: int = ACCOUNT_COUNT) -> list[Account]:
    return [
        Account(derive_key(account_id), BALANCE, 10 * account_id, ATTRIBUTES_BY_ACCOUNT.get(account_id, 0))
        for account_id in range(account_count)
    ]


def build_state(height: int = 5, slots: Sequence[Slot] = ()) -> State:
    return State(height, build_accounts(), slots=list(slots))


def build_slot(label: int, sender: int = PAYER, recipient: int = PAYEE, expires_ms: int = 0, member: int = 0) -> Slot:
    """Build a hold of amount 10, with a reference that depends only on `label`."""
    return Slot(sender, recipient, derive_bytes(f"hold {label}", 16), 10, expires_ms, member)


def expect_settled(*bodies: Body) -> list[Case]:
    return expect_status(Status.SETTLED, *bodies)


def expect_skipped(*bodies: Body) -> list[Case]:
    return expect_status(SKIPPED, *bodies)


def convert_to_version1(body: Body) -> Body:
    return body._replace(version=1, lifetime=0)


def set_heights(body: Body, unused_through: int, expiry_height: int) -> Body:
    return body._replace(lifetime=expiry_height - unused_through, expiry_height=expiry_height)


def build_retry(body: Body, attempt: int = 1) -> Body:
    """Return a body with the same payment id and `unused_through`, but another transaction hash."""
    return set_heights(body, body.unused_through, body.expiry_height + attempt)


class Vector(Recorder):
    hello_version = 2
    settings = SETTINGS  # Those of the next blocks.

    @property
    def height(self) -> int:
        return self.executor.state.height

    def record_block(
        self, note: str, cases: Sequence[Case], *, time_ms: int = TIME_MS, with_outputs: int = 1, discard: bool = False
    ) -> BlockOutputs:
        """Record `execute` of the rule version in `settings`, then `commit` or `discard`."""
        bodies = [body.encode() for body, _ in cases]
        payload = encode_execute(self.height + 1, time_ms, with_outputs, self.settings, bodies)
        self.record_step(note, protocol.EXECUTE_BY_RULE_VERSION[self.settings.rule_version], payload)
        outputs = self.executor.outputs2
        actual = [(receipt.reference, receipt.status) for receipt in outputs.receipts if receipt.kind != RELEASE_KIND]
        expected = [(body.reference, status) for body, status in cases if status is not SKIPPED]
        assert actual == expected, f"{self.name}: {note}: receipts are {actual}, expected {expected}"
        self.record_block_end(discard)
        return outputs

    def record_version1_block(self, note: str, bodies: Sequence[Body], *, discard: bool = False) -> list[int]:
        """Return the receipts' statuses."""
        payload = protocol.encode_execute(self.height + 1, TIME_MS, 1, [body.encode() for body in bodies])
        self.record_step(note, protocol.EXECUTE, payload)
        self.record_block_end(discard)
        return [receipt.status for receipt in self.executor.outputs.receipts]

    def record_apply(self, note: str, write_set: WriteSet) -> None:
        self.record_step(note, protocol.APPLY_2, encode_apply(write_set))

    def build_body(self, kind: int, sender: int, value: int = 0, target: bytes | int = b"") -> Body:
        """Build a unique body with a new reference and the sender's initial key. An integer `target` is a `to`."""
        target = encode_transfer_target(target) if isinstance(target, int) else target.ljust(32, b"\x00")
        lifetime = min(10, self.settings.max_lifetime)
        reference = self.generate_reference()
        return Body(2, kind, lifetime, sender, value, self.height + lifetime, 0, reference, derive_key(sender), target)

    def build_transfer(self, sender: int = PAYER, recipient: int = PAYEE, amount: int = 1) -> Body:
        return self.build_body(Kind.TRANSFER, sender, amount, recipient)

    def build_hold(self, sender: int = PAYER, recipient: int = PAYEE, amount: int = 10, expires_ms: int = 0) -> Body:
        return self.build_body(Kind.HOLD, sender, amount, encode_hold_target(recipient, expires_ms))

    def build_post(self, hold: Body | Slot, amount: int = 10) -> Body:
        return self.build_body(Kind.POST, hold.sender, amount, hold.reference)

    def build_void(self, hold: Body | Slot) -> Body:
        return self.build_body(Kind.VOID, hold.sender, 0, hold.reference)

    def build_group(self, *legs: tuple[int, int, int]) -> list[Body]:
        """Each of `legs` is (sender, recipient, amount)."""
        return build_group([self.build_transfer(*leg) for leg in legs])

    def build_every_kind(self) -> list[Body]:
        """Build one body of each kind. All settle on `build_state` with `build_slot(0)` and `build_slot(1)`."""
        return [
            self.build_transfer(amount=7),
            self.build_body(Kind.OPEN_ACCOUNT, CUSTOMER_1, 8, NEW_KEY),
            self.build_body(Kind.ROTATE_KEY, FROZEN, 0, NEW_KEY),
            self.build_body(Kind.CANCEL, FROZEN_DEBITS),
            self.build_body(Kind.OPEN_MEMBER_ACCOUNT, MEMBER_1, 1, NEW_KEY),
            self.build_body(Kind.JOIN_MEMBER, PAYEE, 2),
            self.build_body(Kind.FREEZE, MEMBER_2, 3, CUSTOMER_2),
            self.build_body(Kind.REPLACE_KEY, MEMBER_2, CUSTOMER_2, NEW_KEY),
            self.build_body(Kind.FUND, ISSUER, 5000, FROZEN_DEBITS),
            self.build_body(Kind.DEFUND, ISSUER, 9, FROZEN_CREDITS),
            self.build_hold(CUSTOMER_1, PAYER, 11, TIME_MS + 5),
            self.build_post(build_slot(0), 4),
            self.build_void(build_slot(1)),
            *self.build_group((PAYEE, PAYER, 12)),
        ]
