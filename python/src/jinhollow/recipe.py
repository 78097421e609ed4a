"""Checks a model against the network's recipe. docs/python.md describes the recipe of a Hugging Face directory."""

import hashlib
import json
import os
import re
import sys
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from torch import nn

from jinhollow.client import Client
from jinhollow.errors import ApiError, ModelMismatchError
from jinhollow.reporter import logger

# These keys do not change the function that the weights compute, or the tensors' shapes already cover them.
_LOCAL_KEYS = re.compile(
    r"_.*|.*(dtype|dropout|pdrop|_version|_token_id|_or_path|_implementation)|(output|return|init)_.*|use_cache"
    r"|architectures|auto_map(ping)?|quantization_config|gradient_checkpointing|vocab_size|id2label|label2id"
    r"|problem_type|inference_mode|revision|target_modules|modules_to_save|runtime_config"
)


def check_recipe(
    client: Client, model: nn.Module, expected_recipe: bytes | None, model_directory: str | os.PathLike[str] | None
) -> None:
    """Raise ValueError unless the network has `expected_recipe`, and ModelMismatchError if `model` contradicts it."""
    description = client.get_network()["model"]
    if expected_recipe is not None:
        recipe_hash = hashlib.sha256(expected_recipe).hexdigest()
        if recipe_hash != description["recipe_hash"]:
            raise ValueError(f"recipe has SHA-256 {recipe_hash}, expected the network's {description['recipe_hash']}")
    pretrained_class = getattr(sys.modules.get("transformers.modeling_utils"), "PreTrainedModel", ())
    pretrained = next((module for module in model.modules() if isinstance(module, pretrained_class)), None)
    if pretrained is None or not description.get("recipe_bytes"):
        return
    try:
        commitment = json.loads(expected_recipe or client.get_recipe())["huggingface"]
    except ApiError as error:
        if error.code != "not_found":
            raise
        logger.warning("the model's configuration is not checked, because no node has supplied the recipe: %s", error)
        return
    except (ValueError, KeyError, TypeError):  # The recipe has another format.
        return
    if mismatches := list(_list_mismatches(commitment, model, pretrained, model_directory)):
        raise ModelMismatchError("the model differs from the network's recipe: " + "; ".join(mismatches))


def _list_mismatches(
    commitment: Mapping[str, Any], model: nn.Module, pretrained: Any, model_directory: str | os.PathLike[str] | None
) -> Iterator[str]:
    base = commitment.get("base_model", {})
    if committed := commitment.get("config") or base.get("config"):
        # A model may be one part of its directory's configuration, such as the text model.
        parts = [committed, *(value for value in committed.values() if isinstance(value, dict))]
        committed = next((part for part in parts if part.get("model_type") == pretrained.config.model_type), committed)
        # The class fills in defaults, and converts the keys of earlier versions.
        expected = type(pretrained.config).from_dict(committed).to_dict()
        yield from _compare_values("config", pretrained.config.to_dict(), expected)
    adapters: Any = next((module.peft_config for module in model.modules() if hasattr(module, "peft_config")), None)
    if adapters and "adapter_config" in commitment:
        actual = next(iter(adapters.values())).to_dict()
        yield from _compare_values("adapter_config", actual, commitment["adapter_config"])
    source = pretrained.name_or_path
    yield from _compare_files(base.get("files", {}), source)
    # A PEFT model does not record its adapter's directory, whose tokenizer may extend that of the base model.
    default_directory = "" if "adapter_config" in commitment else source
    yield from _compare_files(commitment.get("files", {}), model_directory or default_directory)


def _compare_values(path: str, actual: Any, expected: Any) -> Iterator[str]:
    if isinstance(actual, dict) and isinstance(expected, dict):
        for key in expected:
            if key in actual and not _LOCAL_KEYS.fullmatch(str(key)):
                yield from _compare_values(f"{path}.{key}", actual[key], expected[key])
    elif isinstance(actual, set) and isinstance(expected, list):
        yield from _compare_values(path, sorted(actual), sorted(expected))
    elif json.loads(json.dumps(actual, default=str)) != json.loads(json.dumps(expected, default=str)):
        yield f"{path} is {actual!r}, expected {expected!r}"


def _compare_files(hashes: Mapping[str, str], source: str | os.PathLike[str]) -> Iterator[str]:
    missing_names = []
    for name, expected_hash in hashes.items():
        if (path := _find_file(source, Path(name).name)) is None:
            missing_names.append(name)
            continue
        with path.open("rb") as file:
            if (file_hash := hashlib.file_digest(file, "sha256").hexdigest()) != expected_hash:
                yield f"{path} has SHA-256 {file_hash}, expected {expected_hash}"
    if missing_names:
        message = "the recipe commits to %s, which cannot be checked in %r; see model_directory of Lab"
        logger.warning(message, ", ".join(missing_names), os.fspath(source))


def _find_file(source: str | os.PathLike[str], name: str) -> Path | None:
    """Return the file `name` of a directory, or of a Hub repository in the local cache."""
    if source and (path := Path(source) / name).is_file():
        return path
    try:
        cached = sys.modules["huggingface_hub"].try_to_load_from_cache(os.fspath(source), name)
    except ValueError:  # source is not a repository id.
        return None
    return Path(cached) if isinstance(cached, str) else None
