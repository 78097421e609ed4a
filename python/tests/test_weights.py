import http.client
import io
import json
from collections.abc import Callable
from pathlib import Path

import pytest
import safetensors.torch
import torch
from pretrained import create_language_model
from support import create_model, flatten_weights
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

import jinhollow
from jinhollow.encoding import read_tensors
from jinhollow.weights import ModelBinding


def encode_update(binding: ModelBinding, base: dict[str, torch.Tensor], snapshot: dict[str, torch.Tensor]) -> bytes:
    return bytes(binding.encode_update(base, snapshot, 0))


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
        ({"weight": [2, 3]}, "trainable tensor 'bias' has shape [2] in the module and is not in the network"),
        ({"weight": [2, 3], "bias": [2], "gain": [5]}, "'gain' has shape [5] in the network and is not in the module"),
    ],
)
def test_mismatch_names_tensor_and_shapes(shapes: dict[str, list[int]], expected: str) -> None:
    with pytest.raises(jinhollow.ModelMismatchError) as raised:
        ModelBinding(nn.Linear(3, 2), shapes)
    assert expected in str(raised.value)


@pytest.mark.parametrize("names", [["0.weight"], ["1.weight"], ["0.weight", "1.weight"]])
def test_tied_weight_is_bound_under_any_of_its_names(names: list[str]) -> None:
    model = nn.Sequential(nn.Embedding(4, 2), nn.Linear(2, 4, bias=False))
    model[1].weight = model[0].weight
    binding = ModelBinding(model, dict.fromkeys(names, (4, 2)))
    base = binding.convert_weights({name: torch.ones(4, 2) for name in names}, binding.shared)
    snapshot = {"0.weight": torch.full((4, 2), 2.0)}
    assert list(base) == list(snapshot)

    update = safetensors.torch.load(encode_update(binding, base, snapshot))
    assert sorted(update) == names
    assert all(torch.equal(tensor, torch.full((4, 2), -1.0)) for tensor in update.values())


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float64])
def test_update_of_untrained_model_contains_no_rounding_error(dtype: torch.dtype) -> None:
    binding = ModelBinding(nn.Linear(8, 8, bias=False, dtype=dtype), {"weight": [8, 8]})
    weight = torch.randn(8, 8)
    base, snapshot = binding.convert_weights({"weight": weight}, binding.shared), {"weight": weight.to(dtype)}

    update = safetensors.torch.load(encode_update(binding, base, snapshot))["weight"]
    assert update.dtype == torch.float32
    assert not update.any()


def test_tie_of_independent_tensors_with_common_mean_is_refused() -> None:
    norm = nn.LayerNorm(64, bias=False)
    binding = ModelBinding(nn.Sequential(norm, norm), {"0.weight": [64], "1.weight": [64]})
    with pytest.raises(jinhollow.ModelMismatchError, match="differ in the network"):
        binding.check_ties({name: 1 + 0.05 * torch.randn(64) for name in ("0.weight", "1.weight")})


def test_channels_last_parameters_are_encoded_row_major() -> None:
    model = nn.Conv2d(3, 4, 2, bias=False).to(memory_format=torch.channels_last)
    binding = ModelBinding(model, {"weight": [4, 3, 2, 2]})
    snapshot = binding.allocate_snapshot()
    snapshot["weight"].copy_(model.weight.detach())

    update = safetensors.torch.load(encode_update(binding, {"weight": torch.zeros(4, 3, 2, 2)}, snapshot))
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
    binding = ModelBinding(loaded, {name: tensor.shape for name, tensor in weights.items()})
    update = encode_update(binding, binding.convert_weights(weights, binding.shared), binding.allocate_snapshot())
    torch.testing.assert_close(safetensors.torch.load(update), weights, rtol=0, atol=0)


def test_module_with_more_experts_than_network_is_refused(tmp_path: Path) -> None:
    create_language_model("mixtral", num_local_experts=3).save_pretrained(tmp_path)
    with pytest.raises(jinhollow.ModelMismatchError, match=r"down_proj' has shape \[4, .* only 6048 of its elements"):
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

    expected = {"weight": "", "average": "averaged"}
    assert save_kinds() == expected
    expected |= {"codebook": "averaged", "table": "frozen", "bias": "frozen"}
    assert save_kinds(averaged=["codebook"], include_frozen=True) == expected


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
