"""A response that is cut, or a node that restarts, ends no trainer."""

import gc
import http.client
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
import safetensors.torch
import torch
from localnet import REPOSITORY, Node
from regression import INITIAL, Job
from support import TIMEOUT_SECONDS, StartNetwork, start_thread
from test_end_states import approve_change, restart_node, start_round, wait_until_agreed
from test_lifecycle import wait_until

import jinhollow
from jinhollow.client import Body
from jinhollow.waiter import POLL_SECONDS, NodeWaiter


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


@pytest.mark.parametrize(
    ("status", "content_type", "body"),
    [
        (502, "application/json", '{"message": "no upstream"}'),
        (503, "application/json", "[]"),
        (404, "application/json", '{"code": 404, "message": "no route"}'),
        (404, "text/plain", "no route"),
        (429, "text/plain", "too many requests"),
    ],
)
def test_error_of_proxy_is_retried(status: int, content_type: str, body: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(TIMEOUT_SECONDS / 10)
        waiter = NodeWaiter(jinhollow.Client(f"http://127.0.0.1:{server.getsockname()[1]}", "token"))
        results = start_thread(lambda: [waiter.retry_request(waiter.client.get_network) for _ in range(2)])
        for code, text in [(200, "1"), (status, body), (200, "2")]:
            with server.accept()[0] as connection:
                connection.recv(1 << 16)
                header = f"HTTP/1.1 {code} \r\nContent-Type: {content_type}\r\nContent-Length: {len(text)}"
                connection.sendall(f"{header}\r\n\r\n{text}".encode())
        assert results.result(TIMEOUT_SECONDS) == [1, 2]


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


def test_failed_requests_keep_no_file_without_garbage_collector(
    start_network: StartNetwork, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("jinhollow.reporter.logger.disabled", True)  # The records of pytest would keep each error.
    nodes, job = start_network(INITIAL), Job()
    lab = job.open_lab(CuttingClient(nodes[3]), steps_per_round=2)
    gc.disable()
    try:
        for round_number in (1, 2, 3):
            others = start_round(nodes[:3], round_number)
            job.run_steps(2)
            others.result(TIMEOUT_SECONDS)
            for node in nodes:
                node.create_client().get_status(round_number + 1, TIMEOUT_SECONDS)
        assert len(lab._transfers._files) == 1
    finally:
        gc.enable()
        lab.abort()


class OutageClient(jinhollow.Client):
    """Cannot download a model for OUTAGE_SECONDS from its first attempt."""

    OUTAGE_SECONDS = 8
    _end_time = 0.0

    def open_fragment(self, *arguments: Any) -> AbstractContextManager[Any]:
        self._end_time = self._end_time or time.monotonic() + self.OUTAGE_SECONDS
        if time.monotonic() < self._end_time:
            raise ConnectionResetError
        return super().open_fragment(*arguments)


def test_outage_during_first_download_does_not_count_as_upload_time(start_network: StartNetwork) -> None:
    node = start_network(INITIAL, round_seconds=20)[0]
    lab = Job().open_lab(OutageClient(node.api_url, node.api_token))
    lab.abort()
    assert 0 < lab._leader.synchronizer._upload_estimate._seconds < OutageClient.OUTAGE_SECONDS


class SlowUploadClient(jinhollow.Client):
    """Sends an update for UPLOAD_SECONDS, and is told that it is late."""

    UPLOAD_SECONDS = 3

    def publish_update(self, round_number: int, update: Body) -> str:
        time.sleep(self.UPLOAD_SECONDS)
        raise jinhollow.ApiError(409, "late", f"the deadline of round {round_number} has passed")


def test_late_upload_gives_its_duration(start_network: StartNetwork) -> None:
    node, job = start_network(INITIAL)[0], Job()
    with job.open_lab(SlowUploadClient(node.api_url, node.api_token), close_timeout=0) as lab:
        job.run_steps(5)
    assert lab._leader.synchronizer._upload_estimate._seconds >= SlowUploadClient.UPLOAD_SECONDS


def test_only_repeated_failure_delays_retry() -> None:
    waiter = NodeWaiter(mock.Mock())
    waiter.stopped = mock.Mock(is_set=lambda: False)
    for failure_count in (1, 3):
        waiter.stopped.wait.reset_mock()
        assert waiter.retry_request(mock.Mock(side_effect=[*[ConnectionResetError] * failure_count, "body"])) == "body"
        assert waiter.stopped.wait.call_count == failure_count - 1


def test_wrong_url_raises_at_once() -> None:
    with socket.socket() as unused, pytest.raises(OSError, match="refused"):
        unused.bind(("127.0.0.1", 0))
        Job().open_lab(jinhollow.Client(f"http://127.0.0.1:{unused.getsockname()[1]}", "token"))


def read_shell_loop() -> str:
    return re.search(r"is this loop:\s+```sh(.*?)```", (REPOSITORY / "docs" / "api.md").read_text(), re.DOTALL)[1]


@pytest.mark.skipif(not (shutil.which("curl") and shutil.which("jq")), reason="needs curl and jq")
def test_documented_shell_loop_outlasts_restart_and_ends_with_run(
    start_network: StartNetwork, binary: Path, tmp_path: Path
) -> None:
    nodes = start_network(INITIAL)
    update = {name: 0.01 * torch.randn_like(tensor) for name, tensor in INITIAL.state_dict().items()}
    safetensors.torch.save_file(update, tmp_path / "prepared")
    approve_change(binary, nodes[:3], "roster", "propose", "--set=state=ended")
    wait_until_agreed(nodes)
    script, errors_file = 'my-trainer() { cp prepared "$2"; }' + read_shell_loop(), tmp_path / "errors"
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


@pytest.mark.skipif(not (shutil.which("curl") and shutil.which("jq")), reason="needs curl and jq")
def test_documented_shell_loop_repeats_request_after_truncated_header(tmp_path: Path) -> None:
    exchanges = [
        ("GET /v1/status?round=1", '{"phase": "open", "current": true, "round": 1, "finalized_round": 0}'),
        ("GET /v1/models/0", "weights"),
        ("PUT /v1/rounds/1/update", "{}"),
        ("GET /v1/status?round=2", '{"phase": "ended"}'),
    ]
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(TIMEOUT_SECONDS)

        def serve_requests() -> None:
            for expected_request, body in exchanges:
                for rest in ("", f"Content-Length: {len(body)}\r\n\r\n{body}"):
                    with server.accept()[0] as connection, connection.makefile("rb") as reader:
                        assert reader.readline().decode().startswith(expected_request)
                        headers = http.client.parse_headers(reader)
                        if "Expect" in headers:
                            connection.sendall(b"HTTP/1.1 100 Continue\r\n\r\n")
                        reader.read(int(headers.get("Content-Length", 0)))
                        connection.sendall(f"HTTP/1.1 200 OK\r\n{rest}".encode())

        result = start_thread(serve_requests)
        script = 'sleep() { :; }; my-trainer() { cp "$1" "$2"; }' + read_shell_loop()
        environment = os.environ | {"JINHOLLOW_API_URL": f"http://127.0.0.1:{server.getsockname()[1]}"}
        subprocess.run(["bash", "-c", script], cwd=tmp_path, env=environment, check=True, timeout=TIMEOUT_SECONDS)
        assert (tmp_path / "update.safetensors").read_text() == "weights"
        result.result(TIMEOUT_SECONDS)


@pytest.mark.skipif(not (shutil.which("curl") and shutil.which("jq")), reason="needs curl and jq")
def test_documented_shell_loop_ends_if_trainer_fails(start_network: StartNetwork, tmp_path: Path) -> None:
    environment = start_network(INITIAL)[0].get_environment()
    script = 'my-trainer() { return 1; }; curl() { case $* in */update*) kill $$;; esac; command curl "$@"; }'
    command = ["bash", "-c", script + read_shell_loop()]
    result = subprocess.run(command, cwd=tmp_path, env=environment, check=False, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1, "the loop has tried to upload"


@pytest.mark.skipif(not shutil.which("curl"), reason="needs curl")
def test_documented_shell_function_accepts_no_content(start_network: StartNetwork) -> None:
    node, function = start_network(INITIAL)[0], read_shell_loop().partition("round=1")[0]
    node.create_client().get_status(1, wait=TIMEOUT_SECONDS)
    request = """call -X PUT -d '{"training_loss": 1}' "$JINHOLLOW_API_URL/v1/rounds/1/loss" """
    script = "sleep() { exit 1; }" + function + request
    subprocess.run(["bash", "-c", script], env=node.get_environment(), check=True, timeout=TIMEOUT_SECONDS)


def test_stalled_status_request_does_not_delay_upload(start_network: StartNetwork) -> None:
    node, job = start_network(INITIAL)[0], Job()
    client, stalled, released = node.create_client(), threading.Event(), threading.Event()

    def stall_first_request(*arguments: Any) -> jinhollow.Status:
        if not stalled.is_set():
            stalled.set()
            released.wait(TIMEOUT_SECONDS)
        return jinhollow.Client.get_status(client, *arguments)

    with job.open_lab(client, close_timeout=0):
        client.get_status = stall_first_request
        assert stalled.wait(TIMEOUT_SECONDS)
        job.run_steps(5)
    is_published = node.create_client().get_status().published
    released.set()
    assert is_published


@pytest.mark.parametrize("stalled_arguments", [(0, 0), (2, POLL_SECONDS)], ids=["before_upload", "after_upload"])
def test_stalled_status_request_is_repeated(start_network: StartNetwork, stalled_arguments: tuple[int, float]) -> None:
    nodes, job = start_network(INITIAL), Job()
    client, stalled, released = nodes[3].create_client(), threading.Event(), threading.Event()

    def stall_one_request(round_number: int = 0, wait: float = 0) -> jinhollow.Status:
        if (round_number, wait) == stalled_arguments and not stalled.is_set():
            stalled.set()
            released.wait(TIMEOUT_SECONDS)
        return jinhollow.Client.get_status(client, round_number, wait)

    start_round(nodes[:3], 1)
    with job.open_lab(client, close_timeout=30) as lab:
        client.get_status = stall_one_request
        job.run_steps(10)
    released.set()
    assert stalled.is_set() and lab.results == [jinhollow.RoundResult(1, accepted=True, reason=None)]


def test_status_request_needs_no_new_thread(monkeypatch: pytest.MonkeyPatch, start_network: StartNetwork) -> None:
    waiter = NodeWaiter(start_network(INITIAL)[0].create_client())

    def refuse_thread(_: threading.Thread) -> None:
        raise RuntimeError("can't create new thread at interpreter shutdown")

    with monkeypatch.context() as patch:
        patch.setattr(threading.Thread, "start", refuse_thread)
        assert waiter.fetch_status().round == 1


ATEXIT_SCRIPT = """
import atexit, threading
from unittest import mock
import jinhollow
from regression import Job

atexit.register(lambda: (lab.close(), print(lab.results, lab.has_certified_weights)))
job = Job()
lab = job.open_lab(jinhollow.Client(), close_timeout=30)
job.run_steps(10)
threading.Thread.start = mock.Mock(side_effect=RuntimeError("can't create new thread at interpreter shutdown"))
"""


def test_atexit_handler_registered_before_lab_publishes_last_update(start_network: StartNetwork) -> None:
    nodes = start_network(INITIAL)
    start_round(nodes[:3], 1)
    options = {"cwd": Path(__file__).parent, "env": nodes[3].get_environment(), "timeout": TIMEOUT_SECONDS}
    output = subprocess.check_output([sys.executable, "-c", ATEXIT_SCRIPT], text=True, **options)
    assert output == f"{[jinhollow.RoundResult(1, accepted=True, reason=None)]} True\n"
