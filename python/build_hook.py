"""Compiles the command `jinhollow` into the wheel. GOOS and GOARCH select another platform."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface
from packaging.tags import platform_tags

# The binary is static, so it needs no particular C library.
PLATFORM_TAGS = {
    "linux/amd64": "manylinux_2_17_x86_64.musllinux_1_1_x86_64",
    "linux/arm64": "manylinux_2_17_aarch64.musllinux_1_1_aarch64",
    "darwin/amd64": "macosx_12_0_x86_64",
    "darwin/arm64": "macosx_12_0_arm64",
}
# A trainer's host needs no Go. pip hides a warning of the build, so the command gives the explanation.
PLACEHOLDER_SCRIPT = """#!/bin/sh
echo "jinhollow: this package has only the client, because go was not on PATH when it was built." >&2
echo "Install a released wheel, or install Go and run pip install with --force-reinstall --no-deps --no-cache-dir." >&2
exit 1
"""


def select_platform_tag(platform: str, host_platform: str) -> str:
    if platform not in PLATFORM_TAGS and platform != host_platform:
        raise ValueError(f"GOOS/GOARCH is {platform}, expected {host_platform} or one of {', '.join(PLATFORM_TAGS)}")
    return PLATFORM_TAGS.get(platform) or next(iter(platform_tags()))


class CommandHook(BuildHookInterface):  # type: ignore[type-arg]  # Its parameters differ between releases.
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        self._directory = tempfile.TemporaryDirectory()
        command_path = Path(self._directory.name) / "jinhollow"
        build_data["shared_scripts"][str(command_path)] = "jinhollow"
        if not shutil.which("go"):
            command_path.write_text(PLACEHOLDER_SCRIPT)
            command_path.chmod(0o755)
            return
        arguments = ["go", "build", "-trimpath", "-buildvcs=false", "-o", str(command_path), "./cmd/jinhollow"]
        subprocess.run(arguments, cwd=self.root, env=os.environ | {"CGO_ENABLED": "0"}, check=True)
        names = subprocess.check_output(["go", "env", "GOOS", "GOARCH", "GOHOSTOS", "GOHOSTARCH"], text=True).split()
        platform, host_platform = "/".join(names[:2]), "/".join(names[2:])
        build_data["pure_python"] = False
        build_data["tag"] = f"py3-none-{select_platform_tag(platform, host_platform)}"

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self._directory.cleanup()
