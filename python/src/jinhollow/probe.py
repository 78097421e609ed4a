"""Measures the other labs' updates with this lab's gradients, which sets their reputation (docs/training.md).

The sample of a round is drawn after its updates are fixed. So each rank keeps its shards of a round's first gradient,
as bfloat16 in host memory, until the first step of the next round. Only the sampled values reach rank 0 and its node.
"""

from collections.abc import Iterator
from concurrent.futures import Future
from typing import NamedTuple, TypeVar

import torch

from jinhollow.binding import ModelBinding
from jinhollow.client import Client
from jinhollow.encoding import encode_values
from jinhollow.indexes import read_elements, write_elements
from jinhollow.replicas import Replicas
from jinhollow.reporter import REQUEST_ERRORS, logger
from jinhollow.tensors import ShardLocation, Tensors, get_local_shard, locate_shard
from jinhollow.waiter import start_call

# Scores are optional, so neither a step nor an upload waits longer for the node.
_TIMEOUT_SECONDS = 2.0
_Result = TypeVar("_Result")


class _Selection(NamedTuple):
    """The values `positions` of a probe's gradients are the elements `indexes` of the flattened module tensor `key`."""

    key: str
    indexes: torch.Tensor
    positions: torch.Tensor


class _Sample(NamedTuple):
    value_count: int
    selections: list[_Selection]


class Scorer:
    """The part of a Probe on rank 0. Its requests run in the background, and their failure costs only a round's scores."""

    def __init__(self, client: Client, binding: ModelBinding) -> None:
        self._client, self._binding = client, binding
        self._sample: Future[_Sample] | None = None
        self._scores: tuple[int, Future[str]] | None = None

    def request_sample(self, round_number: int) -> None:
        """Round 0 has no sample."""
        get_sample = self._client.get_sample
        self._sample = start_call(lambda: self._convert_sample(get_sample(round_number))) if round_number else None

    def get_sample(self) -> _Sample | None:
        return _get_result(self._sample) if self._sample else None

    def request_scores(self, round_number: int, probe: bytes) -> None:
        self._scores = round_number, start_call(lambda: self._client.compute_scores(round_number, probe))

    def get_scores(self, round_number: int) -> str:
        """Return the scores of the updates of a round, or "". Any thread may call it."""
        scores = self._scores
        return (scores and scores[0] == round_number and _get_result(scores[1])) or ""

    def _convert_sample(self, sample: dict[str, list[list[int]]]) -> _Sample:
        selections, value_count = [], 0
        for name, ranges in sample.items():
            indexes = torch.cat([torch.arange(start, end, device="cpu") for start, end in ranges])
            for key, module_indexes in self._convert_indexes(name, indexes):
                (positions,) = (module_indexes >= 0).nonzero(as_tuple=True)
                selections.append(_Selection(key, module_indexes[positions], value_count + positions))
            value_count += len(indexes)
        return _Sample(value_count, selections)

    def _convert_indexes(self, name: str, indexes: torch.Tensor) -> Iterator[tuple[str, torch.Tensor]]:
        """Yield each module tensor's indexes of some elements of a network tensor, with -1 for those that it lacks."""
        source = self._binding.sources[name]
        for part in source.parts:
            if part.indexes is None:
                yield part.key, indexes
            else:
                mapping = torch.full(source.shape, -1, device="cpu")
                module_indexes = torch.arange(self._binding.specs[part.key].shape.numel(), device="cpu")
                write_elements(mapping, part.selection, read_elements(module_indexes, part.indexes))
                yield part.key, mapping.view(-1)[indexes]


def _get_result(request: Future[_Result]) -> _Result | None:
    try:
        return request.result(_TIMEOUT_SECONDS)
    except REQUEST_ERRORS as error:
        logger.debug("this lab does not score the updates of a round: %r", error)
        return None


class Probe:
    """All ranks call each method together, and only rank 0 passes a Scorer."""

    def __init__(self, parameters: Tensors, replicas: Replicas, scorer: Scorer | None) -> None:
        self._parameters = {key: value for key, value in parameters.items() if replicas.is_shard_owner(key, value)}
        self._replicas, self._scorer = replicas, scorer
        self._round = self._recorded_round = 0
        self._gradients: dict[str, ShardLocation] = {}  # at the base model of _recorded_round

    def open_round(self, round_number: int) -> None:
        """Call it when the module gets the base model of a new round."""
        self._round = round_number
        if self._scorer:
            self._scorer.request_sample(round_number - 1 if self._recorded_round == round_number - 1 else 0)

    @torch.no_grad()
    def record_step(self) -> None:
        """Call it before each step. The first of a round completes the probe of the previous round."""
        if self._recorded_round == self._round:
            return
        control = self._replicas.control
        sample = control.broadcast_object(self._scorer.get_sample() if self._scorer else None)
        selections = sample.selections if sample else []
        before = self._read_values(selections)
        self._recorded_round = self._round
        control.call_deferred(self._copy_gradients)
        rank_values = self._replicas.gather_objects((before, self._read_values(selections))) if selections else []
        if self._scorer and sample and selections:
            gradients = torch.zeros(2, sample.value_count, dtype=torch.float32, device="cpu")
            for values in rank_values:
                for gradient, pieces in zip(gradients, values, strict=True):
                    for positions, piece in pieces:
                        gradient[positions] = piece.float()
            # An optimizer such as DeepSpeed's holds the gradients itself. The node then scores by the updates alone.
            is_usable = gradients.isfinite().all() and gradients.any(dim=1).all()
            self._scorer.request_scores(self._round - 1, encode_values(gradients) if is_usable else b"")

    def _copy_gradients(self) -> None:
        earlier, self._gradients = self._gradients, {}
        for key, parameter in self._parameters.items():
            location = locate_shard(parameter)
            gradient = None if parameter.grad is None else get_local_shard(parameter.grad).to_dense()
            if gradient is not None and gradient.numel() == location.values.numel():
                if key not in earlier:
                    values = torch.empty(location.values.shape, dtype=torch.bfloat16, device="cpu")
                    earlier[key] = location._replace(values=values)
                self._gradients[key] = earlier[key]
                earlier[key].values.copy_(gradient.reshape(location.values.shape))

    def _read_values(self, selections: list[_Selection]) -> list[tuple[torch.Tensor, torch.Tensor]]:
        """Return the positions and the values of the selected elements that this rank's copies have."""
        pieces = []
        for key, indexes, positions in selections:
            if key in self._gradients:
                values, offsets, shape = self._gradients[key]
                is_held = torch.ones_like(indexes, dtype=torch.bool)
                coordinates: list[torch.Tensor] = []
                for size, offset, local_size in reversed(list(zip(shape, offsets, values.shape, strict=True))):
                    indexes, coordinate = indexes // size, indexes % size - offset
                    is_held &= (coordinate >= 0) & (coordinate < local_size)
                    coordinates.insert(0, coordinate)
                pieces.append((positions[is_held], values[tuple(coordinate[is_held] for coordinate in coordinates)]))
        return pieces
