"""A callback for lightning.Trainer."""

from typing import Any

import torch
from lightning.pytorch import Callback, LightningModule, Trainer
from lightning.pytorch.callbacks import Checkpoint, StochasticWeightAveraging

from jinhollow.callback import BaseCallback


class _ClosingCallback(Callback):
    def __init__(self, owner: BaseCallback) -> None:
        self._owner = owner

    def on_train_epoch_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        # With batch normalization, that callback adds an epoch in which the module holds the average.
        holder: Any = trainer
        averagers = (other for other in holder.callbacks if isinstance(other, StochasticWeightAveraging))
        if any(trainer.current_epoch > averager.swa_end for averager in averagers):
            self.on_train_end(trainer, pl_module)

    def on_train_end(self, trainer: Trainer, pl_module: LightningModule) -> None:
        assert self._owner.lab
        self._owner.lab.close()


class LabCallback(BaseCallback, Callback):
    """Makes Trainer.fit() this lab's part of a federated run. It takes the keyword arguments of jinhollow.Lab.

    Resuming from a checkpoint restores the optimizer and the loop. The weights are always the network's. A logged
    "val_loss" is reported only while the model holds certified weights; pass `evaluate` to evaluate every certified
    model.
    """

    _has_validated_certified_weights = False

    def on_train_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        self._open_lab(pl_module, trainer.optimizers)
        assert self.lab
        self.lab.is_step_order_known = len(trainer.optimizers) == 1
        # The Lab closes before the callbacks that replace the weights at the end, as weight averaging does. This one
        # restores the certified weights after them.
        holder: Any = trainer
        others = (other for other in holder.callbacks if not isinstance(other, _ClosingCallback))
        ordered = sorted(others, key=lambda other: (isinstance(other, Checkpoint), other is self))
        holder.callbacks = [_ClosingCallback(self), *ordered]

    def on_before_backward(self, trainer: Trainer, pl_module: LightningModule, loss: torch.Tensor) -> None:
        assert self.lab
        self.lab.record_loss(loss.detach() * trainer.accumulate_grad_batches)

    def on_train_batch_end(self, trainer: Trainer, *args: Any, **kwargs: Any) -> None:
        assert self.lab
        self.lab.end_batch()
        if self.lab.has_run_ended:
            # Lightning ignores should_stop below these minima.
            trainer.should_stop, trainer.fit_loop.min_epochs, trainer.fit_loop.epoch_loop.min_steps = True, 0, None

    def on_validation_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        self._has_validated_certified_weights = True

    def on_validation_batch_end(self, trainer: Trainer, *args: Any, **kwargs: Any) -> None:
        # Another callback may swap the weights for the duration of the batches, as weight averaging does.
        if self._has_validated_certified_weights:
            self._has_validated_certified_weights = bool(self.lab and self.lab.has_certified_weights)

    def on_validation_end(self, trainer: Trainer, pl_module: LightningModule) -> None:
        if self.lab and self._has_validated_certified_weights and "val_loss" in trainer.callback_metrics:
            self.lab.report_evaluation(trainer.callback_metrics["val_loss"])

    def on_train_end(self, trainer: Trainer, pl_module: LightningModule) -> None:
        assert self.lab
        self.lab.restore_certified_weights()

    def on_exception(self, trainer: Trainer, pl_module: LightningModule, exception: BaseException) -> None:
        if self.lab:
            self.lab.abort()
