import contextlib
import copy
import pickle
import threading
from typing import Any

import numpy
import pytest
import torch
from support import (
    STEP_COUNT,
    TIMEOUT_SECONDS,
    StartNetwork,
    Trainer,
    create_model,
    create_optimizer,
    flatten_weights,
    get_weights,
    run_labs,
    sample_batch,
)
from torch import nn

import jinhollow


@pytest.mark.parametrize("overlap", [False, True])
def test_all_labs_end_with_certified_weights(start_network: StartNetwork, overlap: bool) -> None:
    nodes = start_network(create_model())
    trainers = run_labs(nodes, lambda client, seed: Trainer(client, seed, overlap=overlap).run_rounds(3))

    certified = flatten_weights(get_weights(nodes[0].create_client(), 3))
    for trainer in trainers:
        assert trainer.list_accepted_rounds() == [1, 2, 3]
        assert torch.equal(flatten_weights(trainer.model), certified)


def test_first_model_is_outer_step_on_mean_update(start_network: StartNetwork) -> None:
    nodes = start_network(create_model())

    def train_lab(client: jinhollow.Client, seed: int) -> torch.Tensor:
        model, trained = create_model(), []
        optimizer = create_optimizer(model)
        optimizer.register_step_post_hook(lambda *_: trained.append(flatten_weights(model)))
        Trainer(client, seed, model, optimizer=optimizer).run_rounds(1)
        return trained[-1]

    mean_trained = torch.stack(run_labs(nodes, train_lab)).mean(0)
    initial, certified = (flatten_weights(get_weights(nodes[0].create_client(), number)) for number in (0, 1))
    expected_step = 0.7 * (1 + 0.9) * (mean_trained - initial)
    # Quantization and clipping account for the tolerance.
    assert (certified - initial - expected_step).norm() < 0.25 * expected_step.norm()


def test_overlap_rebases_progress_onto_next_model(start_network: StartNetwork) -> None:
    nodes = start_network(create_model())
    has_overlapped, trained = threading.Event(), []

    def train_lab(client: jinhollow.Client, seed: int) -> torch.Tensor | None:
        if seed > 0:
            # Round 1 cannot end before these labs publish.
            assert has_overlapped.wait(TIMEOUT_SECONDS)
            Trainer(client, seed).run_rounds(1)
            return None
        model = create_model()
        optimizer = create_optimizer(model)
        optimizer.register_step_post_hook(lambda *_: trained.append(flatten_weights(model)))
        trainer = Trainer(client, seed, model, optimizer=optimizer, overlap=True)
        with trainer.lab:
            trainer.run_steps(STEP_COUNT + 1)
            has_overlapped.set()
            while trainer.lab.round == 1:
                trainer.run_steps(1)
            return flatten_weights(model)

    rebased = run_labs(nodes, train_lab)[0]
    progress = trained[-1] - trained[STEP_COUNT - 1]
    assert STEP_COUNT + 1 < len(trained) <= STEP_COUNT + STEP_COUNT // 2
    torch.testing.assert_close(rebased, flatten_weights(get_weights(nodes[0].create_client(), 1)) + progress)


def test_lab_without_step_count_publishes_before_deadline(start_network: StartNetwork) -> None:
    nodes = start_network(create_model(), round_seconds=6)

    def train_lab(client: jinhollow.Client, seed: int) -> list[int]:
        trainer = Trainer(client, seed, steps_per_round=None, overlap=True)
        with trainer.lab:
            while not trainer.list_accepted_rounds():
                trainer.run_steps(1)
                threading.Event().wait(0.1)
        return trainer.list_accepted_rounds()

    assert all(run_labs(nodes, train_lab))


def test_setup_errors_name_their_cause(start_network: StartNetwork) -> None:
    node = start_network(nn.Linear(64, 32), recipe=b"first recipe")[0]
    client, model = node.create_client(), nn.Linear(64, 32)
    optimizer = create_optimizer(model)

    assert client.get_recipe() == b"first recipe"
    with pytest.raises(ValueError, match="recipe has SHA-256"):
        jinhollow.Lab(model, optimizer, client=client, recipe=b"second recipe")
    with pytest.raises(jinhollow.ModelMismatchError, match=r"'weight' has shape \[32, 64\] .* shape \[32, 65\]"):
        Trainer(client, 0, nn.Linear(65, 32))
    with pytest.raises(jinhollow.ApiError, match="wrong token"):
        jinhollow.Lab(model, optimizer, client=jinhollow.Client(node.api_url, "wrong"))
    with pytest.raises(ValueError, match="steps_per_round is 0"):
        jinhollow.Lab(model, optimizer, client=client, steps_per_round=0)


def test_removed_lab_stops_waiting(start_network: StartNetwork) -> None:
    nodes = start_network(create_model(), lab_count=5, extra_scenario='[[change]]\nround = 1\nremove = "4"')

    def train_lab(client: jinhollow.Client, seed: int) -> None:
        trainer = Trainer(client, seed)
        if seed == 4:
            with pytest.raises(jinhollow.LabRemovedError):
                trainer.run_rounds(1000)
        while seed < 4 and not client.get_network()["members"][4].get("removed"):
            trainer.run_steps(STEP_COUNT)
        trainer.lab.close()

    run_labs(nodes, train_lab)


@pytest.mark.parametrize("load_step", [0, STEP_COUNT])
def test_loaded_checkpoint_is_not_published(start_network: StartNetwork, load_step: int) -> None:
    nodes = start_network(create_model())

    def train_lab(client: jinhollow.Client, seed: int) -> Trainer:
        trainer = Trainer(client, seed)
        trainer.run_steps(load_step)
        if seed == 0:
            trainer.model.load_state_dict(create_model().state_dict())
            with pytest.raises(jinhollow.ModelMismatchError, match="load a checkpoint before creating Lab"):
                trainer.run_steps(1)
        trainer.run_steps(1)
        base = flatten_weights(get_weights(client, trainer.lab.round - 1))
        assert (flatten_weights(trainer.model) - base).abs().max() < 0.01
        trainer.run_steps(2 * STEP_COUNT - load_step - 1)
        return trainer.run_rounds(0)

    assert all(trainer.list_accepted_rounds() == [1, 2] for trainer in run_labs(nodes, train_lab))


def test_swapping_and_copying_weights_keeps_progress(start_network: StartNetwork) -> None:
    trainer = Trainer(start_network(create_model())[0].create_client(), 0)
    with contextlib.ExitStack() as stack:
        stack.callback(trainer.lab.abort)
        trainer.run_steps(2)
        backup = pickle.loads(pickle.dumps(copy.deepcopy(trainer.model)))
        trainer.model.load_state_dict(create_model().state_dict())
        trainer.model.load_state_dict(backup.state_dict())
        trainer.optimizer.zero_grad()
        trainer.optimizer.step()
        assert torch.equal(flatten_weights(trainer.model), flatten_weights(backup))


def test_client_logs_round_that_did_not_move_model(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture
) -> None:
    client = start_network(create_model(), round_seconds=4)[0].create_client()
    trainer = Trainer(client, 0)
    with trainer.lab:
        while not trainer.list_accepted_rounds():
            trainer.run_steps(1)
        trainer.lab.report_validation_loss(torch.tensor(2.5))
    assert "did not move the model: it accepted 1 of the 3 updates required" in caplog.text
    assert client.get_json("/v1/losses") == [{"round": trainer.lab.round - 1, "validation_loss": 2.5}]


def test_tokens_and_loss_are_summed_exactly_in_any_type(start_network: StartNetwork) -> None:
    nodes = start_network(create_model())
    reports: list[tuple[Any, Any]] = [
        (torch.tensor([1.0, 3.0]), torch.tensor(8192, dtype=torch.bfloat16)),
        (2, torch.tensor(8192, dtype=torch.float16)),
        (2.0, torch.tensor([4096, 4096], dtype=torch.int16)),
        (numpy.float16(2), numpy.int16(8192)),
    ]

    def train_lab(client: jinhollow.Client, index: int) -> None:
        trainer = Trainer(client, index)
        for _ in range(3000):
            trainer.lab.record_loss(*reports[index])
        with pytest.raises(TypeError):
            trainer.lab.record_loss(numpy.ones(2), 1)
        trainer.run_rounds(1)

    run_labs(nodes, train_lab)
    entries = nodes[0].create_client().get_json("/v1/ledger")["entries"]
    assert [(entry["tokens"], entry["training_loss"]) for entry in entries] == [(3000 * 8192, 2)] * len(nodes)


def test_optimizers_in_backward_pass_end_with_certified_weights(start_network: StartNetwork) -> None:
    nodes = start_network(create_model())

    def train_lab(client: jinhollow.Client, seed: int) -> nn.Module:
        model, generator = create_model(), torch.Generator().manual_seed(seed)
        optimizers = {parameter: torch.optim.AdamW([parameter], lr=0.003) for parameter in model.parameters()}

        def step_parameter(parameter: nn.Parameter) -> None:
            optimizers[parameter].step()
            optimizers[parameter].zero_grad()

        for parameter in optimizers:
            parameter.register_post_accumulate_grad_hook(step_parameter)
        with jinhollow.Lab(model, list(optimizers.values()), client=client, steps_per_round=STEP_COUNT) as lab:
            for _ in range(2 * STEP_COUNT):
                model(sample_batch(generator)).backward()
        assert [(result.accepted, result.model_moved) for result in lab.results] == [(True, True)] * 2
        return model

    models = run_labs(nodes, train_lab)
    certified = flatten_weights(get_weights(nodes[0].create_client(), 2))
    assert all(torch.equal(flatten_weights(model), certified) for model in models)
