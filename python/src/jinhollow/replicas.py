"""Lets rank 0 read and write a model that is replicated (DDP) or sharded (FSDP2) over several processes."""

from collections.abc import Callable, Iterable
from typing import Any

import torch
from torch import distributed, nn
from torch.nn.parallel import DistributedDataParallel

from jinhollow.control import ControlGroup, find_default_group
from jinhollow.errors import UnsupportedError
from jinhollow.tensors import allow_inplace_update, find_unique_references, is_sharded, remove_internal_overlap

Visitor = Callable[[str, torch.Tensor], object]
"""Receives the key and the whole value of a tensor, on rank 0 only."""


def check_unsharded(model: nn.Module, function_name: str) -> None:
    """Raise UnsupportedError unless this process holds all values of `model`."""
    _check_model(model)
    if any(map(is_sharded, model.parameters())):
        raise UnsupportedError(f"the model is sharded; call {function_name} before fully_shard")


def _check_model(model: nn.Module) -> None:
    if any("_fsdp_wrapped_module" in module._modules for module in model.modules()):
        raise UnsupportedError("FullyShardedDataParallel (FSDP1) is not supported; use fully_shard (FSDP2)")
    for name, parameter in model.named_parameters():
        if hasattr(parameter, "ds_id") or hasattr(parameter, "_hp_mapping"):
            raise UnsupportedError(f"DeepSpeed, which manages parameter {name!r}, is not supported; use FSDP2")
        if nn.parameter.is_lazy(parameter) or (parameter.is_meta and parameter.requires_grad):
            raise UnsupportedError(f"parameter {name!r} has no memory yet; materialize the model first")


class Replicas:
    """The processes that train one lab's model. All of them call each method together."""

    def __init__(self, model: nn.Module, process_group: "distributed.ProcessGroup | None") -> None:
        _check_model(model)
        self._sharded_modules: list[Any] = [module for module in model.modules() if hasattr(module, "reshard")]
        self._ddp_modules = [module for module in model.modules() if isinstance(module, DistributedDataParallel)]
        self.reshard()
        self.references = find_unique_references(model)
        group = process_group or (self._ddp_modules[0].process_group if self._ddp_modules else find_default_group())
        self._group = group if group is not None and group.size() > 1 else None
        self._leader_rank = 0 if self._group is None else distributed.get_global_rank(self._group, 0)
        self.control = ControlGroup(self._group)
        self.is_complete = self._group is None or not any(is_sharded(one.tensor) for one in self.references.values())
        """Whether this rank holds all values, and so can read and write them once `control` is disconnected."""

    def check_even_inputs(self) -> None:
        """Raise UnsupportedError within join(), where a rank without inputs would leave the others waiting."""
        for config in (module._join_config for module in self._ddp_modules):
            if self._group is not None and config.enable and not config.throw_on_early_termination:
                raise UnsupportedError(
                    "DistributedDataParallel.join() lets ranks take different numbers of steps; "
                    "pass throw_on_early_termination=True, or give every rank the same number of batches"
                )

    @torch.no_grad()
    def read_tensors(self, keys: Iterable[str], visit: Visitor | None) -> None:
        """Pass the tensors `keys` to `visit`. A sharded one is gathered for the duration of that call."""
        self.reshard()
        for key in keys:
            self._visit_tensor(key, visit)

    @torch.no_grad()
    def write_tensors(self, keys: Iterable[str], visit: Visitor | None) -> None:
        """Like read_tensors, but `visit` modifies the value in place, and every rank receives the result."""
        self.reshard()
        for key in keys:
            tensor = self.references[key].tensor
            remove_internal_overlap(tensor)
            with allow_inplace_update(tensor):
                self._write_tensor(key, visit)

    def _write_tensor(self, key: str, visit: Visitor | None) -> None:
        tensor: Any = self.references[key].tensor
        value = self._visit_tensor(key, visit)
        if self.control.is_connected:
            # Gloo copies consecutive storage elements and ignores the strides, which may differ between ranks.
            contiguous_value = value.contiguous()
            # Gloo lacks some integer dtypes, such as int16.
            data = contiguous_value if value.is_floating_point() else contiguous_value[..., None].view(torch.uint8)
            distributed.broadcast(data, self._leader_rank, self._group)
            if not value.is_contiguous():
                value.copy_(contiguous_value)
        if is_sharded(tensor):
            from torch.distributed.tensor import distribute_tensor

            tensor.copy_(distribute_tensor(value, tensor.device_mesh, tensor.placements, src_data_rank=None))

    def _visit_tensor(self, key: str, visit: Visitor | None) -> torch.Tensor:
        tensor: Any = self.references[key].tensor
        if not self.is_complete and not self.control.is_connected:
            raise ConnectionError("the ranks that hold the model's other shards are out of step")
        # A shard that is offloaded to the host is gathered on its mesh's device.
        value: torch.Tensor = tensor.to(tensor.device_mesh.device_type).full_tensor() if is_sharded(tensor) else tensor
        if visit:
            visit(key, value)
        return value

    def reset_iteration(self) -> None:
        """Let FSDP2 reshard after an exception in a forward pass. An older PyTorch lacks that method."""
        for module in self._sharded_modules:
            if hasattr(module, "reset_iter_state") and module._get_fsdp_state()._is_root:
                module.reset_iter_state()

    def reshard(self) -> None:
        """Drop the gathered copies that FSDP2 keeps after an evaluation, which would outlive a write to the shards."""
        for module in self._sharded_modules:
            module.reshard()
