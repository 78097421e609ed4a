"""Votes, rollbacks, skips, pins and replays, each with a fault at one of its steps."""

import asyncio
import json
import shutil
from random import Random
from typing import Any

from promises import faults
from promises.network import Network, Node

_CONCURRENT_FAULTS = [faults.crash_all, faults.crash_minority, faults.restart_all, faults.cut_minority]


def get_timeout(network: Network) -> float:
    return 3 * network.get_current_period() + 70


async def run_with_fault(network: Network, generator: Random, operation: Any) -> None:
    async def inject_fault(fault_generator: Random) -> None:
        await asyncio.sleep(fault_generator.uniform(0, fault_generator.choice([0.1, network.period])))
        await fault_generator.choice(_CONCURRENT_FAULTS)(network, fault_generator)

    await asyncio.gather(operation, inject_fault(Random(generator.random())))


async def repeat_request(network: Network, node: Node, kind: str, path: str, method: str, **fields: Any) -> Any:
    """Return the body of the first answer 200. Record a stall, and return None, if there is none in time."""
    end = network.get_time() + get_timeout(network)
    while network.get_time() < end:
        code, body = await network.send_request(node, kind, path, method, **fields)
        if code == 200:
            return body
        await asyncio.sleep(0.2)
    network.record_event("stall", cause=f"node {node.index} answers {method} {path} with {code} {body}")
    return None


def is_agreed(network: Network, amendment: str) -> bool:
    return any(document.get("amendment") == amendment for document in network.documents.values())


async def propose_amendment(network: Network, amendment: str, voters: list[Node]) -> str:
    """Collect the approvals of `voters`, and return the proposal's digest."""
    content = json.dumps({"amendment": amendment}).encode()
    proposal = await repeat_request(
        network, voters[0], "approval", "proposals", "POST", content=content, text=amendment
    )
    digest: str = proposal["digest"] if proposal else ""
    for voter in voters[1:] if proposal else []:
        await approve_amendment(network, amendment, digest, voter)
    return digest


async def approve_amendment(network: Network, amendment: str, digest: str, voter: Node) -> None:
    """An approval whose response was lost can have completed the quorum, and its proposal is then unknown."""
    path = f"proposals/{digest}/approval"
    request = asyncio.create_task(repeat_request(network, voter, "approval", path, "PUT", text=amendment))
    await network.wait_until(lambda: request.done() or is_agreed(network, amendment), 2 * get_timeout(network))
    request.cancel()


async def wait_for_agreement(network: Network, amendment: str) -> None:
    if not await network.wait_until(lambda: is_agreed(network, amendment), get_timeout(network)):
        network.record_event("stall", cause=f"no round agrees on {amendment!r}")


async def pass_amendment(network: Network, amendment: str, voters: list[Node]) -> None:
    await propose_amendment(network, amendment, voters)
    await wait_for_agreement(network, amendment)


async def vote_across_another_vote(network: Network, generator: Random) -> None:
    """A change of weight lacks one approval while another takes effect. That approval must then suffice."""
    amendments = []
    for node in generator.sample([node for node in network.nodes if node.weight], 2):
        node.weight = node.weight % 8 + 1
        member = f"[[set_member]]\nparticipant = {node.index}\nweight = {node.weight}\n"
        amendments.append(f'description = "after round {network.decided_round}"\n{member}')
    *voters, last_voter = generator.sample(network.full, network.quorum)
    digest = await propose_amendment(network, amendments[0], voters)
    other_voters = generator.sample(network.full, network.quorum)
    await run_with_fault(network, generator, pass_amendment(network, amendments[1], other_voters))
    await run_with_fault(network, generator, approve_amendment(network, amendments[0], digest, last_voter))
    await wait_for_agreement(network, amendments[0])


async def add_lab(network: Network, generator: Random) -> None:
    """A vote adds the next joiner, with a fault. That lab, or the nodes that serve it, then fail during its catch-up."""
    if joiner := next((node for node in network.nodes if not node.is_member), None):
        amendment = "[[add]]\n" + (network.directory / f"{joiner.index}.toml").read_text()
        voters = generator.sample(network.full, network.quorum)
        await run_with_fault(network, generator, pass_amendment(network, amendment, voters))
        joiner.is_member = True
        network.start_nodes([joiner])
    else:
        joiner = generator.choice(network.light)
        faults.erase_disks(network, [joiner])
        network.start_nodes([joiner])
    await asyncio.sleep(generator.uniform(0, 1))
    nodes = generator.choice([[joiner], generator.sample(network.full, network.fault_bound)])
    await generator.choice(faults.OUTAGES)(network, nodes, faults.choose_duration(network, generator))


async def vote_on_recipe(network: Network, generator: Random) -> None:
    """The recipe is for a past or a later round, so the next vote can replace it before it is in force."""
    first_round, text = network.decided_round + generator.randint(0, 8), json.dumps({"id": generator.getrandbits(32)})
    amendment = f"[recipe]\nround = {max(first_round, 1)}\ntext = '{text}'\n"
    voters = generator.sample(network.full, network.quorum)
    await run_with_fault(network, generator, pass_amendment(network, amendment, voters))


async def roll_back_model(network: Network, generator: Random) -> None:
    target, voters = max(1, network.finalized_round - generator.randint(1, 3)), network.full[:]
    generator.shuffle(voters)
    if document := await repeat_request(network, voters[0], "round", f"rounds/{target}", "GET", round=target):
        rollback = f'[rollback]\nround = {target}\nmodel_hash = "{document["model_hash"]}"\n'
        amendment = f'description = "after round {network.decided_round}"\n{rollback}'
        await run_with_fault(network, generator, pass_amendment(network, amendment, voters[: network.quorum]))


async def skip_lost_payloads(network: Network, generator: Random) -> None:
    """All nodes lose their payloads while a round is being decided. If it then gets no model, all ask for a skip."""
    node = generator.choice(network.full)
    while (await network.send_request(node, "status", "status?wait=0s"))[1].get("phase") != "deciding":
        await asyncio.sleep(0.01)
    number = node.status["round"]
    delay = max(interface.delay_seconds for interface in network.proxy.interfaces)
    await asyncio.sleep(generator.uniform(4, 14) * delay)
    network.kill_nodes(network.nodes)
    for other in network.nodes:
        shutil.rmtree(other.directory / "data" / "payloads")
    network.record_event("payload_loss")
    network.start_nodes(network.nodes)

    async def request_skips() -> None:
        end = network.get_time() + get_timeout(network)
        while network.finalized_round < number and network.get_time() < end:
            for voter in network.full:
                await network.send_request(voter, "skip", f"models/{number}/skip", "POST", round=number)
                await asyncio.sleep(0.05)
            await asyncio.sleep(2)

    await network.wait_until(lambda: network.decided_round >= number, get_timeout(network))
    await run_with_fault(network, generator, request_skips())


async def fetch_pinned_checkpoint(network: Network, generator: Random) -> None:
    """One full node pins a round. After retention has deleted that elsewhere, two other nodes pin it."""
    number, holder = network.finalized_round - 1 | 1, generator.choice(network.full)
    fetchers = generator.sample([node for node in network.nodes if node is not holder], 2)
    await repeat_request(network, holder, "pin", f"pins/{number}", "PUT", round=number)
    age = 12 * network.fragment_count
    await network.wait_until(lambda: network.finalized_round > number + age, (age + 1) * get_timeout(network))
    for node in fetchers:
        request = repeat_request(network, node, "pin", f"pins/{number}", "PUT", round=number)
        await run_with_fault(network, generator, request)
    await faults.crash_nodes(network, fetchers, 0)


async def replay_updates(network: Network, generator: Random) -> None:
    """Over half of the weight replays accepted updates for three rounds, which must not lengthen the period."""
    await network.wait_until(lambda: network.finalized_round > network.fragment_count + 2, 4 * get_timeout(network))
    total_weight, replayed_weight = sum(node.weight for node in network.nodes), 0
    for node in generator.sample(network.nodes, len(network.nodes)):
        # The first moved model ensures another base model, without which the replay would be a repeat.
        if replayed_weight <= total_weight / 2 and node.queued_updates.keys() >= set(
            range(1, network.fragment_count + 1)
        ):
            network.replaying_labs.add(node.index)
            replayed_weight += node.weight
    last_round = network.finalized_round + 4
    await network.wait_until(lambda: network.finalized_round >= last_round, 4 * get_timeout(network))
    network.replaying_labs.clear()
    await generator.choice(_CONCURRENT_FAULTS)(network, generator)
