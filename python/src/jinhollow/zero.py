"""Finds the master weights of DeepSpeed's optimizers, and drops the copies of the parameters that they cache."""

from collections.abc import Iterable
from typing import Any

import torch

from jinhollow.errors import UnsupportedError
from jinhollow.tensors import Box, locate_shard


def is_deepspeed_optimizer(optimizer: object) -> bool:
    return hasattr(type(optimizer), "refresh_fp32_params")


def locate_partition(parameter: Any) -> Box | None:
    """Return the elements whose master weights this rank has, if it has the whole parameter, as in ZeRO 1 and 2."""
    if not hasattr(parameter, "_hp_mapping"):
        return None
    address = parameter._hp_mapping and parameter._hp_mapping.lp_fragment_address
    start, count = (address.start, address.numel) if address else (0, 0)
    return Box((start,), (count,), (parameter.numel(),))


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

    def find_master(self, parameter: Any) -> torch.Tensor | None:
        """Return the master weights of this rank's shard or partition of `parameter`."""
        optimizer, master = self._optimizer, None
        if mapping := getattr(parameter, "_hp_mapping", None):
            master = mapping.hp_fragment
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
