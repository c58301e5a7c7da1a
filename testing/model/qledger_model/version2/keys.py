"""Usable keys (V18), on the curve -x² + y² = 1 + d x² y²."""

from functools import lru_cache

P = 2**255 - 19
D = -121665 * pow(121666, -1, P) % P


def compute_x_squared(y: int) -> int:
    """The denominator is never zero, because -1 / d is not a square."""
    return (y * y - 1) * pow(D * y * y + 1, -1, P) % P


def is_square(value: int) -> bool:
    """Euler's criterion, zero included."""
    return pow(value, (P - 1) // 2, P) in (0, 1)


@lru_cache(maxsize=4096)
def is_usable_key(key: bytes) -> bool:
    y = int.from_bytes(key, "little") % 2**255
    if y >= P or not is_square(compute_x_squared(y)):
        return False
    # The y of a doubled point does not depend on the sign of x, and only the identity has y = 1.
    for _ in range(3):
        x_squared = compute_x_squared(y)
        y = (y * y + x_squared) * pow(1 - D * x_squared * y * y, -1, P) % P
    return y != 1
