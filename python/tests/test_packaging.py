import dataclasses
import os
import re
import shutil
import subprocess
import sys
import sysconfig
import tomllib
import venv
from pathlib import Path

import pytest
from gpt import GPT, Recipe
from localnet import REPOSITORY
from support import TIMEOUT_SECONDS

import jinhollow

ELF_MACHINES = {"amd64": 62, "arm64": 183}


def install_package(directory: Path, requirement: str | Path, search_path: str = os.environ["PATH"]) -> Path:
    """Return the directory of the commands of a new environment, which shares this one's other packages."""
    venv.create(directory)
    next(directory.glob("lib/*/site-packages")).joinpath("shared.pth").write_text(sysconfig.get_path("purelib"))
    pip_command = [directory / "bin" / "python", "-I", "-m", "pip", "install", "--no-cache-dir", "--no-index"]
    pip_flags = ["--no-deps", "--no-build-isolation"]
    subprocess.run([*pip_command, *pip_flags, requirement], env={**os.environ, "PATH": search_path}, check=True)
    return directory / "bin"


def build_release(directory: Path) -> str:
    subprocess.run([REPOSITORY / "scripts" / "build-release.sh", directory], check=True)
    subprocess.run(["sha256sum", "--check", "SHA256SUMS"], cwd=directory, check=True)
    for architecture, machine in ELF_MACHINES.items():
        assert (directory / f"jinhollow-{jinhollow.__version__}-linux-{architecture}").read_bytes()[18] == machine
    return str(next(directory.glob(f"*{os.uname().machine}.whl")))


def create_git_repository(directory: Path) -> str:
    """Commit a copy, so that the test covers the working tree."""
    shutil.copytree(REPOSITORY, directory, ignore=shutil.ignore_patterns(".*", "__pycache__", "testdata", "dist"))
    for arguments in (["init"], ["add", "."], ["commit", "--quiet", "--no-gpg-sign", "--message=test"]):
        subprocess.run(["git", "-c", "user.name=test", "-c", "user.email=", *arguments], cwd=directory, check=True)
    return f"git+{directory.as_uri()}"


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_command_and_client_train_a_model(tmp_path: Path, source: str) -> None:
    requirement = (build_release if source == "wheel" else create_git_repository)(tmp_path / "source")
    commands = install_package(tmp_path / "environment", requirement)
    shutil.rmtree(tmp_path / "source")
    examples = shutil.copytree(REPOSITORY / "python" / "examples", tmp_path / "examples")

    def run_command(*arguments: str | Path) -> str:
        environment = {"PATH": str(commands), "JINHOLLOW_BINARY": str(commands / "jinhollow"), "OMP_NUM_THREADS": "1"}
        return subprocess.check_output(arguments, cwd=tmp_path, env=environment, text=True, timeout=TIMEOUT_SECONDS)

    program = "import jinhollow, jinhollow_verify; print(jinhollow.__version__, *jinhollow.__path__)"
    version, package_directory = run_command("python", "-c", program).split()
    assert run_command("jinhollow", "--version") == f"jinhollow {version}\n" and version == jinhollow.__version__
    assert Path(package_directory).is_relative_to(tmp_path) and Path(package_directory, "py.typed").exists()
    output = run_command("python", examples / "run_gpt.py", "--labs=4", "--rounds=2")
    losses = [float(loss) for loss in re.findall(r"held-out loss ([0-9.]+)", output)]
    assert losses[-1] < 0.8 * losses[0] and "round 2: 4 of 4 accepted" in output
    jinhollow.load_model(GPT(Recipe()), tmp_path / "gpt.safetensors")


def test_client_installs_from_its_directory_without_go(tmp_path: Path) -> None:
    commands = install_package(tmp_path, REPOSITORY / "python", search_path="")
    assert next(tmp_path.glob("lib/*/site-packages/jinhollow/lab.py"))
    result = subprocess.run([commands / "jinhollow"], capture_output=True, text=True, check=False)
    assert result.returncode == 1 and "go was not on PATH" in result.stderr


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
    dependencies = tomllib.loads((REPOSITORY / "pyproject.toml").read_text())["project"]["dependencies"]
    assert any(requirement.startswith("safetensors[torch]") for requirement in dependencies)
