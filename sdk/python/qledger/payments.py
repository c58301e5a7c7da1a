"""Orders with one result per sender and reference."""

from dataclasses import dataclass, field

from .actions import Action, encode_action
from .arguments import Reference, Timestamp, check_integer, parse_creation_time, parse_reference
from .transactions import Order


@dataclass(frozen=True, slots=True)
class Payment:
    """`created_at` is when the order was created, before its first attempt. Store it with the reference.

    `unused_through` states the same as a height. A value of either that is too late can pay twice. Without both, the
    client looks the reference up at every listed node before it signs.
    """

    sender: int
    reference: Reference
    action: Action
    deadline_ms: int = field(default=0, kw_only=True)
    created_at: Timestamp | None = field(default=None, kw_only=True)
    unused_through: int | None = field(default=None, kw_only=True)

    def encode_order(self) -> Order:
        payment_id = check_integer("sender", self.sender, 32), parse_reference(self.reference)
        check_integer("unused_through", self.unused_through or 0, 63)
        deadline_ms = check_integer("deadline_ms", self.deadline_ms, 64)
        created_at_ms = None if self.created_at is None else parse_creation_time(self.created_at)
        action = encode_action(self.action)
        return Order(payment_id, action, deadline_ms, self.unused_through, 0, created_at_ms)
