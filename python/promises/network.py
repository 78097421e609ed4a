"""A network of real node processes, which records every HTTP request and every fault as an event."""

import asyncio
import hashlib
import json
import os
import random
import signal
import struct
import subprocess
import time
import traceback
from collections.abc import Callable, Coroutine, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from promises.checkpoints import compute_fragment_hash, split_checkpoint_file
from promises.proxy import BlockMode, Link, Proxy, Stream
from promises.record import WEIGHT_PREFIX_COUNT, Event
from promises.updates import encode_safetensors

FIRST_PEER_PORT, FIRST_API_PORT = 24900, 24950
STOP_TIMEOUT_SECONDS = 205
UNKNOWN_OUTCOME = 0
"""The code of a request without a complete response."""
_UNRECORDED_STATUS_KEYS = ("dial_errors", "network_id", "version", "protocol_version")


@dataclass(eq=False)
class Node:
    index: int
    is_full: bool
    weight: int
    directory: Path
    process: "subprocess.Popen[bytes] | None" = None
    start_count: int = 0
    state: str = "down"
    """`down`, `up`, `stopping`, or `paused`, which includes any other impairment that excuses a lost update."""
    status: Event = field(default_factory=dict)
    """The running process's newest status, as of `status_time`."""
    status_time: float = 0
    token: str = ""
    idle_streams: list[Stream] = field(default_factory=list)
    queued_updates: dict[int, str] = field(default_factory=dict)
    """The name of the update that got 202, by round."""
    is_member: bool = True
    """False until a vote has added the lab. Only a member's node is started."""

    def is_signing(self) -> bool:
        return bool(self.status.get("current")) and "not_signing_reason" not in self.status


class Network:
    """Each event has a `kind` and the time `end`. A request also has `start`, `node`, `path`, `code` and `body`."""

    def __init__(
        self,
        binary: Path,
        directory: Path,
        full_count: int,
        weights: list[int],
        period: int,
        parameter_count: int,
        fragment_count: int,
    ) -> None:
        """The model is one tensor, of which each fragment has `parameter_count` values."""
        self.binary, self.directory = binary.resolve(), directory.resolve()
        self.period, self.parameter_count, self.fragment_count = period, parameter_count, fragment_count
        # Its own loopback address lets the network keep its ports across restarts, beside other networks.
        self.host = "127.{}.{}.1".format(*random.SystemRandom().sample(range(1, 255), 2))
        self.nodes = [Node(i, i < full_count, weight, self.directory / f"node{i}") for i, weight in enumerate(weights)]
        self.full, self.light = self.nodes[:full_count], self.nodes[full_count:]
        self.fault_bound, self.quorum = (full_count - 1) // 3, 2 * full_count // 3 + 1
        self.proxy = Proxy(len(weights))
        self.events: list[Event] = []
        self.errors: list[str] = []
        self.documents: dict[int, Event] = {}
        self.decided_round = self.finalized_round = 0
        self.replaying_labs: set[int] = set()
        """The labs that publish their first update of a fragment instead of a new one."""
        self.harmful_lab: int | None = None
        """The lab that all others give harmful scores in 3 of every 8 rounds."""
        self._bodies: dict[bytes, Any] = {}
        self._tasks: set[asyncio.Task[Any]] = set()
        self._start_time = time.monotonic()

    async def found(self, settings: dict[str, str], capacities: list[int]) -> None:
        """Write the genesis file and the nodes' directories. `capacities` is empty, or has each `capacity_mbit`."""
        (self.directory / "model.safetensors").write_bytes(
            encode_safetensors("initial", self.parameter_count * self.fragment_count)
        )
        for node in self.nodes:
            flags = [f"--name=lab{node.index}", f"--key={node.index}.key", f"--entry={node.index}.toml"]
            flags += [f"--address={self.host}:{FIRST_PEER_PORT + node.index}"] * node.is_full
            flags += [f"--capacity-mbit={capacities[node.index]}"] if capacities and node.is_full else []
            self._run_command("keygen", f"--weight={node.weight}", *flags)
        settings = {"round_period": f"{self.period}s", "fragment_count": str(self.fragment_count), **settings}
        flags = [f"--set={key}={value}" for key, value in settings.items()]
        entry_files = [f"{node.index}.toml" for node in self.list_members()]
        self._run_command("genesis", "create", "--model=model.safetensors", *flags, *entry_files)
        for node in self.nodes:
            await self._initialize_node(node)
        text = (self.directory / "genesis.toml").read_text()
        self.record_event("genesis", text=text, period=self.period, parameter_count=self.parameter_count)
        self.spawn_task(self._measure_lag())
        self.spawn_task(self._measure_cpu())
        self.spawn_task(self._measure_fsync())

    async def _initialize_node(self, node: Node) -> None:
        flags = [f"--key={node.index}.key", f"--api-address={self.host}:{FIRST_API_PORT + node.index}"]
        flags += [f"--listen={self.host}:{FIRST_PEER_PORT + node.index}"] * node.is_full
        flags += [] if node.is_member else ["--joining"]
        self._run_command("init", str(node.directory), "--model=model.safetensors", *flags)
        node.token = (node.directory / "api-vote.token").read_text().strip()
        with (node.directory / "node.toml").open("a") as config:
            print("\n[peer_addresses]", file=config)
            for index in (target.index for target in self.full if target is not node):
                port = await self.proxy.open_link((node.index, index), self.host, FIRST_PEER_PORT + index)
                print(f'{index} = "{self.host}:{port}"', file=config)

    def list_members(self) -> list[Node]:
        return [node for node in self.nodes if node.is_member]

    def _run_command(self, *arguments: str) -> None:
        subprocess.run([self.binary, *arguments], cwd=self.directory, check=True, stdout=subprocess.DEVNULL)

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        self.kill_nodes(self.nodes)
        await self.proxy.close()

    def get_time(self) -> float:
        return round(time.monotonic() - self._start_time, 3)

    def get_current_period(self) -> int:
        states = [document["next_period_state"] for _, document in sorted(self.documents.items())]
        return self.period << int(states[-1]["exponent"] if states else 0)

    def record_event(self, kind: str, **fields: Any) -> None:
        self.events.append({"kind": kind, "end": self.get_time(), **fields})

    def _record_topology(self) -> None:
        self.record_event("topology", states=[node.state for node in self.nodes], blocked=sorted(self.proxy.blocked))

    def spawn_task(self, coroutine: Coroutine[Any, Any, Any]) -> None:
        def finish_task(task: "asyncio.Task[Any]") -> None:
            self._tasks.discard(task)
            if not task.cancelled() and (error := task.exception()):
                self.errors.append("".join(traceback.format_exception(error)))

        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(finish_task)

    async def _measure_lag(self) -> None:
        """Record when this process was delayed, and with it every link and client."""
        while True:
            start = self.get_time()
            await asyncio.sleep(0.05)
            if (lag := self.get_time() - start - 0.05) > 0.15:
                self.record_event("recorder_lag", seconds=round(lag, 3))

    async def _measure_cpu(self) -> None:
        """Record the shares of each second in which this process's CPUs were idle, or stolen by a hypervisor."""
        previous = read_cpu_ticks()
        while True:
            await asyncio.sleep(1)
            current = read_cpu_ticks()
            ticks, previous = [new - old for new, old in zip(current, previous, strict=True)], current
            self.record_event("cpu", idle=ticks[3] / max(sum(ticks), 1), stolen=ticks[7] / max(sum(ticks), 1))

    async def _measure_fsync(self) -> None:
        def time_fsync() -> float:
            with (self.directory / "fsync-probe").open("ab", buffering=0) as file:
                file.write(b"\0")
                start = time.monotonic()
                os.fsync(file)
                return time.monotonic() - start

        while True:
            await asyncio.sleep(0.5)
            if (seconds := await asyncio.to_thread(time_fsync)) > 0.15:
                self.record_event("slow_fsync", seconds=round(seconds, 3))

    async def wait_until(self, condition: Callable[[], object], timeout: float) -> bool:
        """Return whether `condition` held within `timeout` seconds."""
        end = self.get_time() + timeout
        while not condition() and self.get_time() < end:
            await asyncio.sleep(0.01)
        return bool(condition())

    # Processes

    def start_nodes(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            if node.process or not node.is_member:
                continue
            node.start_count += 1
            with (node.directory / "node.log").open("a") as log:
                print(f"start {node.start_count} at t={self.get_time()}", file=log, flush=True)
                node.process = subprocess.Popen(
                    ["setpriv", "--pdeathsig=KILL", self.binary, "node", "--config", node.directory / "node.toml"],
                    stdout=log,
                    stderr=log,
                    env={**os.environ, "GOMAXPROCS": "2"},
                    start_new_session=True,
                )
            node.state = "up"
            self.record_event("start", node=node.index)
            self.spawn_task(self._watch_process(node, node.process))
        self._record_topology()

    async def _watch_process(self, node: Node, process: "subprocess.Popen[bytes]") -> None:
        while process.poll() is None:
            await asyncio.sleep(0.05)
        if node.process is process:
            log = (node.directory / "node.log").read_text()[-600:]
            self.record_event("exit", node=node.index, exit_code=process.returncode, state=node.state, log=log)
            self._forget_process(node)
            self._record_topology()

    def _forget_process(self, node: Node) -> None:
        for _, writer in node.idle_streams:
            writer.close()
        node.process, node.state, node.status, node.idle_streams = None, "down", {}, []

    def signal_nodes(self, nodes: Iterable[Node], signal_number: int) -> None:
        for node in nodes:
            if node.process:
                node.process.send_signal(signal_number)

    def kill_nodes(self, nodes: list[Node]) -> None:
        self.signal_nodes(nodes, signal.SIGKILL)
        for node in nodes:
            if node.process:
                node.process.wait()
                self._forget_process(node)
                self.record_event("kill", node=node.index)
        self._record_topology()

    async def stop_node(self, node: Node) -> None:
        """Send SIGTERM and wait for the exit."""
        if not (process := node.process):
            return
        start, node.state = self.get_time(), "stopping"
        self._record_topology()
        process.terminate()
        has_exited = await self.wait_until(lambda: node.process is not process, STOP_TIMEOUT_SECONDS)
        self.record_event("stop", start=start, node=node.index, has_exited=has_exited)
        if not has_exited:
            self.kill_nodes([node])

    def replace_state(self, nodes: Iterable[Node], old_state: str, new_state: str) -> None:
        for node in nodes:
            if node.state == old_state:
                node.state = new_state
        self._record_topology()

    # Links

    def list_links(self, side: list[Node], others: list[Node] | None = None) -> set[Link]:
        """Return both directions of the links from `side` to `others`, by default to all other nodes."""
        pairs = [(a, b) for a in side for b in others or self.nodes if b not in side and (a.is_full or b.is_full)]
        return {link for a, b in pairs for link in ((a.index, b.index), (b.index, a.index))}

    def block_links(self, links: set[Link], mode: BlockMode) -> None:
        self.proxy.block_links(links, mode)
        self._record_topology()

    def unblock_links(self, links: set[Link]) -> None:
        for link in links:
            self.proxy.blocked.pop(link, None)
        self._record_topology()

    def limit_uplinks(self, nodes: list[Node], mbit: float | None) -> None:
        for node in nodes:
            self.proxy.interfaces[node.index].uplink_bytes_per_second = mbit and mbit * 125_000
        self.record_event("uplink_limit", nodes=[node.index for node in nodes], mbit=mbit)

    # Requests

    async def send_request(
        self, node: Node, kind: str, path: str, method: str = "GET", content: bytes = b"", **fields: Any
    ) -> tuple[int, Any]:
        """Record a request with `fields`, and return its HTTP status code and its body. The field `range` is a header."""
        if not (process := node.process):
            return UNKNOWN_OUTCOME, {}
        start = self.get_time()
        fields.update(node=node.index, start_count=node.start_count, path=path, start=start)
        try:
            range_header = "Range: bytes={}-{}\r\n".format(*fields["range"]) if "range" in fields else ""
            code, headers, response = await self._exchange(
                node, f"{method} /v1/{path} HTTP/1.1\r\n{range_header}", content
            )
            body = self._decode_body(kind, code, response)
            fields["is_current"] = headers.get("jinhollow-current") == "true"
            fields.update({"etag": headers["etag"].strip('"')} if "etag" in headers else {})
            fields.update({"content_range": headers["content-range"]} if "content-range" in headers else {})
        except (OSError, asyncio.IncompleteReadError) as error:
            code, body = UNKNOWN_OUTCOME, {"code": type(error).__name__}
        self.record_event(kind, code=code, body=body, **fields)
        if code == 200 and kind == "round":
            self.decided_round = max(self.decided_round, body["round"])
            if body["model_hash"] or body["round"] not in self.documents:
                self.documents[body["round"]] = body
        if code == 200 and kind == "status":
            self.decided_round = max(self.decided_round, body["decided_round"])
            self.finalized_round = max(self.finalized_round, body["finalized_round"])
            if node.process is process:
                node.status, node.status_time = body, self.get_time()
        return code, body

    async def _exchange(self, node: Node, head: str, content: bytes) -> tuple[int, dict[str, str], bytes]:
        process = node.process
        while node.idle_streams and node.idle_streams[-1][0].at_eof():
            node.idle_streams.pop()[1].close()
        if node.idle_streams:
            reader, writer = node.idle_streams.pop()
        else:
            reader, writer = await asyncio.open_connection(self.host, FIRST_API_PORT + node.index)
        try:
            head += f"Host: {self.host}\r\nAuthorization: Bearer {node.token}\r\n"
            writer.write(f"{head}Content-Length: {len(content)}\r\n\r\n".encode() + content)
            code, headers, response = await read_response(reader)
        except BaseException:
            writer.close()
            raise
        if headers.get("connection") != "close" and node.process is process:
            node.idle_streams.append((reader, writer))
        else:
            writer.close()
        return code, headers, response

    def _decode_body(self, kind: str, code: int, response: bytes) -> Any:
        """Return what the record keeps of a response. Equal documents share one object."""
        if kind == "status":
            status = {key: value for key, value in json.loads(response).items() if key not in _UNRECORDED_STATUS_KEYS}
            return status | {"recent_rounds": status["recent_rounds"][-2:]} if code == 200 else status
        if kind == "recipe" and code == 200:
            return {"text": response.decode()}
        if code == 206:
            return {"content": response.hex()}
        if kind == "checkpoint" and code == 200:
            description, fragments = split_checkpoint_file(response, self.parameter_count)
            return {
                "model_hash": description["model_hash"],
                "computed_hashes": [compute_fragment_hash(*fragment) for fragment in fragments],
                "weights_sha256": [self._record_weights(memoryview(weights)) for weights, _ in fragments],
            }
        if kind not in ("model", "fragment") or code != 200:
            return self._bodies.get(response) or self._bodies.setdefault(response, json.loads(response))
        weights = memoryview(response)[8 + struct.unpack_from("<Q", response)[0] :]
        size = 4 * self.parameter_count
        return {"weights_sha256": [self._record_weights(weights[i : i + size]) for i in range(0, len(weights), size)]}

    def _record_weights(self, weights: memoryview) -> str:
        """Return the digest of one fragment's weights, under which the record has their prefix."""
        digest = hashlib.sha256(weights).digest()
        if digest not in self._bodies:
            self._bodies[digest] = digest.hex()
            self.record_event("weights", weights_sha256=digest.hex(), prefix=weights[: 4 * WEIGHT_PREFIX_COUNT].hex())
        return digest.hex()

    async def request_round(self, node: Node, kind: str, path_format: str, number: int) -> tuple[int, Any]:
        """Send a GET request about round `number`, which replaces the braces in `path_format`."""
        return await self.send_request(node, kind, path_format.format(number), round=number)


def read_cpu_ticks() -> list[int]:
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [fields[1:9] for fields in map(str.split, Path("/proc/stat").read_text().splitlines()) if fields[0] in names]
    return [sum(map(int, column)) for column in zip(*rows, strict=True)]


async def read_response(reader: asyncio.StreamReader) -> tuple[int, dict[str, str], bytes]:
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
    code, headers = int(status_line.split()[1]), dict(line.split(": ", 1) for line in lines)
    if "content-length" in headers:
        return code, headers, await reader.readexactly(int(headers["content-length"]))
    chunks = []
    while chunk := (await reader.readexactly(int(await reader.readuntil(b"\r\n"), 16) + 2))[:-2]:
        chunks.append(chunk)
    return code, headers, b"".join(chunks)
