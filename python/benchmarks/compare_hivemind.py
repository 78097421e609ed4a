"""Time one synchronization of a whole model with Jinhollow and with Hivemind's averaging, on the same links.

    pip install hivemind==1.1.12 'numpy<2.3'
    unshare --user --map-root-user --net python compare_hivemind.py --binary jinhollow hivemind-8bit

It needs Linux with `ip` and `tc`. Each peer has a network namespace, whose link is limited in both directions and has no
added delay. No namespace reaches another network. A round lasts from when all peers hold their float32 update in a
tensor until the last one holds the result in a tensor. The first round is not counted.
"""

import argparse
import ctypes
import importlib
import multiprocessing
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import chdir, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import safetensors.torch
import torch

import jinhollow
from jinhollow.encoding import read_tensors

# Hivemind's compression class, or Jinhollow's genesis settings. journal/training-0.4.0.md has the loss of the latter.
SYSTEMS = {
    "hivemind-16bit": "Float16Compression",
    "hivemind-8bit": "Uniform8BitQuantization",
    "jinhollow-3bit": "fragment_count=1 update_bits=3 result_bits=4",
    "jinhollow-1bit": "fragment_count=4 update_bits=1 result_bits=2",
}
TENSOR_COUNT, PEER_PORT, API_PORT, TIMEOUT_SECONDS = 40, 7000, 7100, 300
UPDATE_DEVIATION = 0.005
CLONE_NEWNET = 0x40000000

# A Round prepares an update, and returns the function that synchronizes it.
Round = Callable[[int], Callable[[], None]]


@dataclass(frozen=True)
class Peer:
    index: int
    system: str
    options: argparse.Namespace
    barrier: Any
    results: Any

    def create_tensors(self) -> dict[str, torch.Tensor]:
        row_count = self.options.parameters // TENSOR_COUNT // 1000
        return {f"layer{index}": torch.zeros(row_count, 1000) for index in range(TENSOR_COUNT)}

    def wait_for_all(self) -> None:
        self.barrier.wait(TIMEOUT_SECONDS)


def get_address(index: int) -> str:
    return f"10.201.0.{1 + index}"


def run_commands(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


def limit_rate(device: str, mbit: int) -> None:
    run_commands(f"tc qdisc add dev {device} root tbf rate {mbit}mbit burst 256k latency 50ms")


@contextmanager
def start_hivemind(peer: Peer) -> Iterator[Round]:
    hivemind: Any = importlib.import_module("hivemind")
    addresses = [f"/ip4/{get_address(peer.index)}/tcp/{PEER_PORT}"]
    options = {"host_maddrs": addresses, "nat_port_map": False, "use_relay": False, "startup_timeout": 120}
    if peer.index == 0:
        dht = hivemind.DHT(start=True, **options)
        Path("address").write_text(str(dht.get_visible_maddrs()[0]))
    peer.wait_for_all()
    if peer.index > 0:
        dht = hivemind.DHT(start=True, initial_peers=[Path("address").read_text()], **options)
    peer.wait_for_all()
    peer_count = peer.options.peers
    averager = hivemind.DecentralizedAverager(
        list(peer.create_tensors().values()),
        dht,
        start=True,
        prefix="benchmark",
        target_group_size=peer_count,
        min_group_size=peer_count,
        compression=getattr(hivemind.compression, SYSTEMS[peer.system])(),
        part_size_bytes=peer.options.part_bytes,
        allow_state_sharing=False,
    )

    def prepare_round(_: int) -> Callable[[], None]:
        # As in hivemind.Optimizer, the group forms while the peers still train.
        control = averager.step(wait=False, require_trigger=True, timeout=TIMEOUT_SECONDS)
        with averager.get_tensors() as tensors:
            for tensor in tensors:
                tensor.normal_(0, UPDATE_DEVIATION)
        while control.stage != hivemind.averaging.control.AveragingStage.AWAITING_TRIGGER and not control.done():
            time.sleep(0.1)

        def average() -> None:
            control.allow_allreduce()
            if len(group := control.result()) != peer_count:
                raise RuntimeError(f"the group has {len(group)} peers, expected {peer_count}")

        return average

    try:
        yield prepare_round
    finally:
        averager.shutdown()
        dht.shutdown()


def found_network(peer: Peer) -> None:
    binary, labs = peer.options.binary, range(peer.options.peers)
    safetensors.torch.save_file(peer.create_tensors(), "model.safetensors")
    for lab in labs:
        address = f"{get_address(lab)}:{PEER_PORT}"
        run_commands(f"{binary} keygen --name={lab} --address={address} --key={lab}.key --entry={lab}.toml")
    settings = [*SYSTEMS[peer.system].split(), "round_period=10m", f"link_mbit={peer.options.mbit}"]
    arguments = [f"--set={setting}" for setting in settings] + [f"{lab}.toml" for lab in labs]
    run_commands(f"{binary} genesis create --model=model.safetensors {' '.join(arguments)}")


@contextmanager
def start_jinhollow(peer: Peer) -> Iterator[Round]:
    if peer.index == 0:
        found_network(peer)
    peer.wait_for_all()
    binary, directory = peer.options.binary, Path(f"node{peer.index}")
    flags = f"--key={peer.index}.key --api-address=127.0.0.1:{API_PORT} --model=model.safetensors"
    run_commands(f"{binary} init {directory} {flags}")
    client = jinhollow.Client(f"http://127.0.0.1:{API_PORT}", (directory / "api.token").read_text())
    fragment_count = count_rounds_per_cycle(peer.system)

    def read_fragment(model_round: int, round_number: int) -> dict[str, torch.Tensor]:
        with client.open_fragment(model_round, round_number % fragment_count, TIMEOUT_SECONDS) as response:
            return read_tensors(response)

    def is_signing(round_number: int) -> bool:
        with suppress(OSError):
            status = client.get_status()
            return status.round == round_number and not status.not_signing_reason
        return False

    def prepare_round(number: int) -> Callable[[], None]:
        while not is_signing(number):
            time.sleep(0.1)
        if number > 1 and client.get_origin(number - 1, peer.index)["outcome"] != "accept":
            raise RuntimeError(f"round {number - 1} has not accepted the update of peer {peer.index}")
        update = read_fragment(number - 1, number)
        for tensor in update.values():
            tensor.normal_(0, UPDATE_DEVIATION)

        def synchronize() -> None:
            client.publish_update(number, safetensors.torch.save(update))
            read_fragment(number, number)

        return synchronize

    with (directory / "node.log").open("w") as log:
        node = subprocess.Popen([binary, "node", "-c", directory / "node.toml"], stderr=log)
    try:
        yield prepare_round
    finally:
        node.kill()


def count_rounds_per_cycle(system: str) -> int:
    return 4 if "fragment_count=4" in SYSTEMS[system] else 1


def run_peer(peer: Peer) -> None:
    torch.set_num_threads(max(len(os.sched_getaffinity(0)) // peer.options.peers, 1))
    torch.manual_seed(peer.index)
    try:
        if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
            raise OSError("create a network namespace")
        run_commands(
            "ip link set lo up",
            f"ip link add name uplink type veth peer name peer{peer.index} netns {os.getppid()}",
            f"ip address add {get_address(peer.index)}/24 dev uplink",
            "ip link set uplink up",
        )
        limit_rate("uplink", peer.options.mbit)
        peer.results.put(None)
        peer.wait_for_all()
        start_system = start_hivemind if peer.system.startswith("hivemind") else start_jinhollow
        with start_system(peer) as prepare_round:
            round_count = 1 + peer.options.cycles * count_rounds_per_cycle(peer.system)
            for number in range(1, round_count + 1):
                synchronize = prepare_round(number)
                peer.wait_for_all()
                start_time = time.monotonic()
                synchronize()
                peer.results.put((number, time.monotonic() - start_time))
                peer.wait_for_all()
            if start_system is start_jinhollow:
                prepare_round(round_count + 1)  # It checks the last outcome.
            peer.wait_for_all()
    except BaseException:
        peer.barrier.abort()
        raise


def measure_system(system: str, options: argparse.Namespace) -> None:
    context = multiprocessing.get_context("fork")
    barrier, results = context.Barrier(options.peers), context.Queue()
    peers = [Peer(index, system, options, barrier, results) for index in range(options.peers)]
    processes = [context.Process(target=run_peer, args=(peer,)) for peer in peers]
    for peer, process in zip(peers, processes, strict=True):
        process.start()
        results.get(timeout=TIMEOUT_SECONDS)
        run_commands(f"ip link set peer{peer.index} master switch up")
        limit_rate(f"peer{peer.index}", options.mbit)
    for process in processes:
        process.join()
    if any(process.exitcode for process in processes):
        raise SystemExit(f"a peer of {system} has failed")
    seconds: dict[int, float] = {}
    while not results.empty():
        number, duration = results.get()
        seconds[number] = max(seconds.get(number, 0), duration)
    length = count_rounds_per_cycle(system)
    cycles = [sum(seconds[2 + length * cycle + index] for index in range(length)) for cycle in range(options.cycles)]
    listed = ", ".join(f"{duration:.2f}" for duration in cycles)
    print(f"{system} at {options.mbit} Mbit/s: median {statistics.median(cycles):.2f} s of {listed}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("system", choices=SYSTEMS)
    parser.add_argument("--binary", type=lambda text: Path(text).resolve(), required=True)
    parser.add_argument("--peers", type=int, default=16)
    parser.add_argument("--parameters", type=int, default=40_000_000)
    parser.add_argument("--mbit", type=int, default=1000)
    parser.add_argument("--cycles", type=int, default=3, help="the timed synchronizations of the whole model")
    parser.add_argument("--part-bytes", type=int, default=2**19, help="Hivemind's part_size_bytes")
    options = parser.parse_args()
    if len(Path("/proc/net/route").read_text().splitlines()) > 1:
        raise SystemExit("this network namespace has routes, expected a new one from unshare --net")
    run_commands("ip link add name switch up type bridge")
    with tempfile.TemporaryDirectory() as directory, chdir(directory):
        measure_system(options.system, options)


if __name__ == "__main__":
    main()
