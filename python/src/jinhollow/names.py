"""Matches the tensor names of a network, which may come from save_pretrained, to the tensors of a module."""

import re
import sys
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from math import prod
from typing import Any

import torch
from torch import nn

from jinhollow.errors import ModelMismatchError
from jinhollow.indexes import Indexes, compress_indexes, compress_mask, count_elements
from jinhollow.tensors import Tensors, find_unique_references, is_integral, list_references

Shapes = Mapping[str, Sequence[int]]

_MAX_LISTED_MISMATCHES = 10
# A conversion is traced for this many elements at a time, unless one layer has more.
_MAX_TRACED_ELEMENTS = 1 << 26
# Older checkpoints hold these constants, which current Transformers models compute instead.
_OBSOLETE_NAME = re.compile(r"\.(rotary_emb\.inv_freq|(attn|attention)\.(masked_)?bias)$")
# The pretraining checkpoint of an encoder holds a sentence-level head, which its masked language model lacks.
_SENTENCE_HEAD_PATTERN = r"(^|\.)(pooler(\.dense)?|cls\.seq_relationship|sop_classifier\.classifier)\.(weight|bias)$"
_ADAPTER_FILE_PREFIX = "base_model.model."
# Older checkpoints have these suffixes, which from_pretrained converts for every model.
_LEGACY_SUFFIXES = {
    r"LayerNorm\.gamma$": "LayerNorm.weight",
    r"LayerNorm\.beta$": "LayerNorm.bias",
    r"\.weight_g$": ".parametrizations.weight.original0",
    r"\.weight_v$": ".parametrizations.weight.original1",
}
_TOKEN_DELTA_SUFFIX = ".trainable_tokens_delta"


@dataclass(frozen=True)
class Part:
    """The elements `selection` of a network tensor are the elements `indexes` of a module tensor.

    Without `indexes` the two tensors are equal.
    """

    key: str
    """The module tensor's name in find_unique_references."""
    indexes: Indexes | None = None
    selection: Indexes = field(default_factory=lambda: slice(None))  # Python 3.11 refuses a slice as a default.


@dataclass(frozen=True)
class Source:
    """Where the values of one network tensor are in the module."""

    shape: list[int]
    parts: list[Part]
    is_preferred: bool = False
    """Whether a tied module tensor takes the values of this copy, regardless of the order of the names."""


def match_names(
    model: nn.Module,
    shapes: Shapes,
    required_parameters: Iterable[torch.Tensor] | None = None,
    frozen_names: Collection[str] = (),
) -> dict[str, Source]:
    """Return the Source of each name in `shapes`, or raise ModelMismatchError.

    The sources must cover `required_parameters`, by default all trainable ones. Only those of `frozen_names` may be
    integer or boolean tensors.
    """
    tensors = {key: reference.tensor for key, reference in find_unique_references(model).items()}
    keys = {id(tensor): key for key, tensor in tensors.items()}
    required_ids = set(keys if required_parameters is None else map(id, required_parameters))
    optional_keys = find_unsaved_keys(model) | {keys[tensor_id] for tensor_id in keys.keys() - required_ids}
    best: dict[str, Source] = {}
    for root in (roots := list(_list_roots(model))):
        best = max(best, _find_sources(root, shapes, keys), key=len)
        if len(best) == len(shapes):
            break
    patterns = [_OBSOLETE_NAME.pattern]
    for module in model.modules():  # from_pretrained skips these tensors of a checkpoint.
        patterns += getattr(module, "_keys_to_ignore_on_load_unexpected", None) or []
        patterns += [_SENTENCE_HEAD_PATTERN] if type(module).__name__.endswith("ForMaskedLM") else []
    ignored_name = re.compile("|".join(dict.fromkeys(patterns)))
    ignored = {name: Source(list(shape), []) for name, shape in shapes.items() if ignored_name.search(name)}
    if not (mismatches := list(_list_mismatches(ignored | best, shapes, tensors, optional_keys, frozen_names))):
        return ignored | best
    # A module around the model may have local parameters. The model is then the only trainable descendant that matches.
    matches = {}
    for root in model.modules():
        if root not in roots and any(parameter.requires_grad for parameter in root.parameters()):
            sources = ignored | _find_sources(root, shapes, keys)
            if not any(_list_mismatches(sources, shapes, tensors, optional_keys, frozen_names)):
                matches[frozenset(part.key for source in sources.values() for part in source.parts)] = sources
    if len(matches) == 1:
        return matches.popitem()[1]
    suffix = "; ..." if len(mismatches) > _MAX_LISTED_MISMATCHES else ""
    raise ModelMismatchError("; ".join(mismatches[:_MAX_LISTED_MISMATCHES]) + suffix)


def find_unsaved_keys(model: nn.Module) -> set[str]:
    """Return the keys of the constant tables that save_pretrained omits. from_pretrained may give them requires_grad."""
    unsaved = {
        reference
        for module in model.modules()
        if (names := getattr(module, "_keys_to_ignore_on_save", None))
        for name, reference in list_references(module)
        if name in names
    }
    return {key for key, reference in find_unique_references(model).items() if reference in unsaved}


def find_adapter_name(module: Any) -> str:
    """Return the name of the adapter that a module with a `peft_config` trains."""
    return str(
        module.active_adapter if isinstance(module, sys.modules["peft"].PeftModel) else next(iter(module.peft_config))
    )


def _list_roots(module: nn.Module) -> Iterator[nn.Module]:
    """Yield `module` and each descendant with all its trainable parameters, such as the model in a LightningModule."""

    def count_trainable(module: nn.Module) -> int:
        return sum(parameter.requires_grad for parameter in module.parameters())

    yield module
    trainable_count = count_trainable(module)
    for child in module.children():
        if count_trainable(child) == trainable_count:
            yield from _list_roots(child)


def _find_sources(root: nn.Module, shapes: Shapes, keys: Mapping[int, str]) -> dict[str, Source]:
    tensors = {name: reference.tensor for name, reference in list_references(root)}
    aliases = {name: parameter for name, parameter in root.named_parameters() if id(parameter) in keys} | tensors
    preferred_names: set[str] = set()
    if (peft := sys.modules.get("peft")) and getattr(root, "peft_config", None):
        aliases |= _list_adapter_aliases(peft, root, tensors, adapter_name := find_adapter_name(root))
        # PEFT can save every copy of tied trainable tokens, and loads the last one of the adapter's state_dict.
        last_names = {id(tensor): name for name, tensor in aliases.items() if name.endswith(_TOKEN_DELTA_SUFFIX)}
        preferred_names = set(last_names.values())
        for name, tensor in tensors.items():
            if name.endswith(f"{_TOKEN_DELTA_SUFFIX}.{adapter_name}"):
                aliases[name.removesuffix(f".{adapter_name}")] = tensor
        if not isinstance(root, peft.PeftModel):  # The adapter was injected, as by add_adapter of Transformers.
            aliases = {_ADAPTER_FILE_PREFIX + name: tensor for name, tensor in aliases.items()} | aliases
            preferred_names |= {_ADAPTER_FILE_PREFIX + name for name in preferred_names}
    if mapping := getattr(root, "_checkpoint_conversion_mapping", None):
        aliases = _add_converted_aliases(aliases, shapes, mapping)
    if prefix := getattr(root, "base_model_prefix", None):  # A checkpoint may lack it, also beside the head.
        aliases = {name.removeprefix(f"{prefix}."): tensor for name, tensor in aliases.items()} | aliases
    aliases = _add_converted_aliases(aliases, shapes, _LEGACY_SUFFIXES)
    sources = {
        name: Source(list(aliases[name].shape), [Part(keys[id(aliases[name])])], name in preferred_names)
        for name in shapes
        if id(aliases.get(name)) in keys
    }
    if len(sources) < len(shapes):
        matched_keys = {source.parts[0].key for source in sources.values()}
        remaining = {name: tensor for name, tensor in tensors.items() if keys[id(tensor)] not in matched_keys}
        sources = dict(_trace_conversion(root, remaining, shapes, keys)) | sources
    return sources


def _add_converted_aliases(aliases: Tensors, names: Iterable[str], mapping: Mapping[str, str]) -> Tensors:
    """Return `aliases` with each other name of `names` that `mapping` converts to one of them."""
    converted_names = {name: _convert_name(name, mapping) for name in names}
    return {name: aliases[new_name] for name, new_name in converted_names.items() if new_name in aliases} | aliases


def _convert_name(name: str, mapping: Mapping[str, str]) -> str:
    """Apply the first matching pattern of `mapping`, as from_pretrained of Transformers 4 does."""
    return next((re.sub(pattern, new, name) for pattern, new in mapping.items() if re.search(pattern, name)), name)


def _list_adapter_aliases(peft: Any, root: Any, tensors: Tensors, adapter_name: str) -> Tensors:
    """Return `tensors` under the names that a PEFT model's save_pretrained can give them."""
    aliases: Tensors = peft.get_peft_model_state_dict(root, tensors, adapter_name, save_embedding_layers=False)
    # Resized embeddings are saved with all their copies, under their names without the adapter's.
    aliases = {name.replace(f".{adapter_name}.", "."): tensor for name, tensor in tensors.items()} | aliases
    if "prompt_embeddings" in aliases:
        # The file holds the prompt encoder's output. That is a parameter only if the encoder is a plain table.
        parameters = list(root.prompt_encoder[adapter_name].parameters())
        if len(parameters) == 1:
            aliases["prompt_embeddings"] = parameters[0]
    return aliases


def _trace_conversion(
    root: nn.Module, tensors: Tensors, shapes: Shapes, keys: Mapping[int, str]
) -> Iterator[tuple[str, Source]]:
    """Learn how save_pretrained renames, splits and joins `tensors`, by applying it to tensors of element indexes."""
    loading = sys.modules.get("transformers.core_model_loading")
    if loading is None or not isinstance(root, sys.modules["transformers"].PreTrainedModel):
        return
    # The indexes of a module that is far larger than the network's model would only exhaust the memory.
    parameter_count = sum(tensor.numel() for tensor in tensors.values() if isinstance(tensor, nn.Parameter))
    if parameter_count > 2 * sum(map(prod, shapes.values())):
        return
    for batch in _batch_layers(tensors):
        ranges, numbered, start = {}, {}, 0
        dtype = torch.int32 if sum(map(torch.numel, batch.values())) < 1 << 31 else torch.int64
        for name, tensor in batch.items():
            end = start + tensor.numel()
            numbered[name] = torch.arange(start, end, dtype=dtype, device="cpu").view(tensor.shape)
            ranges[name], start = (start, end), end
        for saved_name, indexes in loading.revert_weight_conversion(root, dict(numbered)).items():
            if saved_name not in shapes:
                continue
            first, last = map(int, indexes.aminmax())
            parts = []
            for name, (start, end) in ranges.items():
                key = keys[id(tensors[name])]
                if start <= first and last < end:
                    is_equal = torch.equal(indexes, numbered[name])
                    parts.append(Part(key) if is_equal else Part(key, compress_indexes(indexes - start)))
                elif first < end and start <= last and (mask := (start <= indexes) & (indexes < end)).any():
                    parts.append(Part(key, compress_indexes(indexes[mask] - start), compress_mask(mask)))
            yield saved_name, Source(list(indexes.shape), parts)


def _batch_layers(tensors: Tensors) -> list[Tensors]:
    """Partition `tensors` without splitting a numbered layer, whose tensors a conversion may join."""
    layers: dict[str, Tensors] = {}
    for name, tensor in tensors.items():
        match = re.match(r".*?\.\d+\.", name)
        layers.setdefault(match[0] if match else "", {})[name] = tensor
    batches: list[Tensors] = []
    for layer in layers.values():
        if not batches or sum(map(torch.numel, (batches[-1] | layer).values())) > _MAX_TRACED_ELEMENTS:
            batches.append({})
        batches[-1] |= layer
    return batches


def _list_mismatches(
    sources: Mapping[str, Source],
    shapes: Shapes,
    tensors: Tensors,
    optional_keys: set[str],
    frozen_names: Collection[str],
) -> Iterator[str]:
    element_counts: Counter[str] = Counter()
    for name, shape in shapes.items():
        in_network = f"tensor {name!r} has shape {list(shape)} in the network"
        if name not in sources:
            yield f"{in_network} and is not in the module"
            continue
        if sources[name].shape != list(shape):
            yield f"{in_network} and shape {sources[name].shape} in the module"
        for part in sources[name].parts:
            element_counts[part.key] += count_elements(tensors[part.key], part.indexes)
    frozen_keys = {part.key for name in frozen_names if name in sources for part in sources[name].parts}
    for key, tensor in tensors.items():
        in_module = f"tensor {key!r} has shape {list(tensor.shape)} in the module"
        if key not in element_counts:
            if tensor.requires_grad and tensor.is_leaf and key not in optional_keys:
                yield f"trainable {in_module} and is not in the network"
        elif element_counts[key] < tensor.numel():
            yield f"{in_module}, and only {element_counts[key]} of its elements are in the network"
        elif not tensor.is_floating_point() and not (key in frozen_keys and is_integral(tensor)):
            yield f"tensor {key!r} has dtype {tensor.dtype} in the module, expected a floating-point one"
