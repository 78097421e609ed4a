"""docs/openapi.yaml, against the responses of running nodes."""

import json
import urllib.error
import urllib.request
from typing import Any

import jsonschema
import openapi_spec_validator
import pytest
import safetensors.torch
import torch
import yaml
from localnet import REPOSITORY, Node
from support import AdversarialRun, StartNetwork

DESCRIPTION = yaml.safe_load((REPOSITORY / "docs" / "openapi.yaml").read_text())
GET_PATHS = [path for path, operations in DESCRIPTION["paths"].items() if "get" in operations and "/v1/" in path]


def call_operation(node: Node, method: str, path: str, body: bytes | None = None, **values: Any) -> tuple[int, Any]:
    """Send a request, check the response against the description, and return its status and content."""
    request = urllib.request.Request(node.api_url + path.format(fragment=0, **values), body, method=method.upper())
    request.add_header("Authorization", f"Bearer {values.get('token', node.api_token)}")
    try:
        response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        content = response.read()
    described = DESCRIPTION["paths"][path][method]["responses"][
        str(response.status) if response.status < 400 else "default"
    ]
    if "$ref" in described:
        described = DESCRIPTION["components"]["responses"][described["$ref"].rpartition("/")[2]]
    if "content" not in described:
        assert content == b""
    elif schema := described["content"][response.headers.get_content_type()].get("schema"):
        content = json.loads(content)
        jsonschema.Draft202012Validator(schema | {"components": DESCRIPTION["components"]}).validate(content)
    return response.status, content


def test_description_is_valid_openapi() -> None:
    openapi_spec_validator.validate(DESCRIPTION)


@pytest.mark.parametrize("path", GET_PATHS)
def test_get_matches_description(adversarial_run: AdversarialRun, path: str) -> None:
    node = adversarial_run.node
    # The model of a later round may be pruned by now.
    round_number = 0 if path.startswith(("/v1/models", "/v1/checkpoints")) else adversarial_run.rounds[-1]["round"]
    if path.endswith(("/contributions", "/sample")):  # Both read the aggregate, which is pruned too.
        round_number = node.create_client().get_status().finalized_round
    for participant in (0, 4, 5):
        assert call_operation(node, "get", path, round=round_number, participant=participant)[0] == 200
    assert call_operation(node, "get", path, round=1, participant=0, token="wrong")[0] == 401
    if "{round}" in path:
        assert call_operation(node, "get", path, round=10**6, participant=0)[0] == 404
        assert call_operation(node, "get", path, round="first", participant=0)[0] == 400


@pytest.mark.parametrize("path", ["/healthz", "/readyz"])
def test_probe_matches_description(adversarial_run: AdversarialRun, path: str) -> None:
    assert call_operation(adversarial_run.node, "get", path, token="wrong") == (200, {"status": "ok"})


def start_open_network(start_network: StartNetwork) -> Node:
    """Return a node that is signing in round 1."""
    node = start_network(torch.nn.Linear(64, 64, bias=False))[0]
    while (status := node.create_client().get_status(2, wait=0.1)).phase != "open" or status.not_signing_reason:
        assert status.round == 1
    return node


def test_put_matches_description(start_network: StartNetwork) -> None:
    node = start_open_network(start_network)

    def publish_update(round_number: int, weight: torch.Tensor) -> tuple[int, str | None]:
        body = safetensors.torch.save({"weight": weight})
        status, content = call_operation(node, "put", "/v1/rounds/{round}/update", body, round=round_number)
        return status, content.get("code")

    update = torch.full((64, 64), 0.01)
    assert publish_update(1, update[:1]) == (400, "invalid_update")
    assert publish_update(2, update) == (409, "round_not_open")
    assert publish_update(1, update) == publish_update(1, update) == (202, None)
    assert publish_update(1, -update) == (409, "already_published")
    explanation_path = "/v1/rounds/{round}/origins/{participant}/explanation"
    assert call_operation(node, "get", explanation_path, round=1, participant=0)[1]["outcome"] == "pending"
    assert call_operation(node, "put", "/v1/rounds/{round}/loss", b'{"training_loss": 2.5}', round=1)[0] == 204
    assert call_operation(node, "get", "/v1/losses")[1] == [{"round": 1, "training_loss": 2.5}]
    assert call_operation(node, "put", "/v1/pins/{round}", round=0) == (200, {"rounds": [0]})
    assert call_operation(node, "delete", "/v1/pins/{round}", round=0) == (200, {"rounds": []})
    assert call_operation(node, "put", "/v1/pins/{round}/checkpoint", b"no checkpoint", round=0)[0] == 400


def test_proposals_match_description(start_network: StartNetwork) -> None:
    node = start_open_network(start_network)
    body = json.dumps({"amendment": "[settings]\nban_rounds = 5\n"}).encode()
    status, proposal = call_operation(node, "post", "/v1/proposals", body)
    assert (status, proposal["approvers"]) == (200, [0])
    assert call_operation(node, "put", "/v1/proposals/{digest}/approval", digest=proposal["digest"]) == (200, proposal)
    assert call_operation(node, "get", "/v1/proposals") == (200, [proposal])
    assert call_operation(node, "post", "/v1/proposals", b'{"amendment": "unknown = 1"}')[0] == 400
