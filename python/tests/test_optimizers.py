import contextlib
import copy
import functools
import threading
import types
from typing import Any

import pytest
import torch
from support import TIMEOUT_SECONDS, start_thread
from torch import nn
from torch.utils.checkpoint import checkpoint

import jinhollow
from jinhollow import scalers
from jinhollow.masters import MasterWeights
from jinhollow.optimizers import Optimizers

pytestmark = pytest.mark.quick


class DerivedOptimizer(torch.optim.SGD):
    def step(self, closure: None = None) -> None:
        super().step(closure)


def test_subclass_counts_each_step_once_also_after_exception() -> None:
    model, steps = nn.Linear(2, 2), []
    torch.optim.SGD(model.parameters())  # The first instance of a class adds the hooks to its step.
    optimizer = DerivedOptimizer(model.parameters())
    torch.optim.lr_scheduler.ConstantLR(optimizer)
    Optimizers(model, optimizer).register_hooks(lambda: None, steps.append)
    optimizer.step()
    with contextlib.suppress(ZeroDivisionError):
        optimizer.step(lambda: 1 / 0)
    optimizer.step()
    assert len(steps) == 2


def test_captured_step_is_not_counted(monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture) -> None:
    model, calls = nn.Linear(2, 2), []
    optimizer = torch.optim.SGD(model.parameters())
    Optimizers(model, optimizer).register_hooks(lambda: calls.append(None), calls.append)
    monkeypatch.setattr("jinhollow.optimizers._is_capturing", lambda: True)
    optimizer.step()
    assert calls == []
    assert "lab.run_step(graph.replay)" in caplog.text


@pytest.mark.parametrize("optimizer_class", [torch.optim.AdamW, torch.optim.Adagrad, torch.optim.Adafactor])
def test_only_nonfinite_state_is_reset(optimizer_class: type[torch.optim.Optimizer]) -> None:
    model = nn.Linear(2, 2)
    optimizer = optimizer_class(model.parameters())
    model.weight.grad, model.bias.grad = torch.full((2, 2), torch.nan), torch.ones(2)
    optimizer.step()
    assert Optimizers(model, optimizer).reset_nonfinite_state() == 1

    nn.init.ones_(model.weight).grad.fill_(1)
    optimizer.step()
    assert model.weight.isfinite().all()
    assert [optimizer.state[parameter]["step"] for parameter in model.parameters()] == [1, 2]


@pytest.mark.parametrize("name", ["SGD", "Muon", "AdamW", "NAdam", "RAdam", "RMSprop", "ASGD", "derived"])
def test_reset_keeps_addresses_that_graph_may_hold(name: str) -> None:
    model, options = nn.Linear(8, 8, bias=False), {"momentum": 0.9} if name in ("SGD", "derived") else {}
    optimizer = getattr(torch.optim, name, DerivedOptimizer)(model.parameters(), **options)
    model.weight.grad, optimizers = torch.full((8, 8), torch.nan), Optimizers(model, optimizer)
    optimizer.step()
    tensors, optimizers.is_in_graph = dict(optimizer.state[model.weight]), name == "derived"
    assert optimizers.reset_state() == 1
    assert all(tensor is optimizer.state[model.weight][key] and not tensor.any() for key, tensor in tensors.items())

    nn.init.zeros_(model.weight).grad.fill_(1)
    for _ in range(2):
        optimizer.step()
    assert (model.weight < 0).all()


class OpaqueTensor(torch.Tensor):
    """Supports no operator but detach, as quantized state supports few."""

    @classmethod
    def __torch_dispatch__(cls, operator: Any, types: Any, arguments: Any, options: Any = None) -> Any:
        assert operator == torch.ops.aten.detach.default
        return cls._make_wrapper_subclass(cls, arguments[0].shape)


def test_quantized_state_is_not_read() -> None:
    model = nn.Linear(4, 4, bias=False)
    optimizer = DerivedOptimizer(model.parameters())
    optimizer.state[model.weight]["codes"] = OpaqueTensor._make_wrapper_subclass(OpaqueTensor, (4, 4))
    optimizers = Optimizers(model, optimizer)
    MasterWeights({"weight": model.weight}, optimizers.members, None).examine_state()
    assert (optimizers.reset_nonfinite_state(), optimizers.reset_state()) == (0, 1)
    assert not optimizer.state[model.weight]


@pytest.mark.parametrize("is_reentrant", [None, False, True])
@pytest.mark.parametrize("has_placeholder", [False, True])
def test_steps_in_backward_pass_count_once_at_its_end(has_placeholder: bool, is_reentrant: bool | None) -> None:
    model, events = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2), nn.Linear(2, 2)), []
    optimizers = {parameter: torch.optim.SGD([parameter]) for parameter in model.parameters()}
    for parameter in optimizers:
        parameter.register_post_accumulate_grad_hook(lambda tensor: events.append(optimizers[tensor].step() or "step"))
    placeholder = torch.optim.SGD([torch.zeros(1)])
    placeholder.optimizer_dict = optimizers
    observed = Optimizers(model, placeholder if has_placeholder else list(optimizers.values()))
    observed.register_hooks(lambda: events.append("begin"), events.append)
    for _ in range(2):
        hidden = model[0](torch.ones(2))
        output = (
            model[1:](hidden) if is_reentrant is None else checkpoint(model[1:], hidden, use_reentrant=is_reentrant)
        )
        output.sum().backward()
        placeholder.step()
    assert events == ["begin", *["step"] * 6, 1] * 2


class AccumulatingWrapper:
    """Steps its optimizer in every second call, and then changes the weights."""

    def __init__(self, optimizer: torch.optim.Optimizer, events: list[object]) -> None:
        self.optimizer, self._events, self._call_count = optimizer, events, 0

    def step(self) -> None:
        self._call_count += 1
        if self._call_count % 2 == 0:
            self.optimizer.step()
            self._events.append("copy")


def test_step_of_wrapper_ends_when_wrapper_returns() -> None:
    model, events = nn.Linear(2, 2), []
    wrapper = AccumulatingWrapper(torch.optim.SGD(model.parameters()), events)
    handles = Optimizers(model, wrapper).register_hooks(lambda: events.append("begin"), events.append)
    for _ in range(4):
        wrapper.step()
    wrapper.optimizer.step()
    assert events == ["begin", "copy", 1] * 2 + ["begin", 1]
    for handle in handles:
        handle.remove()
    events.clear()
    for _ in range(2):
        wrapper.step()
    assert events == ["copy"]


def test_only_training_passes_far_beyond_those_of_step_count_as_skipped_steps() -> None:
    model, steps = nn.Linear(2, 2), []
    optimizer = torch.optim.SGD(model.parameters())
    (optimizers := Optimizers(model, optimizer)).register_hooks(lambda: None, steps.append)
    optimizers.is_stalled = lambda: bool(steps)  # The first step ends in time.

    def run_passes(module: nn.Module, pass_count: int) -> None:
        for _ in range(pass_count):
            module(torch.ones(2))

    for pass_count in (20, 1, 48):
        run_passes(model, pass_count)
        optimizer.step()
    with torch.no_grad():
        run_passes(model, 200)
    run_passes(copy.deepcopy(model), 200)
    run_passes(model.eval(), 200)
    run_passes(torch.compile(model.train(), backend="eager", fullgraph=True), 200)
    assert steps == [1, 1, 1]
    run_passes(model, 106)
    assert steps == [1, 1, 1, 0, 0]


def test_passes_before_first_step_count_as_skipped_steps() -> None:
    model, steps = nn.Linear(2, 2), []
    Optimizers(model, torch.optim.SGD(model.parameters())).register_hooks(lambda: None, steps.append)
    for _ in range(20):
        model(torch.ones(2))
    assert steps == [0, 0]


@pytest.mark.parametrize("is_keyword", [False, True])
def test_gradients_are_observed_after_closure(is_keyword: bool) -> None:
    model, events = nn.Linear(2, 2), []
    optimizer = torch.optim.SGD(model.parameters())
    Optimizers(model, optimizer).register_hooks(
        lambda: None, events.append, on_gradients=lambda: events.append("probe")
    )

    def compute_loss() -> float:
        events.append("closure")
        return 0.5

    assert (optimizer.step(closure=compute_loss) if is_keyword else optimizer.step(compute_loss)) == 0.5
    optimizer.step()
    assert events == ["closure", "probe", 1, "probe", 1]


def test_reset_restarts_integer_step() -> None:
    model = nn.Embedding(4, 2, sparse=True)
    optimizer = torch.optim.SparseAdam(model.parameters())
    model(torch.arange(2)).sum().backward()
    optimizer.step()
    assert Optimizers(model, optimizer).reset_state() == 1 and optimizer.state[model.weight]["step"] == 0


def test_concurrent_labs_wrap_scaler_once(monkeypatch: pytest.MonkeyPatch) -> None:
    barrier, wrapped = threading.Barrier(2, timeout=1), []

    def record_wrap(function: Any) -> Any:
        wrapped.append(function)
        with contextlib.suppress(threading.BrokenBarrierError):
            barrier.wait()  # Without the lock, the other thread arrives here too.
        return lambda _: function

    monkeypatch.setattr(scalers, "_wrap_scaler_step", functools.cache(scalers._wrap_scaler_step.__wrapped__))
    monkeypatch.setattr(scalers, "functools", types.SimpleNamespace(wraps=record_wrap))
    optimizers = [torch.optim.SGD([torch.zeros(1)]) for _ in range(2)]
    for future in [start_thread(scalers.register_scaler_hook, optimizer, print) for optimizer in optimizers]:
        future.result(TIMEOUT_SECONDS).remove()
    assert len(wrapped) == 1


def test_reset_in_graph_keeps_quantization_table() -> None:
    model = nn.Linear(2, 2, bias=False)
    optimizers = Optimizers(model, optimizer := DerivedOptimizer(model.parameters()))
    state = optimizer.state[model.weight] = {"absmax1": torch.ones(1), "qmap1": torch.ones(256)}
    optimizers.is_in_graph = True
    assert optimizers.reset_state() == 1 and state["qmap1"].all() and not state["absmax1"].any()


def test_unsupported_stacks_fail_before_any_request() -> None:
    model = nn.Linear(2, 2)
    optimizer = torch.optim.SGD(model.parameters())
    for module, module_optimizer, expected in [
        (model, object(), "expected a torch.optim.Optimizer"),
        (nn.ModuleDict({"_fsdp_wrapped_module": model}), optimizer, "FSDP1"),
        (nn.Linear(2, 2, device="meta"), optimizer, "'weight' has no memory"),
        (nn.LazyLinear(2), optimizer, "'weight' has no memory"),
    ]:
        with pytest.raises(jinhollow.UnsupportedError, match=expected):
            jinhollow.Lab(module, module_optimizer)
