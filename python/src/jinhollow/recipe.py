"""Checks a model against the network's recipe. docs/python.md describes the recipe of a Hugging Face directory."""

import dataclasses
import hashlib
import json
import os
import re
import sys
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import safetensors
import torch
from torch import nn

from jinhollow.errors import ApiError, ModelMismatchError
from jinhollow.names import find_adapter_name
from jinhollow.reporter import logger
from jinhollow.tensors import get_local_shard, is_plain, list_references
from jinhollow.waiter import POLL_SECONDS, NodeWaiter, find_final_error

# These keys do not change the function that the weights compute, or the tensors' shapes already cover them.
_LOCAL_KEYS = re.compile(
    r"_.*|.*(dtype|dropout|pdrop|_version|_or_path|_implementation)|(return|init)_.*|use_cache"
    r"|(forced_)?(bos|eos|pad)_token_id|output_(attentions|hidden_states|scores|logits|router_logits|past)"
    r"|architectures|auto_map(ping)?|quantization_config|gradient_checkpointing|vocab_size|id2label|label2id"
    r"|problem_type|inference_mode|revision|target_modules|modules_to_save|runtime_config|pretraining_tp"
)
# Transformers obeys these keys for every model, although no class has them.
_IMPLICIT_DEFAULTS = {"is_causal": True}
# These values of init_lora_weights also change the weights of the base model.
_BASE_CHANGING_INITIALIZATION = re.compile(r"pissa.*|olora|corda|loftq|lora_ga")
_PEFT_WRAPPER = re.compile(r"\.(base_layer|token_adapter)(?=\.)")


def check_recipe(
    waiter: NodeWaiter, model: nn.Module, expected_recipe: bytes | None, model_directory: str | os.PathLike[str] | None
) -> str:
    """Return the hash of the network's recipe, after check_commitment. Raise ValueError unless it is `expected_recipe`."""
    description = _fetch_model_description(waiter)
    if expected_recipe is not None:
        recipe_hash = hashlib.sha256(expected_recipe).hexdigest()
        if recipe_hash != description["recipe_hash"]:
            raise ValueError(f"recipe has SHA-256 {recipe_hash}, expected the network's {description['recipe_hash']}")
    try:
        if _find_trained_model(model)[0] is not None and description.get("recipe_bytes"):
            check_commitment(expected_recipe or waiter.retry_request(waiter.client.get_recipe), model, model_directory)
    except ApiError as error:
        if error.code != "not_found":
            raise
        logger.warning("the model's configuration is not checked, because no node has supplied the recipe: %s", error)
    return str(description["recipe_hash"])


def _fetch_model_description(waiter: NodeWaiter) -> Any:
    """Wait while it has a voted recipe that the status, and so the Lab's first round, does not have yet."""
    while True:
        description, status = waiter.retry_request(waiter.client.get_network)["model"], waiter.poll_status()
        if status and (status.recipe_hash == description["recipe_hash"] or find_final_error(status)):
            return description
        time.sleep(POLL_SECONDS)


def check_commitment(recipe: bytes, model: nn.Module, model_directory: str | os.PathLike[str] | None) -> None:
    """Raise ModelMismatchError if `model` contradicts the key "huggingface" of `recipe`."""
    pretrained, adapter = _find_trained_model(model)
    try:
        commitment = json.loads(recipe, object_hook=_decode_float)["huggingface"]
    except (ValueError, KeyError, TypeError):  # The recipe has another format.
        return
    if pretrained is not None and (
        mismatches := list(_list_mismatches(commitment, pretrained, adapter, model_directory))
    ):
        raise ModelMismatchError("the model differs from the network's recipe: " + "; ".join(mismatches))


def list_base_tensors(model: nn.Module, tensors: Mapping[str, torch.Tensor]) -> set[str]:
    """Return the keys of those `tensors` that are frozen, and come from the files of an adapter's base model."""
    pretrained, adapter = _find_trained_model(model)
    if pretrained is None or adapter is None:
        return set()
    names = {id(reference.tensor): name for name, reference in list_references(pretrained)}
    keys = {key for key, tensor in tensors.items() if id(tensor) in names and not tensor.requires_grad}
    # Transformers 5 marks each loaded tensor. PEFT keeps an unused original of each of modules_to_save.
    unmarked_keys = {
        key
        for key in keys
        if not getattr(tensors[key], "_is_hf_initialized", False) and ".original_module." not in names[id(tensors[key])]
    }
    file_names = _list_file_tensors(pretrained) if unmarked_keys else set()
    return keys - {key for key in unmarked_keys if _PEFT_WRAPPER.sub("", names[id(tensors[key])]) not in file_names}


def _list_file_tensors(pretrained: Any) -> set[str]:
    """Return the names of the tensors that from_pretrained loads from files, and does not initialize."""
    # fully_shard and parametrizations derive a class from the model's.
    model_class: Any = next(base for base in type(pretrained).__mro__ if not base.__module__.startswith("torch."))
    options = {"revision": getattr(pretrained.config, "_commit_hash", None), "output_loading_info": True}
    for device in ("meta", "cpu"):  # The package `kernels` refuses the first. The second maps the files into memory.
        try:
            with torch.random.fork_rng(devices=[]):
                loaded, report = model_class.from_pretrained(
                    pretrained.name_or_path, local_files_only=True, device_map=device, **options
                )
            return set(loaded.state_dict()).difference(report["missing_keys"])
        except Exception as error:  # noqa: BLE001 - The constructor may be the user's.
            cause = error
    logger.warning("cannot read the files of the base model %r: %s", pretrained.name_or_path, cause)
    return set()


def _find_trained_model(model: nn.Module) -> tuple[Any, Any]:
    """Return the Transformers model that is trained, and not a frozen teacher, and its PEFT configuration or None."""

    def count_trainable(module: nn.Module) -> int:
        return sum(parameter.requires_grad for parameter in module.parameters())

    holders = [module for module in model.modules() if getattr(module, "peft_config", None)]
    holders = list(filter(count_trainable, holders)) if count_trainable(model) else holders
    holder: Any = max(holders, key=count_trainable, default=None)
    pretrained_class = getattr(sys.modules.get("transformers.modeling_utils"), "PreTrainedModel", ())
    candidates = (
        module for module in (model if holder is None else holder).modules() if isinstance(module, pretrained_class)
    )
    pretrained = max(candidates, key=count_trainable, default=None)
    return pretrained, None if holder is None else holder.peft_config[find_adapter_name(holder)]


def _decode_float(value: dict[str, Any]) -> Any:
    """Decode a number that JSON lacks, as Transformers does when it reads a file."""
    return float(value["__float__"]) if value.keys() == {"__float__"} else value


def _list_mismatches(
    commitment: Mapping[str, Any], pretrained: Any, adapter: Any, model_directory: str | os.PathLike[str] | None
) -> Iterator[str]:
    base = commitment.get("base_model", {})
    if committed := commitment.get("config") or base.get("config"):
        yield from _compare_transformers_version(str(committed.get("transformers_version")))
        # A model may be one part of its directory's configuration, such as the text model.
        parts = [committed, *(value for value in committed.values() if isinstance(value, dict))]
        committed = next((part for part in parts if part.get("model_type") == pretrained.config.model_type), committed)
        # The class fills in defaults, and converts the keys of earlier versions.
        expected_config = type(pretrained.config).from_dict(committed)
        expected = expected_config.to_dict()
        if getattr(adapter, "layer_replication", None):  # PEFT has changed the number.
            expected.pop("num_hidden_layers", None)
        yield from _compare_values("config", pretrained.config.to_dict(), expected)
        yield from _compare_padding_index(pretrained, expected_config)
    if adapter and "adapter_config" in commitment:
        yield from _compare_adapter(adapter, commitment["adapter_config"])
    directory = _find_directory(pretrained)
    yield from _compare_files(base.get("files", {}), directory)
    if mismatches := list(_compare_files(commitment.get("files", {}), model_directory or directory)):
        # A PEFT model does not record its adapter's directory, whose tokenizer may extend that of the base model.
        yield from (*mismatches, "pass the directory with the run's tokenizer and code as model_directory")


def _compare_transformers_version(recipe_version: str) -> Iterator[str]:
    """Report an earlier major version, which takes defaults for renamed keys on both sides of the comparison."""
    installed_version = sys.modules["transformers"].__version__
    installed_major, recipe_major = (version.partition(".")[0] for version in (installed_version, recipe_version))
    if recipe_major.isdecimal() and int(installed_major) < int(recipe_major):
        yield (
            f"the recipe's transformers_version is {recipe_version}, and Transformers {installed_version} ignores the "
            f"keys of later major versions; install transformers>={recipe_major}"
        )


def _compare_padding_index(pretrained: Any, expected_config: Any) -> Iterator[str]:
    """Report a model that was constructed with another pad_token_id, from which RoBERTa derives its positions.

    A later change of the configuration, as Trainer makes for a tokenizer, does not reach the modules.
    """
    expected, indexes = getattr(expected_config, "pad_token_id", None), _list_padding_indexes(pretrained)
    if expected is None or not indexes or expected in indexes:
        return
    try:  # Some classes have a fixed index.
        with torch.device("meta"):
            expected_indexes = _list_padding_indexes(type(pretrained)(expected_config))
    except Exception as error:  # noqa: BLE001 - The constructor may be the user's.
        logger.warning("pad_token_id is not checked, because the recipe's model cannot be constructed: %s", error)
        return
    if not expected_indexes <= indexes:
        yield f"the model was constructed with a pad_token_id in {sorted(indexes)}, expected {expected!r}"


def _list_padding_indexes(model: nn.Module) -> set[int]:
    embeddings = (module for module in model.modules() if isinstance(module, nn.Embedding))
    return {embedding.padding_idx for embedding in embeddings if embedding.padding_idx is not None}


def _compare_adapter(adapter: Any, committed: Mapping[str, Any]) -> Iterator[str]:
    # The file of an earlier PEFT release lacks the later options, which then have their defaults.
    fields = dataclasses.fields(adapter)
    expected = {field.name: field.default for field in fields if isinstance(field.default, bool)} | dict(committed)
    actual = adapter.to_dict()
    yield from _compare_values("adapter_config", actual, expected)
    own, other = (config.get("init_lora_weights") for config in (actual, expected))
    if own != other and any(_BASE_CHANGING_INITIALIZATION.fullmatch(str(value)) for value in (own, other)):
        yield f"adapter_config.init_lora_weights is {own!r}, expected {other!r}"
    if str(other).startswith("pissa_niter_"):
        yield (
            f"adapter_config.init_lora_weights is {other!r}, whose randomized SVD gives each lab and each load of the "
            "export another base model; found the run with 'pissa'"
        )


def _compare_values(path: str, actual: Any, expected: Any) -> Iterator[str]:
    # The keys of a configuration depend on the library's release. Those of any other dictionary are data.
    is_config = isinstance(expected, dict) and (path.endswith("config") or "model_type" in expected)
    if is_config and isinstance(actual, dict):
        actual, expected = _IMPLICIT_DEFAULTS | actual, _IMPLICIT_DEFAULTS | expected
        for key in expected:
            if key in actual and not _LOCAL_KEYS.fullmatch(str(key)):
                yield from _compare_values(f"{path}.{key}", actual[key], expected[key])
    elif isinstance(actual, set) and isinstance(expected, list):
        yield from _compare_values(path, sorted(actual), sorted(expected))
    elif _normalize_value(actual) != _normalize_value(expected):
        yield f"{path} is {actual!r}, expected {expected!r}"


def _normalize_value(value: Any) -> Any:
    return json.loads(json.dumps(value, default=str), parse_constant=str)


def _compare_files(hashes: Mapping[str, str], directory: str | os.PathLike[str]) -> Iterator[str]:
    for name, expected_hash in hashes.items():
        if Path(name).anchor or ".." in Path(name).parts:
            yield f"the recipe names the file {name!r}, which is outside the model's directory"
        elif not (directory and (path := Path(directory, name)).is_file()):
            yield f"the recipe commits to the file {name!r}, which {os.fspath(directory)!r} lacks"
        else:
            with path.open("rb") as file:
                if (file_hash := hashlib.file_digest(file, "sha256").hexdigest()) != expected_hash:
                    yield f"{path} has SHA-256 {file_hash}, expected {expected_hash}"


def _find_directory(pretrained: Any) -> str | Path:
    """Return the directory or the cached Hub revision from which a model was loaded.

    Recent releases of Transformers do not record the revision. It is the one with most of the model's tensors, and
    among equals the main branch.
    """
    source, revision = str(pretrained.name_or_path), getattr(pretrained.config, "_commit_hash", None)
    cache = Path(sys.modules["huggingface_hub"].constants.HF_HUB_CACHE, f"models--{source}".replace("/", "--"))
    snapshots = sorted(cache.glob(f"snapshots/{revision or '*'}"))
    if Path(source).is_dir() or len(snapshots) < 2:
        return source if Path(source).is_dir() or not snapshots else snapshots[0]
    main_revisions, prefix = [path.read_text() for path in cache.glob("refs/main")], f"{pretrained.base_model_prefix}."
    shards = {
        _PEFT_WRAPPER.sub("", name).removeprefix(prefix): get_local_shard(reference.tensor)
        for name, reference in list_references(pretrained)
    }

    def count_equal_tensors(path: Path) -> int:
        with safetensors.safe_open(path, "pt") as file:
            pairs = ((name, shards.get(name.removeprefix(prefix))) for name in file.offset_keys())
            return sum(  # Rank 0 has the first rows of a sharded tensor.
                torch.equal(torch.atleast_1d(file.get_tensor(name))[: len(shard)].to(shard), shard)
                for name, shard in pairs
                if shard is not None and is_plain(shard) and shard.dim()
            )

    return max(
        snapshots,
        key=lambda path: (sum(map(count_equal_tensors, path.glob("*.safetensors"))), path.name in main_revisions),
    )
