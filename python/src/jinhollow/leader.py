"""Decides, in the training thread of rank 0, when a Lab publishes, waits and loads."""

import enum
import hashlib
import time

import torch
from torch import nn

from jinhollow.client import Client
from jinhollow.errors import ApiError, LabRemovedError, RunEndedError
from jinhollow.reporter import logger
from jinhollow.synchronizer import OpenRound, Synchronizer
from jinhollow.tensors import compute_checksums, find_unique_references, is_finite, supports_arithmetic
from jinhollow.weights import TRAINED, ModelBinding

# The leader waits in slices of this length, so that no collective operation of another rank times out.
_WAIT_SECONDS = 1.0


class Action(enum.IntEnum):
    """What all ranks do next. Training continues only after CONTINUE."""

    CONTINUE = 0
    WAIT = 1
    PUBLISH = 2
    LOAD = 3
    FAIL = 4


class _Weights(enum.Enum):
    """What the module holds."""

    CERTIFIED = enum.auto()
    """Exactly the base of the round."""
    TRAINED = enum.auto()
    """The base plus local steps."""
    INVALID = enum.auto()
    """Values from which no update may be computed. They are replaced as soon as possible."""


class Leader:
    """The part of a Lab that exists only on rank 0."""

    def __init__(
        self, model: nn.Module, client: Client, steps_per_round: int | None, overlap: bool, recipe: bytes | None
    ) -> None:
        network_model = client.get_network()["model"]
        if recipe is not None and (recipe_hash := hashlib.sha256(recipe).hexdigest()) != network_model["recipe_hash"]:
            raise ValueError(f"recipe has SHA-256 {recipe_hash}, expected the network's {network_model['recipe_hash']}")
        shapes = {tensor["name"]: tensor["shape"] for tensor in network_model["tensors"]}
        kinds = {tensor["name"]: tensor.get("kind", TRAINED) for tensor in network_model["tensors"]}
        self.binding = ModelBinding(model, shapes, kinds)
        if self.binding.constants:
            self._load_constants(client)
        self._local_buffers = {
            key: (reference, compute_checksums([reference.tensor]))
            for key, reference in find_unique_references(model).items()
            if reference.is_persistent_float_buffer and key not in self.binding.shared
        }
        self._steps_per_round = steps_per_round
        self._overlap = overlap
        self._round: OpenRound | None = None
        self._weights = _Weights.INVALID
        self._step_count = 0  # The steps that the next update contains.
        self._has_new_step = False
        self._step_time = self._snapshot_time = time.monotonic()
        self._step_seconds = self._max_step_seconds = 0.0
        self._final_error: Exception | None = None
        self.is_closing = False
        self.synchronizer = Synchronizer(client, self.binding)

    @property
    def round_number(self) -> int:
        return self._round.number if self._round else 0

    def count_step(self) -> None:
        self._step_count += 1
        self._has_new_step = True
        if self._weights == _Weights.CERTIFIED:
            self._weights = _Weights.TRAINED
        self._step_seconds = time.monotonic() - self._step_time
        self._max_step_seconds = max(self._step_seconds, 0.99 * self._max_step_seconds)

    def invalidate_weights(self, cause: str) -> None:
        if self._weights != _Weights.INVALID:
            logger.warning("round %d: %s; continuing from the certified weights", self.round_number, cause)
        self._weights, self._step_count = _Weights.INVALID, 0

    def choose_action(self) -> Action:
        """Return what to do next, after blocking for at most _WAIT_SECONDS."""
        if self._final_error and not self.is_closing:
            error, self._final_error = self._final_error, None
            raise error
        must_wait = self._must_wait()
        if self._weights == _Weights.INVALID and not must_wait:
            return self._start_load(_Weights.CERTIFIED)
        if self._has_new_step and self._is_update_due():
            return Action.PUBLISH
        if must_wait or self._has_new_step or self.is_closing:
            try:
                next_round = self.synchronizer.wait_for_round(self.round_number, _WAIT_SECONDS if must_wait else 0)
            except (RunEndedError, LabRemovedError) as error:
                return self._finish_run(error)
            if next_round:
                return self._enter_round(next_round)
        if must_wait:
            return Action.WAIT
        if self.is_closing and self._weights != _Weights.CERTIFIED:
            return self._start_load(_Weights.CERTIFIED)
        self._has_new_step, self._step_time = False, time.monotonic()
        return Action.CONTINUE

    def copy_to_snapshot(self, key: str, tensor: torch.Tensor) -> None:
        """The Visitor of Action.PUBLISH. Call publish_snapshot after the last tensor."""
        self.synchronizer.snapshot[key].copy_(tensor)

    def publish_snapshot(self) -> None:
        assert self._round
        logger.debug("round %d: publishing %d steps", self._round.number, self._step_count)
        self._step_count = 0
        self._snapshot_time = time.monotonic()
        self._round.snapshot_taken.set()
        self._warn_of_local_buffers()

    def load_tensor(self, key: str, tensor: torch.Tensor) -> None:
        """The Visitor of Action.LOAD."""
        assert self._round
        if self._weights != _Weights.TRAINED or not supports_arithmetic(tensor):
            tensor.copy_(self._round.base[key])
            return
        base, snapshot = self._round.base[key].to(tensor.device), self.synchronizer.snapshot[key].to(tensor.device)
        if self.binding.shared[key].is_buffer:
            # A buffer stays between two valid values, so that a running variance cannot become negative.
            tensor.copy_((tensor - snapshot + base).clamp(tensor.minimum(base), tensor.maximum(base)))
        else:
            tensor.sub_(snapshot).add_(base)
        if not is_finite(tensor):
            self.invalidate_weights(f"tensor {key!r} is not finite")

    def _is_update_due(self) -> bool:
        if not self._round or self._round.snapshot_taken.is_set() or self._round.was_published or self.is_closing:
            return False
        if self._steps_per_round and self._step_count >= self._steps_per_round:
            return True
        # The decaying maximum allows for a periodic slow step, such as one with an evaluation. It is capped, because
        # after one long pause the following rounds would otherwise publish at their first step.
        next_step_seconds = max(self._step_seconds, min(self._max_step_seconds, self._round.period_seconds / 8))
        return time.monotonic() + next_step_seconds >= self._round.publish_time

    def _must_wait(self) -> bool:
        if not self._round or self._round.was_published:
            return True
        if not self._round.snapshot_taken.is_set():
            return False
        if self.is_closing or not self._overlap or self._weights == _Weights.INVALID:
            return True
        # Steps on a stale model are bounded, so that a stalled network does not produce an oversized update.
        if self._steps_per_round and 2 * self._step_count >= self._steps_per_round - 1:
            return True
        return time.monotonic() - self._snapshot_time >= self._round.period_seconds

    def _enter_round(self, next_round: OpenRound) -> Action:
        previous, self._round = self._round, next_round
        # Steps that missed their round are dropped, since two rounds of steps would fail the norm audit. So are steps
        # that continue a refused update, which would carry a divergence into every later round.
        continues_update = previous and previous.snapshot_taken.is_set() and not previous.was_refused
        if continues_update and self._step_count and self._weights == _Weights.TRAINED and not self.is_closing:
            return self._start_load(_Weights.TRAINED)
        self._step_count = 0
        return self._start_load(_Weights.CERTIFIED)

    def _finish_run(self, error: Exception) -> Action:
        """Load the last certified model. The next choose_action raises `error`, unless the Lab is closing."""
        if not self._round:
            raise error
        if self.is_closing and self._weights == _Weights.CERTIFIED:
            return Action.CONTINUE
        self._final_error = error
        return self._start_load(_Weights.CERTIFIED)

    def _start_load(self, result: _Weights) -> Action:
        self._weights, self._has_new_step = result, False
        return Action.LOAD

    def _load_constants(self, client: Client) -> None:
        try:
            weights = client.get_weights(0, wait=60)
        except ApiError as error:
            if error.code not in ("not_found", "pruned"):
                raise
            logger.warning("the module keeps its own buffers, because the initial model is unavailable: %s", error)
            return
        for key, value in self.binding.convert_weights(weights, self.binding.constants).items():
            self.binding.constants[key].tensor.detach().copy_(value)

    def _warn_of_local_buffers(self) -> None:
        buffers, self._local_buffers = self._local_buffers, {}
        if keys := [key for key, (buffer, initial) in buffers.items() if compute_checksums([buffer.tensor]) != initial]:
            logger.warning(
                "training changes %d buffers, such as %r, that the genesis file does not mark as averaged, "
                "so exported models lack their values; see jinhollow.save_model",
                len(keys),
                keys[0],
            )
