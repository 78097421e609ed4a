"""In each stack, an update equals the same steps without a Lab, and `evaluate` computes with the certified weights."""

import functools
import os
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path
from typing import Any
from unittest import mock

import accelerate
import lightning
import peft
import pytest
import safetensors.torch
import torch
import transformers
from masters import MasterStateSgd, MasterWrapperSgd
from ranks import start_ranks
from support import TIMEOUT_SECONDS, StartNetwork, run_labs, start_thread
from test_fragments import FRAGMENT_COUNT, select_rows
from torch import distributed, nn
from torch.distributed import fsdp
from torch.distributed.optim import ZeroRedundancyOptimizer

import jinhollow
import jinhollow.huggingface
import jinhollow.lightning
from jinhollow.client import Body
from jinhollow.tensors import Tensors, is_sharded

STEP_COUNT, ROUND_COUNT = 3, FRAGMENT_COUNT + 1
# Most steps are then below the rounding error of bfloat16.
LEARNING_RATE = 2.0**-8


class Model(nn.Module):
    """Each block has its own loss, so that it can be a pipeline stage. The data depend only on the rank."""

    def __init__(self) -> None:
        super().__init__()
        self.blocks = nn.ModuleDict({name: nn.Sequential(nn.Linear(15, 15), nn.LayerNorm(15)) for name in "ab"})

    def forward(self, input_ids: object = None) -> Tensors:
        generator = torch.Generator().manual_seed(int(os.environ.get("RANK", "0")))
        inputs = torch.randn(8, 15, generator=generator).to(next(self.parameters()).dtype)
        return {"loss": sum((block(inputs) - inputs).float().square().mean() for block in self.blocks.values())}


def create_model(stack: str, weights: Tensors | None = None, dtype: torch.dtype = torch.float32) -> Any:
    model: Any = Model()
    if stack == "peft":
        model = peft.get_peft_model(model, peft.LoraConfig(target_modules=["0"], init_lora_weights=False))
    if weights:
        model.load_state_dict(weights)
    if stack == "pipeline" and weights:
        del model.blocks["ab"[distributed.get_rank()]]
    return model.to(dtype)


class LightningModel(lightning.LightningModule):
    def __init__(self, model: Model, optimizer: torch.optim.Optimizer) -> None:
        super().__init__()
        self.blocks, self.configure_optimizers = model.blocks, lambda: optimizer

    forward = Model.forward

    def training_step(self, *_: Any) -> torch.Tensor:
        return self()["loss"]


def run_loop(module: nn.Module, optimizer: Any, run_step: Callable[[], object], count: int, options: Any) -> None:
    with jinhollow.Lab(module, optimizer, **options) if options else nullcontext() as lab:
        for _ in range(count):
            run_step()
            with lab.edit_weights() if lab else torch.no_grad():
                list(module.parameters())[-1].clamp_(-10, 10)


def train_deepspeed(stack: str, model: nn.Module, weights: Tensors, count: int, options: Any) -> Tensors:
    import deepspeed

    is_bfloat16, (_, stage, *variant) = next(model.parameters()).dtype == torch.bfloat16, stack.split()
    zero: dict[str, Any] = {"stage": int(stage), "zero_hpz_partition_size": 2 if "secondary" in variant else 1}
    zero |= {"offload_optimizer": {"device": "cpu"}} if "offload" in variant else {}
    zero |= {"round_robin_gradients": "round-robin" in variant}
    config = {"train_micro_batch_size_per_gpu": 1, "bf16": {"enabled": is_bfloat16}, "zero_optimization": zero}
    config |= {"zero_allow_untested_optimizer": True, "gradient_clipping": 0, "zero_force_ds_cpu_optimizer": False}
    config |= {"data_types": {"grad_accum_dtype": "fp32"}} if "gradients" in variant else {}
    optimizer = torch.optim.SGD(model.parameters(), lr=LEARNING_RATE)
    with (
        mock.patch("deepspeed.comm.torch.build_shm_op", lambda: None),  # It would compile an optional operator.
        mock.patch("deepspeed.runtime.engine.FusedAdam", torch.optim.SGD) if "fused" in variant else nullcontext(),
    ):
        engine, optimizer, _, _ = deepspeed.initialize(model=model, optimizer=optimizer, config=config)
    parameters = dict(model.named_parameters())
    if "round-robin" in variant:  # DeepSpeed's accessors assume the parameters' original order.
        run_loop(engine, optimizer, lambda: (engine.backward(engine()["loss"]), engine.step()), count, options)
        return {name: parameter.detach().clone() for name, parameter in parameters.items()}
    if stage == "0":
        values = getattr(optimizer, "fp32_groups", [parameters.values()])[0]
        if "fused" in variant:
            values = torch._utils._unflatten_dense_tensors(
                optimizer.fp32_groups_flat[0].data, list(parameters.values())
            )
        masters = dict(zip(parameters, values, strict=True))
    for name, parameter in parameters.items():
        if stage == "0":
            masters[name].data.copy_(weights[name])
        elif stage == "3":  # DeepSpeed cannot set a whole tensor whose last shard is padded.
            shards = nn.functional.pad(weights[name].flatten(), (0, 1)).split(len(parameter.ds_tensor))
            deepspeed.utils.safe_set_local_fp32_param(parameter, shards[distributed.get_rank()])
        else:
            deepspeed.utils.safe_set_full_fp32_param(parameter, weights[name])
    run_loop(engine, optimizer, lambda: (engine.backward(engine()["loss"]), engine.step()), count, options)
    if stage == "0":
        return masters
    return {name: deepspeed.utils.safe_get_full_fp32_param(parameter) for name, parameter in parameters.items()}


def train_stack(stack: str, dtype: torch.dtype, weights: Tensors, count: int, options: Any = None) -> Tensors:
    """Return the unrounded weights after `count` steps. With the `options` of a Lab, it replaces `weights`."""
    module = model = create_model(stack, weights, dtype)
    if stack.startswith("deepspeed"):
        return train_deepspeed(stack, model, weights, count, options)
    if stack == "fsdp2":
        fsdp.fully_shard(model, mesh=distributed.init_device_mesh("cpu", (2,)))
    elif stack in ("ddp", "zero-redundancy"):
        module = nn.parallel.DistributedDataParallel(model)
    parameters = {name: parameter for name, parameter in model.named_parameters() if parameter.requires_grad}
    master_class = MasterWrapperSgd if stack in ("wrapper", "declared") else MasterStateSgd
    inner: Any = (master_class if dtype != torch.float32 else torch.optim.SGD)(parameters.values(), lr=LEARNING_RATE)
    optimizer = inner
    if stack == "zero-redundancy":
        optimizer = ZeroRedundancyOptimizer(list(parameters.values()), type(inner), lr=LEARNING_RATE)
        inner = optimizer.optim
        stepped = set(inner.param_groups[0]["params"])
        parameters = {name: parameter for name, parameter in parameters.items() if parameter in stepped}
    get_master = getattr(inner, "get_master", torch.Tensor.detach)
    for name, parameter in {} if options else parameters.items():
        values = weights[name]
        if is_sharded(parameter):
            values = distributed.tensor.distribute_tensor(values, parameter.device_mesh, parameter.placements)
        get_master(parameter).copy_(values)
    if stack == "declared" and options:
        options = options | {"master_weights": get_master}

    if stack == "lightning":
        callbacks = [jinhollow.lightning.LabCallback(**options)] if options else []
        trainer = lightning.Trainer(accelerator="cpu", max_epochs=1, callbacks=callbacks, barebones=True)
        trainer.fit(LightningModel(model, optimizer), torch.utils.data.DataLoader(range(count)))
    elif stack == "trainer":
        arguments = transformers.TrainingArguments(
            max_steps=count, lr_scheduler_type="constant", max_grad_norm=0, save_strategy="no", use_cpu=True
        )
        callbacks = [jinhollow.huggingface.LabCallback(**options)] if options else []
        items = [{"input_ids": 0}] * 1000
        transformers.Trainer(
            model, arguments, train_dataset=items, callbacks=callbacks, optimizers=(inner, None)
        ).train()
    else:
        if stack == "accelerate":
            module, optimizer = accelerate.Accelerator(cpu=True).prepare(model, optimizer)
        run_step = lambda: (module()["loss"].backward(), optimizer.step(), module.zero_grad())
        run_loop(module, optimizer, run_step, count, options)
    masters = {name: get_master(parameter) for name, parameter in parameters.items()}
    return {name: master.full_tensor() if is_sharded(master) else master for name, master in masters.items()}


class RecordingClient(jinhollow.Client):
    @functools.cached_property
    def updates(self) -> dict[int, Tensors]:
        return {}

    def publish_update(self, round_number: int, update: Body) -> str:
        self.updates[round_number] = safetensors.torch.load(bytes(update))
        return super().publish_update(round_number, update)


def check_job(stack: str, dtype: torch.dtype, url: str, token: str, extension_directory: Path) -> None:
    os.environ["TORCH_EXTENSIONS_DIR"] = str(extension_directory)
    distributed.init_process_group("gloo")
    client, losses = RecordingClient(url, token), {}
    options = {
        "client": client,
        "steps_per_round": STEP_COUNT,
        "evaluate": lambda model, number: losses.update({number: model()["loss"]}),
    }
    weights = client.get_weights(0, TIMEOUT_SECONDS)
    train_stack(stack, dtype, {name: -tensor for name, tensor in weights.items()}, ROUND_COUNT * STEP_COUNT, options)

    models = [client.get_weights(number, TIMEOUT_SECONDS) for number in range(ROUND_COUNT + 1)]
    with torch.no_grad():
        assert losses == {number: create_model(stack, one, dtype)()["loss"] for number, one in enumerate(models)}
    for number in range(1, ROUND_COUNT + 1):
        results: list[Any] = [None] * distributed.get_world_size()
        distributed.all_gather_object(results, train_stack(stack, dtype, weights, STEP_COUNT))
        weights |= {name: tensor.detach().clone() for result in results for name, tensor in result.items()}
        trained, base, certified = (select_rows(client, number, one) for one in (weights, *models[number - 1 :][:2]))
        if distributed.get_rank() == 0:
            expected = {name: base[name] - rows for name, rows in trained.items()}
            torch.testing.assert_close(client.updates[number], expected, rtol=0, atol=0)
            assert any(rows.any() for rows in expected.values())
        for name, rows in trained.items():
            rows.copy_(certified[name])


def check_stack(start_network: StartNetwork, directory: Path, stack: str, dtype: torch.dtype, rank_count: int) -> None:
    initial = create_model(stack).bfloat16().float()
    jinhollow.save_model(initial, path := directory / "initial.safetensors", include_frozen=True)
    nodes, models = start_network(path, fragment_count=FRAGMENT_COUNT), [create_model(stack) for _ in range(3)]

    def train_lab(client: jinhollow.Client, index: int) -> None:
        model, options = models[index], {"client": client, "steps_per_round": 1}
        optimizer = torch.optim.SGD(model.parameters(), lr=(index + 2) * LEARNING_RATE)
        run_loop(model, optimizer, lambda: (model()["loss"].backward(), optimizer.step()), ROUND_COUNT, options)

    arguments = stack, dtype, nodes[0].api_url, nodes[0].api_token, directory / "extensions"
    with start_ranks(nodes[0], directory, rank_count, check_job, *arguments) as wait_for_ranks:
        others = start_thread(run_labs, nodes[1:], train_lab)
        wait_for_ranks()
    others.result(TIMEOUT_SECONDS)


RANK_COUNTS = {"wrapper": 1, "declared": 1, "peft": 1, "lightning": 1}
RANK_COUNTS |= {"trainer": 2, "accelerate": 2, "ddp": 2, "fsdp2": 2, "pipeline": 2, "zero-redundancy": 2}


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
@pytest.mark.parametrize("stack", RANK_COUNTS)
def test_stack_is_exact(start_network: StartNetwork, tmp_path: Path, stack: str, dtype: torch.dtype) -> None:
    check_stack(start_network, tmp_path, stack, dtype, RANK_COUNTS[stack])
