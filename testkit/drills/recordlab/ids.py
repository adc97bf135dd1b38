"""The ids under which a payee of version 4 reserves a payment with a UETR, by docs/formats/post.md."""
import hashlib
import struct
import uuid


def text(value: str) -> bytes:
    return struct.pack(">I", len(value)) + value.encode()


def first_reservation_of(uetr: str) -> str:
    digest = bytearray(hashlib.sha256(text("reservation/1") + text(str(uuid.UUID(uetr))) + struct.pack(">I", 1)).digest()[:16])
    digest[6], digest[8] = digest[6] & 0x0F | 0x80, digest[8] & 0x3F | 0x80
    return digest.hex()
