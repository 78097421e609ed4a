"""The download that overwrites the previous base, which only large models use."""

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
from jinhollow import leader, synchronizer


class TruncatingClient(jinhollow.Client):
    """Receives only half of model 2, `failure_count` times."""

    def __init__(self, node: Node, failure_count: float) -> None:
        super().__init__(node.api_url, node.api_token)
        self._failure_count = failure_count

    @contextmanager
    def open_model(self, round_number: int, wait: float = 0) -> Iterator[Any]:
        encoded = self.get_model(round_number, wait)
        if round_number == 2 and self._failure_count > 0:
            self._failure_count -= 1
            encoded = encoded[: len(encoded) // 2]
        yield io.BytesIO(encoded)


def list_base_addresses(trainer: Trainer) -> list[int]:
    assert trainer.lab._leader and trainer.lab._leader._round
    return [tensor.data_ptr() for tensor in trainer.lab._leader._round.base.values()]


def test_interrupted_download_never_loads_a_mixed_base(
    start_network: StartNetwork, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(synchronizer, "_LARGE_BASE_BYTES", 0)
    monkeypatch.setattr(leader, "_SHORT_CLOSE_SECONDS", 1)
    nodes = start_network(create_model())
    retrying = [Trainer(TruncatingClient(node, index), index) for index, node in enumerate(nodes[:3])]
    cut_off = Trainer(TruncatingClient(nodes[3], math.inf), 3)
    addresses = [list_base_addresses(trainer) for trainer in retrying]
    futures = [start_thread(trainer.run_rounds, 2) for trainer in retrying]
    cut_off.run_steps(2 * STEP_COUNT - 1)
    trained = flatten_weights(cut_off.model)
    open_round = cut_off.lab._leader and cut_off.lab._leader._round
    assert open_round
    # close() then reaches its timeout only after the download has begun.
    monkeypatch.setattr(
        cut_off.lab._leader,
        "_get_close_deadline",
        lambda: math.inf if open_round.snapshot_taken.is_set() and open_round.overwrite_time < 0 else -math.inf,
    )
    cut_off.lab.close()

    certified = flatten_weights(get_weights(nodes[0].create_client(), 2))
    for future, expected_addresses in zip(futures, addresses, strict=True):
        trainer = future.result()
        assert trainer.lab.has_certified_weights and torch.equal(flatten_weights(trainer.model), certified)
        assert list_base_addresses(trainer) == expected_addresses
    assert not cut_off.lab.has_certified_weights and torch.equal(flatten_weights(cut_off.model), trained)
