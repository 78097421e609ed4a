"""The real packages of 8-bit optimizers, DeepSpeed and torchtitan, and the real GPT-2, train through real nodes.

A test is skipped without its package, which requirements-libraries.txt lists.
"""

import copy
import importlib.util
import itertools
import os
import runpy
import subprocess
import sys
from pathlib import Path
from typing import Any
from unittest import mock

import huggingface_hub
import pytest
import torch
import transformers
from localnet import REPOSITORY
from preempted_job import Case
from preemption import run_case, start_server
from pretrained import compute_language_loss, create_language_model, export_directory
from ranks import start_ranks
from regression import INITIAL, Job, evaluate_round
from support import STEP_COUNT, TIMEOUT_SECONDS, TOKENS, StartNetwork, Trainer, flatten_weights, run_labs, start_thread
from test_exact_updates import check_stack
from test_stacks import RANK_COUNT, SCRIPT_DIRECTORY
from torch import nn

import jinhollow
from jinhollow.tensors import Tensors


def require_package(name: str) -> pytest.MarkDecorator:
    return pytest.mark.skipif(not importlib.util.find_spec(name), reason=f"needs {name}")


@pytest.mark.parametrize(
    "package",
    [
        pytest.param(name, marks=require_package(name.partition(".")[0]))
        for name in ("torchao.optim", "bitsandbytes.optim")
    ],
)
def test_8_bit_optimizer_trains_and_recovers(start_network: StartNetwork, package: str) -> None:
    optimizer_class = importlib.import_module(package).AdamW8bit

    def train_lab(client: jinhollow.Client, seed: int) -> Job:
        job = Job(seed, torch.optim.AdamW if seed else optimizer_class)
        with job.open_lab(client, steps_per_round=20) as lab:
            job.run_steps(25)
            if seed == 0:
                with job.model[2].weight.register_hook(lambda gradient: gradient * torch.inf):
                    job.run_steps(1)
            while lab.round <= 3:
                job.run_steps(1)
        assert [result.accepted for result in lab.results] == [True] * 3
        return job

    nodes = start_network(INITIAL)
    with torch.compiler.set_stance("force_eager"):  # torchao compiles its step, which takes a minute on a CPU.
        job, client = run_labs(nodes, train_lab)[0], nodes[0].create_client()
    moments = filter(torch.is_tensor, job.optimizer.state[job.model[2].weight].values())
    assert any(getattr(moment, "codes", moment).dtype == torch.uint8 for moment in moments)
    assert torch.equal(flatten_weights(job.model), flatten_weights(client.get_weights(3)))
    assert evaluate_round(client, 3) < 0.5 * evaluate_round(client, 0)


@require_package("torchao")
@pytest.mark.parametrize("kind", ["nf4", "intx"])
def test_frozen_local_weight_may_be_quantized(start_network: StartNetwork, kind: str) -> None:
    from torchao import quantization

    def train_lab(client: jinhollow.Client, seed: int) -> list[bool]:
        job = Job(seed)
        layer = job.model[0].base = nn.Linear(256, 64, bias=False).requires_grad_(False)
        if kind == "nf4":
            layer.weight = nn.Parameter(quantization.to_nf4(layer.weight.data), requires_grad=False)
        else:
            quantization.quantize_(layer, quantization.IntxWeightOnlyConfig())
        with job.open_lab(client, steps_per_round=3, local=["0.base.weight"]) as lab:
            job.run_steps(6)
        return [result.accepted for result in lab.results]

    assert run_labs(start_network(INITIAL), train_lab) == [[True, True]] * 4


def run_deepspeed_script(stage: int, directory: Path) -> tuple[torch.Tensor, list[float]]:
    """Return the final weights, and how far each step has moved a weight unless it has loaded a model."""
    os.environ |= {"ZERO_STAGE": str(stage), "TORCH_EXTENSIONS_DIR": str(directory / "extensions")}
    import deepspeed

    def gather_weights(model: nn.Module) -> torch.Tensor:
        with deepspeed.zero.GatheredParameters(list(model.parameters())):
            return flatten_weights(model)

    def run_step(engine: Any) -> None:
        weights, round_number = gather_weights(engine), labs[0].round
        step(engine)
        if labs[0].round == round_number:
            distances.append(float((gather_weights(engine) - weights).abs().max()))

    def create_lab(*arguments: Any, **options: Any) -> jinhollow.Lab:
        labs.append(lab_class(*arguments, **options))
        return labs[0]

    step, lab_class, labs, distances = deepspeed.DeepSpeedEngine.step, jinhollow.Lab, [], []
    sys.argv[1:] = [f"--text={__file__}", f"--steps-per-round={STEP_COUNT}", f"--steps={3 * STEP_COUNT}"]
    sys.argv.append(f"--model={directory}")
    sys.path.append(str(SCRIPT_DIRECTORY))
    with (
        mock.patch.object(deepspeed.DeepSpeedEngine, "step", run_step),
        mock.patch.object(jinhollow, "Lab", create_lab),
        # On a CPU, DeepSpeed would compile an optional all-reduce through shared memory.
        mock.patch("deepspeed.comm.torch.build_shm_op", lambda: None),
    ):
        return gather_weights(runpy.run_path(str(SCRIPT_DIRECTORY / "with_deepspeed.py"))["model"]), distances


@require_package("deepspeed")
@pytest.mark.parametrize(("stage", "fragment_count"), [(1, 1), (2, 3), (3, 3)])
def test_deepspeed_steps_from_each_certified_model(start_network: StartNetwork, tmp_path: Path, stage: int) -> None:
    models = [create_language_model() for _ in range(4)]
    create_language_model().save_pretrained(tmp_path / "own")  # The job's master weights start from other values.
    nodes = start_network(models[3])
    with start_ranks(nodes[0], tmp_path, RANK_COUNT, run_deepspeed_script, stage, tmp_path / "own") as wait_for_ranks:
        others = start_thread(
            run_labs,
            nodes[1:],
            lambda client, seed: Trainer(client, seed, models[seed], compute_language_loss).run_rounds(3),
        )
        results = wait_for_ranks()
    others.result(TIMEOUT_SECONDS)

    client = nodes[0].create_client()
    assert [client.get_origin(number, 0)["outcome"] for number in (1, 2, 3)] == ["accept"] * 3
    for weights, distances in results:
        assert torch.equal(weights, flatten_weights(client.get_weights(3)).bfloat16().float())
        assert len(distances) == 3 * (STEP_COUNT - 1) and 0 < min(distances) <= max(distances) < 0.009


@require_package("deepspeed")
@pytest.mark.parametrize(
    ("stage", "dtype"),
    [
        *itertools.product(["0", "1", "2", "3", "3 with a secondary partition"], [torch.float32, torch.bfloat16]),
        *itertools.product(
            ["0 fused", "1 with float32 gradients", "2 with offload", "3 with offload"], [torch.bfloat16]
        ),
        *itertools.product(["1 with round-robin order", "2 with round-robin order"], [torch.float32]),
    ],
    ids=str,
)
def test_deepspeed_is_exact(start_network: StartNetwork, tmp_path: Path, stage: str, dtype: torch.dtype) -> None:
    check_stack(start_network, tmp_path, f"deepspeed {stage}", dtype, 2)


def initialize_deepspeed(model: nn.Module, zero: dict[str, Any], **config: Any) -> tuple[Any, Any]:
    import deepspeed

    os.environ["TORCH_EXTENSIONS_DIR"] = "extensions"
    config |= {"train_micro_batch_size_per_gpu": 1, "zero_optimization": zero, "zero_allow_untested_optimizer": True}
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    with mock.patch("deepspeed.comm.torch.build_shm_op", lambda: None):  # It would compile an optional operator.
        return deepspeed.initialize(model=model, optimizer=optimizer, config=config)[:2]


def open_lab_with_unknown_layout() -> None:
    engine, optimizer = initialize_deepspeed(copy.deepcopy(INITIAL), {"stage": 1})
    with torch.no_grad():
        for parameter in engine.parameters():
            parameter.neg_()
    jinhollow.Lab(engine, optimizer, steps_per_round=1).close()  # Stale master weights are no error.

    def reverse_masters() -> None:
        masters.copy_(optimizer.parallel_partitioned_bit16_groups[0][torch.distributed.get_rank()].flip(0))

    masters, optimizer.refresh_fp32_params = optimizer.single_partition_of_fp32_groups[0].data, reverse_masters
    reverse_masters()
    with pytest.raises(jinhollow.UnsupportedError, match="cannot locate DeepSpeed's master weights of tensor"):
        jinhollow.Lab(engine, optimizer, steps_per_round=1)


@require_package("deepspeed")
def test_deepspeed_unknown_layout_is_refused(start_network: StartNetwork, tmp_path: Path) -> None:
    with start_ranks(start_network(INITIAL)[0], tmp_path, 2, open_lab_with_unknown_layout) as wait_for_ranks:
        wait_for_ranks()


def create_tied_model() -> nn.Module:
    """Return a module with the names of the pipeline in train_tied_pipeline."""
    tied = nn.ModuleDict({"tied": nn.Linear(32, 32)})
    return nn.ModuleDict({"tied_modules": tied, "1": nn.Linear(32, 8), "2": nn.Linear(8, 16), "3": nn.Linear(16, 32)})


def train_tied_pipeline() -> tuple[Tensors, Tensors, list[bool]]:
    """Return the final parameters, their master weights, and whether each update was accepted."""
    import deepspeed
    from deepspeed.pipe import LayerSpec, PipelineModule, TiedLayerSpec

    with mock.patch("deepspeed.comm.torch.build_shm_op", lambda: None):
        deepspeed.init_distributed("gloo")
    tied = TiedLayerSpec("tied", nn.Linear, 32, 32, tied_weight_attr=["weight", "bias"])
    layers = [tied, *(LayerSpec(nn.Linear, *sizes) for sizes in itertools.pairwise([32, 8, 16, 32])), tied]
    model = PipelineModule(layers, num_stages=2, loss_fn=nn.functional.mse_loss, partition_method="uniform")
    engine, optimizer = initialize_deepspeed(model, {"stage": 1})
    with jinhollow.Lab(engine, optimizer, steps_per_round=3) as lab:
        for _ in range(6):
            engine.train_batch(iter([(torch.randn(1, 32), torch.randn(1, 32))]))
    weights = {name: parameter.detach().clone() for name, parameter in model.named_parameters()}
    masters = {name: deepspeed.utils.safe_get_full_fp32_param(one) for name, one in model.named_parameters()}
    return weights, masters, [result.accepted for result in lab.results]


@require_package("deepspeed")
def test_deepspeed_stages_partition_tied_tensor_differently(start_network: StartNetwork, tmp_path: Path) -> None:
    nodes = start_network(initial := create_tied_model())

    def train_lab(client: jinhollow.Client, _: int) -> None:
        optimizer = torch.optim.SGD((model := copy.deepcopy(initial)).parameters(), lr=0.001)
        with jinhollow.Lab(model, optimizer, steps_per_round=1, client=client):
            for _ in range(2):
                for parameter in model.parameters():
                    parameter.grad = torch.randn_like(parameter)
                optimizer.step()

    with start_ranks(nodes[0], tmp_path, 4, train_tied_pipeline) as wait_for_ranks:
        others, results = start_thread(run_labs, nodes[1:], train_lab), wait_for_ranks()
    others.result(TIMEOUT_SECONDS)

    certified = nodes[0].create_client().get_weights(2)
    assert results[0][2] == [True, True]
    for weights, masters, _ in results:
        assert "tied_modules.tied.weight" in weights
        torch.testing.assert_close(
            [weights, masters], [{name: certified[name] for name in weights}] * 2, rtol=0, atol=0
        )


def edit_gathered_weight() -> None:
    import deepspeed

    model = copy.deepcopy(INITIAL)
    engine, optimizer = initialize_deepspeed(model, {"stage": 3, "stage3_param_persistence_threshold": 0})
    gathered = deepspeed.zero.GatheredParameters([weight := model[4].weight], modifier_rank=0)
    with jinhollow.Lab(engine, optimizer, steps_per_round=5) as lab:
        expected = r"inside GatheredParameters.*'4\.weight'"
        with pytest.raises(jinhollow.UnsupportedError, match=expected), gathered, lab.edit_weights():
            weight.fill_(1)
        with lab.edit_weights(), gathered:
            weight.fill_(2)
        assert (deepspeed.utils.safe_get_full_fp32_param(weight) == 2).all()


@require_package("deepspeed")
def test_deepspeed_edit_must_enclose_gathering(start_network: StartNetwork, tmp_path: Path) -> None:
    with start_ranks(start_network(INITIAL)[0], tmp_path, 2, edit_gathered_weight) as wait_for_ranks:
        wait_for_ranks()


@require_package("deepspeed")
def test_deepspeed_publishes_partitioned_masters_after_sigterm(binary: Path, tmp_path: Path) -> None:
    with start_server() as server:
        for stage in "123":
            case = Case(f"deepspeed {stage}", 2, "flag", stall_phase="backward", stall_rank=1, has_master_weights=True)
            (tmp_path / stage).mkdir()
            run_case(server, binary, tmp_path / stage, case, TIMEOUT_SECONDS)


def create_titan_model_config(parallelism: Any) -> Any:
    from torchtitan.models.common.linear import Linear
    from torchtitan.models.llama3 import build_model_config

    config = build_model_config("debugmodel", seq_len=16, parallelism=parallelism)
    config.layers, config.local_compile_regions = config.layers[:4], type(config.local_compile_regions)()
    for _, linear, *_ in config.traverse(Linear.Config):
        linear.inplace_wgrad_accum = False  # Its kernel needs a GPU.
    return config


def compute_attention(*arguments: Any, **_: Any) -> torch.Tensor:
    heads_first = (tensor.transpose(0, 1) for tensor in arguments[:3])
    return nn.functional.scaled_dot_product_attention(*heads_first, is_causal=True).transpose(0, 1)


def run_titan_engine(directory: Path, degrees: dict[str, Any]) -> tuple[Tensors, list[bool]]:
    """Run torchtitan's engine on a CPU. Its device, its memory monitor and the kernels that need a GPU are replaced."""
    from torchtitan.tools import utils

    utils.device_type, utils.device_module, utils.get_local_device = "cpu", torch.cpu, lambda: torch.device("cpu")
    torch.cpu.empty_cache = lambda: None
    from torchtitan import training_engine
    from torchtitan.components.data.types import TokenizedTrainingMicrobatch
    from torchtitan.components.loss import CrossEntropyLoss
    from torchtitan.components.optim import AdamW, Optim, OptimizersContainer
    from torchtitan.config import TrainingConfig
    from torchtitan.config.parallelism import ParallelismConfig
    from torchtitan.models.common.attention import attention

    training_engine.build_device_memory_monitor, attention.varlen_attn = mock.Mock, compute_attention
    torch.distributed.init_process_group("gloo")
    config = training_engine.TrainingEngine.Config(
        loss=CrossEntropyLoss.Config(global_vocab_size=2048),
        optim=Optim.Config(optimizer=OptimizersContainer.Config(optimizers=[AdamW.Config(pattern=".*", lr=0.001)])),
        training=TrainingConfig(
            num_tokens_per_microbatch_per_dp_rank=16, max_context_length=16, steps=1000, disable_cuda_graphs=True
        ),
        parallelism=ParallelismConfig(**degrees),
        activation_remat=None,
    )
    config.optim.lr_scheduler.warmup_steps = 1
    engine = training_engine.TrainingEngine(
        config,
        model_config=create_titan_model_config(config.parallelism),
        max_num_documents=4,
        output_dir=str(directory),
    )
    engine.initialize(hf_assets_path=str(directory))
    for module in nn.ModuleList(engine.model_parts).modules():
        if isinstance(module, torch.distributed.fsdp.FSDPModule):
            module.set_force_sum_reduction_for_comms(True)  # Gloo lacks PREMUL_SUM.
    with jinhollow.Lab(engine.model_parts, engine.optim.optimizers, steps_per_round=2) as lab:
        for step in range(4):
            counts, batches = torch.tensor(16), []
            for row in TOKENS[: 17 * 64].view(-1, 17)[4 * step :][: config.parallelism.num_pp_microbatches]:
                inputs = {
                    "input": row[:-1],
                    "labels": row[1:],
                    "positions": torch.arange(16),
                    "padding_mask": row[1:] < 0,
                }
                batches.append(
                    TokenizedTrainingMicrobatch(**inputs, loss_token_counts=counts, routing_token_counts=counts)
                )
            engine.forward_backward(
                microbatch_groups=[batches], global_loss_token_counts=counts, global_routing_token_counts=counts
            )
            engine.optim_step()
    parameters = {name: tensor for part in engine.model_parts for name, tensor in part.named_parameters()}
    return {name: tensor.full_tensor().detach() for name, tensor in parameters.items()}, [
        one.accepted for one in lab.results
    ]


@require_package("torchtitan")
@pytest.mark.parametrize(
    "degrees",
    [
        {"pipeline_parallel_degree": 2, "pipeline_parallel_schedule": "Interleaved1F1B", "num_pp_microbatches": 4},
        {"tensor_parallel_degree": 2},
    ],
    ids=["FSDP2 and pipeline stages", "FSDP2 and tensor parallelism"],
)
@pytest.mark.parametrize("fragment_count", [3])
def test_torchtitan_trains(start_network: StartNetwork, tmp_path: Path, degrees: dict[str, Any]) -> None:
    from torchtitan.config.parallelism import ParallelismConfig

    initial = create_titan_model_config(ParallelismConfig()).build()
    for parameter in initial.parameters():
        nn.init.normal_(parameter, mean=parameter.dim() == 1, std=0.02)
    nodes = start_network(initial)

    def train_lab(client: jinhollow.Client, _: int) -> None:
        """Take small random steps, so that the job's update is what moves the model."""
        optimizer = torch.optim.SGD((model := copy.deepcopy(initial)).parameters(), lr=0.001)
        with jinhollow.Lab(model, optimizer, steps_per_round=1, client=client):
            for _ in range(2):
                for parameter in model.parameters():
                    parameter.grad = torch.randn_like(parameter)
                optimizer.step()

    with start_ranks(nodes[0], tmp_path, 4, run_titan_engine, tmp_path, degrees) as wait_for_ranks:
        others, results = start_thread(run_labs, nodes[1:], train_lab), wait_for_ranks()
    others.result(TIMEOUT_SECONDS)

    certified = nodes[0].create_client().get_weights(2)
    assert results[0][1] == [True, True]
    assert {name for weights, _ in results for name in weights} == certified.keys()
    assert all(torch.equal(tensor, certified[name]) for weights, _ in results for name, tensor in weights.items())
    assert all(len(weights) < len(certified) for weights, _ in results) == ("pipeline_parallel_degree" in degrees)


@pytest.mark.skipif(
    "JINHOLLOW_TEST_GPT2" not in os.environ, reason="downloads 550 MB and needs 17 GB of memory and 6 GB of disk"
)
def test_labs_continue_gpt2_and_its_export_is_certified(
    start_network: StartNetwork, binary: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", False)
    directory = tmp_path / "gpt2"
    for name in (
        "config.json",
        "model.safetensors",
        "tokenizer.json",
        "tokenizer_config.json",
        "vocab.json",
        "merges.txt",
    ):
        huggingface_hub.hf_hub_download("openai-community/gpt2", name, local_dir=directory)
    text = "".join(path.read_text() for path in sorted((REPOSITORY / "docs").glob("*.md")))
    rows = torch.tensor(transformers.AutoTokenizer.from_pretrained(directory)(text)["input_ids"]).unfold(0, 64, 64)
    rows = rows[torch.randperm(len(rows), generator=torch.Generator().manual_seed(0))]
    recipe = subprocess.check_output([binary, "genesis", "recipe", directory])
    nodes = start_network(directory, recipe=recipe, round_seconds=900)

    def train_lab(client: jinhollow.Client, model: nn.Module) -> nn.Module:
        optimizer = torch.optim.SGD(model.parameters(), lr=0.003)
        optimizer.register_step_post_hook(lambda *_: optimizer.zero_grad())  # A waiting lab holds no gradients.
        with jinhollow.Lab(model, optimizer, steps_per_round=4, client=client) as lab:
            for batch in lab.shard.select_items(rows[16:])[:16].split(2):
                compute_language_loss(model, batch).backward()
                optimizer.step()
        assert [result.accepted for result in lab.results] == [True, True]
        return model

    models = [transformers.AutoModelForCausalLM.from_pretrained(directory).train() for _ in nodes]
    futures = [start_thread(train_lab, node.create_client(), model) for node, model in zip(nodes, models, strict=True)]
    trained = futures[0].result(1800)
    for future in futures:
        future.result(1800)
    exported = transformers.AutoModelForCausalLM.from_pretrained(export_directory(binary, nodes[0], directory))
    certified = {f"transformer.{name}": tensor for name, tensor in nodes[0].create_client().get_weights(2).items()}
    for model in (trained, exported):
        torch.testing.assert_close(dict(model.named_parameters()), certified, rtol=0, atol=0)
    assert exported.lm_head.weight is exported.transformer.wte.weight
    with torch.no_grad():
        models = [transformers.AutoModelForCausalLM.from_pretrained(directory), exported]
        initial_loss, final_loss = (float(compute_language_loss(model, rows[:16])) for model in models)
    print(f"held-out loss {initial_loss:.3f} before, {final_loss:.3f} after")
    assert final_loss < initial_loss - 0.05
