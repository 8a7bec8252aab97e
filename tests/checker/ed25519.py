"""Ed25519 by the rules of ZIP-215, so that a receipt binds here exactly when it binds the mesh."""

from functools import cache
from hashlib import sha512

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
BASE = bytes([0x58] + [0x66] * 31)

Point = tuple[int, int, int]  # projective: x, y, z


@cache
def verify(key: bytes, message: bytes, signature: bytes) -> bool:
    """libsodium is quick and accepts only what ZIP-215 does; the rest gets the slow equation."""
    try:
        VerifyKey(key).verify(message, signature)
        return True
    except BadSignatureError:
        a, r, b = decompress(key), decompress(signature[:32]), decompress(BASE)
        s = int.from_bytes(signature[32:], "little")
        if a is None or r is None or b is None or s >= ORDER:
            return False
        k = int.from_bytes(sha512(signature[:32] + key + message).digest(), "little") % ORDER
        (x1, y1, z1), (x2, y2, z2) = times(8 * s, b), times(8, add(r, times(k, a)))
        return (x1 * z2 - x2 * z1) % P == 0 and (y1 * z2 - y2 * z1) % P == 0


def decompress(raw: bytes) -> Point | None:
    odd, y = divmod(int.from_bytes(raw, "little"), 2**255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    root = pow(square, (P + 3) // 8, P)
    for x in (root, root * pow(2, (P - 1) // 4, P) % P):
        if x * x % P == square:
            return (x if x % 2 == odd else -x % P, y % P, 1)
    return None


def add(first: Point, second: Point) -> Point:
    (x1, y1, z1), (x2, y2, z2) = first, second
    z, xx, yy = z1 * z2 % P, x1 * x2 % P, y1 * y2 % P
    minus, plus = z * z - D * xx * yy, z * z + D * xx * yy
    return (z * minus * (x1 * y2 + y1 * x2) % P, z * plus * (yy + xx) % P, minus * plus % P)


def times(scalar: int, point: Point) -> Point:
    total = (0, 1, 1)
    for bit in f"{scalar:b}":
        total = add(total, total)
        if bit == "1":
            total = add(total, point)
    return total
