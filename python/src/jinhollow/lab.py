"""Connects a training loop to a node through a hook on the optimizer's step."""

import atexit
import enum
import math
import os
import sys
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from types import TracebackType
from typing import Self, TypeVar

import torch
from torch import nn
from torch.utils.hooks import RemovableHandle

from jinhollow.client import Client
from jinhollow.control import ControlGroup
from jinhollow.dataset import RoundDataset
from jinhollow.errors import FinalError
from jinhollow.exchange import Load, ModelOptions, WeightExchange
from jinhollow.leader import Leader
from jinhollow.masters import MasterLookup
from jinhollow.messages import Recipe, Round, RoundResult
from jinhollow.optimizers import Optimizers
from jinhollow.probe import Probe, Scorer
from jinhollow.publisher import Publisher
from jinhollow.recipe import check_commitment, check_recipe
from jinhollow.replicas import Replicas
from jinhollow.reporter import logger
from jinhollow.schedule import Action, Options, Schedule
from jinhollow.scheduler import RoundScheduler, unwrap_scheduler
from jinhollow.shard import Shard, take_selected_shard
from jinhollow.synchronizer import Synchronizer
from jinhollow.termination import Interruption, exit_process, watcher
from jinhollow.transfers import Transfers
from jinhollow.waiter import wait_until_current
from jinhollow.weightlock import Holder, WeightLock
from jinhollow.weightstate import Contents

# A rank whose evaluation has failed waits this long for the others, which may be inside a collective operation of it.
_EVALUATION_ERROR_SECONDS = 30.0
# After the publication that follows SIGTERM, it and close() wait only this long. A loop may see the signal a step later.
_TERMINATED_WAIT_SECONDS = 3.0
_LOSS_NAMES = ("loss", "eval_loss", "val_loss")
_Result = TypeVar("_Result")
Evaluation = torch.Tensor | float | Mapping[str, torch.Tensor | float] | None


class _State(enum.Enum):
    OPEN = enum.auto()
    TERMINATING = enum.auto()
    TERMINATED = enum.auto()
    """SIGTERM has closed the Lab. Its hooks remain, to count the steps of a loop that continues."""
    DETACHED = enum.auto()


class _Activity(enum.Enum):
    """What the training thread is inside of."""

    NONE = enum.auto()
    STEP = enum.auto()
    RUN_STEP = enum.auto()
    EVALUATION = enum.auto()


def _convert_evaluation(evaluation: Evaluation) -> dict[str, float]:
    metrics = {} if evaluation is None else evaluation if isinstance(evaluation, Mapping) else {"loss": evaluation}
    try:
        return {name: float(value) for name, value in metrics.items()}
    except (TypeError, ValueError, RuntimeError) as error:
        raise TypeError(f"evaluate returned {evaluation!r}, expected a number, numbers by name, or None") from error


@dataclass
class Timings:
    """The seconds for which one round blocked the training loop."""

    publish_seconds: float = 0
    """Copying the round's fragment to host memory."""
    wait_seconds: float = 0
    """Waiting for the next certified model, including the upload and the download."""
    load_seconds: float = 0
    """Copying the next model into the parameters, evaluating it, and checking the optimizer's state."""


class Lab:
    """Makes `optimizer.step()` train `model` as this lab's part of a federated run.

    The constructor blocks until the node is current and it has loaded the certified weights into `model`. From then
    on, a step publishes the update when it is due and loads the next certified model once it has arrived. The
    optimizer's state stays local.

    Args:
        model: Any module on any device, or this rank's pipeline stages. In a distributed job, construct a Lab on every
            rank; only rank 0 calls the node, and its exceptions are raised on every rank.
        optimizer: The optimizer whose steps are counted, or several in the order of their steps.
        local: The tensors and modules that are this lab's own, and are neither loaded nor published. A name may have
            wildcards.
        ties: By the name of each copy, the tensor that the module uses for it, if the genesis file lists both.
        master_weights: Returns the optimizer's copy of a parameter, or None. Loads and edits then also set that copy,
            and an update has its further digits.
        steps_per_round: Publish after this many steps, or at the deadline if that comes first. None trains until the
            deadline.
        overlap: Keep training while a round synchronizes, and rebase that progress onto the next model. False blocks
            until the next model arrives. None selects the mode with the lower measured loss (journal/overlap.md):
            overlap gains steps when training runs until the deadline, but with `steps_per_round` only makes them stale.
        evaluate: Called as evaluate(model, round) on every rank while `model` holds the certified weights of that
            round, in evaluation mode and without gradients. It returns their loss, or named metrics.
        log_metrics: Called as log_metrics(metrics, round) on rank 0 with the metrics and the outcome of each round.
        dataset: A RoundDataset, which then follows the rounds.
        scheduler: A RoundScheduler, or one per optimizer, which then follows the certified progress.
        probe: Score the other labs' updates with this lab's gradients, which defends the model against poison. It
            takes 1 byte of host memory per parameter. A lab loses nothing without it.
        close_timeout: The seconds for which close() waits for certified models, in all. An upload that makes progress
            does not count. docs/python.md has the limits that None selects.
        recipe: If given, the content of the recipe that this trainer implements. It must be the network's.
        on_recipe: Called on every rank with the Recipe of the first round and with each other one, after its load.
            Without it, or a dataset or scheduler that follows the recipe, a change raises RecipeChangedError.
        model_directory: The Hugging Face directory with the tokenizer, if `model` was not loaded from it.
        client: The node's API. The default is configured by environment variables; see Client.
        process_group: The ranks that form this lab. The default is the group of DistributedDataParallel, or all ranks.

    Raises:
        ModelMismatchError: The module differs from the network's model, or the optimizer trains other tensors than the
            network does. A step raises it too.
        UnsupportedError: The model or the optimizer cannot be synchronized. A step raises it too.
    """

    def __init__(
        self,
        model: nn.Module | Sequence[nn.Module],
        optimizer: torch.optim.Optimizer | Sequence[torch.optim.Optimizer],
        *,
        local: Collection[str] = (),
        ties: Mapping[str, str] | None = None,
        master_weights: MasterLookup | None = None,
        steps_per_round: int | None = None,
        overlap: bool | None = None,
        evaluate: Callable[[nn.Module, int], Evaluation] | None = None,
        log_metrics: Callable[[dict[str, float], int], object] | None = None,
        dataset: RoundDataset | None = None,
        scheduler: RoundScheduler | Sequence[RoundScheduler] = (),
        probe: bool = True,
        close_timeout: float | None = None,
        recipe: bytes | None = None,
        on_recipe: Callable[[Recipe], object] | None = None,
        model_directory: str | os.PathLike[str] | None = None,
        client: Client | None = None,
        process_group: "torch.distributed.ProcessGroup | None" = None,
    ) -> None:
        if steps_per_round is not None and steps_per_round < 1:
            raise ValueError(f"steps_per_round is {steps_per_round}, expected at least 1 or None")
        if close_timeout is not None and not close_timeout >= 0:
            raise ValueError(f"close_timeout is {close_timeout}, expected a non-negative number of seconds or None")
        self.round = 0
        """The round whose base model was loaded last."""
        self.published_round = 0
        """The last round for which a step took an update, or 0."""
        self.dropped_step_count = 0
        """The steps that no certified model will have, as of the last load. With fragments, the most of any one."""
        self.shard = Shard(0, 1)
        """This lab's index among the members that train in `round`, and their number."""
        self.recipe: Recipe | None = None
        """That of `round`, if the Lab follows the recipe."""
        self._on_recipe, self._model_directory = on_recipe, model_directory
        self._selected_shard, self._has_loaded_certified_weights = take_selected_shard(), False
        self._evaluate, self._log_metrics, self._dataset = evaluate, log_metrics, dataset
        self._schedulers = list(map(unwrap_scheduler, scheduler if isinstance(scheduler, Sequence) else [scheduler]))
        self._loaded_round = self._logged_result_count = 0
        self._replicas = replicas = Replicas(model, process_group)
        self._control, self._model = replicas.control, replicas.model
        self._optimizers = Optimizers(self._model, optimizer)
        self._timings: dict[int, Timings] = {}
        self._loss_sum: torch.Tensor | float = 0.0
        self._loss_count = 0
        self._token_count: torch.Tensor | int = 0
        self._hooks: list[RemovableHandle] = []
        self._leader: Leader | None = None
        self._transfers: Transfers | None = None
        self._load: Load | None = None  # until it is complete
        self._state, self._activity = _State.OPEN, _Activity.NONE
        self._has_dropped_last_steps, self._late_step_count, self._is_exiting = False, 0, False
        self._lock, self._is_mid_iteration = WeightLock(self._control), False
        self._publisher: Publisher | None = None
        watcher.add_owner(self._is_publishing)
        try:
            waiter = wait_until_current(self._control, client)
            recipe_hash = self._control.call_on_leader(
                lambda: check_recipe(waiter, self._model, recipe, model_directory) if waiter else ""
            )
            followers = [dataset, *self._schedulers]
            follows_recipe = bool(on_recipe) or any(getattr(one, "follows_recipe", False) for one in followers)
            if follows_recipe and recipe is not None:
                raise ValueError("recipe permits only one recipe, but on_recipe, dataset or scheduler follows each")
            model_options = ModelOptions(local, ties or {}, master_weights)
            self._exchange = WeightExchange(self._optimizers, replicas, waiter, self._invalidate_weights, model_options)
            self._transfers, fragments, scorer = self._exchange.transfers, self._exchange.fragments, None
            self._exchange.load_frozen_tensors(waiter)
            if dataset is not None:
                if not replicas.is_complete:
                    dataset.check_sharded_ranks(self._control.rank_count, is_model_parallel=replicas.is_model_parallel)
                dataset.set_default_rank(self._control.rank, self._control.rank_count)
            if waiter:
                options = Options(
                    steps_per_round, steps_per_round is None if overlap is None else overlap, close_timeout
                )
                scorer = Scorer(waiter.client, fragments)
                synchronizer = Synchronizer(
                    waiter,
                    self._transfers,
                    scorer,
                    None if follows_recipe else recipe_hash,
                    counts_steps=bool(self._schedulers),
                )
                self._leader = Leader(Schedule(options, len(fragments)), synchronizer)
            trained = self._exchange.tensors.list_trained_parameters()
            self._probe = Probe(trained, fragments, replicas, scorer) if probe else None
            with self._lock.hold():
                self._publisher = Publisher(self._control, self._lock, self._exchange, self._leader, self._take_report)
                self._synchronize()
            if self._state == _State.TERMINATED:
                exit_process()
        except BaseException:
            self._exit_after_error()
            raise
        atexit.register(self._close_at_exit)
        self._hooks += self._exchange.register_hooks()
        on_divergence = partial(self._invalidate_weights, "GradScaler finds an overflow at every scale")
        self._hooks += self._optimizers.register_hooks(
            self._begin_step,
            self._end_step,
            on_divergence,
            on_gradients=self._record_gradients,
            before_closure=self._begin_closure,
            observes_forward=not replicas.is_pipeline,
        )

    @property
    def has_certified_weights(self) -> bool:
        """Whether the model holds the certified weights of round `round - 1`, without local steps or other changes."""
        return self._has_loaded_certified_weights and self._exchange.has_loaded_weights

    @property
    def results(self) -> list[RoundResult]:
        """The decision on this lab's update in each finished round. Empty except on rank 0."""
        return list(self._leader.synchronizer.view.results) if self._leader else []

    @property
    def timings(self) -> dict[int, Timings]:
        """The time that each round blocked this rank's training loop, by round."""
        return dict(self._timings)

    def record_loss(self, loss: torch.Tensor | float, token_count: torch.Tensor | int = 0) -> None:
        """Add to the mean over all ranks that the next update reports, and call record_tokens. It awaits no GPU."""
        loss = loss.detach().float().mean() if isinstance(loss, torch.Tensor) else float(loss)
        self.record_tokens(token_count)
        self._loss_sum = self._loss_sum + loss
        self._loss_count += 1

    def record_tokens(self, token_count: torch.Tensor | int) -> None:
        """Add to the sum over all ranks that the next update reports. Of ranks that share a batch, only one calls it."""
        # A narrower type, as that of a mask's sum in bfloat16, would round or overflow.
        count = token_count.sum(dtype=torch.int64) if isinstance(token_count, torch.Tensor) else int(token_count)
        self._token_count = self._token_count + count

    def report_validation_loss(self, loss: torch.Tensor | float) -> None:
        """Show `loss` as the held-out loss of the last certified model. It must not be that of local weights."""
        if self._leader:
            self._leader.synchronizer.reporter.report_loss(self.round - 1, validation_loss=float(loss))

    @contextmanager
    def edit_weights(self) -> Iterator[None]:
        """Return a block without gradients in which the loop may change the trained weights, as to clamp or prune them.

        The change is part of the next update. Anywhere else outside a step, it raises ModelMismatchError.
        """
        with self._lock.hold_for_edit(), self._exchange.edit_weights():
            yield

    def run_step(self, step: Callable[[], object]) -> None:
        """Call `step` and count it as one optimizer step. It is for a step that runs no hooks, as in a CUDA graph."""
        self._begin_step()
        self._activity, hooked_step_count = _Activity.RUN_STEP, self._optimizers.hooked_step_count
        try:
            step()
        finally:
            self._activity = _Activity.STEP
        if self._optimizers.hooked_step_count == hooked_step_count:
            self._exchange.detect_graph()
        self._end_step(1)

    def close(self) -> bool:
        """Publish the last steps, wait for their round, and leave the newest certified weights in the model.

        Returns False if it has dropped steps, or unless has_certified_weights. If no certified model has any work of
        this Lab's lifetime, the model keeps its own weights. A call from within `evaluate` does nothing.
        """
        if self._activity != _Activity.EVALUATION:
            try:
                if self._state == _State.OPEN and self._acquire_for_close():
                    self._exchange.check_weights()
                    self._call_leader(Leader.begin_close)
                    self._synchronize()
            except BaseException:
                self._exit_after_error()
                raise
            self.abort()
        return self.has_certified_weights and not self._has_dropped_last_steps

    def abort(self) -> None:
        """Detach from the model, the optimizer and the node, and leave the weights as they are.

        It publishes nothing, unless SIGTERM has arrived.
        """
        with ExitStack() as stack:  # A signal's handler may raise in each call.
            stack.callback(self._detach)
            if self._publisher:
                stack.callback(self._publisher.stop)
            self._lock.abandon()

    def _detach(self) -> None:
        if self._publisher:
            self._publisher.stop()  # A handler's exception may have preceded the wait of the first call.
        if self._is_exiting:  # Otherwise the signal gets its default action.
            watcher.acknowledge_signal()
        self._warn_of_unpublished_steps()
        self._state = _State.DETACHED
        atexit.unregister(self._close_at_exit)
        while self._hooks:
            self._hooks.pop().remove()
        if self._leader:
            self._leader.synchronizer.stop()
        if self._transfers:
            self._transfers.stop()
        watcher.remove_owner(self._is_publishing)

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if error is None:
            self.close()
            return
        try:
            if not isinstance(error, Exception | KeyboardInterrupt) and self._state == _State.OPEN:
                watcher.assume_hidden_signal()
        finally:
            self._exit_after_error()

    def _close_at_exit(self) -> None:
        if not hasattr(sys, "last_value") and self._state == _State.OPEN:  # No exception has ended the program.
            watcher.assume_hidden_signal()
        if self._is_signalled():  # Otherwise a later atexit handler may call close().
            self._exit_after_error()
        self._warn_of_unpublished_steps()

    def _warn_of_unpublished_steps(self) -> None:
        if self._leader and self._state != _State.DETACHED and self._late_step_count:
            logger.warning("round %d: dropping %d steps that followed SIGTERM", self.round, self._late_step_count)
        if self._leader and self._state != _State.DETACHED and (step_count := self._leader.schedule.weights.step_count):
            logger.warning(
                "round %d: %d steps are not published, and only close() publishes them", self.round, step_count
            )

    def _exit_after_error(self) -> None:
        self._is_exiting = True
        self.abort()

    def _is_signalled(self) -> bool:
        return self._publisher.is_signalled if self._publisher else watcher.poll_signal()

    def _is_publishing(self) -> bool:
        return bool(self._publisher and self._publisher.is_running and not self._publisher.awaits_restore)

    def _acquire_for_close(self) -> bool:
        """Report whether all ranks have called close(). After SIGTERM, it needs no other rank."""
        try:
            if not self._lock.acquire_for_close(self._start_timeout(math.inf)):
                return False
        except RuntimeError:  # A rank has exited.
            if not self._is_signalled():
                raise
            return False
        return self._control.is_connected or self._control.rank_count == 1 or not self._is_signalled()

    def _start_timeout(self, seconds: float) -> Callable[[], bool]:
        """Return whether a wait for the other ranks has expired. It ends sooner once SIGTERM has been acted on."""
        start_time = time.monotonic()

        def is_expired() -> bool:
            end_time = self._publisher.end_time if self._publisher and self._is_signalled() else math.inf
            return time.monotonic() >= min(start_time + seconds, max(start_time, end_time) + _TERMINATED_WAIT_SECONDS)

        return is_expired

    def _begin_step(self) -> None:
        if self._activity != _Activity.RUN_STEP and self._state == _State.OPEN:
            self._replicas.check_even_inputs()
            self._lock.acquire(Holder.OPTIMIZER)
            self._exchange.begin_step()
            self._activity = _Activity.STEP

    def _begin_closure(self) -> None:
        if self._activity == _Activity.STEP:  # Lightning's has the forward and the backward pass.
            self._release_after_step()

    def _release_after_step(self) -> None:
        if self._is_mid_iteration:  # A snapshot would have the steps of only some optimizers.
            self._lock.hold_until_next_step()
        else:
            self._lock.release()

    def _record_gradients(self) -> None:
        if self._activity == _Activity.STEP and self._state == _State.OPEN:
            self._lock.acquire(Holder.OPTIMIZER)
            if self._probe:
                self._probe.record_step()

    def _end_step(self, step_count: int | None) -> None:
        if self._activity == _Activity.RUN_STEP:
            return
        self._has_loaded_certified_weights = self._is_mid_iteration = False
        try:
            if self._state == _State.OPEN:
                self._exchange.end_step(step_count)
                self._lock.acquire(Holder.CLIENT)
                self._call_leader(Leader.record_step, step_count)
            elif self._state == _State.TERMINATED and step_count:
                self._drop_late_steps(step_count)
            self._activity = _Activity.NONE
            if step_count is not None:
                self._end_iteration()
            self._is_mid_iteration = step_count is None and self._state == _State.OPEN
        finally:
            self._release_after_step()

    def _drop_late_steps(self, step_count: int) -> None:
        if self._leader and not self._late_step_count:
            logger.warning("round %d: SIGTERM has closed the Lab, so no further step is published", self.round)
        self._late_step_count += step_count
        self.dropped_step_count += step_count
        self._has_dropped_last_steps = True
        if watcher.is_chained_exit_due:
            exit_process()

    def _end_iteration(self) -> None:
        self._synchronize()

    def _synchronize(self) -> None:
        """The caller holds the lock."""
        if self._state == _State.OPEN:
            self._run_actions()
            if self._state != _State.OPEN and watcher.has_default_action:
                watcher.remove_owner(self._is_publishing)
                exit_process()

    def _run_actions(self) -> None:
        action = Action.WAIT
        while action != Action.CONTINUE:
            timings = self._timings.setdefault(self.round, Timings())
            start_time = time.monotonic()
            action = self._receive_action()
            action_time = time.monotonic()
            timings.wait_seconds += action_time - start_time
            if action == Action.PUBLISH:
                self._publish_update()
                timings.publish_seconds += time.monotonic() - action_time
            elif action == Action.LOAD:
                self._load_model()
                timings.load_seconds += time.monotonic() - action_time
            elif action == Action.BACK_UP:
                is_saved = self._exchange.back_up_snapshot(self.round)
                self._call_leader(Leader.record_backup, is_saved)
                timings.load_seconds += time.monotonic() - action_time
        if self._state == _State.TERMINATING:
            self._state = _State.TERMINATED
            if self._leader:
                self._leader.synchronizer.stop(timeout=1)

    def _receive_action(self) -> Action:
        if self._raise_deferred_error() and self._state == _State.OPEN:
            assert self._publisher
            self._lock.release()
            self._publisher.run_to_end()
            if self._state != _State.OPEN:  # A handler has called close().
                return Action.CONTINUE
            self._lock.acquire(Holder.CLIENT)
            watcher.acknowledge_signal()
            self._state = _State.TERMINATING
            self._exchange.check_weights()
            self._call_leader(Leader.begin_termination)
        action = self._call_leader(Leader.choose_action)
        message = [Action.FAIL, 0, 0, 0]
        if (leader := self._leader) and action is not None:
            open_round, submission = leader.schedule.view.round, leader.schedule.submission
            message = [action, open_round.number if open_round else 0, submission.round_number if submission else 0]
            message.append(leader.schedule.weights.contents == Contents.CERTIFIED)
        action_value, *state = self._control.broadcast_integers(message)
        if action_value == Action.FAIL:
            self._raise_deferred_error()
            raise ConnectionError("an earlier exception has left this rank out of step with rank 0")
        self.round, self.published_round, self._has_loaded_certified_weights = state[0], state[1], bool(state[2])
        return Action(action_value)

    def _raise_deferred_error(self) -> bool:
        """Return whether any rank has received SIGTERM."""
        try:
            return self._control.raise_deferred_error(self._is_signalled())
        except Exception as error:
            # These follow a complete load.
            self._has_loaded_certified_weights &= isinstance(error, FinalError)
            raise

    def _call_leader(self, method: Callable[..., _Result], *arguments: object) -> _Result | None:
        return self._control.call_deferred(method, self._leader, *arguments) if self._leader else None

    def _invalidate_weights(self, cause: str) -> None:
        if self._leader:
            self._leader.schedule.weights.invalidate_weights(f"round {self.round}: {cause}")

    def _publish_update(self) -> None:
        self._control.call_deferred(self._check_selected_shard)
        has_changed = self._exchange.take_snapshot(self.round)
        self._call_leader(Leader.submit_snapshot, has_changed, self._take_report(self._control))

    def _take_report(self, control: ControlGroup) -> dict[str, float]:
        """Return the metadata of an update, and start that of the next one."""
        sums = control.compute_sums([float(self._loss_sum), self._loss_count, float(self._token_count)])
        self._clear_report()
        loss = sums[0] / sums[1] if sums[1] else math.nan
        return ({"training_loss": loss} if math.isfinite(loss) else {}) | {"tokens": sums[2]}

    def _clear_report(self) -> None:
        self._loss_sum, self._loss_count, self._token_count = 0.0, 0, 0

    def _check_selected_shard(self) -> None:
        self._selected_shard = selected = take_selected_shard() or self._selected_shard
        if selected and selected != self.shard and self._state == _State.OPEN:
            raise ValueError(
                f"select_items chose shard {selected.lab_index} of {selected.lab_count}, but the roster has changed and "
                f"this lab has shard {self.shard.lab_index} of {self.shard.lab_count}, so another lab may train the "
                "same items; use RoundDataset, or call lab.shard.select_items again whenever lab.shard changes"
            )

    def _load_model(self) -> None:
        self._load = load = self._control.broadcast_object(self._leader.describe_load() if self._leader else self._load)
        assert load
        self.dropped_step_count, self._has_dropped_last_steps = load.dropped_step_count, load.has_dropped_last_steps
        if load.is_replacement and self._loaded_round:
            self._clear_report()
        is_new_round, error = self.round > self._loaded_round, None
        with self._exchange.load_weights(load, is_new_round=is_new_round):
            if is_new_round:
                self._follow_round(load.round)
            if is_new_round and self._evaluate and self._state == _State.OPEN:
                error = self._evaluate_model(self._evaluate, load)
        self._call_leader(Leader.end_load)  # After a deferred error, the load counts as interrupted.
        self._load = None
        self._log_results()
        # A single rank can abandon its evaluation and return from the step. Several are now out of step.
        if error and not (isinstance(error, Interruption) and self._control.rank_count == 1):
            raise error

    def _follow_round(self, open_round: Round) -> None:
        shard = open_round.roster.compute_shard()
        if open_round.recipe != self.recipe:
            self._control.call_deferred(self._follow_recipe, open_round.recipe)
            self._exchange.check_weights()
        for scheduler in self._schedulers:
            self._control.call_deferred(scheduler.set_progress, open_round.model_step_count, open_round.recipe)
        if self._dataset is not None:
            self._control.call_deferred(self._dataset.set_round, self.round, open_round.roster, open_round.recipe)
        elif self._loaded_round and shard != self.shard and self._leader:
            message = (
                "round %d: lab.shard is now %s; data from an earlier shard is another lab's too, so use RoundDataset"
            )
            logger.warning(message, self.round, shard)
        self._control.raise_deferred_error()  # A loop that ignores the exception gets it again.
        if self._probe:
            self._probe.open_round(self.round)
        self._loaded_round, self.shard, self.recipe = self.round, shard, open_round.recipe

    def _follow_recipe(self, recipe: Recipe) -> None:
        if self._on_recipe:
            self._on_recipe(recipe)
        if self.recipe and self._leader:
            logger.info("round %d: training continues with the recipe of round %d", self.round, recipe.first_round)
            check_commitment(recipe.content, self._model, self._model_directory)

    def _evaluate_model(self, evaluate: Callable[[nn.Module, int], Evaluation], load: Load) -> BaseException | None:
        """Return the exception that this rank raises once the load is complete."""
        if load.skips_evaluation:
            if self._leader:
                message = "round %d: skipping evaluate until this lab has published, because it outlasts a round"
                logger.warning(message, self.round)
            return None
        metrics, error = {}, None
        with self._exchange.hold_certified_weights(load):
            try:
                with self._share_evaluation_error():
                    self._lock.release()
                    metrics = _convert_evaluation(evaluate(self._model, self.round - 1))
            except BaseException as raised:  # noqa: BLE001 - The caller raises it.
                error = raised
                self._control.is_connected &= isinstance(raised, Exception)
            while True:  # The weights cannot return without the lock.
                try:
                    self._lock.acquire(Holder.CLIENT)
                    break
                except BaseException as raised:  # noqa: BLE001 - The caller raises it.
                    error, self._control.is_connected = error or raised, False
        if metrics and self._leader and not self._control.has_deferred_error:
            if name := next(filter(metrics.__contains__, _LOSS_NAMES), None):
                self.report_validation_loss(metrics[name])
            self._send_metrics({f"certified/{name}": value for name, value in metrics.items()}, self.round - 1)
        return error

    @contextmanager
    def _share_evaluation_error(self) -> Iterator[None]:
        """Raise an exception of any rank's block on all, before any starts a collective operation of the training."""
        self._activity, watcher.is_interruptible = _Activity.EVALUATION, self._control.rank_count == 1
        try:
            yield
        except BaseException as error:
            self._control.is_connected &= isinstance(error, Exception)
            if self._control.is_connected:
                logger.error("round %d: evaluate has failed on rank %d: %r", self.round, self._control.rank, error)
            is_expired = self._start_timeout(_EVALUATION_ERROR_SECONDS)
            try:
                failed_rank = self._control.find_maxima([self._control.rank], is_expired)[0]
            except RuntimeError:  # The job's own timeout is shorter, and must not hide `error`.
                self._control.is_connected, failed_rank = False, 0
            self._replicas.reset_iteration()
            if isinstance(error, Exception):
                self._control.raise_on_all_ranks(error, failed_rank)
            raise
        else:
            self._control.raise_if_any_rank_failed(None)
        finally:
            self._activity, watcher.is_interruptible = _Activity.NONE, False

    def _log_results(self) -> None:
        results = self._leader.schedule.view.results if self._leader else ()
        for result in results[self._logged_result_count :]:
            outcome = {"number": result.round, "accepted": result.accepted, "model_moved": result.model_moved}
            self._send_metrics({f"round/{name}": float(value) for name, value in outcome.items()}, result.round)
        self._logged_result_count = len(results)

    def _send_metrics(self, metrics: dict[str, float], round_number: int) -> None:
        if self._log_metrics:
            self._control.call_deferred(self._log_metrics, metrics, round_number)
