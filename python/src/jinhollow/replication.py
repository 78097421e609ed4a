"""Checks that the ranks hold the parts of each tensor that its name, its shape and its placements suggest.

Only one replica is published, and a load copies it to the others.
"""

import math
from collections.abc import Sequence
from typing import Any, cast

import torch

from jinhollow.control import ControlGroup
from jinhollow.errors import UnsupportedError
from jinhollow.tensors import Tensors, get_local_shard, is_plain, is_sharded, locate_shard, supports_arithmetic

_SAMPLE_ELEMENTS = 64


def check_layouts(tensors: Tensors) -> None:
    """Raise UnsupportedError unless each tensor is a replica, or a shard that locate_shard describes."""
    for key, tensor in tensors.items():
        if is_sharded(tensor) and not _has_one_box(tensor):
            raise UnsupportedError(
                f"tensor {key!r} has the placements {cast(Any, tensor).placements}, with which a rank's shard is not one "
                "block of its values; use plain shards, such as the tensor-parallel style colwise for packed_colwise"
            )
        # DeepSpeed and Megatron number the experts per rank.
        if getattr(tensor, "allreduce", True) is False and getattr(tensor, "group_name", None) != "ep_size_1":
            raise UnsupportedError(
                f"tensor {key!r} is another expert on each rank, and expert parallelism with plain tensors is not "
                "supported; set ep_size=1, or shard the experts as a DTensor"
            )


def _has_one_box(tensor: Any) -> bool:
    if any(placement.is_partial() for placement in tensor.placements):
        return False
    box, mesh = locate_shard(tensor)[1], tensor.device_mesh
    for dimension in {placement.dim for placement in tensor.placements if hasattr(placement, "split_factor")}:
        indexes = torch.arange(tensor.shape[dimension], device="cpu").view(*[1] * dimension, -1)
        for placement, shard_count, index in zip(tensor.placements, mesh.shape, mesh.get_coordinate(), strict=True):
            if getattr(placement, "dim", None) == dimension:
                indexes = placement._split_tensor(indexes, shard_count, with_padding=False)[0][index]
        if indexes.flatten().tolist() != list(
            range(box.offsets[dimension], box.offsets[dimension] + box.size[dimension])
        ):
            return False
    return True


class ReplicaCheck:
    """Compares the replicas after the first step that changes any. All ranks call each method together."""

    def __init__(self, keys: Sequence[str], parameters: Tensors, control: ControlGroup) -> None:
        """`keys` are those of the replicated tensors, and equal on all ranks. `parameters` are this rank's."""
        self._keys, self._parameters, self._control = keys, parameters, control
        self._loaded: torch.Tensor | None = None

    def record_load(self) -> None:
        if self._keys:
            self._loaded = self._read_bounds()[0]

    def check_step(self) -> None:
        if not self._keys or self._loaded is None or not self._control.is_connected:
            return
        highest, negated_lowest, rounding_error = self._read_bounds()
        spread = (highest + negated_lowest - rounding_error).clamp(min=0)
        movement = (highest - self._loaded).abs().maximum((negated_lowest + self._loaded).abs())
        spreads, movements = (one.nan_to_num(0, 0, 0).norm(dim=1) for one in (spread, movement))
        # Replicas on different hardware may differ by a small part of the step.
        if keys := [key for key, is_split in zip(self._keys, 2 * spreads > movements, strict=True) if is_split]:
            raise UnsupportedError(
                f"tensor {keys[0]!r} has the same name and shape on several ranks, but a step has given them different "
                f"values, and only one rank's would be published; average its gradients, shard it as a DTensor, "
                "or pass the process_group whose ranks are replicas"
            )
        if movements.any():
            self._keys = []

    def _read_bounds(self) -> torch.Tensor:
        """Return the maxima over the ranks of the first values, their negations, and twice their rounding errors."""
        bounds = torch.full((3, len(self._keys), _SAMPLE_ELEMENTS), -math.inf, dtype=torch.float32, device="cpu")
        for index, key in enumerate(self._keys):
            shard = get_local_shard(self._parameters[key]).detach() if key in self._parameters else None
            if shard is not None and is_plain(shard) and supports_arithmetic(shard):
                values, limits = shard.flatten()[:_SAMPLE_ELEMENTS].float().cpu(), torch.finfo(shard.dtype)
                rounding_error = 2 * limits.eps * (values.abs() + limits.tiny)
                bounds[:, index, : len(values)] = torch.stack([values, -values, rounding_error])
        return self._control.reduce_maxima(bounds)
