"""Writes the model that founds a run, and loads an export."""

import json
import os
from collections.abc import Collection, Mapping

import safetensors.torch
import torch
from torch import nn

from jinhollow.declarations import (
    DeclaredTensors,
    Kind,
    Manifest,
    check_shared_memory,
    compile_patterns,
    find_local_keys,
    find_unsaved_keys,
    merge_declarations,
)
from jinhollow.fragments import Fragment, list_all_rows
from jinhollow.recipe import list_base_tensors
from jinhollow.replicas import check_unsharded
from jinhollow.reporter import logger
from jinhollow.tensors import (
    TensorReference,
    find_unique_references,
    is_finite,
    is_integral,
    is_plain,
    list_references,
    locate_shard,
    remove_internal_overlap,
)

# The entries of the safetensors metadata that hold Manifest.kinds and Manifest.targets.
_KINDS_KEY, _ALIASES_KEY = "jinhollow_kinds", "jinhollow_aliases"
# An averaged tensor travels uncompressed in every update. Larger buffers are usually constant masks or position tables.
_MAX_AVERAGED_ELEMENTS = 1 << 14


def save_model(
    model: nn.Module,
    path: str | os.PathLike[str],
    *,
    averaged: Collection[str] = (),
    local: Collection[str] = (),
    include_frozen: bool | None = None,
) -> None:
    """Write `model` with the kind of each tensor, and its ties, for `jinhollow genesis create --model`.

    Args:
        averaged: The names of further tensors that change outside the optimizer's step, such as a large codebook.
        local: The tensors and modules that each lab has for itself. A name may have wildcards.
        include_frozen: Whether the network distributes the frozen parameters and the large buffers. False makes them
            local. None includes all except the base model of an adapter.
    """
    check_unsharded(model, "save_model")
    references, unsaved_keys = find_unique_references(model), find_unsaved_keys(model)
    if unknown_names := set(averaged) - set(references):
        raise ValueError(f"averaged holds {sorted(unknown_names)}, which are not tensors of the module")
    tensors = {name: reference.tensor for name, reference in references.items() if name not in unsaved_keys}
    base_keys = set() if include_frozen else list_base_tensors(model, tensors)
    kinds = {name: _choose_kind(name, references[name]) for name in tensors if name not in base_keys}
    kinds |= {name: Kind.LOCAL for name, kind in kinds.items() if kind == Kind.FROZEN and include_frozen is False}
    kinds |= dict.fromkeys(averaged, Kind.AVERAGED)
    kinds |= dict.fromkeys(sorted(find_local_keys(model, compile_patterns(local))), Kind.LOCAL)
    check_shared_memory({name: references[name] for name in kinds if kinds[name] in (Kind.TRAINED, Kind.AVERAGED)})
    stored = {name: _copy_values(name, references[name].tensor) for name in kinds if kinds[name] != Kind.LOCAL}
    stored_names = {id(references[name].tensor): name for name in stored}
    targets = {
        name: target
        for name, reference in list_references(model)
        if (target := stored_names.get(id(reference.tensor), name)) != name
    }
    kinds = {name: kind for name, kind in kinds.items() if kind != Kind.TRAINED} | dict.fromkeys(targets, Kind.ALIAS)
    metadata = {"format": "pt", _KINDS_KEY: json.dumps(kinds), _ALIASES_KEY: json.dumps(targets)}
    safetensors.torch.save_file(stored, os.fspath(path), metadata)


def _choose_kind(name: str, reference: TensorReference) -> Kind:
    tensor = reference.tensor
    if not reference.is_buffer and tensor.is_floating_point() and tensor.requires_grad:
        return Kind.TRAINED
    if is_plain(tensor) and tensor.is_floating_point() and is_finite(tensor):
        return Kind.AVERAGED if reference.is_buffer and tensor.numel() <= _MAX_AVERAGED_ELEMENTS else Kind.FROZEN
    if is_integral(tensor) and tensor.numel() > 1:
        return Kind.FROZEN
    reason = "it may be a counter or a flag" if is_integral(tensor) else "it is not dense, real and finite"
    logger.warning("tensor %r is local, so it stays each lab's own, because %s", name, reason)
    return Kind.LOCAL


def _copy_values(name: str, tensor: torch.Tensor) -> torch.Tensor:
    if is_integral(tensor) and not torch.equal(tensor.float().to(tensor.dtype), tensor):
        raise ValueError(f"float32 would round the values of tensor {name!r}; pass local=[{name!r}]")
    # Frozen tensors may share memory, which safetensors refuses.
    dtype = torch.float32 if is_integral(tensor) else tensor.dtype
    return tensor.detach().to("cpu", dtype, copy=not tensor.requires_grad).contiguous()


@torch.no_grad()
def load_model(
    model: nn.Module,
    path: str | os.PathLike[str],
    *,
    local: Collection[str] = (),
    ties: Mapping[str, str] | None = None,
) -> None:
    """Load a file from `jinhollow model export` into `model`. `local` and `ties` are as for Lab."""
    check_unsharded(model, "load_model")
    with safetensors.safe_open(os.fspath(path), "pt") as file:
        kinds, targets = (json.loads((file.metadata() or {}).get(key, "{}")) for key in (_KINDS_KEY, _ALIASES_KEY))
    weights = safetensors.torch.load_file(os.fspath(path))
    shapes = {name: list(tensor.shape) for name, tensor in weights.items() if kinds.get(name) != Kind.LOCAL}
    # An alias that the file stores is a copy of its target.
    kinds = {name: kinds.get(targets.get(name, name), Kind.TRAINED) for name in [*kinds, *targets]}
    manifest = Manifest(shapes, kinds, targets).add_ties(ties or {})
    declared = DeclaredTensors(model, manifest, local)
    declaration = merge_declarations(manifest, [declared.declaration], local)
    tensors = declared.get_tensors(declared.shared | declared.frozen)
    holders = {key: {locate_shard(tensor)[1]: [0]} for key, tensor in tensors.items()}
    for key in declaration.specs:
        remove_internal_overlap(tensors[key])
    for name, blocks in Fragment(declaration, holders, list_all_rows(declaration), set(Kind)).blocks.items():
        for elements, pieces in blocks if declaration.sources[name].is_loaded else []:
            for piece in pieces:
                values = piece.read_block(weights[name].view(-1)[elements.start : elements.stop])
                piece.write_shard(locate_shard(tensors[piece.key])[0], values)
