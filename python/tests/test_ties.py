"""Two names are one tensor in a module if and only if the genesis file, or `ties`, says so."""

import copy
import re
import subprocess
from pathlib import Path

import pytest
import safetensors.torch
import torch
from localnet import run_localnet
from regression import INITIAL, Job
from support import LAB_COUNT, LONG_ROUND_SECONDS, STEP_COUNT, StartNetwork, flatten_weights, run_labs

import jinhollow


def create_tied_job(seed: int = 0) -> Job:
    job = Job(seed)
    job.model[2].bias = job.model[0].bias
    job.optimizer = torch.optim.Adam(job.model.parameters(), lr=0.003)
    return job


@pytest.mark.parametrize("relative_distance", [0, 0.01, 10])
def test_copies_in_genesis_file_are_tied_only_by_declaration(
    start_network: StartNetwork, tmp_path: Path, relative_distance: float
) -> None:
    initial = copy.deepcopy(INITIAL)
    initial[2].bias.data = initial[0].bias.data + relative_distance * initial[0].bias.data.roll(1)
    nodes, ties = start_network(initial), {"0.bias": "2.bias"}
    with pytest.raises(jinhollow.ModelMismatchError, match=re.escape(f"ties={ties}")):
        create_tied_job().open_lab(nodes[0].create_client())
    with pytest.raises(jinhollow.ModelMismatchError, match=r"'0\.bias' is an alias of '2\.bias'"):
        Job().open_lab(nodes[0].create_client(), ties=ties)

    def train_lab(client: jinhollow.Client, seed: int) -> Job:
        with (job := create_tied_job(seed)).open_lab(client, ties=ties):
            assert torch.equal(job.model[0].bias, initial[2].bias)
            job.run_steps(STEP_COUNT)
        return job

    job, loaded = run_labs(nodes, train_lab)[0], create_tied_job().model
    assert torch.equal(job.model[0].bias, nodes[0].create_client().get_weights(1)["2.bias"])
    (path := tmp_path / "export.safetensors").write_bytes(nodes[0].create_client().get_model(1))
    with pytest.raises(jinhollow.ModelMismatchError, match=re.escape(f"ties={ties}")):
        jinhollow.load_model(loaded, path)
    jinhollow.load_model(loaded, path, ties=ties)
    assert torch.equal(flatten_weights(loaded), flatten_weights(job.model))


def test_alias_needs_no_declaration_also_in_run_that_export_founds(
    start_network: StartNetwork, binary: Path, tmp_path: Path
) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> Job:
        with (job := create_tied_job(seed)).open_lab(client):
            job.run_steps(STEP_COUNT)
        return job

    nodes = start_network(create_tied_job().model)
    trained = run_labs(nodes, train_lab)[0].model
    (directory := tmp_path / "continued").mkdir()
    command = [binary, "model", "export", "--output", path := directory / "export.safetensors"]
    subprocess.run(command, env=nodes[0].get_environment(), check=True)
    exported = safetensors.torch.load_file(path)
    assert torch.equal(exported["2.bias"], exported["0.bias"])
    jinhollow.load_model(loaded := create_tied_job().model, path)
    assert torch.equal(flatten_weights(loaded), flatten_weights(trained))

    with run_localnet(binary, directory, path, lab_count=LAB_COUNT, round_seconds=LONG_ROUND_SECONDS) as continued:
        (job := create_tied_job()).open_lab(continued[0].create_client()).abort()
        assert torch.equal(flatten_weights(job.model), flatten_weights(trained))
        with pytest.raises(jinhollow.ModelMismatchError, match=r"'2\.bias' is an alias of '0\.bias'"):
            Job().open_lab(continued[0].create_client())
