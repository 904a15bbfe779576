"""Ed25519 signatures, checked as ZIP-215 says."""

import json
from hashlib import sha256, sha512

from nacl.bindings import crypto_core_ed25519_add as add
from nacl.exceptions import BadSignatureError, CryptoError
from nacl.signing import VerifyKey

from ..results import Json
from .encoding import unhex

ZERO, BASE = b"\1" + bytes(31), b"\x58" + b"\x66" * 31
ORDER = 2**252 + 27742317777372353535851937790883648493


def signed_text(document: Json, kind: str) -> bytes:
    """What the fleet key signs of evidence, a late record or an extract."""
    rest = {key: value for key, value in document.items() if key != "signature"}
    canonical = json.dumps(rest, sort_keys=True, separators=(",", ":"), ensure_ascii=False)
    return f"tallyproof {kind} v1".encode() + sha256(canonical.encode()).digest()


def signed(key: str, text: bytes, signature: str) -> bool:
    try:
        VerifyKey(unhex(key)).verify(text, unhex(signature))
    except BadSignatureError:
        return signed_with_cofactor(unhex(key), text, unhex(signature))
    return True


def signed_with_cofactor(key: bytes, text: bytes, signature: bytes) -> bool:
    """ZIP-215's equation, 8sB = 8(R + kA). libsodium refuses some signatures that satisfy it."""
    point, scalar = signature[:32], int.from_bytes(signature[32:], "little")
    challenge = int.from_bytes(sha512(point + key + text).digest(), "little") % ORDER
    try:
        return scalar < ORDER and times(8 * scalar, BASE) == times(8, add(point, times(challenge, add(key, ZERO))))
    except CryptoError:  # The key or R is not on the curve.
        return False


def times(number: int, point: bytes) -> bytes:
    """By adding, since libsodium multiplies only points of prime order."""
    total = ZERO
    for bit in f"{number:b}":
        total = add(total, total)
        if bit == "1":
            total = add(total, point)
    return total
