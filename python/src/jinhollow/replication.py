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
# Each layer that starts at zero delays the first gradient of those before it by one step.
_CHECKED_STEP_COUNT = 8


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
    """Compares how far the replicas have moved since the last load. All ranks call each method together."""

    def __init__(self, keys: Sequence[str], parameters: Tensors, control: ControlGroup) -> None:
        """`keys` are those of the replicated tensors, and equal on all ranks. `parameters` are this rank's."""
        self._keys, self._parameters, self._control = keys, parameters, control
        self._loaded: torch.Tensor | None = None
        self._step_count = 0  # since the last load
        self._moved_count = 0  # of the comparisons at which a tensor had moved

    def record_load(self) -> None:
        if self._keys:
            self._loaded, self._step_count = self._read_samples()[0], 0

    def check_step(self) -> None:
        """Compare the replicas after the first steps. Over a round, ranks with similar data move alike."""
        self._step_count += 1
        if self._moved_count < _CHECKED_STEP_COUNT:
            self.compare_replicas()

    def compare_replicas(self) -> None:
        """Call it before each snapshot, since a tensor may get its first gradient in any step."""
        if self._loaded is None or not self._control.is_connected:
            return
        values, rounding_error = self._read_samples()
        bounds = torch.stack([values - self._loaded, self._loaded - values, rounding_error])
        highest, negated_lowest, rounding_error = self._control.reduce_maxima(bounds.where(~bounds.isnan(), -math.inf))
        # Stochastic rounding makes the difference of two replicas a random walk.
        spread = (highest + negated_lowest - rounding_error * math.sqrt(max(self._step_count, 1))).clamp(min=0)
        movement = highest.maximum(negated_lowest)
        spreads, movements = (one.nan_to_num(0, 0, 0).norm(dim=1) for one in (spread, movement))
        # Replicas on different hardware may differ by a small part of the step.
        if keys := [key for key, is_split in zip(self._keys, 2 * spreads > movements, strict=True) if is_split]:
            raise UnsupportedError(
                f"tensor {keys[0]!r} has the same name and shape on several ranks, but a step or an edit has given them "
                f"different values, and only one rank's would be published; average its gradients, shard it as a "
                "DTensor, or pass the process_group whose ranks are replicas"
            )
        self._moved_count += bool(movements.any())

    def _read_samples(self) -> torch.Tensor:
        """Return the first values of each tensor, and twice their rounding errors. Those that this rank lacks are NaN."""
        values = torch.full((len(self._keys), _SAMPLE_ELEMENTS), math.nan, dtype=torch.float32, device="cpu")
        limits = [0.0] * 2 * len(self._keys)
        for index, key in enumerate(self._keys):
            shard = get_local_shard(self._parameters[key]).detach() if key in self._parameters else None
            if shard is not None and is_plain(shard) and supports_arithmetic(shard):
                values[index, : shard.numel()] = shard.flatten()[:_SAMPLE_ELEMENTS]
                limits[2 * index], limits[2 * index + 1] = (one := torch.finfo(shard.dtype)).eps, one.tiny
        eps, tiny = values.new_tensor(limits).view(-1, 2).split(1, dim=1)
        return torch.stack([values, 2 * eps * (values.abs() + tiny)])
