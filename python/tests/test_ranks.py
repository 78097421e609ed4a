"""Every rank of a DDP or FSDP2 job holds the same weights, and gets the same exceptions."""

from pathlib import Path

import pytest
import torch
from ranks import start_ranks
from support import (
    STEP_COUNT,
    StartNetwork,
    Trainer,
    create_model,
    flatten_weights,
    get_weights,
    run_labs,
    sample_batch,
)
from torch import distributed, nn
from torch.distributed import fsdp

import jinhollow

pytestmark = pytest.mark.parametrize("mode", ["ddp", "fsdp2"])


def create_trainer(mode: str) -> Trainer:
    distributed.init_process_group("gloo")
    if mode == "ddp":
        model = nn.parallel.DistributedDataParallel(create_model())
    else:
        model = fsdp.fully_shard(create_model(), mesh=distributed.init_device_mesh("cpu", (2,)))
    return Trainer(None, 100 + distributed.get_rank(), model, overlap=True)


def train_with_overlap(mode: str) -> tuple[torch.Tensor, int, list[int]]:
    trainer, history = create_trainer(mode), []
    with trainer.lab:
        for _ in range(2 * STEP_COUNT):
            trainer.run_steps(1)
            history.append(flatten_weights(trainer.model))
        with torch.no_grad():  # An evaluation leaves the parameters of FSDP2 gathered.
            trainer.model(sample_batch(torch.Generator()))
    return torch.stack([*history, flatten_weights(trainer.model)]), trainer.lab.round, trainer.list_accepted_rounds()


@pytest.mark.parametrize("fragment_count", [1, 3])
def test_job_publishes_once_and_ranks_stay_identical(start_network: StartNetwork, tmp_path: Path, mode: str) -> None:
    nodes = start_network(create_model())
    with start_ranks(nodes[0], tmp_path, 2, train_with_overlap, mode) as wait_for_ranks:
        run_labs(nodes[1:], lambda client, seed: Trainer(client, seed).run_rounds(2))
        leader, follower = wait_for_ranks()

    assert (leader[1:], follower[1:]) == ((3, [1, 2]), (3, []))
    assert torch.equal(leader[0], follower[0])
    assert torch.equal(follower[0][-1], flatten_weights(get_weights(nodes[0].create_client(), 2)))


def describe_mismatch(mode: str) -> str:
    with pytest.raises(jinhollow.ModelMismatchError, match="'bias' has shape") as raised:
        create_trainer(mode)
    return raised.exconly()


def test_every_rank_reports_mismatch(start_network: StartNetwork, tmp_path: Path, mode: str) -> None:
    with start_ranks(start_network(nn.Linear(64, 64))[0], tmp_path, 2, describe_mismatch, mode) as wait_for_ranks:
        assert len(set(wait_for_ranks())) == 1


def train_until_end(trainer: Trainer) -> torch.Tensor:
    with pytest.raises(jinhollow.RunEndedError):
        trainer.run_steps(1000 * STEP_COUNT)
    weights = flatten_weights(trainer.model)
    trainer.lab.close()
    return weights


def train_rank_until_end(mode: str) -> torch.Tensor:
    return train_until_end(create_trainer(mode))


def test_every_rank_gets_end_of_run_and_final_model(start_network: StartNetwork, tmp_path: Path, mode: str) -> None:
    nodes = start_network(create_model(), extra_scenario='[[change]]\nround = 2\nsettings = {state = "ended"}')
    with start_ranks(nodes[0], tmp_path, 2, train_rank_until_end, mode) as wait_for_ranks:
        weights = run_labs(nodes[1:], lambda client, seed: train_until_end(Trainer(client, seed, overlap=True)))
        weights += wait_for_ranks()

    client = nodes[0].create_client()
    final = flatten_weights(get_weights(client, client.get_status().finalized_round))
    assert all(torch.equal(lab_weights, final) for lab_weights in weights)


def create_strided_model(rank: int) -> nn.Module:
    """Return a module with a column slice, and a buffer whose strides depend on `rank`."""
    model = nn.Linear(8, 8)
    model.register_buffer("columns", torch.rand(32, 32)[:, :8])
    model.register_buffer("transposed", torch.rand(8, 4).T if rank else torch.rand(4, 8))
    return model


def load_strided_buffers(mode: str) -> dict[str, torch.Tensor]:
    distributed.init_process_group("gloo")
    module = create_strided_model(distributed.get_rank())
    if mode == "ddp":
        model = nn.parallel.DistributedDataParallel(module)
    else:
        model = fsdp.fully_shard(module, mesh=distributed.init_device_mesh("cpu", (2,)))
    other_columns = module.columns.as_strided([32, 24], [32, 1], 8).fill_(distributed.get_rank())
    Trainer(None, 0, model).lab.abort()
    assert (other_columns == distributed.get_rank()).all()
    return dict(module.named_buffers())


def test_every_rank_loads_noncontiguous_tensors(start_network: StartNetwork, tmp_path: Path, mode: str) -> None:
    initial = create_strided_model(0)
    with start_ranks(start_network(initial)[0], tmp_path, 2, load_strided_buffers, mode) as wait_for_ranks:
        for buffers in wait_for_ranks():
            assert torch.equal(flatten_weights(buffers), flatten_weights(dict(initial.named_buffers())))


def create_quantized_model() -> nn.Module:
    model = create_model()
    model.quantized = nn.Parameter(torch.randint(100, (5, 3), dtype=torch.int8), requires_grad=False)
    return model


def load_integer_parameter(mode: str) -> torch.Tensor:
    distributed.init_process_group("gloo")
    module = create_quantized_model()
    module.quantized.zero_()
    if mode == "ddp":
        model = nn.parallel.DistributedDataParallel(module)
    else:
        model = fsdp.fully_shard(module, mesh=distributed.init_device_mesh("cpu", (2,)))
    trainer = Trainer(None, 0, model, overlap=True)
    trainer.run_steps(STEP_COUNT)
    trainer.lab.abort()
    assert trainer.lab.published_round == 1
    return module.quantized.data if mode == "ddp" else module.quantized.full_tensor()


@pytest.mark.parametrize("fragment_count", [3])
def test_every_rank_loads_frozen_integer_parameter(start_network: StartNetwork, tmp_path: Path, mode: str) -> None:
    jinhollow.save_model(initial := create_quantized_model(), path := tmp_path / "0.safetensors", include_frozen=True)
    with start_ranks(start_network(path)[0], tmp_path, 2, load_integer_parameter, mode) as wait_for_ranks:
        assert all(torch.equal(values, initial.quantized) for values in wait_for_ranks())
