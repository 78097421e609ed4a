"""Lets rank 0 read and write a model that is replicated, sharded or cut into pipeline stages over several processes.

Each rank touches only its own shards. They travel in blocks of rows, so a transfer needs little memory on a GPU.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple, TypeVar, cast

import torch
from torch import distributed, nn
from torch.nn.parallel import DistributedDataParallel

from jinhollow.control import ControlGroup, find_default_group
from jinhollow.declarations import Stages
from jinhollow.errors import UnsupportedError
from jinhollow.tensors import (
    ShardLocation,
    Tensors,
    allow_inplace_update,
    is_sharded,
    locate_shard,
    remove_internal_overlap,
)
from jinhollow.termination import watcher

_BLOCK_BYTES = 32 << 20
_Value = TypeVar("_Value")


class Block(NamedTuple):
    """Consecutive rows of the tensor `key`, on rank 0."""

    key: str
    start: int
    """The index of the first element in the flattened tensor."""
    values: torch.Tensor

    def select_values(self, whole: torch.Tensor) -> torch.Tensor:
        """Return the view of the same rows in a contiguous copy of the tensor."""
        return whole.view(-1)[self.start : self.start + self.values.numel()].view(self.values.shape)


Visitor = Callable[[Block], object]


class _Layout(NamedTuple):
    """Which ranks hold a tensor."""

    shape: tuple[int, ...]
    dtype: torch.dtype
    owners: dict[tuple[tuple[int, ...], torch.Size], int]
    """The lowest rank that has each shard, by the shard's offsets and shape."""


def check_unsharded(model: nn.Module, function_name: str) -> None:
    """Raise UnsupportedError unless this process holds all values of `model`."""
    _check_model(model)
    if _has_shards(model):
        raise UnsupportedError(f"the model is sharded; call {function_name} before fully_shard or deepspeed.initialize")


def _has_shards(model: nn.Module) -> bool:
    return any(is_sharded(parameter) or hasattr(parameter, "ds_tensor") for parameter in model.parameters())


def _check_model(model: nn.Module) -> None:
    if any("_fsdp_wrapped_module" in module._modules for module in model.modules()):
        raise UnsupportedError("FullyShardedDataParallel (FSDP1) is not supported; use fully_shard (FSDP2)")
    for name, parameter in model.named_parameters():
        if nn.parameter.is_lazy(parameter) or (parameter.is_meta and parameter.requires_grad):
            raise UnsupportedError(f"parameter {name!r} has no memory yet; materialize the model first")


class Replicas:
    """The processes that train one lab's model. All of them call each method together."""

    def __init__(
        self, model: nn.Module | Sequence[nn.Module], process_group: "distributed.ProcessGroup | None"
    ) -> None:
        self.model = model = model if isinstance(model, nn.Module) else Stages(model)
        _check_model(model)
        self._sharded_modules: list[Any] = [module for module in model.modules() if hasattr(module, "reshard")]
        self._ddp_modules = [module for module in model.modules() if isinstance(module, DistributedDataParallel)]
        self.reshard()
        group = process_group or (self._ddp_modules[0].process_group if self._ddp_modules else find_default_group())
        self._whole_group = group
        self.control = ControlGroup(group)
        self.is_complete = not (self.control.is_connected and _has_shards(model))
        """Whether this rank holds all values of the model."""
        self.is_pipeline = False
        """Whether the ranks have different tensors."""
        self._layouts: dict[str, _Layout] = {}
        self._device = torch.device("cpu")

    @property
    def _group(self) -> Any:
        """None for a single rank, and once the ranks are disconnected."""
        if not (self.control.is_connected or self.is_complete):
            raise ConnectionError("the lab's ranks are disconnected, and this one holds only a part of the model")
        return self._whole_group if self.control.is_connected else None

    @property
    def is_model_parallel(self) -> bool:
        """Whether a tensor is divided by something other than FSDP2 or ZeRO, so that ranks may need equal batches."""
        managed = {id(tensor) for module in self._sharded_modules for tensor in module.parameters()}
        return self.is_pipeline or any(
            id(tensor) not in managed
            or [one.is_replicate() for one in tensor.placements] not in ([False], [True, False])
            for tensor in cast(Any, filter(is_sharded, self.model.parameters()))
        )

    def gather_objects(self, value: _Value) -> list[_Value]:
        """Return the `value` of each rank."""
        return [self.control.broadcast_object(value, rank) for rank in range(self.control.rank_count)]

    def exchange_layouts(self, tensors: Tensors) -> None:
        """Learn which ranks hold each tensor. `tensors` are this rank's, by key."""
        own = {}
        for key, tensor in tensors.items():
            values, offsets, shape = locate_shard(tensor)
            own[key] = shape, values.dtype, (offsets, values.shape)
        for rank, entries in enumerate(all_entries := self.gather_objects(own)):
            for key, (shape, dtype, shard) in entries.items():
                self._layouts.setdefault(key, _Layout(shape, dtype, {})).owners.setdefault(shard, rank)
        self.is_pipeline = any(len(entries) < len(self._layouts) for entries in all_entries)
        for key, layout in self._layouts.items():
            if (count := sum(shape.numel() for _, shape in layout.owners)) != math.prod(layout.shape):
                raise UnsupportedError(
                    f"the lab's ranks hold {count} of the {math.prod(layout.shape)} elements of tensor {key!r}; "
                    "pass a process_group with all ranks over which it is sharded"
                )
        self.is_complete = all(key in own and own[key][2][1] == layout.shape for key, layout in self._layouts.items())
        if self._group is not None and "nccl" in distributed.get_backend(self._group):
            self._device = torch.device("cuda", torch.cuda.current_device())
            self._device = next((tensor.device for tensor in tensors.values() if tensor.is_cuda), self._device)

    def is_shard_owner(self, key: str, tensor: torch.Tensor) -> bool:
        """Report whether this is the lowest rank that has its shard of `tensor`. It is not a collective operation."""
        values, offsets, _ = locate_shard(tensor)
        return self._layouts[key].owners[offsets, values.shape] == self.control.rank

    def check_even_inputs(self) -> None:
        """Raise UnsupportedError within join(), where a rank without inputs would leave the others waiting."""
        for config in (module._join_config for module in self._ddp_modules):
            if self.control.is_connected and config.enable and not config.throw_on_early_termination:
                raise UnsupportedError(
                    "DistributedDataParallel.join() lets ranks take different numbers of steps; "
                    "pass throw_on_early_termination=True, or give every rank the same number of batches"
                )

    @torch.no_grad()
    def read_tensors(self, keys: Iterable[str], tensors: Tensors, visit: Visitor) -> None:
        """Pass the values of `keys` to `visit` on rank 0. `tensors` has those that this rank holds."""
        self.reshard()
        for key, location, rows in self._iterate_blocks(keys, tensors):
            self._visit_block(key, location, rows, visit, is_read=True)

    @torch.no_grad()
    def write_tensors(self, keys: Iterable[str], tensors: Tensors, visit: Visitor, *, is_read: bool = False) -> None:
        """Like read_tensors, but every rank stores what `visit` writes. Without `is_read`, it gets undefined values."""
        self.reshard()
        for tensor in tensors.values():
            remove_internal_overlap(tensor)
        for key, location, rows in self._iterate_blocks(keys, tensors):
            with allow_inplace_update(location.values if location else torch.empty(0)):
                values = self._visit_block(key, location, rows, visit, is_read=is_read)
                if self._group is not None:
                    distributed.broadcast(_view_bytes(values), distributed.get_global_rank(self._group, 0), self._group)
                    if location:
                        own, shared = _intersect_block(location, rows, values)
                        own.copy_(shared)

    def reshard(self) -> None:
        """Drop the gathered copies that FSDP2 keeps after an evaluation, which would outlive a write to the shards."""
        for module in self._sharded_modules:
            module.reshard()

    def reset_iteration(self) -> None:
        """Let FSDP2 reshard after an exception in a forward pass. An older PyTorch lacks that method."""
        for module in self._sharded_modules:
            if hasattr(module, "reset_iter_state") and module._get_fsdp_state()._is_root:
                module.reset_iter_state()

    def _iterate_blocks(
        self, keys: Iterable[str], tensors: Tensors
    ) -> Iterator[tuple[str, ShardLocation | None, range]]:
        for key in keys:
            (row_count, *row_shape), dtype, _ = self._layouts[key]
            location = locate_shard(tensors[key]) if key in tensors else None
            block_row_count = max(_BLOCK_BYTES // (math.prod(row_shape) * dtype.itemsize), 1)
            for start in range(0, row_count, block_row_count):
                watcher.record_progress()
                yield key, location, range(start, min(start + block_row_count, row_count))

    def _visit_block(
        self, key: str, location: ShardLocation | None, rows: range, visit: Visitor, *, is_read: bool
    ) -> torch.Tensor:
        (_, *row_shape), dtype, owners = self._layouts[key]
        if self._group is None:
            assert location
            values = location.values[rows.start : rows.stop]
        else:
            values = torch.zeros(len(rows), *row_shape, dtype=dtype, device=self._device)
            if is_read and location and owners[location.offsets, location.values.shape] == self._group.rank():
                own, shared = _intersect_block(location, rows, values)
                shared.copy_(own)
            if is_read and any(owners.values()):  # Each byte is zero except on one rank, so the sum is exact.
                distributed.all_reduce(_view_bytes(values), group=self._group)
        if self.control.is_leader:
            self.control.call_deferred(visit, Block(key, rows.start * math.prod(row_shape), values))
        return values


def _intersect_block(location: ShardLocation, rows: range, block: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    """Return the views of a shard and of the `block` of `rows` that hold the elements of both."""
    shard, (first_row, *offsets), _ = location
    start = max(rows.start, first_row)
    row_count = max(min(rows.stop, first_row + len(shard)) - start, 0)
    columns = (slice(offset, offset + size) for offset, size in zip(offsets, shard.shape[1:], strict=True))
    return shard[start - first_row :][:row_count], block[start - rows.start :][:row_count][:, *columns]


def _view_bytes(values: torch.Tensor) -> torch.Tensor:
    return values.view(-1).view(torch.uint8)
