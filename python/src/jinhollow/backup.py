"""Keeps a copy of the weights outside the host's memory."""

import tempfile
import weakref

import torch

from jinhollow.tensors import Tensors


class WeightBackup:
    """A copy of contiguous host tensors in a temporary file. The constructor raises OSError if it cannot write that."""

    def __init__(self, tensors: Tensors) -> None:
        self._file = tempfile.TemporaryFile()  # noqa: SIM115 - It lives as long as this object.
        weakref.finalize(self, self._file.raw.close)
        self._entries: dict[str, tuple[int, torch.Size, torch.dtype]] = {}
        for key, tensor in tensors.items():
            self._entries[key] = self._file.tell(), tensor.shape, tensor.dtype
            self._file.write(_view_bytes(tensor))
        self._file.flush()

    def read_tensor(self, key: str) -> torch.Tensor:
        offset, shape, dtype = self._entries[key]
        tensor = torch.empty(shape, dtype=dtype, device="cpu")
        self._file.seek(offset)
        self._file.readinto(_view_bytes(tensor))
        return tensor


def _view_bytes(tensor: torch.Tensor) -> memoryview:
    return tensor.view(-1).view(torch.uint8).numpy().data
