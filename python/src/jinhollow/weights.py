"""Converts between the tensors of a module and those of a network's model."""

import functools
import io
import json
import math
import os
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping

import safetensors.torch
import torch
from torch import nn

from jinhollow.encoding import SLICE_ELEMENTS, EncodedUpdate, allocate_slice, fill_values, read_values
from jinhollow.errors import ModelMismatchError
from jinhollow.indexes import read_elements, write_elements
from jinhollow.names import Shapes, find_unsaved_keys, match_names
from jinhollow.replicas import check_unsharded
from jinhollow.reporter import logger
from jinhollow.tensors import (
    References,
    Tensors,
    allow_inplace_update,
    find_aliased_keys,
    find_unique_references,
    has_internal_overlap,
    is_finite,
    is_integral,
    remove_internal_overlap,
)

# The kinds of tensors in a genesis file, and the safetensors metadata entry that carries them.
TRAINED, AVERAGED, FROZEN = "", "averaged", "frozen"
_KINDS_KEY = "jinhollow_kinds"
# An averaged tensor travels uncompressed in every update. Larger buffers are usually constant masks or position tables.
_MAX_AVERAGED_ELEMENTS = 1 << 14
# journal/bugs/bug-similar-tensors-tied.md and journal/bugs/bug-true-tie-refused.md have the measurements for these limits.
# The copies of a tied tensor get equal updates, so their outer momenta differ by under this fraction of the larger norm.
_MAX_TIE_MOMENTUM_ERROR = 0.7
# With fewer elements, chance can make the momenta of copies dissimilar, or their centered norm tiny.
_MIN_COMPARED_TIE_ELEMENTS = 64
# In a checkpoint, copies without momentum may differ by this fraction of their centered norm. Independent tensors
# differ by 1.41.
_MAX_TIE_CENTERED_ERROR = 0.5
# They may also differ by this fraction of their norm, because a nearly constant tensor's centered norm is tiny.
_MAX_TIE_RELATIVE_ERROR = 0.01
# The only tolerance for a plain file, which may be an earlier run's export.
_MAX_EXPORT_TIE_CENTERED_ERROR = 0.05


def save_model(
    model: nn.Module, path: str | os.PathLike[str], *, averaged: Collection[str] = (), include_frozen: bool = False
) -> None:
    """Write the trainable parameters and the small buffers of `model` for `jinhollow genesis create --model`.

    Args:
        averaged: The names of further buffers that change during training, such as a large codebook.
        include_frozen: Also write the other parameters and buffers, which the network then distributes unchanged.
    """
    check_unsharded(model, "save_model")
    references = find_unique_references(model)
    if unknown_names := set(averaged) - set(references):
        raise ValueError(f"averaged holds {sorted(unknown_names)}, which are not tensors of the module")
    kinds = {}
    for name, reference in references.items():
        tensor = reference.tensor
        is_dense = tensor.layout == torch.strided
        is_storable_buffer = reference.is_persistent_float_buffer and is_dense and is_finite(tensor)
        is_float_parameter = not reference.is_buffer and tensor.is_floating_point()
        if name in averaged or (is_storable_buffer and tensor.numel() <= _MAX_AVERAGED_ELEMENTS):
            kinds[name] = AVERAGED
        elif is_float_parameter and tensor.requires_grad:
            kinds[name] = TRAINED
        elif include_frozen and (is_storable_buffer or is_float_parameter):
            kinds[name] = FROZEN
        elif include_frozen and reference.attribute not in reference.owner._non_persistent_buffers_set:
            if not is_integral(tensor):
                logger.warning("tensor %r stays each lab's own, because it is not dense, real and finite", name)
            elif tensor.numel() == 1:
                if reference.attribute != "num_batches_tracked":
                    logger.warning("tensor %r stays each lab's own, because it may be a counter or a flag", name)
            elif not torch.equal(tensor.float().to(tensor.dtype), tensor):
                raise ValueError(f"include_frozen cannot store tensor {name!r}, because float32 would round its values")
            else:
                kinds[name] = FROZEN
    mutable = {name: references[name] for name, kind in kinds.items() if kind != FROZEN}
    # ModelBinding gives a tensor with internal overlap its own memory.
    _check_aliases({name: value for name, value in mutable.items() if not has_internal_overlap(value.tensor)})
    tensors = {name: references[name].tensor.detach().cpu().contiguous() for name in kinds}
    tensors |= {
        name: tensor.float() for name, tensor in tensors.items() if kinds[name] == FROZEN and is_integral(tensor)
    }
    metadata = {"format": "pt", _KINDS_KEY: json.dumps({name: kind for name, kind in kinds.items() if kind != TRAINED})}
    safetensors.torch.save_file(tensors, os.fspath(path), metadata)


def _check_aliases(references: References) -> None:
    if keys := find_aliased_keys(references):
        raise ModelMismatchError(
            f"tensor {keys[1]!r} shares memory with {keys[0]!r}, but the network advances each separately; "
            "use one parameter for both, and take its view in the forward pass"
        )


@torch.no_grad()
def load_model(model: nn.Module, path: str | os.PathLike[str]) -> None:
    """Load the parameters and buffers in a file from `jinhollow model export` into `model`."""
    check_unsharded(model, "load_model")
    with safetensors.safe_open(os.fspath(path), "pt") as file:
        kinds = json.loads((file.metadata() or {}).get(_KINDS_KEY, "{}"))
    weights = safetensors.torch.load_file(os.fspath(path))
    binding = ModelBinding(model, {name: tensor.shape for name, tensor in weights.items()}, kinds)
    references = binding.shared | binding.constants
    for key, value in binding.convert_weights(weights, references).items():
        tensor = references[key].tensor
        with allow_inplace_update(tensor):
            tensor.copy_(value)


def _compute_centered_norm(values: torch.Tensor) -> float:
    return float((values - values.mean()).norm())


def _compute_checkpoint_tie_tolerance(
    values: torch.Tensor, momentum: torch.Tensor, other_momentum: torch.Tensor
) -> float:
    """Return the distance up to which two tensors of a checkpoint count as copies. Their drift has no bound."""
    momentum_norm = max(momentum.norm(), other_momentum.norm())
    has_similar_momenta = momentum.dist(other_momentum) < _MAX_TIE_MOMENTUM_ERROR * momentum_norm
    if has_similar_momenta or values.numel() < _MIN_COMPARED_TIE_ELEMENTS:
        return math.inf
    max_error = _MAX_EXPORT_TIE_CENTERED_ERROR if momentum_norm else _MAX_TIE_CENTERED_ERROR
    return max(max_error * _compute_centered_norm(values), _MAX_TIE_RELATIVE_ERROR * float(values.norm()))


class ModelBinding:
    """The tensors of a module that the network's model lists.

    A network tensor has a name, and a module tensor a key: its name in find_unique_references. Only check_module reads
    the module, so any thread may call the other methods.
    """

    def __init__(
        self,
        model: nn.Module,
        shapes: Shapes,
        kinds: Mapping[str, str] | None = None,
        required_parameters: Iterable[torch.Tensor] | None = None,
    ) -> None:
        """The network must have `required_parameters`, by default all trainable ones. Any other stays local."""
        self._model = model
        frozen_names = [name for name, kind in (kinds or {}).items() if kind == FROZEN]
        self._sources = match_names(model, shapes, required_parameters, frozen_names)
        self._unsaved_keys = find_unsaved_keys(model)
        references = find_unique_references(model)
        self.shared: References = {}
        """The tensors that every round publishes and loads."""
        self.constants: References = {}
        """The buffers that the network takes for parameters. They are loaded once and published as zero, because the
        outer optimizer extrapolates, which can make a running variance negative. So are integer and boolean tensors."""
        self.frozen_keys: set[str] = set()
        self._averaged_keys: set[str] = set()
        names: defaultdict[str, list[str]] = defaultdict(list)
        for name, source in self._sources.items():
            kind = (kinds or {}).get(name, TRAINED)
            for part in source.parts:
                is_constant = references[part.key].is_buffer and kind == TRAINED
                is_constant |= is_integral(references[part.key].tensor)
                (self.constants if is_constant else self.shared)[part.key] = references[part.key]
                if kind == FROZEN and not is_constant:
                    self.frozen_keys.add(part.key)
                if kind == AVERAGED:
                    self._averaged_keys.add(part.key)
                if part.indexes is None:
                    names[part.key].append(name)
        self.tied_names = [tied for tied in names.values() if len(tied) > 1]
        """The groups of network tensors that are one tensor in the module."""
        # The network advances each copy independently. All labs and `model export --template` take the last name's.
        self._unused_names: set[str] = set()
        for tied in self.tied_names:
            self._unused_names.update(sorted(tied, key=lambda name: (self._sources[name].is_preferred, name))[:-1])
        tensors = {key: reference.tensor for key, reference in (self.shared | self.constants).items()}
        for tensor in tensors.values():
            remove_internal_overlap(tensor)
        self._shapes = {key: tensor.shape for key, tensor in tensors.items()}
        self._dtypes = {key: tensor.dtype for key, tensor in tensors.items()}
        self._is_cuda = any(tensor.is_cuda for tensor in tensors.values())
        omitted_keys = references.keys() - tensors.keys() - self._unsaved_keys
        if local_keys := sorted(key for key in omitted_keys if references[key].tensor.requires_grad):
            logger.warning(
                "the network's model lacks %d trainable tensors of the module, such as %r; they keep their local values",
                len(local_keys),
                local_keys[0],
            )

    def check_module(self, trained_parameters: Iterable[torch.Tensor]) -> None:
        """Raise ModelMismatchError unless the module still has the shared tensors, and only they are trained."""
        references = find_unique_references(self._model)
        for key, reference in self.shared.items():
            if references.get(key) != reference or reference.tensor.shape != self._shapes[key]:
                raise ModelMismatchError(f"tensor {key!r} was removed, replaced, tied or resized after Lab was created")
        _check_aliases({key: reference for key, reference in self.shared.items() if key not in self.frozen_keys})
        keys = {id(reference.tensor): key for key, reference in references.items()}
        for parameter in trained_parameters:
            if id(parameter) not in keys:
                raise ModelMismatchError(
                    f"the optimizer trains a tensor of shape {list(parameter.shape)} that is not in the module; create "
                    "the optimizer after replacing parameters, and give local ones an optimizer that Lab does not get"
                )
            if (key := keys[id(parameter)]) in self._unsaved_keys and parameter.grad is None:
                continue
            if key not in self.shared or key in self.frozen_keys:
                state = "freezes" if key in self.shared else "does not have"
                raise ModelMismatchError(f"the optimizer trains tensor {key!r}, which the network {state}")

    def check_ties(self, initial_weights: Tensors, fetch_momenta: Callable[[], Tensors] = dict) -> None:
        """Raise ModelMismatchError if the module ties tensors that differ in the network's initial model.

        It tolerates compression error, which the copies have if the initial model is from an earlier run.
        `fetch_momenta` returns no tensor unless that model is a checkpoint. It is called only if the result needs it.
        """
        fetch_momenta = functools.cache(fetch_momenta)
        for first, *others in self.tied_names:
            for name in others:
                values = initial_weights[first]
                if torch.equal(values, initial_weights[name]):
                    continue
                message = f"the module ties {first!r} and {name!r}, which differ in the network"
                tolerance = _MAX_EXPORT_TIE_CENTERED_ERROR * _compute_centered_norm(values)
                distance = values.dist(initial_weights[name])
                if distance > tolerance and (momenta := fetch_momenta()):
                    tolerance = _compute_checkpoint_tie_tolerance(values, momenta[first], momenta[name])
                if distance > tolerance:
                    raise ModelMismatchError(
                        f"{message}; if they are copies in an earlier run's export, found the run from a checkpoint, "
                        "or from the file that save_model writes after load_model"
                    )
                logger.warning("%s; the difference is expected only in a model from an earlier run", message)

    def convert_weights(self, weights: Tensors, keys: Collection[str]) -> Tensors:
        """Return the module tensors `keys` in their dtypes, so that an update against them has no rounding error."""
        converted = {}
        for name in self._sources.keys() - self._unused_names:
            for part in (part for part in self._sources[name].parts if part.key in keys):
                dtype = self._dtypes[part.key]
                if not dtype.is_floating_point and (weights[name].to(dtype).float() != weights[name]).any():
                    raise ModelMismatchError(
                        f"tensor {part.key!r} has dtype {dtype}, which cannot hold the network's values"
                    )
                if part.indexes is None:
                    converted[part.key] = weights[name].to(dtype)
                    continue
                if part.key not in converted:
                    converted[part.key] = weights[name].new_empty(self._shapes[part.key], dtype=dtype)
                write_elements(converted[part.key], part.indexes, read_elements(weights[name], part.selection))
        return converted

    def allocate_base(self) -> Tensors:
        """Return host memory for read_base: float32 for an averaged tensor, and the module's dtype for any other."""
        dtypes = self._dtypes | dict.fromkeys(self._averaged_keys, torch.float32)
        return {key: torch.empty(self._shapes[key], dtype=dtypes[key], device="cpu") for key in self.shared}

    def allocate_snapshot(self) -> Tensors:
        """Return host memory for a copy of the shared tensors."""
        return {
            key: torch.zeros(self._shapes[key], dtype=self._dtypes[key], device="cpu", pin_memory=self._is_cuda)
            for key in self.shared
        }

    def read_base(self, stream: io.BufferedIOBase, shapes: Shapes, base: Tensors) -> Tensors:
        """Set `base` to the tensors of a float32 file, and return it. `shapes` is the result of read_shapes."""
        received = allocate_slice()
        for name, shape in shapes.items():
            if key := self._find_equal_key(name):
                for target in base[key].view(-1).split(SLICE_ELEMENTS):
                    values = fill_values(stream, received[: len(target)])
                    if name not in self._unused_names:
                        target.copy_(values)
                continue
            weights = read_values(stream, shape)
            for part in self._sources[name].parts:
                if part.key in self.shared and part.indexes is not None:
                    write_elements(base[part.key], part.indexes, read_elements(weights, part.selection))
        return base

    def encode_update(self, base: Tensors, snapshot: Tensors, step_count: int) -> EncodedUpdate:
        """Return `base` minus `snapshot`, which must not change while the result is in use."""
        minuend, subtrahend = allocate_slice(), allocate_slice()

        def subtract_values(key: str, before: torch.Tensor, after: torch.Tensor) -> torch.Tensor:
            """Subtract in place. `before` and `after` are float32."""
            if key not in self._averaged_keys:
                return before.sub_(after)
            # A changed element gets the lab's value, and any other keeps the unrounded certified one.
            is_unchanged = before.to(self._dtypes[key]).float() == after
            return before.sub_(after).masked_fill_(is_unchanged, 0)

        def iterate_values(name: str) -> Iterator[torch.Tensor]:
            if key := self._find_equal_key(name):
                slices = (tensors[key].reshape(-1).split(SLICE_ELEMENTS) for tensors in (base, snapshot))
                for before, after in zip(*slices, strict=True):
                    length = len(before)
                    yield subtract_values(key, minuend[:length].copy_(before), subtrahend[:length].copy_(after))
                return
            update = torch.zeros(self._sources[name].shape, dtype=torch.float32, device="cpu")
            for part in self._sources[name].parts:
                if part.key in self.shared and part.indexes is not None:
                    before, after = (read_elements(tensors[part.key], part.indexes) for tensors in (base, snapshot))
                    values = subtract_values(part.key, before.to(torch.float32, copy=True), after.float())
                    write_elements(update, part.selection, values)
            yield from update.view(-1).split(SLICE_ELEMENTS)

        return EncodedUpdate({name: source.shape for name, source in self._sources.items()}, step_count, iterate_values)

    def _find_equal_key(self, name: str) -> str | None:
        """Return the key of the shared tensor that is the network's tensor `name` as a whole."""
        parts = self._sources[name].parts
        return next((part.key for part in parts if part.indexes is None and part.key in self.shared), None)
