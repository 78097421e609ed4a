"""A TCP proxy for every link between two nodes, which delays, limits, corrupts and blocks its traffic."""

import asyncio
import contextlib
import random
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Literal

Link = tuple[int, int]
"""The sender's and the receiver's index."""
BlockMode = Literal["hold", "reset"]
"""`hold` keeps the connections open and forwards nothing. `reset` closes them and refuses new ones."""
Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]

READ_BYTES = 1 << 16
QUEUED_READ_COUNT = 256
PACKET_BYTES = 4096
POLL_SECONDS = 0.02


@dataclass
class Interface:
    """The conditions of one node's traffic. Its connections share a limited uplink in turn, packet by packet."""

    delay_seconds: float = 0
    uplink_bytes_per_second: float | None = None
    corruption_rate: float = 0
    uplink_free_time: float = 0


@dataclass(eq=False)
class Connection:
    link: Link
    writers: list[asyncio.StreamWriter]
    tasks: list["asyncio.Task[None]"] = field(default_factory=list)
    is_dropping: bool = False

    def abort(self) -> None:
        for writer in self.writers:
            writer.transport.abort()
        for task in self.tasks:
            task.cancel()


class Proxy:
    def __init__(self, node_count: int) -> None:
        self.interfaces = [Interface() for _ in range(node_count)]
        self.blocked: dict[Link, BlockMode] = {}
        self._connections: set[Connection] = set()
        self._servers: list[asyncio.Server] = []

    async def open_link(self, link: Link, host: str, target_port: int) -> int:
        """Return the port on `host` that forwards to `target_port`."""

        async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            connection = Connection(link, [writer])
            connection.tasks.append(asyncio.create_task(self._relay(connection, (reader, writer), host, target_port)))
            self._connections.add(connection)
            await asyncio.wait(connection.tasks)
            self._connections.discard(connection)
            connection.abort()

        self._servers.append(await asyncio.start_server(serve_connection, host, 0))
        return int(self._servers[-1].sockets[0].getsockname()[1])

    async def close(self) -> None:
        for server in self._servers:
            server.close()
        while self._connections:
            for connection in self._connections:
                connection.abort()
            await asyncio.sleep(POLL_SECONDS)

    def block_links(self, links: set[Link], mode: BlockMode) -> None:
        self.blocked.update(dict.fromkeys(links, mode))
        for connection in self._connections:
            if mode == "reset" and {connection.link, connection.link[::-1]} & links:
                connection.abort()

    def drop_connections(self, indexes: Iterable[int]) -> None:
        """Discard all further bytes of these nodes' open connections, as a NAT that has lost its table does."""
        for connection in self._connections:
            connection.is_dropping |= len(connection.writers) == 2 and not set(connection.link).isdisjoint(indexes)

    async def _relay(self, connection: Connection, source: Stream, host: str, target_port: int) -> None:
        forward_link, reverse_link = connection.link, (connection.link[1], connection.link[0])
        while modes := {self.blocked[link] for link in (forward_link, reverse_link) if link in self.blocked}:
            if "reset" in modes or source[0].at_eof():
                return
            await asyncio.sleep(POLL_SECONDS)
        try:
            target = await asyncio.open_connection(host, target_port)
        except OSError:
            return
        connection.writers.append(target[1])
        await asyncio.gather(
            self._forward(connection, forward_link, source[0], target[1]),
            self._forward(connection, reverse_link, target[0], source[1]),
        )

    async def _forward(
        self, connection: Connection, link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """Copy one direction. The end of the stream is delayed and blocked like its data."""
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(QUEUED_READ_COUNT)
        sender, receiver = (self.interfaces[index] for index in link)
        loop = asyncio.get_running_loop()

        async def receive_data() -> None:
            data = b"not empty"
            while data:
                try:
                    data = await reader.read(READ_BYTES)
                except OSError:
                    data = b""
                await queue.put((loop.time() + sender.delay_seconds + receiver.delay_seconds, data))

        connection.tasks.append(asyncio.create_task(receive_data()))
        while True:
            due_time, data = await queue.get()
            if due_time > loop.time() + 0.001:
                await asyncio.sleep(due_time - loop.time())
            if data and random.random() < sender.corruption_rate:
                data = flip_random_bit(data)
            size = PACKET_BYTES if sender.uplink_bytes_per_second else READ_BYTES
            for start in range(0, max(len(data), 1), size):
                while link in self.blocked:
                    await asyncio.sleep(POLL_SECONDS)
                if not connection.is_dropping and not writer.is_closing():
                    await send_packet(sender, writer, data[start : start + size])
            if not data:
                return


async def send_packet(sender: Interface, writer: asyncio.StreamWriter, packet: bytes) -> None:
    """Write `packet` once the sender's uplink has carried it. An empty one closes the stream."""
    if sender.uplink_bytes_per_second:
        now = asyncio.get_running_loop().time()
        # An idle uplink saves up POLL_SECONDS, so that late timers do not lower the rate.
        start_time = max(now - POLL_SECONDS, sender.uplink_free_time)
        sender.uplink_free_time = start_time + len(packet) / sender.uplink_bytes_per_second
        await asyncio.sleep(sender.uplink_free_time - now)
    if not packet:
        writer.close()
    elif not writer.is_closing():
        writer.write(packet)
        with contextlib.suppress(OSError):
            await writer.drain()


def flip_random_bit(data: bytes) -> bytes:
    corrupt = bytearray(data)
    corrupt[random.randrange(len(data))] ^= 1 << random.randrange(8)
    return bytes(corrupt)
