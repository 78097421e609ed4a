"""Updates whose values follow from a name, so that a record need not hold them."""

import base64
import json
import random
import struct

_HIGH_BYTES = bytes(0x3B | byte & 0x80 for byte in range(256))


def generate_values(name: str, parameter_count: int) -> bytes:
    """Return BF16 values with random signs, and magnitudes from 2^-9 to 2^-7."""
    values = bytearray(random.Random(name).randbytes(2 * parameter_count))
    values[1::2] = values[1::2].translate(_HIGH_BYTES)
    return bytes(values)


def decode_values(name: str, parameter_count: int, prefix_count: int) -> tuple[float, ...]:
    """Return the first `prefix_count` values of the update `name`."""
    values, widened = generate_values(name, parameter_count)[: 2 * prefix_count], bytearray(4 * prefix_count)
    widened[2::4], widened[3::4] = values[::2], values[1::2]
    return struct.unpack(f"<{prefix_count}f", widened)


def encode_safetensors(name: str, parameter_count: int, scores: bytes = b"") -> bytes:
    values = generate_values(name, parameter_count)
    tensor = {"dtype": "BF16", "shape": [parameter_count], "data_offsets": [0, len(values)]}
    metadata = {"scores": base64.b64encode(scores).decode()} if scores else {}
    header = json.dumps({"__metadata__": metadata, "w": tensor}).encode()
    return struct.pack("<Q", len(header)) + header + values
