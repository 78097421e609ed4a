import http.client
import io
import itertools
import json
import random
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
import safetensors.torch
import torch
from pretrained import create_language_model
from support import create_model, flatten_weights
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

import jinhollow
from jinhollow.control import ControlGroup
from jinhollow.copies import HostBuffer
from jinhollow.declarations import Declaration, DeclaredTensors, Kind, Manifest, TensorSpec, merge_declarations
from jinhollow.encoding import read_tensors
from jinhollow.fragments import Fragment, list_all_rows
from jinhollow.indexes import compress_indexes, compress_mask, write_elements
from jinhollow.names import Part, Source
from jinhollow.tensors import Box, Tensors, are_finite, locate_shard
from jinhollow.transfers import Transfers

pytestmark = pytest.mark.quick


def bind_model(
    model: nn.Module, shapes: dict[str, Any], ties: dict[str, str] | None = None
) -> tuple[Declaration, Tensors]:
    manifest = Manifest({name: list(shape) for name, shape in shapes.items()}).add_ties(ties or {})
    declared = DeclaredTensors(model, manifest)
    return merge_declarations(manifest, [declared.declaration], []), declared.get_tensors(declared.shared)


def compute_update(model: nn.Module, base: Tensors, ties: dict[str, str] | None = None, names: Any = None) -> Tensors:
    """Return what a Lab publishes for `model`, for a fragment with the tensors `names`."""
    declaration, tensors = bind_model(model, {name: tensor.shape for name, tensor in base.items()}, ties)
    rows = {name: rows for name, rows in list_all_rows(declaration).items() if name in (names or base)}
    fragment = Fragment(
        declaration, {key: {locate_shard(one)[1]: [0]} for key, one in tensors.items()}, rows, set(Kind)
    )
    transfers = Transfers([fragment], ControlGroup(None), HostBuffer(fragment.byte_counts[0], is_pinned=False))
    for piece in fragment.pieces:
        transfers.snapshot.write_piece(piece, piece.read_shard(tensors[piece.key].detach()))
    downloaded = transfers.download_fragment(0, io.BytesIO(safetensors.torch.save(base)))
    return safetensors.torch.load(bytes(transfers.encode_update(1, 0, downloaded, {})))


def test_batches_cover_adjacent_small_pieces_of_same_ranks() -> None:
    generator, specs, holders = random.Random(0), {}, {}
    for index in range(2000):
        key, is_varied = f"{index:04}", index >= 600
        size = generator.choice([8, 8, 8, 3, 1 << 16, 1 << 17]) if is_varied else 8
        variants = [{"dtype": torch.bfloat16}, {"has_master": True}, {"kind": Kind.AVERAGED}, *[{}] * 9]
        spec = TensorSpec(torch.Size([size]), torch.float32, Kind.TRAINED)
        specs[key] = spec._replace(**generator.choice(variants)) if is_varied else spec
        holders[key] = {Box((0,), (size,), (size,)): generator.choice([[0], [0, 1], [1]]) if is_varied else [0]}
    declaration = Declaration({key: Source(list(spec.shape), [Part(key)]) for key, spec in specs.items()}, specs)
    fragment = Fragment(declaration, holders, list_all_rows(declaration), set(Kind))

    assert sorted(piece.key for batch in fragment.batches for piece in batch.members or [batch]) == list(specs)
    assert [len(batch.members) for batch in fragment.batches[:2]] == [256, 256]
    for batch in filter(lambda batch: batch.members, fragment.batches):
        starts, stops = zip(*((one.byte_range.start, one.byte_range.stop) for one in batch.members), strict=True)
        assert (*starts, batch.byte_range.stop) == (batch.offset, *stops)
        for member in batch.members:
            assert (member.ranks, member.dtype, member.spec.kind) == (batch.ranks, batch.dtype, Kind.TRAINED)
            assert member.element_count <= 1 << 16 and not member.spec.has_master


@pytest.mark.parametrize("size", [1, 5000])
@pytest.mark.parametrize("index", [None, 0, 255, 256, 299])
def test_any_nonfinite_tensor_is_found_among_many(size: int, index: int | None) -> None:
    tensors = [torch.full([size], 3e38) for _ in range(300)]
    if index is not None:
        tensors[index][-1] = torch.nan
    assert are_finite([torch.ones((), dtype=torch.bfloat16), torch.arange(3), *tensors]) == (index is None)


def draw_parts(generator: random.Random, module: torch.Tensor) -> tuple[torch.Tensor, Part]:
    """Return a network tensor, and how its values other than -1 follow from `module`, which holds its own indexes."""
    shuffled = module.flatten()[generator.sample(range(module.numel()), module.numel())].view(-1, 2)
    network = generator.choice([module, module[1], module[1, 1:], module.view(-1, 2), module.mT, module[1].T, shuffled])
    if network is module:
        return network, Part("key")
    if generator.random() < 0.5:
        return network, Part("key", compress_indexes(network))
    network = torch.cat([-torch.ones_like(network), network, -torch.ones_like(network)], generator.randrange(2))
    return network, Part("key", compress_indexes(network[network >= 0]), compress_mask(network >= 0))


def test_pieces_are_the_elements_of_a_fragment_in_each_shard(monkeypatch: pytest.MonkeyPatch) -> None:
    generator = random.Random(0)
    for _ in range(500):
        monkeypatch.setattr("jinhollow.fragments.BLOCK_ELEMENTS", generator.choice([1, 20, 1000]))
        shape = torch.Size([generator.randint(2, 5), generator.randint(2, 5), 2 * generator.randint(1, 3)])
        network, part = draw_parts(generator, module := torch.arange(shape.numel()).view(shape))
        view, shards = generator.choice([module, module.flatten()]), {}
        cuts = [sorted({0, size, generator.choice([0, generator.randrange(size)])}) for size in view.shape]
        for bounds in itertools.product(*map(itertools.pairwise, cuts)):
            shard = view[tuple(itertools.starmap(slice, bounds))]
            shards[Box(tuple(start for start, _ in bounds), tuple(shard.shape), tuple(view.shape))] = shard
        specs = {"key": TensorSpec(shape, torch.int64, Kind.TRAINED)}
        rows = range(*sorted(generator.sample(range(len(network) + 1), 2)))
        declaration, holders = (
            Declaration({"name": Source(list(network.shape), [part])}, specs),
            {box: [rank] for rank, box in enumerate(shards)},
        )
        for elements, pieces in Fragment(declaration, {"key": holders}, {"name": rows}, set(Kind)).blocks["name"]:
            expected, actual = (
                network.flatten()[elements.start : elements.stop].contiguous(),
                torch.full([len(elements)], -1),
            )
            for piece in pieces:
                shard = list(shards.values())[piece.ranks[0]]
                write_elements(actual, piece.locate()[1], piece.read_shard(shard))
                written = torch.full([*shard.shape, generator.randint(1, 2)], -1)[..., 0]
                piece.write_shard(written, piece.read_block(expected))
                assert torch.equal(written, shard.where(torch.isin(shard, expected), -1))
            assert torch.equal(actual, expected) and torch.equal(part.convert_indexes(torch.tensor(elements)), expected)
        assert elements.stop == rows.stop * network[0].numel()


def test_truncated_download_is_connection_error() -> None:
    weights = {"scalar": torch.tensor(2.0), "matrix": torch.randn(3, 5)}
    encoded = safetensors.torch.save(weights, {"format": "pt"})
    torch.testing.assert_close(read_tensors(io.BytesIO(encoded)), weights, rtol=0, atol=0)
    for length in range(len(encoded)):
        with pytest.raises(http.client.IncompleteRead):
            read_tensors(io.BytesIO(encoded[:length]))


@pytest.mark.parametrize(
    ("shapes", "expected"),
    [
        ({"weight": [2, 4], "bias": [2]}, "'weight' has shape [2, 4] in the network and shape [2, 3] in the module"),
        ({"weight": [2, 3]}, "tensor 'bias' is in the module, but not in the network"),
        ({"weight": [2, 3], "bias": [2], "gain": [5]}, "'gain' has shape [5] in the network and is not in the module"),
    ],
)
def test_mismatch_names_tensor_and_shapes(shapes: dict[str, list[int]], expected: str) -> None:
    with pytest.raises(jinhollow.ModelMismatchError) as raised:
        bind_model(nn.Linear(3, 2), shapes)
    assert expected in str(raised.value)


@pytest.mark.parametrize("names", [["0.weight"], ["1.weight"], ["0.weight", "1.weight"]])
def test_tied_weight_is_bound_under_any_of_its_names(names: list[str]) -> None:
    model = nn.Sequential(nn.Embedding(4, 2), nn.Linear(2, 4, bias=False))
    model[1].weight = model[0].weight
    nn.init.constant_(model[0].weight, 2)
    base, ties = {name: torch.ones(4, 2) for name in names}, dict.fromkeys(names[1:], names[0])
    update = compute_update(model, base, ties)
    if ties:
        with pytest.raises(jinhollow.UnsupportedError, match=r"'1\.weight' is a copy of '0\.weight', but another"):
            compute_update(model, base, ties, names[1:])
    assert sorted(update) == names
    assert all(torch.equal(tensor, torch.full((4, 2), -1.0)) for tensor in update.values())


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float64])
def test_update_of_untrained_model_contains_no_rounding_error(dtype: torch.dtype) -> None:
    weight = (model := nn.Linear(8, 8, bias=False)).weight.detach().clone()
    update = compute_update(model.to(dtype), {"weight": weight})["weight"]
    assert update.dtype == torch.float32
    assert not update.any()


def test_channels_last_parameters_are_encoded_row_major() -> None:
    model = nn.Conv2d(3, 4, 2, bias=False).to(memory_format=torch.channels_last)
    update = compute_update(model, {"weight": torch.zeros(4, 3, 2, 2)})
    assert torch.equal(update["weight"], -model.weight)


@pytest.mark.parametrize("wrap", [torch.compile, checkpoint_wrapper, nn.DataParallel])
def test_wrappers_do_not_change_names(tmp_path: Path, wrap: Callable[[nn.Module], nn.Module]) -> None:
    plain = [nn.Sequential(create_model()) for _ in range(2)]
    wrapped = [wrap(nn.Sequential(wrap(create_model()))) for _ in range(2)]
    for saved, loaded in [(plain[0], wrapped[0]), (wrapped[1], plain[1])]:
        jinhollow.save_model(saved, tmp_path / "model.safetensors")
        jinhollow.load_model(loaded, tmp_path / "model.safetensors")
        assert torch.equal(flatten_weights(loaded), flatten_weights(saved))


@pytest.mark.parametrize("model_type", ["mixtral", "gpt_neox", "qwen2_moe"])
def test_converted_checkpoint_is_loaded_and_published_under_its_own_names(tmp_path: Path, model_type: str) -> None:
    options = {"num_experts": 11, "moe_intermediate_size": 8} if model_type == "qwen2_moe" else {}
    saved, loaded = (create_language_model(model_type, **options) for _ in range(2))
    saved.save_pretrained(tmp_path)
    jinhollow.load_model(loaded, tmp_path / "model.safetensors")
    assert torch.equal(flatten_weights(loaded), flatten_weights(saved))

    weights = safetensors.torch.load_file(tmp_path / "model.safetensors")
    assert set(weights) != set(loaded.state_dict())
    for parameter in loaded.parameters():
        nn.init.zeros_(parameter)
    torch.testing.assert_close(compute_update(loaded, weights), weights, rtol=0, atol=0)


def test_module_with_more_experts_than_network_is_refused(tmp_path: Path) -> None:
    create_language_model("mixtral", num_local_experts=3).save_pretrained(tmp_path)
    with pytest.raises(jinhollow.ModelMismatchError, match=r"down_proj' has shape \[4, .* only 6048 elements"):
        jinhollow.load_model(create_language_model("mixtral", num_local_experts=4), tmp_path / "model.safetensors")


def test_buffer_without_kind_is_loaded(tmp_path: Path) -> None:
    saved, loaded = (nn.utils.parametrizations.spectral_norm(nn.Linear(4, 4)) for _ in range(2))
    safetensors.torch.save_file(saved.state_dict(), tmp_path / "model.safetensors")
    jinhollow.load_model(loaded, tmp_path / "model.safetensors")
    torch.testing.assert_close(loaded.state_dict(), saved.state_dict(), rtol=0, atol=0)


def test_saved_model_marks_buffers_and_frozen_tensors(tmp_path: Path) -> None:
    model, path = nn.Linear(2, 2), tmp_path / "model.safetensors"
    model.bias.requires_grad_(False)
    for name, size in {"average": 8, "codebook": 1 << 15, "table": 1 << 15}.items():
        model.register_buffer(name, torch.ones(size))
    model.register_buffer("mask", torch.tensor([0, -torch.inf]))
    model.register_buffer("cache", torch.ones(2), persistent=False)

    def save_kinds(**options: object) -> dict[str, str]:
        jinhollow.save_model(model, path, **options)
        with safetensors.safe_open(path, "pt") as file:
            return dict.fromkeys(file.keys(), "") | json.loads(file.metadata()["jinhollow_kinds"])

    model.tied = model.weight
    expected = {"weight": "", "tied": "alias", "average": "averaged", "mask": "local"}
    assert save_kinds() == expected | dict.fromkeys(["codebook", "table", "bias"], "frozen")
    assert save_kinds(include_frozen=False) == expected | dict.fromkeys(["codebook", "table", "bias"], "local")
    expected |= {"codebook": "averaged", "table": "local", "bias": "frozen"}
    assert save_kinds(averaged=["codebook"], local=["t?ble"]) == expected


def create_layers(layer_count: int) -> nn.Sequential:
    return nn.Sequential(*(nn.Linear(2, 2) for _ in range(layer_count)))


def create_pair(is_first_trained: bool) -> nn.Module:
    return nn.ModuleDict({"first": create_layers(2).requires_grad_(is_first_trained), "second": create_layers(2)})


def create_layers_with_buffer(*, persistent: bool) -> nn.Module:
    model = create_layers(2)
    model.register_buffer("table", torch.ones(2), persistent=persistent)
    return model


@pytest.mark.parametrize(
    ("model", "local", "expected_error"),
    [
        (create_layers(3), [], "local=['2.bias', '2.weight']"),
        (create_layers(3).requires_grad_(False), [], "local=['2.bias', '2.weight']"),
        (create_layers(3), ["2"], None),
        (create_layers(3), ["2.weight"], "local=['2.bias']"),
        (create_layers(3), ["*.bias", "2.*"], "'0.bias' is trained in this run, so local must not match it"),
        (create_layers(1), [], "'1.bias' has shape [2] in the network and is not in the module"),
        (create_layers(1), ["1"], None),
        (create_layers_with_buffer(persistent=True), [], "local=['table']"),
        (create_layers_with_buffer(persistent=False), [], None),
        (create_pair(is_first_trained=False), [], "tensor 'first.0.bias' is in the module"),
        (create_pair(is_first_trained=True), [], "tensor 'second.0.bias' is in the module"),
        (create_pair(is_first_trained=True), ["first"], None),
        (nn.ModuleDict({"model": create_layers(2), "teacher": create_layers(9)}), ["teacher"], None),
        (nn.ModuleDict({"model": create_layers(2), "head": nn.Sequential(create_layers(9))}), [], "['head.*.*.bias', "),
    ],
)
def test_every_tensor_is_declared(
    tmp_path: Path, model: nn.Module, local: list[str], expected_error: str | None
) -> None:
    jinhollow.save_model(saved := create_layers(2), path := tmp_path / "model.safetensors")
    if expected_error:
        with pytest.raises(jinhollow.ModelMismatchError, match=re.escape(expected_error)):
            jinhollow.load_model(model, path, local=local)
    else:
        jinhollow.load_model(model, path, local=local)
        loaded_names = [name for name, tensor in model.named_parameters() if torch.equal(tensor, saved[0].weight)]
        assert len(loaded_names) == 1 and not loaded_names[0].startswith(tuple(local))


def test_invalid_declarations_are_refused(tmp_path: Path) -> None:
    jinhollow.save_model(model := create_layers(2), path := tmp_path / "model.safetensors")
    with pytest.raises(TypeError, match="expected a list"):
        jinhollow.load_model(model, path, local="head")
    for ties in ({"0.bias": "unknown"}, {"0.bias": "1.bias", "1.bias": "0.bias"}):
        with pytest.raises(ValueError, match="ties maps"):
            jinhollow.load_model(model, path, ties=ties)


def test_inexact_conversion_of_integer_tensor_is_refused(tmp_path: Path) -> None:
    model, path = nn.Linear(2, 2), tmp_path / "model.safetensors"
    model.register_buffer("seeds", torch.tensor([0.5]).repeat(1 << 15))
    jinhollow.save_model(model, path)
    model.seeds = torch.full([1 << 15], 2**24 + 1)
    with pytest.raises(jinhollow.ModelMismatchError, match="'seeds'"):
        jinhollow.load_model(model, path)
    with pytest.raises(ValueError, match="'seeds'"):
        jinhollow.save_model(model, path)


@pytest.mark.parametrize("is_created_in_inference_mode", [False, True])
def test_buffers_are_loaded_in_and_after_inference_mode(tmp_path: Path, is_created_in_inference_mode: bool) -> None:
    saved, loaded = nn.Linear(4, 4), nn.Linear(4, 4)
    saved.register_buffer("indexes", torch.arange(12).view(3, 4) % 4)
    jinhollow.save_model(saved, path := tmp_path / "model.safetensors", include_frozen=True)
    with torch.inference_mode(is_created_in_inference_mode):
        loaded.register_buffer("indexes", torch.zeros(4, dtype=torch.int64).expand(3, 4))
    for is_inference_mode in (True, False):
        with torch.inference_mode(is_inference_mode):
            jinhollow.load_model(loaded, path)
        assert torch.equal(loaded.indexes, saved.indexes)
        assert loaded.indexes.is_inference() == is_created_in_inference_mode
