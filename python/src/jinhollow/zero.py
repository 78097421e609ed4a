"""Finds the master weights of DeepSpeed's optimizers, and drops the copies of the parameters that they cache."""

from collections.abc import Iterable
from typing import Any

import torch

from jinhollow.errors import UnsupportedError
from jinhollow.tensors import Box, locate_shard

# The attributes with the parameters, the partitions of their flat buffer and this rank's master weights, by group.
_PARTITION_ATTRIBUTES = [
    ("bit16_groups", "parallel_partitioned_bit16_groups", "single_partition_of_fp32_groups"),  # ZeRO 1 and 2
    ("bf16_groups", "bf16_partitioned_groups", "fp32_groups_flat_partition"),  # BF16_Optimizer
]


def is_deepspeed_optimizer(optimizer: object) -> bool:
    return hasattr(type(optimizer), "refresh_fp32_params")


def is_gathered(parameter: torch.Tensor) -> bool:
    """Report whether `parameter` is in a block of GatheredParameters, whose end writes it to the shards."""
    return getattr(parameter, "_ds_z3_gathered_param_context_depth", 0) > 0


class DeepSpeedMasters:
    """It keeps no view of a master weight, because offload_states moves them."""

    def __init__(self, optimizer: Any) -> None:
        if getattr(optimizer, "swap_optimizer", False):
            raise UnsupportedError(
                "DeepSpeed keeps the master weights on NVMe, where Lab cannot exchange them; "
                'set the device of offload_optimizer to "cpu"'
            )
        self._optimizer = optimizer
        self._positions: dict[torch.Tensor, tuple[int, int, int]] = {}  # the group, the index and the offset in it
        for group_index, group in enumerate(getattr(optimizer, "fp16_groups", [])):
            offset = 0
            for index, parameter in enumerate(group):
                self._positions[parameter], offset = (group_index, index, offset), offset + parameter.numel()
        self.partitions: dict[torch.Tensor, Box] = {}
        """The elements whose master weights this rank has, if it has the whole parameter, as in ZeRO 1 and 2."""
        self._addresses: dict[torch.Tensor, tuple[str, int, int]] = {}  # the attribute, the group and the offset in it
        for attributes in _PARTITION_ATTRIBUTES:
            if hasattr(optimizer, attributes[0]):
                self._locate_partitions(*attributes)

    def _locate_partitions(self, groups_name: str, partitions_name: str, masters_name: str) -> None:
        # Each parameter is a view of its group's buffer. Its _hp_mapping ignores the order of round_robin_gradients.
        for group_index, group in enumerate(getattr(self._optimizer, groups_name)):
            rank = torch.distributed.get_rank(self._optimizer.real_dp_process_group[group_index])
            partition = getattr(self._optimizer, partitions_name)[group_index][rank]
            for parameter in group:
                offset = parameter.storage_offset() - partition.storage_offset()
                start, stop = (min(max(bound - offset, 0), parameter.numel()) for bound in (0, partition.numel()))
                self.partitions[parameter] = Box((start,), (stop - start,), (parameter.numel(),))
                if start < stop:
                    self._addresses[parameter] = masters_name, group_index, offset + start

    def refresh_masters(self) -> None:
        """Let DeepSpeed overwrite the master weights with the parameters."""
        self._optimizer.refresh_fp32_params()

    def find_master(self, parameter: Any) -> torch.Tensor | None:
        """Return the master weights of this rank's shard or partition of `parameter`."""
        optimizer, master = self._optimizer, None
        if parameter in self._addresses:
            name, group_index, offset = self._addresses[parameter]
            master = getattr(optimizer, name)[group_index][offset : offset + self.partitions[parameter].size[0]]
        elif parameter in self._positions:
            group_index, index, offset = self._positions[parameter]
            if hasattr(parameter, "ds_tensor"):
                padded, _ = optimizer._get_fp32_opt_state_partition(parameter, release_swap_buffers=True)
                master = padded[: len(locate_shard(parameter)[0])]
            elif hasattr(optimizer, "fp32_groups_flat"):
                master = optimizer.fp32_groups_flat[group_index][offset : offset + parameter.numel()]
            else:
                master = optimizer.fp32_groups[group_index][index]
        return master

    def drop_caches(self, parameters: Iterable[Any]) -> None:
        """Make ZeRO 3 gather `parameters` from their shards again."""
        if hasattr(self._optimizer, "empty_partition_cache"):
            self._optimizer.empty_partition_cache()
            for parameter in parameters:
                if hasattr(parameter, "ds_secondary_tensor"):  # It is the copy of zero_hpz_partition_size.
                    parameter.ds_secondary_tensor = None
