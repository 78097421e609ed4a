"""Four ranks read and write their own shards, however the model is divided among them."""

import copy
from pathlib import Path
from unittest import mock

import pytest
import safetensors.torch
import torch
from ranks import start_ranks
from support import StartNetwork
from torch import distributed, nn
from torch.distributed import fsdp
from torch.distributed.tensor import parallel

import jinhollow
from jinhollow.client import Body
from jinhollow.tensors import Tensors

LAYOUTS = ["uneven shards", "hybrid shards", "tensor parallelism", "pipeline stages"]


def create_model() -> nn.Module:
    """Return a model with a tie between its first and last layer, and a tensor with fewer rows than ranks."""
    model = nn.Sequential(nn.Linear(8, 8), nn.Linear(8, 12), nn.Linear(12, 3), nn.Linear(3, 8))
    model[3].bias = model[0].bias
    return model


def divide_model(layout: str) -> list[nn.Module]:
    model, mesh = create_model(), distributed.init_device_mesh("cpu", (2, 2), mesh_dim_names=("outer", "inner"))
    if layout == "pipeline stages":  # Each rank has two stages, and each stage is sharded over two ranks.
        stages = [copy.deepcopy(model[index : index + 1]) for index in range(mesh["outer"].get_local_rank(), 4, 2)]
        return [fsdp.fully_shard(stage, mesh=mesh["inner"]) for stage in stages]
    if layout == "tensor parallelism":
        parallel.parallelize_module(
            model, mesh["inner"], {"1": parallel.ColwiseParallel(), "2": parallel.RowwiseParallel()}
        )
    meshes = {"hybrid shards": mesh, "tensor parallelism": mesh["outer"]}
    return [fsdp.fully_shard(model, mesh=meshes.get(layout) or distributed.init_device_mesh("cpu", (4,)))]


def gather_weights(stages: list[nn.Module]) -> Tensors:
    parameters = {name: tensor for stage in stages for name, tensor in stage.named_parameters()}
    return {name: tensor.full_tensor().detach() for name, tensor in parameters.items()}


class RecordingClient(jinhollow.Client):
    def publish_update(self, round_number: int, update: Body) -> str:
        self.update = safetensors.torch.load(bytes(update))
        raise jinhollow.ApiError(409, "late", "the test keeps the round open")


def check_layouts() -> None:
    distributed.init_process_group("gloo")
    initial = distributed.get_rank() or jinhollow.Client().get_weights(0, wait=60)
    distributed.broadcast_object_list(received := [initial])
    initial = received[0] | {"3.bias": received[0]["0.bias"]}
    for layout in LAYOUTS:
        stages, client = divide_model(layout), None if distributed.get_rank() else RecordingClient()
        parameters = [parameter for stage in stages for parameter in stage.parameters()]
        optimizer = torch.optim.SGD(parameters, lr=0.5, foreach=False)
        with mock.patch("jinhollow.fragments.BLOCK_ELEMENTS", 25):
            lab = jinhollow.Lab(stages, optimizer, client=client, close_timeout=0)
            assert all(torch.equal(tensor, initial[name]) for name, tensor in gather_weights(stages).items()), layout
            for parameter in parameters:
                parameter.grad = parameter.detach().clone()
            optimizer.step()
            lab.close()
        if client:
            entries = (fragments := client.get_network()["fragments"])[1 % len(fragments)]
            expected = {
                one["name"]: initial[one["name"]][one["first_row"] :][: one["row_count"]] / 2 for one in entries
            }
            torch.testing.assert_close(client.update, expected, rtol=0, atol=0)

    model, mesh = create_model(), distributed.init_device_mesh("cpu", (4,))
    placements = [distributed.tensor.placement_types._StridedShard(0, split_factor=3)]
    model[1].weight = nn.Parameter(distributed.tensor.DTensor.from_local(torch.zeros(3, 8), mesh, placements))
    with pytest.raises(jinhollow.UnsupportedError, match=r"'1\.weight' has the placements"):
        jinhollow.Lab(model, torch.optim.SGD(model.parameters()))

    stages = divide_model("pipeline stages")[:1]
    with pytest.raises(jinhollow.ModelMismatchError, match=r"'2\.bias' has shape \[3\] in the network and is not in"):
        jinhollow.Lab(stages, torch.optim.SGD(stages[0].parameters()))


@pytest.mark.parametrize("fragment_count", [1, 3])
def test_every_layout_loads_and_publishes_exact_values(start_network: StartNetwork, tmp_path: Path) -> None:
    with start_ranks(start_network(create_model())[0], tmp_path, 4, check_layouts) as wait_for_ranks:
        wait_for_ranks()
