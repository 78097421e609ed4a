"""A callback for lightning.Trainer."""

import signal
from collections.abc import Callable
from functools import partial
from typing import Any, cast

import torch
from lightning.pytorch import Callback, LightningModule, Trainer
from lightning.pytorch.callbacks import StochasticWeightAveraging, WeightAveraging

from jinhollow.callback import BaseCallback
from jinhollow.control import ControlGroup, find_default_group
from jinhollow.errors import UnsupportedError
from jinhollow.termination import watcher
from jinhollow.waiter import fetch_round


def _adapt_signal_handler(trainer: Trainer) -> None:
    """Change Lightning's own part of its SIGTERM handler, which keeps calling the program's."""
    connector, handlers = trainer._signal_connector, getattr(signal.getsignal(signal.SIGTERM), "signal_handlers", [])
    if handlers and all(getattr(handler, "__self__", None) is connector for handler in handlers):
        watcher.framework_handler = signal.getsignal(signal.SIGTERM)  # Lightning would wait for the end of the batch.
    if trainer.world_size > 1:  # This part starts a collective operation wherever the signal arrives, and deadlocks.
        handlers[:] = [handler for handler in handlers if handler != connector._sigterm_notifier_fn]


def _stops_early(trainer: Trainer) -> bool:
    return trainer.should_stop and trainer.fit_loop._can_stop_early


def _is_last_batch(trainer: Trainer) -> bool:
    """Call it at the end of a training batch."""
    is_last_epoch = 0 <= (trainer.max_epochs or -1) <= trainer.current_epoch + 1
    is_complete = is_last_epoch and trainer.fit_loop.epoch_loop._num_ready_batches_reached()
    return is_complete or 0 <= trainer.max_steps <= trainer.global_step or _stops_early(trainer)


class LabCallback(BaseCallback, Callback):
    """Makes Trainer.fit() this lab's part of a federated run. It takes the keyword arguments of jinhollow.Lab.

    Resuming from a checkpoint restores the optimizer and the loop. The weights are always the network's. A logged
    "val_loss" is reported only while the model holds certified weights; pass `evaluate` to evaluate every certified
    model.
    """

    _has_validated_certified_weights = False
    _has_run_last_batch = False
    _trainer: Trainer | None = None

    def on_fit_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        # Lightning starts to iterate before on_train_start.
        if (dataset := self._options.get("dataset")) is not None:
            control = ControlGroup(self._options.get("process_group") or find_default_group())
            dataset.set_default_rank(control.rank, control.rank_count)
            dataset.set_round(*fetch_round(control, self._options.get("client"), needs_recipe=dataset.follows_recipe))

    def on_train_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        for callback in cast(Any, trainer).callbacks:
            if isinstance(callback, StochasticWeightAveraging | WeightAveraging):
                raise UnsupportedError(
                    f"{type(callback).__name__} would replace the certified weights by an average of this lab's own; "
                    "remove it, and average the exports of `jinhollow model export --round`"
                )

        def log_metrics(metrics: dict[str, float]) -> None:
            for logger in trainer.loggers:
                logger.log_metrics(metrics, trainer.global_step)

        schedulers = [config.scheduler for config in trainer.lr_scheduler_configs]
        _adapt_signal_handler(trainer)
        self._open_lab(pl_module, trainer.optimizers, schedulers, log_metrics)
        assert self.lab
        self.lab.is_step_order_known, self._has_run_last_batch = len(trainer.optimizers) == 1, False
        if self._trainer is not trainer:  # No hook of a callback comes between EarlyStopping and ModelCheckpoint.
            self._trainer = trainer
            cast(Any, trainer).save_checkpoint = partial(self._save_checkpoint, trainer, trainer.save_checkpoint)

    def _save_checkpoint(
        self, trainer: Trainer, save_checkpoint: Callable[..., None], *args: Any, **kwargs: Any
    ) -> None:
        batches: Any = trainer.fit_loop.epoch_loop.batch_progress.current
        if self.lab and (self._has_run_last_batch or (batches.processed == batches.ready and _stops_early(trainer))):
            self.lab.load_final_weights()
        save_checkpoint(*args, **kwargs)

    def on_train_batch_start(self, trainer: Trainer, pl_module: LightningModule, batch: Any, batch_idx: int) -> None:
        assert self.lab
        self.lab.record_batch(batch)

    def on_before_backward(self, trainer: Trainer, pl_module: LightningModule, loss: torch.Tensor) -> None:
        assert self.lab
        loss = loss.detach().float()
        if scaler := getattr(trainer.precision_plugin, "scaler", None):
            loss = loss / scaler.scale(torch.ones_like(loss))  # get_scale would wait for the GPU.
        self.lab.record_loss(loss * trainer.accumulate_grad_batches)

    def on_train_batch_end(self, trainer: Trainer, *args: Any, **kwargs: Any) -> None:
        assert self.lab
        self.lab.end_batch()
        trainer._signal_connector.received_sigterm |= self.lab.is_terminated
        if self.lab.has_run_ended:
            # Lightning ignores should_stop below these minima.
            trainer.should_stop, trainer.fit_loop.min_epochs, trainer.fit_loop.epoch_loop.min_steps = True, 0, None
        self._has_run_last_batch = _is_last_batch(trainer)  # The module's own hook follows, and may edit.
        if self._has_run_last_batch:  # Another callback may swap the weights before this one's on_validation_start.
            self.lab.load_final_weights()

    def on_validation_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        if self.lab and self._has_run_last_batch:
            self.lab.load_final_weights()
        self._has_validated_certified_weights = True

    def on_validation_batch_end(self, trainer: Trainer, *args: Any, **kwargs: Any) -> None:
        trainer._signal_connector.received_sigterm |= watcher.poll_signal()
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
            self.lab.__exit__(type(exception), exception, None)
