"""Recovers the local tensors, and the optimizers of local parameters, from a divergence."""

import functools
import math
import weakref
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable

import torch
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.hooks import RemovableHandle

from jinhollow.control import ControlGroup
from jinhollow.monitor import Checksums
from jinhollow.optimizers import reset_optimizer_state
from jinhollow.reporter import logger
from jinhollow.tensors import (
    References,
    Tensors,
    allow_inplace_update,
    get_local_shard,
    is_finite,
    is_plain,
    supports_arithmetic,
)

# A parameter has grown if its largest magnitude exceeds both this multiple of a backup's, and a minimum.
_MAX_GROWTH_FACTOR = 10
_MIN_GROWN_MAGNITUDE = 1.0
# The minimum for the older backup is higher, because an accepted round may have trained a parameter from zero since.
_MIN_DIVERGED_MAGNITUDE = 100.0
# A larger frozen parameter, such as a teacher's, is backed up only once a round has changed it.
_MAX_CONSTANT_ELEMENTS = 1 << 18

_hooks: OrderedDict[int, Callable[[Optimizer], None]] = OrderedDict()


@functools.cache
def _register_global_hook() -> None:
    # Nothing leads from a parameter to its optimizer. The hook is never removed, since another thread may be in a step.
    def call_hooks(optimizer: Optimizer, *_: object) -> None:
        for hook in list(_hooks.values()):
            hook(optimizer)

    register_optimizer_step_pre_hook(torch.compiler.disable(call_hooks))


def _compute_max_magnitude(tensor: torch.Tensor) -> float:
    shard = get_local_shard(tensor).detach()
    return float(torch.linalg.vector_norm(shard, math.inf)) if shard.numel() and supports_arithmetic(shard) else 0


class LocalTensors:
    """Host copies of this rank's part of the local tensors. The trainable parameters have two backups."""

    def __init__(self, references: References, control: ControlGroup) -> None:
        self._control = control
        self._keys = {reference.tensor: key for key, reference in references.items() if not reference.is_buffer}
        self._copies: dict[torch.Tensor, deque[torch.Tensor]] = {}
        self._optimizers: weakref.WeakSet[Optimizer] = weakref.WeakSet()
        self._untrained = {key: one for key, one in references.items() if one.is_buffer or not one.tensor.requires_grad}
        self._untrained_copies: Tensors = {}
        self._checksums: dict[str, Checksums] = {}  # of the large parameters that have never changed
        self._recover_untrained_values(0)

    def register_hooks(self) -> list[RemovableHandle]:
        """Find the optimizers that train the parameters, which Lab may not get."""
        if not self._keys:
            return []
        _register_global_hook()
        handle = RemovableHandle(_hooks)
        _hooks[handle.id] = self._record_optimizer
        return [handle]

    def recover_values(self, round_number: int, follows_refusal: bool) -> None:
        """Restore the tensors if they have diverged on any rank, and back them up otherwise."""
        self._recover_untrained_values(round_number)
        find_maximum = self._control.find_maximum
        has_grown = follows_refusal and find_maximum(self._has_grown(-1, _MIN_GROWN_MAGNITUDE) or self._has_diverged())
        cause = "grew in a round whose update was refused" if has_grown else "was not finite"
        if not has_grown and not find_maximum(not all(map(is_finite, self._copies))):
            self._copy_parameters(parameter for parameter in self._keys if parameter.requires_grad)
        elif keys := self._restore_parameters():
            message = "round %d: restored %d local parameters, such as %r, because one %s"
            logger.warning(message, round_number, len(keys), keys[0], cause)
        if follows_refusal and find_maximum(self._has_diverged()):
            self._restore_parameters()  # The last backup had diverged already.
        for gradient in (parameter.grad for parameter in self._copies):  # A later step would apply them.
            if gradient is not None and (has_grown or not is_finite(gradient)):
                get_local_shard(gradient).zero_()
        if count := reset_optimizer_state(self._optimizers, lambda state: not has_grown and all(map(is_finite, state))):
            message = "round %d: reset the optimizer's state of %d local parameters, because a value %s"
            logger.warning(message, round_number, count, cause)

    def _recover_untrained_values(self, round_number: int) -> None:
        """Restore each buffer and frozen parameter that is not finite, and back up the others."""
        for key, reference in self._untrained.items():
            tensor, copy = getattr(*reference, None), self._untrained_copies.get(key)
            if tensor is None or tensor.is_meta or not supports_arithmetic(tensor) or tensor in self._copies:
                continue
            shard = get_local_shard(tensor).detach()
            if not is_plain(shard):  # A quantized subclass has a floating-point dtype, but may not support a copy.
                continue
            if not is_finite(shard):
                if copy is not None and copy.shape == shard.shape:
                    with allow_inplace_update(shard):
                        shard.copy_(copy)
                    logger.warning("round %d: restored local tensor %r, which was not finite", round_number, key)
            elif copy is not None or reference.is_buffer or shard.numel() <= _MAX_CONSTANT_ELEMENTS:
                self._untrained_copies[key] = shard.to("cpu", copy=True)
            elif key not in self._checksums:
                self._checksums[key] = Checksums({key: shard})
            elif self._checksums[key].compare_tensors({key: shard}):
                self._untrained_copies[key] = shard.to("cpu", copy=True)

    def _has_diverged(self) -> bool:
        return self._has_grown(0, _MIN_DIVERGED_MAGNITUDE)

    def _has_grown(self, backup_index: int, min_magnitude: float) -> bool:
        return any(
            _compute_max_magnitude(parameter)
            > max(_MAX_GROWTH_FACTOR * _compute_max_magnitude(copies[backup_index]), min_magnitude)
            for parameter, copies in self._copies.items()
            if parameter.requires_grad
        )

    def _restore_parameters(self) -> list[str]:
        """Restore the trainable parameters and those that are not finite, and return their keys."""
        keys = []
        for parameter, copies in self._copies.items():
            if parameter.requires_grad or not is_finite(parameter):
                # The last backup may have begun to diverge, so a second restore in a row takes the one before it.
                shard, copy = get_local_shard(parameter).detach(), copies.pop() if len(copies) > 1 else copies[0]
                if shard.shape == copy.shape:
                    shard.copy_(copy)
                    keys.append(self._keys[parameter])
        return keys

    def _record_optimizer(self, optimizer: Optimizer) -> None:
        parameters = (parameter for group in optimizer.param_groups for parameter in group["params"])
        if trained := [parameter for parameter in parameters if parameter.requires_grad and parameter in self._keys]:
            self._optimizers.add(optimizer)
            self._copy_parameters(parameter for parameter in trained if parameter not in self._copies)

    def _copy_parameters(self, parameters: Iterable[torch.Tensor]) -> None:
        for parameter in filter(is_finite, parameters):
            copy = get_local_shard(parameter).detach().to("cpu", copy=True)
            self._copies.setdefault(parameter, deque(maxlen=2)).append(copy)
