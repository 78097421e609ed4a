"""Finds weights that have changed outside a step, or are not finite. journal/declared-tensors.md has the costs."""

import math
import zlib
from collections import deque
from collections.abc import Mapping
from itertools import accumulate, pairwise
from typing import Any

import numpy as np
import torch

from jinhollow.tensors import HOST, HostCopy, Tensors, get_local_shard, is_finite, is_plain, supports_arithmetic

# The number of 8-byte words that are summed separately. It is prime, so that rows rarely fall on the same sums.
_LANE_COUNT = 1021
_ROW_BYTES = 8 * _LANE_COUNT
_BATCH_LENGTH = 256
_SAMPLE_ELEMENTS = 256
# A step has undone a load if it is this many times closer to the earlier weights than the load was.
_MIN_UNDO_FACTOR = 4
# After fewer steps, one more step can repeat all of them.
_MIN_UNDONE_STEPS = 4
_NONFINITE = math.inf


class Checksums:
    """A checksum of this rank's part of each plain tensor. Its creation does not wait for a GPU.

    On a GPU it is the sum of the magnitudes in float64, because that reads all tensors once with a few kernels. It
    misses only changes that keep every magnitude. On a CPU it covers the bits and their order.
    """

    def __init__(self, tensors: Tensors, devices: Mapping[str, torch.device] | None = None) -> None:
        """Checksums can be compared only if they have the same `devices`."""
        self.devices: dict[str, torch.device] = {}
        self._values: dict[str, float] = {}
        groups: dict[tuple[torch.device, torch.dtype], Tensors] = {}
        small_groups: dict[torch.dtype, Tensors] = {}
        for key, tensor in tensors.items():
            if is_plain(shard := _get_values(tensor)):
                device = self.devices[key] = devices.get(key, shard.device) if devices else shard.device
                if device != HOST and supports_arithmetic(shard):
                    groups.setdefault((device, shard.dtype), {})[key] = shard.to(device)
                elif shard.is_cpu and shard.nbytes < _ROW_BYTES:
                    small_groups.setdefault(shard.dtype, {})[key] = shard
                else:
                    self._values[key] = _compute_host_checksum(shard.detach().cpu())
        for shards in small_groups.values():
            self._values.update(zip(shards, _list_small_checksums(list(shards.values())), strict=True))
        self._copies = [(list(shards), _sum_magnitudes(list(shards.values()))) for shards in groups.values()]

    @property
    def is_ready(self) -> bool:
        """Whether read_values would return without waiting."""
        return all(copy.is_ready for _, copy in self._copies)

    def read_values(self) -> dict[str, float]:
        """Return the checksums by key. That of a tensor with NaN or infinity is _NONFINITE."""
        while self._copies:
            keys, copy = self._copies.pop()
            values = (_NONFINITE if math.isnan(value) else value for value in copy.read_values())
            self._values.update(zip(keys, values, strict=True))
        return self._values

    def find_nonfinite_key(self) -> str | None:
        return next((key for key, value in self.read_values().items() if value == _NONFINITE), None)

    def find_changed_key(self, later: "Checksums") -> str | None:
        values, later_values = self.read_values(), later.read_values()
        return None if values == later_values else min(values.items() ^ later_values.items())[0]

    def compare_tensors(self, tensors: Tensors) -> str | None:
        """Return the key of a tensor that has changed since this object was created."""
        return self.find_changed_key(Checksums(tensors, self.devices))


def _get_values(tensor: torch.Tensor) -> torch.Tensor:
    """Return this rank's part of `tensor`, without a subclass around floating-point values, as for float8 training."""
    shard: Any = get_local_shard(tensor)
    if type(shard) not in (torch.Tensor, torch.nn.Parameter):
        values = (
            getattr(shard, shard.__tensor_flatten__()[0][0]) if hasattr(shard, "__tensor_flatten__") else shard.data
        )
        shard = values if values.is_floating_point() else shard
    return shard  # type: ignore[no-any-return]


@torch.no_grad()
def _sum_magnitudes(shards: list[torch.Tensor]) -> HostCopy:
    dtype = torch.float32 if shards[0].is_mps else torch.float64
    return HostCopy(torch.stack(torch._foreach_norm(shards, 1, dtype=dtype)))


def _compute_host_checksum(shard: torch.Tensor) -> float:
    if not is_finite(shard):
        return _NONFINITE
    data: Any = shard.reshape(-1).contiguous().view(torch.uint8).numpy()
    # Summing is several times as fast as the CRC, which therefore gets only the sums and the remainder.
    length = len(data) - len(data) % _ROW_BYTES
    sums = data[:length].view(np.uint64).reshape(-1, _LANE_COUNT).sum(0) if length else b""
    return zlib.crc32(data[length:], zlib.crc32(sums))


@torch.no_grad()
def _list_small_checksums(shards: list[torch.Tensor]) -> list[float]:
    """Return _compute_host_checksum of tensors below _ROW_BYTES with one dtype, with few calls of PyTorch."""
    checksums: list[float] = []
    for start in range(0, len(shards), _BATCH_LENGTH):
        batch = shards[start : start + _BATCH_LENGTH]
        if not is_finite(values := torch._C._nn.flatten_dense_tensors(batch)):
            checksums += [_compute_host_checksum(shard.detach()) for shard in batch]
            continue
        data, ends = (
            values.detach().contiguous().view(torch.uint8).numpy().data,
            accumulate(one.nbytes for one in batch),
        )
        checksums += [zlib.crc32(data[first:end]) for first, end in pairwise([0, *ends])]
    return checksums


class WeightMonitor:
    """Compares the trained parameters at the end of each step, load or edit with those at the start of the next one."""

    def __init__(self, parameters: Tensors) -> None:
        self._parameters = parameters
        self._expected = Checksums({})
        # Each entry has the checksums that are expected, if any, and those that were found.
        self._unread: deque[tuple[Checksums | None, Checksums]] = deque()
        self._step_count: int | None = None  # since the last load, and None before the first one
        self._samples: tuple[Tensors, Tensors] | None = None  # from before and after a load

    def record_start(self) -> None:
        """Record the weights before a step, a load, a snapshot or an edit."""
        if self._expected.devices:
            self._unread.append((self._expected, Checksums(self._parameters, self._expected.devices)))
            self._expected = self._unread[-1][1]

    def record_end(self) -> None:
        """Accept the present weights."""
        self._expected = Checksums(self._parameters)
        self._unread.append((None, self._expected))

    def has_changed(self) -> bool:
        """Report whether the weights differ from those of the last record. It waits for a GPU."""
        return self._expected.compare_tensors(self._parameters) is not None

    def extend_checksums(self, tensors: Tensors) -> Checksums:
        """Return the checksums of `tensors`, without reading the parameters again. They must not have changed."""
        known = {key: value for key, value in self._expected.read_values().items() if key in tensors}
        checksums = Checksums({key: tensor for key, tensor in tensors.items() if key not in known})
        checksums.read_values().update(known)
        checksums.devices |= {key: self._expected.devices[key] for key in known}
        return checksums

    def take_faults(self, *, must_wait: bool) -> tuple[str | None, str | None]:
        """Return the keys of a tensor that has changed outside a step, and of one that is not finite.

        Without `must_wait`, the result covers only the records that a GPU has finished.
        """
        changed_key = nonfinite_key = None
        while self._unread and (must_wait or self._unread[0][1].is_ready):
            expected, found = self._unread.popleft()
            nonfinite_key = nonfinite_key or found.find_nonfinite_key()
            if expected and not found.find_nonfinite_key():
                changed_key = changed_key or expected.find_changed_key(found)
        return changed_key, nonfinite_key

    def read_sample(self) -> Tensors:
        """Return the first values of each parameter, in host memory."""
        shards = {key: _get_values(tensor).detach() for key, tensor in self._parameters.items()}
        return {
            key: shard.flatten()[:_SAMPLE_ELEMENTS].to("cpu", torch.float32, copy=True)
            for key, shard in shards.items()
            if is_plain(shard)
        }

    @property
    def follows_load(self) -> bool:
        """Whether no iteration has ended since the last load."""
        return not self._step_count

    def record_load(self, earlier_sample: Tensors | None) -> None:
        """With a sample from before the load, let find_undone_key check the next step."""
        if earlier_sample and (self._step_count is None or self._step_count >= _MIN_UNDONE_STEPS):
            self._samples = earlier_sample, self.read_sample()
        self._step_count = 0

    def find_undone_key(self, *, is_last: bool) -> str | None:
        """Return the key of a tensor that a step has returned to its values from before the last load.

        `is_last` is false if a later optimizer's step completes the iteration.
        """
        self._step_count = (self._step_count or 0) + is_last
        if not self._samples:
            return None
        (earlier, loaded), present = self._samples, self.read_sample()
        self._samples = None if is_last else (earlier, present)
        undone, remaining = {}, 0.0
        for key in loaded.keys() & present.keys():
            is_changed = (present[key] != loaded[key]) & (present[key] - earlier[key]).isfinite()
            undone[key] = float((loaded[key] - earlier[key])[is_changed].square().sum())
            remaining += float((present[key] - earlier[key])[is_changed].square().sum())
        return max(undone, key=undone.__getitem__) if sum(undone.values()) > _MIN_UNDO_FACTOR**2 * remaining else None
