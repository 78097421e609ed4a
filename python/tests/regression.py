"""A regression task whose steps take under a millisecond."""

import copy
from typing import Any

import torch
from torch import nn

import jinhollow

with torch.random.fork_rng(devices=[]):
    torch.manual_seed(0)
    TEACHER = nn.Sequential(nn.Linear(32, 64), nn.Tanh(), nn.Linear(64, 32)).requires_grad_(False)
    INITIAL = nn.Sequential(nn.Linear(32, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 32))


def compute_loss(model: nn.Module, generator: torch.Generator | None = None, batch_size: int = 32) -> torch.Tensor:
    inputs = torch.randn(batch_size, 32, generator=generator)
    return nn.functional.mse_loss(model(inputs), TEACHER(3 * inputs))


def evaluate_model(model: nn.Module) -> float:
    return float(compute_loss(model, torch.Generator().manual_seed(0), 1024).detach())


def evaluate_round(client: jinhollow.Client, round_number: int) -> float:
    model = copy.deepcopy(INITIAL)
    model.load_state_dict(client.get_weights(round_number, wait=60))
    return evaluate_model(model)


class Job:
    """A copy of INITIAL with its optimizer and batch generator."""

    def __init__(
        self, seed: int = 0, optimizer_class: type[torch.optim.Optimizer] = torch.optim.Adam, **options: Any
    ) -> None:
        self.model = copy.deepcopy(INITIAL)
        self.optimizer = optimizer_class(self.model.parameters(), lr=0.003, **options)
        self._generator = torch.Generator().manual_seed(100 + seed)

    def open_lab(self, client: jinhollow.Client, **options: Any) -> jinhollow.Lab:
        return jinhollow.Lab(self.model, self.optimizer, client=client, **options)

    def run_steps(self, step_count: int) -> None:
        for _ in range(step_count):
            self.model.zero_grad()
            compute_loss(self.model, self._generator).backward()
            self.optimizer.step()
