"""The checkpoint format of docs/internals/protocol.md, for a model of one tensor whose fragments have equal sizes."""

import json
import struct

from jinhollow_verify.merkle import compute_root
from promises.record import Event

_CHUNK_SIZE = 262_144
_HEADER_SIZE = 64


def _encode_header(parameter_count: int) -> bytes:
    return struct.pack("<4sIQ", b"JHMS", 2, parameter_count).ljust(_HEADER_SIZE, b"\0")


def split_checkpoint_file(content: bytes, parameter_count: int) -> tuple[Event, list[tuple[bytes, bytes]]]:
    """Return the file's description, and the weights and momenta of each fragment of `parameter_count` values."""
    start = 12 + struct.unpack_from("<I", content, 8)[0]
    values, size = content[start + _HEADER_SIZE :], 4 * parameter_count
    parts = [values[offset : offset + size] for offset in range(0, len(values), size)]
    return json.loads(content[12:start]), list(zip(parts[: len(parts) // 2], parts[len(parts) // 2 :], strict=True))


def compute_fragment_hash(weights: bytes, momenta: bytes) -> str:
    blob = _encode_header(len(weights) // 4) + weights + momenta
    chunks = [blob[offset : offset + _CHUNK_SIZE] for offset in range(0, len(blob), _CHUNK_SIZE)]
    prefixes = [b"jinhollow/checkpoint/v2" + struct.pack(">QQ", len(blob), index) for index in range(len(chunks))]
    return compute_root([prefix + chunk for prefix, chunk in zip(prefixes, chunks, strict=True)]).hex()
