"""Optimizers that step float32 copies of the parameters."""

from collections.abc import Callable, Iterable
from typing import Any

import torch


class MasterStateSgd(torch.optim.Optimizer):
    """Creates the master weights in its state at the first step, as the FusedAdam of Transformer Engine does."""

    def __init__(self, parameters: Iterable[torch.Tensor], lr: float) -> None:
        super().__init__(parameters, {"lr": lr})

    def get_master(self, parameter: torch.Tensor) -> torch.Tensor:
        if not (state := self.state[parameter]):
            state["master"] = parameter.detach().to(torch.float32, copy=True)
        return state["master"]

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        super().load_state_dict(state_dict)  # It rounds the state to the dtype of the parameters.
        for index, state in state_dict["state"].items():
            self.state[self.param_groups[0]["params"][index]] = dict(state)

    def step(self, closure: Callable[[], Any] | None = None) -> Any:
        loss, group = closure and closure(), self.param_groups[0]
        with torch.no_grad():
            for parameter in group["params"]:
                if parameter.grad is not None:
                    parameter.copy_(self.get_master(parameter).sub_(group["lr"] * parameter.grad.float()))
        return loss


class MasterWrapperSgd:
    """Gives the master weights to an inner optimizer."""

    def __init__(self, parameters: Iterable[torch.Tensor], lr: float) -> None:
        self.masters = {parameter: parameter.detach().to(torch.float32, copy=True) for parameter in parameters}
        self.optimizer, self.get_master = torch.optim.SGD(self.masters.values(), lr=lr), self.masters.__getitem__

    @torch.no_grad()
    def step(self) -> None:
        for parameter, master in self.masters.items():
            master.grad = parameter.grad.float()
        self.optimizer.step()
        for parameter, master in self.masters.items():
            parameter.copy_(master)
