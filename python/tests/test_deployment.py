"""Runs the files of deploy/ as their systems would: a light node with its trainer, which is pre-empted."""

import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest
import yaml
from localnet import REPOSITORY
from support import LAB_COUNT, LONG_ROUND_SECONDS, TIMEOUT_SECONDS, Trainer, create_model, start_thread
from test_lifecycle import wait_until
from test_tls import wait_until_listening

import jinhollow

# It publishes only on SIGTERM, because the period is long.
PROGRAM = """
import os, pathlib, time, torch
from support import Trainer
torch.distributed.init_process_group("gloo") if "RANK" in os.environ else None
trainer = Trainer(None, 1000 + os.getpid(), steps_per_round=None)
while True:
    trainer.run_steps(1)
    pathlib.Path(f"training-{trainer.lab.round}").touch()
    time.sleep(0.1)
"""


def list_process_tree(pid: int) -> list[int]:
    children: list[int] = []
    with suppress(FileNotFoundError, ProcessLookupError):  # The process may exit at any time, and so may each thread.
        for thread_directory in list(Path(f"/proc/{pid}/task").iterdir()):
            with suppress(FileNotFoundError, ProcessLookupError):
                children += map(int, (thread_directory / "children").read_text().split())
    return [pid, *(descendant for child in children for descendant in list_process_tree(child))]


def signal_processes(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def is_running(pid: int) -> bool:
    with suppress(FileNotFoundError, ProcessLookupError):
        return "State:\tZ" not in Path(f"/proc/{pid}/status").read_text()
    return False


@contextmanager
def start_job(command: list[Any], directory: Path, binary: Path) -> Iterator[subprocess.Popen[bytes]]:
    search_path = os.pathsep.join([str(binary.parent), str(Path(sys.executable).parent), os.environ["PATH"]])
    environment = os.environ | {"PATH": search_path, "PYTHONPATH": os.pathsep.join(sys.path)}
    with subprocess.Popen(command, cwd=directory, env=environment) as process:
        try:
            yield process
        finally:
            if process.poll() is None:
                signal_processes(list_process_tree(process.pid), signal.SIGKILL)


class SlurmJob:
    def __init__(self, directory: Path, api_address: str) -> None:
        self._config_file = directory / "node" / "node.toml"

    def prepare_command(self) -> list[Any]:
        shutil.rmtree(self._config_file.with_name("data"))
        return [REPOSITORY / "deploy" / "lab.sbatch", self._config_file, "train.py"]

    def check_probes(self) -> None:
        pass

    def preempt(self, pid: int) -> None:
        """Slurm sends the signal of --signal to the batch script, and then SIGTERM to every process.

        It repeats SIGTERM at the end of GraceTime, which may be in any phase of the stop.
        """
        signal_processes([pid, *list_process_tree(pid)], signal.SIGTERM)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while is_running(pid) and time.monotonic() < deadline:
            os.kill(pid, signal.SIGTERM)
            time.sleep(0.01)


class KubernetesJob:
    """Each mount is a directory, and the Secret has the files that docs/deployment.md names."""

    def __init__(self, directory: Path, api_address: str) -> None:
        text = (REPOSITORY / "deploy" / "kubernetes.yaml").read_text().replace("0.0.0.0:7100", api_address)
        text = re.sub(r" /(lab|identity)\b", rf" {directory}/\1", text.replace("7100", api_address.split(":")[1]))
        config_map, job = yaml.safe_load_all(text)
        self._pod, self._directory = job["spec"]["template"]["spec"], directory
        (identity := directory / "identity").mkdir()
        (identity / "node.toml").write_text(config_map["data"]["node.toml"].replace("/work/", f"{directory}/node/"))
        for name in re.findall(r"--from-file=(\S+)", (REPOSITORY / "docs" / "deployment.md").read_text()):
            Path(shutil.copy(directory / name, identity)).chmod(0o644)
        _, script, *arguments = self._pod["containers"][0]["args"]
        usage = subprocess.check_output([sys.executable, script.replace("/opt/jinhollow", str(REPOSITORY)), "--help"])
        assert all(f"{argument.split('=')[0]} ".encode() in usage for argument in arguments)

    def prepare_command(self) -> list[Any]:
        (self._directory / "lab").mkdir()
        subprocess.run(self._pod["initContainers"][0]["command"], check=True)
        return [*self._pod["containers"][0]["command"], "python", "train.py"]

    def check_probes(self) -> None:
        context = ssl.create_default_context(cafile=self._directory / "node" / "api.crt")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        for kind in ("startup", "liveness", "readiness"):
            probe = self._pod["containers"][0][f"{kind}Probe"]["httpGet"]
            opener.open("{scheme}://127.0.0.1:{port}{path}".format(**probe), timeout=TIMEOUT_SECONDS).close()

    def preempt(self, pid: int) -> None:
        os.kill(pid, signal.SIGTERM)


def run_command(binary: Path, directory: Path, arguments: str) -> None:
    subprocess.run([binary, *arguments.split()], cwd=directory, check=True)


def found_network(binary: Path, directory: Path, addresses: list[str]) -> None:
    """`addresses` start with the peer addresses of the full nodes. The last is that of the API of the light node."""
    labs = range(LAB_COUNT)
    jinhollow.save_model(create_model(), directory / "model.safetensors")
    (directory / "train.py").write_text(PROGRAM)
    for lab in labs:
        run_command(
            binary, directory, f"keygen --name {lab} --address {addresses[lab]} --key {lab}.key --entry {lab}.toml"
        )
    run_command(binary, directory, "keygen --name spot")
    entries = " ".join(f"{lab}.toml" for lab in [*labs, "lab"])
    run_command(binary, directory, f"genesis create --model model.safetensors --set round_period=4s {entries}")
    run_command(binary, directory, f"init node --api-tls-host localhost --api-address {addresses[-1]}")


@pytest.mark.parametrize("job_class", [SlurmJob, KubernetesJob])
def test_job_starts_with_empty_disk_and_keeps_update_when_preempted(
    binary: Path, tmp_path: Path, addresses: list[str], job_class: Any
) -> None:
    found_network(binary, tmp_path, addresses)
    job, labs = job_class(tmp_path, addresses[-1]), range(LAB_COUNT)

    with ExitStack() as stack:
        clients = []
        for lab in labs:
            run_command(
                binary,
                tmp_path,
                f"init {lab} --key {lab}.key --api-address {addresses[LAB_COUNT + lab]} --model model.safetensors",
            )
            stack.enter_context(start_job([binary, "node"], tmp_path / str(lab), binary))
            token = (tmp_path / str(lab) / "api.token").read_text()
            clients.append(jinhollow.Client(f"http://{addresses[LAB_COUNT + lab]}", token))
            wait_until_listening(clients[-1])
        process = stack.enter_context(start_job(job.prepare_command(), tmp_path, binary))
        own_client = jinhollow.Client(
            f"https://{addresses[-1]}", (tmp_path / "node" / "api.token").read_text(), tmp_path / "node" / "api.crt"
        )
        wait_until_listening(own_client)
        # The short period has ended the round that an empty disk costs. The long one outlasts the job.
        wait_until(lambda: (status := own_client.get_status()).current and not status.not_signing_reason)
        for lab in labs[:3]:
            run_command(
                binary, tmp_path, f"roster propose --config {lab}/node.toml --set round_period={LONG_ROUND_SECONDS}s"
            )
        wait_until(lambda: own_client.get_status().round_period_seconds == LONG_ROUND_SECONDS)
        round_number = own_client.get_status().decided_round + 1  # The status has its period before it opens.
        wait_until((tmp_path / f"training-{round_number}").exists)
        job.check_probes()
        assert not own_client.get_status().published

        job.preempt(process.pid)
        assert process.wait(TIMEOUT_SECONDS) == 1 and clients[0].get_status().decided_round < round_number
        for future in [start_thread(lambda lab: Trainer(clients[lab], lab).run_rounds(1), lab) for lab in labs]:
            future.result(TIMEOUT_SECONDS)
        assert clients[0].get_origin(round_number, LAB_COUNT)["outcome"] == "accept"


def test_node_exits_with_its_trainer(binary: Path, tmp_path: Path, addresses: list[str]) -> None:
    found_network(binary, tmp_path, addresses)
    for arguments, expected_code in ([binary, "status"], 0), (["false"], 1), (["absent-trainer"], 2):
        assert (
            subprocess.call([binary, "node", "--config=node/node.toml", "--", *arguments], cwd=tmp_path)
            == expected_code
        )


@pytest.mark.parametrize(
    ("flags", "ignored_signals", "signals", "expected_code"),
    [
        (["--stop-timeout=1s"], "TERM", [signal.SIGTERM], 1),
        ([], "TERM", [signal.SIGTERM, signal.SIGINT], 1),
        ([], "INT", [signal.SIGKILL], -signal.SIGKILL),
    ],
    ids=["timeout", "second signal", "killed node"],
)
def test_trainer_ends_with_its_node(
    binary: Path,
    tmp_path: Path,
    addresses: list[str],
    flags: list[str],
    ignored_signals: str,
    signals: list[int],
    expected_code: int,
) -> None:
    found_network(binary, tmp_path, addresses)
    # `touch` would be a third process in the tree.
    script = f"trap '' {ignored_signals}; : >started; exec sleep {2 * TIMEOUT_SECONDS}"
    command = [binary, "node", "--config=node/node.toml", *flags, "--", "sh", "-c", script]
    with start_job(command, tmp_path, binary) as process:
        wait_until((tmp_path / "started").exists)
        _, trainer_pid = list_process_tree(process.pid)
        for number in signals:
            assert is_running(trainer_pid)
            process.send_signal(number)
            time.sleep(0.5)
        assert process.wait(TIMEOUT_SECONDS) == expected_code
        wait_until(lambda: not is_running(trainer_pid))


def test_killed_launcher_leaves_no_rank(binary: Path, tmp_path: Path, addresses: list[str]) -> None:
    found_network(binary, tmp_path, addresses)
    script = f"setsid sleep {TIMEOUT_SECONDS} & echo $! >rank.pid; kill -KILL $$"
    with start_job([binary, "node", "--config=node/node.toml", "--", "sh", "-c", script], tmp_path, binary) as process:
        assert process.wait(TIMEOUT_SECONDS) == 1
    assert not is_running(int((tmp_path / "rank.pid").read_text()))


def test_failed_trainer_leaves_inherited_processes(binary: Path, tmp_path: Path, addresses: list[str]) -> None:
    found_network(binary, tmp_path, addresses)
    # The node inherits two children, and adopts a grandchild when the trainer kills its parent.
    script = f"""
        sleep {TIMEOUT_SECONDS} & echo $! >child.pid
        mkfifo ready
        sh -c 'sleep {TIMEOUT_SECONDS} & echo $! >grandchild.pid; echo >ready; wait' & parent_pid=$!
        read line <ready
        trainer="kill -KILL $parent_pid; while kill -0 $parent_pid; do sleep 0.1; done; exit 7"
        exec {binary} node --config=node/node.toml -- sh -c "$trainer"
    """
    exit_code = subprocess.call(["sh", "-c", script], cwd=tmp_path, timeout=TIMEOUT_SECONDS)
    pids = [int((tmp_path / name).read_text()) for name in ("child.pid", "grandchild.pid")]
    running_pids = [pid for pid in pids if is_running(pid)]
    for pid in running_pids:
        os.kill(pid, signal.SIGKILL)
    assert (exit_code, running_pids) == (1, pids)


def test_child_that_exits_before_trainer_starts_is_reaped(binary: Path, tmp_path: Path, addresses: list[str]) -> None:
    found_network(binary, tmp_path, addresses)
    program = (
        "import os, sys; pid = os.fork() or os._exit(0); os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT);"
        "os.execv(sys.argv[1], [*sys.argv[1:], f'while kill -0 {pid}; do sleep 0.1; done'])"
    )
    command = [sys.executable, "-c", program, binary, "node", "--config=node/node.toml", "--", "sh", "-c"]
    assert subprocess.call(command, cwd=tmp_path, timeout=TIMEOUT_SECONDS) == 0


def test_trainer_has_the_default_action_of_sigpipe(binary: Path, tmp_path: Path, addresses: list[str]) -> None:
    found_network(binary, tmp_path, addresses)
    command = [binary, "node", "--config=node/node.toml", "--", "grep", "SigIgn", "/proc/self/status"]
    ignored_mask = int(subprocess.check_output(command, cwd=tmp_path, timeout=TIMEOUT_SECONDS).split()[1], 16)
    assert not ignored_mask & 1 << (signal.SIGPIPE - 1)


def test_crash_has_no_exit_code_of_an_invalid_input(binary: Path, tmp_path: Path, addresses: list[str]) -> None:
    found_network(binary, tmp_path, addresses)
    node_command = f"ulimit -c 0; exec {binary} node --config=node/node.toml -- sh -c 'kill -SEGV $PPID; exec sleep 60'"
    assert subprocess.call(["sh", "-c", node_command], cwd=tmp_path, timeout=TIMEOUT_SECONDS) == -signal.SIGABRT


@pytest.mark.skipif(not shutil.which("openssl"), reason="needs openssl")
def test_trainer_trusts_an_issued_and_renewed_certificate(binary: Path, tmp_path: Path, addresses: list[str]) -> None:
    found_network(binary, tmp_path, addresses)
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    issue_command = (
        f"{request} -subj /CN=node -CA authority.crt -CAkey authority.key -keyout node/api.key -out node/api.crt "
        "-addext subjectAltName=DNS:localhost -addext basicConstraints=critical,CA:FALSE"
    )
    authority_command = f"{request} -subj /CN=authority -keyout authority.key -out authority.crt"
    subprocess.run(f"{authority_command} && {issue_command}", shell=True, cwd=tmp_path, check=True)
    program = (
        "import subprocess, jinhollow; client = jinhollow.Client(); client.get_json('/v1/network');"
        f"subprocess.run('{issue_command} && jinhollow status', shell=True, check=True); client.get_json('/v1/network')"
    )
    command = [binary, "node", "--config=node/node.toml", "--", "python", "-c", program]
    with start_job(command, tmp_path, binary) as process:
        assert process.wait(TIMEOUT_SECONDS) == 0
