"""Observes GradScaler, which calls neither an optimizer's step nor its hooks while the gradients overflow."""

import functools
import threading
import weakref
from collections import OrderedDict
from collections.abc import Callable
from typing import Any

from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

_Hook = Callable[[GradScaler, Optimizer], None]
_hooks: weakref.WeakKeyDictionary[Optimizer, OrderedDict[int, _Hook]] = weakref.WeakKeyDictionary()
_wrap_lock = threading.Lock()
# A scaler finds its scale within a few skipped steps. If it gets this small, the overflow is in the forward pass.
_MIN_SCALE = 2.0**-16


def register_scaler_hook(optimizer: Optimizer, hook: _Hook) -> RemovableHandle:
    """Call `hook` after each GradScaler.step of `optimizer`."""
    with _wrap_lock:  # functools.cache lets two threads make the first call.
        _wrap_scaler_step()
    hooks = _hooks.setdefault(optimizer, OrderedDict())
    handle = RemovableHandle(hooks)
    hooks[handle.id] = hook
    return handle


@functools.cache
def _wrap_scaler_step() -> None:
    # GradScaler has no hooks, and nothing leads from an optimizer to its scaler.
    original_step = GradScaler.step

    @functools.wraps(original_step)
    def step(scaler: GradScaler, optimizer: Optimizer, *arguments: Any, **options: Any) -> Any:
        result = original_step(scaler, optimizer, *arguments, **options)
        for hook in list(_hooks.get(optimizer, {}).values()):
            hook(scaler, optimizer)
        return result

    GradScaler.step = step  # type: ignore[method-assign, assignment]


class OverflowCounter:
    """Counts the consecutive steps of one optimizer that a GradScaler has skipped."""

    def __init__(self) -> None:
        self._skip_count = 0
        self._initial_scale = 1.0

    def record_step(self, scaler: GradScaler, *, is_skipped: bool) -> bool:
        """Report whether no scale ends the overflow. The scaler then has the scale from before it again."""
        self._skip_count = self._skip_count + 1 if is_skipped else 0
        if self._skip_count == 1:
            self._initial_scale = max(scaler.get_scale(), 1.0)
        if not is_skipped or scaler.get_scale() >= _MIN_SCALE:
            return False
        self._skip_count = 0
        scaler.load_state_dict(scaler.state_dict() | {"scale": self._initial_scale})
        return True
