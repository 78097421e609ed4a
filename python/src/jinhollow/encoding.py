"""Float32 safetensors without copies.

safetensors.torch.save and load copy all data two or three times while they hold the interpreter lock, which stops the
training thread (journal/pytorch-client.md).
"""

import io
import json
import math
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from http.client import IncompleteRead
from typing import Any

import torch

from jinhollow.tensors import Tensors

SLICE_ELEMENTS = 1 << 18
"""The number of values that are transferred at a time."""
_LENGTH_BYTES = 8
_VALUE_BYTES = 4


class EncodedUpdate:
    """A file whose values are computed as it is iterated. Each iteration gives the same bytes.

    `iterate_values(name)` yields consecutive slices of a flattened tensor, each valid until the next.
    """

    def __init__(
        self,
        shapes: Mapping[str, Sequence[int]],
        metadata: Mapping[str, object],
        iterate_values: Callable[[str], Iterator[torch.Tensor]],
    ) -> None:
        header: dict[str, Any] = {"__metadata__": {key: str(value) for key, value in metadata.items()}}
        self._data_length = 0
        for name, shape in shapes.items():
            end = self._data_length + _VALUE_BYTES * math.prod(shape)
            header[name] = {"dtype": "F32", "shape": list(shape), "data_offsets": [self._data_length, end]}
            self._data_length = end
        encoded = json.dumps(header).encode()
        encoded += b" " * (-len(encoded) % _LENGTH_BYTES)
        self._prefix = len(encoded).to_bytes(_LENGTH_BYTES, "little") + encoded
        self._names, self._iterate_values = list(shapes), iterate_values
        self.read_time = -math.inf
        """The time.monotonic() at which the last slice was taken."""
        self.is_cancelled = False
        """Once any thread has set it, an iteration raises instead of yielding, so the values may change."""

    def __len__(self) -> int:
        return len(self._prefix) + self._data_length

    def __iter__(self) -> Iterator[memoryview]:
        slices = self._iterate_slices()
        while not self.is_cancelled:
            if (data := next(slices, None)) is None:
                return
            if not self.is_cancelled:
                yield data
        raise ConnectionAbortedError("the upload is cancelled")

    def _iterate_slices(self) -> Iterator[memoryview]:
        yield memoryview(self._prefix)
        for name in self._names:
            for values in self._iterate_values(name):
                for part in values.split(SLICE_ELEMENTS):
                    self.read_time = time.monotonic()
                    yield _view_bytes(part)

    def __bytes__(self) -> bytes:
        return b"".join(map(bytes, self))


def read_tensors(stream: io.BufferedIOBase) -> Tensors:
    """Read a whole file."""
    return {name: read_values(stream, shape) for name, shape in read_shapes(stream).items()}


def read_shapes(stream: io.BufferedIOBase) -> dict[str, list[int]]:
    """Read the header of a file, and return the tensors in the order of their values."""
    length = int.from_bytes(_fill_buffer(stream, memoryview(bytearray(_LENGTH_BYTES))), "little")
    header: dict[str, Any] = json.loads(bytes(_fill_buffer(stream, memoryview(bytearray(length)))))
    header.pop("__metadata__", None)
    return {name: header[name]["shape"] for name in sorted(header, key=lambda name: header[name]["data_offsets"])}


def read_values(stream: io.BufferedIOBase, shape: Sequence[int]) -> torch.Tensor:
    """Read the next values of a file."""
    return fill_values(stream, torch.empty(shape, dtype=torch.float32, device="cpu"))


def fill_values(stream: io.BufferedIOBase, values: torch.Tensor) -> torch.Tensor:
    """Read the next values of a file into a contiguous float32 tensor, and return it."""
    _fill_buffer(stream, _view_bytes(values))
    return values


def encode_values(values: torch.Tensor) -> bytes:
    """Return the bytes of a contiguous float32 tensor."""
    return bytes(_view_bytes(values.view(-1)))


def _view_bytes(values: torch.Tensor) -> memoryview:
    return values.view(-1).numpy().data.cast("B")


def _fill_buffer(stream: io.BufferedIOBase, buffer: memoryview) -> memoryview:
    if missing_count := len(buffer) - stream.readinto(buffer):
        raise IncompleteRead(b"", missing_count)
    return buffer
