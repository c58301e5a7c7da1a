"""The floor and sealing (V33, V38, V41, V42, V47, V49)."""

from collections.abc import Iterator

from ...records import MAX_U64, Status
from ...version2.records import MAX_U32
from ...version4.records import MAX_CLOCK_SKEW_MS, MAX_TIME_MS, encode_key
from ..recorder import SKIPPED, TIME_MS
from ..version2.recorder import expect_settled, expect_skipped
from .recorder import FLOOR_MS, FLOOR_SECOND, LIFETIME_MS, SECOND, SETTINGS, Vector, build_bucket, build_state


def record_floor_steps() -> Vector:
    window = {FLOOR_SECOND: build_bucket("first", 2), FLOOR_SECOND + 6: build_bucket("second", 3)}
    vector = Vector("floor-steps", "V41, V42: halts and clock jumps in both directions", build_state(window))
    vector.settings4 = SETTINGS._replace(max_floor_step_ms=5000)
    vector.record_floor("within a second, nothing is sealed", TIME_MS + 999, FLOOR_MS + 999)
    vector.record_floor("the second closes", TIME_MS + 1000, FLOOR_MS + 1000, 2)
    vector.record_floor("a jump moves it by one step", TIME_MS + 10**12, FLOOR_MS + 6000)
    vector.record_floor("it never falls", TIME_MS, FLOOR_MS + 6000)
    vector.record_floor("time_ms is below lifetime_ms", 1, FLOOR_MS + 6000)
    backlog = expect_settled(vector.build_payment(FLOOR_MS + 6000), vector.build_payment())
    outputs = vector.record_orders("a backlog survives a halt", backlog, time_ms=TIME_MS + 1_800_000)
    assert len(outputs.sealed_keys) == 4
    vector.settings4 = SETTINGS._replace(max_floor_step_ms=0)
    vector.record_floor("a step of 0", MAX_TIME_MS, FLOOR_MS + 11_000)
    vector.settings4 = SETTINGS._replace(lifetime_ms=MAX_U32)
    vector.record_floor("a longer lifetime", TIME_MS + 20_000, FLOOR_MS + 11_000)
    vector.settings4 = SETTINGS._replace(lifetime_ms=0, max_floor_step_ms=MAX_U32, window_limit=MAX_U64)
    vector.record_floor("a lifetime of 0", TIME_MS + 1, TIME_MS + 1)
    vector.record_floor("a step without a limit", MAX_TIME_MS, MAX_TIME_MS, 1, discard=True)
    vector.settings4 = vector.settings4._replace(max_floor_step_ms=MAX_U32 - 1)
    vector.record_floor("the largest limited step", MAX_TIME_MS, TIME_MS + MAX_U32, 1)
    return vector


def record_window_limit() -> Vector:
    window = {FLOOR_SECOND + offset: build_bucket(f"bucket {offset}", 3) for offset in (0, 2, 5, 9)}
    vector = Vector("window-limit", "V41: the hash count raises the floor", build_state(window))
    for limit, closed_seconds, sealed_count in ((12, 0, 0), (11, 1, 3), (9, 1, 3), (8, 3, 6), (3, 6, 9), (0, 10, 12)):
        vector.settings4 = SETTINGS._replace(window_limit=limit)
        vector.record_floor(f"window_limit {limit}", TIME_MS, FLOOR_MS + 1000 * closed_seconds, sealed_count, True)
    vector.settings4 = SETTINGS._replace(window_limit=2**32 + 1)
    vector.record_floor("window_limit has 64 bits", TIME_MS, FLOOR_MS)
    vector.settings4 = SETTINGS._replace(window_limit=9)
    vector.record_floor("time moves the floor first", TIME_MS + 1500, FLOOR_MS + 1500, 3)
    cases = expect_settled(*(vector.build_payment(FLOOR_MS + 1500) for _ in range(2)))
    assert vector.record_orders("the limit applies after all bodies", cases).summary.floor_ms == FLOOR_MS + 2000
    vector.settings4 = SETTINGS._replace(window_limit=0)
    outputs = vector.record_orders(
        "the floor passes the block's time", expect_settled(vector.build_payment(TIME_MS + 60_000))
    )
    assert outputs.summary.floor_ms == TIME_MS + 61_000
    vector.record_orders("no time is valid", expect_skipped(*map(vector.build_payment, (TIME_MS, TIME_MS + 61_000))))
    return vector


def record_sealing() -> Vector:
    """The hashes differ in single bytes, and the seconds cross a byte boundary, so another order changes the reply."""
    first_second = FLOOR_SECOND | 0xFF
    hashes = [(value << 8 * index).to_bytes(16, "little") for index in (0, 7, 8, 15) for value in (0xFF, 0x80, 1)]
    window = {first_second: [b"\xff" * 16, *hashes, bytes(16)], first_second + 1: [bytes(16)]}
    sizes = 15, 16, 17, 33, 256, 257
    window |= {first_second + 2 + index: build_bucket(f"size {size}", size) for index, size in enumerate(sizes)}
    window |= {first_second + 100 + index: build_bucket("shared") for index in range(17)}
    vector = Vector("sealing", "V33, V42, V47: the order of keys, and the sizes of leaves", build_state(window))
    for index, size in enumerate((15, *sizes)):
        floor_ms = (first_second + 2 + index) * 1000
        vector.record_floor(f"{size} keys", floor_ms + LIFETIME_MS, floor_ms, size)
    floor_ms = (first_second + 116) * 1000
    vector.record_floor("one hash in many buckets", floor_ms + LIFETIME_MS, floor_ms, 16)
    return vector


def record_partly_sealed() -> Vector:
    builder = Vector("builder", "", build_state())
    sealed, pending, *_ = sorted((builder.build_payment() for _ in range(8)), key=lambda body: body.order_key)
    partial = [*build_bucket("partial", 20), sealed.order_key[8:]]
    cursor = encode_key(FLOOR_SECOND - 3, sorted(partial)[-3])
    assert sealed.order_key[8:] < cursor[8:]
    window = {FLOOR_SECOND - 3: partial, FLOOR_SECOND - 1: [pending.order_key[8:]], SECOND: build_bucket("open", 2)}
    vector = Vector("partly-sealed", "V40 to V42, V49: closed buckets", build_state(window, seal_cursor=cursor))
    vector.settings4 = SETTINGS._replace(window_limit=4)
    for discard in (True, False):
        cases = [(sealed, Status.DUPLICATE), (pending, Status.DUPLICATE), (sealed, SKIPPED)]
        outputs = vector.record_orders("they exclude, and do not count as open", [*cases], discard=discard)
        assert (outputs.sealed_keys[0], len(outputs.sealed_keys), outputs.summary.floor_ms) == (cursor, 4, FLOOR_MS)
    vector.record_floor("nothing is sealed twice", TIME_MS, FLOOR_MS)
    return vector


def record_time_limits() -> Iterator[Vector]:
    vector = Vector("time-minimum", "V40 to V42 at time 0", build_state(floor_ms=0))
    cases = expect_settled(vector.build_payment(0), vector.build_payment(MAX_CLOCK_SKEW_MS))
    vector.record_orders("created_ms 0", cases, time_ms=0)
    vector.record_floor("second 0 is sealed", LIFETIME_MS + 1000, 1000, 1)
    yield vector

    vector = Vector("time-maximum", "V38, V40 to V43 at the last time", build_state(floor_ms=MAX_TIME_MS - 1))
    last_ms = MAX_TIME_MS + MAX_CLOCK_SKEW_MS
    cases = expect_settled(vector.build_payment(last_ms), vector.build_record(created_ms=last_ms))
    vector.record_orders("above 2^63", cases + expect_skipped(vector.build_payment(last_ms + 1)), time_ms=MAX_TIME_MS)
    vector.settings4 = SETTINGS._replace(window_limit=1)
    vector.record_floor("the highest floor", MAX_TIME_MS, (last_ms // 1000 + 1) * 1000, 2)
    vector.record_floor("it stays", 0, (last_ms // 1000 + 1) * 1000)
    yield vector


def generate_vectors() -> Iterator[Vector]:
    yield from (record_floor_steps(), record_window_limit(), record_sealing(), record_partly_sealed())
    yield from record_time_limits()
