import ssl
import subprocess
import time
from contextlib import ExitStack
from functools import partial
from http.server import HTTPServer, SimpleHTTPRequestHandler
from pathlib import Path

import pytest
from support import LAB_COUNT, LONG_ROUND_SECONDS, TIMEOUT_SECONDS, Trainer, create_model, start_thread

import jinhollow


def wait_until_listening(client: jinhollow.Client) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            client.get_status()
            return
        except OSError:
            assert time.monotonic() < deadline, f"{client.url} does not answer"
            time.sleep(0.1)


def test_network_founded_with_commands_trains_over_tls(binary: Path, tmp_path: Path, addresses: list[str]) -> None:
    def run_command(arguments: str) -> None:
        subprocess.run([binary, *arguments.split()], cwd=tmp_path, check=True)

    labs = range(LAB_COUNT)
    jinhollow.save_model(create_model(), tmp_path / "model.safetensors")
    for lab in labs:
        run_command(f"keygen --name {lab} --address {addresses[lab]} --key {lab}.key --entry {lab}.toml")
    entries = " ".join(f"{lab}.toml" for lab in labs)
    run_command(f"genesis create --model model.safetensors --set round_period={LONG_ROUND_SECONDS}s {entries}")

    with ExitStack() as stack:
        clients = []
        for lab in labs:
            address, directory = addresses[LAB_COUNT + lab], tmp_path / str(lab)
            # The other nodes fetch the initial model from node 0.
            model_flag = "--model model.safetensors" if lab == 0 else ""
            run_command(f"init {lab} --key {lab}.key --api-address {address} --api-tls-host lab.example {model_flag}")
            process = stack.enter_context(subprocess.Popen([binary, "node"], cwd=directory))
            stack.callback(process.terminate)
            token = (directory / "api.token").read_text()
            clients.append(jinhollow.Client(f"https://{address}", token, directory / "api.crt"))
            wait_until_listening(clients[-1])

        with pytest.raises(OSError, match="CERTIFICATE_VERIFY_FAILED"):
            jinhollow.Client(clients[0].url, "token", tmp_path / "1" / "api.crt").get_status()
        futures = [start_thread(lambda lab: Trainer(clients[lab], lab).run_rounds(2), lab) for lab in labs]
        assert all(future.result(TIMEOUT_SECONDS).list_accepted_rounds() == [1, 2] for future in futures)


@pytest.mark.quick
def test_client_keeps_authority_of_deleted_ca_file(tmp_path: Path) -> None:
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=node "
        "-addext subjectAltName=IP:127.0.0.1 -keyout api.key -out api.crt"
    )
    subprocess.run(command.split(), cwd=tmp_path, check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "api.crt", tmp_path / "api.key")
    (tmp_path / "status").write_text("[1]")
    with HTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path)) as server:
        server.socket, server.timeout = context.wrap_socket(server.socket, server_side=True), TIMEOUT_SECONDS
        client = jinhollow.Client(f"https://127.0.0.1:{server.server_port}", "token", tmp_path / "api.crt")
        (tmp_path / "api.crt").unlink()
        start_thread(server.handle_request)
        assert client.get_json("/status") == [1]
    with pytest.raises(FileNotFoundError):
        jinhollow.Client(client.url, "token", tmp_path / "api.crt")
