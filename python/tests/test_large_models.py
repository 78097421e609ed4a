"""The copies of the weights take little host memory, and no download leaves a part of a model in them."""

import copy
import cProfile
import errno
import io
import math
import multiprocessing
import os
import pstats
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
import torch
from localnet import Node
from ranks import start_ranks
from support import (
    STEP_COUNT,
    StartNetwork,
    Trainer,
    create_model,
    flatten_weights,
    get_weights,
    run_labs,
    start_thread,
)
from synthetic_node import SyntheticClient, read_memory_bytes, reset_peak_memory, run_overlapped_round
from torch import distributed, nn
from torch.distributed import fsdp
from torch.utils.data import DataLoader

import jinhollow
from jinhollow.copies import HostFile
from jinhollow.tensors import get_scratch


class TruncatingClient(jinhollow.Client):
    """Receives only half of model 2, `failure_count` times."""

    def __init__(self, node: Node, failure_count: float) -> None:
        super().__init__(node.api_url, node.api_token)
        self._failure_count = failure_count
        self.truncation_count = 0

    @contextmanager
    def open_fragment(self, round_number: int, fragment_index: int, wait: float = 0) -> Iterator[Any]:
        encoded = self.get_model(round_number, wait)
        if round_number == 2 and self.truncation_count < self._failure_count:
            self.truncation_count += 1
            encoded = encoded[: len(encoded) // 2]
        yield io.BytesIO(encoded)


def test_interrupted_download_never_loads_a_mixed_base(
    start_network: StartNetwork, monkeypatch: pytest.MonkeyPatch
) -> None:
    nodes = start_network(create_model())
    retrying = [Trainer(TruncatingClient(node, index), index) for index, node in enumerate(nodes[:3])]
    cut_off = Trainer(client := TruncatingClient(nodes[3], math.inf), 3)
    futures = [start_thread(trainer.run_rounds, 2) for trainer in retrying]
    cut_off.run_steps(2 * STEP_COUNT - 1)
    # close() then reaches its timeout only after a download has failed.
    monkeypatch.setattr(
        schedule := cut_off.lab._leader.schedule,
        "_get_close_deadline",
        lambda: math.inf if schedule.submission.round_number == 2 and client.truncation_count < 2 else -math.inf,
    )
    cut_off.lab.close()

    certified = flatten_weights(get_weights(nodes[0].create_client(), 2))
    for future in futures:
        trainer = future.result()
        assert trainer.lab.has_certified_weights and torch.equal(flatten_weights(trainer.model), certified)
    assert client.truncation_count >= 2 and cut_off.lab.has_certified_weights
    assert torch.equal(flatten_weights(cut_off.model), flatten_weights(get_weights(nodes[0].create_client(), 1)))


def measure_added_bytes(fragment_count: int) -> float:
    """Return this rank's peak of host memory per parameter of the whole model, through a cycle with evaluations."""
    distributed.init_process_group("gloo")
    jinhollow.fragments.BLOCK_ELEMENTS = 1 << 16
    for row_count in (16, 8192):  # The first pass pages in the code.
        model = nn.Sequential(*(nn.Linear(1024, row_count, bias=False) for _ in range(4)))
        if distributed.get_world_size() > 1:
            fsdp.fully_shard(model, mesh=distributed.init_device_mesh("cpu", (distributed.get_world_size(),)))
        for parameter in model.parameters():
            parameter.grad = torch.ones_like(parameter)
        optimizer, start_bytes = torch.optim.SGD(model.parameters()), reset_peak_memory()
        client = None if distributed.get_rank() else SyntheticClient(model, fragment_count)
        with jinhollow.Lab(
            model, optimizer, client=client, steps_per_round=6, overlap=True, evaluate=lambda *_: None
        ) as lab:
            for _ in range(max(fragment_count, 2)):
                run_overlapped_round(lab, optimizer, client)
    return (read_memory_bytes() - start_bytes) / sum(parameter.numel() for parameter in model.parameters())


@pytest.mark.skipif(sys.platform != "linux", reason="reads /proc")
@pytest.mark.parametrize(("rank_count", "fragment_count"), [(1, 1), (2, 1), (1, 4)])
def test_host_memory_is_divided_among_ranks(tmp_path: Path, rank_count: int, fragment_count: int) -> None:
    with start_ranks(Node(0, "", "", []), tmp_path, rank_count, measure_added_bytes, fragment_count) as wait_for_ranks:
        # The snapshot and the probe. The allowance is 8 MB, for blocks and threads.
        assert max(wait_for_ranks()) < (4 / fragment_count + 1) / rank_count + 0.25


def test_long_downloads_are_logged(monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture) -> None:
    class JoiningClient(SyntheticClient):
        received_bytes = 0

        def get_status(self, round_number: int = 0, wait: float = 0) -> jinhollow.Status:
            self.received_bytes += 10**9
            download = {"received_bytes": self.received_bytes, "total_bytes": 4 * 10**9}
            status = super().get_status(round_number, wait)
            return replace(status, current=False, checkpoint_download=download) if self.received_bytes < 4e9 else status

    monkeypatch.setattr("jinhollow.reporter._PROGRESS_SECONDS", 0)
    caplog.set_level("INFO", "jinhollow")
    model = nn.Linear(1024, 2048, bias=False)
    jinhollow.Lab(model, torch.optim.SGD(model.parameters()), client=JoiningClient(model, 1)).abort()
    assert "75% of a checkpoint of 4.0 GB" in caplog.text and "downloaded 4 of 8 MB" in caplog.text


def test_full_temporary_directory_is_reported_at_start(
    start_network: StartNetwork, monkeypatch: pytest.MonkeyPatch
) -> None:
    class FullFile(io.BytesIO):
        raw = io.BytesIO()

        def write(self, _: Any) -> int:
            raise OSError(errno.ENOSPC, "no space left")

    client = start_network(create_model())[0].create_client()
    monkeypatch.setattr("tempfile.TemporaryFile", lambda **_: FullFile())
    with pytest.raises(RuntimeError, match="no space left; set TMPDIR"):
        Trainer(client, 0)


def test_unusable_temporary_directory_is_not_replaced(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TMPDIR", str(tmp_path / "missing"))
    monkeypatch.setattr("tempfile.tempdir", None)
    with pytest.raises(RuntimeError, match=f"weights in {tmp_path / 'missing'}: .* set TMPDIR"):
        HostFile()


@pytest.mark.skipif(sys.platform != "linux", reason="reads /proc")
def test_forked_workers_neither_keep_nor_change_copies(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def measure_disk_bytes(*_: object) -> int:
        paths = [path for path in Path("/proc/self/fd").iterdir() if str(tmp_path) in os.path.realpath(path)]
        return sum(path.stat().st_size for path in paths)

    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr("tempfile.tempdir", None)
    files = [HostFile()]
    os.write(files[0]._file.fileno(), bytes(1000))
    options = {"num_workers": 1, "multiprocessing_context": "fork"}
    list(DataLoader([0], worker_init_fn=lambda _: files.clear(), **options))
    assert measure_disk_bytes() == 1000
    loader = DataLoader([0], collate_fn=measure_disk_bytes, persistent_workers=True, **options)
    list(loader)
    files.clear()
    assert list(loader) == [0]


def test_forked_rank_has_its_own_scratch_memory() -> None:
    values = get_scratch("piece", 4, torch.float32).zero_()
    process = multiprocessing.get_context("fork").Process(
        target=lambda: get_scratch("piece", 4, torch.float32).fill_(1)
    )
    process.start()
    process.join()
    assert process.exitcode == 0 and not values.any()


SLOW_ROUND = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/bug-many-tensors-block-loop.md")


@pytest.mark.parametrize("max_call_count", [150, pytest.param(80, marks=SLOW_ROUND)])
def test_round_makes_few_calls_per_tensor(start_network: StartNetwork, max_call_count: int) -> None:
    tensor_count = 2000
    model = nn.Sequential(*(nn.Linear(4, 4, bias=False) for _ in range(tensor_count)))
    nodes = start_network(model)

    def count_calls(client: jinhollow.Client, index: int) -> int:
        optimizer = torch.optim.SGD((own := copy.deepcopy(model)).parameters())
        for parameter in own.parameters():
            parameter.grad = torch.randn_like(parameter)
        with jinhollow.Lab(own, optimizer, steps_per_round=2, client=client):
            optimizer.step()
            if index:
                return optimizer.step()
            (profile := cProfile.Profile()).runcall(optimizer.step)
        return pstats.Stats(profile).total_calls

    assert run_labs(nodes, count_calls)[0] < max_call_count * tensor_count
