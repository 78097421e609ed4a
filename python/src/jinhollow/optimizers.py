"""Observes the steps of optimizers, and keeps their state consistent with loaded weights."""

import inspect
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import torch
from torch import nn
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from jinhollow.errors import UnsupportedError
from jinhollow.reporter import logger
from jinhollow.scalers import OverflowCounter, register_scaler_hook
from jinhollow.tensors import get_local_shard, is_finite, supports_arithmetic

# An optimizer's steps are counted once it has taken this many without a step of a later one. The value exceeds the five
# critic steps of a GAN, between which a load could invalidate a retained autograd graph.
_IDLE_STEP_COUNT = 8
_COMPARED_ELEMENTS = 1024
_MAX_STATE_GROWTH = 10


class Optimizers:
    """The optimizers of one model, in the order of their steps."""

    def __init__(self, model: nn.Module, optimizers: Optimizer | Sequence[Optimizer]) -> None:
        self._optimizers = list(
            map(_unwrap_optimizer, optimizers if isinstance(optimizers, Sequence) else [optimizers])
        )
        self._step_order = list(self._optimizers)
        self._stepped: dict[Optimizer, None] = {}  # since the last learn_step_order, in the order of their last steps
        self._step_counts = [0] * len(self._optimizers)  # since the last step of a later optimizer
        self._state_norms: dict[tuple[int, str], float] = {}
        if set(map(id, self._list_parameters())).isdisjoint(map(id, model.parameters())):
            raise UnsupportedError(
                "the optimizer updates no parameter of the model: create it after fully_shard; "
                "an optimizer with its own master weights is not supported"
            )

    @property
    def are_builtin(self) -> bool:
        """Whether all are PyTorch's, which step from the parameters, although L-BFGS can return to earlier values."""
        return all(type(optimizer).__module__.startswith("torch.optim.") for optimizer in self._optimizers)

    @property
    def is_last_step_final(self) -> bool:
        """Whether the latest step, if any, was one of the last optimizer."""
        return not any(self._step_counts[:-1])

    def list_trained_parameters(self) -> list[torch.Tensor]:
        parameters = filter(torch.numel, self._list_parameters())
        return [tensor for tensor in parameters if tensor.requires_grad or tensor.grad is not None]

    def learn_step_order(self) -> bool:
        """Adopt the order of the steps since the last call if every optimizer has taken one, and report whether it has."""
        stepped, self._stepped = list(self._stepped), {}
        if len(stepped) < len(self._optimizers):
            return False
        self._step_order, self._step_counts = stepped, [0] * len(stepped)
        return True

    def register_hooks(
        self,
        before_step: Callable[[], None],
        after_step: Callable[[int | None], None],
        on_divergence: Callable[[], None] = lambda: None,
    ) -> list[RemovableHandle]:
        """Call `before_step` and `after_step` exactly once around each step of each optimizer.

        `after_step` gets None if a later optimizer's step completes the iteration, and otherwise the number of steps to
        count, which is 0 if GradScaler has skipped the step. `on_divergence` is called if it skips them at any scale.
        """
        counters = {optimizer: OverflowCounter() for optimizer in self._optimizers}
        skip_flags: dict[Optimizer, bool] = {}  # of the last step whose hooks have run

        def call_before_step(optimizer: Optimizer, *_: object) -> None:
            if _is_capturing():
                logger.warning("a CUDA graph is capturing optimizer.step(); replay it with lab.run_step(graph.replay)")
            elif not _is_nested_step(optimizer):
                before_step()

        def call_after_step(optimizer: Optimizer, *_: object) -> None:
            if not _is_capturing() and not _is_nested_step(optimizer):
                # GradScaler calls a fused optimizer also after an overflow, with this attribute.
                skip_flags[optimizer] = bool(getattr(optimizer, "found_inf", None))
                after_step(self._count_step(optimizer, is_skipped=skip_flags[optimizer]))

        def call_after_scaler(scaler: GradScaler, optimizer: Optimizer) -> None:
            if _is_capturing():
                return
            is_skipped = skip_flags.pop(optimizer, None)
            if counters[optimizer].record_step(scaler, is_skipped=is_skipped is not False):
                on_divergence()
            if is_skipped is None:
                before_step()
                after_step(self._count_step(optimizer, is_skipped=True))

        return [
            handle
            for optimizer in self._optimizers
            for handle in (
                optimizer.register_step_pre_hook(torch.compiler.disable(call_before_step)),
                optimizer.register_step_post_hook(torch.compiler.disable(call_after_step)),
                register_scaler_hook(optimizer, torch.compiler.disable(call_after_scaler)),
            )
        ]

    @contextmanager
    def translate_weight_copies(self) -> Iterator[None]:
        """Move the weights in the optimizers' state, such as master weights, as the block moves the parameters."""
        with torch.no_grad():
            pairs = [pair for optimizer in self._list_local_optimizers() for pair in _find_weight_copies(optimizer)]
            for parameter, copy in pairs:
                # Without finite values there is no offset to keep.
                copy.sub_(get_local_shard(parameter).to(copy.device).reshape(copy.shape)).nan_to_num_(0, 0, 0)
        try:
            yield
        finally:
            with torch.no_grad():
                for parameter, copy in pairs:
                    copy.add_(get_local_shard(parameter).to(copy.device).reshape(copy.shape))

    def measure_state_growth(self) -> bool:
        """Report whether a kind of state, such as second moments, has grown by over _MAX_STATE_GROWTH since last time."""
        norms: defaultdict[tuple[int, str], float] = defaultdict(float)
        for index, optimizer in enumerate(self._list_local_optimizers()):
            for state in optimizer.state.values():
                for key, value in state.items() if isinstance(state, dict) else []:
                    if (
                        torch.is_tensor(value)
                        and key != "step"
                        and supports_arithmetic(shard := get_local_shard(value))
                    ):
                        norms[index, key] += float(torch.linalg.vector_norm(shard.detach(), 1))
        previous, self._state_norms = self._state_norms, norms
        return any(norm > _MAX_STATE_GROWTH * previous.get(key, 0) for key, norm in norms.items())

    def reset_nonfinite_state(self) -> int:
        """Reset the state of each parameter for which it holds NaN or infinity, and return their number."""
        return self.reset_state(lambda tensors: all(map(is_finite, tensors)))

    def reset_state(self, is_kept: Callable[[list[torch.Tensor]], bool] = lambda _: False) -> int:
        """Reset the state of each parameter unless `is_kept` accepts its tensors, and return their number."""
        return reset_optimizer_state(self._list_local_optimizers(), is_kept)

    def _count_step(self, optimizer: Optimizer, *, is_skipped: bool) -> int | None:
        self._stepped[optimizer] = self._stepped.pop(optimizer, None)
        index = self._step_order.index(optimizer)
        self._step_counts[: index + 1] = [0] * index + [self._step_counts[index] + 1]
        step_count = 1
        if optimizer is not self._step_order[-1]:
            if self._step_counts[index] < _IDLE_STEP_COUNT:
                return None
            if self._step_counts[index] == _IDLE_STEP_COUNT:
                step_count = _IDLE_STEP_COUNT
        return 0 if is_skipped else step_count

    def _list_parameters(self) -> list[torch.Tensor]:
        groups = [group for optimizer in self._optimizers for group in optimizer.param_groups]
        return [parameter for group in groups for parameter in group["params"]]

    def _list_local_optimizers(self) -> list[Optimizer]:
        # ZeroRedundancyOptimizer keeps this rank's state in its attribute optim.
        return [getattr(optimizer, "optim", optimizer) for optimizer in self._optimizers]


def reset_optimizer_state(optimizers: Iterable[Optimizer], is_kept: Callable[[list[torch.Tensor]], bool]) -> int:
    """Like Optimizers.reset_state, for any `optimizers`."""
    reset_count = 0
    for optimizer in optimizers:
        # Adagrad's constructor creates the state, not its first step. A CUDA graph holds the state's addresses.
        keeps_tensors = isinstance(optimizer, torch.optim.Adagrad) or optimizer.defaults.get("capturable")
        for state in optimizer.state.values():
            tensors = list(filter(torch.is_tensor, state.values())) if isinstance(state, dict) else []
            if not tensors or is_kept(tensors):
                continue
            reset_count += 1
            if keeps_tensors:
                for tensor in tensors:
                    tensor.zero_()
            else:
                state.clear()
    return reset_count


def _find_weight_copies(optimizer: Optimizer) -> list[tuple[torch.Tensor, torch.Tensor]]:
    """Return each parameter with each of its state tensors that holds weights, and not moments or steps.

    A state key holds weights if, over all parameters, its values differ from them by less than half of their norm.
    """
    candidates = []
    distances: defaultdict[str, float] = defaultdict(float)
    norms: defaultdict[str, float] = defaultdict(float)
    for parameter, state in optimizer.state.items():
        if not torch.is_tensor(parameter) or not isinstance(state, dict):
            continue
        shard = get_local_shard(parameter)
        for key, value in state.items():
            copy = get_local_shard(value) if torch.is_tensor(value) and key != "step" else None
            if copy is None or copy.numel() != shard.numel() or not all(map(supports_arithmetic, (copy, shard))):
                continue
            weights, values = (tensor.flatten()[:_COMPARED_ELEMENTS].float() for tensor in (shard, copy))
            distances[key] += float((values.to(weights.device) - weights).square().nansum())
            norms[key] += float(weights.square().nansum())
            candidates.append((key, parameter, copy))
    return [
        (parameter, copy)
        for key, parameter, copy in candidates
        if distances[key] < norms[key] / 4 and copy.data_ptr() != get_local_shard(parameter).data_ptr()
    ]


def _unwrap_optimizer(optimizer: Any) -> Optimizer:
    """Remove wrappers such as Accelerate's, which have no hooks and skip steps during gradient accumulation."""
    if isinstance(optimizer, Optimizer) and "_optimizer_step_post_hooks" in vars(optimizer):
        return optimizer
    if hasattr(optimizer, "optimizer"):
        return _unwrap_optimizer(optimizer.optimizer)
    raise UnsupportedError(
        f"optimizer is a {type(optimizer).__name__}, expected a torch.optim.Optimizer with step hooks"
    )


def _is_capturing() -> bool:
    return torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing()


def _is_nested_step(optimizer: Optimizer) -> bool:
    """Report whether a subclass's step called this one. A depth counter would stay wrong after an exception."""
    step_code, step_count = type(optimizer).step.__code__, 0
    frame = inspect.currentframe()
    while frame:
        step_count += frame.f_code is step_code and frame.f_locals.get("self") is optimizer
        frame = frame.f_back
    return step_count > 1
