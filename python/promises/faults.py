"""Faults of processes, links, resources and disks. Each one ends by restoring what it has broken."""

import asyncio
import contextlib
import resource
import shutil
import signal
from collections.abc import Awaitable, Callable
from random import Random

from promises.clients import publish_update
from promises.network import Network, Node
from promises.proxy import BlockMode, Link
from promises.record import Event, shows_registration

Fault = Callable[[Network, Random], Awaitable[None]]
BLOCK_MODES: list[BlockMode] = ["hold", "reset"]


def choose_minority(network: Network, generator: Random) -> list[Node]:
    """Return up to f full nodes, and up to one light node."""
    full_count = generator.choice([network.fault_bound, generator.randint(1, network.fault_bound)])
    light_count = generator.randint(0, min(1, len(network.light)))
    return generator.sample(network.full, full_count) + generator.sample(network.light, light_count)


def choose_majority(network: Network, generator: Random) -> list[Node]:
    """Return so many full nodes that the others are no quorum."""
    count = len(network.full)
    return generator.sample(network.full, generator.randint(count - network.quorum + 1, count - 1))


def choose_duration(network: Network, generator: Random) -> float:
    period = min(network.period, 30)
    return generator.uniform(*generator.choice([(0.05, 1), (1, 5), (5, 15), (period / 2, 1.5 * period)]))


def choose_downtime(network: Network, generator: Random) -> float:
    return generator.choice([0, 1, choose_duration(network, generator), choose_duration(network, generator)])


async def cut_links(network: Network, links: set[Link], mode: BlockMode, seconds: float) -> None:
    network.block_links(links, mode)
    await asyncio.sleep(seconds)
    network.unblock_links(links)


async def cut_nodes(network: Network, nodes: list[Node], seconds: float) -> None:
    await cut_links(network, network.list_links(nodes), Random(seconds).choice(BLOCK_MODES), seconds)


async def pause_nodes(network: Network, nodes: list[Node], seconds: float) -> None:
    network.signal_nodes(nodes, signal.SIGSTOP)
    network.replace_state(nodes, "up", "paused")
    await asyncio.sleep(seconds)
    network.signal_nodes(nodes, signal.SIGCONT)
    network.replace_state(nodes, "paused", "up")


async def crash_nodes(network: Network, nodes: list[Node], seconds: float) -> None:
    network.kill_nodes(nodes)
    await asyncio.sleep(seconds)
    network.start_nodes(nodes)


async def restart_nodes(network: Network, nodes: list[Node], seconds: float) -> None:
    async def restart_node(node: Node) -> None:
        await network.stop_node(node)
        await asyncio.sleep(seconds)
        network.start_nodes([node])

    await asyncio.gather(*map(restart_node, nodes))


OUTAGES = [cut_nodes, pause_nodes, crash_nodes]

# Processes


async def pause_minority(network: Network, generator: Random) -> None:
    await pause_nodes(network, choose_minority(network, generator), choose_duration(network, generator))


async def pause_minority_for_a_minute(network: Network, generator: Random) -> None:
    await pause_nodes(network, generator.sample(network.full, network.fault_bound), 60)


async def pause_majority(network: Network, generator: Random) -> None:
    await pause_nodes(network, choose_majority(network, generator), choose_duration(network, generator))


async def pause_all(network: Network, generator: Random) -> None:
    await pause_nodes(network, network.nodes, choose_duration(network, generator))


async def crash_minority(network: Network, generator: Random) -> None:
    await crash_nodes(network, choose_minority(network, generator), choose_downtime(network, generator))


async def crash_majority(network: Network, generator: Random) -> None:
    await crash_nodes(network, choose_majority(network, generator), choose_downtime(network, generator))


async def crash_full_nodes(network: Network, generator: Random) -> None:
    await crash_nodes(network, network.full, choose_downtime(network, generator))


async def crash_all(network: Network, generator: Random) -> None:
    await crash_nodes(network, network.nodes, generator.uniform(0, 3))


async def crash_all_and_start_in_turn(network: Network, generator: Random) -> None:
    network.kill_nodes(network.nodes)
    for node in generator.sample(network.nodes, len(network.nodes)):
        await asyncio.sleep(generator.uniform(0, 1.5))
        network.start_nodes([node])


async def crash_repeatedly(network: Network, generator: Random) -> None:
    nodes = choose_minority(network, generator)
    for _ in range(generator.randint(2, 4)):
        await crash_nodes(network, nodes, generator.uniform(0, 0.5))
        await asyncio.sleep(generator.uniform(*generator.choice([(0.05, 0.4), (0.4, 3)])))


async def crash_hosts(network: Network, generator: Random) -> None:
    """The peers get no FIN, as after a power loss."""
    nodes = choose_minority(network, generator)
    network.proxy.drop_connections([node.index for node in nodes])
    await crash_nodes(network, nodes, choose_downtime(network, generator))


async def wait_for_queued_update(network: Network, node: Node) -> None:
    count = len(node.queued_updates)
    await network.wait_until(lambda: len(node.queued_updates) > count, 2 * network.get_current_period())


async def crash_after_publishing(network: Network, generator: Random) -> None:
    node = generator.choice([node for node in network.nodes if node.weight])
    await wait_for_queued_update(network, node)
    await generator.choice([crash_nodes, restart_nodes])(network, [node], generator.choice([0, 0.05, 1]))


def publish_again(network: Network, node: Node, number: int) -> None:
    """Send the queued update of round `number` and another one concurrently."""
    if name := node.queued_updates.get(number):
        network.spawn_task(publish_update(network, node, number, name + "/other", "other"))
        network.spawn_task(publish_update(network, node, number, name, "retry"))


async def crash_during_retries(network: Network, generator: Random) -> None:
    for _ in range(2):
        for node in network.nodes:
            publish_again(network, node, node.status.get("round", 0))
        await asyncio.sleep(generator.uniform(0, 0.02))
        await crash_nodes(network, network.nodes, 0)
        await asyncio.sleep(generator.uniform(0.2, 1.5))


async def restart_minority(network: Network, generator: Random) -> None:
    await restart_nodes(network, choose_minority(network, generator), choose_downtime(network, generator))


async def restart_all(network: Network, generator: Random) -> None:
    await restart_nodes(network, network.nodes, generator.choice([0, 1]))


async def restart_isolated(network: Network, generator: Random) -> None:
    """Only their disks can supply what the nodes had reported."""
    nodes = generator.choice([choose_minority(network, generator), network.nodes])
    network.kill_nodes(nodes)
    links = {link for node in nodes for link in network.list_links([node])}
    network.block_links(links, generator.choice(BLOCK_MODES))
    network.start_nodes(nodes)
    await network.wait_until(lambda: all(node.status for node in nodes), 10)
    for node in nodes:
        for number in range(max(1, network.decided_round - 7), network.decided_round + 1):
            await network.request_round(node, "round", "rounds/{}", number)
            await network.request_round(node, "model", "models/{}", number)
        for number in list(node.queued_updates)[-2:]:
            publish_again(network, node, number)
    await asyncio.sleep(generator.uniform(0, 4))
    network.unblock_links(links)


async def restart_in_turn(network: Network, generator: Random) -> None:
    """Restart every node, f at a time, each time after the previous ones sign again."""
    nodes, restart = generator.sample(network.nodes, len(network.nodes)), generator.choice([crash_nodes, restart_nodes])
    for start in range(0, len(nodes), network.fault_bound):
        await restart(network, nodes[start : start + network.fault_bound], generator.choice([0, 1]))
        await network.wait_until(lambda: all(node.is_signing() for node in nodes), 2 * network.period)


async def interrupt_light_nodes(network: Network, generator: Random) -> None:
    """Most light nodes fail together, which the fault bound does not limit."""
    nodes = generator.sample(network.light, generator.randint((len(network.light) + 1) // 2, len(network.light)))
    await generator.choice(OUTAGES)(network, nodes, choose_duration(network, generator))


async def move_outage(network: Network, generator: Random) -> None:
    for _ in range(5):
        await generator.choice([pause_minority, cut_minority, crash_minority])(network, generator)


async def outlast_retention(network: Network, generator: Random) -> None:
    """An outage of 9 cycles or more, after which the nodes need a checkpoint."""
    nodes = choose_minority(network, generator)
    seconds = generator.uniform(9, 20) * network.period * network.fragment_count
    await generator.choice(OUTAGES)(network, nodes, seconds)
    if generator.random() < 0.5:
        await asyncio.sleep(generator.uniform(0.1, 1.5))
        await restart_isolated(network, generator)


# Links


async def cut_minority(network: Network, generator: Random) -> None:
    await cut_nodes(network, choose_minority(network, generator), choose_duration(network, generator))


async def cut_minority_for_a_minute(network: Network, generator: Random) -> None:
    links = network.list_links(generator.sample(network.full, network.fault_bound))
    await cut_links(network, links, generator.choice(BLOCK_MODES), 60)


async def cut_minority_one_way(network: Network, generator: Random) -> None:
    nodes, end_index = choose_minority(network, generator), generator.randrange(2)
    links = {link for link in network.list_links(nodes) if network.nodes[link[end_index]] in nodes}
    await cut_links(network, links, "hold", choose_duration(network, generator))


async def cut_minority_partially(network: Network, generator: Random) -> None:
    links: set[Link] = set()
    for node in choose_minority(network, generator):
        links |= network.list_links([node], generator.sample(network.full, generator.randint(1, len(network.full) - 2)))
    await cut_links(network, links, generator.choice(BLOCK_MODES), 2 * choose_duration(network, generator))


async def cut_minority_repeatedly(network: Network, generator: Random) -> None:
    nodes = choose_minority(network, generator)
    for _ in range(6):
        await cut_nodes(network, nodes, generator.uniform(0.05, 2))
        await asyncio.sleep(generator.uniform(0.05, 1))


async def cut_between_full_nodes(network: Network, generator: Random) -> None:
    """f full nodes keep only their links to the light nodes."""
    links = network.list_links(generator.sample(network.full, network.fault_bound), network.full)
    await cut_links(network, links, generator.choice(BLOCK_MODES), 2 * choose_duration(network, generator))


async def split_evenly(network: Network, generator: Random) -> None:
    side = [node for nodes in (network.full, network.light) for node in generator.sample(nodes, len(nodes) // 2)]
    await cut_nodes(network, side, choose_duration(network, generator))


async def split_with_bridge(network: Network, generator: Random) -> None:
    """Two halves of the full nodes reach each other only through one full node."""
    others = generator.sample(network.full, len(network.full) - 1)
    links = network.list_links(others[: len(others) // 2], others[len(others) // 2 :])
    await cut_links(network, links, generator.choice(BLOCK_MODES), 2 * network.period)


async def split_into_ring(network: Network, generator: Random) -> None:
    """Every full node reaches a different majority."""
    count = len(network.full)
    ring, reach = generator.sample(range(count), count), (count + 2) // 4
    links = {(ring[i], ring[(i + step) % count]) for i in range(count) for step in range(reach + 1, count - reach)}
    await cut_links(network, links, generator.choice(BLOCK_MODES), 2 * network.period)


async def reset_all_links(network: Network, generator: Random) -> None:
    links = {link for node in network.nodes for link in network.list_links([node])}
    await cut_links(network, links, "reset", generator.choice([0, 0.3, 2]))


async def delay_minority(network: Network, generator: Random) -> None:
    delays = {node.index: generator.uniform(0.05, 0.5) for node in choose_minority(network, generator)}
    start = network.get_time()
    for index, seconds in delays.items():
        network.proxy.interfaces[index].delay_seconds += seconds
    await asyncio.sleep(generator.uniform(1, 2) * min(network.period, 20))
    for index, seconds in delays.items():
        network.proxy.interfaces[index].delay_seconds -= seconds
    network.record_event("delay", start=start, delays=delays)


async def drop_minority_connections(network: Network, generator: Random) -> None:
    indexes = [node.index for node in choose_minority(network, generator)]
    network.proxy.drop_connections(indexes)
    network.record_event("drop", nodes=indexes)
    await asyncio.sleep(32)


async def corrupt_minority_links(network: Network, generator: Random) -> None:
    """Flip one bit in 2 to 30% of the reads from the nodes."""
    nodes = choose_minority(network, generator)
    network.replace_state(nodes, "up", "paused")
    for rate, seconds in ((generator.choice([0.02, 0.1, 0.3]), 1.5 * network.period), (0, 1)):
        for node in nodes:
            network.proxy.interfaces[node.index].corruption_rate = rate
        await asyncio.sleep(seconds)
    network.replace_state(nodes, "paused", "up")


# Uploads


async def interrupt_uploads(network: Network, generator: Random) -> None:
    """In three rounds one lab fails just after its header, which can start a backoff. Later updates must count."""
    node = generator.choice([node for node in network.nodes if node.weight])
    for _ in range(3):
        await wait_for_queued_update(network, node)
        await asyncio.sleep(generator.uniform(0.02, 0.3))
        seconds = node.status.get("seconds_to_deadline", 0) + generator.uniform(1, 7)
        await generator.choice(OUTAGES)(network, [node], seconds)


async def interrupt_receivers(network: Network, generator: Random) -> None:
    """f full nodes fail while a connected lab uploads."""
    node = generator.choice([node for node in network.light or network.nodes if node.weight])
    receivers = generator.sample([other for other in network.full if other is not node], network.fault_bound)
    await wait_for_queued_update(network, node)
    await asyncio.sleep(generator.uniform(0, 0.5))
    await generator.choice(OUTAGES)(network, receivers, generator.uniform(0.5, 1.5) * network.period)


async def reset_links_during_upload(network: Network, generator: Random) -> None:
    """Half of a lab's connections are reset, three times in one upload."""
    node = generator.choice([node for node in network.light or network.nodes if node.weight])
    await wait_for_queued_update(network, node)
    for _ in range(3):
        await asyncio.sleep(generator.uniform(0.05, 1))
        receivers = generator.sample(network.full, len(network.full) // 2)
        await cut_links(network, network.list_links([node], receivers), "reset", 0)


# Resources and disks


async def limit_resource(network: Network, generator: Random, kind: int, soft_limit: int) -> None:
    nodes = generator.choice([choose_minority(network, generator), network.nodes])
    processes = [node.process for node in nodes if node.process]
    network.replace_state(nodes, "up", "paused")
    start, hard_limit = network.get_time(), resource.getrlimit(kind)[1]
    previous_limits = [resource.prlimit(process.pid, kind, (soft_limit, hard_limit)) for process in processes]
    await asyncio.sleep(choose_duration(network, generator) + 2)
    for process, limits in zip(processes, previous_limits, strict=True):
        if process.poll() is None:
            resource.prlimit(process.pid, kind, limits)
    network.record_event("resource_limit", start=start, nodes=[node.index for node in nodes])
    await asyncio.sleep(1)
    network.replace_state(nodes, "paused", "up")


async def exhaust_descriptors(network: Network, generator: Random) -> None:
    await limit_resource(network, generator, resource.RLIMIT_NOFILE, 3)


async def fail_writes(network: Network, generator: Random) -> None:
    await limit_resource(network, generator, resource.RLIMIT_FSIZE, generator.choice([0, 100, 5000]))


async def throttle_minority(network: Network, generator: Random) -> None:
    """The nodes run for 2 to 20 ms of every 0.3 s, as under a CPU quota."""
    nodes = choose_minority(network, generator)
    network.replace_state(nodes, "up", "paused")
    for _ in range(int(1.5 * network.period / 0.3)):
        for signal_number, seconds in ((signal.SIGSTOP, 0.3), (signal.SIGCONT, generator.uniform(0.002, 0.02))):
            network.signal_nodes(nodes, signal_number)
            await asyncio.sleep(seconds)
    network.replace_state(nodes, "paused", "up")


def erase_disks(network: Network, nodes: list[Node]) -> None:
    network.kill_nodes(nodes)
    for node in nodes:
        shutil.rmtree(node.directory / "data")
        network.record_event("disk_loss", node=node.index)


async def erase_minority_disks(network: Network, generator: Random) -> None:
    nodes = choose_minority(network, generator)
    erase_disks(network, nodes)
    await asyncio.sleep(generator.uniform(0, 2))
    network.start_nodes(nodes)
    if generator.random() < 0.5:
        await asyncio.sleep(generator.uniform(0.05, 1))
        await crash_nodes(network, nodes, 0)


async def restore_minority_snapshots(network: Network, generator: Random) -> None:
    nodes = choose_minority(network, generator)
    pause = asyncio.create_task(pause_nodes(network, nodes, 0.1))
    await asyncio.sleep(0.05)
    for node in nodes:
        shutil.copytree(node.directory / "data", node.directory / "snapshot")
    await pause
    await asyncio.sleep(generator.uniform(1, 2.5) * network.period)
    erase_disks(network, nodes)
    for node in nodes:
        (node.directory / "snapshot").rename(node.directory / "data")
    network.start_nodes(nodes)


async def erase_disks_in_turn(network: Network, generator: Random) -> None:
    """Erase every disk, f at a time, each time as soon as the previous nodes sign again."""
    nodes = generator.sample(network.nodes, len(network.nodes))
    for start in range(0, len(nodes), network.fault_bound):
        erase_disks(network, nodes[start : start + network.fault_bound])
        network.start_nodes(nodes)
        if not await network.wait_until(lambda: all(node.is_signing() for node in nodes), 2 * network.period + 60):
            return


async def wait_for_status(network: Network, node: Node, condition: Callable[[Event], object]) -> None:
    """Poll `node` faster than its readers do, for at most two periods."""
    end = network.get_time() + 2 * network.get_current_period()
    while network.get_time() < end:
        code, status = await network.send_request(node, "status", "status?wait=0s")
        if code == 200 and condition(status):
            return
        await asyncio.sleep(0.01)


async def erase_disk_during_handover(network: Network, generator: Random) -> None:
    """f full nodes abstain after losing their disks, and another loses its disk between their round's decision and model.

    That model then needs the signatures of the successors, which may also crash.
    """
    observer, last_signer, *successors = generator.sample(network.full, network.fault_bound + 2)
    number = network.finalized_round + 2
    await wait_for_status(network, observer, lambda status: status["round"] >= number)
    erase_disks(network, successors)
    network.start_nodes(successors)
    await network.wait_until(lambda: all(shows_registration(node.status) for node in successors), network.period)
    # A decision that misses a registration leaves more than f full nodes abstaining in the next round.
    await asyncio.sleep(1.5)
    status = (await network.send_request(observer, "status", "status?wait=0s"))[1]
    if (status.get("round"), status.get("phase")) != (number, "open"):
        return
    await wait_for_status(network, observer, lambda status: status["decided_round"] >= number)
    if generator.random() < 0.3:
        await wait_for_status(network, last_signer, lambda status: status["finalized_round"] >= number)
    network.proxy.drop_connections([last_signer.index])
    erase_disks(network, [last_signer])
    network.record_event("handover", round=number, successors=[node.index for node in successors])
    if generator.random() < 0.5:
        await asyncio.sleep(generator.uniform(0, 0.2))
        await crash_nodes(network, successors, 0)
    network.start_nodes([last_signer])


# Departures


async def stop_after_update(network: Network, generator: Random) -> None:
    """A lab stops after its update, and returns after the decision. Meanwhile other full nodes fail or restart."""
    node = generator.choice([node for node in network.nodes if node.weight])
    await wait_for_queued_update(network, node)
    number = max(node.queued_updates, default=0)
    await network.stop_node(node)
    others = [other for other in network.full if other is not node]
    holders = generator.sample(others, network.fault_bound - node.is_full)
    if generator.random() < 0.5:
        await crash_nodes(network, holders, 0)
    else:
        await generator.choice(OUTAGES)(network, holders, network.period)
    await network.wait_until(lambda: network.decided_round >= number, network.get_current_period() + 60)
    network.start_nodes([node])


async def send_departures(network: Network, generator: Random) -> None:
    """Some labs send the notice. They then train on, stop for some rounds, crash or lose their disks."""
    nodes = generator.choice([choose_minority(network, generator), network.light])
    await asyncio.gather(*(network.send_request(node, "departure", "departure", "POST") for node in nodes))
    choice, seconds = generator.randrange(4), generator.uniform(1, 3) * network.period
    if choice == 1:
        await restart_nodes(network, nodes, seconds)
    elif choice == 2:
        await crash_nodes(network, nodes, generator.choice([0, seconds]))
    elif choice == 3:
        erase_disks(network, nodes)
        network.start_nodes(nodes)


# Model files


async def crash_before_fragment_write(network: Network, generator: Random) -> None:
    """Nodes crash once one of them has stored an aggregate, which precedes its signature and the fragment's file."""
    nodes = generator.choice([choose_minority(network, generator), network.full, network.nodes])
    directory, number = nodes[0].directory / "data" / "models", network.decided_round + 1
    end = network.get_time() + 2 * network.get_current_period()
    while not (directory / f"aggregate-{number}").exists() and network.get_time() < end:
        await asyncio.sleep(0.001)
    await asyncio.sleep(generator.choice([0, generator.uniform(0, 0.08)]))
    network.kill_nodes(nodes)
    await asyncio.sleep(generator.uniform(0, 1))
    network.start_nodes(nodes)


async def damage_model_files(network: Network, generator: Random) -> None:
    """About half of the model files of some nodes get a flipped bit or are truncated, perhaps during a restart."""
    nodes = choose_minority(network, generator)
    network.kill_nodes(nodes[: generator.choice([0, len(nodes)])])
    for node in nodes:
        names = []
        for path in sorted((node.directory / "data" / "models").iterdir()):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                if path.suffix != ".tmp" and (content := file.read()) and generator.random() < 0.5:
                    names.append(path.name)
                    offset = file.seek(generator.randrange(len(content)))
                    if generator.random() < 0.7:
                        file.write(bytes([content[offset] ^ 1]))
                    else:
                        file.truncate()
        network.record_event("model_damage", node=node.index, files=names)
    network.start_nodes(nodes)
