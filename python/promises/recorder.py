"""Runs a network under load, and injects the faults of a profile one after another."""

import asyncio
import shutil
from dataclasses import dataclass
from pathlib import Path
from random import Random

from promises import clients, faults, operations
from promises.faults import Fault
from promises.network import FIRST_API_PORT, FIRST_PEER_PORT, Network
from promises.record import Event

_LINK_FAULTS: list[Fault] = [
    *(faults.cut_minority, faults.cut_minority_one_way, faults.cut_minority_partially),
    *(faults.cut_minority_repeatedly, faults.cut_between_full_nodes, faults.delay_minority),
]
_MINORITY_RESTARTS: list[Fault] = [
    *(faults.crash_minority, faults.restart_minority, faults.crash_repeatedly),
    *(faults.crash_hosts, faults.crash_after_publishing),
]
_MAJORITY_RESTARTS: list[Fault] = [faults.crash_majority, faults.crash_all, faults.restart_all, faults.restart_isolated]
_BOUNDED_FAULTS = [*_LINK_FAULTS, *_MINORITY_RESTARTS, faults.pause_minority, faults.interrupt_light_nodes]
_QUORUM_FAULTS = [
    *_MAJORITY_RESTARTS,
    *(faults.crash_full_nodes, faults.crash_all_and_start_in_turn, faults.pause_majority, faults.pause_all),
    *(faults.split_evenly, faults.reset_all_links),
]
PROFILES: dict[str, list[Fault]] = {
    "none": [],
    "minute": [faults.cut_minority_for_a_minute, faults.pause_minority_for_a_minute],
    "links": _LINK_FAULTS,
    "restarts": [*_MINORITY_RESTARTS, *_MAJORITY_RESTARTS, faults.restart_in_turn],
    "bounded": _BOUNDED_FAULTS,
    "quorum": _QUORUM_FAULTS,
    "mixed": _BOUNDED_FAULTS + _QUORUM_FAULTS,
    "gray": [
        *(faults.corrupt_minority_links, faults.throttle_minority, faults.crash_during_retries),
        *(faults.split_with_bridge, faults.split_into_ring),
    ],
    "resources": [faults.exhaust_descriptors, faults.fail_writes],
    "disks": [faults.erase_minority_disks, faults.restore_minority_snapshots, faults.erase_disks_in_turn],
    "handovers": [faults.erase_disk_during_handover],
    "departures": [faults.stop_after_update, faults.send_departures],
    "models": [faults.crash_before_fragment_write, faults.damage_model_files],
    "long": [faults.outlast_retention, faults.move_outage, faults.drop_minority_connections, faults.restart_in_turn],
    "uploads": [faults.interrupt_uploads, faults.interrupt_receivers, faults.reset_links_during_upload],
    "votes": [
        *(operations.vote_across_another_vote, operations.vote_on_recipe),
        *(operations.roll_back_model, operations.skip_lost_payloads),
    ],
    "joins": [operations.add_lab],
    "pins": [operations.fetch_pinned_checkpoint],
    "replays": [operations.replay_updates, *_MAJORITY_RESTARTS, faults.cut_minority, faults.pause_minority],
}
FAULTS = {fault.__name__: fault for profile in PROFILES.values() for fault in profile}


@dataclass(frozen=True)
class Options:
    """The seed fixes the faults, the weights and the updates, but not the scheduling."""

    binary: Path
    directory: Path
    profile: str = "bounded"
    faults: tuple[str, ...] = ()
    settings: tuple[str, ...] = ()
    seed: int = 1
    full_nodes: int = 7
    light_nodes: int = 3
    joiners: int = 0
    """Further light nodes, which are not in the genesis file. The profile `joins` adds them."""
    period: int = 12
    seconds: float = 240
    fragments: int = 1
    parameters: int = 16384
    """Of each fragment."""
    max_delay: float = 0.02
    early_share: float = 0.4
    light_uplink_mbit: float = 0
    unequal_capacities: bool = False
    harmful_lab: bool = False


async def wait_for_moment(network: Network, generator: Random) -> str:
    """Wait for a random time, or for a step of a round at a random full node, and return its name."""
    moment = generator.choice(["random", "random", "deciding", "deciding", "decided", "opened", "before_deadline"])
    node, lead = generator.choice(network.full), generator.uniform(0.1, 3)
    if moment == "random" or not node.status or node.state != "up":
        await asyncio.sleep(generator.uniform(0, network.period / 2))
        return "random"
    number, end = node.status["round"], network.get_time() + 1.5 * network.get_current_period()
    while network.get_time() < end:
        code, status = await network.send_request(node, "status", "status?wait=0s")
        if code != 200 or status["round"] > number:
            break
        has_come = {
            "deciding": status["phase"] != "open",
            "decided": status["decided_round"] >= number,
            "before_deadline": status["seconds_to_deadline"] < lead,
        }
        if has_come.get(moment):
            break
        await asyncio.sleep(0.02)
    return moment


async def inject_fault(network: Network, fault: Fault, generator: Random) -> None:
    moment = await wait_for_moment(network, generator)
    network.record_event("fault", name=fault.__name__, moment=moment)
    await fault(network, generator)


async def wait_for_recovery(network: Network) -> bool:
    """Return whether every node has finalized a further round, and signs, within the promised time."""
    target = network.decided_round + 1
    network.start_nodes(network.nodes)

    def has_recovered() -> bool:
        return all(node.is_signing() and node.status["finalized_round"] >= target for node in network.list_members())

    if await network.wait_until(has_recovered, operations.get_timeout(network)):
        return True
    keys = ("round", "phase", "stall_reason", "not_signing_reason")
    network.record_event("stall", cause=str([[node.status.get(key) for key in keys] for node in network.nodes]))
    return False


async def read_final_state(network: Network) -> None:
    last_round = min(node.status.get("finalized_round", 0) for node in network.list_members())
    pins = {(event["node"], event["round"]) for event in network.events if event["kind"] == "pin"}
    for index, number in pins:
        await network.request_round(network.nodes[index], "model", "models/{}", number)
    for node in network.nodes:
        for number in range(1, last_round + 1):
            code, document = await network.request_round(node, "round", "rounds/{}", number)
            if code == 200 and number in node.queued_updates and "reason" in document["decisions"][node.index]:
                path_format = f"rounds/{{}}/origins/{node.index}/explanation"
                for server in network.full:
                    await network.request_round(server, "explanation", path_format, number)
        await network.send_request(node, "ledger", f"ledger?last_round={last_round}")
        await network.send_request(node, "evidence", "evidence")
        await network.send_request(node, "network", "network")
    network.record_event("finish")


async def run_network(network: Network, options: Options, generator: Random) -> None:
    settings = {"stripes": str(generator.choice([1, 3, 4, 6, 9]))} | dict(s.split("=", 1) for s in options.settings)
    capacities = [generator.choice([50, 200, 1000, 5000]) for _ in network.nodes if options.unequal_capacities]
    await network.found(settings, capacities)
    if options.light_uplink_mbit:
        network.limit_uplinks(network.light, options.light_uplink_mbit)
    if options.harmful_lab:
        network.harmful_lab = min((node.weight, node.index) for node in network.nodes if node.weight)[1]
        network.record_event("harmful_lab", node=network.harmful_lab)
    for node in network.nodes:
        network.proxy.interfaces[node.index].delay_seconds = generator.uniform(0.001, options.max_delay)
        for reader in clients.READERS:
            network.spawn_task(reader(network, node, Random(f"{options.seed}/{node.index}/{reader.__name__}")))
        if node.weight:
            network.spawn_task(clients.run_trainer(network, node, clients.Workload(options.seed, options.early_share)))
    profile = [FAULTS[name] for name in options.faults] or PROFILES[options.profile]
    plan: list[Fault] = []
    while await wait_for_recovery(network) and network.get_time() < options.seconds:
        plan = plan or generator.sample(profile, len(profile))
        chosen = [plan.pop()] if plan else []
        chosen += [generator.choice(_BOUNDED_FAULTS)] if options.profile == "mixed" else []
        await asyncio.gather(*(inject_fault(network, fault, Random(generator.random())) for fault in chosen))
    await read_final_state(network)


async def record_history(options: Options) -> list[Event]:
    """Return the events of one run. `options.directory` must not exist, and keeps the nodes' logs."""
    generator, node_count = Random(options.seed), options.full_nodes + options.light_nodes + options.joiners
    weights = [generator.choice([1, 2, 3, 5, 8]) for _ in range(node_count)]
    if node_count > 5 and generator.random() < 0.5:
        weights[generator.randrange(options.full_nodes)] = 0
    if node_count > FIRST_API_PORT - FIRST_PEER_PORT:
        raise ValueError(f"the network has {node_count} nodes, expected at most {FIRST_API_PORT - FIRST_PEER_PORT}")
    options.directory.mkdir(parents=True)
    network = Network(
        options.binary,
        options.directory,
        options.full_nodes,
        weights,
        options.period,
        options.parameters,
        options.fragments,
    )
    for node in network.nodes[node_count - options.joiners :]:
        node.is_member = False
    try:
        await run_network(network, options, generator)
        events = list(network.events)
    finally:
        await network.close()
        for node in network.nodes:
            shutil.rmtree(node.directory / "data", ignore_errors=True)
    if network.errors:
        raise RuntimeError("a task of the recorder has failed:\n" + network.errors[0])
    return events
