"""Observes the steps of an optimizer, and repairs its state after a divergence."""

import inspect
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import nn
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from jinhollow.errors import UnsupportedError
from jinhollow.tensors import is_finite


class Optimizers:
    """The optimizers of one model, in the order of their steps."""

    def __init__(self, model: nn.Module, optimizers: Optimizer | Sequence[Optimizer]) -> None:
        self._optimizers = list(
            map(_unwrap_optimizer, optimizers if isinstance(optimizers, Sequence) else [optimizers])
        )
        groups = [group for optimizer in self._optimizers for group in optimizer.param_groups]
        if {id(parameter) for group in groups for parameter in group["params"]}.isdisjoint(map(id, model.parameters())):
            raise UnsupportedError(
                "the optimizer updates no parameter of the model: create it after fully_shard; "
                "an optimizer with its own master weights is not supported"
            )

    def register_hooks(self, before_step: Callable[[], None], after_step: Callable[[], None]) -> list[RemovableHandle]:
        """Call `before_step` before the first optimizer's step, and `after_step` exactly once after the last one's."""

        def call_after_step(optimizer: Optimizer, *_: object) -> None:
            if not _is_nested_step(optimizer):
                after_step()

        return [
            self._optimizers[0].register_step_pre_hook(torch.compiler.disable(lambda *_: before_step())),
            self._optimizers[-1].register_step_post_hook(torch.compiler.disable(call_after_step)),
        ]

    def reset_nonfinite_state(self) -> int:
        """Reset the state of each parameter for which it holds NaN or infinity, and return their number."""
        reset_count = 0
        for outer in self._optimizers:
            optimizer = getattr(outer, "optim", outer)  # ZeroRedundancyOptimizer keeps this rank's state there.
            for state in optimizer.state.values():
                tensors = list(filter(torch.is_tensor, state.values())) if isinstance(state, dict) else []
                if all(map(is_finite, tensors)):
                    continue
                reset_count += 1
                if isinstance(optimizer, torch.optim.Adagrad):  # Its constructor creates the state, not its first step.
                    for tensor in tensors:
                        tensor.zero_()
                else:
                    state.clear()
        return reset_count


def _unwrap_optimizer(optimizer: Any) -> Optimizer:
    """Remove wrappers such as Accelerate's, which have no hooks and skip steps during gradient accumulation."""
    if isinstance(optimizer, Optimizer) and "_optimizer_step_post_hooks" in vars(optimizer):
        return optimizer
    if hasattr(optimizer, "optimizer"):
        return _unwrap_optimizer(optimizer.optimizer)
    raise UnsupportedError(
        f"optimizer is a {type(optimizer).__name__}, expected a torch.optim.Optimizer with step hooks"
    )


def _is_nested_step(optimizer: Optimizer) -> bool:
    """Report whether a subclass's step called this one. A depth counter would stay wrong after an exception."""
    step_code, step_count = type(optimizer).step.__code__, 0
    frame = inspect.currentframe()
    while frame:
        step_count += frame.f_code is step_code and frame.f_locals.get("self") is optimizer
        frame = frame.f_back
    return step_count > 1
