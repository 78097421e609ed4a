"""Ed25519 verification by the ZIP-215 rules. OpenSSL and libsodium refuse signatures that these rules accept."""

import functools
import hashlib

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME) % FIELD_PRIME
_SQUARE_ROOT_OF_MINUS_ONE = pow(2, (FIELD_PRIME - 1) // 4, FIELD_PRIME)

Point = tuple[int, int, int, int]
"""Extended coordinates (X, Y, Z, T), with x = X/Z, y = Y/Z and xy = T/Z."""


def decode_point(encoded: bytes) -> Point:
    """Decode any encoding of a curve point, including y >= FIELD_PRIME and x = 0 with the sign bit set."""
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    x_squared = (y * y - 1) * pow(_CURVE_D * y * y + 1, -1, FIELD_PRIME) % FIELD_PRIME
    x = pow(x_squared, (FIELD_PRIME + 3) // 8, FIELD_PRIME)
    if x * x % FIELD_PRIME != x_squared:
        x = x * _SQUARE_ROOT_OF_MINUS_ONE % FIELD_PRIME
    if x * x % FIELD_PRIME != x_squared:
        raise ValueError(f"{encoded.hex()} does not encode a curve point")
    if x % 2 != sign:
        x = -x
    return x, y, 1, x * y % FIELD_PRIME


def add_points(first: Point, second: Point) -> Point:
    """The complete addition formula of RFC 8032, section 5.1.4."""
    a = (first[1] - first[0]) * (second[1] - second[0]) % FIELD_PRIME
    b = (first[1] + first[0]) * (second[1] + second[0]) % FIELD_PRIME
    c = 2 * _CURVE_D * first[3] * second[3] % FIELD_PRIME
    d = 2 * first[2] * second[2] % FIELD_PRIME
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % FIELD_PRIME, g * h % FIELD_PRIME, f * g % FIELD_PRIME, e * h % FIELD_PRIME


def multiply_point(scalar: int, point: Point) -> Point:
    """Double and add. It is not constant-time, which verification does not need."""
    result = (0, 1, 1, 0)
    for bit in f"{scalar:b}":
        result = add_points(result, result)
        if bit == "1":
            result = add_points(result, point)
    return result


BASE_POINT = decode_point(bytes([0x58] + 31 * [0x66]))


@functools.lru_cache(maxsize=1 << 12)
def is_valid_public_key(public_key: bytes) -> bool:
    """Return whether `public_key` is a canonical encoding of a point that does not have small order.

    Under a key of small order, anyone can make a signature that ZIP-215 accepts.
    """
    try:
        point = decode_point(public_key)
    except ValueError:
        return False
    return point[1] < FIELD_PRIME and multiply_point(8, point)[0] != 0


@functools.lru_cache(maxsize=1 << 14)  # Documents repeat the certificates of their transitions.
def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Return whether s < GROUP_ORDER and [8][s]B = [8]R + [8][k]A."""
    try:
        key_point, commitment = decode_point(public_key), decode_point(signature[:32])
    except ValueError:
        return False
    response = int.from_bytes(signature[32:], "little")
    challenge = int.from_bytes(hashlib.sha512(signature[:32] + public_key + message).digest(), "little") % GROUP_ORDER
    left = multiply_point(8 * response, BASE_POINT)
    right = multiply_point(8, add_points(commitment, multiply_point(challenge, key_point)))
    return response < GROUP_ORDER and all(
        (left[axis] * right[2] - right[axis] * left[2]) % FIELD_PRIME == 0 for axis in (0, 1)
    )
