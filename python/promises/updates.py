"""Updates whose values follow from a name, so that a record need not hold them."""

import base64
import json
import math
import random
import struct
from collections.abc import Sequence

BLOCK_SIZE = 64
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


def quantize_values(values: Sequence[float], bit_count: int) -> list[float]:
    """Return `values` as an update or an aggregate of `bit_count` bits has them. The error of 3 and more is ignored."""
    if bit_count > 2:
        return list(values)
    quantized: list[float] = []
    for start in range(0, len(values), BLOCK_SIZE):
        block = values[start : start + BLOCK_SIZE]
        threshold = 3 / 8 * max(map(abs, block)) if bit_count == 2 else math.inf
        levels = [math.copysign(3 if abs(value) >= threshold else 1, value) for value in block]
        projection = sum(value * level for value, level in zip(block, levels, strict=True))
        mantissa, exponent = math.frexp(sum(value * value for value in block) / (projection or 1))
        quantized += [math.ldexp(round(16 * mantissa), exponent - 4) * level for level in levels]
    return quantized


def encode_safetensors(name: str, parameter_count: int, scores: bytes = b"") -> bytes:
    values = generate_values(name, parameter_count)
    tensor = {"dtype": "BF16", "shape": [parameter_count], "data_offsets": [0, len(values)]}
    metadata = {"scores": base64.b64encode(scores).decode()} if scores else {}
    header = json.dumps({"__metadata__": metadata, "w": tensor}).encode()
    return struct.pack("<Q", len(header)) + header + values
