"""Vectors for the upgrade (V6), write sets (V23) and checkpoints (V24)."""

from collections.abc import Iterator

from ... import execution as execution1
from ... import records as records1
from ... import state as state1
from ...protocol import APPLY, encode_apply
from ...records import MAX_HEIGHT, MAX_U64, Status, compute_transaction_hash
from ...version2.builders import derive_key
from ...version2.execution import execute_block
from ...version2.records import (
    FREE_SLOT,
    LIFETIME_LIMIT,
    OPENED_BY_MEMBER,
    Account,
    Body,
    Change,
    HoldChange,
    Kind,
    Payment,
    compute_payment_hash,
)
from ...version2.state import State, upgrade_state
from ...version2.write_set import WriteSet, merge_write_sets
from ..recorder import SKIPPED, TIME_MS, build_bucket, build_ids, derive_bytes
from .recorder import (
    ACCOUNT_COUNT,
    BALANCE,
    CUSTOMER_1,
    FROZEN,
    FROZEN_WITHOUT_MEMBER,
    ISSUER,
    MEMBER_1,
    NEW_KEY,
    PAYEE,
    PAYER,
    SETTINGS,
    UNUSABLE_KEY,
    Vector,
    build_accounts,
    build_retry,
    build_slot,
    build_state,
    convert_to_version1,
    expect_settled,
    expect_skipped,
    set_heights,
)


def build_version1_state(supply: int = ACCOUNT_COUNT * BALANCE) -> state1.State:
    """Build a state whose accounts have the bytes of `build_accounts`, but for the balance of ISSUER."""
    accounts = [records1.Account(*records1.ACCOUNT_LAYOUT.unpack(account.encode())) for account in build_accounts()]
    accounts[ISSUER] = accounts[ISSUER]._replace(balance=supply - (ACCOUNT_COUNT - 1) * BALANCE)
    return state1.State(500, accounts, {expiry: build_bucket(f"bucket {expiry}", 2) for expiry in (502, 504, 1524)})


def hash_payment(body: Body) -> bytes:
    return compute_payment_hash(body.sender, body.reference)


def record_genesis() -> Vector:
    state = state1.State(0, [records1.Account(derive_key(account_id), BALANCE, 0) for account_id in range(5)])
    vector = Vector("basic", "V6, V19-V22: the first block upgrades a genesis state", state)
    vector.record_block("an empty block", [])
    transfer = vector.build_transfer(amount=25)
    vector.record_block("one unique transfer", expect_settled(transfer))
    vector.record_block("its retry", [(build_retry(transfer), Status.DUPLICATE)])
    vector.record_block("one transfer of version 1", expect_settled(convert_to_version1(transfer)))
    return vector


def record_upgrade() -> Vector:
    vector = Vector("upgrade", "V2, V6, X8, X9: the upgrade and its discard", build_version1_state())
    frozen = convert_to_version1(vector.build_transfer(FROZEN))
    unusable = convert_to_version1(vector.build_body(Kind.OPEN_ACCOUNT, PAYER, 1, UNUSABLE_KEY))
    unique = vector.build_transfer()
    statuses = vector.record_version1_block("version 1 has none of the new rules", [frozen, unusable, unique])
    assert statuses == [Status.SETTLED] * 2
    cases = [
        (frozen, SKIPPED),
        (frozen._replace(value=2), Status.DEBITS_FROZEN),
        (unusable._replace(value=2), Status.UNUSABLE_KEY),
        (set_heights(unique, 0, unique.expiry_height), Status.SETTLED),
        (vector.build_hold(), Status.SETTLED),
        (vector.build_body(Kind.FUND, ISSUER, 5, CUSTOMER_1), Status.SETTLED),
        (vector.build_body(Kind.OPEN_MEMBER_ACCOUNT, MEMBER_1, 1, NEW_KEY), Status.SETTLED),
    ]
    last_open = vector.build_body(Kind.OPEN_MEMBER_ACCOUNT, MEMBER_1, 1, NEW_KEY)
    note = "the high bits of each entry count become attributes, and payments_after starts at 0"
    vector.record_block(note, [*cases, (last_open, Status.SETTLED)], discard=True)

    # One more entry carries into bit 48, which makes this an account that member 1 opened.
    account = records1.Account(derive_key(PAYEE), 77_000, (OPENED_BY_MEMBER << 48) + 2**48 - 1)
    payload = encode_apply(502, [records1.Change(PAYEE, account)], [])
    vector.record_step("the state has version 1 again, and its supply changes", APPLY, payload)
    assert vector.record_version1_block("an entry count has 64 bits", [frozen._replace(value=3)]) == [Status.SETTLED]
    vector.record_version1_block("a discarded block", [unusable._replace(value=3)], discard=True)
    vector.record_block("the second upgrade computes V5's values again", [*cases, (last_open, Status.ACCOUNT_QUOTA)])
    vector.record_block("a later discard keeps version 2", [], discard=True)
    vector.record_block("a retry", [(unique, Status.DUPLICATE)])
    return vector


def record_upgrade_at_supply_limit() -> Vector:
    state = build_version1_state(MAX_U64 + 1)
    vector = Vector("upgrade-at-supply-limit", "V6: only the upgrade limits the supply", state)
    vector.record_version1_block("version 1 allows a supply of 2^64", [])
    change = records1.Change(PAYER, state.accounts[PAYER]._replace(balance=BALANCE - 1))
    vector.record_step("lower the supply to 2^64 - 1", APPLY, encode_apply(502, [change], []))
    vector.record_block("upgrade", [(vector.build_body(Kind.FUND, ISSUER, 1, CUSTOMER_1), Status.SUPPLY_OVERFLOW)])
    return vector


def record_merged_apply() -> Vector:
    initial_state = build_version1_state()
    vector = Vector("apply-merged", "V6, V20, V23: a merged write set across the upgrade", initial_state)
    chain_id = vector.executor.chain_id
    legacy = convert_to_version1(vector.build_body(Kind.OPEN_ACCOUNT, FROZEN_WITHOUT_MEMBER, 5, NEW_KEY))
    version1_block = execution1.execute_block(initial_state, chain_id, 501, TIME_MS, [legacy.encode()])
    state = upgrade_state(initial_state)
    holds = [vector.build_hold()._replace(reference=build_slot(label).reference) for label in (0, 1)]
    bodies = vector.build_every_kind()
    blocks = [
        execute_block(state, chain_id, state.height + 1, TIME_MS, SETTINGS, [body.encode() for body in block])
        for block in (holds, [], bodies)
    ]
    vector.record_apply("one block of version 1, then three of version 2", merge_write_sets(blocks, [version1_block]))
    assert vector.executor.state == state
    cases = [
        *expect_skipped(legacy, bodies[0]),
        (build_retry(bodies[0]), Status.DUPLICATE),
        (vector.build_void(holds[0]), Status.UNKNOWN_HOLD),
        (vector.build_hold(), Status.SETTLED),
    ]
    outputs = vector.record_block("use the applied windows and holds", cases, time_ms=TIME_MS + 6, discard=True)
    vector.record_apply("apply the discarded block", merge_write_sets([outputs]))
    assert vector.executor.state == vector.executor.pending_state
    return vector


def record_applied_holds() -> Vector:
    holds = [build_slot(label, expires_ms=TIME_MS + label) for label in range(5)]
    vector = Vector("apply-holds", "V5, V23: holds move between slots", build_state(slots=[*holds[:4], FREE_SLOT]))
    changed = holds[3]._replace(recipient=CUSTOMER_1, amount=77, expires_ms=0, member=1)
    slots_by_note = {
        "two holds swap slots": {0: holds[1], 1: holds[0]},
        "a hold moves to a higher slot": {2: FREE_SLOT, 4: holds[2]},
        "a hold moves to a lower slot": {2: holds[2], 3: holds[3], 4: FREE_SLOT},
        "a hold returns with other fields, and free slots are appended": {
            0: changed,
            3: holds[4],
            5: FREE_SLOT,
            6: holds[1],
            7: FREE_SLOT,
            8: FREE_SLOT,
        },
    }
    for note, slots in slots_by_note.items():
        hold_changes = [HoldChange(index, slot) for index, slot in slots.items()]
        vector.record_apply(note, WriteSet(vector.height + 2, 0, hold_changes=hold_changes))
        posts = [vector.build_post(slot) for slot in slots.values() if slot != FREE_SLOT]
        vector.record_block("find a free slot and each hold", expect_settled(vector.build_hold(), *posts), discard=True)
    vector.settings = SETTINGS._replace(hold_quota=5)
    cases = [(vector.build_hold(), status) for status in (Status.SETTLED, Status.HOLD_QUOTA)]
    vector.record_block("the hold counts follow the write sets", cases)
    assert len(vector.record_block("so does expiry", [], time_ms=MAX_U64).receipts) == 4
    return vector


def record_applied_accounts() -> Vector:
    state = build_state(slots=[build_slot(0)])
    headroom = MAX_U64 - state.supply
    vector = Vector("apply-accounts", "V5, V23: the supply and opened counts after write sets", state)

    def build_change(account_id: int, balance: int, attributes: int = 0) -> Change:
        return Change(account_id, Account(derive_key(account_id), balance, 3, attributes))

    large_hold = HoldChange(0, build_slot(0)._replace(amount=10 + headroom))
    vector.record_apply("a hold raises the supply to 2^64 - 1", WriteSet(6, 0, hold_changes=[large_hold]))
    write_set = WriteSet(7, 0, [build_change(PAYEE, BALANCE + headroom)], hold_changes=[HoldChange(0, build_slot(0))])
    vector.record_apply("the supply exceeds its limit between steps 1 and 2", write_set)
    changes = [build_change(PAYER, BALANCE + headroom), build_change(PAYEE, BALANCE)]
    vector.record_apply("the supply exceeds its limit between two changes", WriteSet(8, 0, changes))
    changes = [
        build_change(PAYER, 1, 1 | OPENED_BY_MEMBER),
        build_change(CUSTOMER_1, 2, 1),
        build_change(ACCOUNT_COUNT, 3, 1 | OPENED_BY_MEMBER),
    ]
    vector.record_apply("an opened count loses one account and gains two", WriteSet(9, 0, changes))
    statuses = (Status.SETTLED, Status.ACCOUNT_QUOTA)
    cases = [(vector.build_body(Kind.OPEN_MEMBER_ACCOUNT, MEMBER_1, 1, NEW_KEY), status) for status in statuses]
    vector.record_block("open up to the quota", cases)
    return vector


def record_applied_payments() -> Vector:
    vector = Vector("apply-payments", "V23: both windows after write sets", build_state())
    vector.settings = SETTINGS._replace(max_lifetime=LIFETIME_LIMIT)
    removed, moved, ignored, repeated = bodies = [vector.build_transfer() for _ in range(4)]
    vector.record_block("consume two ids", expect_settled(removed, moved))
    heights = ((7, repeated), (8, ignored), (9, moved), (256, repeated))
    payments = [Payment(height, hash_payment(body)) for height, body in heights]
    payments += [Payment(256, payment_hash) for payment_hash in build_bucket("payments", 3)]
    transaction_ids = [
        *build_ids(256 + LIFETIME_LIMIT, "last") * 2,
        *build_ids(0, "release"),
        *build_ids(256, "expired"),
    ]
    write_set = WriteSet(256, 8, (), transaction_ids, payments)
    vector.record_apply("a hash leaves the window and enters it again", write_set)
    statuses = (Status.SETTLED, Status.DUPLICATE, Status.SETTLED, Status.DUPLICATE)
    cases = [(set_heights(body, 8, 300), status) for body, status in zip(bodies, statuses, strict=True)]
    vector.record_block("retries", [(set_heights(ignored, 7, 300), SKIPPED), *cases])
    vector.record_apply("payments_after stays far below the height", WriteSet(2**40, 8))
    retry = set_heights(moved, 2**40, 2**40 + 5)
    vector.record_block("any bucket counts, until the block's end removes it", [(retry, Status.DUPLICATE)])
    vector.record_block("the id is unused again", expect_settled(build_retry(retry)))
    write_set = WriteSet(MAX_HEIGHT, MAX_HEIGHT, payments=[Payment(MAX_HEIGHT, hash_payment(removed))])
    vector.record_apply("payments_after equals the largest height", write_set)
    return vector


def record_import() -> Vector:
    name = "import"
    state = State(1000, build_accounts(), payments_after=900, slots=[FREE_SLOT, build_slot(0), *[FREE_SLOT] * 15])
    template = Vector(name, "", state)
    oldest, newest, replayed = (template.build_transfer() for _ in range(3))
    state.append_payment(901, hash_payment(oldest))
    for height, hash_count in {901: 256, **dict.fromkeys(range(993, 1001), 1)}.items():
        for payment_hash in build_bucket(f"payments {height}", hash_count):
            state.append_payment(height, payment_hash)
    state.append_payment(1000, hash_payment(newest))
    state.append_hash(1010, compute_transaction_hash(derive_bytes(f"chain {name}"), replayed.encode()))
    for expiry in (1001, 1010 + 1024, 1000 + LIFETIME_LIMIT, 1000 + LIFETIME_LIMIT):
        state.append_hash(expiry, bytes(24))
    state.append_payment(995, bytes(24))

    vector = Vector(name, "V21, V24: a checkpoint with both windows and free slots", state)
    post, hold = template.build_post(build_slot(0)), template.build_hold()
    cases = [(oldest, Status.DUPLICATE), (newest, Status.DUPLICATE), (replayed, SKIPPED), *expect_settled(hold, post)]
    vector.record_block("use each part, and remove the oldest buckets", cases, discard=True)
    vector.record_block("the discard restored the buckets", cases, with_outputs=0)
    vector.record_block("the oldest id is unused again", expect_settled(build_retry(oldest)))
    return vector


def record_minimal_import() -> Vector:
    state = State(7, [Account(derive_key(0), MAX_U64, 0, 0xFFFF)], payments_after=7)
    vector = Vector("import-minimal", "V24: one account, the largest supply, and payments_after at the height", state)
    body = vector.build_body(Kind.CANCEL, 0)
    vector.record_block("coverage starts at the height", [(set_heights(body, 6, 9), SKIPPED), (body, Status.SETTLED)])
    return vector


def generate_vectors() -> Iterator[Vector]:
    yield record_genesis()
    yield record_upgrade()
    yield record_upgrade_at_supply_limit()
    yield record_merged_apply()
    yield record_applied_holds()
    yield record_applied_accounts()
    yield record_applied_payments()
    yield record_import()
    yield record_minimal_import()
