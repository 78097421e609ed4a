import contextlib

import pytest
import torch
from torch import nn

import jinhollow
from jinhollow.optimizers import Optimizers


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


def test_unsupported_stacks_fail_before_any_request() -> None:
    model, partitioned, empty = nn.Linear(2, 2), nn.Linear(2, 2), nn.Linear(2, 2, device="meta")
    partitioned.weight.ds_id = 0
    optimizer = torch.optim.SGD(model.parameters())
    for module, module_optimizer, expected in [
        (nn.Linear(2, 2), optimizer, "own master weights"),
        (model, object(), "expected a torch.optim.Optimizer"),
        (nn.ModuleDict({"_fsdp_wrapped_module": model}), optimizer, "FSDP1"),
        (partitioned, optimizer, "DeepSpeed"),
        (empty, optimizer, "'weight' has no memory"),
        (nn.LazyLinear(2), optimizer, "'weight' has no memory"),
    ]:
        with pytest.raises(jinhollow.UnsupportedError, match=expected):
            jinhollow.Lab(module, module_optimizer)
