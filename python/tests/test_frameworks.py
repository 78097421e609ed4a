"""The callbacks, PEFT directories and the recipe of a Hugging Face directory."""

import copy
import json
import shutil
import subprocess
import threading
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import lightning
import peft
import pytest
import torch
import transformers
from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint
from localnet import Node
from pretrained import create_language_model, export_directory
from ranks import start_ranks
from regression import INITIAL, Job, compute_loss, evaluate_model, evaluate_round
from support import STEP_COUNT, StartNetwork, flatten_weights, run_labs, start_thread
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from test_end_states import approve_change, start_round, wait_until_agreed
from test_stacks import run_script
from torch import nn

import jinhollow
import jinhollow.huggingface
import jinhollow.lightning


class RegressionModule(lightning.LightningModule):
    def __init__(self) -> None:
        super().__init__()
        self.model = copy.deepcopy(INITIAL)

    def training_step(self, *_: Any) -> torch.Tensor:
        return compute_loss(self.model)

    def validation_step(self, *_: Any) -> None:
        self.log("val_loss", evaluate_model(self.model), batch_size=1)

    def configure_optimizers(self) -> torch.optim.Optimizer:
        return torch.optim.Adam(self.parameters(), lr=0.003)


def test_lightning_reports_and_keeps_only_certified_weights(start_network: StartNetwork) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> None:
        job = Job(seed)
        with job.open_lab(client, steps_per_round=20):
            job.run_steps(30)

    nodes, module = start_network(INITIAL), RegressionModule()
    client, others = nodes[0].create_client(), start_thread(run_labs, nodes[1:], train_lab)
    lightning.Trainer(
        accelerator="cpu",
        max_epochs=1,
        val_check_interval=10,
        callbacks=[jinhollow.lightning.LabCallback(client=client, steps_per_round=20)],
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
    ).fit(module, torch.utils.data.DataLoader(range(30)), torch.utils.data.DataLoader(range(1)))
    others.result()
    assert torch.equal(flatten_weights(module.model), flatten_weights(client.get_weights(2)))
    assert client.get_origin(2, 0)["outcome"] == "accept"
    reported = {entry["round"]: entry.get("validation_loss") for entry in client.get_json("/v1/losses")}
    assert reported == {number: pytest.approx(evaluate_round(client, number)) for number in (1, 2)}


@pytest.mark.parametrize("ending", ["max_steps", "max_epochs", "early stopping"])
def test_last_checkpoint_of_lightning_is_certified(start_network: StartNetwork, tmp_path: Path, ending: str) -> None:
    nodes, module = start_network(INITIAL), RegressionModule()
    client, others = nodes[0].create_client(), start_round(nodes[1:], 1)
    callbacks = [jinhollow.lightning.LabCallback(client=client), ModelCheckpoint(tmp_path)]
    callbacks += [EarlyStopping("val_loss", min_delta=1000, patience=2)] if ending == "early stopping" else []
    limits = {"max_steps": {"max_steps": 12}, "max_epochs": {"max_epochs": 3}}.get(ending, {"max_epochs": 100})
    trainer = lightning.Trainer(accelerator="cpu", callbacks=callbacks, logger=False, **limits)
    trainer.fit(module, torch.utils.data.DataLoader(range(4)), torch.utils.data.DataLoader(range(1)))
    others.result()
    saved = torch.load(callbacks[1].best_model_path)["state_dict"]
    assert torch.equal(flatten_weights(saved), flatten_weights(client.get_weights(1)))
    assert client.get_contributions(1)[0]["steps"] == 12


class ClampingModule(RegressionModule):
    """Edits its weights in the hooks that follow those of the callbacks."""

    def clamp_weights(self, *_: Any) -> None:
        (callback,) = (one for one in self.trainer.callbacks if isinstance(one, jinhollow.lightning.LabCallback))
        with callback.lab.edit_weights():
            self.model[0].weight.clamp_(-0.05, 0.05)

    on_train_batch_end = on_train_epoch_end = clamp_weights


@pytest.mark.parametrize("module_class", [RegressionModule, ClampingModule])
def test_callback_that_swaps_weights_for_validation_may_precede_that_of_lab(
    start_network: StartNetwork, tmp_path: Path, module_class: type[RegressionModule]
) -> None:
    nodes, module = start_network(INITIAL), module_class()
    client, others = nodes[0].create_client(), start_round(nodes[1:], 1)

    def negate_weights(*_: Any) -> None:
        with torch.no_grad():
            module.model[0].weight.neg_()

    swap = lightning.pytorch.callbacks.LambdaCallback(
        on_validation_start=negate_weights, on_validation_end=negate_weights
    )
    callbacks = [swap, jinhollow.lightning.LabCallback(client=client), ModelCheckpoint(tmp_path)]
    trainer = lightning.Trainer(accelerator="cpu", callbacks=callbacks, logger=False, max_epochs=1)
    trainer.fit(module, torch.utils.data.DataLoader(range(4)), torch.utils.data.DataLoader(range(1)))
    others.result()
    expected = flatten_weights(client.get_weights(1))
    assert torch.equal(flatten_weights(module.model), expected) and callbacks[1].lab.close()
    assert torch.equal(flatten_weights(torch.load(callbacks[2].best_model_path)["state_dict"]), expected)


@pytest.mark.parametrize("checkpoint_options", [None, {"every_n_train_steps": 4}, {"save_on_train_epoch_end": True}])
def test_edit_after_last_batch_of_lightning_leaves_certified_weights(
    start_network: StartNetwork, tmp_path: Path, checkpoint_options: dict[str, Any] | None
) -> None:
    nodes, module = start_network(INITIAL), ClampingModule()
    client, others = nodes[0].create_client(), start_round(nodes[1:], 1)
    callbacks = [jinhollow.lightning.LabCallback(client=client), ModelCheckpoint(tmp_path, **checkpoint_options or {})]
    trainer = lightning.Trainer(accelerator="cpu", callbacks=callbacks, logger=False, max_epochs=3)
    trainer.fit(module, torch.utils.data.DataLoader(range(4)), torch.utils.data.DataLoader(range(1)))
    others.result()
    expected = flatten_weights(client.get_weights(1))
    assert torch.equal(flatten_weights(module.model), expected) and callbacks[0].lab.close()
    assert torch.equal(flatten_weights(torch.load(callbacks[1].best_model_path)["state_dict"]), expected)
    assert trainer.callback_metrics["val_loss"] == pytest.approx(evaluate_round(client, 1))


class AdversarialModule(lightning.LightningModule):
    """Lists the generator's optimizer first, but steps it last, with a graph from before the other step."""

    def __init__(self) -> None:
        super().__init__()
        self.generator, self.critic = nn.Sequential(nn.Linear(32, 32), nn.Linear(32, 32)), nn.Linear(32, 1)
        self.automatic_optimization = False

    def training_step(self, batch: torch.Tensor) -> None:
        generated = self.generator(batch)
        for optimizer, inputs in zip(reversed(self.optimizers()), (generated.detach(), -generated), strict=True):
            optimizer.zero_grad()
            self.manual_backward(self.critic(inputs).mean())
            optimizer.step()

    def configure_optimizers(self) -> list[torch.optim.Optimizer]:
        return [torch.optim.Adam(module.parameters()) for module in (self.generator, self.critic)]


def test_lightning_loads_after_last_step_of_batch_in_any_order(start_network: StartNetwork) -> None:
    nodes = start_network(AdversarialModule())

    def train_lab(client: jinhollow.Client, _: int) -> list[int]:
        callback = jinhollow.lightning.LabCallback(steps_per_round=1, client=client)
        options = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
        trainer = lightning.Trainer(max_epochs=1, callbacks=[callback], accelerator="cpu", **options)
        trainer.fit(AdversarialModule(), torch.utils.data.DataLoader(torch.randn(48, 32), 16))
        return [result.round for result in callback.lab.results]

    assert run_labs(nodes, train_lab) == [[1, 2, 3]] * len(nodes)


class RareGeneratorModule(AdversarialModule):
    """Steps the generator in every tenth batch, by when the critic's steps count."""

    def training_step(self, batch: torch.Tensor, batch_index: int) -> None:
        if batch_index % 10 == 0:
            return super().training_step(batch)
        self.manual_backward(self.critic(batch).mean())
        return self.optimizers()[1].step()


def test_lightning_loads_after_batch_if_last_optimizer_is_idle(start_network: StartNetwork) -> None:
    nodes = start_network(RareGeneratorModule())

    def train_lab(client: jinhollow.Client, _: int) -> int:
        # Batch 0 counts one step, batch 8 eight, and each later step of the critic one.
        callback = jinhollow.lightning.LabCallback(steps_per_round=11, client=client)
        options = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
        trainer = lightning.Trainer(max_epochs=1, callbacks=[callback], accelerator="cpu", **options)
        trainer.fit(RareGeneratorModule(), torch.utils.data.DataLoader(torch.randn(11 * 16, 32), 16))
        return callback.lab.round

    assert run_labs(nodes, train_lab) == [2] * len(nodes)


class SwappingCallback(lightning.Callback):
    """Validates other weights than the trained ones, as weight averaging does."""

    def on_validation_epoch_start(self, trainer: lightning.Trainer, pl_module: lightning.LightningModule) -> None:
        for parameter in pl_module.parameters():
            parameter.data.neg_()

    on_validation_epoch_end = on_validation_epoch_start


@pytest.mark.parametrize("swaps_weights", [False, True])
def test_lightning_stops_at_end_of_run_and_reports_no_other_weights(
    start_network: StartNetwork, binary: Path, swaps_weights: bool
) -> None:
    nodes, module, batches = start_network(INITIAL), RegressionModule(), torch.utils.data.DataLoader(range(1))
    approve_change(binary, nodes[:3], "roster", "propose", "--set=state=ended")
    wait_until_agreed(nodes)
    client, others = nodes[3].create_client(), start_round(nodes[:3], 1)
    trainer = lightning.Trainer(
        accelerator="cpu",
        min_steps=50,
        max_epochs=1,
        val_check_interval=10,
        num_sanity_val_steps=0,
        callbacks=[
            jinhollow.lightning.LabCallback(client=client, steps_per_round=10),
            *[SwappingCallback()] * swaps_weights,
        ],
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
    )
    trainer.fit(module, torch.utils.data.DataLoader(range(100)), batches)
    others.result()
    certified_loss = evaluate_model(module.model)
    module.model.load_state_dict(INITIAL.state_dict())
    trainer.validate(module, batches, verbose=False)
    reported = [entry["validation_loss"] for entry in client.get_json("/v1/losses") if "validation_loss" in entry]
    assert (reported, trainer.global_step) == ([] if swaps_weights else [pytest.approx(certified_loss)], 11)


def run_trainer(directory: Path, index: int) -> tuple[torch.Tensor, float]:
    model = transformers.AutoModelForCausalLM.from_pretrained(directory)
    options = transformers.TrainingArguments(
        f"checkpoints-{index}",
        max_steps=9,
        learning_rate=0.003,
        eval_strategy="steps",
        eval_steps=3,
        save_steps=3,
        use_cpu=True,
    )
    rows = torch.tensor(list(Path(threading.__file__).read_bytes())).unfold(0, 17, 17)
    dataset = [{"input_ids": row, "labels": row} for row in rows]
    trainer = transformers.Trainer(
        model, options, train_dataset=jinhollow.get_shard().select_items(dataset), eval_dataset=dataset[:8]
    )
    trainer.add_callback(jinhollow.huggingface.LabCallback())
    trainer.train()
    return flatten_weights(model), float(model(rows[:8], labels=rows[:8]).loss.detach())


def run_on_all_nodes(nodes: list[Node], directory: Path, function: Any, list_arguments: Any) -> list[Any]:
    """The job of each node runs in its own subdirectory, whose name is the node's index."""
    with ExitStack() as stack:
        jobs = []
        for index, node in enumerate(nodes):
            (job_directory := directory / str(index)).mkdir()
            jobs.append(stack.enter_context(start_ranks(node, job_directory, 1, function, *list_arguments(index))))
        return [wait_for_ranks()[0] for wait_for_ranks in jobs]


def test_short_trainer_job_reports_and_saves_certified_weights(start_network: StartNetwork, tmp_path: Path) -> None:
    directory = tmp_path / "pretrained"
    create_language_model().save_pretrained(directory)
    nodes = start_network(directory)
    weights, loss = run_on_all_nodes(nodes, tmp_path, run_trainer, lambda index: (directory, index))[0]

    client = nodes[0].create_client()
    assert torch.equal(weights, flatten_weights(client.get_weights(1)))
    assert not torch.equal(weights, flatten_weights(client.get_weights(0)))
    saved = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "0" / "checkpoints-0" / "checkpoint-9")
    assert torch.equal(weights, flatten_weights(saved))
    reported = {entry["round"]: entry.get("validation_loss") for entry in client.get_json("/v1/losses")}
    assert reported == {1: pytest.approx(loss, rel=1e-4)}


def run_trainer_until_early_stop(directory: Path, index: int) -> int:
    options = transformers.TrainingArguments(
        f"checkpoints-{index}",
        num_train_epochs=9,
        learning_rate=0.003,
        eval_strategy="epoch",
        save_strategy="epoch",
        metric_for_best_model="loss",
        greater_is_better=True,  # The second epoch then stops the Trainer.
        use_cpu=True,
    )
    rows = torch.tensor(list(Path(threading.__file__).read_bytes())).unfold(0, 17, 17)[index::4][:32]
    dataset, callback = [{"input_ids": row, "labels": row} for row in rows], jinhollow.huggingface.LabCallback()
    model, callbacks = (
        transformers.AutoModelForCausalLM.from_pretrained(directory),
        [callback, transformers.EarlyStoppingCallback()],
    )
    transformers.Trainer(model, options, train_dataset=dataset, eval_dataset=dataset, callbacks=callbacks).train()
    return callback.lab.published_round


def test_early_stopping_publishes_last_steps(start_network: StartNetwork, tmp_path: Path) -> None:
    create_language_model().save_pretrained(directory := tmp_path / "pretrained")
    nodes = start_network(directory)
    assert run_on_all_nodes(nodes, tmp_path, run_trainer_until_early_stop, lambda index: (directory, index)) == [1] * 4
    assert [entry["steps"] for entry in nodes[0].create_client().get_contributions(1)] == [8] * 4


def test_labs_with_one_corpus_and_one_seed_move_model(start_network: StartNetwork, tmp_path: Path) -> None:
    create_language_model().save_pretrained(tmp_path / "pretrained")
    nodes, arguments = (
        start_network(tmp_path / "pretrained"),
        [f"--model={tmp_path}/pretrained", f"--steps={STEP_COUNT}"],
    )
    run_on_all_nodes(nodes, tmp_path, run_script, lambda _: ("trainer", arguments))
    assert [decision["outcome"] for decision in nodes[0].create_client().get_round(1)["decisions"]] == ["accept"] * 4


def open_lab(node: Node, model: torch.nn.Module, **options: Any) -> None:
    jinhollow.Lab(model, torch.optim.AdamW(model.parameters()), client=node.create_client(), **options).close()


@pytest.mark.parametrize(
    "config",
    [
        peft.LoraConfig(target_modules=["q_proj"], modules_to_save=["embed_tokens", "lm_head"]),
        peft.PromptTuningConfig(task_type="CAUSAL_LM", num_virtual_tokens=8),
        peft.PrefixTuningConfig(task_type="CAUSAL_LM", num_virtual_tokens=8),
    ],
    ids=["added tokens", "prompt tuning", "prefix tuning"],
)
def test_adapter_directory_founds_network(
    start_network: StartNetwork, binary: Path, tmp_path: Path, config: peft.PeftConfig
) -> None:
    def create_adapter(base_directory: Path) -> peft.PeftModel:
        base = transformers.AutoModelForCausalLM.from_pretrained(base_directory)
        if not config.is_prompt_learning:
            base.resize_token_embeddings(264, mean_resizing=False)
        return peft.get_peft_model(base, copy.deepcopy(config))

    for name in ("base", "other"):
        create_language_model().save_pretrained(tmp_path / name)
    founder, model = create_adapter(tmp_path / "base"), create_adapter(tmp_path / "base")
    founder.save_pretrained(tmp_path / "adapter")
    recipe = subprocess.check_output([binary, "genesis", "recipe", tmp_path / "adapter"])
    node = start_network(tmp_path / "adapter", recipe=recipe)[0]

    open_lab(node, model)
    assert torch.equal(flatten_weights(model), flatten_weights(founder))
    with pytest.raises(jinhollow.ModelMismatchError, match=r"other/model.safetensors has SHA-256"):
        open_lab(node, create_adapter(tmp_path / "other"))


def test_other_configuration_or_tokenizer_is_refused(start_network: StartNetwork, binary: Path, tmp_path: Path) -> None:
    directory, other = tmp_path / "pretrained", tmp_path / "other"
    create_language_model().save_pretrained(directory)
    (directory / "tokenizer.json").write_text("{}")
    (directory / "layers.py").write_text("SCALE = 1")
    node = start_network(directory, recipe=subprocess.check_output([binary, "genesis", "recipe", directory]))[0]
    load_model = transformers.AutoModelForCausalLM.from_pretrained

    open_lab(node, load_model(directory, dtype=torch.bfloat16, use_cache=False, attn_implementation="eager"))
    with pytest.raises(jinhollow.ModelMismatchError, match=r"config.hidden_act is 'relu', expected 'silu'"):
        open_lab(node, load_model(directory, hidden_act="relu"))
    (bidirectional := load_model(directory)).config.is_causal = False
    with pytest.raises(jinhollow.ModelMismatchError, match=r"config.is_causal is False, expected True"):
        open_lab(node, bidirectional)
    shutil.copytree(directory, other)
    (other / "tokenizer.json").write_text(json.dumps({"version": "other"}))
    with pytest.raises(jinhollow.ModelMismatchError, match=r"other/tokenizer.json has SHA-256"):
        open_lab(node, load_model(directory), model_directory=other)
    with pytest.raises(subprocess.CalledProcessError, match="exit status 2"):
        export_directory(binary, node, other)
    (other / "tokenizer.json").unlink()
    with pytest.raises(
        jinhollow.ModelMismatchError, match=r"file 'tokenizer.json', which .* lacks; pass .* model_directory"
    ):
        open_lab(node, load_model(other))
    open_lab(node, load_model(other), model_directory=directory)
    (directory / "layers.py").write_text("SCALE = 2")
    with pytest.raises(jinhollow.ModelMismatchError, match=r"layers.py has SHA-256"):
        open_lab(node, load_model(directory))


def evaluate_with_names(model: RegressionModule, _: int) -> dict[str, Any]:
    return {"loss": evaluate_model(model.model), "accuracy": torch.tensor(0.25)}


class TrainerModule(RegressionModule):
    def forward(self, item: torch.Tensor) -> dict[str, torch.Tensor]:
        return {"loss": compute_loss(self.model)}


def train_with_tensorboard(stack: str) -> None:
    options, items = {"evaluate": evaluate_with_names, "steps_per_round": 5}, [{"item": item} for item in range(80)]
    if stack == "trainer":
        arguments = transformers.TrainingArguments("logs", max_steps=10, report_to="tensorboard", use_cpu=True)
        callbacks = [jinhollow.huggingface.LabCallback(**options)]
        transformers.Trainer(TrainerModule(), arguments, train_dataset=items, callbacks=callbacks).train()
    else:
        lightning.Trainer(
            accelerator="cpu",
            max_steps=10,
            limit_val_batches=0,
            callbacks=[jinhollow.lightning.LabCallback(**options)],
            logger=lightning.pytorch.loggers.TensorBoardLogger("logs"),
        ).fit(TrainerModule(), torch.utils.data.DataLoader(items))


@pytest.mark.parametrize(("stack", "prefix"), [("trainer", "train/"), ("lightning", "")])
def test_metrics_and_outcomes_reach_tensorboard(
    start_network: StartNetwork, tmp_path: Path, stack: str, prefix: str
) -> None:
    def train_lab(client: jinhollow.Client, seed: int) -> None:
        with (job := Job(seed)).open_lab(client, steps_per_round=5):
            job.run_steps(10)

    nodes = start_network(INITIAL)
    with start_ranks(nodes[0], tmp_path, 1, train_with_tensorboard, stack) as wait_for_ranks:
        run_labs(nodes[1:], train_lab)
        wait_for_ranks()
    events = EventAccumulator(str(next(tmp_path.glob("logs/**/events.*")).parent)).Reload()
    client, names = nodes[0].create_client(), ("certified/loss", "certified/accuracy", "round/number", "round/accepted")
    losses = pytest.approx([evaluate_round(client, round_number) for round_number in range(3)])
    actual = [[event.value for event in events.Scalars(prefix + name)] for name in names]
    assert actual == [losses, [0.25] * 3, [1, 2], [1, 1]]
    assert [entry["validation_loss"] for entry in client.get_json("/v1/losses")] == losses


def test_lightning_records_loss_without_scale(start_network: StartNetwork) -> None:
    module, client, losses = RegressionModule(), start_network(INITIAL)[0].create_client(), []
    lightning.Trainer(
        accelerator="cpu",
        max_steps=1,
        limit_val_batches=0,
        plugins=[lightning.pytorch.plugins.MixedPrecision("16-mixed", "cpu", torch.amp.GradScaler("cpu", 1024))],
        callbacks=[
            jinhollow.lightning.LabCallback(client=client, close_timeout=0),
            lightning.pytorch.callbacks.LambdaCallback(
                on_train_batch_end=lambda *values: losses.append(values[2]["loss"])
            ),
        ],
        logger=False,
        enable_checkpointing=False,
    ).fit(module, torch.utils.data.DataLoader(range(1)))
    assert client.get_json("/v1/losses") == [{"round": 1, "training_loss": pytest.approx(float(losses[0]))}]


@pytest.mark.quick
def test_options_that_replace_final_weights_are_refused(tmp_path: Path) -> None:
    callbacks, items = lightning.pytorch.callbacks, [{"item": 0}]
    for averager in (callbacks.StochasticWeightAveraging(swa_lrs=0.003), callbacks.WeightAveraging()):
        options = {"callbacks": [averager, jinhollow.lightning.LabCallback()], "default_root_dir": tmp_path}
        with pytest.raises(jinhollow.UnsupportedError, match=type(averager).__name__):
            lightning.Trainer(accelerator="cpu", max_epochs=2, **options).fit(
                TrainerModule(), torch.utils.data.DataLoader(items)
            )
    arguments = transformers.TrainingArguments(
        tmp_path, eval_strategy="steps", load_best_model_at_end=True, use_cpu=True
    )
    callback = jinhollow.huggingface.LabCallback()
    with pytest.raises(jinhollow.UnsupportedError, match="load_best_model_at_end"):
        transformers.Trainer(
            TrainerModule(), arguments, train_dataset=items, eval_dataset=items, callbacks=[callback]
        ).train()
