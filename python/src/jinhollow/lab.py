"""Connects a training loop to a node through a hook on the optimizer's step."""

import time
from collections.abc import Sequence
from dataclasses import dataclass
from types import TracebackType
from typing import NoReturn, Self

import torch
from torch import nn
from torch.utils.hooks import RemovableHandle

from jinhollow import errors
from jinhollow.client import Client
from jinhollow.leader import Action, Leader
from jinhollow.optimizers import Optimizers
from jinhollow.overwrite import OverwriteDetector
from jinhollow.replicas import Replicas
from jinhollow.reporter import enable_default_logging, logger
from jinhollow.synchronizer import RoundResult


@dataclass
class Timings:
    """The seconds for which one round blocked the training loop."""

    publish_seconds: float = 0
    """Copying the parameters to host memory."""
    wait_seconds: float = 0
    """Waiting for the next certified model, including the upload and the download."""
    load_seconds: float = 0
    """Copying the next model into the parameters, and checking the optimizer's state."""


class Lab:
    """Makes `optimizer.step()` train `model` as this lab's part of a federated run.

    The constructor blocks until it has loaded the certified weights into `model`. From then on, a step publishes the
    update when it is due and loads the next certified model once it has arrived. The optimizer's state stays local.

    Args:
        model: Any module on any device. In a distributed job, construct a Lab on every rank; only rank 0 calls the
            node, and its exceptions are raised on every rank.
        optimizer: The optimizer whose steps are counted, or several in the order of their steps.
        steps_per_round: Publish after this many steps, or at the deadline if that comes first. None trains until the
            deadline.
        overlap: Keep training while a round synchronizes, and rebase that progress onto the next model. False blocks
            until the next model arrives. None selects the mode with the lower measured loss (journal/overlap.md):
            overlap gains steps when training runs until the deadline, but with `steps_per_round` only makes them stale.
        recipe: If given, the content of the recipe that this trainer implements. It must be the network's.
        client: The node's API. The default is configured by environment variables; see Client.
        process_group: The ranks that form this lab. The default is the group of DistributedDataParallel, or all ranks.

    Raises:
        ModelMismatchError: A tensor's name or shape differs from the network's model.
        UnsupportedError: The model or the optimizer cannot be synchronized.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizer: torch.optim.Optimizer | Sequence[torch.optim.Optimizer],
        *,
        steps_per_round: int | None = None,
        overlap: bool | None = None,
        recipe: bytes | None = None,
        client: Client | None = None,
        process_group: "torch.distributed.ProcessGroup | None" = None,
    ) -> None:
        if steps_per_round is not None and steps_per_round < 1:
            raise ValueError(f"steps_per_round is {steps_per_round}, expected at least 1 or None")
        if overlap is None:
            overlap = steps_per_round is None
        enable_default_logging()
        self.round = 0
        """The round whose base model was loaded last."""
        self.published_round = 0
        """The last round for which a step took an update, or 0."""
        self._replicas = Replicas(model, process_group)
        self._optimizers = Optimizers(model, optimizer)
        self._timings: dict[int, Timings] = {}
        self._loss_sum: torch.Tensor | float = 0.0
        self._loss_count = 0
        self._hooks: list[RemovableHandle] = []
        self._leader: Leader | None = None
        self._keys: list[str] = []
        error = None
        if self._replicas.is_leader:
            try:
                self._leader = Leader(model, client or Client(), steps_per_round, overlap, recipe)
                self._keys = list(self._leader.binding.shared)
            except Exception as leader_error:  # noqa: BLE001 - _raise_on_all_ranks raises it.
                error = leader_error
        has_failed, self._keys = self._replicas.broadcast_object((error is not None, self._keys))
        if has_failed:
            self._raise_on_all_ranks(error)
        self._synchronize()
        self._detector = OverwriteDetector(self._leader.binding.shared if self._leader else {})
        self._hooks += self._detector.register_hooks()
        self._hooks += self._optimizers.register_hooks(self._check_weights, self._count_step)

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
        """Show `loss` on the node's status page as the held-out loss of the last certified model."""
        self._report_loss(self.round - 1, validation_loss=float(loss))

    def close(self) -> None:
        """Wait for the round of the last published update, and leave the certified weights in the model."""
        if not self._hooks:
            return
        if self._leader:
            self._leader.is_closing = True
        try:
            self._check_weights()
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

    def _check_weights(self) -> None:
        if self._detector.detect_overwrite() and self._leader:
            self._leader.invalidate_weights("the weights were overwritten, as by loading a checkpoint")

    def _count_step(self) -> None:
        if self._leader:
            self._leader.count_step()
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
        action, error = Action.FAIL, None
        if self._leader:
            try:
                action = self._leader.choose_action()
            except Exception as leader_error:  # noqa: BLE001 - _raise_on_all_ranks raises it.
                error = leader_error
            self.round = self._leader.round_number
        action_value, self.round = self._replicas.broadcast_integers([action, self.round])
        if action_value == Action.FAIL:
            self._raise_on_all_ranks(error)
        return Action(action_value)

    def _publish_update(self) -> None:
        self._replicas.read_tensors(self._keys, self._leader.copy_to_snapshot if self._leader else None)
        if self._leader:
            self._leader.publish_snapshot()
        self.published_round = self.round
        if self._loss_count:
            self._report_loss(self.round, training_loss=float(self._loss_sum) / self._loss_count)
        self._loss_sum, self._loss_count = 0.0, 0

    def _load_model(self) -> None:
        self._replicas.write_tensors(self._keys, self._leader.load_tensor if self._leader else None)
        if reset_count := self._optimizers.reset_nonfinite_state():
            message = "round %d: reset the optimizer's state of %d parameters, because it was not finite"
            logger.warning(message, self.round, reset_count)

    def _report_loss(self, round_number: int, **losses: float) -> None:
        if self._leader:
            self._leader.synchronizer.reporter.report_loss(round_number, **losses)

    def _raise_on_all_ranks(self, error: Exception | None) -> NoReturn:
        """Raise `error` on rank 0, and its equivalent on the other ranks, which pass None."""
        is_picklable = type(error).__module__ == errors.__name__
        received = self._replicas.broadcast_object(error if error and is_picklable else RuntimeError(repr(error)))
        if error:
            raise error
        received.add_note("Raised because the jinhollow.Lab of rank 0 failed.")
        raise received
