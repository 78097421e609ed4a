"""Observes the steps of optimizers, and resets their state after a divergence."""

import functools
import inspect
import types
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import torch
from torch import nn
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from jinhollow.errors import UnsupportedError
from jinhollow.masters import is_builtin
from jinhollow.reporter import logger
from jinhollow.scalers import OverflowCounter, register_scaler_hook
from jinhollow.tensors import HostCopy, are_finite, get_local_shard, get_shape
from jinhollow.termination import watcher

# An optimizer's steps are counted once it has taken this many without a step of a later one. The value exceeds the five
# critic steps of a GAN, between which a load could invalidate a retained autograd graph.
_IDLE_STEP_COUNT = 8
# A loop may be skipping its steps once it has made this many forward passes more than twice its most for one step.
_IDLE_FORWARD_COUNT = 8
_Call = tuple[tuple[Any, ...], dict[str, Any]]


class Optimizers:
    """The optimizers of one model, in the order of their steps.

    Each is a root, which may wrap or contain others. A step lasts until the outermost call of one of them returns, or
    until the end of the backward pass in which they are called.
    """

    def __init__(self, model: nn.Module, optimizers: Any) -> None:
        self._model = model
        self._step_order: list[Any] = list(optimizers) if isinstance(optimizers, Sequence) else [optimizers]
        self._roots = {member: root for root in self._step_order for member in _list_members(root, set())}
        self.members = list(self._roots)
        """The roots, and the optimizers within them."""
        self._leaves = [member for member in self.members if _has_hooks(member) and not _list_children(member)]
        if unhooked := [root for root in self._step_order if not any(map(_has_hooks, _list_members(root, set())))]:
            name = type(unhooked[0]).__name__
            raise UnsupportedError(f"optimizer is a {name}, expected a torch.optim.Optimizer or a wrapper of one")
        self.is_in_graph = False
        """Whether a CUDA graph may hold the addresses of the state."""
        self.hooked_step_count = 0
        """The steps of any root whose hooks have run."""
        self.is_stalled: Callable[[], bool] = lambda: True
        """Confirms that a loop far beyond its usual forward passes skips its steps, and is not building one graph."""
        self._stepped: dict[Any, None] = {}  # since the last learn_step_order, in the order of their last steps
        self._step_counts = [0] * len(self._step_order)  # since the last step of a later optimizer

    @property
    def is_last_step_final(self) -> bool:
        """Whether the latest step, if any, was one of the last optimizer."""
        return not any(self._step_counts[:-1])

    def list_tensors(self) -> list[torch.Tensor]:
        """Return the parameters or master weights that the innermost optimizers step."""
        tensors = (tensor for leaf in self._leaves for group in leaf.param_groups for tensor in group["params"])
        return [tensor for tensor in tensors if get_shape(tensor).numel()]

    def learn_step_order(self) -> bool:
        """Adopt the order of the steps since the last call if every optimizer has taken one, and report whether it has."""
        stepped, self._stepped = list(self._stepped), {}
        if len(stepped) < len(self._step_order):
            return False
        self._step_order, self._step_counts = stepped, [0] * len(stepped)
        return True

    def register_hooks(
        self,
        before_step: Callable[[], None],
        after_step: Callable[[int | None], None],
        on_divergence: Callable[[], None] = lambda: None,
        *,
        on_gradients: Callable[[], None] = lambda: None,
        before_closure: Callable[[], None] = lambda: None,
        observes_forward: bool = True,
    ) -> list[RemovableHandle]:
        """Call `before_step` and `after_step` exactly once around each step of each root.

        `after_step` gets None if a later optimizer's step completes the iteration, and otherwise the number of steps to
        count, which is 0 if GradScaler or the loop has skipped the step. The latter needs `observes_forward`.
        `on_divergence` is called if GradScaler skips the steps at any scale. `on_gradients` is called before an
        optimizer uses its gradients: after `before_step`, or after each call of the step's closure. `before_closure` is
        called before a closure that is known to precede all changes of the weights.
        """
        observer = _StepObserver(self, before_step, after_step, on_divergence, on_gradients, before_closure)
        handles = [handle for member in self.members for handle in observer.register_hooks(member)]
        if observes_forward:  # A ScriptModule runs this hook, but overrides the method with one that raises.
            hook = _ForwardHook(self._model, observer.record_forward)
            handles.append(nn.Module.register_forward_pre_hook(self._model, hook, prepend=True))
        return handles

    def register_mode_hooks(self, before: Callable[[], None], after: Callable[[], None]) -> list[RemovableHandle]:
        """Call the functions around `train` and `eval`, in which a schedule-free optimizer changes the weights."""
        methods = [(member, name) for member in filter(_has_hooks, self.members) for name in ("train", "eval")]
        return [_wrap_method(*method, before, after) for method in methods if hasattr(*method)]

    def count_state_entries(self) -> int:
        """Return the number of values that the optimizers keep for all parameters."""
        states = (state for member in self._list_state_owners() for state in member.state.values())
        return sum(len(state) for state in states if isinstance(state, dict))

    def _list_state_owners(self) -> list[Optimizer]:
        return [member for member in self.members if isinstance(vars(member).get("state"), dict)]

    def reset_nonfinite_state(self) -> int:
        """Reset the state of each parameter for which a plain tensor holds NaN or infinity, and return their number."""
        states = (state for owner in self._list_state_owners() for state in owner.state.values())
        values = (value for state in states if isinstance(state, dict) for value in state.values())
        return 0 if are_finite(filter(torch.is_tensor, values)) else self.reset_state(are_finite)

    def reset_state(self, is_kept: Callable[[list[torch.Tensor]], bool] = lambda _: False) -> int:
        """Reset the state of each parameter unless `is_kept` accepts its tensors, and return their number."""
        return reset_optimizer_state(self._list_state_owners(), is_kept, is_in_graph=self.is_in_graph)

    def count_step(self, members: Iterable[Any], *, is_skipped: bool) -> int | None:
        """Record a step of `members`, and return the argument of `after_step`."""
        self.hooked_step_count += 1
        roots = {self._roots[member] for member in members}
        self._stepped = {root: None for root in self._stepped if root not in roots}
        self._stepped |= {root: None for root in self._step_order if root in roots}
        index = self._step_order.index(next(reversed(self._stepped)))
        self._step_counts[: index + 1] = [0] * index + [self._step_counts[index] + 1]
        step_count = 1
        if index < len(self._step_order) - 1:
            if self._step_counts[index] < _IDLE_STEP_COUNT:
                return None
            if self._step_counts[index] == _IDLE_STEP_COUNT:
                step_count = _IDLE_STEP_COUNT
        return 0 if is_skipped else step_count


class _StepObserver:
    """The hooks of Optimizers.register_hooks."""

    def __init__(
        self,
        optimizers: Optimizers,
        before_step: Callable[[], None],
        after_step: Callable[[int | None], None],
        on_divergence: Callable[[], None],
        on_gradients: Callable[[], None],
        before_closure: Callable[[], None],
    ) -> None:
        self._optimizers, self._before_step, self._after_step = optimizers, before_step, after_step
        self._on_divergence, self._on_gradients, self._before_closure = on_divergence, on_gradients, before_closure
        self._member_ids = set(map(id, optimizers.members))
        hooked = filter(_has_hooks, optimizers.members)
        self._step_codes = {type(member).step.__code__ for member in hooked} | {_call_wrapped_method.__code__}
        self._counters = {member: OverflowCounter() for member in optimizers.members}
        self._open_members: dict[Any, bool] | None = None  # Those of the present step, with whether they skipped it.
        self._skip_flags: dict[Any, bool] = {}  # of the last step whose hooks have run
        self._overflows: dict[Any, HostCopy] = {}  # of the last step on a GPU
        self._steps_in_backward = False
        self._forward_count = 0  # since the last step
        self._forward_limit, self._has_stepped = _IDLE_FORWARD_COUNT, False

    def register_hooks(self, member: Any) -> list[RemovableHandle]:
        if not _has_hooks(member):
            # A wrapper may change the weights after an inner optimizer's step.
            return [_wrap_method(member, "step", self._discard_failed_step, self._end_outer_step)]
        return [
            member.register_step_pre_hook(torch.compiler.disable(self._begin_call)),
            member.register_step_post_hook(torch.compiler.disable(self._end_call)),
            register_scaler_hook(member, torch.compiler.disable(self._end_scaler_call)),
        ]

    def record_forward(self) -> None:
        """Treat a forward pass as a skipped step if the loop has stopped stepping, as it may for a non-finite loss."""
        watcher.install_hooks()
        if self._open_members is None and not _is_capturing() and not _is_in_backward():
            self._forward_count += 1
            if self._forward_count > self._forward_limit and self._optimizers.is_stalled():
                if not self._has_stepped:  # The passes of the first step will set the limit.
                    self._forward_count = 0
                self._before_step()
                self._after_step(0)

    def _begin_call(self, member: Any, arguments: tuple[Any, ...], options: dict[str, Any]) -> _Call | None:
        if _is_capturing():
            self._optimizers.is_in_graph = True
            logger.warning("a CUDA graph is capturing optimizer.step(); replay it with lab.run_step(graph.replay)")
            return None
        self._discard_failed_step()
        # The optimizer around those that step in the backward pass is a placeholder.
        if self._open_members is None and not (self._steps_in_backward and _list_children(member)):
            self._before_step()
            self._open_members = {}
            return self._observe_gradients(arguments, options)
        return None

    def _observe_gradients(self, arguments: tuple[Any, ...], options: dict[str, Any]) -> _Call | None:
        """Return the arguments of a step with a closure, which computes the gradients within the step."""
        closure = options.get("closure", arguments[1] if len(arguments) > 1 else None)
        if not callable(closure):
            self._on_gradients()
            return None
        is_first = is_builtin(arguments[0]) and not isinstance(arguments[0], torch.optim.LBFGS)

        @functools.wraps(closure)  # An optimizer may read the closure's attributes.
        def call_closure(*closure_arguments: object, **closure_options: object) -> Any:
            if is_first:
                torch.compiler.disable(self._before_closure)()
            loss = closure(*closure_arguments, **closure_options)
            torch.compiler.disable(self._on_gradients)()
            return loss

        if "closure" in options:
            return arguments, options | {"closure": call_closure}
        return (arguments[0], call_closure, *arguments[2:]), options

    def _discard_failed_step(self) -> None:
        if not _is_in_backward() and self._count_open_calls() <= 1:
            self._open_members = None

    def _end_call(self, member: Any, *_: object) -> None:
        if self._open_members is None or _is_capturing():
            return
        self._open_members[member] = self._skip_flags[member] = self._has_overflow(member)
        if _is_in_backward():
            self._steps_in_backward = True
            self._queue_end()
        else:
            self._end_outer_step()

    def _has_overflow(self, member: Any) -> bool:
        """Report whether GradScaler has made a fused optimizer skip its step, or on a GPU the step before it."""
        if (overflow := getattr(member, "found_inf", None)) is None:
            return False
        if not overflow.is_cuda:
            return bool(overflow)
        previous, self._overflows[member] = self._overflows.get(member), HostCopy(overflow.sum())
        return bool(previous and previous.read_values())

    def _end_scaler_call(self, scaler: GradScaler, member: Any) -> None:
        if _is_capturing():
            return
        is_skipped = self._skip_flags.pop(member, None)
        if self._counters[member].record_step(scaler, is_skipped=is_skipped is not False):
            self._on_divergence()
        if is_skipped is None and not (self._steps_in_backward and _list_children(member)):
            if self._open_members is None:
                self._before_step()
            self._open_members = (self._open_members or {}) | {member: True}
            if not self._count_open_calls():
                self._end_step()

    def _end_outer_step(self) -> None:
        if not _is_in_backward() and self._count_open_calls() <= 1:
            self._end_step()

    def _queue_end(self, *_: object) -> None:
        torch.autograd.Variable._execution_engine.queue_callback(self._end_backward)

    def _end_backward(self) -> None:
        if node := torch._C._current_autograd_node():  # A reentrant checkpoint has run this backward pass.
            node.register_hook(self._queue_end)
        else:
            self._end_step()

    def _end_step(self) -> None:
        members, self._open_members = self._open_members, None
        if members:
            count = min(self._forward_count, self._forward_limit) if self._has_stepped else self._forward_count
            self._forward_limit = max(self._forward_limit, 2 * count + _IDLE_FORWARD_COUNT)
            self._forward_count, self._has_stepped = 0, True
            self._after_step(self._optimizers.count_step(members, is_skipped=any(members.values())))

    def _count_open_calls(self) -> int:
        """Return the number of members' steps on the stack. A counter would stay wrong after an exception."""
        call_count, frame = 0, inspect.currentframe()
        while frame:
            call_count += frame.f_code in self._step_codes and id(frame.f_locals.get("self")) in self._member_ids
            frame = frame.f_back
        return call_count


class _ForwardHook:
    """Calls a function before each training pass of `model`. A copied or pickled model gets an inactive hook."""

    def __init__(self, model: nn.Module | None = None, function: Callable[[], None] = lambda: None) -> None:
        self._model, self._function = model, function

    def __call__(self, module: nn.Module, _: object) -> None:
        if not torch.compiler.is_compiling() and module is self._model and module.training and torch.is_grad_enabled():
            self._function()

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return type(self), ()


def reset_optimizer_state(
    optimizers: Iterable[Optimizer], is_kept: Callable[[list[torch.Tensor]], bool], *, is_in_graph: bool = False
) -> int:
    """Like Optimizers.reset_state, for any `optimizers`."""
    reset_count = 0
    for optimizer in optimizers:
        # Zeros are a valid state of PyTorch's optimizers, and keep the addresses that a CUDA graph holds. Any other
        # optimizer creates its state again unless a graph holds it, since zeros may not be valid for it.
        has_zero_state = is_builtin(optimizer) and not isinstance(optimizer, torch.optim.Rprop)  # It keeps step sizes.
        is_zeroed = is_in_graph or has_zero_state or isinstance(optimizer, torch.optim.Adagrad)
        for state in optimizer.state.values():
            tensors = list(filter(torch.is_tensor, state.values())) if isinstance(state, dict) else []
            if not tensors or is_kept(tensors):
                continue
            reset_count += 1
            if is_zeroed and not isinstance(optimizer, torch.optim.LBFGS):
                for name, value in state.items():
                    _zero_state(name, value)
                if isinstance(state.get("step"), int):  # as in SparseAdam
                    state["step"] = 0
            else:
                state.clear()
    return reset_count


def _zero_state(name: object, value: Any) -> None:
    """Zero a tensor in place, and keep the quantization tables of bitsandbytes and torchao."""
    if not torch.is_tensor(value) or str(name).startswith("qmap"):
        return
    shard: Any = get_local_shard(value)
    if hasattr(shard, "__tensor_flatten__"):
        for attribute in shard.__tensor_flatten__()[0]:
            _zero_state(attribute, getattr(shard, attribute))
    else:
        shard.detach().zero_()


def _has_hooks(optimizer: object) -> bool:
    return isinstance(optimizer, Optimizer) and "_optimizer_step_post_hooks" in vars(optimizer)


def _list_children(optimizer: object) -> list[Any]:
    """Return the optimizers in the attributes of `optimizer`, also within a list or a dictionary."""
    children = []
    for name, value in getattr(optimizer, "__dict__", {}).items():
        items = value.values() if isinstance(value, dict) else value if isinstance(value, list | tuple) else [value]
        children += [
            item for item in items if isinstance(item, Optimizer) or (name == "optimizer" and hasattr(item, "step"))
        ]
    return children


def _list_members(optimizer: Any, seen_ids: set[int]) -> Iterator[Any]:
    if id(optimizer) not in seen_ids:
        seen_ids.add(id(optimizer))
        yield optimizer
        for child in _list_children(optimizer):
            yield from _list_members(child, seen_ids)


def _wrap_method(owner: Any, name: str, before: Callable[[], None], after: Callable[[], None]) -> RemovableHandle:
    """Add hooks to a method of `owner` that has none."""
    if name not in (hooks := vars(owner).setdefault("_jinhollow_hooks", {})):
        hooks[name] = OrderedDict()
        if original := getattr(owner, name, None):
            method = functools.wraps(original)(functools.partial(_call_wrapped_method, name, original))
            vars(owner)[name] = types.MethodType(method, owner)  # A learning-rate scheduler needs a method.
    handle = RemovableHandle(hooks[name])
    hooks[name][handle.id] = torch.compiler.disable(before), torch.compiler.disable(after)
    return handle


def _call_wrapped_method(name: str, original: Callable[..., Any], self: Any, /, *arguments: Any, **options: Any) -> Any:
    hooks = list(self._jinhollow_hooks[name].values())
    for before, _ in hooks:
        before()
    result = original(*arguments, **options)
    for _, after in hooks:
        after()
    return result


def _is_capturing() -> bool:
    return torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing()


def _is_in_backward() -> bool:
    return torch._C._current_graph_task_id() != -1
