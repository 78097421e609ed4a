"""Float32 safetensors without copies.

safetensors.torch.save and load copy all data two or three times while they hold the interpreter lock, which stops the
training thread (journal/pytorch-client.md).
"""

import io
import json
import weakref
from collections.abc import Mapping, Sequence
from http.client import IncompleteRead
from typing import Any

import numpy as np
import safetensors.torch
import torch

from jinhollow.tensors import Tensors

_LENGTH_BYTES = 8
_MAX_STEP_COUNT = 2**32 - 1
_STEPS_KEY = b'"steps":'


class TensorReader:
    """Reads each file into one allocation, which it reuses once all tensors of that file have been freed."""

    def __init__(self) -> None:
        self._free_buffers: dict[int, np.ndarray] = {}  # by size

    def read_tensors(self, stream: io.BufferedIOBase) -> Tensors:
        header = _read_header(stream)
        byte_count = max(entry["data_offsets"][1] for entry in header.values())
        buffer = self._free_buffers.pop(byte_count, None)
        if buffer is None:
            buffer = np.empty(byte_count, np.uint8)
        view = buffer.view()  # Every tensor keeps it alive.
        weakref.finalize(view, self._free_buffers.__setitem__, byte_count, buffer)
        return _view_tensors(header, _fill_buffer(stream, view.data))


def allocate_file(shapes: Mapping[str, Sequence[int]]) -> tuple[bytearray, Tensors]:
    """Return a file of zeros, and tensors through which its values can be written."""
    zeros = {name: torch.zeros(shape, dtype=torch.float32, device="cpu") for name, shape in shapes.items()}
    stream = io.BytesIO(safetensors.torch.save(zeros, {"steps": str(_MAX_STEP_COUNT)}))
    header, encoded = _read_header(stream), bytearray(stream.getvalue())
    write_step_count(encoded, 0)
    return encoded, _view_tensors(header, memoryview(encoded)[stream.tell() :])


def write_step_count(encoded: bytearray, step_count: int) -> None:
    """Set the metadata entry "steps" of a file from allocate_file. JSON whitespace keeps the header's length."""
    start, width = encoded.index(_STEPS_KEY) + len(_STEPS_KEY), len(f'"{_MAX_STEP_COUNT}"')
    encoded[start : start + width] = f'"{min(step_count, _MAX_STEP_COUNT)}"'.ljust(width).encode()


def _fill_buffer(stream: io.BufferedIOBase, buffer: memoryview) -> memoryview:
    if missing_count := len(buffer) - stream.readinto(buffer):
        raise IncompleteRead(b"", missing_count)
    return buffer


def _read_header(stream: io.BufferedIOBase) -> dict[str, Any]:
    length = int.from_bytes(_fill_buffer(stream, memoryview(bytearray(_LENGTH_BYTES))), "little")
    header: dict[str, Any] = json.loads(bytes(_fill_buffer(stream, memoryview(bytearray(length)))))
    header.pop("__metadata__", None)
    return header


def _view_tensors(header: Mapping[str, Any], data: memoryview) -> Tensors:
    return {
        name: torch.frombuffer(data[slice(*entry["data_offsets"])], dtype=torch.float32).view(entry["shape"])
        for name, entry in header.items()
    }
