"""A callback for transformers.Trainer."""

from typing import Any

from transformers import TrainerCallback, TrainerControl, TrainerState, TrainingArguments

from jinhollow.callback import BaseCallback
from jinhollow.errors import UnsupportedError


class LabCallback(BaseCallback, TrainerCallback):
    """Makes Trainer.train() this lab's part of a federated run. It takes the keyword arguments of jinhollow.Lab.

    Resuming from a checkpoint restores the optimizer, the schedule and the data position. The weights are always the
    network's. The Trainer's "eval_loss" is reported only while the model holds certified weights; pass `evaluate` to
    evaluate every certified model.
    """

    _reported_round = 0

    def on_train_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        if args.load_best_model_at_end:
            raise UnsupportedError(
                "load_best_model_at_end would replace the certified weights by this lab's own checkpoint; "
                "turn it off, and export the best round with `jinhollow model export --round`"
            )
        self._open_lab(kwargs["model"], kwargs["optimizer"])

    def on_step_end(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any) -> None:
        assert self.lab
        control.should_training_stop |= self.lab.has_run_ended
        self._close_if_stopping(control)
        # The Trainer reveals its loss only when it logs.
        control.should_log |= self.lab.published_round > self._reported_round

    def on_epoch_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        self._close_if_stopping(control)

    # After an evaluation at the end of an epoch, early stopping leads straight to the load of the best checkpoint.
    on_evaluate = on_save = on_epoch_end

    def on_log(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any) -> None:
        if self.lab is None:
            return
        logs = kwargs["logs"]
        if "loss" in logs and self.lab.published_round > self._reported_round:
            self._reported_round = self.lab.published_round
            self.lab.report_training_loss(float(logs["loss"]))
        if "eval_loss" in logs:
            self.lab.report_evaluation(logs["eval_loss"])

    def on_train_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        assert self.lab
        self.lab.close()

    def _close_if_stopping(self, control: TrainerControl) -> None:
        """Close before the Trainer's last evaluation and checkpoint, which then have the certified weights."""
        if self.lab and control.should_training_stop:
            self.lab.close()
