"""Measure the time and peak memory of four full nodes and one PyTorch client that train a Llama. It needs Linux.

Lab 0 trains in float32 on tiny batches. The other labs publish its update with noise, through the API. A node is killed
and restarted after round 1, and another one serves several exports at once during round 3. The script fails unless all
updates are accepted and all exports of a round are equal. Nodes 0 to 2 share the files of the initial model, and node 3
fetches it.
"""

import argparse
import hashlib
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, chdir, contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import torch
import transformers
from localnet import build_binary
from synthetic_node import read_memory_bytes, reset_peak_memory

import jinhollow
from jinhollow.client import Body
from jinhollow.encoding import SLICE_ELEMENTS, EncodedUpdate, read_shapes, read_values

# The hidden size, the intermediate size and the layer count. The last are those of TinyLlama.
SIZES = {"40m": (384, 1024, 10), "130m": (768, 2048, 13), "400m": (1280, 3456, 18), "1100m": (2048, 5632, 22)}
LAB_COUNT, ROUND_COUNT = 4, 3
TIMEOUT_SECONDS = 600
REPORT: dict[str, Any] = {}


def record_value(name: str, value: float) -> None:
    REPORT[name] = round(value, 2)
    print(time.strftime("%T"), name, REPORT[name], flush=True)


@contextmanager
def record_seconds(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    record_value(f"{name}_seconds", time.monotonic() - start_time)


def read_cpu_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


class NoisyUpdate(EncodedUpdate):
    """An update whose values are each multiplied by a random factor from 0 to 2."""

    def __init__(self, update: Body, seed: list[int]) -> None:
        assert isinstance(update, EncodedUpdate)
        self._update, self._seed = update, seed

    def __len__(self) -> int:
        return len(self._update)

    def __iter__(self) -> Iterator[memoryview]:
        generator, slices = np.random.default_rng(self._seed), iter(self._update)
        factors = 2 * generator.random(2 * SLICE_ELEMENTS, np.float32)
        yield next(slices)
        for encoded in slices:
            values = np.frombuffer(encoded, np.float32)
            yield (values * factors[generator.integers(SLICE_ELEMENTS) :][: len(values)]).data.cast("B")


class Network:
    """The processes of the nodes, whose files are in the working directory."""

    def __init__(self, binary: Path, base_port: int) -> None:
        self.binary, self.base_port = binary, base_port
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def run_command(self, *arguments: str) -> str:
        return subprocess.run([self.binary, *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout

    def create_files(self, fragment_count: int) -> None:
        for lab in range(LAB_COUNT):
            address = f"127.0.0.1:{self.base_port + lab}"
            self.run_command("keygen", f"--name={lab}", "--address", address, f"--key={lab}.key", f"--entry={lab}.toml")
        with record_seconds("genesis"):
            entries = (f"{lab}.toml" for lab in range(LAB_COUNT))
            settings = ["--set=round_period=20m", f"--set=fragment_count={fragment_count}"]
            print(self.run_command("genesis", "create", "--model=model.safetensors", *settings, *entries))
        for lab in range(LAB_COUNT):
            flags = [f"--key={lab}.key", f"--api-address=127.0.0.1:{self.base_port + LAB_COUNT + lab}"]
            flags += [f"--listen=127.0.0.1:{self.base_port + lab}"] + ["--model=model.safetensors"] * (lab == 0)
            self.run_command("init", f"node{lab}", *flags)
        Path("model.safetensors").unlink()
        for lab in (1, 2):
            shutil.copytree("node0/data/models", f"node{lab}/data/models", copy_function=os.link, dirs_exist_ok=True)

    def get_credentials(self, lab: int) -> tuple[str, str]:
        return f"http://127.0.0.1:{self.base_port + LAB_COUNT + lab}", Path(f"node{lab}/api.token").read_text()

    def create_client(self, lab: int) -> jinhollow.Client:
        return jinhollow.Client(*self.get_credentials(lab))

    def start_node(self, lab: int) -> None:
        with Path(f"node{lab}/node.log").open("ab") as log:
            self.processes[lab] = subprocess.Popen([self.binary, "node", "-c", f"node{lab}/node.toml"], stderr=log)

    def kill_node(self, lab: int) -> None:
        self.processes[lab].kill()
        self.processes[lab].wait()

    def kill_nodes(self) -> None:
        for lab in self.processes:
            self.kill_node(lab)

    def wait_until_signing(self, lab: int, round_number: int) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline and self.processes[lab].poll() is None:
            try:
                status = self.create_client(lab).get_status()
                if status.round >= round_number and not status.not_signing_reason:
                    return
            except OSError:
                pass
            time.sleep(0.1)
        raise SystemExit(f"node {lab} does not sign in round {round_number}: {Path(f'node{lab}/node.log').read_text()}")

    def hash_model(self, lab: int, round_number: int) -> str:
        with self.create_client(lab).open_model(round_number, TIMEOUT_SECONDS) as stream:
            return hashlib.file_digest(stream, "sha256").hexdigest()

    def record_usage(self, name: str, parameter_count: int) -> None:
        pids = [process.pid for process in self.processes.values()]
        record_value(f"node_bytes_per_parameter_{name}", max(map(read_memory_bytes, pids)) / parameter_count)
        record_value(f"node0_cpu_seconds_{name}", read_cpu_seconds(pids[0]))


class FanOutClient(jinhollow.Client):
    """Publishes the update of lab 0, and with noise those of the other labs."""

    def __init__(self, network: Network) -> None:
        super().__init__(*network.get_credentials(0))
        self._network = network
        self.may_publish = [threading.Event() for _ in range(ROUND_COUNT + 1)]

    def publish_update(self, round_number: int, update: Body) -> str:
        self.may_publish[round_number].wait()
        with record_seconds(f"round{round_number}_four_uploads"):
            payload_hash = super().publish_update(round_number, update)
            for lab in range(1, LAB_COUNT):
                self._network.wait_until_signing(lab, round_number)
                self._network.create_client(lab).publish_update(round_number, NoisyUpdate(update, [round_number, lab]))
        with record_seconds(f"round{round_number}_last_upload_to_model"):
            self.get_status(round_number + 1, TIMEOUT_SECONDS)
        return payload_hash


def create_model(size: str) -> Any:
    hidden_size, intermediate_size, layer_count = SIZES[size]
    shape = {"hidden_size": hidden_size, "intermediate_size": intermediate_size, "num_hidden_layers": layer_count}
    heads = {"num_attention_heads": hidden_size // 64, "num_key_value_heads": 4 if size == "1100m" else 2}
    llama: Any = transformers.LlamaForCausalLM
    return llama(transformers.LlamaConfig.from_dict({"vocab_size": 32000} | shape | heads))


def run_benchmark(network: Network, size: str, device: str, fragment_count: int) -> None:
    torch.manual_seed(0)
    model = create_model(size).to(device)
    count = REPORT["parameter_count"] = sum(parameter.numel() for parameter in model.parameters())
    jinhollow.save_model(model, "model.safetensors")
    optimizer = torch.optim.SGD(model.parameters(), lr=1e-2)
    tokens = torch.tensor(list(Path(__file__).read_bytes()), device=device)

    def take_step(index: int) -> None:
        batch = tokens[16 * index :][:16].unsqueeze(0)
        optimizer.zero_grad(set_to_none=False)  # New gradients would fragment the heap, by up to their size.
        model(batch, labels=batch).loss.backward()
        optimizer.step()

    network.create_files(fragment_count)
    with record_seconds("start_of_four_nodes"):
        for lab in range(LAB_COUNT):
            network.start_node(lab)
        for lab in range(LAB_COUNT):
            network.wait_until_signing(lab, 1)
    network.record_usage("idle", count)
    reset_peak_memory()
    take_step(0)
    take_step(0)
    baseline_bytes = read_memory_bytes(os.getpid())

    client, pool = FanOutClient(network), ThreadPoolExecutor(8)
    with record_seconds("create_lab"):
        trainer = jinhollow.Lab(model, optimizer, client=client, steps_per_round=1, overlap=False)
    exports: list[tuple[int, Future[str]]] = []
    for number in range(1, ROUND_COUNT + 1):
        if number == 2:
            network.record_usage("before_restart", count)
            with record_seconds("restart"):
                network.kill_node(1)
                network.start_node(1)
                network.wait_until_signing(1, number)
        if number == ROUND_COUNT:
            exports = [(earlier, pool.submit(network.hash_model, 2, earlier)) for earlier in (1, 1, 2, 2)]
        client.may_publish[number].set()
        with record_seconds(f"round{number}"):
            take_step(number)
        outcomes = [client.get_origin(number, lab)["outcome"] for lab in range(LAB_COUNT)]
        if outcomes != ["accept"] * LAB_COUNT:
            raise SystemExit(f"round {number} has the outcomes {outcomes}")
        timings = trainer.timings[number]
        record_value(f"round{number}_copying_seconds", timings.publish_seconds + timings.load_seconds)
        network.record_usage(f"after_round{number}", count)
    trainer.close()
    record_value("client_added_bytes_per_parameter", (read_memory_bytes(os.getpid()) - baseline_bytes) / count)

    with record_seconds("export"):
        network.run_command("model", "export", "--config=node3/node.toml", "--output=final.safetensors")
    with record_seconds("download_of_earlier_round"):
        digests = {(2, network.hash_model(3, 2))}
    digests |= {(number, export.result()) for number, export in exports}
    if len(digests) != 2 or len({digest for _, digest in digests}) != 2:
        raise SystemExit(f"the exports of rounds 1 and 2 have the digests {digests}, expected one for each")
    with Path("final.safetensors").open("rb") as file:
        shapes = read_shapes(file)
        if not all(torch.equal(read_values(file, shapes[name]), model.get_parameter(name).cpu()) for name in shapes):
            raise SystemExit("the export differs from the client's weights")
    network.record_usage("after_exports", count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--size", choices=SIZES, default="40m", help="needs 56 bytes of memory and 32 of disk per parameter"
    )
    parser.add_argument("--base-port", type=int, default=27400, help="the first of 8 ports on loopback")
    parser.add_argument("--device", default="cpu", help="the PyTorch device of lab 0's model")
    parser.add_argument("--fragment-count", type=int, default=1)
    options = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        network = Network(build_binary(directory), options.base_port)
        stack.enter_context(chdir(directory))
        stack.callback(network.kill_nodes)
        run_benchmark(network, options.size, options.device, options.fragment_count)
    print(json.dumps(REPORT))


if __name__ == "__main__":
    main()
