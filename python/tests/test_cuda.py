"""The client on a GPU, through real nodes."""

import copy
import os
from pathlib import Path

import pytest
import torch
from masters import MasterStateSgd, MasterWrapperSgd
from ranks import start_ranks
from support import StartNetwork, Trainer, create_model, flatten_weights, get_weights, run_labs, start_thread
from torch import nn
from torch.distributed import fsdp

import jinhollow
from jinhollow.copies import HostBuffer
from jinhollow.declarations import Kind, TensorSpec
from jinhollow.fragments import Piece
from jinhollow.tensors import locate_shard

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU")
STEP_COUNT = 20
TEACHER = torch.randn(32, 32, generator=torch.Generator().manual_seed(0)) / 6


def create_regression_model() -> nn.Module:
    return nn.Sequential(nn.Linear(32, 128), nn.ReLU(), nn.Linear(128, 32))


def compute_loss(model: nn.Module, inputs: torch.Tensor, teacher: torch.Tensor) -> torch.Tensor:
    return nn.functional.mse_loss(model(inputs), inputs @ teacher)


class Job:
    """One lab's model on the GPU."""

    def __init__(self, initial: nn.Module, **optimizer_options: bool) -> None:
        self.model, self.teacher = copy.deepcopy(initial).cuda(), TEACHER.cuda()
        self.optimizer = torch.optim.AdamW(self.model.parameters(), lr=0.003, **optimizer_options)
        self.inputs = torch.randn(64, 32, device="cuda")

    def run_step(self) -> None:
        self.optimizer.zero_grad()
        compute_loss(self.model, self.inputs, self.teacher).backward()
        self.optimizer.step()

    def capture_step(self) -> torch.cuda.CUDAGraph:
        stream, graph = torch.cuda.Stream(), torch.cuda.CUDAGraph()
        stream.wait_stream(torch.cuda.current_stream())
        with torch.cuda.stream(stream):
            for _ in range(3):
                self.run_step()
        torch.cuda.current_stream().wait_stream(stream)
        self.optimizer.zero_grad()
        with torch.cuda.graph(graph):
            self.run_step()
        return graph


def has_learned(job: Job, initial: nn.Module) -> bool:
    inputs = torch.randn(1000, 32)
    return bool(compute_loss(job.model.cpu(), inputs, TEACHER) < 0.3 * compute_loss(initial, inputs, TEACHER))


@pytest.mark.parametrize(("dtype", "overlap"), [(torch.float32, False), (torch.bfloat16, True)])
@pytest.mark.parametrize("fragment_count", [1, 3])
def test_labs_end_with_certified_weights(start_network: StartNetwork, dtype: torch.dtype, overlap: bool) -> None:
    nodes = start_network(create_model())

    def train_lab(client: jinhollow.Client, seed: int) -> tuple[Trainer, dict[int, torch.Tensor]]:
        model, evaluated = create_model().to("cuda", dtype), {}
        trainer = Trainer(
            client,
            seed,
            model,
            lambda model, batch: model(batch.cuda()),
            overlap=overlap,
            evaluate=lambda model, round_number: evaluated.__setitem__(round_number, flatten_weights(model)),
        )
        return trainer.run_rounds(3), evaluated

    for trainer, evaluated in run_labs(nodes, train_lab):
        assert trainer.list_accepted_rounds() == [1, 2, 3]
        for round_number in range(4):
            certified = flatten_weights(get_weights(nodes[0].create_client(), round_number)).to(dtype).float()
            assert torch.equal(evaluated[round_number], certified)
        assert torch.equal(flatten_weights(trainer.model), certified)


@pytest.mark.parametrize("optimizer_class", [MasterStateSgd, MasterWrapperSgd])
@pytest.mark.parametrize("fragment_count", [1, 3])
def test_master_weights_end_as_certified_weights(start_network: StartNetwork, optimizer_class: type) -> None:
    initial = create_regression_model()
    nodes = start_network(initial)

    def train_lab(client: jinhollow.Client, _: int) -> torch.Tensor:
        job = Job(copy.deepcopy(initial).bfloat16())
        optimizer, options = optimizer_class(job.model.parameters(), lr=1e-4), {"evaluate": lambda *_: None}
        with jinhollow.Lab(job.model, optimizer, steps_per_round=4, overlap=True, client=client, **options) as lab:
            for _ in range(12):
                job.model.zero_grad()
                compute_loss(job.model, job.inputs.bfloat16(), job.teacher.bfloat16()).backward()
                optimizer.step()
                with lab.edit_weights():
                    job.model[0].bias.clamp_(-1, 1)
        return flatten_weights({name: optimizer.get_master(one) for name, one in job.model.named_parameters()})

    results, certified = run_labs(nodes, train_lab), flatten_weights(get_weights(nodes[0].create_client(), 3))
    assert all(torch.equal(masters, certified) for masters in results)
    assert 0 < (certified - flatten_weights(initial)).abs().max() < 1e-3


def test_graph_replays_are_published(start_network: StartNetwork, caplog: pytest.LogCaptureFixture) -> None:
    initial = create_regression_model()
    nodes = start_network(initial)
    jobs, labs, graphs = [Job(initial, capturable=True) for _ in nodes], [], []
    for index, (job, node) in enumerate(zip(jobs, nodes, strict=True)):
        # Half of the labs capture before they create the Lab.
        graph = job.capture_step() if index % 2 else None
        labs.append(jinhollow.Lab(job.model, job.optimizer, steps_per_round=STEP_COUNT, client=node.create_client()))
        graphs.append(graph or job.capture_step())
    assert "lab.run_step(graph.replay)" in caplog.text

    def train_lab(_: jinhollow.Client, index: int) -> None:
        with labs[index] as lab:
            while lab.round <= 4:
                jobs[index].inputs.normal_()
                lab.run_step(graphs[index].replay)

    run_labs(nodes, train_lab)
    certified = flatten_weights(get_weights(nodes[0].create_client(), 4))
    for job, lab in zip(jobs, labs, strict=True):
        assert [result.accepted for result in lab.results] == [True] * 4
        assert torch.equal(flatten_weights(job.model), certified)
    assert has_learned(jobs[0], initial)


def test_graph_with_momentum_recovers_from_nan(start_network: StartNetwork) -> None:
    initial = create_regression_model()
    client, job = start_network(initial)[0].create_client(), Job(initial)
    job.optimizer = torch.optim.SGD(job.model.parameters(), lr=0.3, momentum=0.9)
    graph, lab = job.capture_step(), jinhollow.Lab(job.model, job.optimizer, client=client)
    for step in range(200):
        job.inputs.normal_().mul_(torch.nan if step == 5 else 1)
        lab.run_step(graph.replay)
        torch.cuda.synchronize()
    lab.abort()
    assert has_learned(job, initial)


@pytest.mark.parametrize("has_scaler", [False, True])
def test_steps_do_not_wait_for_gpu(start_network: StartNetwork, has_scaler: bool) -> None:
    initial = create_regression_model()
    client, job = start_network(initial)[0].create_client(), Job(initial, fused=True)
    lab, scaler = jinhollow.Lab(job.model, job.optimizer, client=client), torch.amp.GradScaler(enabled=has_scaler)

    def run_step() -> None:
        job.optimizer.zero_grad()
        scaler.scale(loss := compute_loss(job.model, job.inputs, job.teacher)).backward()
        lab.record_loss(loss)
        scaler.step(job.optimizer)
        scaler.update()

    for _ in range(20):
        run_step()
    torch.cuda.set_sync_debug_mode("error")
    try:
        for _ in range(100):
            run_step()
        torch.cuda._sleep(1 << 31)  # About a second, during which the step must return.
        sleep_end = torch.cuda.current_stream().record_event()
        run_step()
        assert not sleep_end.query()
    finally:
        torch.cuda.set_sync_debug_mode("default")
        lab.abort()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_change_of_one_bit_raises_before_it_is_published(start_network: StartNetwork, dtype: torch.dtype) -> None:
    initial = nn.Sequential(nn.Linear(32, 1 << 15), nn.ReLU(), nn.Linear(1 << 15, 32))
    client, job = start_network(initial)[0].create_client(), Job(initial.to(dtype))
    job.inputs, job.teacher = job.inputs.to(dtype), job.teacher.to(dtype)
    lab = jinhollow.Lab(job.model, job.optimizer, steps_per_round=51, client=client)
    for _ in range(50):
        with lab.edit_weights():
            job.model[0].weight.clamp_(-0.1, 0.1)
        job.run_step()
    weight = job.model[2].weight.data.view(-1)
    weight.view(torch.int32 if dtype == torch.float32 else torch.int16)[weight.argmax()] ^= 1
    with pytest.raises(jinhollow.ModelMismatchError, match=r"'2\.weight' was changed outside"), lab:
        job.run_step()
    assert not client.get_status().published


def test_loop_that_skips_nonfinite_losses_recovers(start_network: StartNetwork) -> None:
    initial = create_regression_model()
    client, job = start_network(initial)[0].create_client(), Job(initial)
    lab = jinhollow.Lab(job.model, job.optimizer, client=client)
    for iteration in range(200):
        job.optimizer.zero_grad()
        if (loss := compute_loss(job.model, job.inputs.normal_(), job.teacher)).isfinite():
            (loss * (torch.inf if iteration == 5 else 1)).backward()
            job.optimizer.step()
    lab.abort()
    assert has_learned(job, initial)


def test_load_and_snapshot_need_little_gpu_memory(start_network: StartNetwork) -> None:
    model = nn.Embedding(1 << 16, 1 << 10)  # 256 MiB
    nodes = start_network(model, round_seconds=600)
    optimizer = torch.optim.SGD(model.cuda().parameters())
    model.weight.grad = torch.randn_like(model.weight)
    torch.cuda.reset_peak_memory_stats()
    allocated_bytes, client = torch.cuda.memory_allocated(), nodes[0].create_client()
    lab = jinhollow.Lab(model, optimizer, steps_per_round=1, overlap=True, evaluate=lambda *_: None, client=client)
    lab.run_step(optimizer.step)
    lab.abort()
    assert lab.published_round == 1 and torch.cuda.max_memory_allocated() - allocated_bytes < 64 << 20


def test_snapshot_is_copied_asynchronously_into_pinned_memory() -> None:
    values = torch.randn(1 << 24, device="cuda")
    spec = TensorSpec(values.shape, values.dtype, Kind.TRAINED)
    piece = Piece("key", spec, locate_shard(values)[1], [0], len(values), 0, lambda: (slice(None),) * 2)
    snapshot = HostBuffer(values.nbytes, is_pinned=True)
    torch.cuda._sleep(1 << 31)  # About a second, during which the copy must return.
    sleep_end = torch.cuda.current_stream().record_event()
    snapshot.write_piece(piece, values)
    assert snapshot.memory.is_pinned() and not sleep_end.query()
    assert torch.equal(start_thread(snapshot.read_piece, piece).result(), values.cpu())


def run_job(mode: str) -> tuple[torch.Tensor, list[int]]:
    rank_count, model = int(os.environ["WORLD_SIZE"]), create_model()
    torch.cuda.set_device(int(os.environ["RANK"]) % torch.cuda.device_count())
    # NCCL needs one GPU per rank.
    torch.distributed.init_process_group("nccl" if rank_count <= torch.cuda.device_count() else "gloo")
    model.cuda()
    if mode == "ddp":
        model = nn.parallel.DistributedDataParallel(model)
    elif mode != "backward":
        offload = fsdp.CPUOffloadPolicy() if mode == "offload" else fsdp.OffloadPolicy()
        fsdp.fully_shard(model, mp_policy=fsdp.MixedPrecisionPolicy(torch.bfloat16), offload_policy=offload)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.003)
    if mode == "backward":  # The Lab then synchronizes in the GPU's autograd thread.
        optimizers = {parameter: torch.optim.AdamW([parameter], lr=0.003) for parameter in model.parameters()}
        for parameter in optimizers:
            parameter.register_post_accumulate_grad_hook(lambda tensor: optimizers[tensor].step())
        optimizer.optimizer_dict, optimizer.step = optimizers, lambda: None
    trainer = Trainer(None, 9, model, lambda model, batch: model(batch.cuda()), optimizer, overlap=True).run_rounds(2)
    weights = {name.removeprefix("module."): tensor.cuda() for name, tensor in model.named_parameters()}
    return flatten_weights(weights), trainer.list_accepted_rounds()


@pytest.mark.parametrize("mode", ["ddp", "fsdp2", "offload", "backward"])
@pytest.mark.parametrize("fragment_count", [1, 3])
def test_job_ends_with_certified_weights(start_network: StartNetwork, tmp_path: Path, mode: str) -> None:
    nodes = start_network(create_model())
    rank_count = {"ddp": 2, "backward": 1}.get(mode, min(torch.cuda.device_count(), 2))
    with start_ranks(nodes[0], tmp_path, rank_count, run_job, mode) as wait_for_ranks:
        others = start_thread(run_labs, nodes[1:], lambda client, seed: Trainer(client, seed).run_rounds(2))
        results = wait_for_ranks()
    others.result()
    certified = flatten_weights(get_weights(nodes[0].create_client(), 2))
    assert results[0][1] == [1, 2] and all(torch.equal(weights, certified) for weights, _ in results)


def test_skipped_fused_steps_do_not_count(start_network: StartNetwork) -> None:
    initial = create_regression_model()
    client, job = start_network(initial)[0].create_client(), Job(initial, fused=True)
    scaler = torch.amp.GradScaler("cuda", init_scale=2.0**40)
    with jinhollow.Lab(job.model, job.optimizer, steps_per_round=4, client=client) as lab:
        for _ in range(4):
            job.optimizer.zero_grad()
            with torch.autocast("cuda", torch.float16):
                loss = compute_loss(job.model, job.inputs, job.teacher)
            scaler.scale(loss).backward()
            scaler.step(job.optimizer)
            scaler.update()
    assert lab.published_round == 0
