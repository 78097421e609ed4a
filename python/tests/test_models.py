"""Hugging Face models, half precision, buffers and frozen parameters, through real nodes."""

import copy
from pathlib import Path

import pytest
import safetensors.torch
import torch
import transformers
from pretrained import compute_language_loss, create_language_model, export_directory
from support import RECIPE, StartNetwork, Trainer, create_model, flatten_weights, get_weights, run_labs, sample_batch
from torch import nn
from torch.nn import functional

import jinhollow


def test_hugging_face_model_trains_from_its_own_checkpoint(start_network: StartNetwork, tmp_path: Path) -> None:
    config = transformers.GPT2Config(
        vocab_size=256, n_positions=32, n_embd=32, n_layer=1, n_head=2, bos_token_id=0, eos_token_id=0
    )
    models = [transformers.GPT2LMHeadModel(config).to(torch.bfloat16) for _ in range(5)]
    checkpoint_file = tmp_path / "checkpoint" / "model.safetensors"
    models[-1].save_pretrained(checkpoint_file.parent)
    nodes = start_network(checkpoint_file)

    def train_lab(client: jinhollow.Client, seed: int) -> Trainer:
        return Trainer(client, seed, models[seed], compute_language_loss).run_rounds(2)

    trainers = run_labs(nodes, train_lab)
    assert all(trainer.list_accepted_rounds() == [1, 2] for trainer in trainers)
    checkpoint_file.write_bytes(nodes[0].create_client().get_model(2))
    exported = transformers.GPT2LMHeadModel.from_pretrained(checkpoint_file.parent, dtype=torch.bfloat16)
    assert exported.lm_head.weight is exported.transformer.wte.weight
    assert torch.equal(flatten_weights(exported), flatten_weights(models[0]))
    assert not torch.equal(flatten_weights(exported), flatten_weights(models[-1]))


@pytest.mark.parametrize("fragment_count", [1, 3])
def test_mixture_of_experts_founds_network_and_loads_from_export(
    start_network: StartNetwork, binary: Path, tmp_path: Path
) -> None:
    models = [create_language_model("mixtral", num_local_experts=4, intermediate_size=64) for _ in range(5)]
    models[-1].save_pretrained(tmp_path / "pretrained", max_shard_size="40KB")
    nodes = start_network(tmp_path / "pretrained")

    trainers = run_labs(
        nodes, lambda client, seed: Trainer(client, seed, models[seed], compute_language_loss).run_rounds(2)
    )
    assert all(trainer.list_accepted_rounds() == [1, 2] for trainer in trainers)
    exported = transformers.AutoModelForCausalLM.from_pretrained(
        export_directory(binary, nodes[0], tmp_path / "pretrained")
    )
    assert torch.equal(flatten_weights(exported), flatten_weights(models[0]))
    batch = sample_batch(torch.Generator())
    assert compute_language_loss(exported, batch) < compute_language_loss(models[-1], batch) - 0.5


CUDA = pytest.param("cuda", marks=pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU"))


@pytest.mark.parametrize("device", ["cpu", CUDA])
def test_float16_model_trains(start_network: StartNetwork, device: str) -> None:
    nodes = start_network(create_model().half())

    def train_lab(client: jinhollow.Client, seed: int) -> Trainer:
        model = create_model().half().to(device)
        # AdamW's second moment underflows in float16.
        optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
        return Trainer(client, seed, model, optimizer=optimizer, overlap=True).run_rounds(2)

    trainers = run_labs(nodes, train_lab)
    certified = flatten_weights(get_weights(nodes[0].create_client(), 2)).half().float()
    for trainer in trainers:
        assert trainer.list_accepted_rounds() == [1, 2]
        assert torch.equal(flatten_weights(trainer.model), certified)


@pytest.mark.parametrize(("dtype", "overlap"), [(torch.bfloat16, False), (torch.float16, True)])
def test_averaged_tensor_takes_half_precision_values_of_labs(
    start_network: StartNetwork, dtype: torch.dtype, overlap: bool
) -> None:
    initial = nn.BatchNorm1d(64)
    initial.running_var.copy_(torch.linspace(0.9, 1.1, 64))

    def train_lab(client: jinhollow.Client, seed: int) -> None:
        def compute_loss(model: nn.Module, _: torch.Tensor) -> torch.Tensor:
            model.running_var[:32] = 0
            return (model.weight * torch.randn(64)).sum()

        model = copy.deepcopy(initial).to(dtype)
        optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
        Trainer(client, seed, model, compute_loss, optimizer, overlap=overlap).run_rounds(1)

    nodes = start_network(initial)
    run_labs(nodes, train_lab)
    certified = get_weights(nodes[0].create_client(), 1)["running_var"]
    assert torch.equal(certified[:32], torch.zeros(32))
    assert torch.equal(certified[32:], initial.running_var[32:])


def create_extended_model(extension: str) -> nn.Module:
    model, coordinates = create_model(), torch.rand(8)
    if extension == "script":
        model.scripted = torch.jit.script(nn.Sequential(nn.GELU(), nn.BatchNorm1d(4)))
    elif extension == "meshgrid":
        for name, grid in zip(
            ("rows", "columns"), torch.meshgrid(coordinates, coordinates, indexing="ij"), strict=True
        ):
            model.register_buffer(name, grid)
    elif extension == "unfold":
        model.register_buffer("windows", coordinates.unfold(0, 4, 1))
    else:
        model.register_buffer("adjacency", torch.eye(8).to_sparse(layout=getattr(torch, extension)))
    return model


@pytest.mark.parametrize("extension", ["script", "meshgrid", "unfold", "sparse_coo", "sparse_csr"])
def test_model_with_scripted_module_or_non_dense_buffer_trains(
    start_network: StartNetwork, tmp_path: Path, extension: str
) -> None:
    if extension == "script" and not hasattr(torch.jit, "script"):
        pytest.skip("this PyTorch has no TorchScript")
    models = [create_extended_model(extension) for _ in range(5)]
    nodes = start_network(models[-1])
    trainers = run_labs(nodes, lambda client, seed: Trainer(client, seed, models[seed]).run_rounds(2))
    assert all(trainer.list_accepted_rounds() == [1, 2] for trainer in trainers)
    (tmp_path / "exported.safetensors").write_bytes(nodes[0].create_client().get_model(2))
    jinhollow.load_model(models[-1], tmp_path / "exported.safetensors")
    for name, expected in get_weights(nodes[0].create_client(), 2).items():
        assert all(torch.equal(model.state_dict()[name], expected) for model in models)


class BigramModel(nn.Module):
    """Has a frozen embedding, running statistics, an integer buffer and a constant mask."""

    def __init__(self) -> None:
        super().__init__()
        self.embedding = nn.Embedding(256, 32).requires_grad_(False)
        nn.init.normal_(self.embedding.weight, std=0.01)
        self.norm = nn.BatchNorm1d(RECIPE.context_length)
        self.output = nn.Linear(32, 256)
        self.register_buffer("mask", torch.rand(32).round())

    def forward(self, sequences: torch.Tensor) -> torch.Tensor:
        hidden = self.norm(self.embedding(sequences[:, :-1])).masked_fill(self.mask == 0, 0)
        return functional.cross_entropy(self.output(hidden).flatten(0, 1), sequences[:, 1:].flatten())


@pytest.mark.parametrize("has_whole_state", [True, False])
@pytest.mark.parametrize("fragment_count", [1, 3])
def test_buffers_and_frozen_parameters_are_not_trained_by_network(
    start_network: StartNetwork, tmp_path: Path, has_whole_state: bool
) -> None:
    # The labs share one frozen embedding, which is not the founder's.
    initial, own = BigramModel(), BigramModel()
    models = [copy.deepcopy(own) for _ in range(4)]
    safetensors.torch.save_file(initial.state_dict(), tmp_path / "state.safetensors")
    nodes = start_network(tmp_path / "state.safetensors" if has_whole_state else initial)

    trainers = run_labs(nodes, lambda client, seed: Trainer(client, seed, models[seed]).run_rounds(3))
    assert all(trainer.list_accepted_rounds() == [1, 2, 3] for trainer in trainers)
    assert torch.equal(models[0].output.weight, models[1].output.weight)
    assert torch.equal(models[0].mask, initial.mask)
    torch.testing.assert_close(models[0].embedding.weight, initial.embedding.weight)
    assert 0 < models[0].norm.running_var.min() < 1


@pytest.mark.parametrize(("input_scale", "overlap"), [(0.1, False), (1000, True)])
def test_exported_batch_norm_model_is_as_accurate_as_own_copy(
    start_network: StartNetwork, tmp_path: Path, input_scale: float, overlap: bool
) -> None:
    torch.manual_seed(0)
    initial = nn.Sequential(nn.Linear(32, 100), nn.BatchNorm1d(100), nn.ReLU(), nn.Linear(100, 10))
    centers = torch.randn(10, 32)

    def sample_examples(generator: torch.Generator, count: int) -> tuple[torch.Tensor, torch.Tensor]:
        labels = torch.randint(10, (count,), generator=generator)
        return (centers[labels] + torch.randn(count, 32, generator=generator) + 5) * input_scale, labels

    def train_lab(client: jinhollow.Client, seed: int) -> nn.Module:
        """Return the lab's own copy, as it is before its last step."""
        generator, copies = torch.Generator().manual_seed(seed), []

        def compute_loss(model: nn.Module, _: torch.Tensor) -> torch.Tensor:
            copies.append(copy.deepcopy(model))
            inputs, labels = sample_examples(generator, 64)
            return functional.cross_entropy(model(inputs), labels)

        Trainer(client, seed, copy.deepcopy(initial), compute_loss, overlap=overlap).run_rounds(12)
        return copies[-1]

    nodes = start_network(initial)
    own_copy = run_labs(nodes, train_lab)[0]
    (tmp_path / "exported.safetensors").write_bytes(nodes[0].create_client().get_model(12))
    jinhollow.load_model(initial, tmp_path / "exported.safetensors")
    inputs, labels = sample_examples(torch.Generator().manual_seed(9), 2000)
    own, exported = ((model.eval()(inputs).argmax(1) == labels).float().mean() for model in (own_copy, initial))
    # The statistics lag one outer step behind the weights, which still move fast here.
    assert exported > max(own - 0.03, 0.9)
