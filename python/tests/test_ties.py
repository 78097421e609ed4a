"""A module may tie network tensors that differ only if they are the diverged copies of an earlier run."""

import copy
import io
import struct
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import Any

import pytest
import safetensors.torch
import torch
from localnet import run_localnet
from regression import INITIAL, Job
from support import LAB_COUNT, LONG_ROUND_SECONDS, STEP_COUNT, TIMEOUT_SECONDS, StartNetwork, run_labs
from test_end_states import start_round
from test_invariant import tie_parameters
from torch import nn

import jinhollow
from jinhollow.weights import ModelBinding


def create_model_with_similar_biases(relative_distance: float) -> nn.Module:
    model = copy.deepcopy(INITIAL)
    bias = model[0].bias.data
    model[2].bias.data = bias + relative_distance * bias.roll(1)
    return model


def open_tied_lab(client: jinhollow.Client) -> jinhollow.Lab:
    job = Job()
    tie_parameters(job)
    job.optimizer = torch.optim.Adam(job.model.parameters())
    return job.open_lab(client)


WITHIN_COMPRESSION_ERROR = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="known issue: a wrong tie within compression error only warns"
)


@pytest.mark.parametrize("relative_distance", [0.1, pytest.param(0.01, marks=WITHIN_COMPRESSION_ERROR)])
def test_tie_of_similar_tensors_is_refused(start_network: StartNetwork, relative_distance: float) -> None:
    node = start_network(create_model_with_similar_biases(relative_distance))[0]
    with pytest.raises(jinhollow.ModelMismatchError, match="differ in the network"):
        open_tied_lab(node.create_client()).abort()


class ContinuedRunClient(jinhollow.Client):
    """Gets the state after round 1 as model 0, as in a run that this checkpoint has founded."""

    def _open(self, method: str, path: str, *arguments: Any) -> AbstractContextManager[Any]:
        return super()._open(method, path.replace("/0?", "/1?"), *arguments)


def publish_tied_update(client: jinhollow.Client, index: int) -> None:
    job, base = Job(10 + index), client.get_weights(0, wait=TIMEOUT_SECONDS)
    tie_parameters(job)
    job.model.load_state_dict(base)
    initial = copy.deepcopy(job.model.state_dict())
    job.run_steps(STEP_COUNT)
    update = {name: initial[name] - value for name, value in job.model.state_dict().items()}
    client.get_status(1, wait=TIMEOUT_SECONDS)
    client.publish_update(1, safetensors.torch.save(update))


def test_tie_of_trained_copies_in_checkpoint_is_accepted(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture
) -> None:
    nodes = start_network(create_model_with_similar_biases(0.1))
    run_labs(nodes, publish_tied_update)
    open_tied_lab(ContinuedRunClient(nodes[0].api_url, nodes[0].api_token)).abort()
    assert "ties '0.bias' and '2.bias'" in caplog.text


@pytest.mark.parametrize("relative_distance", [0.1, 0.3])
def test_tie_of_different_tensors_in_checkpoint_is_refused(
    start_network: StartNetwork, relative_distance: float
) -> None:
    nodes = start_network(create_model_with_similar_biases(relative_distance))
    start_round(nodes, 1).result(TIMEOUT_SECONDS)
    with pytest.raises(jinhollow.ModelMismatchError, match="differ in the network"):
        open_tied_lab(ContinuedRunClient(nodes[0].api_url, nodes[0].api_token)).abort()


def test_tie_of_diverged_copies_with_equal_updates_is_accepted(start_network: StartNetwork) -> None:
    nodes, generator = start_network(create_model_with_similar_biases(0.4)), torch.Generator().manual_seed(0)
    for node in nodes:
        update = {
            name: 0.01 * torch.randn(value.shape, generator=generator) for name, value in INITIAL.named_parameters()
        }
        update["2.bias"] = update["0.bias"].clone()
        node.create_client().get_status(1, wait=TIMEOUT_SECONDS)
        node.create_client().publish_update(1, safetensors.torch.save(update))
    open_tied_lab(ContinuedRunClient(nodes[0].api_url, nodes[0].api_token)).abort()


@pytest.mark.parametrize("momentum", [0, 1])
def test_momenta_of_version_1_checkpoint_are_decoded(monkeypatch: pytest.MonkeyPatch, momentum: int) -> None:
    header = struct.pack("<4sII4sIQ560x", b"JHCP", 1, 0, b"JHMS", 1, 100)
    shifts, weights = struct.pack("2B62x", 0, 1), struct.pack("<128i", *range(128))
    values = struct.pack("<128i", *[momentum << 27] * 64, *[momentum << 26] * 64)
    client = jinhollow.Client("http://127.0.0.1", "token")
    monkeypatch.setattr(client, "_open", lambda *_: io.BytesIO(header + shifts + weights + values))
    momenta = client._get_initial_momenta({"first": [50], "second": [5, 10]}, ["second"], 0)
    assert torch.equal(momenta["second"], torch.ones(5, 10)) if momentum else not momenta


@pytest.mark.parametrize(
    ("size", "drift", "momentum_factors", "is_accepted"),
    [
        (1, 0.1, (1, 1), True),
        (2, 0.3, (1, -1), True),
        (64, 0.9, (1, 0.9), True),
        (64, 0.9, (1, -1), False),
        (64, 0.9, (0, 0), False),
    ],
)
def test_tie_in_checkpoint_is_refused_only_with_evidence(
    size: int, drift: float, momentum_factors: tuple[float, float], is_accepted: bool
) -> None:
    names, norm, generator = ["0.weight", "1.weight"], nn.LayerNorm(size, bias=False), torch.Generator().manual_seed(0)
    values, error, momentum = torch.randn(3, size, generator=generator)
    weights = dict(zip(names, (values, values + drift * error), strict=True))
    momenta = {name: factor * momentum for name, factor in zip(names, momentum_factors, strict=True)}
    binding = ModelBinding(nn.Sequential(norm, norm), {name: [size] for name in names})
    with nullcontext() if is_accepted else pytest.raises(jinhollow.ModelMismatchError, match="differ in the network"):
        binding.check_ties(weights, lambda: momenta)


@pytest.mark.xfail(strict=True, raises=jinhollow.ModelMismatchError, reason="known issue: an export records no ties")
def test_tie_of_diverged_copies_in_plain_export_is_accepted(
    start_network: StartNetwork, binary: Path, tmp_path: Path
) -> None:
    nodes = start_network(create_model_with_similar_biases(0.1))
    run_labs(nodes, publish_tied_update)
    (directory := tmp_path / "continued").mkdir()
    (path := directory / "export.safetensors").write_bytes(nodes[0].create_client().get_model(1, wait=TIMEOUT_SECONDS))
    with run_localnet(binary, directory, path, lab_count=LAB_COUNT, round_seconds=LONG_ROUND_SECONDS) as continued:
        open_tied_lab(continued[0].create_client()).abort()
