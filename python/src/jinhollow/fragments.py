r"""Maps the rows of the network's tensors that a round carries to the shards of the module's tensors.

    network tensor      | block | block |  ...   the rows of one fragment, in the order of a transfer
                         /    \      |
    module's shards     piece  piece piece       the elements of one block that one shard has

Every rank computes the same map. It refers to no module, so any thread may use it.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, NamedTuple

import torch

from jinhollow.declarations import Declaration, Kind, TensorSpec
from jinhollow.errors import ModelMismatchError, UnsupportedError
from jinhollow.indexes import Indexes, StridedIndexes, compute_strides, count_elements, read_elements, write_elements
from jinhollow.names import Part
from jinhollow.tensors import Box, allow_inplace_update, get_scratch

BLOCK_ELEMENTS = 1 << 20
"""The size of a block, unless one row is larger."""
# Up to this size, the calls for a piece take longer than the further copy for a batch.
_MAX_BATCHED_ELEMENTS = 1 << 16
# The views of more members would outlive the young garbage collections, and so start full ones.
_MAX_MEMBER_COUNT = 256

Holders = Mapping[Box, Sequence[int]]
"""The ranks that have each shard of a tensor. The first one owns it: it keeps the copies and does the transfers."""


@dataclass(frozen=True, eq=False)
class Piece:
    key: str
    spec: TensorSpec
    box: Box
    ranks: Sequence[int]
    element_count: int
    offset: int
    """Of its bytes in the owner's copies of the fragment."""
    locate: Callable[[], tuple[Indexes, Indexes]]
    """Returns its indexes in the shard and in the block. Irregular ones would take too much memory to keep."""
    members: Sequence["Piece"] = ()
    """If any, this is a batch of small pieces that are adjacent in the copies. It has the key of the first, and no shard."""

    @property
    def dtype(self) -> torch.dtype:
        """That of its copies. A base is rounded as the weights are, so that an update has no rounding error."""
        is_widened = self.spec.has_master or self.spec.kind == Kind.AVERAGED
        return torch.float32 if is_widened and self.spec.dtype.itemsize < 4 else self.spec.dtype

    @property
    def byte_range(self) -> slice:
        return slice(self.offset, self.offset + self.element_count * self.dtype.itemsize)

    def read_block(self, block: torch.Tensor) -> torch.Tensor:
        values = exact = read_elements(block, self.locate()[1])
        if exact.dtype != self.dtype or not exact.is_contiguous():
            values = get_scratch("piece", self.element_count, self.dtype).copy_(exact)
        if not values.is_floating_point() and not torch.equal(values.to(exact.dtype), exact):
            raise ModelMismatchError(
                f"tensor {self.key!r} has dtype {self.dtype}, which cannot hold the network's values"
            )
        return values

    def read_shard(self, shard: torch.Tensor) -> torch.Tensor:
        """Return a vector, which may be a view of `shard`."""
        if self._is_whole(shard):
            return shard.view(-1)
        rows, indexes = self._select_rows(shard)
        return read_elements(rows.contiguous(), indexes)

    def write_shard(self, shard: torch.Tensor, values: torch.Tensor, *, non_blocking: bool = False) -> None:
        with allow_inplace_update(shard):
            if self._is_whole(shard):
                shard.view(-1).copy_(values, non_blocking=non_blocking)
                return
            rows, indexes = self._select_rows(shard)
            contiguous = rows.contiguous()
            if isinstance(indexes, slice):
                contiguous.view(-1)[indexes].copy_(values, non_blocking=non_blocking)
            else:
                write_elements(contiguous, indexes, values.to(shard.device))
            if contiguous is not rows:
                rows.copy_(contiguous)

    def _is_whole(self, shard: torch.Tensor) -> bool:
        return shard.numel() == self.element_count and shard.is_contiguous() and isinstance(self.locate()[0], slice)

    def _select_rows(self, shard: torch.Tensor) -> tuple[torch.Tensor, Indexes]:
        if shard.is_contiguous() or not isinstance(indexes := self.locate()[0], slice):
            return shard, self.locate()[0]
        row_size = shard.numel() // len(shard)
        first_row, start = divmod(indexes.start, row_size)
        return shard[first_row : -(-indexes.stop // row_size)], slice(start, start + self.element_count)


class Block(NamedTuple):
    elements: range
    """Of the flattened network tensor."""
    pieces: list[Piece]


class Fragment:
    """The `rows` of some network tensors, and the pieces of those module tensors that have one of the `kinds`."""

    def __init__(
        self,
        declaration: Declaration,
        holders: Mapping[str, Holders],
        rows: Mapping[str, range],
        kinds: Collection[Kind],
    ) -> None:
        self.sources = {name: declaration.sources[name] for name in rows}
        self.shapes = {
            name: [len(rows[name]), *source.shape[1:]] if source.shape else [] for name, source in self.sources.items()
        }
        self.blocks: dict[str, list[Block]] = {}
        self.pieces: list[Piece] = []
        self.byte_counts: Counter[int] = Counter()
        """The size of a copy, by rank."""
        self._specs = {key: spec for key, spec in declaration.specs.items() if spec.kind in kinds}
        loaded_blocks: dict[object, list[Block]] = {}
        for name, source in sorted(self.sources.items(), key=lambda item: not item[1].is_loaded):
            parts, row_size = [part for part in source.parts if part.key in self._specs], math.prod(source.shape[1:])
            identity = rows[name], row_size, *(part.key for part in parts)
            if source.is_loaded or not parts:
                elements = range(rows[name].start * row_size, rows[name].stop * row_size)
                size = max(BLOCK_ELEMENTS // row_size, 1) * row_size
                starts = range(0, len(elements), size)
                loaded_blocks[identity] = [self._add_block(elements[start:][:size], parts, holders) for start in starts]
            elif identity not in loaded_blocks:
                raise UnsupportedError(
                    f"tensor {name!r} is a copy of {parts[0].key!r}, but another fragment carries it; "
                    "found the run with save_model or `genesis create --tie`, which store a tied tensor once"
                )
            self.blocks[name] = loaded_blocks[identity]
        self.batches = _merge_pieces(self.pieces)
        """Like `pieces`, but with batches in place of their members."""

    def _add_block(self, elements: range, parts: list[Part], holders: Mapping[str, Holders]) -> Block:
        block = Block(elements, [])
        for part in parts:
            for box, ranks in holders[part.key].items():
                locate: Callable[[], Any] = partial(_locate_elements, elements, part, box)
                if count := count_elements(torch.Size(), (indexes := locate())[0]):
                    if not any(map(torch.is_tensor, indexes)):
                        locate = partial(tuple, indexes)
                    offset = self.byte_counts[ranks[0]]
                    piece = Piece(part.key, self._specs[part.key], box, ranks, count, offset, locate)
                    self.byte_counts[ranks[0]] = -(-piece.byte_range.stop // 16) * 16  # Aligned for any dtype.
                    block.pieces.append(piece)
        self.pieces += block.pieces
        return block


def split_values(pieces: Sequence[Piece], values: torch.Tensor) -> Iterator[tuple[Piece, torch.Tensor]]:
    """Yield each piece with its view of `values`, a vector that has the elements of all."""
    return zip(pieces, values.split_with_sizes([piece.element_count for piece in pieces]), strict=True)


def _is_batchable(piece: Piece) -> bool:
    is_plain = piece.spec.kind == Kind.TRAINED and not piece.spec.has_master
    return is_plain and piece.element_count <= _MAX_BATCHED_ELEMENTS


def _can_extend_batch(members: Sequence[Piece], piece: Piece) -> bool:
    first, byte_range = members[0], piece.byte_range
    is_adjacent = members[-1].byte_range.stop == byte_range.start and first.dtype == piece.dtype
    has_room = byte_range.stop - first.offset <= BLOCK_ELEMENTS * piece.dtype.itemsize
    return (
        is_adjacent and has_room and len(members) < _MAX_MEMBER_COUNT and _is_batchable(first) and _is_batchable(piece)
    )


def _merge_pieces(pieces: Sequence[Piece]) -> list[Piece]:
    groups: list[list[Piece]] = []
    last_groups: dict[tuple[int, ...], list[Piece]] = {}  # by ranks
    for piece in pieces:
        if not ((group := last_groups.get(tuple(piece.ranks))) and _can_extend_batch(group, piece)):
            groups.append(group := [])
            last_groups[tuple(piece.ranks)] = group
        group.append(piece)
    return [
        replace(group[0], element_count=sum(one.element_count for one in group), members=group)
        if group[1:]
        else group[0]
        for group in groups
    ]


def read_rows(entries: Sequence[Any]) -> dict[str, range]:
    """Convert an element of `fragments` in GET /v1/network."""
    return {entry["name"]: range(entry["first_row"], entry["first_row"] + entry["row_count"]) for entry in entries}


def list_all_rows(declaration: Declaration) -> dict[str, range]:
    """Return the `rows` of a Fragment that is the whole model."""
    return {name: range([*source.shape, 1][0]) for name, source in declaration.sources.items()}


def _locate_elements(elements: range, part: Part, box: Box) -> tuple[Indexes, Indexes]:
    """Return the indexes, in a shard and in the block of a network tensor's `elements`, of what both have of `part`."""
    indexes, selection, row_size = part.indexes, part.selection, math.prod(box.shape[1:])
    shard = range(box.offsets[0] * row_size, (box.offsets[0] + box.size[0]) * row_size)
    has_whole_rows = box.size[1:] == box.shape[1:]
    if isinstance(selection, slice) and (
        indexes is None or (isinstance(indexes, StridedIndexes) and indexes.is_contiguous)
    ):
        selected = range(elements.stop)[selection]
        shift = (indexes.offset if indexes else 0) - selected.start  # from a network index to the module's
        start = max(elements.start + shift, selected.start + shift, shard.start)
        stop = max(min(selected.stop + shift, shard.stop), start)
        position = start - shift - elements.start
        if has_whole_rows or start == stop:
            return slice(start - shard.start, stop - shard.start), slice(position, position + stop - start)
        if start % row_size == stop % row_size == 0:
            strides, size = compute_strides(box.shape), math.prod(box.size[1:])
            position += sum(offset * stride for offset, stride in zip(box.offsets[1:], strides[1:], strict=True))
            in_block = StridedIndexes([(stop - start) // row_size, *box.size[1:]], strides, position)
            return slice((start - shard.start) // row_size * size, (stop - shard.start) // row_size * size), in_block
    elif selection == slice(None) and isinstance(indexes, StridedIndexes):  # The module has it transposed.
        size = math.prod(indexes.shape[1:])
        shape = [len(elements) // size, *indexes.shape[1:]]
        start = indexes.offset + elements.start // size * indexes.strides[0]
        last = start + sum((length - 1) * stride for length, stride in zip(shape, indexes.strides, strict=True))
        if last < shard.start or start >= shard.stop:
            return slice(0, 0), slice(0, 0)
        if has_whole_rows and start in shard and last in shard:
            return StridedIndexes(shape, indexes.strides, start - shard.start), slice(None)
    in_shard = box.convert_indexes(part.convert_indexes(torch.arange(elements.start, elements.stop, device="cpu")))
    (positions,) = (in_shard >= 0).nonzero(as_tuple=True)
    return in_shard[positions], positions
