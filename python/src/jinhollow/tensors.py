"""Finds and inspects the tensors of a module, which may be wrapped or sharded."""

import mmap
import os
import threading
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, nullcontext
from typing import Any, NamedTuple, cast

import torch
from torch import nn
from torch.nn.parallel import DataParallel, DistributedDataParallel

from jinhollow.indexes import compute_strides

Tensors = dict[str, torch.Tensor]
HOST = torch.device("cpu")
_scratch = threading.local()
if os.name == "posix":  # A fork shares the pages of allocate_bytes, so ranks would overwrite each other's values.
    os.register_at_fork(after_in_child=lambda: vars(_scratch).clear())

# The attributes under which torch.compile and checkpoint_wrapper keep the original module.
_WRAPPED_ATTRIBUTES = ("_orig_mod", "_checkpoint_wrapped_module")
_WRAPPER_CLASSES = (DataParallel, DistributedDataParallel)
_NO_CONTEXT = nullcontext()
# are_finite joins this many tensors of at most this size.
_JOINED_COUNT, _MAX_JOINED_ELEMENTS = 256, 4096


class TensorReference(NamedTuple):
    """A parameter or a buffer by its owner, which may replace the tensor object."""

    owner: nn.Module
    attribute: str

    @property
    def tensor(self) -> torch.Tensor:
        parameter = self.owner._parameters.get(self.attribute)  # Module.__getattr__ takes ten times as long.
        return cast(torch.Tensor, getattr(self.owner, self.attribute)) if parameter is None else parameter

    @property
    def is_buffer(self) -> bool:
        return self.attribute in self.owner._buffers

    @property
    def is_persistent(self) -> bool:
        return self.attribute not in self.owner._non_persistent_buffers_set


References = dict[str, TensorReference]


def list_references(module: nn.Module, prefix: str = "") -> Iterator[tuple[str, TensorReference]]:
    """Yield every parameter and buffer under each name that it would have without wrappers."""
    for attribute, tensor in (*module._parameters.items(), *module._buffers.items()):
        if tensor is not None and get_shape(tensor).numel() > 0:
            yield prefix + attribute, TensorReference(module, attribute)
    is_wrapper = isinstance(module, _WRAPPER_CLASSES)
    for name, child in module._modules.items():
        if child is not None:
            yield from list_references(
                child, prefix if is_wrapper or name in _WRAPPED_ATTRIBUTES else f"{prefix}{name}."
            )


def find_unique_references(module: nn.Module) -> References:
    """Return every parameter and buffer, and a tied one only under its first name."""
    unique: dict[int, tuple[str, TensorReference]] = {}
    for name, reference in list_references(module):
        unique.setdefault(id(reference.tensor), (name, reference))
    return dict(unique.values())


def describe_layout(model: nn.Module) -> list[object]:
    """Return a value that changes if a tensor is added, removed, renamed, replaced, resized or moved in memory.

    It is flat, because as many new containers as tensors would start full garbage collections.
    """
    layout, modules = list[object](), [model]
    for module in modules:
        modules += [child for child in module._modules.values() if child is not None]
        layout += (
            id(module),
            *module._modules,
            *module._parameters,
            *module._buffers,
            *module._non_persistent_buffers_set,
        )
        for tensor in (*module._parameters.values(), *module._buffers.values()):
            if tensor is not None and is_plain(shard := get_local_shard(tensor)):
                layout += id(tensor), shard.data_ptr(), *shard.shape, *shard.stride()
            elif tensor is not None:
                layout += id(tensor), *get_shape(tensor)
    return layout


def is_sharded(tensor: torch.Tensor) -> bool:
    """Report whether `tensor` is a DTensor, without the second that importing that class takes."""
    return hasattr(tensor, "device_mesh")


def get_shape(tensor: torch.Tensor) -> torch.Size:
    """Return the shape of the whole tensor. DeepSpeed's ZeRO stage 3 keeps a parameter empty outside its module."""
    return torch.Size(tensor.ds_shape) if hasattr(tensor, "ds_shape") else tensor.shape


def get_local_shard(tensor: torch.Tensor) -> torch.Tensor:
    """Return the part of `tensor` that this rank holds."""
    return getattr(tensor, "ds_tensor", getattr(tensor, "_local_tensor", tensor))


class Box(NamedTuple):
    """A shard: `size` elements from `offsets` on, if the whole tensor is viewed with `shape`."""

    offsets: tuple[int, ...]
    size: tuple[int, ...]
    shape: tuple[int, ...]

    def convert_indexes(self, indexes: torch.Tensor) -> torch.Tensor:
        """Return the flattened shard's index of each index of the flattened tensor, or -1. -1 stays -1."""
        result, is_held = torch.zeros_like(indexes), indexes >= 0
        for offset, size, stride in zip(self.offsets, self.size, compute_strides(self.shape), strict=True):
            coordinates, indexes = indexes // stride - offset, indexes % stride
            result, is_held = result * size + coordinates, is_held & (coordinates >= 0) & (coordinates < size)
        return result.masked_fill_(~is_held, -1)


def get_shard_view(tensor: Any) -> torch.Tensor:
    """Return a writable view of this rank's part of `tensor`, with at least one dimension."""
    values = get_local_shard(tensor).detach()
    if hasattr(tensor, "ds_tensor"):  # The flattened tensor is padded to equal partitions.
        return values[: max(tensor.ds_numel - _get_partition_start(tensor), 0)]
    return values if values.dim() else values[None]


def _get_partition_start(tensor: Any) -> int:
    return torch.distributed.get_rank(tensor.ds_process_group) * len(tensor.ds_tensor)


def locate_shard(tensor: Any) -> tuple[torch.Tensor, Box]:
    """Return get_shard_view(tensor) and its position."""
    if hasattr(tensor, "ds_tensor"):
        offsets, shape = [_get_partition_start(tensor)], [tensor.ds_numel]
    elif tensor.dim() == 0:
        offsets, shape = [0], [1]
    else:
        offsets = tensor.__create_chunk_list__()[0].offsets if is_sharded(tensor) else [0] * tensor.dim()
        shape = tensor.shape
    values = get_shard_view(tensor)
    return values, Box(tuple(offsets), tuple(values.shape), tuple(shape))


def select_partition(tensor: torch.Tensor, box: Box) -> torch.Tensor:
    """Return the view of a whole, contiguous `tensor` for a `box` of its flattened elements."""
    return tensor.view(-1).narrow(0, box.offsets[0], box.size[0])


def supports_arithmetic(tensor: torch.Tensor) -> bool:
    """Report whether `tensor` is dense and floating-point. PyTorch can only convert and copy float8."""
    return tensor.is_floating_point() and tensor.itemsize > 1 and tensor.layout == torch.strided


def is_finite(tensor: torch.Tensor) -> bool:
    """Report whether this rank's part of `tensor` has neither NaN nor infinity. A quantized tensor is not read."""
    shard = get_local_shard(tensor).detach()
    if shard.is_sparse:
        shard = shard._values()
    if not (is_plain(shard) and supports_arithmetic(shard)):
        return True
    # The sum is three times as fast, but may overflow.
    return bool(shard.sum().isfinite() or torch.stack(shard.aminmax()).isfinite().all())


@torch.no_grad()
def are_finite(tensors: Iterable[torch.Tensor]) -> bool:
    """Return all(map(is_finite, tensors)), with few calls of PyTorch for the small ones."""
    groups: dict[tuple[torch.device, torch.dtype], list[torch.Tensor]] = {}
    for shard in map(get_local_shard, tensors):
        if is_plain(shard) and supports_arithmetic(shard) and shard.numel() <= _MAX_JOINED_ELEMENTS:
            groups.setdefault((shard.device, shard.dtype), []).append(shard)
        elif not is_finite(shard):
            return False
    batches = (
        one[start : start + _JOINED_COUNT] for one in groups.values() for start in range(0, len(one), _JOINED_COUNT)
    )
    return all(is_finite(torch._C._nn.flatten_dense_tensors(batch)) for batch in batches)


def is_plain(tensor: torch.Tensor) -> bool:
    """Report whether `tensor` stores values directly, unlike an empty, sparse, quantized or offloaded one."""
    is_strided = type(tensor) in (torch.Tensor, nn.Parameter) and tensor.layout == torch.strided
    return is_strided and tensor.numel() > 0 and not tensor.is_meta and not tensor.is_quantized


def is_integral(tensor: torch.Tensor) -> bool:
    """Report whether `tensor` is a dense integer or boolean tensor, and not a quantized one."""
    is_dense = is_sharded(tensor) or is_plain(tensor)
    return is_dense and not (tensor.is_floating_point() or tensor.is_complex())


def count_spanned_elements(tensor: torch.Tensor) -> int:
    """Return the length of the storage range from the first to the last element of `tensor`."""
    if tensor.is_contiguous():
        return tensor.numel()
    last_index = sum((size - 1) * stride for size, stride in zip(tensor.shape, tensor.stride(), strict=True))
    return last_index + 1


def has_internal_overlap(tensor: torch.Tensor) -> bool:
    """Report whether elements of `tensor` share memory, as after expand, meshgrid or unfold."""
    if not is_plain(tensor) or tensor.is_contiguous():
        return False
    is_expanded = any(size > 1 and stride == 0 for size, stride in zip(tensor.shape, tensor.stride(), strict=True))
    return is_expanded or count_spanned_elements(tensor) < tensor.numel()


def allow_inplace_update(tensor: torch.Tensor) -> AbstractContextManager[None]:
    """Return a context in which `tensor` is writable even if it was created in inference mode."""
    return torch.inference_mode() if tensor.is_inference() else _NO_CONTEXT


def remove_internal_overlap(tensor: torch.Tensor) -> None:
    """Give each element of `tensor` its own memory, so that it is writable."""
    if has_internal_overlap(tensor):
        with torch.inference_mode(tensor.is_inference()):  # The caller's mode must not change the kind of tensor.
            tensor.data = tensor.data.contiguous()


def find_aliased_keys(references: References) -> tuple[str, str] | None:
    """Return the keys of two tensors that have an element in common on this rank, if there are any."""
    spans = []
    for key, reference in references.items():
        shard = get_local_shard(reference.tensor)
        if is_plain(shard):
            end = shard.data_ptr() + count_spanned_elements(shard) * shard.itemsize
            spans.append((str(shard.device), shard.data_ptr(), key, end, shard))
    spans.sort()
    for index, (device, start, key, end, shard) in enumerate(spans):
        for other_index in range(index + 1, len(spans)):
            other_device, other_start, other_key, other_end, other_shard = spans[other_index]
            if other_device != device or other_start >= end:
                break
            # Interleaved views, such as the columns of a fused matrix, have overlapping spans.
            mask = torch.zeros(max(end, other_end) - start, dtype=torch.bool, device="cpu")
            _select_bytes(mask, shard, 0).fill_(True)
            if _select_bytes(mask, other_shard, other_start - start).any():
                return key, other_key
    return None


def _select_bytes(mask: torch.Tensor, tensor: torch.Tensor, offset: int) -> torch.Tensor:
    """Return the view of `mask`, which has one element per byte, for a `tensor` that starts at `offset`."""
    strides = [stride * tensor.itemsize for stride in tensor.stride()]
    return mask.as_strided([*tensor.shape, tensor.itemsize], [*strides, 1], offset)


def allocate_bytes(byte_count: int) -> torch.Tensor:
    """Return whole pages of host memory, which return to the system with the tensor, and which a fork does not copy."""
    with torch.inference_mode(False):
        return torch.frombuffer(mmap.mmap(-1, max(byte_count, 1)), dtype=torch.uint8)


def get_scratch(name: str, length: int, dtype: torch.dtype, device: torch.device = HOST) -> torch.Tensor:
    """Return a vector that is valid until this thread asks for `name` again. Temporaries would fragment the heap."""
    if device != HOST:
        return torch.empty(length, dtype=dtype, device=device)
    if (memory := vars(_scratch).get(name)) is None or memory.numel() < length * dtype.itemsize:
        setattr(_scratch, name, allocate_bytes(length * dtype.itemsize))
    return cast(torch.Tensor, getattr(_scratch, name)[: length * dtype.itemsize].view(dtype))


class HostCopy:
    """A copy of a small tensor in host memory. Its creation does not wait for the GPU."""

    def __init__(self, tensor: torch.Tensor) -> None:
        self._copy = tensor.to("cpu", non_blocking=tensor.is_cuda, copy=True)
        self._event = torch.cuda.current_stream(tensor.device).record_event() if tensor.is_cuda else None

    @property
    def is_ready(self) -> bool:
        return self._event is None or self._event.query()

    def read_values(self) -> Any:
        """Wait for the copy, but not for later kernels, and return it as by Tensor.tolist."""
        if self._event:
            self._event.synchronize()
        return self._copy.tolist()
