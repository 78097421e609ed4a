"""A rank's copies of the pieces that it owns of one fragment: in host memory, or in a temporary file."""

import io
import os
import tempfile
import threading
import weakref
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch

from jinhollow.fragments import Piece
from jinhollow.tensors import HOST, allocate_bytes, get_scratch


class StorageError(RuntimeError):
    """An OSError of a temporary file, which would count as a connection error and be retried without end."""


def _get_directory() -> str | None:
    """The tempfile module would silently replace a TMPDIR that is missing, full or read-only, perhaps with a tmpfs."""
    return os.environ.get("TMPDIR") or tempfile.tempdir


def _delete_file(file: io.RawIOBase, owner_pid: int) -> None:
    with file:
        if os.getpid() == owner_pid:  # A forked DataLoader worker has the descriptor, which would keep the blocks.
            file.truncate(0)


@contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise StorageError(
            f"cannot keep a copy of the weights in {_get_directory() or 'a temporary file'}: {error}; "
            "set TMPDIR to a writable directory with room for three copies of this host's shards"
        ) from error


class HostBuffer:
    """Copies between it and a GPU do not block the host, if it `is_pinned`."""

    def __init__(self, byte_count: int, *, is_pinned: bool) -> None:
        self.memory = allocate_bytes(byte_count).zero_()  # PyTorch would round a pinned size up to a power of two.
        self._events: dict[torch.device, Any] = {}
        if is_pinned:
            runtime: Any = torch.cuda.cudart()
            torch.cuda.check_error(runtime.cudaHostRegister(self.memory.data_ptr(), len(self.memory), 1))  # portable
            weakref.finalize(self, runtime.cudaHostUnregister, self.memory.data_ptr()).atexit = False

    def write_piece(self, piece: Piece, values: torch.Tensor) -> None:
        self.memory[piece.byte_range].view(piece.dtype).copy_(values, non_blocking=values.is_cuda)
        if values.is_cuda:
            self._events[values.device] = torch.cuda.current_stream(values.device).record_event()

    def read_piece(self, piece: Piece, device: torch.device = HOST) -> torch.Tensor:
        """The caller must not change the result."""
        for event_device, event in list(self._events.items()):
            with torch.cuda.device(event_device):
                event.synchronize()
        return self.memory[piece.byte_range].view(piece.dtype).to(device, non_blocking=device.type == "cuda")


class HostFile:
    """Any thread may call it. The file is deleted with the object."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        with _convert_errors():
            self._file = tempfile.TemporaryFile(dir=_get_directory())  # noqa: SIM115 - The finalizer closes it.
        weakref.finalize(self, _delete_file, self._file.raw, os.getpid()).atexit = False

    def write_piece(self, piece: Piece, values: torch.Tensor) -> None:
        if (values.device, values.dtype) != (HOST, piece.dtype):
            values = get_scratch("file", piece.element_count, piece.dtype).copy_(values)
        data = values.contiguous().view(torch.uint8).numpy().data
        with _convert_errors(), self._lock:
            self._file.seek(piece.offset)
            self._file.write(data)
            self._file.flush()

    def read_piece(self, piece: Piece, device: torch.device = HOST) -> torch.Tensor:
        """A result on the host is valid until this thread's next call of any HostFile."""
        if device.type == "cuda":
            values = torch.empty(piece.element_count, dtype=piece.dtype, device=HOST, pin_memory=True)
        else:
            values = get_scratch("file", piece.element_count, piece.dtype)
        with _convert_errors(), self._lock:
            self._file.seek(piece.offset)
            byte_count = self._file.readinto(values.view(torch.uint8).numpy().data)
        assert byte_count == values.nbytes, (piece.key, byte_count, values.nbytes)
        return values.to(device, non_blocking=device.type == "cuda")


Copy = HostBuffer | HostFile
