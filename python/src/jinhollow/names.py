"""Matches the tensor names of a network, which may come from save_pretrained, to the tensors of a module."""

import re
import sys
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from math import prod
from typing import Any, cast

import torch
from torch import nn

from jinhollow.indexes import Indexes, StridedIndexes, compress_indexes, compress_mask, count_elements
from jinhollow.tensors import Tensors, get_shape, list_references

Shapes = Mapping[str, Sequence[int]]

# A conversion is traced for this many elements at a time, unless one layer has more.
_MAX_TRACED_ELEMENTS = 1 << 26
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
    indexes: Indexes | None = None
    selection: Indexes = field(default_factory=lambda: slice(None))  # Python 3.11 refuses a slice as a default.

    def convert_indexes(self, indexes: torch.Tensor) -> torch.Tensor:
        """Return the module tensor's index of each index of the flattened network tensor, or -1."""
        if self.indexes is None:
            return indexes
        if isinstance(self.selection, torch.Tensor):
            is_held, indexes = self.selection[indexes], self.selection.cumsum(0)[indexes] - 1
        else:
            indexes = indexes - cast(slice, self.selection).indices(sys.maxsize)[0]
            is_held = (indexes >= 0) & (indexes < count_elements(torch.Size(), self.indexes))
        if isinstance(self.indexes, StridedIndexes):
            coordinates = torch.stack(torch.unravel_index(indexes * is_held, self.indexes.shape), dim=1)
            result = self.indexes.offset + (coordinates * indexes.new_tensor(self.indexes.strides)).sum(1)
        else:
            result = cast(torch.Tensor, self.indexes)[indexes * is_held].long()
        return result.masked_fill_(~is_held, -1)


@dataclass(frozen=True)
class Source:
    """Where the values of one network tensor are in the module."""

    shape: list[int]
    parts: list[Part]
    is_preferred: bool = False
    """Whether a tied module tensor takes the values of this copy, regardless of the order of the names."""
    is_repeatable: bool = False
    """Whether the format of a PEFT adapter stores the tensor under several names, which need no declaration."""
    is_loaded: bool = True
    """False for a copy of another network tensor. It gets the same update."""


def match_names(
    model: nn.Module, shapes: Shapes, other_names: Collection[str], keys: Mapping[int, str], local_keys: Collection[str]
) -> dict[str, Source]:
    """Return the Source of each name in `shapes` and `other_names` that `model` has. `keys` is by id of the tensor.

    The names are relative to the descendant that matches the most tensors beside `local_keys`, such as the model in a
    LightningModule. Trainable tensors count first, so that a frozen teacher is not taken for its student.
    """
    tensors = {keys[id(reference.tensor)]: reference.tensor for _, reference in list_references(model)}
    best, best_score = {}, (-1, -1)

    def compute_score(candidate_keys: Iterable[str]) -> tuple[int, int]:
        counted_keys = set(candidate_keys).difference(local_keys)
        return sum(tensors[key].requires_grad for key in counted_keys), len(counted_keys)

    roots = [model]
    for root in roots:
        if compute_score(keys[id(reference.tensor)] for _, reference in list_references(root)) > best_score:
            sources = _find_sources(root, shapes, other_names, keys)
            if (score := compute_score(part.key for source in sources.values() for part in source.parts)) > best_score:
                best, best_score = sources, score
            roots += [] if shapes.keys() <= best.keys() and best_score[0] else root.children()
    return best


def find_adapter_name(module: Any) -> str:
    """Return the name of the adapter that a module with a `peft_config` trains."""
    return str(
        module.active_adapter if isinstance(module, sys.modules["peft"].PeftModel) else next(iter(module.peft_config))
    )


def _find_sources(
    root: nn.Module, shapes: Shapes, other_names: Collection[str], keys: Mapping[int, str]
) -> dict[str, Source]:
    tensors, names = {name: reference.tensor for name, reference in list_references(root)}, [*shapes, *other_names]
    aliases = {name: parameter for name, parameter in root.named_parameters() if id(parameter) in keys} | tensors
    preferred_names: set[str] = set()
    repeatable_ids = set()
    if (peft := sys.modules.get("peft")) and getattr(root, "peft_config", None):
        aliases |= _list_adapter_aliases(peft, root, tensors, adapter_name := find_adapter_name(root))
        # PEFT can save every copy of tied trainable tokens, and loads the last one of the adapter's state_dict.
        last_names = {id(tensor): name for name, tensor in aliases.items() if name.endswith(_TOKEN_DELTA_SUFFIX)}
        preferred_names = {prefix + name for name in last_names.values() for prefix in ("", _ADAPTER_FILE_PREFIX)}
        for name, tensor in tensors.items():
            if ".modules_to_save." in name or _TOKEN_DELTA_SUFFIX in name or not tensor.requires_grad:
                repeatable_ids.add(id(tensor))
            if name.endswith(f"{_TOKEN_DELTA_SUFFIX}.{adapter_name}"):
                aliases[name.removesuffix(f".{adapter_name}")] = tensor
        if not isinstance(root, peft.PeftModel):  # The adapter was injected, as by add_adapter of Transformers.
            aliases = {_ADAPTER_FILE_PREFIX + name: tensor for name, tensor in aliases.items()} | aliases
    if mapping := getattr(root, "_checkpoint_conversion_mapping", None):
        aliases = _add_converted_aliases(aliases, names, mapping)
    if prefix := getattr(root, "base_model_prefix", None):  # A checkpoint may lack it, also beside the head.
        aliases = {name.removeprefix(f"{prefix}."): tensor for name, tensor in aliases.items()} | aliases
    aliases = _add_converted_aliases(aliases, names, _LEGACY_SUFFIXES)
    sources = {
        name: Source(
            list(get_shape(match)), [Part(keys[id(match)])], name in preferred_names, id(match) in repeatable_ids
        )
        for name in names
        if (match := aliases.get(name)) is not None and id(match) in keys
    }
    for name in (shapes.keys() & sources.keys()) if getattr(root, "_weight_conversions", None) else []:
        # from_pretrained transposes the fused experts of Transformers 4 under the same name, and saves them as they are.
        if len(shape := list(shapes[name])) == 3 and shape != sources[name].shape == [shape[0], shape[2], shape[1]]:
            indexes = StridedIndexes(shape, [shape[1] * shape[2], 1, shape[1]], 0)
            sources[name] = Source(shape, [Part(sources[name].parts[0].key, indexes)])
    if set(names) - sources.keys():
        matched_keys = {source.parts[0].key for source in sources.values()}
        remaining = {name: tensor for name, tensor in tensors.items() if keys[id(tensor)] not in matched_keys}
        sources = dict(_trace_conversion(root, remaining, shapes, other_names, keys)) | sources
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
    root: nn.Module, tensors: Tensors, shapes: Shapes, other_names: Collection[str], keys: Mapping[int, str]
) -> Iterator[tuple[str, Source]]:
    """Learn how save_pretrained renames, splits and joins `tensors`, by applying it to tensors of element indexes."""
    loading = sys.modules.get("transformers.core_model_loading")
    if loading is None or not isinstance(root, sys.modules["transformers"].PreTrainedModel):
        return
    # The indexes of a module that is far larger than the network's model would only exhaust the memory.
    parameters = (tensor for tensor in tensors.values() if isinstance(tensor, nn.Parameter))
    if _count_elements(parameters) > 2 * sum(map(prod, shapes.values())):
        return
    for batch in _batch_layers(tensors):
        ranges, numbered, start = {}, {}, 0
        dtype = torch.int32 if _count_elements(batch.values()) < 1 << 31 else torch.int64
        for name, tensor in batch.items():
            end = start + get_shape(tensor).numel()
            numbered[name] = torch.arange(start, end, dtype=dtype, device="cpu").view(get_shape(tensor))
            ranges[name], start = (start, end), end
        for saved_name, indexes in loading.revert_weight_conversion(root, dict(numbered)).items():
            if saved_name not in shapes and saved_name not in other_names:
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
        if not batches or _count_elements((batches[-1] | layer).values()) > _MAX_TRACED_ELEMENTS:
            batches.append({})
        batches[-1] |= layer
    return batches


def _count_elements(tensors: Iterable[torch.Tensor]) -> int:
    return sum(get_shape(tensor).numel() for tensor in tensors)
