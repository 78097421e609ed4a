"""Describes a model that is replicated, sharded or cut into pipeline stages over several processes."""

import math
from collections.abc import Callable, Mapping, Sequence
from itertools import pairwise
from typing import Any, cast

import torch
from torch import distributed, nn
from torch.nn.parallel import DistributedDataParallel

from jinhollow.control import ControlGroup, find_default_group
from jinhollow.declarations import Stages
from jinhollow.errors import UnsupportedError
from jinhollow.fragments import Holders, Piece
from jinhollow.tensors import Box, Tensors, get_scratch, get_shard_view, is_sharded, locate_shard, select_partition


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


def _intersect_partitions(partitions: Mapping[int, Box], replicas: list[int]) -> dict[Box, list[int]]:
    """Cut a tensor at the bounds of all `partitions`, since each pipeline stage divides a tied tensor differently.

    The ranks of each part start with those that have its master weights.
    """
    ranges = {rank: range(box.offsets[0], box.offsets[0] + box.size[0]) for rank, box in partitions.items()}
    shape, holders = next(iter(partitions.values())).shape, {}
    for start, stop in pairwise(sorted({bound for one in ranges.values() for bound in (one.start, one.stop)})):
        if ranks := [rank for rank, elements in ranges.items() if start in elements]:
            holders[Box((start,), (stop - start,), shape)] = list(dict.fromkeys(ranks + replicas))
    return holders or {Box((0,), (0,), shape): replicas}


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
        self.control = ControlGroup(group)
        self.is_complete = not (self.control.is_connected and _has_shards(model))
        """Whether this rank holds all values of the model."""
        self.is_pipeline = False
        """Whether the ranks have different tensors."""
        self.holders: dict[str, Holders] = {}
        self.partitioned_keys: set[str] = set()
        """Those of the replicated tensors whose `holders` are those of their partitioned master weights."""
        self._device = torch.device("cpu")

    @property
    def is_model_parallel(self) -> bool:
        """Whether a tensor is divided by something other than FSDP2 or ZeRO, so that ranks may need equal batches."""
        managed = {id(tensor) for module in self._sharded_modules for tensor in module.parameters()}
        return self.is_pipeline or any(
            id(tensor) not in managed
            or [one.is_replicate() for one in tensor.placements] not in ([False], [True, False])
            for tensor in cast(Any, filter(is_sharded, self.model.parameters()))
        )

    def has_local_sgd(self, optimizers: Sequence[object]) -> bool:
        """Report whether the replicas differ by design, between two averagings of their weights."""
        hooks = (getattr(hook, "__name__", "") for module in self._ddp_modules for hook, _ in module._comm_hooks)
        return "post_localSGD_hook" in hooks or any(hasattr(optimizer, "averager") for optimizer in optimizers)

    def exchange_layouts(self, tensors: Tensors, partitions: Mapping[str, Box], master_keys: set[str]) -> None:
        """Learn which ranks hold each tensor.

        The arguments are this rank's tensors, MasterWeights.partitions and MasterWeights.list_keys_with_copies.
        """
        own, holders = (
            {key: locate_shard(tensor)[1] for key, tensor in tensors.items()},
            dict[str, dict[Box, list[int]]](),
        )
        all_boxes, all_master_keys = self.control.gather_objects(own), self.control.gather_objects(master_keys)
        for rank, boxes in enumerate(all_boxes):
            for key, box in boxes.items():
                holders.setdefault(key, {}).setdefault(box, []).append(rank)
        # With ZeroRedundancyOptimizer, only one replica has the master weights, so it must be the owner.
        for key, shards in holders.items():
            for box, ranks in shards.items():
                shards[box] = list(dict.fromkeys([rank for rank in ranks if key in all_master_keys[rank]] + ranks))
        self.is_pipeline = any(len(boxes) < len(holders) for boxes in all_boxes)
        self.is_complete = not self.is_pipeline and all(len(shards) == 1 for shards in holders.values())
        owners: dict[str, dict[int, Box]] = {}
        for rank, boxes in enumerate(self.control.gather_objects(dict(partitions))):
            for key in boxes.keys() & holders.keys():
                owners.setdefault(key, {})[rank] = boxes[key]
        for key, boxes_by_rank in owners.items():
            (replicas,) = holders[key].values()
            holders[key] = _intersect_partitions(boxes_by_rank, replicas)
        self.holders.update(holders)
        self.partitioned_keys.update(owners)
        for key, shards in holders.items():
            count, total = sum(math.prod(box.size) for box in shards), math.prod(next(iter(shards)).shape)
            if count != total:
                raise UnsupportedError(
                    f"the lab's ranks hold {count} of the {total} elements of tensor {key!r}; "
                    "pass a process_group with all ranks over which it is sharded"
                )
        if self.control.is_connected and "nccl" in distributed.get_backend(self.control.group):
            self._device = torch.device("cuda", torch.cuda.current_device())
            self._device = next((tensor.device for tensor in tensors.values() if tensor.is_cuda), self._device)

    def check_even_inputs(self) -> None:
        """Raise UnsupportedError within join(), where a rank without inputs would leave the others waiting."""
        for config in (module._join_config for module in self._ddp_modules):
            if self.control.is_connected and config.enable and not config.throw_on_early_termination:
                raise UnsupportedError(
                    "DistributedDataParallel.join() lets ranks take different numbers of steps; "
                    "pass throw_on_early_termination=True, or give every rank the same number of batches"
                )

    def is_replicated(self, key: str) -> bool:
        """Report whether several ranks have all of a tensor. Its master weights may be partitioned."""
        is_whole = len(self.holders[key]) == 1 or key in self.partitioned_keys
        return is_whole and len(next(iter(self.holders[key].values()))) > 1

    def select_shard(self, piece: Piece, tensors: Tensors) -> torch.Tensor:
        """Return the shard of `piece`. `tensors` are the module's, by key."""
        shard = get_shard_view(tensors[piece.key])
        return select_partition(shard, piece.box) if piece.key in self.partitioned_keys else shard

    def broadcast_piece(
        self, piece: Piece, read_values: Callable[[], torch.Tensor], write_values: Callable[[torch.Tensor], None]
    ) -> None:
        """Call `read_values` on the owner of `piece`, and `write_values` on each other rank that has it."""
        if len(piece.ranks) > 1 and self.control.is_connected:
            owner, group = piece.ranks[0], cast(Any, self.control.group)
            values = get_scratch("piece", piece.element_count, piece.dtype, self._device)
            if self.control.rank == owner:
                self.control.call_deferred(lambda: values.copy_(read_values()))
            distributed.broadcast(values.view(torch.uint8), distributed.get_global_rank(group, owner), group)
            if self.control.rank in piece.ranks[1:]:
                self.control.call_deferred(write_values, values)

    def reshard(self) -> None:
        """Drop the gathered copies that FSDP2 keeps after an evaluation, which would outlive a write to the shards."""
        for module in self._sharded_modules:
            module.reshard()

    def reset_iteration(self) -> None:
        """Let FSDP2 reshard after an exception in a forward pass. An older PyTorch lacks that method."""
        for module in self._sharded_modules:
            if hasattr(module, "reset_iter_state") and module._get_fsdp_state()._is_root:
                module.reset_iter_state()
