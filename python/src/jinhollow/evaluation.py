"""Runs a caller's evaluation so that training can continue from restored weights."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import torch
from torch import nn

from jinhollow.errors import UnsupportedError
from jinhollow.monitor import Checksums
from jinhollow.tensors import Tensors


@contextmanager
def enter_evaluation_mode(model: nn.Module, restored: Tensors, others: Tensors) -> Iterator[None]:
    """Turn off training mode and gradients. After the block, the caller overwrites the tensors `restored`."""
    flags = {
        (module, name): value
        for module in model.modules()
        for name, value in (vars(module) | {"training": module.training}).items()  # A compiled module has a property.
        if isinstance(value, bool)
    }
    restored_checksums, other_checksums = Checksums(restored), Checksums(others)
    try:
        with torch.no_grad():
            model.eval()
            yield
    finally:
        model.train(flags[model, "training"])  # A module may drop a cache or unmerge weights there.
        # A module that converts its weights in an evaluation, as RWKV does, records that in a flag.
        changed = {key: value for key, value in flags.items() if getattr(*key, value) is not value}
        is_converted = any(name != "training" for _, name in changed) and restored_checksums.compare_tensors(restored)
        for (module, name), value in changed.items():
            if is_converted or name == "training":
                setattr(module, name, value)
    if is_converted and (key := other_checksums.compare_tensors(others)):
        raise UnsupportedError(f"evaluate has changed both shared tensors and {key!r}; evaluate a copy of the model")


def find_rescaling_modules(model: nn.Module) -> list[Any]:
    """Return the modules that, like RWKV's, keep their weights divided from an evaluation until a training pass."""
    return [module for module in model.modules() if hasattr(type(module), "_rescale_layers")]


def undo_rescaling(modules: Sequence[Any]) -> None:
    """Return the weights of a result of find_rescaling_modules to their training scale, and keep the mode."""
    for module in modules:
        if getattr(module, "layers_are_rescaled", False):
            was_training, module.training = module.training, True
            module._rescale_layers()
            module.training = was_training
