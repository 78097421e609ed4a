"""The client on a GPU, through real nodes."""

import copy

import pytest
import torch
from support import StartNetwork, Trainer, create_model, flatten_weights, get_weights, run_labs
from torch import nn

import jinhollow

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


@pytest.mark.parametrize(("dtype", "overlap"), [(torch.float32, False), (torch.bfloat16, True)])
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
    certified, inputs = flatten_weights(get_weights(nodes[0].create_client(), 4)), torch.randn(1000, 32)
    for job, lab in zip(jobs, labs, strict=True):
        assert [result.accepted for result in lab.results] == [True] * 4
        assert torch.equal(flatten_weights(job.model), certified)
    assert compute_loss(jobs[0].model.cpu(), inputs, TEACHER) < 0.3 * compute_loss(initial, inputs, TEACHER)
    assert "overwritten" not in caplog.text


def test_steps_rarely_wait_for_gpu_and_overwrite_is_found(
    start_network: StartNetwork, caplog: pytest.LogCaptureFixture, recwarn: pytest.WarningsRecorder
) -> None:
    initial = create_regression_model()
    client, job = start_network(initial)[0].create_client(), Job(initial, fused=True)
    lab = jinhollow.Lab(job.model, job.optimizer, steps_per_round=103, overlap=True, client=client)
    job.run_step()
    torch.cuda.set_sync_debug_mode("warn")
    for _ in range(100):
        job.run_step()
    torch.cuda.set_sync_debug_mode("default")
    assert sum("synchronizing" in str(warning.message) for warning in recwarn) <= 10

    for parameter in job.model.parameters():
        parameter.data.normal_()
    for _ in range(2):
        job.run_step()
    lab.abort()
    assert "overwritten" in caplog.text
    assert lab.published_round == 0
    assert (flatten_weights(job.model) - flatten_weights(initial)).abs().max() < 0.1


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
