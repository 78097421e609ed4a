"""Recovers the parameters that the network omits, and their optimizers, from a divergence."""

import functools
import math
import weakref
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable

import torch
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.hooks import RemovableHandle

from jinhollow.optimizers import reset_optimizer_state
from jinhollow.tensors import References, get_local_shard, is_finite, supports_arithmetic

# A parameter has grown if its largest magnitude exceeds both this multiple of a backup's, and a minimum.
_MAX_GROWTH_FACTOR = 10
_MIN_GROWN_MAGNITUDE = 1.0
# The minimum for the older backup is higher, because an accepted round may have trained a parameter from zero since.
_MIN_DIVERGED_MAGNITUDE = 100.0

_hooks: OrderedDict[int, Callable[[Optimizer], None]] = OrderedDict()


@functools.cache
def _register_global_hook() -> None:
    # Nothing leads from a parameter to its optimizer. The hook is never removed, since another thread may be in a step.
    def call_hooks(optimizer: Optimizer, *_: object) -> None:
        for hook in list(_hooks.values()):
            hook(optimizer)

    register_optimizer_step_pre_hook(torch.compiler.disable(call_hooks))


def _compute_max_magnitude(tensor: torch.Tensor) -> float:
    shard = get_local_shard(tensor.detach())
    return float(torch.linalg.vector_norm(shard, math.inf)) if shard.numel() and supports_arithmetic(shard) else 0


class LocalParameters:
    """Host copies of this rank's part of the trainable parameters in `references`, from the last two backups."""

    def __init__(self, references: References) -> None:
        self._keys = {reference.tensor: key for key, reference in references.items() if not reference.is_buffer}
        self._copies: dict[torch.Tensor, deque[torch.Tensor]] = {}
        self._optimizers: weakref.WeakSet[Optimizer] = weakref.WeakSet()

    def register_hooks(self) -> list[RemovableHandle]:
        """Find the optimizers that train the parameters, which Lab does not get."""
        if not self._keys:
            return []
        _register_global_hook()
        handle = RemovableHandle(_hooks)
        _hooks[handle.id] = self._record_optimizer
        return [handle]

    def has_nonfinite_value(self) -> bool:
        """Report whether a parameter holds NaN or infinity."""
        return not all(map(is_finite, self._copies))

    def has_grown_value(self, *, since_oldest: bool) -> bool:
        """Report whether a trainable parameter has grown since its last backup, or its oldest one."""
        index, min_magnitude = (0, _MIN_DIVERGED_MAGNITUDE) if since_oldest else (-1, _MIN_GROWN_MAGNITUDE)
        return any(
            _compute_max_magnitude(parameter)
            > max(_MAX_GROWTH_FACTOR * _compute_max_magnitude(copies[index]), min_magnitude)
            for parameter, copies in self._copies.items()
            if parameter.requires_grad
        )

    def back_up_values(self) -> None:
        self._copy_parameters(parameter for parameter in self._keys if parameter.requires_grad)

    def restore_values(self) -> list[str]:
        """Restore the trainable parameters and those that are not finite, and return their keys."""
        keys = []
        for parameter, copies in self._copies.items():
            if parameter.requires_grad or not is_finite(parameter):
                # The last backup may have begun to diverge, so a second restore in a row takes the one before it.
                shard, copy = get_local_shard(parameter.detach()), copies.pop() if len(copies) > 1 else copies[0]
                if shard.shape == copy.shape:
                    shard.copy_(copy)
                    keys.append(self._keys[parameter])
        return keys

    def reset_state(self, is_kept: Callable[[torch.Tensor], bool]) -> int:
        """Like Optimizers.reset_state. It also zeroes gradients that are not kept, which a later step would apply."""
        for parameter in self._copies:
            gradient = parameter.grad
            if gradient is not None and not is_kept(gradient):
                get_local_shard(gradient).zero_()
        return reset_optimizer_state(self._optimizers, lambda tensors: all(map(is_kept, tensors)))

    def _record_optimizer(self, optimizer: Optimizer) -> None:
        parameters = (parameter for group in optimizer.param_groups for parameter in group["params"])
        if trained := [parameter for parameter in parameters if parameter.requires_grad and parameter in self._keys]:
            self._optimizers.add(optimizer)
            self._copy_parameters(parameter for parameter in trained if parameter not in self._copies)

    def _copy_parameters(self, parameters: Iterable[torch.Tensor]) -> None:
        for parameter in filter(is_finite, parameters):
            copy = get_local_shard(parameter.detach()).to("cpu", copy=True)
            self._copies.setdefault(parameter, deque(maxlen=2)).append(copy)
