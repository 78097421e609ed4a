"""Gives every tensor of a module one declared kind, or reports what is undeclared.

A network tensor has a name, and a module tensor a key. The key of a tensor that the network lists as a whole is the
network's name, so it is the same on all ranks. Any other key is the tensor's first name in the module.
"""

import enum
import fnmatch
import os
import re
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple, Self

import torch
from torch import nn

from jinhollow.errors import ModelMismatchError
from jinhollow.indexes import count_elements
from jinhollow.names import Source, match_names
from jinhollow.recipe import list_base_tensors
from jinhollow.tensors import (
    References,
    describe_layout,
    find_aliased_keys,
    find_unique_references,
    get_shape,
    has_internal_overlap,
    is_integral,
    list_references,
)

_MAX_LISTED_MISMATCHES = 10
# Older checkpoints hold these constants, which current Transformers models compute instead.
_OBSOLETE_NAME = re.compile(r"\.(rotary_emb\.inv_freq|(attn|attention)\.(masked_)?bias)$")


class Kind(enum.StrEnum):
    """The kinds of tensors in a genesis file."""

    TRAINED = ""
    AVERAGED = "averaged"
    FROZEN = "frozen"
    ALIAS = "alias"
    LOCAL = "local"


@dataclass(frozen=True)
class Manifest:
    """The tensors that a genesis file or an export lists."""

    shapes: dict[str, list[int]]
    """Of the tensors that have values."""
    kinds: Mapping[str, str] = field(default_factory=dict)
    """A name that it lacks is trained."""
    targets: Mapping[str, str] = field(default_factory=dict)
    """By alias. An alias with a shape is a copy in an older genesis file, which is published but never loaded."""

    @classmethod
    def parse_tensors(cls, tensors: Sequence[Any]) -> Self:
        """Convert model.tensors of GET /v1/network."""
        kinds = {tensor["name"]: tensor.get("kind", Kind.TRAINED) for tensor in tensors}
        has_values = [tensor for tensor in tensors if kinds[tensor["name"]] not in (Kind.ALIAS, Kind.LOCAL)]
        targets = {tensor["name"]: tensor["target"] for tensor in tensors if tensor.get("target")}
        return cls({tensor["name"]: tensor["shape"] for tensor in has_values}, kinds, targets)

    def add_ties(self, ties: Mapping[str, str]) -> Self:
        """Return the manifest with further aliases."""
        targets = {**self.targets, **ties}
        for alias, target in ties.items():
            if target not in self.shapes or target in targets:
                raise ValueError(
                    f"ties maps {alias!r} to {target!r}, expected a tensor of the network that is no alias"
                )
        return replace(self, targets=targets)


class TensorSpec(NamedTuple):
    """A module tensor that takes its values from the network."""

    shape: torch.Size
    dtype: torch.dtype
    kind: Kind
    has_master: bool = False
    """Whether `dtype` is narrower than float32, and the optimizer may keep the further digits."""


@dataclass
class Declaration:
    """How the modules of some ranks hold a network's tensors. It refers to no module, so it can be sent to a rank."""

    sources: dict[str, Source] = field(default_factory=dict)
    """By name."""
    specs: dict[str, TensorSpec] = field(default_factory=dict)
    """By key."""
    mismatches: list[str] = field(default_factory=list)


class Stages(nn.ModuleList):
    """The pipeline stages of one rank. Each names its tensors as the whole model does."""


def compile_patterns(patterns: Collection[str]) -> re.Pattern[str]:
    """Return an expression that matches the names of the tensors and modules in `patterns`, which may have wildcards."""
    if isinstance(patterns, str):
        raise TypeError(f"local is the string {patterns!r}, expected a list of names")
    variants = (fnmatch.translate(pattern + suffix) for pattern in patterns for suffix in ("", ".*"))
    return re.compile("|".join(variants) or "(?!)")


def find_local_keys(model: nn.Module, patterns: re.Pattern[str]) -> set[str]:
    """Return the names in find_unique_references of the tensors that `patterns` match."""
    tensors = [*model.named_parameters(remove_duplicate=False), *model.named_buffers(remove_duplicate=False)]
    tensors += [(name, reference.tensor) for name, reference in list_references(model)]
    local_ids = {id(tensor) for name, tensor in tensors if patterns.match(name)}
    return {key for key, reference in find_unique_references(model).items() if id(reference.tensor) in local_ids}


def find_unsaved_keys(model: nn.Module) -> set[str]:
    """Return the keys of the tensors that need no declaration: non-persistent buffers, the counters of batch
    normalization, and the constant tables that save_pretrained omits."""
    omitted = {
        reference
        for module in model.modules()
        if (names := getattr(module, "_keys_to_ignore_on_save", None))
        for name, reference in list_references(module)
        if name in names
    }
    return {
        key
        for key, reference in find_unique_references(model).items()
        if reference in omitted or not reference.is_persistent or reference.attribute == "num_batches_tracked"
    }


def check_shared_memory(references: References) -> None:
    """Raise ModelMismatchError if two tensors have an element in common."""
    # A tensor with internal overlap gets its own memory before it is written.
    separate = {key: value for key, value in references.items() if not has_internal_overlap(value.tensor)}
    if keys := find_aliased_keys(separate):
        raise ModelMismatchError(
            f"tensor {keys[1]!r} shares memory with {keys[0]!r}, but the network advances each separately; "
            "use one parameter for both, and take its view in the forward pass"
        )


class DeclaredTensors:
    """The tensors of this rank's module by kind. merge_declarations raises the mismatches of `declaration`."""

    def __init__(self, model: nn.Module, manifest: Manifest, local: Collection[str] = ()) -> None:
        self._model, self._manifest, self._patterns = model, manifest, compile_patterns(local)
        self.declaration = Declaration()
        self.shared: References = {}
        """The trained and the averaged tensors, which every round publishes and loads."""
        self.frozen: References = {}
        """The tensors that are loaded once, and without a spec an adapter's base model and a model's constant tables."""
        self.local: References = {}
        self._table_keys: set[str] = set()  # from_pretrained may give these constant parameters requires_grad.
        self._genesis_local: References = {}  # Those that `local` does not match.
        for stage in model if isinstance(model, Stages) else [model]:
            self._declare_stage(stage)
        self._parameters = {
            key: reference.tensor for key, reference in (self.shared | self.frozen).items() if not reference.is_buffer
        }
        self._known_references = set(find_unique_references(model).values())
        self._checked_layout, self._present_ids = list[object](), set[int]()

    def list_trained_parameters(self) -> dict[str, torch.Tensor]:
        """Return, in the module's order, those that only a step may change. A forward pass applies max_norm in place."""
        indexes = {id(tensor): index for index, tensor in enumerate(self._model.parameters())}
        keys = [key for key, spec in self.declaration.specs.items() if spec.kind == Kind.TRAINED]
        keys.sort(key=lambda key: indexes.get(id(self._parameters[key]), 0))
        return {key: self._parameters[key] for key in keys if not getattr(self.shared[key].owner, "max_norm", None)}

    def get_tensors(self, references: References) -> dict[str, torch.Tensor]:
        """Return the tensors `references`, and not the gathered copies that FSDP2 puts into the module."""
        known = self._parameters
        tensors = {key: known[key] if key in known else getattr(*one, None) for key, one in references.items()}
        return {key: tensor for key, tensor in tensors.items() if tensor is not None}

    def check_module(self, trained_parameters: Iterable[torch.Tensor]) -> None:
        """Raise ModelMismatchError if a tensor has become undeclared, or the optimizer trains one that it must not."""
        if (layout := describe_layout(self._model)) != self._checked_layout:
            self._present_ids, self._checked_layout = self._check_layout(), layout
        # A founder's include_frozen=False makes tensors local that no lab is meant to train.
        frozen_keys = {id(tensor): key for key, tensor in self.get_tensors(self.frozen | self._genesis_local).items()}
        for parameter in trained_parameters:
            key = frozen_keys.get(id(parameter), "")
            if key and (key not in self._table_keys or parameter.grad is not None):
                raise ModelMismatchError(
                    f"the optimizer trains tensor {key!r}, which this run does not train; "
                    f"call requires_grad_(False) on it, or pass local=[{key!r}] to train this lab's own copy"
                )
            if id(parameter) not in self._present_ids:
                raise ModelMismatchError(
                    f"the optimizer trains a tensor of shape {list(parameter.shape)} that is not in the module; create "
                    "the optimizer after replacing or sharding parameters, or pass master_weights if it has copies"
                )

    def _check_layout(self) -> set[int]:
        """Return the IDs of the module's tensors, unless check_module must raise for one of them."""
        present, specs = find_unique_references(self._model), self.declaration.specs
        present_references = set(present.values())
        for key, reference in (self.shared | self.frozen).items():
            tensor = reference.tensor if reference in present_references else None
            is_replaced = tensor is None or tensor is not self._parameters.get(key, tensor)
            if is_replaced or (key in specs and get_shape(reference.tensor) != specs[key].shape):
                raise ModelMismatchError(
                    f"tensor {key!r} was removed, replaced, tied or resized after Lab was created; "
                    "a run's tensors are fixed at its founding, so found another run with the changed model"
                )
        if new_keys := {key for key, reference in present.items() if reference not in self._known_references}:
            new_keys -= find_local_keys(self._model, self._patterns) | find_unsaved_keys(self._model)
            if new_keys:
                raise ModelMismatchError(_describe_undeclared(new_keys, present.keys() - new_keys))
        check_shared_memory(self.shared)
        return {id(reference.tensor) for reference in present_references}

    def _declare_stage(self, stage: nn.Module) -> None:
        references, manifest = find_unique_references(stage), self._manifest
        keys = {id(reference.tensor): key for key, reference in references.items()}
        local_keys = find_local_keys(stage, self._patterns)
        other_names = (manifest.kinds.keys() | manifest.targets.keys()) - manifest.shapes.keys()
        sources = match_names(stage, manifest.shapes, other_names, keys, local_keys)
        for name, source in sources.items():
            if self._patterns.match(name):
                local_keys.update(part.key for part in source.parts)
        for name, source in sources.items():
            if manifest.kinds.get(name) == Kind.LOCAL and (key := source.parts[0].key) not in local_keys:
                self._genesis_local[key] = references[key]
                local_keys.add(key)
        names = self._resolve_ties(sources)
        for name in sorted(manifest.shapes.keys() & sources.keys()):
            kind, parts = Kind(manifest.kinds.get(name, Kind.TRAINED)), []
            for part in sources[name].parts:
                key, reference = names.get(part.key, part.key), references[part.key]
                if self._declare_tensor(key, reference, kind, is_local=part.key in local_keys):
                    parts.append(replace(part, key=key))
            self.declaration.sources[name] = replace(
                sources[name], parts=parts, is_loaded=sources[name].is_loaded and name not in manifest.targets
            )
        bound_references, unsaved_keys = {*self.shared.values(), *self.frozen.values()}, find_unsaved_keys(stage)
        others = {key: reference for key, reference in references.items() if reference not in bound_references}
        undeclared = {key: others[key].tensor for key in others.keys() - local_keys - unsaved_keys}
        base_keys = list_base_tensors(stage, undeclared) if undeclared else set()
        table_keys = {key for key in (others.keys() & unsaved_keys) - local_keys if not others[key].is_buffer}
        self._table_keys |= table_keys
        self.frozen |= {key: others.pop(key) for key in sorted(base_keys | table_keys)}
        self.local |= {key: value for key, value in others.items() if key not in undeclared and value.is_persistent}
        if undeclared_keys := undeclared.keys() - base_keys:
            self.declaration.mismatches.append(
                _describe_undeclared(undeclared_keys, (references.keys() - others.keys()) | sources.keys())
            )

    def _resolve_ties(self, sources: dict[str, Source]) -> dict[str, str]:
        """Give each alias's Source to its target, and return the network's name of each tensor that is listed whole."""
        manifest, mismatches = self._manifest, self.declaration.mismatches
        for alias, target in manifest.targets.items():
            if (
                alias in sources
                and sources.setdefault(target, sources[alias]).parts[0].key != sources[alias].parts[0].key
            ):
                mismatches.append(
                    f"tensor {alias!r} is an alias of {target!r} in this run, but a separate tensor in the module; "
                    "tie them before creating the optimizer"
                )
        names: dict[str, str] = {}
        ties: dict[str, str] = {}
        # `model export --template` takes the last of the copies of a tied tensor.
        stored_names = (manifest.shapes.keys() & sources.keys()) - manifest.targets.keys()
        for name in sorted(stored_names, key=lambda name: (sources[name].is_preferred, name), reverse=True):
            part = sources[name].parts[0]
            if part.indexes is None and (target := names.setdefault(part.key, name)) != name:
                sources[name] = replace(sources[name], is_loaded=False)
                ties |= {} if sources[name].is_repeatable else {name: target}
        if ties:
            mismatches.append(
                f"the module ties {min(ties)!r} and {ties[min(ties)]!r}, which are separate tensors in this run; "
                f"untie them, or pass ties={ties} if they are copies of one tensor"
            )
        return names

    def _declare_tensor(self, key: str, reference: Any, kind: Kind, *, is_local: bool) -> bool:
        """Record a tensor that the network lists with `kind`, and report whether it takes the network's values."""
        tensor, mismatches = reference.tensor, self.declaration.mismatches
        # The outer optimizer extrapolates, which could make a running variance negative.
        kind = Kind.FROZEN if reference.is_buffer and kind == Kind.TRAINED else kind
        if is_local and kind == Kind.FROZEN:
            return False
        if is_local:
            mismatches.append(f"tensor {key!r} is {kind.name.lower()} in this run, so local must not match it")
        if not tensor.is_floating_point() and not (kind == Kind.FROZEN and is_integral(tensor)):
            mismatches.append(f"tensor {key!r} has dtype {tensor.dtype} in the module, expected a floating-point one")
        if (self.frozen if kind == Kind.FROZEN else self.shared).setdefault(key, reference).tensor is not tensor:
            mismatches.append(f"two stages of one rank have separate copies of tensor {key!r}; tie them")
        self.declaration.specs[key] = TensorSpec(get_shape(tensor), tensor.dtype, kind)
        return True


def merge_declarations(manifest: Manifest, declarations: Sequence[Declaration], local: Collection[str]) -> Declaration:
    """Return the union of all ranks' declarations, or raise ModelMismatchError unless it is the network's model."""
    merged = Declaration()
    for declaration in declarations:
        merged.sources = declaration.sources | merged.sources
        merged.mismatches += declaration.mismatches
        for key, spec in declaration.specs.items():
            if merged.specs.setdefault(key, spec) != spec:
                merged.mismatches.append(f"tensor {key!r} has different shapes or dtypes on two ranks")
    merged.specs = dict(sorted(merged.specs.items()))
    if mismatches := list(dict.fromkeys([*_list_mismatches(manifest, merged, local), *merged.mismatches])):
        suffix = "; ..." if len(mismatches) > _MAX_LISTED_MISMATCHES else ""
        raise ModelMismatchError("; ".join(mismatches[:_MAX_LISTED_MISMATCHES]) + suffix)
    merged.sources = {name: merged.sources.get(name, Source(shape, [])) for name, shape in manifest.shapes.items()}
    return merged


def _list_mismatches(manifest: Manifest, merged: Declaration, local: Collection[str]) -> Iterator[str]:
    patterns, missing_names = compile_patterns(local), []
    element_counts: Counter[str] = Counter()
    for name, shape in manifest.shapes.items():
        if source := merged.sources.get(name):
            if source.shape != shape:
                yield f"tensor {name!r} has shape {shape} in the network and shape {source.shape} in the module"
            for part in source.parts:
                element_counts[part.key] += count_elements(merged.specs[part.key].shape, part.indexes)
        elif not (patterns.match(name) or name in manifest.targets or _OBSOLETE_NAME.search(name)):
            missing_names.append(name)
    if missing_names:
        yield (
            f"tensor {missing_names[0]!r} has shape {manifest.shapes[missing_names[0]]} in the network and is not in "
            f"the module; if the module lacks it on purpose, pass local={_abbreviate_names(missing_names, merged.sources)}"
        )
    for key, spec in merged.specs.items():
        if (count := element_counts[key]) < spec.shape.numel():
            yield f"tensor {key!r} has shape {list(spec.shape)} in the module, and only {count} elements in the network"


def _describe_undeclared(keys: Collection[str], other_names: Collection[str]) -> str:
    return (
        f"tensor {min(keys)!r} is in the module, but not in the network or in a base model's files, so it can differ "
        f"between labs and exports lack it; found the run with it, or pass local={_abbreviate_names(keys, other_names)} to keep it "
        "as this lab's own"
    )


def _abbreviate_names(names: Collection[str], other_names: Collection[str]) -> list[str]:
    """Return a value of `local` that matches `names`, and none of `other_names`."""
    patterns = sorted({re.sub(r"(?<=\.)\d+(?=\.)", "*", name) for name in names})
    prefix = os.path.commonprefix(patterns).rpartition(".")[0]  # noqa: RUF071 - These are not paths.
    candidates = [sorted(names), patterns, [prefix]] if prefix else [sorted(names), patterns]
    valid = [local for local in candidates if not any(map(compile_patterns(local).match, other_names))] or [
        sorted(names)
    ]
    return next((local for local in valid if len(local) <= _MAX_LISTED_MISMATCHES), valid[-1])
