"""A Hugging Face directory that founds a run can be trained and exported, and Lab checks what it has loaded."""

import ast
import copy
import json
import re
import subprocess
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import peft
import pytest
import safetensors.torch
import torch
import transformers
from localnet import Node
from pretrained import compute_language_loss, create_language_model, export_directory
from ranks import start_ranks
from support import STEP_COUNT, StartNetwork, Trainer, flatten_weights, run_labs
from test_end_states import approve_change, wait_until_agreed
from test_frameworks import open_lab
from torch import nn

import jinhollow
from jinhollow import names
from jinhollow.declarations import DeclaredTensors, Manifest
from jinhollow.indexes import compress_indexes, compress_mask, read_elements
from jinhollow.tensors import Tensors

load_pretrained = transformers.AutoModelForCausalLM.from_pretrained
TIES = {"lm_head.weight": "model.embed_tokens.weight"}


def edit_weights(directory: Path, edit: Callable[[Tensors], Tensors]) -> Path:
    path = directory / "model.safetensors"
    tensors = {name: tensor.clone() for name, tensor in edit(safetensors.torch.load_file(path)).items()}
    safetensors.torch.save_file(tensors, path, {"format": "pt"})
    return path


def save_tied_copies(directory: Path) -> Path:
    create_language_model(tie_word_embeddings=True).save_pretrained(directory)
    return edit_weights(directory, lambda tensors: tensors | {"lm_head.weight": tensors["model.embed_tokens.weight"]})


def load_models(directory: Path, *, makes_copies_differ: bool) -> list[nn.Module]:
    """In a large model the copies diverge through their stripes. Here the last of four labs trains them apart."""
    return [load_pretrained(directory, tie_word_embeddings=index < 3 or not makes_copies_differ) for index in range(4)]


def start_trainer(client: jinhollow.Client, seed: int, model: nn.Module) -> Trainer:
    return Trainer(client, seed, model, compute_language_loss, ties=TIES if model.config.tie_word_embeddings else {})


def read_advice(model: nn.Module, path: Path, argument: str) -> Any:
    """Return the value of `argument` that the error of load_model recommends."""
    with pytest.raises(jinhollow.ModelMismatchError) as raised:
        jinhollow.load_model(model, path)
    return ast.literal_eval(re.findall(rf"{argument}=([\[{{].*?[\]}}])", str(raised.value))[0])


def start_with_recipe(start_network: StartNetwork, binary: Path, directory: Path, *flags: object) -> Node:
    return start_network(directory, recipe=subprocess.check_output([binary, "genesis", "recipe", directory, *flags]))[0]


@pytest.mark.parametrize("has_both_copies", [False, True], ids=["new network", "earlier network"])
def test_export_is_tied_model_of_labs(
    start_network: StartNetwork, binary: Path, tmp_path: Path, has_both_copies: bool
) -> None:
    directory, template_name = tmp_path / "pretrained", "additional_chat_templates/tool_use.jinja"
    (tmp_path / "copies.safetensors").hardlink_to(save_tied_copies(directory))
    (directory / template_name).parent.mkdir()
    (directory / template_name).write_text("{{ tools }}")
    nodes = start_network(tmp_path / "copies.safetensors" if has_both_copies else directory)
    models = load_models(directory, makes_copies_differ=has_both_copies)
    run_labs(nodes, lambda client, seed: start_trainer(client, seed, models[seed]).run_rounds(2))

    assert ("lm_head.weight" in nodes[0].create_client().get_weights(2)) == has_both_copies
    output_directory = export_directory(binary, nodes[0], directory)
    exported, loaded = load_pretrained(output_directory), load_pretrained(directory)
    assert exported.lm_head.weight is exported.model.embed_tokens.weight
    assert (output_directory / template_name).read_text() == "{{ tools }}"
    (tmp_path / "trained.safetensors").write_bytes(nodes[0].create_client().get_model(2))
    jinhollow.load_model(loaded, tmp_path / "trained.safetensors", ties=TIES if has_both_copies else {})
    assert all(torch.equal(flatten_weights(model), flatten_weights(models[0])) for model in (exported, loaded))


def test_export_has_no_key_or_token(start_network: StartNetwork, binary: Path, tmp_path: Path) -> None:
    create_language_model().save_pretrained(directory := tmp_path / "pretrained")
    expected = {path.name for path in directory.iterdir()} | {"lab.toml"}
    subprocess.run([binary, "keygen", "--name=a"], cwd=directory, check=True)
    (directory / "api.token").write_text("secret")
    output_directory = export_directory(binary, start_network(directory)[0], directory)
    assert {path.name for path in output_directory.iterdir()} == expected


def test_diverged_copies_keep_work_of_unmoved_round(start_network: StartNetwork, binary: Path, tmp_path: Path) -> None:
    (tmp_path / "copies.safetensors").hardlink_to(save_tied_copies(tmp_path / "pretrained"))
    nodes, models = (
        start_network(tmp_path / "copies.safetensors"),
        load_models(tmp_path / "pretrained", makes_copies_differ=True),
    )
    trainers = run_labs(nodes, lambda client, seed: start_trainer(client, seed, models[seed]))
    approve_change(binary, nodes[:3], "roster", "propose", "--set=round_period=3s")
    wait_until_agreed(nodes)
    run_labs(nodes, lambda _, index: trainers[index].run_steps(STEP_COUNT))
    certified, weights = flatten_weights(models[0]), nodes[0].create_client().get_weights(1)
    assert not torch.equal(weights["lm_head.weight"], weights["model.embed_tokens.weight"])
    for trainer in trainers[1:]:
        trainer.lab.abort()
    while trainers[0].lab.round == 2:
        trainers[0].run_steps(1)
    trainers[0].lab.abort()
    assert [result.model_moved for result in trainers[0].lab.results[:2]] == [True, False]
    assert not torch.equal(flatten_weights(models[0]), certified)


@pytest.mark.parametrize("major_offset", [-1, 0, 1])
def test_only_recipe_of_later_major_transformers_version_is_refused(
    start_network: StartNetwork, binary: Path, tmp_path: Path, major_offset: int
) -> None:
    create_language_model().save_pretrained(directory := tmp_path / "pretrained")
    version = f"{int(transformers.__version__.split('.')[0]) + major_offset}.99.0.dev0"
    config_file = directory / "config.json"
    config_file.write_text(json.dumps(json.loads(config_file.read_text()) | {"transformers_version": version}))
    node = start_with_recipe(start_network, binary, directory)
    if major_offset > 0:
        with pytest.raises(jinhollow.ModelMismatchError, match=f"transformers_version is {version}"):
            open_lab(node, load_pretrained(directory))
    else:
        open_lab(node, load_pretrained(directory))


def test_configuration_with_infinity_matches_its_recipe(
    start_network: StartNetwork, binary: Path, tmp_path: Path
) -> None:
    directory = tmp_path / "pretrained"
    create_language_model("mamba2", num_heads=4, head_dim=16, n_groups=1, state_size=8).save_pretrained(directory)
    node = start_with_recipe(start_network, binary, directory)
    open_lab(node, load_pretrained(directory))
    with pytest.raises(jinhollow.ModelMismatchError, match="time_step_limit"):
        open_lab(node, load_pretrained(directory, time_step_limit=[0.0, 1.0]))


@pytest.mark.parametrize(
    ("model_type", "options", "changes"),
    [
        ("t5", {"d_kv": 8, "d_ff": 32, "num_layers": 1, "decoder_start_token_id": 0}, {"decoder_start_token_id": 5}),
        ("roberta", {"intermediate_size": 32, "num_hidden_layers": 1}, {"pad_token_id": 5}),
        ("mobilenet_v2", {"depth_multiplier": 0.25}, {"output_stride": 8}),
    ],
)
def test_token_ids_and_output_keys_that_change_function_are_compared(
    start_network: StartNetwork,
    binary: Path,
    tmp_path: Path,
    model_type: str,
    options: dict[str, Any],
    changes: dict[str, Any],
) -> None:
    directory, sizes = tmp_path / "pretrained", {"vocab_size": 64, "hidden_size": 32, "num_attention_heads": 2}
    config = transformers.AutoConfig.for_model(model_type, **sizes | options)
    transformers.AutoModel.from_config(config).save_pretrained(directory)
    node = start_with_recipe(start_network, binary, directory)
    aligned = transformers.AutoModel.from_pretrained(directory, output_hidden_states=True)
    aligned.config.update({"bos_token_id": 7, "eos_token_id": 8, "pad_token_id": 9})  # As Trainer does for a tokenizer.
    open_lab(node, aligned)
    with pytest.raises(jinhollow.ModelMismatchError, match=next(iter(changes))):
        open_lab(node, transformers.AutoModel.from_pretrained(directory, **changes))


@pytest.mark.parametrize("model_type", ["roberta", "mpnet"])
def test_padding_index_is_compared_after_configuration_is_aligned(
    start_network: StartNetwork, binary: Path, tmp_path: Path, model_type: str
) -> None:
    sizes = {"vocab_size": 64, "hidden_size": 32, "num_attention_heads": 2, "num_hidden_layers": 1}
    config = transformers.AutoConfig.for_model(model_type, intermediate_size=32, pad_token_id=3, **sizes)
    transformers.AutoModel.from_config(config).save_pretrained(directory := tmp_path / "pretrained")
    node = start_with_recipe(start_network, binary, directory)
    model = transformers.AutoModel.from_pretrained(directory, pad_token_id=5)
    model.config.pad_token_id = 3
    if model_type == "mpnet":  # Its padding index is always 1.
        open_lab(node, model)
    else:
        with pytest.raises(jinhollow.ModelMismatchError, match="pad_token_id"):
            open_lab(node, model)


def add_prediction_tensor(tensors: Tensors) -> Tensors:
    return tensors | {"mtp.fc.weight": torch.ones(4, 4)}


def remove_prefix_and_add_head(tensors: Tensors) -> Tensors:
    renamed = {name.removeprefix("transformer."): tensor for name, tensor in tensors.items()}
    return renamed | {"lm_head.weight": renamed["wte.weight"]}


@pytest.mark.parametrize(
    ("model_type", "options", "edit", "argument"),
    [
        ("qwen3_next", {"num_experts": 2, "num_experts_per_tok": 1, "head_dim": 8}, add_prediction_tensor, "local"),
        ("gpt2", {}, remove_prefix_and_add_head, "ties"),
    ],
)
def test_checkpoint_that_from_pretrained_takes_is_bound(
    tmp_path: Path, model_type: str, options: dict[str, Any], edit: Callable[[Tensors], Tensors], argument: str
) -> None:
    saved, loaded = (create_language_model(model_type, **options) for _ in range(2))
    saved.save_pretrained(tmp_path)
    path = edit_weights(tmp_path, edit)
    jinhollow.load_model(loaded, path, **{argument: read_advice(loaded, path, argument)})
    assert torch.equal(flatten_weights(loaded), flatten_weights(saved))
    with pytest.raises(jinhollow.ModelMismatchError, match="'unknown'"):
        jinhollow.load_model(loaded, edit_weights(tmp_path, lambda tensors: tensors | {"unknown": torch.ones(2)}))


def test_experts_that_from_pretrained_transposes_are_loaded(tmp_path: Path) -> None:
    sizes = {"vocab_size": 64, "hidden_size": 32, "moe_intermediate_size": 24, "num_hidden_layers": 1, "head_dim": 16}
    sizes |= {"num_attention_heads": 2, "num_key_value_heads": 2, "num_experts": 4, "num_experts_per_tok": 2}
    vision = {"depth": 1, "hidden_size": 16, "intermediate_size": 16, "num_heads": 2, "deepstack_visual_indexes": []}
    config = transformers.Qwen3VLMoeConfig(text_config=sizes, vision_config=vision | {"out_hidden_size": 32})
    (saved := transformers.Qwen3VLMoeForConditionalGeneration(config)).save_pretrained(tmp_path)
    experts = {
        name: tensor.detach().mT.contiguous() for name, tensor in saved.named_parameters() if ".experts." in name
    }
    path = edit_weights(tmp_path, lambda tensors: tensors | experts)
    loaded = type(saved).from_pretrained(tmp_path)
    for parameter in loaded.parameters():
        parameter.data.zero_()
    jinhollow.load_model(loaded, path)
    assert torch.equal(flatten_weights(loaded), flatten_weights(saved))


def test_integer_table_is_local_under_its_saved_name(start_network: StartNetwork, tmp_path: Path) -> None:
    sizes = {"moe_intermediate_size": 24, "head_dim": 16, "n_routed_experts": 4, "num_experts_per_tok": 2}
    create_language_model("deepseek_v4", **sizes, q_lora_rank=16, qk_rope_head_dim=16).save_pretrained(
        tmp_path / "model"
    )
    open_lab(start_network(tmp_path / "model")[0], load_pretrained(tmp_path / "model"))


def test_position_tables_that_are_not_saved_are_frozen(start_network: StartNetwork, tmp_path: Path) -> None:
    sizes = {f"{part}_{key}": 1 for part in ("encoder", "decoder") for key in ("layers", "attention_heads", "ffn_dim")}
    config = transformers.MarianConfig(vocab_size=99, d_model=16, pad_token_id=0, decoder_start_token_id=0, **sizes)
    transformers.MarianMTModel(config).save_pretrained(directory := tmp_path / "pretrained")
    open_lab(node := start_network(directory)[0], model := transformers.MarianMTModel.from_pretrained(directory))
    optimizer, table = torch.optim.AdamW(model.parameters()), model.model.encoder.embed_positions.weight
    lab = jinhollow.Lab(model, optimizer, client=node.create_client())
    with pytest.raises(jinhollow.ModelMismatchError, match=r"embed_positions\.weight.*requires_grad_\(False\)"), lab:
        table.requires_grad_().sum().backward()
        optimizer.step()


@pytest.mark.parametrize(
    "config",
    [
        peft.PromptEncoderConfig(task_type="CAUSAL_LM", num_virtual_tokens=4, encoder_hidden_size=8),
        peft.PrefixTuningConfig(
            task_type="CAUSAL_LM", num_virtual_tokens=4, encoder_hidden_size=8, prefix_projection=True
        ),
    ],
    ids=["p-tuning", "projected prefix"],
)
def test_adapter_directory_without_its_parameters_founds_no_run(
    binary: Path, tmp_path: Path, config: peft.PeftConfig
) -> None:
    model = peft.get_peft_model(create_language_model(), config)
    model.save_pretrained(tmp_path / "adapter")
    jinhollow.save_model(model, tmp_path / "adapter" / "parameters.safetensors")
    for index in range(4):
        flags = [
            f"--name={index}",
            f"--address=127.0.0.1:{7000 + index}",
            f"--entry={index}.toml",
            f"--key={index}.key",
        ]
        subprocess.run([binary, "keygen", *flags], cwd=tmp_path, check=True)
    command = [binary, "genesis", "create", *tmp_path.glob("*.toml"), "--model"]
    result = subprocess.run([*command, "adapter"], cwd=tmp_path, capture_output=True, text=True, check=False)
    assert result.returncode == 2 and "jinhollow.save_model" in result.stderr
    subprocess.run([*command, "adapter/parameters.safetensors"], cwd=tmp_path, check=True)


def test_adapter_is_compared_as_it_was_loaded(
    start_network: StartNetwork, binary: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path / "hub"))
    cache, committed, other = tmp_path / "hub" / "models--example--base", "a" * 40, "b" * 40
    for revision in (committed, other):
        create_language_model(pretraining_tp=2).save_pretrained(cache / "snapshots" / revision)
    (cache / "refs").mkdir()

    def create_adapter(
        revision: str = committed, source: Path | str = "example/base", **changes: Any
    ) -> peft.PeftModel:
        options = {"target_modules": ["q_proj"], "init_lora_weights": "pissa", "layer_replication": [[0, 1], [0, 1]]}
        return peft.get_peft_model(load_pretrained(source, revision=revision), peft.LoraConfig(**options | changes))

    create_adapter().save_pretrained(tmp_path / "adapter", save_embedding_layers=False)
    config = json.loads((config_file := tmp_path / "adapter" / "adapter_config.json").read_text())
    del config["use_rslora"]  # An earlier release of PEFT lacks the option.
    config_file.write_text(json.dumps(config))
    node = start_with_recipe(
        start_network, binary, tmp_path / "adapter", "--base-model", cache / "snapshots" / committed
    )

    (cache / "refs" / "main").write_text(committed)
    open_lab(node, create_adapter(source=cache / "snapshots" / committed))
    with pytest.raises(jinhollow.ModelMismatchError, match=r"model\.safetensors has SHA-256"):
        open_lab(node, create_adapter(other))
    open_lab(node, create_adapter())
    (cache / "refs" / "main").write_text(other)
    open_lab(node, create_adapter())
    for changes, expected in [
        ({"alpha_pattern": {"q_proj": 64}}, "alpha_pattern"),
        ({"init_lora_weights": True}, "init_lora_weights is True, expected 'pissa'"),
        ({"use_rslora": True}, "use_rslora"),
    ]:
        with pytest.raises(jinhollow.ModelMismatchError, match=expected):
            open_lab(node, create_adapter(**changes))


def test_recipe_is_compared_with_student_and_not_teacher(
    start_network: StartNetwork, binary: Path, tmp_path: Path
) -> None:
    create_language_model().save_pretrained(directory := tmp_path / "pretrained")
    node = start_with_recipe(start_network, binary, directory)

    def open_pair(teacher: nn.Module, student: nn.Module) -> None:
        open_lab(node, nn.ModuleDict({"teacher": teacher.requires_grad_(False), "student": student}), local=["teacher"])

    open_pair(create_language_model(num_hidden_layers=2), load_pretrained(directory))
    with pytest.raises(jinhollow.ModelMismatchError, match="hidden_act"):
        open_pair(load_pretrained(directory), load_pretrained(directory, hidden_act="relu"))


def test_experts_are_traced_by_layer_and_keep_no_indexes(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(names, "_MAX_TRACED_ELEMENTS", 1)
    saved, loaded = (create_language_model("mixtral", num_hidden_layers=3) for _ in range(2))
    saved.save_pretrained(tmp_path)
    jinhollow.load_model(loaded, path := tmp_path / "model.safetensors")
    assert torch.equal(flatten_weights(loaded), flatten_weights(saved))
    shapes = {name: list(tensor.shape) for name, tensor in safetensors.torch.load_file(path).items()}
    sources = DeclaredTensors(loaded, Manifest(shapes)).declaration.sources
    parts = [part for source in sources.values() for part in source.parts if part.indexes is not None]
    assert parts and not any(torch.is_tensor(part.indexes) or torch.is_tensor(part.selection) for part in parts)


def test_compressed_indexes_select_same_elements() -> None:
    numbered, values = torch.arange(24, dtype=torch.int32).view(2, 3, 4), torch.randn(25)[1:]
    for indexes in (
        numbered[1],
        numbered.transpose(0, 2)[1:, :1],
        numbered.flip(1),
        numbered[:, [0, 2, 1]],
        numbered[1, 1, 1],
    ):
        assert torch.equal(read_elements(values, compress_indexes(indexes)), values[indexes.flatten()])
    for mask in (numbered >= 12, numbered % 2 == 1, numbered == 5):
        assert torch.equal(read_elements(values, compress_mask(mask)), values[mask.flatten()])


def test_adapter_with_randomized_base_model_is_refused(
    start_network: StartNetwork, binary: Path, tmp_path: Path
) -> None:
    create_language_model().save_pretrained(base_directory := tmp_path / "base")
    config = peft.LoraConfig(target_modules=["q_proj"], init_lora_weights="pissa_niter_2")
    adapter = peft.get_peft_model(load_pretrained(base_directory), config)
    adapter.save_pretrained(tmp_path / "adapter", save_embedding_layers=False)
    node = start_with_recipe(start_network, binary, tmp_path / "adapter", "--base-model", base_directory)
    with pytest.raises(jinhollow.ModelMismatchError, match="randomized SVD"):
        open_lab(node, adapter)


@pytest.mark.parametrize("modules_to_save", [[], ["pooler"]])
def test_adapter_with_frozen_tensor_that_base_model_lacks_is_refused(
    start_network: StartNetwork, binary: Path, tmp_path: Path, modules_to_save: list[str]
) -> None:
    sizes = {"vocab_size": 64, "hidden_size": 32, "num_attention_heads": 2, "num_hidden_layers": 1}
    transformers.BertForMaskedLM(transformers.BertConfig(**sizes)).save_pretrained(tmp_path / "base")
    base = transformers.AutoModelForSequenceClassification.from_pretrained(tmp_path / "base")
    model = peft.get_peft_model(base, peft.LoraConfig(task_type="SEQ_CLS", modules_to_save=list(modules_to_save)))
    model.save_pretrained(tmp_path / "adapter")
    node = start_with_recipe(start_network, binary, tmp_path / "adapter")
    with nullcontext() if modules_to_save else pytest.raises(jinhollow.ModelMismatchError, match=r"pooler\.dense"):
        open_lab(node, model)


@pytest.mark.parametrize("uses_lora", [False, True])
@pytest.mark.parametrize("model_type", ["llama", "bert"])
def test_tied_trainable_tokens_are_loaded_as_by_peft(tmp_path: Path, model_type: str, uses_lora: bool) -> None:
    create_language_model(model_type, tie_word_embeddings=True).save_pretrained(tmp_path / "base")
    base, indexes = load_pretrained(tmp_path / "base"), [1, 2]
    config = peft.LoraConfig(trainable_token_indices=indexes)
    model = peft.get_peft_model(
        copy.deepcopy(base), config if uses_lora else peft.TrainableTokensConfig(token_indices=indexes)
    )
    model.save_pretrained(tmp_path, save_embedding_layers=True)  # The default after resize_token_embeddings.
    tensors = safetensors.torch.load_file(path := tmp_path / "adapter_model.safetensors")
    copies = {name: torch.randn_like(tensor) for name, tensor in tensors.items() if name.endswith("tokens_delta")}
    assert len(copies) == 2
    safetensors.torch.save_file({name: tensor.clone() for name, tensor in (tensors | copies).items()}, path)
    jinhollow.load_model(model, path)
    assert torch.equal(flatten_weights(model), flatten_weights(peft.PeftModel.from_pretrained(base, tmp_path)))


def create_adapter_genesis(binary: Path, directory: Path) -> subprocess.CompletedProcess[str]:
    if '"lora_only"' in (directory / "adapter" / "adapter_config.json").read_text():  # As PEFT before 0.22 saves it.
        tensors = safetensors.torch.load_file(path := directory / "adapter" / "adapter_model.safetensors")
        safetensors.torch.save_file({name: value.clone() for name, value in tensors.items() if "lora_" in name}, path)
    for index in range(4):
        command = [binary, "keygen", "--name", f"lab{index}", "--address", f"127.0.0.1:{7000 + index}"]
        command += ["--weight", "1", "--key", f"lab{index}.key", "--entry", f"lab{index}.toml"]
        subprocess.run(command, cwd=directory, check=True, capture_output=True)
    command = [binary, "genesis", "create", "--model", "adapter", *directory.glob("lab*.toml")]
    return subprocess.run(command, cwd=directory, check=False, capture_output=True, text=True)


@pytest.mark.parametrize(
    ("config", "has_bias", "expected_error"),
    [
        (peft.LoraConfig(bias="lora_only"), True, "lora_only"),
        (peft.LoraConfig(bias="lora_only"), False, None),
        (peft.LoraConfig(bias="all"), True, None),
        (peft.VBLoRAConfig(vector_length=8, save_only_topk_weights=True), False, "save_only_topk_weights"),
        (peft.VBLoRAConfig(vector_length=8), False, None),
    ],
)
def test_adapter_directory_is_joinable_or_refused(
    binary: Path, tmp_path: Path, config: peft.PeftConfig, has_bias: bool, expected_error: str | None
) -> None:
    create_language_model(attention_bias=has_bias, mlp_bias=True).save_pretrained(tmp_path / "base")
    model = peft.get_peft_model(load_pretrained(tmp_path / "base"), config)
    model.save_pretrained(tmp_path / "adapter")
    result = create_adapter_genesis(binary, tmp_path)
    if expected_error:
        assert result.returncode and expected_error in result.stderr
    else:
        assert result.returncode == 0, result.stderr
        jinhollow.load_model(model, tmp_path / "adapter" / "adapter_model.safetensors")


def load_adapter_of_random_base(model: nn.Module, directory: Path) -> None:
    path = directory / "adapter" / "adapter_model.safetensors"
    jinhollow.load_model(model, path, local=read_advice(model, path, "local"))


def test_adapter_of_remote_base_model_is_joinable_or_refused(binary: Path, tmp_path: Path) -> None:
    model = peft.get_peft_model(create_language_model(attention_bias=True), peft.LoraConfig(bias="lora_only"))
    model.peft_config["default"].base_model_name_or_path = "organization/base"
    model.save_pretrained(tmp_path / "adapter", save_embedding_layers=False)
    if create_adapter_genesis(binary, tmp_path).returncode == 0:
        load_adapter_of_random_base(model, tmp_path)


def create_adapter_with_random_pooler(directory: Path) -> peft.PeftModel:
    return peft.get_peft_model(transformers.AutoModel.from_pretrained(directory / "base"), peft.LoraConfig())


def open_lab_with_random_pooler(directory: Path, declaring_ranks: list[int]) -> str:
    torch.distributed.init_process_group("gloo")
    model = nn.parallel.DistributedDataParallel(create_adapter_with_random_pooler(directory))
    local = ["*.pooler"] if torch.distributed.get_rank() in declaring_ranks else []
    try:
        jinhollow.Lab(model, torch.optim.AdamW(model.parameters()), local=local).abort()
    except jinhollow.ModelMismatchError as error:
        return str(error)
    return ""


def test_random_pooler_must_be_declared_on_every_rank(
    start_network: StartNetwork, binary: Path, tmp_path: Path
) -> None:
    sizes = {"vocab_size": 64, "hidden_size": 32, "num_attention_heads": 2, "num_hidden_layers": 1}
    transformers.BertForMaskedLM(transformers.BertConfig(**sizes)).save_pretrained(tmp_path / "base")
    (model := create_adapter_with_random_pooler(tmp_path)).save_pretrained(tmp_path / "adapter")
    node = start_with_recipe(start_network, binary, tmp_path / "adapter")
    advice = "local=['base_model.model.pooler.dense.bias', 'base_model.model.pooler.dense.weight']"
    # A copy lacks the marks of from_pretrained, so the files decide.
    for module in (model, copy.deepcopy(model)):
        with pytest.raises(jinhollow.ModelMismatchError, match=re.escape(advice)):
            open_lab(node, module)
    for declaring_ranks, is_refused in [([0], True), ([1], True), ([0, 1], False)]:
        with start_ranks(node, tmp_path, 2, open_lab_with_random_pooler, tmp_path, declaring_ranks) as wait_for_ranks:
            assert [advice in message for message in wait_for_ranks()] == [is_refused] * 2


@pytest.mark.parametrize(
    ("bias", "has_bias", "is_cached", "expected_error"),
    [
        ("lora_only", False, True, None),
        ("lora_only", True, True, "lacks tensor"),
        ("lora_only", False, False, "no local safetensors files"),
        ("all", True, False, None),
    ],
)
def test_biases_of_hub_base_model_are_read_from_cache(
    binary: Path,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    bias: Any,
    has_bias: bool,
    is_cached: bool,
    expected_error: str | None,
) -> None:
    monkeypatch.setenv("HF_HUB_CACHE", str(tmp_path / "hub"))
    base = create_language_model(attention_bias=has_bias)
    if is_cached:
        base.save_pretrained(tmp_path / "hub" / "models--organization--base" / "snapshots" / ("a" * 40))
    model = peft.get_peft_model(base, peft.LoraConfig(bias=bias))
    model.peft_config["default"].base_model_name_or_path = "organization/base"
    model.save_pretrained(tmp_path / "adapter", save_embedding_layers=False)
    result = create_adapter_genesis(binary, tmp_path)
    if expected_error:
        assert result.returncode == 2 and expected_error in result.stderr
    else:
        assert result.returncode == 0, result.stderr
        load_adapter_of_random_base(model, tmp_path)


@pytest.mark.parametrize("model_type", ["bert", "albert"])
def test_pretraining_directory_is_bound_to_masked_language_model(tmp_path: Path, model_type: str) -> None:
    sizes = {"vocab_size": 64, "hidden_size": 32, "intermediate_size": 32, "num_attention_heads": 2}
    config = transformers.AutoConfig.for_model(model_type, num_hidden_layers=1, **sizes)
    transformers.AutoModelForPreTraining.from_config(config).save_pretrained(tmp_path)
    loaded = transformers.AutoModelForMaskedLM.from_config(config)
    jinhollow.load_model(loaded, path := tmp_path / "model.safetensors", local=read_advice(loaded, path, "local"))
    expected = transformers.AutoModelForMaskedLM.from_pretrained(tmp_path)
    assert torch.equal(flatten_weights(loaded), flatten_weights(expected))


def test_names_are_converted_as_by_transformers_4(tmp_path: Path) -> None:
    saved = nn.ModuleDict({"language_model": nn.ModuleDict({"model": nn.Linear(2, 3), "lm_head": nn.Linear(3, 2)})})
    loaded = nn.ModuleDict({"model": nn.ModuleDict({"language_model": nn.Linear(2, 3)}), "lm_head": nn.Linear(3, 2)})
    loaded._checkpoint_conversion_mapping = {
        "^language_model.model": "model.language_model",
        "^language_model.lm_head": "lm_head",
        "^model": "unused",  # Only the first matching pattern applies.
    }
    jinhollow.save_model(saved, path := tmp_path / "model.safetensors")
    jinhollow.load_model(loaded, path)
    assert all(map(torch.equal, loaded.parameters(), saved.parameters()))


@pytest.mark.parametrize("options", [{}, {"use_dora": True}, {"modules_to_save": ["lm_head"]}])
def test_adapter_directory_is_bound_to_injected_adapter(tmp_path: Path, options: dict[str, Any]) -> None:
    create_language_model().save_pretrained(tmp_path / "base")
    base, config = load_pretrained(tmp_path / "base"), peft.LoraConfig(init_lora_weights=False, **options)
    saved = peft.get_peft_model(copy.deepcopy(base), copy.deepcopy(config))
    saved.save_pretrained(tmp_path, save_embedding_layers=False)
    loaded = peft.inject_adapter_in_model(config, base)  # As add_adapter of Transformers does.
    jinhollow.load_model(loaded, tmp_path / "adapter_model.safetensors")
    jinhollow.load_model(loaded.requires_grad_(False), tmp_path / "adapter_model.safetensors")  # As for inference.
    assert torch.equal(flatten_weights(loaded), flatten_weights(saved))


@pytest.mark.parametrize("prefix", ["", "bert."])
def test_legacy_suffixes_are_converted_as_by_transformers_4(tmp_path: Path, prefix: str) -> None:
    convolution = nn.utils.parametrizations.weight_norm(nn.Conv1d(2, 3, 2, bias=False))
    model = nn.ModuleDict({"bert": nn.ModuleDict({"LayerNorm": nn.LayerNorm(3), "conv": convolution})})
    model.base_model_prefix = "bert"
    legacy_names = ["LayerNorm.gamma", "LayerNorm.beta", "conv.weight_g", "conv.weight_v"]
    expected = {
        prefix + name: parameter.detach() + 1 for name, parameter in zip(legacy_names, model.parameters(), strict=True)
    }
    safetensors.torch.save_file(expected, path := tmp_path / "model.safetensors")
    jinhollow.load_model(model, path)
    assert all(map(torch.equal, model.parameters(), expected.values()))
