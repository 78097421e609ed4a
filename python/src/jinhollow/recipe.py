"""Checks a model against the network's recipe. docs/python.md describes the recipe of a Hugging Face directory."""

import dataclasses
import hashlib
import itertools
import json
import os
import re
import sys
import weakref
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import torch
from torch import nn
from torch.utils.hooks import RemovableHandle

from jinhollow.errors import ApiError, ModelMismatchError
from jinhollow.monitor import is_plain
from jinhollow.names import find_adapter_name, match_names
from jinhollow.reporter import logger
from jinhollow.tensors import References, find_unique_references, get_local_shard, list_references
from jinhollow.waiter import NodeWaiter

# These keys do not change the function that the weights compute, or the tensors' shapes already cover them.
_LOCAL_KEYS = re.compile(
    r"_.*|.*(dtype|dropout|pdrop|_version|_or_path|_implementation)|(return|init)_.*|use_cache"
    r"|(forced_)?(bos|eos|pad)_token_id|output_(attentions|hidden_states|scores|logits|router_logits|past)"
    r"|architectures|auto_map(ping)?|quantization_config|gradient_checkpointing|vocab_size|id2label|label2id"
    r"|problem_type|inference_mode|revision|target_modules|modules_to_save|runtime_config|pretraining_tp"
)
# These values of init_lora_weights also change the weights of the base model.
_BASE_CHANGING_INITIALIZATION = re.compile(r"pissa.*|olora|corda|loftq|lora_ga")
_POOLER_PARAMETER_NAME = re.compile(r"(^|\.)pooler\.(dense\.)?(weight|bias)$")
# The heads of these classes compute their logits from the pooler's output.
_POOLING_CLASS_NAME = re.compile(r"For(SequenceClassification|MultipleChoice|NextSentencePrediction)$")
_CHAT_TEMPLATE_NAME = re.compile(r"additional_chat_templates/[^/\\]+")


def check_recipe(
    waiter: NodeWaiter, model: nn.Module, expected_recipe: bytes | None, model_directory: str | os.PathLike[str] | None
) -> References:
    """Raise ValueError unless the network has `expected_recipe`, and ModelMismatchError if `model` contradicts it.

    Return the random frozen parameters of a pooler that may be unused, for PoolerGuard.
    """
    description = waiter.retry_request(waiter.client.get_network)["model"]
    if expected_recipe is not None:
        recipe_hash = hashlib.sha256(expected_recipe).hexdigest()
        if recipe_hash != description["recipe_hash"]:
            raise ValueError(f"recipe has SHA-256 {recipe_hash}, expected the network's {description['recipe_hash']}")
    pretrained, adapter = _find_trained_model(model)
    if pretrained is None or not description.get("recipe_bytes"):
        return {}
    try:
        encoded = expected_recipe or waiter.retry_request(waiter.client.get_recipe)
        commitment = json.loads(encoded, object_hook=_decode_float)["huggingface"]
    except ApiError as error:
        if error.code != "not_found":
            raise
        logger.warning("the model's configuration is not checked, because no node has supplied the recipe: %s", error)
        return {}
    except (ValueError, KeyError, TypeError):  # The recipe has another format.
        return {}
    if mismatches := list(_list_mismatches(commitment, pretrained, adapter, model_directory)):
        raise ModelMismatchError("the model differs from the network's recipe: " + "; ".join(mismatches))
    if "base_model" not in commitment:
        return {}
    references = _list_random_parameters(model, pretrained, description["tensors"])
    # A classification head with a dense layer of its own replaces the pooler.
    has_own_pooler = hasattr(getattr(pretrained, "classifier", None), "dense")
    uses_pooler = _POOLING_CLASS_NAME.search(type(pretrained).__name__) and not has_own_pooler
    if names := [name for name in references if uses_pooler or not _POOLER_PARAMETER_NAME.search(name)]:
        raise _create_random_parameter_error(names)
    if references:
        message = "the base model's files lack %s, so pooler_output differs between labs and must not be used"
        logger.warning(message, sorted(references))
    return references


def _create_random_parameter_error(names: Iterable[str]) -> ModelMismatchError:
    return ModelMismatchError(
        f"the frozen parameters {sorted(names)} are neither in the base model's files nor in the network, so each lab "
        "has other random values; found the run with their module in modules_to_save, or remove it if it is unused"
    )


# A custom operator cannot take an object, and a tensor argument must not change between two backward passes.
_pooler_flags: weakref.WeakValueDictionary[int, torch.Tensor] = weakref.WeakValueDictionary()
_pooler_flag_ids = itertools.count()


@torch.library.custom_op("jinhollow::record_gradient", mutates_args=())
def _record_gradient(gradient: torch.Tensor, flag_id: int) -> torch.Tensor:
    """Copy `gradient`, and set the flag unless it is zero. As an operator it also runs in a compiled backward pass."""
    if (flag := _pooler_flags.get(flag_id)) is not None:
        # torch.compile gives an unused output a zero gradient, which a non-finite batch turns into NaN.
        flag.logical_or_((gradient.abs() > 0).any().to(flag.device))
    return gradient.clone()


_record_gradient.register_fake(lambda gradient, _flag_id: gradient.clone())
_record_gradient.register_autograd(lambda _ctx, gradient: (gradient, None))


class _GradientProbe(torch.autograd.Function):
    """The identity. It lies on the path to the adapter's parameters, so `backward(inputs=...)` cannot skip it."""

    generate_vmap_rule = True

    @staticmethod
    def forward(output: torch.Tensor, _leaf: torch.Tensor, _flag_id: int) -> torch.Tensor:
        return output.clone()

    @staticmethod
    def setup_context(ctx: Any, inputs: tuple[Any, ...], output: torch.Tensor) -> None:
        ctx.flag_id = inputs[2]

    @staticmethod
    def backward(ctx: Any, gradient: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor, None]:
        recorded = _record_gradient(gradient, ctx.flag_id)
        # The compiler removes the operator unless a gradient depends on it, and `output` may need none.
        return recorded, recorded.detach().sum(dtype=torch.float32), None


class _EagerGradientProbe(_GradientProbe):
    """Also supports forward-mode differentiation, with which torch.compile refuses a function."""

    @staticmethod
    def jvp(_ctx: Any, *tangents: torch.Tensor) -> torch.Tensor:
        return tangents[0]


class PoolerGuard:
    """Detects a loss that depends on a random pooler, which an encoder computes even if its output is unused."""

    def __init__(self, references: References) -> None:
        self._references = references
        devices = (reference.tensor.device for reference in references.values())
        self._flag_id = next(_pooler_flag_ids)
        self._flag = _pooler_flags[self._flag_id] = torch.zeros((), dtype=torch.bool, device=next(devices, "cpu"))
        # The probe's output needs a gradient even if all earlier layers are frozen.
        self._leaf = torch.zeros((), device=self._flag.device, requires_grad=True)

    def register_hooks(self) -> list[RemovableHandle]:
        owners = {reference.owner for reference in self._references.values()}
        if owners:
            torch.compiler.reset()  # Code that is already compiled ignores a new hook.
        return [owner.register_forward_hook(self._add_probe) for owner in owners]

    def _add_probe(self, _module: nn.Module, _inputs: object, output: torch.Tensor) -> torch.Tensor:
        probe: Any = _GradientProbe if torch.compiler.is_compiling() else _EagerGradientProbe
        return probe.apply(output, self._leaf, self._flag_id) if torch.is_grad_enabled() else output

    def take_error(self) -> ModelMismatchError | None:
        """Return an error if a backward pass has reached the pooler since the last call."""
        if not self._flag:
            return None
        self._flag.zero_()
        return _create_random_parameter_error(self._references)


def _list_random_parameters(model: nn.Module, pretrained: Any, network_tensors: Sequence[Any]) -> References:
    """Return the frozen parameters that from_pretrained has initialized, and the network does not load."""
    shapes = {tensor["name"]: tensor["shape"] for tensor in network_tensors}
    sources, references = match_names(model, shapes, [], shapes).values(), find_unique_references(model)
    loaded_ids = {id(references[part.key].tensor) for source in sources for part in source.parts}
    candidates = {}
    for name, reference in list_references(pretrained):
        tensor = reference.tensor
        # Transformers 5 marks each loaded parameter. PEFT keeps an unused original of each of modules_to_save.
        is_loaded = id(tensor) in loaded_ids or getattr(tensor, "_is_hf_initialized", False)
        if not (is_loaded or reference.is_buffer or tensor.requires_grad or ".original_module." in name):
            shard = get_local_shard(tensor)
            if is_plain(shard) and shard.numel() and shard.min() != shard.max():
                candidates[name.replace(".base_layer.", ".")] = reference
    if not candidates:
        return {}
    revision = getattr(pretrained.config, "_commit_hash", None)
    try:
        with torch.random.fork_rng(devices=[]):
            _, report = type(pretrained).from_pretrained(
                pretrained.name_or_path,
                revision=revision,
                local_files_only=True,
                device_map="meta",
                output_loading_info=True,
            )
    except Exception as error:  # noqa: BLE001 - The constructor may be the user's.
        logger.warning("missing tensors of the base model are not checked, because it cannot be loaded: %s", error)
        return {}
    return {name: reference for name, reference in candidates.items() if name in report["missing_keys"]}


def _find_trained_model(model: nn.Module) -> tuple[Any, Any]:
    """Return the Transformers model that is trained, and not a frozen teacher, and its PEFT configuration or None."""

    def count_trainable(module: nn.Module) -> int:
        return sum(parameter.requires_grad for parameter in module.parameters())

    holders = (module for module in model.modules() if getattr(module, "peft_config", None) and count_trainable(module))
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
    source, revision = pretrained.name_or_path, getattr(pretrained.config, "_commit_hash", None)
    yield from _compare_files(base.get("files", {}), source, revision)
    # A PEFT model does not record its adapter's directory, whose tokenizer may extend that of the base model.
    directory = model_directory or ("" if "adapter_config" in commitment else source)
    yield from _compare_files(commitment.get("files", {}), directory, revision if directory == source else None)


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
        for key in expected:
            if key in actual and not _LOCAL_KEYS.fullmatch(str(key)):
                yield from _compare_values(f"{path}.{key}", actual[key], expected[key])
    elif isinstance(actual, set) and isinstance(expected, list):
        yield from _compare_values(path, sorted(actual), sorted(expected))
    elif _normalize_value(actual) != _normalize_value(expected):
        yield f"{path} is {actual!r}, expected {expected!r}"


def _normalize_value(value: Any) -> Any:
    return json.loads(json.dumps(value, default=str), parse_constant=str)


def _compare_files(hashes: Mapping[str, str], source: str | os.PathLike[str], revision: str | None) -> Iterator[str]:
    missing_names = []
    for name, expected_hash in hashes.items():
        # The recipe must not name a file outside the directory.
        local_name = name if _CHAT_TEMPLATE_NAME.fullmatch(name) else Path(name).name
        if (path := _find_file(source, local_name, revision)) is None:
            missing_names.append(name)
            continue
        with path.open("rb") as file:
            if (file_hash := hashlib.file_digest(file, "sha256").hexdigest()) != expected_hash:
                yield f"{path} has SHA-256 {file_hash}, expected {expected_hash}"
    if missing_names:
        message = "the recipe commits to %s, which cannot be checked in %r; see model_directory of Lab"
        logger.warning(message, ", ".join(missing_names), os.fspath(source))


def _find_file(source: str | os.PathLike[str], name: str, revision: str | None) -> Path | None:
    """Return the file `name` of a directory, or of a revision of a Hub repository in the local cache."""
    if source and (path := Path(source) / name).is_file():
        return path
    try:
        cached = sys.modules["huggingface_hub"].try_to_load_from_cache(os.fspath(source), name, revision=revision)
    except ValueError:  # source is not a repository id.
        return None
    return Path(cached) if isinstance(cached, str) else None
