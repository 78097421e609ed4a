"""What the callbacks of the training frameworks share."""

from collections.abc import Sequence
from typing import Any

from torch import nn
from torch.optim import Optimizer

from jinhollow.errors import RunEndedError
from jinhollow.lab import Lab
from jinhollow.reporter import logger


class CallbackLab(Lab):
    """A Lab that lets the framework stop in order when the run ends, instead of raising RunEndedError."""

    has_run_ended = False

    def report_training_loss(self, loss: float) -> None:
        """Report a mean loss that the framework computed for the last update."""
        self._report_loss(self.published_round, training_loss=loss)

    def _count_step(self) -> None:
        try:
            super()._count_step()
        except RunEndedError as error:
            logger.info("%s", error)
            self.has_run_ended = True


class BaseCallback:
    """Holds the Lab of a training run. `options` are the keyword arguments of jinhollow.Lab."""

    def __init__(self, **options: Any) -> None:
        self._options = options
        self.lab: CallbackLab | None = None
        """The Lab of the current or last training run."""

    def _open_lab(self, model: nn.Module, optimizer: Optimizer | Sequence[Optimizer]) -> None:
        if self.lab:
            self.lab.abort()  # The previous training run may have ended with an exception.
        self.lab = CallbackLab(model, optimizer, **self._options)
