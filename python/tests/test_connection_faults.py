"""A response that is cut, or a node that restarts, ends no trainer."""

import http.client
import os
import re
import shutil
import signal
import socket
import subprocess
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

import pytest
import safetensors.torch
import torch
from localnet import REPOSITORY, Node
from regression import INITIAL, Job
from support import TIMEOUT_SECONDS, StartNetwork, start_thread
from test_end_states import approve_change, restart_node, start_round, wait_until_agreed
from test_lifecycle import wait_until

import jinhollow


@pytest.mark.parametrize("status", ["200 OK", "404 Not Found"])
@pytest.mark.parametrize("method_name", ["get_network", "get_recipe"])
def test_every_prefix_of_response_is_connection_error(status: str, method_name: str) -> None:
    body = '{"code": "not_found", "message": "none"}'
    response = f"HTTP/1.1 {status}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    with socket.create_server(("127.0.0.1", 0)) as server:
        client = jinhollow.Client(f"http://127.0.0.1:{server.getsockname()[1]}", "token")
        for length in range(len(response)):
            result = start_thread(getattr(client, method_name))
            with server.accept()[0] as connection:
                connection.recv(1 << 16)
                connection.sendall(response[:length].encode())
            with pytest.raises((OSError, http.client.HTTPException)):
                result.result(TIMEOUT_SECONDS)


class CuttingClient(jinhollow.Client):
    """Loses the first response to each path."""

    def __init__(self, node: Node) -> None:
        super().__init__(node.api_url, node.api_token)
        self._paths: set[str] = set()

    def _open(self, method: str, path: str, *arguments: Any) -> AbstractContextManager[Any]:
        if path not in self._paths:
            self._paths.add(path)
            raise http.client.IncompleteRead(b"")
        return super()._open(method, path, *arguments)


def test_every_request_of_lab_is_repeated(start_network: StartNetwork) -> None:
    nodes, job = start_network(INITIAL), Job()
    start_round(nodes[:3], 1)
    assert jinhollow.get_shard(CuttingClient(nodes[3])) == (3, 4)
    with job.open_lab(CuttingClient(nodes[3])) as lab:
        job.run_steps(10)
    assert lab.results == [jinhollow.RoundResult(1, accepted=True, reason=None)]


def test_wrong_url_raises_at_once() -> None:
    with socket.socket() as unused, pytest.raises(OSError, match="refused"):
        unused.bind(("127.0.0.1", 0))
        Job().open_lab(jinhollow.Client(f"http://127.0.0.1:{unused.getsockname()[1]}", "token"))


@pytest.mark.skipif(not (shutil.which("curl") and shutil.which("jq")), reason="needs curl and jq")
def test_documented_shell_loop_outlasts_restart_and_ends_with_run(
    start_network: StartNetwork, binary: Path, tmp_path: Path
) -> None:
    nodes, document = start_network(INITIAL), (REPOSITORY / "docs" / "api.md").read_text()
    loop = re.search(r"is this loop:\s+```sh(.*?)```", document, re.DOTALL)
    update = {name: 0.01 * torch.randn_like(tensor) for name, tensor in INITIAL.state_dict().items()}
    safetensors.torch.save_file(update, tmp_path / "prepared")
    approve_change(binary, nodes[:3], "roster", "propose", "--set=state=ended")
    wait_until_agreed(nodes)
    script, errors_file = 'my-trainer() { cp prepared "$2"; }' + loop[1], tmp_path / "errors"
    os.kill(nodes[3].pid, signal.SIGTERM)
    wait_until(lambda: subprocess.call(["curl", "-s", nodes[3].api_url], stdout=subprocess.DEVNULL))
    options = {"cwd": tmp_path, "env": nodes[3].get_environment()}
    with errors_file.open("w") as errors, subprocess.Popen(["bash", "-c", script], stderr=errors, **options) as shell:
        try:
            wait_until(errors_file.read_text)
            with restart_node(nodes[3]):
                start_round(nodes[:3], 1)
                assert shell.wait(TIMEOUT_SECONDS) == 0
                assert nodes[0].create_client().get_origin(1, 3)["outcome"] == "accept"
        finally:
            shell.kill()
