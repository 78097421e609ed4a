"""A module may tie network tensors that differ only if they are the diverged copies of an earlier run."""

import copy
import io
import struct
from contextlib import AbstractContextManager
from typing import Any

import pytest
import safetensors.torch
import torch
from regression import INITIAL, Job
from support import STEP_COUNT, TIMEOUT_SECONDS, StartNetwork, run_labs
from test_end_states import start_round
from test_invariant import tie_parameters
from torch import nn

import jinhollow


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


def test_tie_of_trained_copies_in_checkpoint_is_accepted(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture
) -> None:
    def train_lab(client: jinhollow.Client, index: int) -> None:
        job, base = Job(10 + index), client.get_weights(0, wait=TIMEOUT_SECONDS)
        tie_parameters(job)
        job.model.load_state_dict(base)
        initial = copy.deepcopy(job.model.state_dict())
        job.run_steps(STEP_COUNT)
        update = {name: initial[name] - value for name, value in job.model.state_dict().items()}
        client.get_status(1, wait=TIMEOUT_SECONDS)
        client.publish_update(1, safetensors.torch.save(update))

    nodes = start_network(create_model_with_similar_biases(0.1))
    run_labs(nodes, train_lab)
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
