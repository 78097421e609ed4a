"""Streams a fragment between the node and the copies of the ranks that own its pieces, beside the training threads.

Only rank 0 calls the node. It holds one block at a time, and a thread of each other rank follows its commands.
"""

import atexit
import io
import itertools
import math
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Mapping, MutableMapping, Sequence
from concurrent import futures
from contextlib import suppress
from typing import NamedTuple

import torch

from jinhollow.control import ControlGroup
from jinhollow.copies import Copy, HostBuffer, HostFile
from jinhollow.declarations import Kind
from jinhollow.encoding import EncodedUpdate, fill_values, read_shapes
from jinhollow.errors import ModelMismatchError
from jinhollow.fragments import Fragment, Piece
from jinhollow.indexes import write_elements
from jinhollow.reporter import Progress
from jinhollow.tensors import get_scratch
from jinhollow.termination import watcher
from jinhollow.waiter import StoppedError, start_call

running_threads: dict[Callable[[], None], None] = {}
"""The function that stops each thread that calls PyTorch, in the order of their starts."""


# Handlers run in reverse order of registration, so this one follows any that the program registers for Lab.close.
@atexit.register
def _stop_threads() -> None:
    """The interpreter aborts if it finalizes while a daemon thread is inside a PyTorch operation."""
    for stop_thread in reversed(list(running_threads)):
        stop_thread()


class Base(NamedTuple):
    """The certified values of a fragment. Each rank keeps its file under `number` while rank 0 has this object."""

    number: int
    file: HostFile


class _Command(NamedTuple):
    """Transfers one block."""

    fragment_index: int
    name_index: int = 0
    block_index: int = 0
    base_number: int = 0
    update_round: int = 0
    """The round whose update the ranks send for the block, or 0 if they store the block."""


# The first ends a transfer: it raises the errors of all ranks, and deletes the files that rank 0 no longer has.
_COMMIT, _STOP = _Command(-1), _Command(-2)


class Transfers:
    """All ranks construct it together. Only rank 0 downloads and encodes."""

    def __init__(self, fragments: Sequence[Fragment], control: ControlGroup, snapshot: HostBuffer) -> None:
        self.snapshot: Copy = snapshot
        self._fragments, self._names, self._rank = fragments, [list(one.shapes) for one in fragments], control.rank
        self.is_relayed = is_relayed = any(any(fragment.byte_counts) for fragment in fragments)
        """Whether a rank above 0 owns a piece."""
        self._channel = control.open_channel() if is_relayed else ControlGroup(None)
        self._files: MutableMapping[int, HostFile] = {} if self._rank else weakref.WeakValueDictionary()
        self._numbers, self._lock, self._command_time = itertools.count(), threading.Lock(), 0.0
        self._follower = start_call(self._follow_commands) if is_relayed and self._rank else None
        running_threads[self.stop] = None

    def get_file(self, base_number: int) -> HostFile:
        return self._files.get(base_number) or HostFile()  # A fragment without pieces needs no command.

    def download_fragment(
        self, fragment_index: int, stream: io.BufferedIOBase, stopped: threading.Event | None = None
    ) -> Base:
        """Store the float32 safetensors file `stream`."""
        base, fragment = Base(next(self._numbers), HostFile()), self._fragments[fragment_index]
        self._files[base.number] = base.file
        if (shapes := read_shapes(stream)) != fragment.shapes:
            raise ModelMismatchError(f"the node sent other tensors for fragment {fragment_index} than it lists")
        progress = Progress(4 * sum(map(math.prod, shapes.values())))
        name_indexes = {name: index for index, name in enumerate(self._names[fragment_index])}
        for name in shapes:
            name_index = name_indexes[name]
            for index, block in enumerate(fragment.blocks[name]):
                if stopped and stopped.is_set():
                    raise StoppedError
                values = fill_values(stream, get_scratch("block", len(block.elements), torch.float32))
                progress.add_bytes(values.nbytes)
                if block.pieces and fragment.sources[name].is_loaded:
                    self._send_command(_Command(fragment_index, name_index, index, base.number), values)
        self._send_command(_COMMIT)
        return base

    def encode_update(
        self, round_number: int, fragment_index: int, base: Base, metadata: Mapping[str, object]
    ) -> EncodedUpdate:
        """Return `base` minus the snapshot, which must not change while the result is in use.

        The result does not keep the file of `base`, because the traceback of a failed upload may refer to it.
        """
        fragment, names, base_number = self._fragments[fragment_index], self._names[fragment_index], base.number
        name_indexes = {name: index for index, name in enumerate(names)}

        def iterate_values(name: str) -> Iterator[torch.Tensor]:
            name_index = name_indexes[name]
            for index, block in enumerate(fragment.blocks[name]):
                values = get_scratch("block", len(block.elements), torch.float32).zero_()
                self._send_command(_Command(fragment_index, name_index, index, base_number, round_number), values)
                if name == names[-1] and block is fragment.blocks[name][-1]:  # The node ignores an incomplete body.
                    self._send_command(_COMMIT)
                yield values

        return EncodedUpdate(fragment.shapes, metadata, iterate_values)

    def stop(self, timeout: float = 5) -> None:
        """A rank above 0 waits for rank 0 to stop, or to send no command for `timeout` seconds."""
        if self.stop not in running_threads:
            return
        del running_threads[self.stop]
        self._command_time = time.monotonic()
        thread = self._follower if self._rank else start_call(lambda: self._send_command(_STOP))
        while thread and not futures.wait([thread], 0.1).done and time.monotonic() < self._command_time + timeout:
            watcher.record_progress()

    def _send_command(self, command: _Command, block: torch.Tensor | None = None) -> None:
        with self._lock:
            if command != _STOP and self.stop not in running_threads:
                raise StoppedError
            if command.update_round and not (_base_file := self._files.get(command.base_number)):
                raise ConnectionAbortedError(f"the upload of round {command.update_round} has outlasted its base")
            self._channel.broadcast_integers(list(command))
            if command == _COMMIT:
                self._channel.broadcast_object(list(self._files))
                self._channel.raise_deferred_error()
            elif command != _STOP:
                self._transfer_block(command, block)

    def _follow_commands(self) -> None:
        while (command := _Command(*self._channel.broadcast_integers(list(_STOP)))) != _STOP:
            if command == _COMMIT:
                numbers = self._channel.broadcast_object(list[int]())
                self._files = {number: self._files[number] for number in numbers if number in self._files}
                with suppress(Exception):  # Rank 0 raises it on all ranks. A broken connection ends the next broadcast.
                    self._channel.raise_deferred_error()
            else:
                self._transfer_block(command, None)
            self._command_time = time.monotonic()

    def _transfer_block(self, command: _Command, block: torch.Tensor | None) -> None:
        """Only rank 0 has the `block`. A rank that fails still sends and receives, so that the ranks stay in step."""
        channel, name = self._channel, self._names[command.fragment_index][command.name_index]
        for piece in self._fragments[command.fragment_index].blocks[name][command.block_index].pieces:
            if self._rank not in (0, owner := piece.ranks[0]):
                continue
            if command.update_round:
                values = get_scratch("piece", piece.element_count, torch.float32)
                if self._rank == owner:
                    channel.call_deferred(self._subtract_piece, piece, command, values)
                channel.move_vector(values, owner, 0)
                if block is not None:
                    write_elements(block, piece.locate()[1], values)
            else:
                sent = None if block is None else channel.call_deferred(piece.read_block, block)
                values = channel.move_vector(
                    get_scratch("piece", piece.element_count, piece.dtype) if sent is None else sent, 0, owner
                )
                if self._rank == owner:
                    channel.call_deferred(self._store_piece, piece, command.base_number, values)

    def _store_piece(self, piece: Piece, base_number: int, values: torch.Tensor) -> None:
        self._files[base_number] = file = self.get_file(base_number)
        file.write_piece(piece, values)

    def _subtract_piece(self, piece: Piece, command: _Command, result: torch.Tensor) -> None:
        result.copy_(self._files[command.base_number].read_piece(piece))
        if (after := self.snapshot.read_piece(piece)).dtype != result.dtype:
            after = get_scratch("file", len(result), result.dtype).copy_(after)
        if piece.spec.kind == Kind.AVERAGED:  # An unchanged element keeps the unrounded certified value.
            after = after.where(result.to(piece.spec.dtype).float() != after, result)
        result.sub_(after)
