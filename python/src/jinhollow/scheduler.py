"""A learning-rate schedule that all labs share."""

import copy
from collections.abc import Callable
from typing import Any

import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from jinhollow.messages import Recipe


class RoundScheduler(LRScheduler):
    """Multiplies the initial learning rates by `compute_factor(model_step_count)`. Pass it to Lab as `scheduler`.

    `model_step_count` is the number of rounds whose outer step the certified model contains, so a lab that joins or
    restarts has everyone's learning rate. A LabCallback finds the scheduler itself. Calling step() is optional.
    With `follows_recipe`, `compute_factor` gets the round's Recipe as a second argument.
    """

    def __init__(
        self, optimizer: Optimizer, compute_factor: Callable[..., float], *, follows_recipe: bool = False
    ) -> None:
        self.model_step_count: int | None = None
        self._compute_factor, self.follows_recipe = compute_factor, follows_recipe
        self._factor = 1.0 if follows_recipe else compute_factor(0)
        super().__init__(optimizer)
        optimizer = getattr(optimizer, "optimizer", optimizer)  # Accelerate's wrapper has no hooks.
        optimizer.register_step_pre_hook(torch.compiler.disable(self._prepare_step))
        optimizer.register_state_dict_post_hook(_save_initial_rates)

    def set_progress(self, model_step_count: int, recipe: Recipe | None = None) -> None:
        arguments = (model_step_count, recipe) if self.follows_recipe else (model_step_count,)
        self._factor = self._compute_factor(*arguments)
        self.model_step_count = model_step_count
        self.step()

    def step(self, epoch: int | None = None) -> None:
        self.base_lrs += [float(group["lr"]) for group in self.optimizer.param_groups[len(self.base_lrs) :]]
        self._last_lr = [base_rate * self._factor for base_rate in self.base_lrs]
        for group, rate in zip(self.optimizer.param_groups, self._last_lr, strict=True):
            if isinstance(group["lr"], torch.Tensor):  # A CUDA graph or a compiled step reads this memory.
                group["lr"].fill_(rate)
            else:
                group["lr"] = rate

    def state_dict(self) -> dict[str, Any]:
        return {}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """Ignore a checkpoint, whose progress is stale."""

    def _is_creating_state(self) -> bool:
        """torch.distributed.checkpoint creates the state that it loads with a step at a rate of 0."""
        return not self.optimizer.state and not any(group["lr"] for group in self.optimizer.param_groups)

    def _prepare_step(self, *_: object) -> None:
        if self.model_step_count is None and self._is_creating_state():
            return
        if self.model_step_count is None:
            raise ValueError("the RoundScheduler has no certified progress; pass it to Lab as `scheduler`")
        self.step()  # The optimizer may have loaded the learning rate of a checkpoint.


def _save_initial_rates(_: Optimizer, state_dict: dict[str, Any]) -> None:
    """A loader may skip "initial_lr", and the next RoundScheduler would then apply its factor to a scaled rate."""
    for group in state_dict["param_groups"]:
        group["lr"] = copy.copy(group.get("initial_lr", group["lr"]))


def unwrap_scheduler(scheduler: Any) -> Any:
    """Return the scheduler inside a result of accelerator.prepare, or `scheduler`."""
    return getattr(scheduler, "scheduler", scheduler)
