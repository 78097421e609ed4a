import dataclasses
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
from localnet import REPOSITORY
from support import StartNetwork
from torch import nn

import jinhollow

PROGRAM = """
import torch, jinhollow, jinhollow_verify
model = torch.nn.Linear(64, 64)
with jinhollow.Lab(model, torch.optim.SGD(model.parameters())) as lab:
    print(lab.round, model.bias.sum().item(), jinhollow.__file__, jinhollow_verify.__file__)
"""


def build_wheel(directory: Path) -> str:
    """Build the wheel from the source distribution, as a package index's users get it."""
    command = [sys.executable, "-m", "build", "--no-isolation", "--outdir", directory, REPOSITORY / "python"]
    subprocess.run(command, check=True)
    return str(next(directory.glob("*.whl")))


def create_git_repository(directory: Path) -> str:
    """Commit a copy, so that the test covers the working tree."""
    shutil.copytree(REPOSITORY / "python", directory / "python", ignore=shutil.ignore_patterns(".*", "__pycache__"))
    for arguments in (["init"], ["add", "."], ["commit", "--no-gpg-sign", "--message=test"]):
        subprocess.run(["git", "-c", "user.name=test", "-c", "user.email=", *arguments], cwd=directory, check=True)
    return f"git+{directory.as_uri()}#subdirectory=python"


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_package_loads_certified_weights(start_network: StartNetwork, tmp_path: Path, source: str) -> None:
    requirement = (build_wheel if source == "wheel" else create_git_repository)(tmp_path / "source")
    site_directory = tmp_path / "site"
    pip_flags = ["--no-index", "--no-deps", "--no-build-isolation", "--target", site_directory]
    subprocess.run([sys.executable, "-m", "pip", "install", *pip_flags, requirement], check=True)
    model = nn.Linear(64, 64)
    nn.init.ones_(model.bias)
    environment = start_network(model)[0].get_environment() | {"PYTHONPATH": str(site_directory)}

    output = subprocess.check_output([sys.executable, "-c", PROGRAM], cwd=tmp_path, env=environment, text=True)
    packages = [site_directory / name for name in ("jinhollow", "jinhollow_verify")]
    assert output.split() == ["1", "64.0", *(str(package / "__init__.py") for package in packages)]
    assert all((package / "py.typed").exists() for package in packages)


def test_no_dataclass_has_default_that_python_3_11_refuses() -> None:
    """A slice is hashable only from Python 3.12 on, and dataclasses refuse an unhashable default."""
    classes = [
        value
        for name, module in list(sys.modules.items())
        if name.startswith("jinhollow")
        for value in vars(module).values()
        if isinstance(value, type) and dataclasses.is_dataclass(value)
    ]
    assert jinhollow.RoundResult in classes
    assert not [field for value in classes for field in dataclasses.fields(value) if isinstance(field.default, slice)]


def test_dependencies_include_torch_extra_of_safetensors() -> None:
    """safetensors.torch 0.7.0 imports `packaging`, which only that extra requires."""
    dependencies = tomllib.loads((REPOSITORY / "python" / "pyproject.toml").read_text())["project"]["dependencies"]
    assert any(requirement.startswith("safetensors[torch]") for requirement in dependencies)
