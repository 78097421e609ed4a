"""A probe has the lab's gradients on the node's sample, and its scores set the other labs' standing."""

from pathlib import Path

import pytest
import torch
from ranks import start_ranks
from support import STEP_COUNT, StartNetwork, Trainer, create_model, run_labs
from torch import distributed, nn
from torch.distributed import fsdp

import jinhollow
from jinhollow import probe
from jinhollow.tensors import is_sharded

# On an overloaded host the node may take longer than a lab waits for it.
TIMEOUT_SECONDS = 120.0


def check_probe(actual: torch.Tensor, expected: torch.Tensor) -> None:
    assert torch.equal(actual[1], expected[1].float())
    # The earlier gradient has 3 mantissa bits, down to 2^-15 of its tensor's largest value.
    torch.testing.assert_close(actual[0], expected[0].float(), rtol=1 / 16, atol=float(expected.abs().max()) / 2**16)


def record_probe(mode: str) -> tuple[torch.Tensor, torch.Tensor] | None:
    """Return on rank 0 the probe of round 1, and the first gradients of the rounds 1 and 2 on its sample."""
    distributed.init_process_group("gloo")
    probe._TIMEOUT_SECONDS = TIMEOUT_SECONDS
    model, probes, gradients = create_model(), {}, []
    names = dict(model.named_parameters()).keys()
    if mode == "ddp":
        wrapper: nn.Module = nn.parallel.DistributedDataParallel(model)
    else:
        mesh, placement = distributed.init_device_mesh("cpu", (2,)), distributed.tensor.Shard
        wrapper = fsdp.fully_shard(model, mesh=mesh, shard_placement_fn=lambda tensor: placement(tensor.dim() - 1))

    class RecordingClient(jinhollow.Client):
        def compute_scores(self, round_number: int, probe: bytes) -> str:
            probes[round_number] = torch.frombuffer(bytearray(probe), dtype=torch.float32).view(2, -1)
            return super().compute_scores(round_number, probe)

    def record_gradient(*_: object) -> None:
        grads = {name: model.get_parameter(name).grad for name in names}
        gradients.append(
            {name: (grad.full_tensor() if is_sharded(grad) else grad).clone() for name, grad in grads.items()}
        )

    client = RecordingClient() if distributed.get_rank() == 0 else None
    trainer = Trainer(client, 100 + distributed.get_rank(), wrapper)
    trainer.optimizer.register_step_pre_hook(record_gradient)
    trainer.run_rounds(2)
    if not client:
        return None
    sample = [(name, slice(*bounds)) for name, ranges in client.get_sample(1).items() for bounds in ranges]
    expected = [
        torch.cat(
            [gradient[name if name in names else "token_embedding.weight"].flatten()[part] for name, part in sample]
        )
        for gradient in gradients[::STEP_COUNT]
    ]
    return probes[1], torch.stack(expected)


@pytest.mark.parametrize("mode", ["ddp", "fsdp2"])
def test_probe_has_the_gradients_of_all_ranks(start_network: StartNetwork, tmp_path: Path, mode: str) -> None:
    nodes = start_network(create_model())
    with start_ranks(nodes[0], tmp_path, 2, record_probe, mode) as wait_for_ranks:
        run_labs(nodes[1:], lambda client, seed: Trainer(client, seed).run_rounds(2))
        (actual, expected), _ = wait_for_ranks()

    assert actual.count_nonzero() > actual.numel() // 2
    check_probe(actual, expected)


def test_lab_that_ascends_loses_its_credit_and_one_without_a_probe_does_not(
    start_network: StartNetwork, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(probe, "_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    torch.manual_seed(0)
    nodes, round_count = start_network(create_model(), lab_count=5), 6

    def train(client: jinhollow.Client, seed: int) -> None:
        participant = client.get_status().participant
        sign = -1 if participant == 4 else 1
        trainer = Trainer(client, seed, compute_loss=lambda model, batch: sign * model(batch), probe=participant != 3)
        trainer.run_rounds(round_count)

    run_labs(nodes, train)
    client = nodes[0].create_client()
    entries = client.get_json(f"/v1/ledger?first_round={round_count}&last_round={round_count}")["entries"]
    assert [entry["credit"] for entry in entries] == [1, 1, 1, 1, 0]
    effects = [lab["effect"] for lab in client.get_json("/v1/rounds/2/contributions")["labs"]]
    assert min(effects[:4]) > 0.5
