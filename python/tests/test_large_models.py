"""The download that overwrites the previous base, which only large models use."""

import errno
import io
import math
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import pytest
import torch
from localnet import Node
from support import STEP_COUNT, StartNetwork, Trainer, create_model, flatten_weights, get_weights, start_thread

import jinhollow
from jinhollow import synchronizer


class TruncatingClient(jinhollow.Client):
    """Receives only half of model 2, `failure_count` times."""

    def __init__(self, node: Node, failure_count: float) -> None:
        super().__init__(node.api_url, node.api_token)
        self._failure_count = failure_count
        self.truncation_count = 0

    @contextmanager
    def open_model(self, round_number: int, wait: float = 0) -> Iterator[Any]:
        encoded = self.get_model(round_number, wait)
        if round_number == 2 and self.truncation_count < self._failure_count:
            self.truncation_count += 1
            encoded = encoded[: len(encoded) // 2]
        yield io.BytesIO(encoded)


def list_base_addresses(trainer: Trainer) -> list[int]:
    assert trainer.lab._leader
    return [tensor.data_ptr() for tensor in trainer.lab._leader.base.values()]


def test_interrupted_download_never_loads_a_mixed_base(
    start_network: StartNetwork, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(synchronizer, "_LARGE_BASE_BYTES", 0)
    nodes = start_network(create_model())
    retrying = [Trainer(TruncatingClient(node, index), index) for index, node in enumerate(nodes[:3])]
    cut_off = Trainer(client := TruncatingClient(nodes[3], math.inf), 3)
    addresses = [list_base_addresses(trainer) for trainer in retrying]
    futures = [start_thread(trainer.run_rounds, 2) for trainer in retrying]
    cut_off.run_steps(2 * STEP_COUNT - 1)
    # close() then reaches its timeout only after a download has failed.
    monkeypatch.setattr(
        cut_off.lab._leader.schedule,
        "_get_close_deadline",
        lambda: math.inf if cut_off.lab.published_round == 2 and client.truncation_count < 2 else -math.inf,
    )
    cut_off.lab.close()

    certified = flatten_weights(get_weights(nodes[0].create_client(), 2))
    for future, expected_addresses in zip(futures, addresses, strict=True):
        trainer = future.result()
        assert trainer.lab.has_certified_weights and torch.equal(flatten_weights(trainer.model), certified)
        assert list_base_addresses(trainer) == expected_addresses
    assert client.truncation_count >= 2 and cut_off.lab.has_certified_weights
    assert torch.equal(flatten_weights(cut_off.model), flatten_weights(get_weights(nodes[0].create_client(), 1)))


def test_full_temporary_directory_is_reported_at_start(
    start_network: StartNetwork, monkeypatch: pytest.MonkeyPatch
) -> None:
    class FullFile(io.BytesIO):
        def write(self, _: Any) -> int:
            raise OSError(errno.ENOSPC, "no space left")

    monkeypatch.setattr(synchronizer, "_LARGE_BASE_BYTES", 0)
    client = start_network(create_model())[0].create_client()
    monkeypatch.setattr(synchronizer.tempfile, "TemporaryFile", FullFile)
    with pytest.raises(RuntimeError, match="no space left; set TMPDIR"):
        Trainer(client, 0)
