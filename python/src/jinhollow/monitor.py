"""Checks that the parameters change only through optimizer steps that start from the loaded values."""

import time
from collections.abc import Iterable, Sequence
from typing import Self

import torch
from torch import nn
from torch.utils.hooks import RemovableHandle

from jinhollow.tensors import References, TensorReference, get_local_shard, is_sharded, supports_arithmetic

_SAMPLE_ELEMENTS = 256
# Reading a result from a GPU blocks the host, so it happens at most this often between two publications.
_READ_INTERVAL_SECONDS = 1.0
# A tensor is tested on its own only if a step changes at least this many of its sampled values.
_MIN_STEP_ELEMENTS = 16
# The samples of the first load and of the latest ones are kept.
_MAX_LOADED_SAMPLES = 8
# A checksum of each tensor's sample is kept for the latest steps, within both limits.
_MAX_CHECKSUM_STEPS = 1 << 16
_MAX_CHECKSUMS = 1 << 22
_CHECKSUM_MODULUS = (1 << 31) - 1
_COEFFICIENT_LIMIT = (1 << 31) // _SAMPLE_ELEMENTS  # The sum of a tensor's products fits into int64.


def is_plain(tensor: torch.Tensor) -> bool:
    """Report whether `tensor` stores its floating-point values directly, unlike a quantized or an offloaded one."""
    return type(tensor) in (torch.Tensor, nn.Parameter) and supports_arithmetic(tensor) and not tensor.is_meta


def _locate_sample(tensor: torch.Tensor, count: int) -> tuple[torch.Tensor, torch.Tensor | None]:
    """Return a view of the middle `count` elements of `tensor` in storage order, and None.

    If `tensor` has gaps or overlap in its storage, return a view of all elements and the indexes for Tensor.take.
    """
    dimensions = sorted(range(tensor.dim()), key=lambda dimension: -tensor.stride()[dimension])
    view = tensor.detach().permute(dimensions)
    start = (tensor.numel() - count) // 2
    if view.is_contiguous():
        return view.view(-1)[start : start + count], None
    return view, torch.arange(start, start + count, device=tensor.device)


class Sampler:
    """Copies a fixed sample of each tensor, with one kernel per device and dtype."""

    def __init__(self, tensors: Iterable[torch.Tensor]) -> None:
        self._tensors = {index: tensor for index, tensor in enumerate(tensors) if is_plain(get_local_shard(tensor))}
        self.tensor_indexes = torch.zeros(1, dtype=torch.int64, device="cpu")
        """For each value of the last sample, the index of its tensor."""
        self._addresses: list[int] = []
        self._views: dict[tuple[torch.device, torch.dtype], list[tuple[torch.Tensor, torch.Tensor | None]]] = {}

    @torch.no_grad()
    def read_sample(self) -> torch.Tensor:
        """Return the sample as a float32 vector, with zero for a value that is not finite."""
        shards = list(map(get_local_shard, self._tensors.values()))
        if (addresses := [shard.data_ptr() for shard in shards]) != self._addresses:
            self._addresses, self._views = addresses, {}
            indexes: dict[tuple[torch.device, torch.dtype], list[torch.Tensor]] = {}
            for index, shard in zip(self._tensors, shards, strict=True):
                count = min(shard.numel(), _SAMPLE_ELEMENTS)
                self._views.setdefault((shard.device, shard.dtype), []).append(_locate_sample(shard, count))
                indexes.setdefault((shard.device, shard.dtype), []).append(torch.full([count], index, device="cpu"))
            self.tensor_indexes = torch.cat([part for parts in indexes.values() for part in parts]).to(shards[0].device)
        parts = [
            torch.cat([view if selection is None else view.take(selection) for view, selection in views]).float()
            for views in self._views.values()
        ] or [torch.zeros(1, device="cpu")]
        return torch.cat([part.to(parts[0].device) for part in parts]).nan_to_num_(0, 0, 0)


class WeightSample:
    """A sample of this rank's part of some tensors, at the time of its creation."""

    def __init__(self, references: Sequence[TensorReference]) -> None:
        # During a forward pass, FSDP2 replaces a sharded parameter by a gathered copy.
        self._sources = [
            (reference, reference.tensor if is_sharded(reference.tensor) else None) for reference in references
        ]
        self._sample = self._read_sample()

    def is_unchanged(self) -> bool:
        """Report whether the tensors still have the sampled values, on any device."""
        return not self.count_changed_values()

    def count_changed_values(self) -> int:
        """Return the number of sampled values that the tensors no longer have."""
        sample = self._read_sample()
        if sample.shape != self._sample.shape:
            return len(self._sample)
        return int((sample != self._sample.to(sample.device)).count_nonzero())

    def _read_sample(self) -> torch.Tensor:
        tensors = (reference.tensor if sharded is None else sharded for reference, sharded in self._sources)
        return Sampler(tensors).read_sample()


class _StateDictLoads:
    """The calls of load_state_dict on one module since the last step."""

    def __init__(self, references: Sequence[TensorReference]) -> None:
        self._initial_sample = WeightSample(references)
        self._was_restored = False
        self.max_changed_count = 0

    def record_result(self) -> None:
        changed_count = self._initial_sample.count_changed_values()
        self._was_restored, self.max_changed_count = not changed_count, max(self.max_changed_count, changed_count)

    def is_restored(self) -> bool:
        """Report whether the last call, or a later write, has restored the values from before the first call."""
        return self._was_restored or self._initial_sample.is_unchanged()


class WeightMonitor:
    """Samples the parameters around every step and every load. journal/client-invariant.md derives the thresholds.

    The parameters count as overwritten if they change between two steps, and either the change precedes the first step,
    or load_state_dict took part in it, or it covers nearly all trained elements and is much larger than the steps and
    the changes that the loop makes regularly. So do they if such a change returns one tensor to the values of an
    earlier step, or over halfway to loaded ones. Clamping, pruning, rescaling and a swap that is undone do not count.
    """

    def __init__(self, references: References) -> None:
        self._references = [reference for reference in references.values() if not reference.is_buffer]
        self.refresh_tensors()
        self._sample = self._sampler.read_sample()
        # These have one element per tensor, and a last one for all tensors together.
        zeros = self._sample.new_zeros(len(self._references) + 1)
        self._step_norms = self._step_element_counts = self._regular_norms = zeros
        self._is_overwritten = zeros[-1].bool()
        self._regular_count = zeros[-1]  # The decaying maximum of the number of values that change between two steps.
        self._before_load: torch.Tensor | None = None
        self._loaded_samples = self._sample[None][:0]
        row_count = min(_MAX_CHECKSUM_STEPS, _MAX_CHECKSUMS // len(zeros))
        self._checksums = zeros.new_empty((row_count, len(zeros)), dtype=torch.int32)  # a ring, with one row per step
        self._checksum_count = 0
        self._coefficients = zeros[:0]
        self._has_step = False
        self._owned_references: dict[nn.Module, list[TensorReference]] = {}
        for reference in self._references:
            self._owned_references.setdefault(reference.owner, []).append(reference)
        self._loads: dict[nn.Module, _StateDictLoads] = {}
        self._forbids_change = True
        self._allows_change = False
        self._read_time = 0.0

    def register_hooks(self) -> list[RemovableHandle]:
        hooks = []
        for owner in self._owned_references:
            # A ScriptModule runs these hooks, but overrides the methods that register them with ones that raise.
            hooks.append(nn.Module._register_load_state_dict_pre_hook(owner, self._forbid_change, with_module=True))
            hooks.append(nn.Module.register_load_state_dict_post_hook(owner, self._record_load_result))
        return hooks

    def refresh_tensors(self) -> None:
        self._sampler = Sampler(reference.tensor for reference in self._references)

    def begin_step(self) -> None:
        """Record the change since the last step or load. It does not wait for a GPU."""
        before, change = self._sample, self._read_change()
        before, norms = before.to(change.device), self._sum_by_tensor(change.square()).sqrt()
        checksums = self._compute_checksums()
        if self._forbids_change or (self._loads and not self._is_swap_undone(before)):
            is_overwritten, self._read_time = change.any(), 0.0
        else:
            min_counts = 0.9 * self._step_element_counts
            is_large = norms > torch.maximum(3 * self._step_norms, 2 * self._regular_norms)
            is_candidate = is_large & (self._step_element_counts >= _MIN_STEP_ELEMENTS)
            replaced = self._find_replaced_values(before)
            restored = replaced & (self._sample == self._loaded_samples).any(0)
            if not is_candidate.is_cpu or is_candidate.any():
                is_repeated = (self._checksums[: self._checksum_count] == checksums).any(0)
                restored |= replaced & (is_repeated | self._find_reverted_tensors(before))[self._sampler.tensor_indexes]
            is_replaced, is_restored = (
                (is_candidate & (self._sum_by_tensor(mask) >= min_counts)).any() for mask in (replaced, restored)
            )
            is_widespread = change.count_nonzero() >= min_counts[-1]
            # In half precision a step changes so few elements that pruning or clamping is widespread too.
            trained_count = (self._step_element_counts > 0)[self._sampler.tensor_indexes].count_nonzero()
            is_total = change.count_nonzero() >= 0.9 * trained_count
            # A normalization is large after a load. It inverts no sign, and scales whole rows or follows every step.
            keeps_signs = ((before.sign() == self._sample.sign()) | (self._sample == 0)).all() & self._sample.any()
            is_rescaled = keeps_signs & (
                (2 * replaced.count_nonzero() < change.count_nonzero())
                | (change.count_nonzero() < 2 * self._regular_count)
            )
            is_overwritten = is_restored | (is_widespread & is_large[-1] & (is_total | is_replaced) & ~is_rescaled)
            is_overwritten &= not self._allows_change
        self._is_overwritten = self._is_overwritten | is_overwritten
        self._regular_norms = torch.maximum(0.99 * self._regular_norms, norms * ~is_overwritten)
        self._regular_count = torch.maximum(0.9 * self._regular_count, change.count_nonzero() * ~is_overwritten)
        self._forbids_change = self._allows_change = False
        self._loads.clear()
        self._checksums[self._checksum_count % len(self._checksums)] = checksums
        self._checksum_count += 1

    def end_step(self, *, is_last: bool) -> bool:
        """Record a step, and report whether it returned to the values from before the preceding load.

        `is_last` is false if a later optimizer's step completes the iteration.
        """
        loaded, before_load = self._sample, self._before_load
        if is_last:
            self._before_load = None
        change = self._read_change()
        has_undone_load = False
        if before_load is not None and before_load.shape == loaded.shape:
            step_norm = self._step_norms[-1] if self._has_step else 0.025 * loaded.norm()
            is_changed = (change != 0) & (self._sample != 0)  # A sample has zero for a value that is not finite.
            step_norm = torch.maximum(step_norm, ((self._sample - before_load) * is_changed).norm())
            has_undone_load = bool(((loaded - before_load) * is_changed).norm() > 4 * step_norm)
        self._has_step = True
        self._step_norms = torch.maximum(0.9 * self._step_norms, self._sum_by_tensor(change.square()).sqrt())
        self._step_element_counts = torch.maximum(0.9 * self._step_element_counts, self._sum_by_tensor(change != 0))
        return has_undone_load

    def record_load(self) -> None:
        """Accept the present values. The last sample must be from before the load."""
        if self._before_load is None:
            self._before_load = self._sample
        self._loads.clear()
        self.refresh_tensors()
        self._sample = self._sampler.read_sample()
        kept = [sample.to(self._sample.device) for sample in self._loaded_samples if sample.shape == self._sample.shape]
        self._loaded_samples = torch.stack([*kept[:1], *kept[1:][2 - _MAX_LOADED_SAMPLES :], self._sample])

    def detect_overwrite(self, *, must_read: bool) -> bool:
        """Report each overwrite once. Without `must_read`, the report for a GPU may be late by a second."""
        if not (must_read or self._sample.is_cpu or time.monotonic() >= self._read_time):
            return False
        self._read_time = time.monotonic() + _READ_INTERVAL_SECONDS
        if not self._is_overwritten:
            return False
        # If the change repeats right after the weights were restored, it is part of the training loop.
        self._is_overwritten, self._allows_change = torch.zeros_like(self._is_overwritten), True
        return True

    def _find_replaced_values(self, before: torch.Tensor) -> torch.Tensor:
        """Return the mask of the values that have changed, but were not pruned, clamped or scaled like a neighbour."""
        after, indexes = self._sample, self._sampler.tensor_indexes
        is_replaced = (after != before) & (after != 0)
        for reduction in ("amin", "amax"):
            bounds = self._step_norms.scatter_reduce(0, indexes, after, reduction, include_self=False)
            is_replaced &= after != bounds[indexes]
        return is_replaced & ~torch.isclose(after * before.roll(1), after.roll(1) * before, rtol=1e-5, atol=0)

    def _find_reverted_tensors(self, before: torch.Tensor) -> torch.Tensor:
        """Return the mask of the tensors that have lost over half of their distance from the values of a load."""
        is_closer = torch.zeros_like(self._step_norms, dtype=torch.bool)
        for loaded in self._loaded_samples:
            previous, present = (self._sum_by_tensor((sample - loaded).square()) for sample in (before, self._sample))
            is_closer |= 4 * present < previous
        # Rescaling a tensor that has grown also has that effect, but changes no sign.
        return is_closer & (self._sum_by_tensor(before * self._sample < 0) > 0)

    def _compute_checksums(self) -> torch.Tensor:
        """Return a random linear function of the bit patterns of each tensor's sample, modulo a prime."""
        if self._coefficients.shape != self._sample.shape:
            generator = torch.Generator().manual_seed(0)
            coefficients = torch.randint(_COEFFICIENT_LIMIT, self._sample.shape, generator=generator, device="cpu")
            self._coefficients = coefficients.to(self._sample.device)
        sums = torch.zeros_like(self._step_norms, dtype=torch.int64)
        sums.index_add_(0, self._sampler.tensor_indexes, self._coefficients * self._sample.view(torch.int32))
        return (sums % _CHECKSUM_MODULUS).int()

    def _sum_by_tensor(self, values: torch.Tensor) -> torch.Tensor:
        sums = torch.zeros_like(self._step_norms).index_add_(0, self._sampler.tensor_indexes, values.float())
        sums[-1] = values.sum()
        return sums

    def _read_change(self) -> torch.Tensor:
        previous, self._sample = self._sample, self._sampler.read_sample()
        if previous.device != self._sample.device:  # The model was moved.
            for name, value in vars(self).items():
                if isinstance(value, torch.Tensor):
                    setattr(self, name, value.to(self._sample.device))
        return self._sample - previous.to(self._sample.device)

    def _forbid_change(self, owner: nn.Module, *_: object) -> None:
        if owner in self._owned_references and owner not in self._loads:
            self._loads[owner] = _StateDictLoads(self._owned_references[owner])

    def _record_load_result(self, owner: nn.Module, *_: object) -> None:
        if owner in self._loads:
            self._loads[owner].record_result()

    def _is_swap_undone(self, before: torch.Tensor) -> bool:
        # A call that changes nothing is no swap: torch.distributed.checkpoint loads in place before load_state_dict.
        loads = self._loads.values()
        changed_count = sum(load.max_changed_count for load in loads)
        if changed_count and all(load.is_restored() for load in loads):
            return True
        # If one direction of the swap is a copy in place, no sample separates it from a clamp. The calls have then changed
        # more values than differ from `before`, and those that differ are only clamped or pruned.
        return (
            changed_count > int((self._sample != before).count_nonzero())
            and not self._find_replaced_values(before).any()
        )

    def __reduce__(self) -> tuple[type[Self], tuple[References]]:
        # A pickled or copied module takes its hooks along. They must not refer to the original's parameters.
        return type(self), ({},)
