"""Selections of a tensor's elements that need no memory if they are regular."""

from collections.abc import Sequence
from math import prod
from typing import NamedTuple

import torch


class StridedIndexes(NamedTuple):
    """The arguments of Tensor.as_strided."""

    shape: list[int]
    strides: list[int]
    offset: int

    @property
    def is_contiguous(self) -> bool:
        entries = zip(self.shape, self.strides, compute_strides(self.shape), strict=True)
        return all(size == 1 or stride == expected for size, stride, expected in entries)


Indexes = StridedIndexes | slice | torch.Tensor
"""Elements of a flattened tensor. A tensor is a vector of indexes, or a mask."""


def compute_strides(shape: Sequence[int]) -> list[int]:
    """Return the strides of a contiguous tensor."""
    return [prod(shape[dimension + 1 :]) for dimension in range(len(shape))]


def compress_indexes(indexes: torch.Tensor) -> Indexes:
    """Return the equivalent of `indexes.flatten()`."""
    offset = int(indexes[(0,) * indexes.dim()])
    strides, expected = [], indexes.new_tensor(offset)
    for dimension, size in enumerate(indexes.shape):
        second = tuple(int(other == dimension and size > 1) for other in range(indexes.dim()))
        strides.append(int(indexes[second]) - offset)
        expected = expected.unsqueeze(-1) + strides[-1] * torch.arange(size, dtype=indexes.dtype, device="cpu")
    is_strided = all(stride > 0 or size == 1 for stride, size in zip(strides, indexes.shape, strict=True))
    if is_strided and torch.equal(indexes, expected):
        return StridedIndexes(list(indexes.shape), strides, offset)
    return indexes.flatten()


def compress_mask(mask: torch.Tensor) -> Indexes:
    """Return the equivalent of `mask.flatten()`, which selects at least one element."""
    flattened = mask.flatten()
    start = int(flattened.byte().argmax())
    selection = slice(start, start + int(flattened.count_nonzero()))
    return selection if flattened[selection].all() else flattened


def count_elements(shape: torch.Size, indexes: Indexes | None) -> int:
    """Return the number of elements of a tensor that `indexes`, which is no mask, selects. None selects all."""
    if isinstance(indexes, StridedIndexes):
        return prod(indexes.shape)
    if isinstance(indexes, slice):
        return int(indexes.stop - indexes.start)
    return (indexes if isinstance(indexes, torch.Tensor) else shape).numel()


def read_elements(tensor: torch.Tensor, indexes: Indexes) -> torch.Tensor:
    """Return the elements `indexes` of a contiguous tensor as a vector."""
    if isinstance(indexes, StridedIndexes):
        return _view_elements(tensor, indexes).flatten()
    return tensor.view(-1)[indexes]


def write_elements(tensor: torch.Tensor, indexes: Indexes, values: torch.Tensor) -> None:
    """Set the elements `indexes` of a contiguous tensor to the vector `values`."""
    if isinstance(indexes, StridedIndexes):
        _view_elements(tensor, indexes).copy_(values.view(indexes.shape))
    else:
        tensor.view(-1)[indexes] = values.to(tensor.dtype)


def _view_elements(tensor: torch.Tensor, indexes: StridedIndexes) -> torch.Tensor:
    return tensor.as_strided(indexes.shape, indexes.strides, tensor.storage_offset() + indexes.offset)
