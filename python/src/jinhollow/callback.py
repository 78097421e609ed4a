"""What the callbacks of the training frameworks share."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import torch
from torch import nn
from torch.optim import Optimizer

from jinhollow.errors import RunEndedError
from jinhollow.lab import Lab, _Activity, _State
from jinhollow.leader import Leader
from jinhollow.reporter import logger
from jinhollow.scheduler import RoundScheduler


class CallbackLab(Lab):
    """A Lab that lets the framework stop in order when the run ends, instead of raising RunEndedError."""

    has_run_ended = False
    is_step_order_known = True
    """If false, end_batch synchronizes instead of the last optimizer's step, which may precede a backward pass."""
    _needs_final_load = True

    @property
    def is_terminated(self) -> bool:
        """Whether SIGTERM to any rank has closed the Lab."""
        return self._state == _State.TERMINATED

    def end_batch(self) -> None:
        """Synchronize unless the last optimizer's step has."""
        if not (self.is_step_order_known and self._optimizers.is_last_step_final):
            self.is_step_order_known = self.is_step_order_known or self._optimizers.learn_step_order()
            if self._state == _State.OPEN:
                with self._lock.hold():
                    self._exchange.check_weights()
                    self._synchronize_or_record_end()

    @contextmanager
    def edit_weights(self) -> Iterator[None]:
        self._needs_final_load = True
        with super().edit_weights():
            yield

    def load_final_weights(self) -> None:
        """Like close(), but stay attached, so that the next call or close() undoes a later edit.

        It does nothing while a callback has swapped other weights into the model, which that callback restores.
        """
        if self._state == _State.OPEN and self._activity != _Activity.EVALUATION:
            with self._lock.hold():
                if self._control.find_maximum(self._needs_final_load) and not self._exchange.has_swapped_weights():
                    self._exchange.check_weights()
                    self._call_leader(Leader.begin_close)
                    self._synchronize()
                    self._needs_final_load = False

    def record_batch(self, batch: object) -> None:
        """Record the tokens of an int64 tensor, or of a mapping with "input_ids" except those that it masks."""
        inputs: Any = batch if isinstance(batch, Mapping) else {"input_ids": batch}
        tokens, mask = inputs.get("input_ids"), inputs.get("attention_mask")
        if isinstance(tokens, torch.Tensor) and tokens.dtype == torch.int64:
            has_mask = isinstance(mask, torch.Tensor) and mask.shape == tokens.shape
            self.record_tokens(inputs["attention_mask"].count_nonzero() if has_mask else tokens.numel())

    def report_evaluation(self, loss: torch.Tensor | float) -> None:
        """Report the framework's validation loss if it is that of a certified model, and not of local weights."""
        if self.has_certified_weights:
            self.report_validation_loss(loss)

    def _end_iteration(self) -> None:
        if self.is_step_order_known and self._optimizers.is_last_step_final:
            self._synchronize_or_record_end()

    def _synchronize_or_record_end(self) -> None:
        try:
            self._synchronize()
        except RunEndedError as error:
            logger.info("%s", error)
            self.has_run_ended = True


class BaseCallback:
    """Holds the Lab of a training run. `options` are the keyword arguments of jinhollow.Lab."""

    def __init__(self, **options: Any) -> None:
        self._options = options
        self.lab: CallbackLab | None = None
        """The Lab of the current or last training run."""

    def _open_lab(
        self,
        model: nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        schedulers: Iterable[object],
        log_to_framework: Callable[[dict[str, float]], None],
    ) -> None:
        def log_metrics(metrics: dict[str, float], round_number: int) -> None:
            log_to_framework(dict(metrics))
            if log_to_user := self._options.get("log_metrics"):
                log_to_user(metrics, round_number)

        if self.lab:
            self.lab.abort()  # The previous training run may have ended with an exception.
        options: dict[str, Any] = self._options | {"log_metrics": log_metrics}
        options.setdefault("scheduler", [one for one in schedulers if isinstance(one, RoundScheduler)])
        self.lab = CallbackLab(model, optimizer, **options)
