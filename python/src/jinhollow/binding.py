"""Converts between the tensors of a network's model and host copies of a module's tensors."""

import io
from collections.abc import Collection, Iterator

import torch

from jinhollow.declarations import Declaration, Kind
from jinhollow.encoding import SLICE_ELEMENTS, EncodedUpdate, allocate_slice, fill_values, read_values
from jinhollow.errors import ModelMismatchError
from jinhollow.indexes import read_elements, write_elements
from jinhollow.names import Shapes
from jinhollow.tensors import Tensors


class ModelBinding:
    """A result of merge_declarations. It refers to no module, so any thread may call its methods.

    Each method handles the keys of the host tensors that it gets, which may be a part of the model.
    """

    def __init__(self, declaration: Declaration) -> None:
        self.sources, self.specs = declaration.sources, declaration.specs
        self.shared_keys = [key for key, spec in self.specs.items() if spec.kind != Kind.FROZEN]
        self.frozen_keys = [key for key, spec in self.specs.items() if spec.kind == Kind.FROZEN]

    def allocate_tensors(self, keys: Collection[str]) -> Tensors:
        """Return host memory in the module's dtypes. It is not pinned, which rounds each size up to a power of two."""
        return {key: torch.empty(self.specs[key].shape, dtype=self.specs[key].dtype, device="cpu") for key in keys}

    def allocate_snapshot(self) -> Tensors:
        return self.allocate_tensors(self.shared_keys)

    def allocate_base(self) -> Tensors:
        """Return host memory for read_base, in which an averaged tensor is float32.

        The other tensors are rounded as in the module, so that an update against them has no rounding error.
        """
        tensors = self.allocate_snapshot().items()
        return {key: tensor.float() if self.specs[key].kind == Kind.AVERAGED else tensor for key, tensor in tensors}

    def read_base(self, stream: io.BufferedIOBase, shapes: Shapes, base: Tensors) -> Tensors:
        """Set `base` to the tensors of a float32 file, and return it. `shapes` is the result of read_shapes."""
        received = allocate_slice()
        for name, shape in shapes.items():
            if (key := self._find_equal_key(name, base)) and self.sources[name].is_loaded:
                for target in base[key].view(-1).split(SLICE_ELEMENTS):
                    _convert_values(key, fill_values(stream, received[: len(target)]), target)
            else:
                self.assign_tensor(name, read_values(stream, shape), base)
        return base

    def assign_tensor(self, name: str, values: torch.Tensor, tensors: Tensors) -> None:
        """Write the `values` of network tensor `name` to those of the contiguous `tensors` that hold a part of it."""
        for part in self.sources[name].parts if self.sources[name].is_loaded else []:
            if part.key in tensors and part.indexes is None:
                _convert_values(part.key, values, tensors[part.key])
            elif part.key in tensors and part.indexes is not None:
                write_elements(tensors[part.key], part.indexes, read_elements(values, part.selection))

    def encode_update(self, base: Tensors, snapshot: Tensors, step_count: int, scores: str = "") -> EncodedUpdate:
        """Return `base` minus `snapshot`, which must not change while the result is in use. Other tensors are zero."""
        minuend, subtrahend = allocate_slice(), allocate_slice()

        def subtract_values(key: str, before: torch.Tensor, after: torch.Tensor) -> torch.Tensor:
            """Subtract in place. `before` and `after` are float32."""
            if self.specs[key].kind != Kind.AVERAGED:
                return before.sub_(after)
            # A changed element gets the lab's value, and any other keeps the unrounded certified one.
            is_unchanged = before.to(self.specs[key].dtype).float() == after
            return before.sub_(after).masked_fill_(is_unchanged, 0)

        def iterate_values(name: str) -> Iterator[torch.Tensor]:
            if key := self._find_equal_key(name, snapshot):
                slices = (tensors[key].reshape(-1).split(SLICE_ELEMENTS) for tensors in (base, snapshot))
                for before, after in zip(*slices, strict=True):
                    length = len(before)
                    yield subtract_values(key, minuend[:length].copy_(before), subtrahend[:length].copy_(after))
                return
            update = torch.zeros(self.sources[name].shape, dtype=torch.float32, device="cpu")
            for part in self.sources[name].parts:
                if part.key in snapshot and part.indexes is not None:
                    before, after = (read_elements(tensors[part.key], part.indexes) for tensors in (base, snapshot))
                    values = subtract_values(part.key, before.to(torch.float32, copy=True), after.float())
                    write_elements(update, part.selection, values)
            yield from update.view(-1).split(SLICE_ELEMENTS)

        shapes = {name: source.shape for name, source in self.sources.items()}
        return EncodedUpdate(shapes, step_count, iterate_values, scores)

    def _find_equal_key(self, name: str, tensors: Tensors) -> str | None:
        """Return the key in `tensors` that is the network's tensor `name` as a whole."""
        parts = self.sources[name].parts
        return next((part.key for part in parts if part.indexes is None and part.key in tensors), None)


def _convert_values(key: str, values: torch.Tensor, target: torch.Tensor) -> None:
    target.copy_(values)
    if not target.is_floating_point() and not torch.equal(target.to(values.dtype), values):
        raise ModelMismatchError(f"tensor {key!r} has dtype {target.dtype}, which cannot hold the network's values")
