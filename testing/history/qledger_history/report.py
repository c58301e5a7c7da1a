"""The checks, the promise that each covers, and their findings."""

from collections import Counter
from dataclasses import dataclass, field

from .history import Json

MAX_EXAMPLES = 5

# docs/internals/promises.md explains each.
PROMISE_BY_CHECK = {
    "agreement": "P1",
    "certificate": "P1",
    "chain_link": "P1",
    "ancestry": "P1",
    "execution": "P1",
    "supply": "P1",
    "durability": "P2",
    "receipt": "P2",
    "exit_status": "P2",
    "order_outcome": "P2",
    "row_result": "P2",
    "finalized_read": "P3",
    "min_height": "P3",
    "monotonic_node": "P3",
    "linearizable_read": "P3",
    "monotonic_command": "P3",
    "restart_freshness": "P3",
    "false_dispute": "P4",
    "recovery": "P4",
    "false_accusation": "P5",
    "exactly_once": "A1",
    "order_once": "A1",
    "cancelled": "A1",
    "single_outcome": "A1",
    "payment_once": "A1",
    "order_paid_once": "A1",
    "row_paid_once": "A1",
    "expired": "A2",
    "stale_result": "A3",
    "unknown": "A3",
    "payment_lookup": "A3",
    "unresolved": "A4",
    "row_unresolved": "A4",
    "signature": "A5",
    "refusal": "A6",
    "proof": "A7",
    "ancestry_proof": "A7",
    "statement": "A8",
    "reconciliation": "A8",
    "response_format": "A9",
}


@dataclass
class Report:
    examples: dict[str, list[str]] = field(default_factory=dict)
    violation_counts: Counter[str] = field(default_factory=Counter)
    # How much was checked, by name.
    summary: Counter[str] = field(default_factory=Counter)

    def add_violation(self, check: str, detail: str) -> None:
        self.violation_counts[check] += 1
        if len(self.examples.setdefault(check, [])) < MAX_EXAMPLES:
            self.examples[check].append(detail)

    def merge_report(self, other: "Report") -> None:
        self.violation_counts.update(other.violation_counts)
        self.summary.update(other.summary)
        for check, examples in other.examples.items():
            self.examples[check] = (self.examples.get(check, []) + examples)[:MAX_EXAMPLES]

    def list_violations(self) -> list[Json]:
        return [
            {"promise": PROMISE_BY_CHECK[check], "check": check, "count": count, "examples": self.examples[check]}
            for check, count in self.violation_counts.items()
        ]
