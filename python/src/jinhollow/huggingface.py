"""A callback for transformers.Trainer."""

import inspect
from collections.abc import Callable
from functools import partial
from typing import Any, cast

import torch
from transformers import Trainer, TrainerCallback, TrainerControl, TrainerState, TrainingArguments

from jinhollow.callback import BaseCallback
from jinhollow.errors import UnsupportedError
from jinhollow.scheduler import unwrap_scheduler


def _find_trainer() -> Trainer:
    """Return the Trainer that is calling a callback. It passes nothing else that leads to its loggers."""
    frame = inspect.currentframe()
    while frame and not isinstance(frame.f_locals.get("self"), Trainer):
        frame = frame.f_back
    if frame is None:
        raise UnsupportedError("LabCallback.on_train_begin was not called by a transformers.Trainer")
    return cast(Trainer, frame.f_locals["self"])


class LabCallback(BaseCallback, TrainerCallback):
    """Makes Trainer.train() this lab's part of a federated run. It takes the keyword arguments of jinhollow.Lab.

    Resuming from a checkpoint restores the optimizer, the schedule and the data position. The weights are always the
    network's. The Trainer's "eval_loss" is reported only while the model holds certified weights; pass `evaluate` to
    evaluate every certified model.
    """

    _step_loss: torch.Tensor | float = 0.0
    _trainer: Trainer | None = None

    def on_train_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        if args.load_best_model_at_end:
            raise UnsupportedError(
                "load_best_model_at_end would replace the certified weights by this lab's own checkpoint; "
                "turn it off, and export the best round with `jinhollow model export --round`"
            )
        trainer = _find_trainer()

        def log_metrics(metrics: dict[str, float]) -> None:
            should_log = trainer.control.should_log  # Trainer.log clears it.
            trainer.log(metrics)
            trainer.control.should_log = should_log

        if (dataset := self._options.get("dataset")) is not None:
            dataset.set_default_rank(0, 1)  # The Trainer divides the batches among the ranks.
        self._open_lab(kwargs["model"], kwargs["optimizer"], [unwrap_scheduler(kwargs["lr_scheduler"])], log_metrics)
        self._step_loss = 0.0
        if self._trainer is not trainer:
            # A callback gets the loss only when the Trainer logs, which is after the update has been published.
            self._trainer = trainer
            cast(Any, trainer).training_step = partial(self._run_batch, trainer.training_step)

    def _run_batch(self, training_step: Callable[..., Any], model: Any, inputs: Any, *args: Any, **kwargs: Any) -> Any:
        assert self.lab
        self.lab.record_batch(inputs)
        loss = training_step(model, inputs, *args, **kwargs)
        self._step_loss = self._step_loss + loss.detach()  # It is already divided among the accumulated batches.
        return loss

    def on_pre_optimizer_step(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        assert self.lab
        self.lab.record_loss(self._step_loss)
        self._step_loss = 0.0

    def on_step_end(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any) -> None:
        assert self.lab
        control.should_training_stop |= self.lab.has_run_ended
        self._close_if_stopping(control)

    def on_epoch_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        self._close_if_stopping(control)

    on_evaluate = on_save = on_epoch_end

    def on_log(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any) -> None:
        if self.lab and "eval_loss" in kwargs["logs"]:
            self.lab.report_evaluation(kwargs["logs"]["eval_loss"])

    def on_train_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        assert self.lab
        self.lab.close()

    def _close_if_stopping(self, control: TrainerControl) -> None:
        """Close before the Trainer's last evaluation and checkpoint, which then have the certified weights."""
        if self.lab and control.should_training_stop:
            self.lab.close()
