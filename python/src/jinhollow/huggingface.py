"""A callback for transformers.Trainer."""

from typing import Any

from transformers import TrainerCallback, TrainerControl, TrainerState, TrainingArguments

from jinhollow.callback import BaseCallback


class LabCallback(BaseCallback, TrainerCallback):
    """Makes Trainer.train() this lab's part of a federated run. It takes the keyword arguments of jinhollow.Lab.

    Resuming from a checkpoint restores the optimizer, the schedule and the data position. The weights are always the
    network's.
    """

    _reported_round = 0

    def on_train_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        self._open_lab(kwargs["model"], kwargs["optimizer"])

    def on_step_end(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any) -> None:
        assert self.lab
        control.should_training_stop |= self.lab.has_run_ended
        # The Trainer reveals its loss only when it logs.
        control.should_log |= self.lab.published_round > self._reported_round

    def on_log(self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any) -> None:
        if self.lab is None:
            return
        logs = kwargs["logs"]
        if "loss" in logs and self.lab.published_round > self._reported_round:
            self._reported_round = self.lab.published_round
            self.lab.report_training_loss(float(logs["loss"]))
        if "eval_loss" in logs:
            self.lab.report_validation_loss(logs["eval_loss"])

    def on_train_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        assert self.lab
        self.lab.close()
