"""RoundDataset gives the labs disjoint data in every round, whatever the roster was before."""

import contextlib
import itertools
import multiprocessing
import os
import random
import subprocess
from collections import defaultdict
from pathlib import Path
from unittest import mock

import lightning
import pytest
import torch
import transformers
from lightning.pytorch.plugins.environments import TorchElasticEnvironment
from localnet import Node
from ranks import start_ranks
from regression import INITIAL, Job, compute_loss
from support import StartNetwork, run_labs
from test_end_states import approve_change, wait_until_agreed
from test_frameworks import RegressionModule
from torch.distributed import fsdp
from torch.distributed.tensor import parallel
from torch.utils.data import DataLoader

import jinhollow
import jinhollow.huggingface
import jinhollow.lightning
from jinhollow import RoundDataset
from jinhollow.dataset import permute_index
from jinhollow.shard import Roster, read_roster, take_selected_shard


def list_share(round_number: int, roster: Roster, item_count: int, round_size: int, **options: int) -> list[int]:
    (dataset := RoundDataset(range(item_count), round_size, **options)).set_round(round_number, roster)
    return list(
        itertools.islice(dataset, len(roster.compute_share(round_size, item_count)) // options.get("rank_count", 1))
    )


@pytest.mark.quick
def test_permutation_is_complete_and_stable() -> None:
    for count in (1, 2, 3, 4, 5, 17, 256, 1000):
        assert sorted(permute_index(index, count, "key") for index in range(count)) == list(range(count))
    # Labs with different releases must agree.
    assert [permute_index(index, 10**12, "0/0") for index in range(2)] == [465292758707, 117635848322]


@pytest.mark.quick
def test_rounds_of_an_epoch_partition_items_in_proportion_to_changing_weights() -> None:
    generator, epochs = random.Random(0), []
    for first_round in (1, 6):
        items = []
        for round_number in range(first_round, first_round + 5):
            weights = (1, *(generator.choice((0, 1, 3, 10)) for _ in range(generator.randrange(6))))
            for participant in filter(weights.__getitem__, range(len(weights))):
                share = list_share(round_number, Roster(weights, participant), 1000, 200)
                assert abs(len(share) - 200 * weights[participant] / sum(weights)) < 1
                items += share
        epochs.append(items)
    assert sorted(epochs[0]) == sorted(epochs[1]) == list(range(1000)) and set(epochs[0][:200]) != set(epochs[1][:200])


@pytest.mark.quick
def test_active_labs_divide_the_round_and_idle_ones_stay_disjoint() -> None:
    generator = random.Random(0)
    for round_number in range(1, 200):
        weights = tuple(generator.choice((1, 3, 10)) for _ in range(6))
        idle = frozenset(generator.sample(range(6), generator.randrange(7)))
        round_size, active_weight = generator.choice((100, 300, 1000)), sum(weights) - sum(weights[one] for one in idle)
        shares = [list_share(round_number, Roster(weights, lab, idle), 1000, round_size) for lab in range(6)]
        assert len({item for share in shares for item in share}) == sum(map(len, shares))
        assert all(
            abs(len(share) * sum(weights) / sum(map(len, shares)) - weight) < 1
            for share, weight in zip(shares, weights, strict=True)
        )
        if round_size * sum(weights) <= 1000 * active_weight:
            active_items = {item for lab in range(6) if lab not in idle for item in shares[lab]}
            assert active_items == set(list_share(round_number, Roster((1,), 0), 1000, round_size))


@pytest.mark.quick
def test_ranks_divide_share_and_lab_repeats_only_its_own(caplog: pytest.LogCaptureFixture) -> None:
    share = list_share(2, roster := Roster((1, 1), 1), 100, 40)
    assert [list_share(2, roster, 100, 40, rank=rank, rank_count=2) for rank in (0, 1)] == [share[::2], share[1::2]]
    (dataset := RoundDataset(range(100), 40)).set_round(2, roster)
    repeated = list(itertools.islice(dataset, 20, 40))
    assert sorted(repeated) == sorted(share) and repeated != share and "raise items_per_round" in caplog.text


@pytest.mark.quick
def test_workers_follow_round() -> None:
    (dataset := RoundDataset(range(1000), 100)).set_round(1, roster := Roster((1, 1), 0))
    items = iter(DataLoader(dataset, batch_size=None, num_workers=2, prefetch_factor=1))
    assert list(itertools.islice(items, 10)) == list_share(1, roster, 1000, 100)[:10]
    dataset.set_round(2, roster)
    later_items = set(itertools.islice(items, 2, 12))  # Each worker may have prefetched one.
    assert len(later_items) == 10 and later_items <= set(list_share(2, roster, 1000, 100))


@pytest.mark.quick
@pytest.mark.parametrize("worker_count", [0, 2])
def test_new_iterator_continues_share(worker_count: int) -> None:
    (dataset := RoundDataset(range(1000), 100)).set_round(1, roster := Roster((1, 1), 0))
    loader = DataLoader(dataset, batch_size=None, num_workers=worker_count, prefetch_factor=1 if worker_count else None)
    items = {item for _ in range(3) for item in itertools.islice(loader, 10)}
    assert len(items) == 30 and items <= set(list_share(1, roster, 1000, 100))
    dataset.set_round(2, roster)
    assert list(itertools.islice(loader, 10)) == list_share(2, roster, 1000, 100)[:10]


@pytest.mark.quick
def test_ranks_that_one_process_starts_have_their_own_positions() -> None:
    dataset, roster = RoundDataset(range(1000), 100), Roster((1, 1), 0)

    def draw_items() -> list[int]:
        dataset.set_round(1, roster)
        return list(itertools.islice(dataset, 10))

    (other_rank := multiprocessing.get_context("fork").Process(target=draw_items)).start()
    other_rank.join()
    assert draw_items() == list_share(1, roster, 1000, 100)[:10]


def draw_batches_in_pipeline() -> list[int]:
    torch.distributed.init_process_group("gloo")
    stage = Job().model[slice(0, 2) if torch.distributed.get_rank() == 0 else slice(2, None)]
    optimizer, shared = torch.optim.SGD(stage.parameters()), RoundDataset(range(100), rank=0, rank_count=1)
    with pytest.raises(ValueError, match="pass the data-parallel rank"):
        jinhollow.Lab(stage, optimizer, dataset=RoundDataset(range(100))).abort()
    jinhollow.Lab(stage, optimizer, dataset=shared).abort()
    with mock.patch("jinhollow.dataset.get_worker_info"), pytest.raises(ValueError, match="sampler="):
        next(iter(shared))
    mesh = torch.distributed.init_device_mesh("cpu", (1, 2), mesh_dim_names=("data", "tensor"))
    for is_fully_sharded in (False, True):
        model = parallel.parallelize_module(Job().model, mesh["tensor"], {"0": parallel.ColwiseParallel()})
        model = fsdp.fully_shard(model, mesh=mesh["data"]) if is_fully_sharded else model
        with pytest.raises(ValueError, match="pass the data-parallel rank"):
            jinhollow.Lab(model, torch.optim.SGD(model.parameters()), dataset=RoundDataset(range(100))).abort()
    for data_mesh in (mesh, mesh["tensor"]):
        model = fsdp.fully_shard(Job().model, mesh=data_mesh)
        jinhollow.Lab(model, torch.optim.SGD(model.parameters()), dataset=RoundDataset(range(100))).abort()
    return next(iter(DataLoader(range(100), 8, sampler=shared))).tolist()


def test_ranks_that_share_batches_get_equal_ones(start_network: StartNetwork, tmp_path: Path) -> None:
    with start_ranks(start_network(INITIAL)[0], tmp_path, 2, draw_batches_in_pipeline) as wait_for_ranks:
        assert wait_for_ranks() == [list_share(1, Roster((1, 1, 1, 1), 0), 100, 100)[:8]] * 2


@pytest.mark.quick
def test_bad_arguments_are_named() -> None:
    with pytest.raises(ValueError, match="items_per_round is 11"):
        RoundDataset(range(10), 11)
    with pytest.raises(ValueError, match="rank is 1 and rank_count is None"):
        RoundDataset(range(10), rank=1)
    with pytest.raises(ValueError, match="pass it to Lab"):
        next(iter(RoundDataset(range(10))))
    with pytest.raises(ValueError, match="gives it none"):
        RoundDataset(range(10)).set_round(1, Roster((1, 100), 0))


@pytest.mark.quick
def test_shards_partition_data_among_members_that_train() -> None:
    members = [{}, {"removed": True}, {"weight": 0}, {"weight": 8}, {}]
    shards = [read_roster({"members": members}, participant).compute_shard() for participant in (0, 3, 4)]
    assert [shard.select_items(list(range(7))) for shard in shards] == [[0, 3, 6], [1, 4], [2, 5]]
    assert (take_selected_shard(), take_selected_shard()) == (shards[-1], None)


def test_labs_stay_disjoint_through_removal_and_restart(start_network: StartNetwork) -> None:
    nodes = start_network(INITIAL, lab_count=5, extra_scenario='[[change]]\nround = 1\nremove = "1"')

    def train_lab(client: jinhollow.Client, index: int) -> dict[int, set[int]]:
        job, items_by_round, shards = Job(index), defaultdict(set), []
        while len(shards) < 2 or shards[-2].lab_count == 5:  # Lab 3 restarts after each round.
            if index == 3 or not shards:
                lab = job.open_lab(client, steps_per_round=5, dataset=(dataset := RoundDataset(range(20))))
                items = iter(dataset)
            shards.append(lab.shard)
            items_by_round[lab.round] = set(itertools.islice(items, 5))
            try:
                job.run_steps(5)
            except jinhollow.LabRemovedError:
                del items_by_round[lab.round]  # It has loaded the last model, but has no share of that round.
                break
            if index == 3:
                lab.close()
        lab.abort()
        return items_by_round

    labs = run_labs(nodes, train_lab)
    assert len(labs[1]) < len(labs[0])
    for round_number in labs[0]:
        assert sorted(item for lab in labs for item in lab.get(round_number, ())) == list(range(20))


def test_update_from_outdated_shard_is_not_published(start_network: StartNetwork) -> None:
    nodes = start_network(INITIAL, lab_count=5, extra_scenario='[[change]]\nround = 1\nremove = "1"')

    def train_lab(client: jinhollow.Client, index: int) -> None:
        if index == 3:
            jinhollow.get_shard(client).select_items([])
        with (job := Job(index)).open_lab(client, steps_per_round=5) as lab:
            while lab.shard.lab_count == 5:
                if index == 4:
                    lab.shard.select_items([])
                job.run_steps(5)
            if index == 3:
                with pytest.raises(ValueError, match=r"select_items .* 3 of 5, .* 2 of 4"):
                    job.run_steps(5)
                assert lab.published_round < lab.round
            if index >= 3:
                lab.shard.select_items([])
            job.run_steps(1 if index == 3 else 5)
        assert lab.results[-1].accepted

    def train_until_removed(client: jinhollow.Client, index: int) -> None:
        with pytest.raises(jinhollow.LabRemovedError) if index == 1 else contextlib.nullcontext():
            train_lab(client, index)

    run_labs(nodes, train_until_removed)


@pytest.fixture
def growing_network(start_network: StartNetwork, binary: Path, tmp_path: Path) -> list[Node]:
    """Round 1 adds a fifth lab, which never starts."""
    nodes = start_network(INITIAL)
    subprocess.run([binary, "keygen", "--name=added"], cwd=tmp_path, check=True)
    approve_change(binary, nodes[:3], "roster", "propose", f"--add={tmp_path / 'lab.toml'}", "--set=round_period=10s")
    wait_until_agreed(nodes)
    return nodes


def test_joining_lab_takes_no_items_from_the_active_ones(growing_network: list[Node]) -> None:
    def train_lab(client: jinhollow.Client, index: int) -> list[int]:
        dataset = RoundDataset(range(100), 20)
        with (job := Job(index)).open_lab(client, steps_per_round=5, dataset=dataset):
            job.run_steps(5)
            return list(itertools.islice(dataset, 5))

    items = [item for share in run_labs(growing_network, train_lab) for item in share]
    assert items == list_share(2, Roster((1,), 0), 100, 20)


def test_shard_from_before_an_added_lab_is_not_published(
    start_network: StartNetwork, binary: Path, tmp_path: Path
) -> None:
    """Shard 4 of 5 has items of each shard of 4."""
    nodes = start_network(INITIAL)
    subprocess.run([binary, "keygen", "--name=added"], cwd=tmp_path, check=True)
    approve_change(binary, nodes[:3], "roster", "propose", f"--add={tmp_path / 'lab.toml'}", "--set=round_period=5s")
    wait_until_agreed(nodes)

    def train_lab(client: jinhollow.Client, index: int) -> None:
        jinhollow.get_shard(client).select_items([])
        with (job := Job(index)).open_lab(client, steps_per_round=5) as lab:
            with pytest.raises(ValueError, match=rf"select_items .* {index} of 4, .* {index} of 5"):
                job.run_steps(10)
            assert lab.published_round == 1
            lab.shard.select_items([])
            job.run_steps(1)
        assert lab.published_round == 2

    run_labs(nodes, train_lab)


class RecordingModule(RegressionModule):
    def __init__(self) -> None:
        super().__init__()
        self.items: list[int] = []

    def forward(self, item: torch.Tensor) -> dict[str, torch.Tensor]:
        self.items += item.tolist()
        return {"loss": compute_loss(self.model)}

    def training_step(self, batch: dict[str, torch.Tensor]) -> dict[str, torch.Tensor]:
        return self(**batch)


def train_two_rounds(stack: str) -> list[int]:
    module, dataset = RecordingModule(), RoundDataset([{"item": item} for item in range(1000)], 500)
    if stack == "trainer":
        options = transformers.TrainingArguments(
            "checkpoints", max_steps=10, per_device_train_batch_size=2, use_cpu=True
        )
        callback = jinhollow.huggingface.LabCallback(dataset=dataset, steps_per_round=5)
        transformers.Trainer(module, options, train_dataset=dataset, callbacks=[callback]).train()
    else:
        lightning.Trainer(
            accelerator="cpu",
            devices=int(os.environ["WORLD_SIZE"]),
            plugins=[TorchElasticEnvironment()],
            max_steps=10,
            limit_val_batches=0,
            callbacks=[jinhollow.lightning.LabCallback(dataset=dataset, steps_per_round=5)],
            logger=False,
            enable_checkpointing=False,
        ).fit(module, DataLoader(dataset, 2))
    return module.items


@pytest.mark.parametrize("stack", ["trainer", "lightning"])
@pytest.mark.parametrize("fragment_count", [3])
def test_ranks_of_framework_follow_round(start_network: StartNetwork, tmp_path: Path, stack: str) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> None:
        with (job := Job(seed)).open_lab(client, steps_per_round=5):
            job.run_steps(10)

    nodes = start_network(INITIAL)
    with start_ranks(nodes[3], tmp_path, 2, train_two_rounds, stack) as wait_for_ranks:
        run_labs(nodes[:3], train_lab)
        ranks = wait_for_ranks()
    first, second = (set(list_share(number, Roster((1, 1, 1, 1), 3), 1000, 500)) for number in (1, 2))
    assert len(set(ranks[0] + ranks[1])) == 40
    for items in ranks:  # Both frameworks prefetch a batch.
        assert set(items[:10]) <= first and set(items[10:12]) <= first | second and set(items[12:]) <= second


@pytest.mark.quick
def test_pass_continues_after_pause() -> None:
    roster = Roster((1, 1), 0)
    paused = roster._replace(pauses=(range(3, 5), range(5, 8), range(9, 20), range(40, 50)))
    shares = [list_share(number, paused, 100, 10) for number in (1, 2, 8, 20, 21)]
    assert shares == [list_share(number, roster, 100, 10) for number in range(1, 6)]
    (dataset := RoundDataset(range(100), 10)).set_round(3, paused)
    first_item = next(iterator := iter(dataset))
    dataset.set_round(8, paused)
    assert [first_item, *itertools.islice(iterator, 4)] == shares[2]
