"""Vectors for tree shapes (E14 to E16), write sets (E17), checkpoints (E18) and discard (X8)."""

from collections.abc import Iterator

from ..execution import BlockOutputs, execute_block, merge_write_sets
from ..records import MAX_LIFETIME, Status, compute_transaction_hash
from ..state import State
from .recorder import (
    SKIPPED,
    TIME_MS,
    Case,
    Vector,
    build_accounts,
    build_bucket,
    build_changes,
    build_ids,
    derive_key,
    expect_settled,
    expect_status,
)


def build_opens(vector: Vector, final_account_count: int) -> list[Case]:
    new_ids = range(len(vector.state.accounts), final_account_count)
    return expect_settled(*(vector.build_open(0, 1, derive_key(account_id)) for account_id in new_ids))


def record_account_growth() -> Vector:
    vector = Vector("account-growth", "E14-E16: the account tree grows from 1 to 513", State(0, build_accounts(1)))
    for account_count in (2, 7, 8, 9, 16, 17, 24, 25, 32, 33, 40, 41, 56, 57, 64, 65):
        vector.record_block(f"open up to {account_count} accounts", build_opens(vector, account_count))
    for account_count in (128, 256, 512):
        changes = build_changes(*range(len(vector.state.accounts), account_count))
        vector.record_apply(f"append up to {account_count} accounts", vector.state.height + 1, changes)
        vector.record_block("add a tree level", build_opens(vector, account_count + 1), discard=True)
        vector.record_block("write the last account", expect_settled(vector.build_transfer(0, account_count - 1)))
        vector.record_block("add the tree level again", build_opens(vector, account_count + 1))
    return vector


def record_output_sizes() -> Vector:
    state = State(0, build_accounts(1025))
    vector = Vector("output-sizes", "E13-E16: receipt and change counts around leaf boundaries", state)
    for size in (7, 8, 9, 16, 17, 65):
        account_ids = [(1024 + index * 389) % 1025 for index in range(size)]
        bodies = (vector.build_transfer(account_ids[index - 1], account_ids[index]) for index in range(size))
        vector.record_block(f"{size} receipts and {size} changes", expect_settled(*bodies))
    return vector


def record_large_buckets() -> Vector:
    hash_counts = {20: 254, 21: 510, 22: 767}
    window = {expiry: build_bucket(f"bucket {expiry}", hash_count) for expiry, hash_count in hash_counts.items()}
    state = State(5, build_accounts(2), window)
    vector = Vector("large-buckets", "E3, E15, E16, X8: buckets cross 256, 512, 768 and 1,024 hashes", state)

    def build_additions(addition_count: int) -> list[Case]:
        expiries = list(hash_counts) * addition_count
        return expect_settled(*(vector.build_transfer(0, 1, expiry=expiry) for expiry in expiries))

    additions = build_additions(3)
    vector.record_block("cross the leaf boundaries", additions, discard=True)
    vector.record_block("empty block after the discard", [])
    for index in range(3):
        vector.record_block("add one discarded hash to each bucket", additions[3 * index : 3 * index + 3])
    vector.record_block("replays", [(body, SKIPPED) for body, _ in additions])
    vector.record_apply("apply 255 ids, up to 1,025 hashes", 11, (), build_ids(22, "applied", 255))
    bodies = [vector.build_transfer(index % 2, 1 - index % 2, expiry=23) for index in range(257)]
    vector.record_block("create a bucket of 257 hashes", expect_settled(*bodies), with_outputs=0)
    vector.record_apply("advance", 19)
    vector.record_block("add to a two-leaf bucket and remove it", build_additions(1), discard=True)
    for _ in range(4):
        vector.record_block("remove a bucket", [])
    return vector


def record_many_buckets() -> Vector:
    vector = Vector("many-buckets", "E3, E11, E16: up to 70 buckets, created out of order", State(0, build_accounts(2)))
    for expiries in ([20, 14, 17, 13, 19, 15, 18], [16], [12], range(28, 21, -1), [21], range(1028, 975, -1)):
        bodies = (vector.build_transfer(0, 1, expiry=expiry) for expiry in expiries)
        vector.record_block(f"create {len(expiries)} buckets", expect_settled(*bodies), with_outputs=0)
    vector.record_apply("advance", 11)
    for _ in range(7):
        vector.record_block("remove the first bucket", [])
    vector.record_apply("remove many buckets", 1023)
    body = vector.build_transfer(0, 1, expiry=1023 + MAX_LIFETIME)
    vector.record_block("largest expiry", expect_settled(body))
    body = vector.build_transfer(0, 1, expiry=1024 + MAX_LIFETIME)
    vector.record_block("expiry congruent to a removed bucket modulo 1,024", expect_settled(body))
    return vector


def record_discard() -> Vector:
    window = {8: build_bucket("first", 2), 9: build_bucket("second", 1), 7 + MAX_LIFETIME: build_bucket("last", 1)}
    state = State(7, build_accounts(8), window)
    vector = Vector("discard", "X8, E18: discard restores accounts, height and window", state)
    transfer = vector.build_transfer
    vector.record_block("remove an imported bucket", [], discard=True)
    expiring = transfer(0, 1, expiry=9)
    vector.record_block("add a hash that expires next", expect_settled(expiring))
    cases = [
        (expiring, SKIPPED),
        *build_opens(vector, 18),
        *expect_settled(*(transfer(1, 2, 5, expiry) for expiry in (9, 10, 7 + MAX_LIFETIME, 8 + MAX_LIFETIME))),
        *expect_settled(vector.build_rotation(3, derive_key(-1)), transfer(17, 7)),
    ]
    vector.record_block("change every part of the state", cases, discard=True)
    vector.record_block("the same block, with_outputs 0", cases, with_outputs=0, discard=True)
    vector.record_block("empty block", [], discard=True)
    different_cases = [
        (expiring, SKIPPED),
        (transfer(8, 0), Status.UNKNOWN_SENDER),
        (transfer(0, 17), Status.UNKNOWN_RECIPIENT),
        *expect_settled(transfer(3, 4, 1000), vector.build_open(5, 9, derive_key(-2))),
    ]
    vector.record_block("a different block", different_cases, discard=True)
    outputs = vector.record_block("the first block again", cases, discard=True)
    expected_root = vector.executor.pending_state.compute_root()
    vector.record_apply("apply the discarded block's write set", 9, *merge_write_sets([outputs]))
    assert vector.state.compute_root() == expected_root
    vector.record_block("replay the applied block", [(body, SKIPPED) for body, _ in cases], discard=True)
    vector.record_block("empty block", [])
    return vector


def record_imported_window() -> Vector:
    name, description = "imported-window", "E7, E18: hashes from a checkpoint prevent replays"
    template = Vector(name, description, State(100, build_accounts(2)))
    bodies = [template.build_transfer(0, 1, expiry=expiry) for expiry in (101, 102, 102, 100 + MAX_LIFETIME)]
    other_bucket = template.build_transfer(1, 0, expiry=103)
    for body, expiry in [*((body, body.expiry_height) for body in bodies), (other_bucket, 104)]:
        template.state.append_hash(expiry, compute_transaction_hash(template.executor.chain_id, body.encode()))
    # Stored hashes that differ from a body's hash in one bit must not match it.
    similar = template.build_transfer(1, 0, expiry=105)
    for offset in (0, 8, 16, 23):
        similar_hash = bytearray(compute_transaction_hash(template.executor.chain_id, similar.encode()))
        similar_hash[offset] ^= 1
        template.state.append_hash(105, bytes(similar_hash))
    vector = Vector(name, description, template.state)
    vector.record_block(
        "only the exact hash in the body's own bucket is a replay",
        expect_status(SKIPPED, *bodies) + expect_settled(other_bucket, similar),
    )
    return vector


def record_apply() -> Vector:
    vector = Vector("apply", "E17, X6: single and merged write sets", State(0, build_accounts(7)))
    transfer = vector.build_transfer
    blocks = [
        [transfer(0, 1, 5, 1), transfer(1, 2, 5, 3), vector.build_open(2, 9, derive_key(7)), transfer(3, 3, 1, 4)],
        [transfer(7, 0, 2, 4), vector.build_open(7, 3, derive_key(8)), transfer(0, 1, 5, MAX_LIFETIME + 1)],
        [vector.build_rotation(8, derive_key(-1)), transfer(1, 0, 7, 3), transfer(4, 5, 1, 4)],
    ]
    expected_state = vector.state.copy()
    outputs: list[BlockOutputs] = [
        execute_block(expected_state, vector.executor.chain_id, height, TIME_MS, [body.encode() for body in bodies])
        for height, bodies in enumerate(blocks, start=1)
    ]
    vector.record_apply("three merged write sets", 3, *merge_write_sets(outputs))
    assert vector.state == expected_state
    replays = expect_status(SKIPPED, *(body for bodies in blocks for body in bodies))
    vector.record_block("applied ids prevent replays", replays + expect_settled(transfer(7, 8)))
    vector.record_apply("empty write set", 5)
    expiries = (6 + MAX_LIFETIME, 0, 7, 6, 10, 5, 7)
    ids = [build_ids(expiry, f"boundary {index}")[0] for index, expiry in enumerate(expiries)]
    vector.record_apply("expiry boundaries; replace and append accounts", 6, build_changes(0, 8, 9, 10), ids)
    vector.record_block("append to the bucket with the largest expiry", expect_settled(transfer(0, 10, 1, expiries[0])))
    ids = build_ids(10 + MAX_LIFETIME, "congruent") + build_ids(10, "expired") + build_ids(13, "existing")
    vector.record_apply("an expiry congruent modulo 1,024 to a bucket that this apply removes", 10, (), ids)
    ids = build_ids(2**40 + 10, "new") + build_ids(13, "old") + build_ids(2**40 + MAX_LIFETIME, "last")
    vector.record_apply("a height jump removes every earlier bucket", 2**40, build_changes(*range(5, 40)), ids)
    vector.record_block("execute after the jump", expect_settled(transfer(39, 0)))
    return vector


def record_repeated_hashes() -> Vector:
    state = State(0, build_accounts(2), {3: build_bucket("imported", 2) * 2})
    vector = Vector("repeated-hashes", "E17, E18: a bucket keeps every occurrence of a repeated hash", state)
    body = vector.build_transfer(0, 1, expiry=3)
    _, ids = merge_write_sets([vector.record_block("add a hash", expect_settled(body))])
    ids += build_ids(3, "imported") + build_ids(4, "applied") * 2
    vector.record_apply("repeat executed, imported and applied hashes", 2, (), ids)
    cases = expect_status(SKIPPED, body) + expect_settled(vector.build_transfer(0, 1, expiry=4))
    vector.record_block("replay a repeated hash and remove its bucket", cases, discard=True)
    vector.record_block("the same block after the discard", cases)
    return vector


def generate_vectors() -> Iterator[Vector]:
    yield from (record_account_growth(), record_output_sizes(), record_large_buckets(), record_many_buckets())
    yield from (record_discard(), record_imported_window(), record_apply(), record_repeated_hashes())
