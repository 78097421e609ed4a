"""Measures the other labs' updates with this lab's gradients, which sets their reputation (docs/internals/scoring.md).

The sample of a round is drawn after its updates are fixed. So each rank keeps its shards of a fragment's first gradient,
as scaled float8 in host memory, until the first step on that fragment's next base. Only the sampled values reach rank 0.
"""

import threading
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from typing import NamedTuple, TypeVar

import torch

from jinhollow.client import Client
from jinhollow.copies import HostBuffer
from jinhollow.encoding import encode_values
from jinhollow.fragments import Fragment, split_values
from jinhollow.replicas import Replicas
from jinhollow.reporter import REQUEST_ERRORS, logger
from jinhollow.tensors import HOST, Tensors, get_local_shard, get_scratch, locate_shard
from jinhollow.waiter import start_call

# Scores are optional, so neither a step nor an upload waits longer for the node.
_TIMEOUT_SECONDS = 2.0
_COPY_DTYPE = torch.float8_e4m3fn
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

    def __init__(self, client: Client, fragments: Sequence[Fragment]) -> None:
        self._client, self._fragments = client, fragments
        self._sample: Future[_Sample | None] | None = None
        self._scores: dict[int, Future[str]] = {}  # by round
        self._conversion_lock, self._is_stopped = threading.Lock(), False

    def stop(self) -> None:
        """Wait until no request thread calls PyTorch, which would abort the interpreter's exit. No sample follows."""
        with self._conversion_lock:
            self._is_stopped = True

    def request_sample(self, round_number: int) -> None:
        """Round 0 has no sample."""
        self._sample = start_call(lambda: self._fetch_sample(round_number)) if round_number else None

    def get_sample(self) -> _Sample | None:
        return _get_result(self._sample) if self._sample else None

    def request_scores(self, round_number: int, probe: bytes) -> None:
        kept = {
            number: scores for number, scores in self._scores.items() if number > round_number - len(self._fragments)
        }
        self._scores = kept | {round_number: start_call(lambda: self._client.compute_scores(round_number, probe))}

    def get_scores(self, round_number: int) -> str:
        """Return the scores of the updates of a round, or "". Any thread may call it."""
        return ((scores := self._scores.get(round_number)) and _get_result(scores)) or ""

    def _fetch_sample(self, round_number: int) -> _Sample | None:
        ranges_by_name = self._client.get_sample(round_number)
        with self._conversion_lock:
            return None if self._is_stopped else self._convert_sample(round_number, ranges_by_name)

    def _convert_sample(self, round_number: int, ranges_by_name: Mapping[str, Sequence[Sequence[int]]]) -> _Sample:
        fragment, selections, value_count = self._fragments[round_number % len(self._fragments)], [], 0
        for name, ranges in ranges_by_name.items():
            indexes = torch.cat([torch.arange(start, end, device="cpu") for start, end in ranges])
            for part in fragment.sources[name].parts:
                module_indexes = part.convert_indexes(indexes + fragment.blocks[name][0].elements.start)
                (positions,) = (module_indexes >= 0).nonzero(as_tuple=True)
                selections.append(_Selection(part.key, module_indexes[positions], value_count + positions))
            value_count += len(indexes)
        return _Sample(value_count, selections)


def _get_result(request: Future[_Result]) -> _Result | None:
    try:
        return request.result(_TIMEOUT_SECONDS)
    except REQUEST_ERRORS as error:
        logger.debug("this lab does not score the updates of a round: %r", error)
        return None


class Probe:
    """All ranks call each method together, and only rank 0 passes a Scorer."""

    def __init__(
        self, parameters: Tensors, fragments: Sequence[Fragment], replicas: Replicas, scorer: Scorer | None
    ) -> None:
        self._fragments, self._control, self._scorer = fragments, replicas.control, scorer
        # An optimizer that partitions the master weights also holds the gradients.
        located = {key: locate_shard(one) for key, one in parameters.items() if key not in replicas.partitioned_keys}
        self._boxes = {
            key: box for key, (_, box) in located.items() if replicas.holders[key][box][0] == self._control.rank
        }
        self._parameters = {key: parameters[key] for key in self._boxes}
        sizes = [located[key][0].numel() for key in self._boxes]
        self._buffer = HostBuffer(sum(sizes) + 1, is_pinned=any(shard.is_cuda for shard, _ in located.values()))
        self._gradients = dict(zip(self._boxes, self._buffer.memory[:-1].split(sizes), strict=True))
        self._scales: dict[int, Tensors] = {}  # by fragment: the value of 1 in each tensor's copy
        self._round = self._recorded_round = 0

    def open_round(self, round_number: int) -> None:
        """Call it when the module gets the bases of a new round."""
        self._round = round_number
        if self._scorer:  # The copy of the last round's fragment must be from the base that its update started from.
            is_recorded = self._recorded_round >= max(round_number - len(self._fragments), 1)
            self._scorer.request_sample(round_number - 1 if is_recorded else 0)

    @torch.no_grad()
    def record_step(self) -> None:
        """Call it when a step has its gradients. The first of a round completes the probe of the previous round."""
        if self._recorded_round == self._round:
            return
        sample = self._control.broadcast_object(self._scorer.get_sample() if self._scorer else None)
        selections, fragment_count = sample.selections if sample else [], len(self._fragments)
        scales = self._scales.get((self._round - 1) % fragment_count, {})
        before = [
            (positions, values.view(_COPY_DTYPE).float() * float(scales[key]))
            for key, positions, values in self._read_values(selections, {key: self._gradients[key] for key in scales})
        ]
        after = [entry[1:] for entry in self._read_values(selections, self._list_gradients())]
        new_count = min(self._round - self._recorded_round, fragment_count) if self._recorded_round else fragment_count
        self._recorded_round = self._round
        for number in range(self._round - new_count, self._round):
            self._control.call_deferred(self._copy_gradients, number % fragment_count)
        rank_values = self._control.gather_objects((before, after)) if selections else []
        if self._scorer and sample and selections:
            gradients = torch.zeros(2, sample.value_count, dtype=torch.float32, device="cpu")
            for values in rank_values:
                for gradient, pieces in zip(gradients, values, strict=True):
                    for positions, piece in pieces:
                        gradient[positions] = piece.float()
            # An optimizer such as DeepSpeed's holds the gradients itself. The node then scores by the updates alone.
            is_usable = gradients.isfinite().all() and gradients.any(dim=1).all()
            self._scorer.request_scores(self._round - 1, encode_values(gradients) if is_usable else b"")

    def _list_gradients(self) -> Tensors:
        """Return those of this rank's shards that exist."""
        shards = {key: get_local_shard(value.grad) for key, value in self._parameters.items() if value.grad is not None}
        return {key: shard.to_dense() for key, shard in shards.items() if shard.numel() == len(self._gradients[key])}

    def _copy_gradients(self, fragment_index: int) -> None:
        gradients, scales = self._list_gradients(), dict[str, torch.Tensor]()
        batches = (one for one in self._fragments[fragment_index].batches if one.ranks[0] == self._control.rank)
        groups = [[piece for piece in batch.members or [batch] if piece.key in gradients] for batch in batches]
        for pieces in filter(None, groups):
            device = gradients[pieces[0].key].device
            bounds = [bound.to(device) for one in pieces for bound in one.read_shard(gradients[one.key]).aminmax()]
            magnitudes = torch.stack(bounds).view(-1, 2).abs().amax(1).float()
            piece_scales = (magnitudes / torch.finfo(_COPY_DTYPE).max).clamp(min=torch.finfo(torch.float32).tiny)
            for piece, scale in zip(pieces, piece_scales.unbind(), strict=True):
                scales[piece.key] = scale.maximum(scales[piece.key].to(device)) if piece.key in scales else scale
        for pieces in filter(None, groups):
            count, device = sum(piece.element_count for piece in pieces), gradients[pieces[0].key].device
            values = get_scratch("piece", count, torch.float32, device)
            for piece, part in split_values(pieces, values):
                part.copy_(piece.read_shard(gradients[piece.key])).div_(scales[piece.key].to(device))
            codes = get_scratch("file", count, _COPY_DTYPE, device if values.is_cuda else HOST).copy_(values)
            for piece, part in split_values(pieces, codes.view(torch.uint8)):  # A load precedes the copy's next use.
                piece.write_shard(self._gradients[piece.key], part, non_blocking=codes.is_cuda)
        self._scales[fragment_index] = scales

    def _read_values(
        self, selections: list[_Selection], gradients: Tensors
    ) -> list[tuple[str, torch.Tensor, torch.Tensor]]:
        """Return the key, the positions and the values of the selected elements that this rank's `gradients` have."""
        pieces = []
        for key, indexes, positions in selections:
            if key in gradients:
                is_held = (indexes := self._boxes[key].convert_indexes(indexes)) >= 0
                pieces.append((key, positions[is_held], gradients[key].reshape(-1)[indexes[is_held]].cpu()))
        return pieces
