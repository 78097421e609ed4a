"""`evaluate` computes with the certified weights, and leaves no trace in the module."""

import copy

import pytest
import torch
from pretrained import compute_language_loss, create_language_model
from regression import INITIAL, Job, evaluate_model
from support import TIMEOUT_SECONDS, StartNetwork, flatten_weights, sample_batch, start_thread
from test_end_states import holds_model, start_round
from test_lifecycle import RecordingClient, wait_until
from torch import nn

import jinhollow


def test_evaluation_inside_autocast_uses_certified_weights(start_network: StartNetwork) -> None:
    job, losses = Job(), []
    with torch.autocast("cpu", torch.bfloat16):
        expected = evaluate_model(INITIAL)
        job.run_steps(1)
        torch.clear_autocast_cache()
        assert evaluate_model(job.model) != expected
        client = start_network(INITIAL)[0].create_client()
        job.open_lab(client, evaluate=lambda model, _: losses.append(evaluate_model(model))).abort()
    assert losses == [expected]


class ModeRecorder(nn.Identity):
    last_mode = None

    def train(self, mode: bool = True) -> "ModeRecorder":
        self.last_mode = "training" if mode else "evaluation"
        return super().train(mode)


def test_modes_are_restored_through_train(start_network: StartNetwork) -> None:
    job = Job()
    job.model.append(ModeRecorder())[0].eval()
    job.open_lab(start_network(INITIAL)[0].create_client(), evaluate=lambda *_: None).abort()
    assert (job.model[-1].last_mode, job.model.training, job.model[0].training) == ("training", True, False)


def test_compiled_module_is_evaluated(start_network: StartNetwork) -> None:
    job, modes = Job(), []
    job.model = torch.compile(job.model)
    job.open_lab(
        start_network(INITIAL)[0].create_client(), evaluate=lambda model, _: modes.append(model.training)
    ).abort()
    assert (modes, job.model.training) == ([False], True)


def create_rescaling_model() -> nn.Module:
    initial = create_language_model("rwkv", num_hidden_layers=2, rescale_every=1, attention_hidden_size=32)
    for parameter in initial.parameters():
        nn.init.normal_(parameter, std=0.1)
    return initial


def test_evaluation_that_rescales_weights_does_not_change_training(start_network: StartNetwork) -> None:
    initial = create_rescaling_model()
    model, batch = copy.deepcopy(initial).train(), sample_batch(torch.Generator())
    jinhollow.Lab(
        model,
        torch.optim.SGD(model.parameters()),
        evaluate=lambda model, _: compute_language_loss(model, batch),
        client=start_network(initial)[0].create_client(),
    ).abort()
    compute_language_loss(model, batch)
    assert torch.equal(flatten_weights(model), flatten_weights(initial))


def test_own_evaluation_before_close_leaves_certified_function(start_network: StartNetwork) -> None:
    initial = create_rescaling_model().eval()
    model, batch = copy.deepcopy(initial), sample_batch(torch.Generator())
    with jinhollow.Lab(model, torch.optim.SGD(model.parameters()), client=start_network(initial)[0].create_client()):
        compute_language_loss(model, batch)
    assert torch.equal(model(batch).logits, initial(batch).logits)


@pytest.mark.parametrize("moment", ["before_lab", "before_step", "before_close"])
def test_own_evaluation_changes_neither_update_nor_weights(start_network: StartNetwork, moment: str) -> None:
    initial, batch = create_rescaling_model().train(), sample_batch(torch.Generator())
    client = RecordingClient(start_network(initial)[0])
    model, expected = copy.deepcopy(initial), copy.deepcopy(initial)
    compute_language_loss(expected, batch).backward()
    torch.optim.SGD(expected.parameters()).step()

    def evaluate_at(present_moment: str) -> None:
        if present_moment == moment:
            compute_language_loss(model.eval(), batch)

    evaluate_at("before_lab")
    optimizer = torch.optim.SGD(model.parameters())
    with jinhollow.Lab(model, optimizer, client=client, close_timeout=0):
        compute_language_loss(model.train(), batch).backward()
        evaluate_at("before_step")
        optimizer.step()
        evaluate_at("before_close")
    assert model.training == (moment == "before_lab")
    assert torch.equal(client.updates[1], flatten_weights(initial) - flatten_weights(expected))
    assert torch.equal(model.eval()(batch).logits, expected.eval()(batch).logits)


def test_close_inside_evaluation_does_not_drop_last_steps(start_network: StartNetwork) -> None:
    nodes, job, labs = start_network(INITIAL), Job(), []
    client = RecordingClient(nodes[3])

    def close_labs(*_: object) -> None:  # Trainer.evaluate() does so through on_evaluate, once training has ended.
        for lab in labs:
            lab.close()

    labs.append(job.open_lab(client, steps_per_round=10, overlap=True, evaluate=close_labs))
    job.run_steps(13)
    closing = start_thread(labs[0].close)
    start_round(nodes[:3], 1).result(TIMEOUT_SECONDS)
    wait_until(lambda: closing.done() or 2 in client.updates)
    assert list(client.updates) == [1, 2]
    assert all(node.create_client().get_status(2, TIMEOUT_SECONDS).round == 2 for node in nodes)
    start_round(nodes[:3], 2)
    closing.result(TIMEOUT_SECONDS)
    assert holds_model(job, client, 2)


def test_evaluation_sees_weights_in_optimizer_state(start_network: StartNetwork) -> None:
    job, copies = Job(optimizer_class=torch.optim.ASGD), []
    job.run_steps(3)
    weight = job.model[0].weight
    client = start_network(INITIAL)[0].create_client()
    job.open_lab(client, evaluate=lambda *_: copies.append(job.optimizer.state[weight]["ax"].clone())).abort()
    assert torch.equal(copies[0], INITIAL[0].weight)
    assert torch.equal(job.optimizer.state[weight]["ax"], INITIAL[0].weight)
