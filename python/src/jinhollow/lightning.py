"""A callback for lightning.Trainer."""

from typing import Any, cast

import torch
from lightning.pytorch import Callback, LightningModule, Trainer
from lightning.pytorch.callbacks import StochasticWeightAveraging, WeightAveraging

from jinhollow.callback import BaseCallback
from jinhollow.errors import UnsupportedError


class LabCallback(BaseCallback, Callback):
    """Makes Trainer.fit() this lab's part of a federated run. It takes the keyword arguments of jinhollow.Lab.

    Resuming from a checkpoint restores the optimizer and the loop. The weights are always the network's. A logged
    "val_loss" is reported only while the model holds certified weights; pass `evaluate` to evaluate every certified
    model.
    """

    _has_validated_certified_weights = False

    def on_train_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        for callback in cast(Any, trainer).callbacks:
            if isinstance(callback, StochasticWeightAveraging | WeightAveraging):
                raise UnsupportedError(
                    f"{type(callback).__name__} would replace the certified weights by an average of this lab's own; "
                    "remove it, and average the exports of `jinhollow model export --round`"
                )
        self._open_lab(pl_module, trainer.optimizers)
        assert self.lab
        self.lab.is_step_order_known = len(trainer.optimizers) == 1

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
        self.lab.close()

    def on_exception(self, trainer: Trainer, pl_module: LightningModule, exception: BaseException) -> None:
        if self.lab:
            self.lab.abort()
