"""Keys at the boundaries of V18. They come from point arithmetic, which `is_usable_key` does not use."""

from functools import cache

from .keys import D, P, compute_x_squared

Point = tuple[int, int]

IDENTITY = (0, 1)
PRIME_ORDER = 2**252 + 27742317777372353535851937790883648493
BASE_POINT_Y = 4 * pow(5, -1, P) % P
# The values of y that also have a non-canonical encoding, y + P.
SMALL_Y_VALUES = range(2**255 - P)


def add_points(first: Point, second: Point) -> Point:
    (x1, y1), (x2, y2) = first, second
    product = D * x1 * x2 * y1 * y2
    return (x1 * y2 + x2 * y1) * pow(1 + product, -1, P) % P, (y1 * y2 + x1 * x2) * pow(1 - product, -1, P) % P


def multiply_point(scalar: int, point: Point) -> Point:
    result = IDENTITY
    for bit in f"{scalar:b}":
        result = add_points(result, result)
        if bit == "1":
            result = add_points(result, point)
    return result


def find_point(y: int) -> Point | None:
    """Return a point with this `y`, if there is one (RFC 8032, section 5.1.3)."""
    x_squared = compute_x_squared(y)
    root = pow(x_squared, (P + 3) // 8, P)
    return next(((x, y) for x in (root, root * pow(2, (P - 1) // 4, P) % P) if x * x % P == x_squared), None)


def encode_keys(y_values: list[int]) -> list[bytes]:
    """Encode each y with both values of the sign bit."""
    return [(y + sign_bit).to_bytes(32, "little") for y in y_values for sign_bit in (0, 2**255)]


@cache
def list_small_order_points() -> list[Point]:
    """Return all eight, starting with the identity."""
    candidates = (multiply_point(PRIME_ORDER, point) for point in map(find_point, SMALL_Y_VALUES) if point)
    generator = next(point for point in candidates if multiply_point(4, point) != IDENTITY)
    return [multiply_point(scalar, generator) for scalar in range(8)]


@cache
def list_unusable_keys() -> dict[str, list[bytes]]:
    non_points = [y for y in (*SMALL_Y_VALUES, *range(P - 8, P)) if find_point(y) is None]
    return {
        "points of small order": encode_keys(sorted({y for _, y in list_small_order_points()})),
        "non-canonical encodings of y": encode_keys([y + P for y in SMALL_Y_VALUES]),
        "values of y without a point": encode_keys(non_points),
    }


@cache
def list_usable_keys() -> dict[str, list[bytes]]:
    base_point = find_point(BASE_POINT_Y)
    assert base_point is not None
    mixed_order_points = [add_points(base_point, point) for point in list_small_order_points()[1:]]
    return {
        "the base point": encode_keys([BASE_POINT_Y]),
        "points of mixed order": encode_keys([y for _, y in mixed_order_points]),
        "the smallest and largest usable y": encode_keys([3, 4, P - 4, P - 3]),
    }
