"""The HTTP API of one node. docs/api.md is the reference."""

import json
import os
import ssl
import urllib.error
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass, fields
from http.client import HTTPException, HTTPResponse
from pathlib import Path
from typing import Any, cast

from jinhollow.encoding import EncodedUpdate, read_tensors
from jinhollow.errors import ApiError
from jinhollow.tensors import Tensors

DEFAULT_URL = "http://127.0.0.1:7100"
_SOCKET_TIMEOUT_SECONDS = 60.0
Body = bytes | bytearray | EncodedUpdate


@dataclass(frozen=True)
class Status:
    """The response of GET /v1/status."""

    round: int
    phase: str
    finalized_round: int
    model_hash: str
    seconds_to_deadline: float
    participant: int | None
    """None until the node's key is in the roster."""
    published: bool
    not_signing_reason: str = ""
    stall_reason: str = ""
    current: bool = True
    upload_problem: str = ""
    seconds_to_publish: float = 0
    round_period_seconds: float = 0
    recent_rounds: Sequence[Any] = ()
    decided_round: int = 0
    membership: str = "member"
    weight: int = 1
    key_refused: bool = False
    last_rollback: Any = None
    last_rollback_unknown: bool = False
    fragment: int = 0
    fragment_hashes: Sequence[str] = ()
    recipe_hash: str = ""
    recipe_round: int = 1
    next_recipe: Any = None
    checkpoint_download: Any = None

    @property
    def rollback_round(self) -> int:
        """The last round that ended with a rollback, or 0."""
        return int(self.last_rollback["agreed_round"]) if self.last_rollback else 0


def _check_header(response: HTTPResponse) -> None:
    """Raise HTTPException if the connection has closed inside the header, which http.client takes for its end."""
    if response.length is None and not response.chunked and not response.peek(1):
        raise HTTPException(f"the response with status {response.status} ends inside its header")


def _decode_json(body: bytes) -> Any:
    try:
        return json.loads(body)
    except ValueError as error:
        raise HTTPException(f"the response is cut or is not JSON: {body[:80]!r}") from error


def _build_opener(ca_file: Path | None) -> urllib.request.OpenerDirector:
    context = ssl.create_default_context(cafile=ca_file)
    # `ca_file` may be the node's own certificate, which an authority has issued.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    # The empty ProxyHandler keeps the token away from a proxy named in http_proxy.
    return urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))


class Client:
    """Calls one node without retrying. It is safe for concurrent use.

    `url`, `token` and `ca_file` (a PEM certificate to trust for an https URL) default to the environment variables
    JINHOLLOW_API_URL, JINHOLLOW_API_TOKEN and JINHOLLOW_API_CA. Methods raise ApiError for an error response, and
    OSError or http.client.HTTPException for a connection failure. `wait` is a server-side timeout in seconds.
    """

    _network_id: str | None = None

    def __init__(
        self, url: str | None = None, token: str | None = None, ca_file: str | os.PathLike[str] | None = None
    ) -> None:
        self.url = (url or os.environ.get("JINHOLLOW_API_URL") or DEFAULT_URL).rstrip("/")
        if not self.url.startswith(("http://", "https://")):
            raise ValueError(f"API URL {self.url!r} is not of the form http://HOST:PORT or https://HOST:PORT")
        self._token = (token or os.environ.get("JINHOLLOW_API_TOKEN", "")).strip()
        if not self._token:
            raise ValueError("no API token: pass token or set JINHOLLOW_API_TOKEN to the content of api.token")
        self._ca_file = Path(path).absolute() if (path := ca_file or os.environ.get("JINHOLLOW_API_CA")) else None
        self._ca_change_time = self._ca_file.stat().st_ctime_ns if self._ca_file else 0
        self._opener = _build_opener(self._ca_file)

    def _get_opener(self) -> urllib.request.OpenerDirector:
        """Read `ca_file` again after a renewal. While it is unreadable, its last certificates stay in force."""
        with suppress(OSError):
            if self._ca_file and (change_time := self._ca_file.stat().st_ctime_ns) != self._ca_change_time:
                self._opener, self._ca_change_time = _build_opener(self._ca_file), change_time
        return self._opener

    def get_status(self, round_number: int = 0, wait: float = 0) -> Status:
        """Return the status once round `round_number` is open, or after `wait` seconds."""
        document = self.get_json(f"/v1/status?round={round_number}&wait={wait:f}s", wait)
        # A successor run keeps the URL and the token, but numbers its rounds and participants anew.
        network_id = document.get("network_id")
        self._network_id = self._network_id or network_id
        if network_id != self._network_id:
            raise RuntimeError(f"the node now runs network {network_id}, not {self._network_id}; restart the trainer")
        return Status(**{field.name: document[field.name] for field in fields(Status) if field.name in document})

    def get_network(self) -> Any:
        """Return the network id, the settings and roster in force, and the model's tensor list."""
        return self.get_json("/v1/network")

    def get_recipe(self, wait: float = 30, *, round_number: int = 0) -> bytes:
        """Return the recipe of a round, by default the open one."""
        query = f"&round={round_number}" if round_number else ""
        return self._send("GET", f"/v1/recipe?wait={wait:f}s{query}", wait=wait)

    def get_round(self, round_number: int, wait: float = 0) -> Any:
        """Return the round document."""
        return self.get_json(f"/v1/rounds/{round_number}?wait={wait:f}s", wait)

    def get_origin(self, round_number: int, participant: int) -> Any:
        """Return one participant's decision with its Merkle proof and certificate."""
        return self.get_json(f"/v1/rounds/{round_number}/origins/{participant}")

    def get_explanation(self, round_number: int, participant: int) -> Any:
        """Return what the node knows about the causes of one participant's decision."""
        return self.get_json(f"/v1/rounds/{round_number}/origins/{participant}/explanation")

    def get_evidence(self) -> Any:
        """Return the list of evidence documents."""
        return self.get_json("/v1/evidence")

    def get_model(self, round_number: int, wait: float = 0) -> bytes:
        """Return the weights after round `round_number` as float32 safetensors."""
        return self._send("GET", f"/v1/models/{round_number}?wait={wait:f}s", wait=wait)

    def get_weights(self, round_number: int, wait: float = 0) -> Tensors:
        """Return the weights after round `round_number` as float32 tensors."""
        with self.open_model(round_number, wait) as response:
            return read_tensors(response)

    def open_model(self, round_number: int, wait: float = 0) -> AbstractContextManager[HTTPResponse]:
        """Return the result of get_model as a stream."""
        return self._open("GET", f"/v1/models/{round_number}?wait={wait:f}s", None, wait)

    def open_fragment(
        self, round_number: int, fragment_index: int, wait: float = 0
    ) -> AbstractContextManager[HTTPResponse]:
        """Like open_model, for the rows that one fragment has."""
        return self._open("GET", f"/v1/models/{round_number}/fragments/{fragment_index}?wait={wait:f}s", None, wait)

    def get_contributions(self, round_number: int) -> Any:
        """Return the weight, the step count and the clip factor of each update in a finalized round's aggregate."""
        return self.get_json(f"/v1/rounds/{round_number}/contributions")["labs"]

    def get_model_step_count(self, round_number: int) -> int:
        """Return the number of outer steps from which the model of a finalized round descends."""
        return int(self.get_json(f"/v1/rounds/{round_number}/progress")["step_count"])

    def get_rollbacks(self, round_number: int) -> dict[int, int]:
        """Return the target of each rollback up to a finalized round, by the round that ended with it."""
        rollbacks = self.get_json(f"/v1/rounds/{round_number}/progress").get("rollbacks", [])
        return {rollback["agreed_round"]: rollback["target_round"] for rollback in rollbacks}

    def publish_update(self, round_number: int, update: Body) -> str:
        """Queue base minus trained weights, as safetensors, and return the payload hash. A retry is idempotent."""
        result = _decode_json(self._send("PUT", f"/v1/rounds/{round_number}/update", update))
        return str(result["payload_hash"])

    def get_sample(self, round_number: int) -> dict[str, list[list[int]]]:
        """Return the ranges of each flattened tensor that a probe of a finalized round covers, in the probe's order."""
        tensors = self.get_json(f"/v1/rounds/{round_number}/sample")["tensors"]
        return {tensor["name"]: tensor["ranges"] for tensor in tensors}

    def compute_scores(self, round_number: int, probe: bytes) -> str:
        """Return the metadata entry `scores` of the next update. `probe` is the gradients before and after a round."""
        return str(_decode_json(self._send("POST", f"/v1/rounds/{round_number}/scores", probe))["scores"])

    def report_loss(
        self, round_number: int, *, training_loss: float | None = None, validation_loss: float | None = None
    ) -> None:
        """Record losses for the node's status page and metrics. They do not leave the node."""
        body = json.dumps({"training_loss": training_loss, "validation_loss": validation_loss}, allow_nan=False)
        self._send("PUT", f"/v1/rounds/{round_number}/loss", body.encode())

    def get_json(self, path: str, wait: float = 0) -> Any:
        """Return the decoded response of GET `path`."""
        return _decode_json(self._send("GET", path, wait=wait))

    def _send(self, method: str, path: str, body: Body | None = None, wait: float = 0) -> bytes:
        with self._open(method, path, body, wait) as response:
            return response.read()

    @contextmanager
    def _open(self, method: str, path: str, body: Body | None, wait: float) -> Iterator[HTTPResponse]:
        request = urllib.request.Request(self.url + path, cast(Any, body), method=method)
        if body is not None:
            request.add_unredirected_header("Content-Length", str(len(body)))
        request.add_unredirected_header("Authorization", f"Bearer {self._token}")
        try:
            with self._get_opener().open(request, timeout=_SOCKET_TIMEOUT_SECONDS + wait) as response:
                _check_header(response)
                yield response
        except urllib.error.HTTPError as error:
            with error:
                _check_header(cast(HTTPResponse, error.fp))
                content = error.read()
            document = _decode_json(content) if error.headers.get_content_type() == "application/json" else None
            match document:
                case {"code": str(code), "message": str(message)}:
                    raise ApiError(error.code, code, message) from None
            text = content.decode(errors="replace").strip()[:200]  # The response is not the node's, but a proxy's.
            raise ApiError(error.code, "unknown", f"{method} {request.full_url}: {text}") from None
        except OSError as error:
            error.add_note(f"The request was {method} {request.full_url}.")
            raise
