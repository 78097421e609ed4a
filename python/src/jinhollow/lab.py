"""Connects a training loop to a node through a hook on the optimizer's step."""

import os
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from types import TracebackType
from typing import Self, TypeVar

import torch
from torch import nn
from torch.utils.hooks import RemovableHandle

from jinhollow.client import Client
from jinhollow.errors import LabRemovedError, RunEndedError
from jinhollow.exchange import WeightExchange
from jinhollow.leader import Action, Leader, Schedule
from jinhollow.optimizers import Optimizers
from jinhollow.replicas import Replicas
from jinhollow.reporter import enable_default_logging
from jinhollow.shard import Shard
from jinhollow.synchronizer import RoundResult
from jinhollow.waiter import wait_until_current

_Result = TypeVar("_Result")


@dataclass
class Timings:
    """The seconds for which one round blocked the training loop."""

    publish_seconds: float = 0
    """Copying the parameters to host memory."""
    wait_seconds: float = 0
    """Waiting for the next certified model, including the upload and the download."""
    load_seconds: float = 0
    """Copying the next model into the parameters, evaluating it, and checking the optimizer's state."""


class Lab:
    """Makes `optimizer.step()` train `model` as this lab's part of a federated run.

    The constructor blocks until the node is current and it has loaded the certified weights into `model`. From then
    on, a step publishes the update when it is due and loads the next certified model once it has arrived. The
    optimizer's state stays local.

    Args:
        model: Any module on any device. In a distributed job, construct a Lab on every rank; only rank 0 calls the
            node, and its exceptions are raised on every rank.
        optimizer: The optimizer whose steps are counted, or several in the order of their steps.
        steps_per_round: Publish after this many steps, or at the deadline if that comes first. None trains until the
            deadline.
        overlap: Keep training while a round synchronizes, and rebase that progress onto the next model. False blocks
            until the next model arrives. None selects the mode with the lower measured loss (journal/overlap.md):
            overlap gains steps when training runs until the deadline, but with `steps_per_round` only makes them stale.
        evaluate: Called as evaluate(model, round) on every rank while `model` holds the certified weights of that
            round, in evaluation mode and without gradients. The node shows the result as their validation loss.
        close_timeout: The seconds for which close() waits for the next certified model. An upload that makes progress
            does not count. docs/python.md has the limits that None selects.
        recipe: If given, the content of the recipe that this trainer implements. It must be the network's.
        model_directory: The Hugging Face directory with the tokenizer, if `model` was not loaded from it.
        client: The node's API. The default is configured by environment variables; see Client.
        process_group: The ranks that form this lab. The default is the group of DistributedDataParallel, or all ranks.

    Raises:
        ModelMismatchError: The module differs from the network's model, or the optimizer trains other tensors than the
            network does. A step raises it too.
        UnsupportedError: The model or the optimizer cannot be synchronized. A step raises it too.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizer: torch.optim.Optimizer | Sequence[torch.optim.Optimizer],
        *,
        steps_per_round: int | None = None,
        overlap: bool | None = None,
        evaluate: Callable[[nn.Module, int], torch.Tensor | float | None] | None = None,
        close_timeout: float | None = None,
        recipe: bytes | None = None,
        model_directory: str | os.PathLike[str] | None = None,
        client: Client | None = None,
        process_group: "torch.distributed.ProcessGroup | None" = None,
    ) -> None:
        if steps_per_round is not None and steps_per_round < 1:
            raise ValueError(f"steps_per_round is {steps_per_round}, expected at least 1 or None")
        if close_timeout is not None and not close_timeout >= 0:
            raise ValueError(f"close_timeout is {close_timeout}, expected a non-negative number of seconds or None")
        enable_default_logging()
        self.round = 0
        """The round whose base model was loaded last."""
        self.published_round = 0
        """The last round for which a step took an update, or 0."""
        self.shard = Shard(0, 1)
        """This lab's index among the members that train in `round`, and their number."""
        self._has_loaded_certified_weights = False
        self._model = model
        self._evaluate = evaluate
        self._loaded_round = 0
        replicas = Replicas(model, process_group)
        self._control = replicas.control
        self._optimizers = Optimizers(model, optimizer)
        self._timings: dict[int, Timings] = {}
        self._loss_sum: torch.Tensor | float = 0.0
        self._loss_count = 0
        self._hooks: list[RemovableHandle] = []
        self._leader: Leader | None = None
        self._is_step_running = False
        self._is_evaluating = False

        waiter = wait_until_current(self._control, client)
        self._exchange = WeightExchange(
            model, self._optimizers, replicas, waiter, self._invalidate_weights, recipe, model_directory
        )
        if waiter and self._exchange.host:
            schedule = Schedule(steps_per_round, steps_per_round is None if overlap is None else overlap, close_timeout)
            self._leader = Leader(self._exchange.host, waiter, schedule)
        try:
            self._synchronize()
        except BaseException:
            self.abort()
            raise
        self._hooks += self._exchange.register_hooks()
        on_divergence = partial(self._invalidate_weights, "GradScaler finds an overflow at every scale")
        self._hooks += self._optimizers.register_hooks(self._begin_step, self._end_step, on_divergence)

    @property
    def has_certified_weights(self) -> bool:
        """Whether the model holds the certified weights of round `round - 1`, without local steps or other changes."""
        return self._has_loaded_certified_weights and self._exchange.has_loaded_weights

    @property
    def results(self) -> list[RoundResult]:
        """The decision on this lab's update in each finished round. Empty except on rank 0."""
        return list(self._leader.synchronizer.results) if self._leader else []

    @property
    def timings(self) -> dict[int, Timings]:
        """The time that each round blocked this rank's training loop, by round."""
        return dict(self._timings)

    def record_loss(self, loss: torch.Tensor | float) -> None:
        """Add a step's loss to the mean that the node's status page shows for the round. It does not wait for a GPU."""
        self._loss_sum = self._loss_sum + (loss.detach().float().mean() if isinstance(loss, torch.Tensor) else loss)
        self._loss_count += 1

    def report_validation_loss(self, loss: torch.Tensor | float) -> None:
        """Show `loss` as the held-out loss of the last certified model. It must not be that of local weights."""
        self._report_loss(self.round - 1, validation_loss=float(loss))

    def run_step(self, step: Callable[[], object]) -> None:
        """Call `step` and count it as one optimizer step. It is for a step that runs no hooks, as in a CUDA graph."""
        self._begin_step()
        self._is_step_running = True
        try:
            step()
        finally:
            self._is_step_running = False
        self._end_step(1)

    def close(self) -> None:
        """Publish the last steps, wait for their round, and leave the newest certified weights in the model.

        If no certified model has any work of this Lab's lifetime, the model keeps its own weights, with a warning.
        A call from within `evaluate` does nothing.
        """
        if not self._hooks or self._is_evaluating:
            return
        try:
            self._exchange.begin_close()
            self._call_leader(Leader.begin_close)
            self._synchronize()
        finally:
            self.abort()

    def abort(self) -> None:
        """Detach from the model, the optimizer and the node at once, and leave the weights as they are."""
        while self._hooks:
            self._hooks.pop().remove()
        if self._leader:
            self._leader.synchronizer.stop()

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if error is None:
            self.close()
        else:
            self.abort()

    def _begin_step(self) -> None:
        if not self._is_step_running:
            self._exchange.begin_step()

    def _end_step(self, step_count: int | None) -> None:
        if self._is_step_running:
            return
        self._has_loaded_certified_weights = False
        self._exchange.end_step(step_count)
        self._call_leader(Leader.end_step, step_count)
        if step_count is not None:
            self._end_iteration()

    def _end_iteration(self) -> None:
        self._synchronize()

    def _synchronize(self) -> None:
        action = Action.WAIT
        while action != Action.CONTINUE:
            timings = self._timings.setdefault(self.round, Timings())
            start_time = time.monotonic()
            action = self._receive_action()
            action_time = time.monotonic()
            timings.wait_seconds += action_time - start_time
            if action == Action.PUBLISH:
                self._publish_update()
                timings.publish_seconds += time.monotonic() - action_time
            elif action == Action.LOAD:
                self._load_model()
                timings.load_seconds += time.monotonic() - action_time

    def _receive_action(self) -> Action:
        self._raise_deferred_error()
        action = self._call_leader(Leader.choose_action)
        message = [Action.FAIL, 0, 0, 0, 0, 0]
        if (leader := self._leader) and action is not None:
            message = [action, leader.round_number, leader.published_round, leader.has_certified_weights, *leader.shard]
        action_value, *state = self._control.broadcast_integers(message)
        if action_value == Action.FAIL:
            self._raise_deferred_error()
        self.round, self.published_round = state[:2]
        self._has_loaded_certified_weights, self.shard = bool(state[2]), Shard(*state[3:])
        return Action(action_value)

    def _raise_deferred_error(self) -> None:
        try:
            self._control.raise_deferred_error()
        except Exception as error:
            # These two follow a complete load.
            self._has_loaded_certified_weights &= isinstance(error, RunEndedError | LabRemovedError)
            raise

    def _call_leader(self, method: Callable[..., _Result], *arguments: object) -> _Result | None:
        return self._control.call_deferred(method, self._leader, *arguments) if self._leader else None

    def _invalidate_weights(self, cause: str) -> None:
        if self._leader:
            self._leader.invalidate_weights(cause)

    def _publish_update(self) -> None:
        has_changed = self._exchange.take_snapshot(self._leader.base if self._leader else None)
        if self._call_leader(Leader.publish_snapshot, has_changed) and self._loss_count:
            self._report_loss(self.round, training_loss=float(self._loss_sum) / self._loss_count)
        self._loss_sum, self._loss_count = 0.0, 0

    def _load_model(self) -> None:
        is_new_round, self._loaded_round, evaluation_error = self.round > self._loaded_round, self.round, None
        load = self._leader.take_load() if self._leader else None
        with self._exchange.load_weights(self.round, load, is_new_round=is_new_round):
            if evaluate := self._evaluate if is_new_round else None:
                self._is_evaluating = True
                try:
                    with self._exchange.hold_certified_weights(load):
                        loss = evaluate(self._model, self.round - 1)
                    if loss is not None and not self._control.has_deferred_error:
                        self.report_validation_loss(loss)
                except Exception as error:  # noqa: BLE001 - Every rank raises it once the load is complete.
                    evaluation_error = error
                finally:
                    self._is_evaluating = False
            if self._control.has_deferred_error:
                self._invalidate_weights("the load has failed")
        if evaluate:
            self._control.raise_if_any_rank_failed(evaluation_error)

    def _report_loss(self, round_number: int, **losses: float) -> None:
        if self._leader:
            self._leader.synchronizer.reporter.report_loss(round_number, **losses)
