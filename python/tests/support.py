"""A small training task, and helpers that run one lab per thread."""

import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import safetensors.torch
import torch
from gpt import GPT, Recipe
from localnet import Node
from torch import nn

import jinhollow
from jinhollow.tensors import is_sharded

LAB_COUNT = 4
# A round ends once all labs have published, so with this period no test depends on the machine's speed.
LONG_ROUND_SECONDS = 120
TIMEOUT_SECONDS = 180
STEP_COUNT = 6
RECIPE = Recipe(layer_count=1, width=32, context_length=16, learning_rate=0.003)
TOKENS = torch.tensor(list(Path(threading.__file__).read_bytes()))

StartNetwork = Callable[..., list[Node]]
Result = TypeVar("Result")


@dataclass(frozen=True)
class AdversarialRun:
    """A running network with two equivocators and a roster change, and the documents of its first rounds."""

    genesis_file: Path
    node: Node
    rounds: list[Any]
    origins: list[Any]
    evidence: list[Any]


def create_model() -> GPT:
    return GPT(RECIPE)


def create_optimizer(model: nn.Module) -> torch.optim.Optimizer:
    return torch.optim.AdamW(model.parameters(), lr=RECIPE.learning_rate)


def sample_batch(generator: torch.Generator) -> torch.Tensor:
    sequences = TOKENS.unfold(0, RECIPE.context_length + 1, 1)
    return sequences[torch.randint(len(sequences), (RECIPE.batch_size,), generator=generator)]


class Trainer:
    """A model with its optimizer, batch generator and Lab."""

    def __init__(
        self,
        client: jinhollow.Client | None,
        seed: int,
        model: nn.Module | None = None,
        compute_loss: Callable[[nn.Module, torch.Tensor], torch.Tensor] = nn.Module.__call__,
        optimizer: torch.optim.Optimizer | None = None,
        *,
        steps_per_round: int | None = STEP_COUNT,
        overlap: bool = False,
        **options: Any,
    ) -> None:
        self.model = create_model() if model is None else model
        self.optimizer = optimizer or create_optimizer(self.model)
        self.lab = jinhollow.Lab(
            self.model, self.optimizer, client=client, steps_per_round=steps_per_round, overlap=overlap, **options
        )
        self._compute_loss = compute_loss
        self._generator = torch.Generator().manual_seed(seed)

    def run_steps(self, step_count: int) -> None:
        for _ in range(step_count):
            self.optimizer.zero_grad()
            self._compute_loss(self.model, sample_batch(self._generator)).backward()
            self.optimizer.step()

    def run_rounds(self, round_count: int) -> "Trainer":
        """Run the steps of `round_count` rounds, and close the Lab."""
        with self.lab:
            self.run_steps(round_count * STEP_COUNT)
        return self

    def list_accepted_rounds(self) -> list[int]:
        return [result.round for result in self.lab.results if result.accepted]


def start_thread(function: Callable[..., Result], *arguments: object) -> Future[Result]:
    """Call `function` in a daemon thread, so that a blocked lab fails its test by timeout instead of hanging pytest."""
    future: Future[Result] = Future()

    def resolve_future() -> None:
        try:
            future.set_result(function(*arguments))
        except BaseException as error:  # noqa: BLE001 - Future.result raises it.
            future.set_exception(error)

    threading.Thread(target=resolve_future, daemon=True).start()
    return future


def run_labs(nodes: Sequence[Node], train_lab: Callable[[jinhollow.Client, int], Result]) -> list[Result]:
    """Call train_lab(client, lab_index) for all nodes concurrently."""
    futures = [start_thread(train_lab, node.create_client(), lab_index) for lab_index, node in enumerate(nodes)]
    return [future.result(TIMEOUT_SECONDS) for future in futures]


def wait_for_download(lab: jinhollow.Lab, round_number: int) -> None:
    """Wait until the next step of `lab` can load round `round_number`."""
    deadline, synchronizer = time.monotonic() + TIMEOUT_SECONDS, lab._leader.synchronizer
    while (view := synchronizer.view).round.number < round_number:
        assert time.monotonic() < deadline
        synchronizer.wait_for_change(view, 1)


def get_weights(client: jinhollow.Client, round_number: int) -> dict[str, torch.Tensor]:
    return safetensors.torch.load(client.get_model(round_number, wait=TIMEOUT_SECONDS))


def flatten_weights(weights: nn.Module | dict[str, torch.Tensor]) -> torch.Tensor:
    tensors = dict(weights.named_parameters()) if isinstance(weights, nn.Module) else weights
    tensors = {name: tensor.full_tensor() if is_sharded(tensor) else tensor for name, tensor in tensors.items()}
    return torch.cat([tensors[name].detach().cpu().float().flatten() for name in sorted(tensors)])
