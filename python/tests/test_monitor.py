"""The checksums find every change of a tensor on a CPU, and the path of a GPU finds every change of a magnitude."""

import pytest
import torch
from torch import nn
from torch.testing._internal.two_tensor import TwoTensor

from jinhollow.monitor import Checksums, _sum_magnitudes

pytestmark = pytest.mark.quick
INTEGER_DTYPES = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64}


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float64, torch.int8])
@pytest.mark.parametrize("length", [2, 2041, 2042, 20_001])
def test_any_bit_and_any_swap_changes_checksum(dtype: torch.dtype, length: int) -> None:
    generator = torch.Generator().manual_seed(length)
    tensors = {"other": torch.ones(3), "weight": (50 * torch.randn(length + 1, generator=generator)).to(dtype)[1:]}
    weight, checksums = tensors["weight"], Checksums(tensors)
    bits = weight.view(INTEGER_DTYPES[dtype.itemsize])
    for first, second, bit_index in torch.randint(length, (50, 3), generator=generator).tolist():
        mask = torch.tensor(1, dtype=bits.dtype) << bit_index % (8 * dtype.itemsize)
        for expected in ("weight", None):
            bits[first] ^= mask
            assert checksums.compare_tensors(tensors) == expected
        for expected in ("weight" if weight[first] != weight[second] else None, None):
            weight[[first, second]] = weight[[second, first]]
            assert checksums.compare_tensors(tensors) == expected


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_sum_of_magnitudes_resolves_last_bit(dtype: torch.dtype) -> None:
    weight = torch.randn(1 << 22, generator=torch.Generator().manual_seed(0)).to(dtype)
    before = _sum_magnitudes([weight]).read_values()
    weight.view(INTEGER_DTYPES[dtype.itemsize])[0] ^= 1
    assert _sum_magnitudes([weight]).read_values() != before


class DerivedParameter(nn.Parameter):
    pass


@pytest.mark.parametrize("tensor", [DerivedParameter(torch.ones(4)), TwoTensor(torch.ones(4), torch.ones(4))], ids=type)
def test_subclass_is_checked(tensor: torch.Tensor) -> None:
    checksums = Checksums({"weight": tensor})
    tensor.detach().mul_(torch.inf)
    assert (
        checksums.compare_tensors({"weight": tensor}) == Checksums({"weight": tensor}).find_nonfinite_key() == "weight"
    )
