"""`python -m qledger_model.vectors.absence`: print spec/absence-vectors.json, the cases of O6."""

import json
from collections.abc import Iterator

from ..version4.absence import AbsenceProof, build_proof, is_absence_proved, is_proof_authentic
from ..version4.execution import BlockOutputs, compute_write_set_digest
from ..version4.records import Summary, compute_order_key, encode_key
from .recorder import TIME_MS, derive_bytes

SECOND = TIME_MS // 1000
SENDER = 7
DESCRIPTION = (
    "Proofs of absence (O6), without the header. `is_authentic` is condition 1, and `is_absent` is all three. "
    "Bytes are hex, and `key` follows from the order. Siblings run from the leaf upwards, "
    "with none for a level at which the node has no partner (E14)."
)

Order = tuple[int, bytes, int]  # from, reference, created_ms
Case = dict[str, object]


def list_orders(order_count: int) -> list[Order]:
    """Return orders in SECOND and the next one, by ascending key."""
    references = (derive_bytes(f"order {index}", 16) for index in range(order_count))
    orders = [(SENDER, reference, TIME_MS + 997 * index % 2000) for index, reference in enumerate(references)]
    return sorted(orders, key=lambda order: compute_order_key(*order))


def build_outputs(orders: list[Order], seal_start: bytes, seal_end: bytes) -> BlockOutputs:
    summary = Summary(derive_bytes("salt", 16), 1000, TIME_MS + 2000, seal_start, seal_end)
    return BlockOutputs(9, [], [], [], [compute_order_key(*order) for order in orders], summary)


def build_case(
    name: str, outputs: BlockOutputs, proof: AbsenceProof, absent: list[Order], unproved: list[Order]
) -> Case:
    """Assert that `proof` is valid for the orders in `absent`, and for none in `unproved`."""
    digest = compute_write_set_digest(outputs)
    orders = []
    for order in absent + unproved:
        (sender, reference, created_ms), key = order, compute_order_key(*order)
        assert is_absence_proved(proof, digest, key) == (order in absent), f"{name}: key {key.hex()}"
        fields = {"from": sender, "reference": reference, "created_ms": created_ms}
        orders.append(fields | {"key": key, "is_absent": order in absent})
    return {
        "name": name,
        "write_set_digest": digest,
        "proof": proof._asdict() | {"leaves": [leaf._asdict() for leaf in proof.leaves]},
        "is_authentic": is_proof_authentic(proof, digest),
        "orders": orders,
    }


def generate_cases() -> Iterator[Case]:
    # The orders at odd indexes are sealed, so order 2i lies between the sealed keys i - 1 and i.
    orders = list_orders(2 * 67 + 1)
    start, end = encode_key(SECOND), encode_key(SECOND + 2)
    outside = [(SENDER, bytes(16), TIME_MS - 1), (SENDER, bytes(16), TIME_MS + 2000)]

    empty = build_outputs([], start, end)
    yield build_case("no sealed keys", empty, build_proof(empty, []), [orders[0], orders[-1]], outside)
    idle = build_outputs([], start, start)
    yield build_case("an empty range", idle, build_proof(idle, []), [], [orders[0], *outside])
    single = build_outputs([orders[1]], start, end)
    yield build_case("one sealed key", single, build_proof(single, [0]), [orders[0], orders[2]], [orders[1], *outside])
    full = build_outputs(orders[1:32:2], start, end)
    yield build_case("one full leaf", full, build_proof(full, [0]), [orders[0], orders[32]], [orders[31]])
    partial = build_outputs(orders[3:7:2], compute_order_key(*orders[2]), compute_order_key(*orders[7]))
    unproved = [orders[1], orders[3], orders[7], orders[8]]
    yield build_case("the range ends inside seconds", partial, build_proof(partial, [0]), orders[2:7:2], unproved)

    block = build_outputs(orders[1::2], start, end)  # Five leaves. The last has three keys and one sibling.
    for name, leaf_indexes, absent_indexes, unproved_indexes in (
        ("the first leaf", [0], (0, 2, 30), (1, 31, 32, 134)),
        ("an inner leaf", [2], (66, 94), (0, 64, 65, 96, 134)),
        ("the last leaf", [4], (130, 134), (0, 128, 133)),
        ("adjacent leaves", [1, 2], (34, 64, 94), (32, 63, 65, 96)),
        ("adjacent leaves at different depths", [3, 4], (128, 134), (127, 129)),
        ("leaves that are not adjacent", [0, 2], (2, 66), (32, 33, 40, 64)),
        ("no leaf, although there are sealed keys", [], (), (0, 1, 134)),
    ):
        absent, unproved = [orders[index] for index in absent_indexes], [orders[index] for index in unproved_indexes]
        yield build_case(name, block, build_proof(block, leaf_indexes), absent, unproved)

    proof = build_proof(block, [2])
    (leaf,) = proof.leaves
    altered_leaves = {
        "a sealed key is omitted": leaf._replace(keys=[leaf.keys[0], *leaf.keys[2:]]),
        "a sealed key is replaced": leaf._replace(keys=[leaf.keys[0], compute_order_key(*orders[66]), *leaf.keys[2:]]),
        "the leaf claims index 0": leaf._replace(leaf_index=0),
        "the leaf's index is out of range": leaf._replace(leaf_index=10),
        "a wrong sibling": leaf._replace(siblings=[bytes(32), *leaf.siblings[1:]]),
        "a missing sibling": leaf._replace(siblings=leaf.siblings[:-1]),
    }
    altered_proofs = {name: proof._replace(leaves=[altered]) for name, altered in altered_leaves.items()} | {
        "a wrong changes_digest": proof._replace(changes_digest=bytes(32)),
        "a lower seal_start": proof._replace(seal_start=encode_key(0)),
        "a higher seal_end": proof._replace(seal_end=encode_key(SECOND + 3)),
        "sealed_count ends at this leaf": proof._replace(sealed_count=48),
        "sealed_count is one lower": proof._replace(sealed_count=66),
        "sealed_count is 0": proof._replace(sealed_count=0, leaves=[]),
    }
    for name, altered_proof in altered_proofs.items():
        yield build_case(name, block, altered_proof, [], [orders[index] for index in (1, 67, 68, 133)])
    forged = build_proof(block, [3]).leaves[0]._replace(keys=block.sealed_keys[49:65])
    proof = proof._replace(leaves=[leaf, forged])
    yield build_case("the second leaf is forged", block, proof, [], [orders[97]])


def generate_absence_file() -> str:
    return json.dumps({"description": DESCRIPTION, "cases": list(generate_cases())}, indent=1, default=bytes.hex) + "\n"


if __name__ == "__main__":
    print(generate_absence_file(), end="")
