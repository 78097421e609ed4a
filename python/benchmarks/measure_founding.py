"""Measure the time and peak memory of `jinhollow genesis create` on the shapes of large public models. It needs Linux.

The weights are zeros in sparse files, in bfloat16 shards of 5 GB. Set TMPDIR to a tmpfs, which reads holes without a cache.
"""

import argparse
import json
import math
import os
import struct
import subprocess
import tempfile
import time
from contextlib import chdir
from dataclasses import dataclass
from pathlib import Path

SHARD_BYTES = 5 * 10**9


@dataclass(frozen=True)
class Architecture:
    layer_count: int
    width: int
    query_width: int
    key_width: int
    inner_width: int
    expert_count: int = 0

    def list_shapes(self) -> dict[str, list[int]]:
        shapes = {"model.embed_tokens.weight": [152_064, self.width], "lm_head.weight": [152_064, self.width]}
        attention = {"q": self.query_width, "k": self.key_width, "v": self.key_width}
        layer = {f"self_attn.{name}_proj": [rows, self.width] for name, rows in attention.items()}
        layer |= {"self_attn.o_proj": [self.width, self.query_width], "input_layernorm": [self.width]}
        for prefix in [f"mlp.experts.{index}" for index in range(self.expert_count)] or ["mlp"]:
            layer |= {f"{prefix}.{name}_proj": [self.inner_width, self.width] for name in ("gate", "up")}
            layer[f"{prefix}.down_proj"] = [self.width, self.inner_width]
        for index in range(self.layer_count):
            shapes |= {f"model.layers.{index}.{name}.weight": shape for name, shape in layer.items()}
        return shapes


ARCHITECTURES = {
    "1.5b": Architecture(24, 1536, 1536, 256, 8960),
    "14b": Architecture(48, 5120, 5120, 1024, 13824),
    "30b-moe": Architecture(48, 2048, 4096, 512, 768, expert_count=128),
    "72b": Architecture(80, 8192, 8192, 1024, 29568),
}


def write_shards(shapes: dict[str, list[int]]) -> list[str]:
    headers: list[dict[str, object]] = [{}]
    sizes = [0]
    for name, shape in shapes.items():
        if sizes[-1] > SHARD_BYTES:
            headers, sizes = [*headers, {}], [*sizes, 0]
        start, sizes[-1] = sizes[-1], sizes[-1] + 2 * math.prod(shape)
        headers[-1][name] = {"dtype": "BF16", "shape": shape, "data_offsets": [start, sizes[-1]]}
    paths = [f"{index}.safetensors" for index in range(len(headers))]
    for path, header, size in zip(paths, headers, sizes, strict=True):
        encoded = json.dumps(header).encode()
        Path(path).write_bytes(struct.pack("<Q", len(encoded)) + encoded)
        os.truncate(path, 8 + len(encoded) + size)
    return paths


def measure_founding(binary: Path, name: str) -> None:
    shapes, entries = ARCHITECTURES[name].list_shapes(), [f"{lab}.toml" for lab in range(4)]
    for lab, entry in enumerate(entries):
        flags = [f"--name={lab}", f"--address=127.0.0.1:{7000 + lab}", f"--key={lab}.key", f"--entry={entry}"]
        subprocess.run([binary, "keygen", *flags], check=True, stdout=subprocess.DEVNULL)
    command = [str(binary), "genesis", "create", *(f"--model={path}" for path in write_shards(shapes)), *entries]
    start_time = time.monotonic()
    _, status, usage = os.wait4(subprocess.Popen(command).pid, 0)
    if status != 0:
        raise SystemExit(f"genesis create has failed for {name}")
    print(
        f"{name}: {sum(map(math.prod, shapes.values())) / 1e9:.1f}B parameters in {len(shapes)} tensors, "
        f"{time.monotonic() - start_time:.1f} s, {usage.ru_utime + usage.ru_stime:.1f} CPU-s, "
        f"{usage.ru_maxrss // 1024} MiB",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("models", nargs="+", choices=ARCHITECTURES)
    parser.add_argument("--binary", type=Path, required=True)
    options = parser.parse_args()
    binary = options.binary.resolve()
    for name in options.models:
        with tempfile.TemporaryDirectory() as directory, chdir(directory):
            measure_founding(binary, name)


if __name__ == "__main__":
    main()
