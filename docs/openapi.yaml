openapi: 3.1.0
info:
  title: Jinhollow node API
  version: "1"
  description: The API that a lab's trainer and tools call on that lab's own node. api.md explains it.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: http://127.0.0.1:7100
security:
  - token: []

paths:
  /healthz:
    get:
      operationId: getHealth
      summary: Whether the process serves.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Whether the node is current. Otherwise the answer is 503 `not_current`.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: The node's state.
      description: >-
        While the node is not current, `phase` is none of `open`, `deciding`, `aggregating` and `paused`. In its first 10 s, a request
        without `wait` first waits up to 3 s to become current.
      parameters:
        - name: confirm
          in: query
          description: Ask a quorum first, so that the answer has every round finalized before the request, or is `not_current` after 20 s.
          schema: {type: boolean}
        - name: round
          in: query
          description: With `wait`, block until this round is open and the node is current. A timeout returns the current status.
          schema: {$ref: "#/components/schemas/Count"}
        - $ref: "#/components/parameters/Wait"
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/network:
    get:
      operationId: getNetwork
      summary: The settings, model description and roster of the open round.
      responses:
        "200":
          description: The configuration.
          content: {application/json: {schema: {$ref: "#/components/schemas/Network"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/recipe:
    get:
      operationId: getRecipe
      summary: A round's recipe, from the genesis file or from a vote.
      parameters:
        - {name: round, in: query, description: The default is the open round. A vote can still change the recipe of a later one., schema: {$ref: "#/components/schemas/Count"}}
        - {$ref: "#/components/parameters/Wait"}
      responses:
        "200":
          description: The file, unchanged.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rounds/{round}:
    get:
      operationId: getRound
      summary: A round's decisions and certificates. 404 until the decisions are certified and durable.
      parameters: [{$ref: "#/components/parameters/Round"}, {$ref: "#/components/parameters/Wait"}]
      responses:
        "200":
          description: The round document.
          content: {application/json: {schema: {$ref: "#/components/schemas/RoundDocument"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rounds/{round}/origins/{participant}:
    get:
      operationId: getOrigin
      summary: One decision with its Merkle proof and certificate.
      parameters:
        - $ref: "#/components/parameters/Round"
        - $ref: "#/components/parameters/Participant"
        - $ref: "#/components/parameters/Wait"
      responses:
        "200":
          description: The origin document.
          content: {application/json: {schema: {$ref: "#/components/schemas/OriginDocument"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/evidence:
    get:
      operationId: listEvidence
      summary: All equivocation evidence that the node holds.
      responses:
        "200":
          description: The evidence documents.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/EvidenceDocument"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rounds/{round}/update:
    put:
      operationId: publishUpdate
      summary: Publish the lab's update. An identical retry succeeds again.
      description: >-
        A retry also repairs a damaged stored copy. After the decision it is 409 `late` if the table says `missing`. A node that has
        lost its disk recognizes only an accepted update, and calls any other `late`.
      parameters: [{$ref: "#/components/parameters/Round"}]
      requestBody:
        required: true
        description: >-
          Base minus trained weights as safetensors, with exactly the rows of the round's fragment as F32, F16, BF16, F64, F8_E4M3 or F8_E5M2.
          It omits the kinds `alias` and `local`. Its `__metadata__` may have `steps`, and the `tokens` and mean `training_loss` since the
          previous update, which all members see and nobody verifies, and `scores` from computeScores.
        content: {application/octet-stream: {}}
      responses:
        "202":
          description: The update and its signed header are durable at this node. Only the round's decision says whether it counts.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [round, payload_hash, state]
                properties:
                  round: {$ref: "#/components/schemas/Count"}
                  payload_hash: {$ref: "#/components/schemas/Hash"}
                  state: {type: string, enum: [queued, accepted, excluded], description: "queued, unless the request repeats an update of a decided round."}
        default: {$ref: "#/components/responses/Error"}
  /v1/models/{round}:
    get:
      operationId: getModel
      summary: The weights after a round. 404 until they are certified, 410 once pruned.
      parameters: [{$ref: "#/components/parameters/Round"}, {$ref: "#/components/parameters/Wait"}, {$ref: "#/components/parameters/Range"}]
      responses:
        "200": {$ref: "#/components/responses/Weights"}
        "206": {$ref: "#/components/responses/Weights"}
        default: {$ref: "#/components/responses/Error"}
  /v1/models/{round}/fragments/{fragment}:
    get:
      operationId: getFragment
      summary: One fragment of the weights after a round, with the rows that `fragments` in the network lists.
      parameters:
        - $ref: "#/components/parameters/Round"
        - {name: fragment, in: path, required: true, schema: {$ref: "#/components/schemas/Count"}}
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Range"
      responses:
        "200": {$ref: "#/components/responses/Weights"}
        "206": {$ref: "#/components/responses/Weights"}
        default: {$ref: "#/components/responses/Error"}
  /v1/checkpoints/{round}:
    get:
      operationId: getCheckpoint
      summary: The weights and optimizer state after a round. 404 until they are certified, 410 once pruned.
      parameters: [{$ref: "#/components/parameters/Round"}, {$ref: "#/components/parameters/Wait"}, {$ref: "#/components/parameters/Range"}]
      responses:
        "200":
          description: A checkpoint file, which `genesis create --model` and `init --model` accept.
          content: {application/octet-stream: {}}
        "206":
          description: The requested range of it.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/models:
    get:
      operationId: listModels
      summary: The rounds whose model the node keeps.
      responses:
        "200":
          description: The rounds, ascending.
          content:
            application/json:
              schema:
                type: object
                required: [rounds]
                properties: {rounds: {type: array, items: {$ref: "#/components/schemas/Count"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/models/{round}/recompute:
    post:
      operationId: recomputeModel
      summary: Compute and sign the model of a stalled round again. 400 unless that is safe.
      parameters: [{$ref: "#/components/parameters/Round"}]
      responses:
        "202": {$ref: "#/components/responses/Recovery"}
        default: {$ref: "#/components/responses/Error"}
  /v1/models/{round}/skip:
    post:
      operationId: skipModel
      summary: Request that a stalled round leaves the model unchanged, which takes a quorum of requests. 400 unless that is safe.
      parameters: [{$ref: "#/components/parameters/Round"}]
      responses:
        "202": {$ref: "#/components/responses/Recovery"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pins:
    get:
      operationId: listPins
      summary: The rounds whose checkpoint is exempt from retention.
      responses:
        "200": {$ref: "#/components/responses/Pins"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pins/{round}:
    put:
      operationId: putPin
      summary: Keep a round's checkpoint until it is unpinned. 404 until it is certified, 410 if it is pruned and no peer supplies it.
      parameters: [{$ref: "#/components/parameters/Round"}]
      responses:
        "200": {$ref: "#/components/responses/Pins"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deletePin
      summary: Delete a pinned checkpoint.
      parameters: [{$ref: "#/components/parameters/Round"}]
      responses:
        "200": {$ref: "#/components/responses/Pins"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pins/{round}/checkpoint:
    put:
      operationId: restorePin
      summary: Pin a round from a file of getCheckpoint. 400 unless the file has the certified model hash.
      parameters: [{$ref: "#/components/parameters/Round"}]
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200": {$ref: "#/components/responses/Pins"}
        default: {$ref: "#/components/responses/Error"}
  /v1/proposals:
    get:
      operationId: listProposals
      summary: The pending changes of roster and settings. 503 `unavailable` if the node knows none and cannot read the stored ones.
      responses:
        "200":
          description: The proposals.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Proposal"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: postProposal
      summary: Propose a change with this full node's approval. Posting a pending amendment approves it.
      description: A node that is not current waits up to 10 s and then answers 503 `not_current`, as it does for an approval.
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [amendment], properties: {amendment: {type: string}}}}}
      responses:
        "200": {$ref: "#/components/responses/Proposal"}
        default: {$ref: "#/components/responses/Error"}
  /v1/proposals/expired:
    get:
      operationId: listExpiredProposals
      summary: The last 32 proposals that another change has ended, oldest first.
      responses:
        "200":
          description: The proposals, each with `expiry_reason`.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Proposal"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/proposals/{digest}/approval:
    put:
      operationId: putApproval
      summary: Approve a pending proposal. 503 `unavailable` if the node does not know it and cannot read the stored ones.
      parameters: [{name: digest, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}]
      responses:
        "200": {$ref: "#/components/responses/Proposal"}
        default: {$ref: "#/components/responses/Error"}
  /v1/departure:
    post:
      operationId: postDeparture
      summary: Send the notice that the lab is inactive after the open round, until its next accepted update.
      responses:
        "200":
          description: Full nodes have the notice. It has counted if that round's `activity` gives the lab `inactive`, or 30 `missing_rounds`.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [round], properties: {round: {$ref: "#/components/schemas/Count"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/delegation:
    put:
      operationId: putDelegation
      summary: Approve each proposal within the scopes that another full node approves.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Delegation"}}}
      responses:
        "200":
          description: The delegation is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Delegation"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteDelegation
      summary: Revoke the delegation.
      responses:
        "204": {description: The node signs no further approval for a delegate.}
        default: {$ref: "#/components/responses/Error"}
  /v1/rounds/{round}/contributions:
    get:
      operationId: getContributions
      summary: The updates that a finalized round applied, from its stored aggregate. 410 once that is deleted or if it precedes protocol version 3, and 503 while a damaged one is fetched again.
      parameters: [{$ref: "#/components/parameters/Round"}]
      responses:
        "200":
          description: One element of `labs` per accepted update of a lab that is not joining, and none if the round did not move the model.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [round, labs]
                properties:
                  round: {$ref: "#/components/schemas/Count"}
                  labs:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [participant, name, weight, steps, clip_factor, reputation, effect, agreement, response, anomaly]
                      properties:
                        participant: {$ref: "#/components/schemas/Count"}
                        name: {type: string}
                        weight: {$ref: "#/components/schemas/Count"}
                        steps: {$ref: "#/components/schemas/Count", description: "What the lab reported in its update's metadata, or 0."}
                        clip_factor: {type: number, description: The share of the update's norm that clipping kept.}
                        reputation: {type: number, minimum: 0, maximum: 1, description: The share of the weight with which the update counted.}
                        effect: {type: [number, "null"], description: "How much the lab's update of the previous round lowered the other labs' loss. 1 is the typical magnitude."}
                        agreement: {type: [number, "null"], description: "That update's inner product with theirs. 1 is the typical magnitude."}
                        response: {type: [number, "null"], description: "The same for the changes from the updates before."}
                        anomaly: {type: [number, "null"], description: "The evidence that it is a flip, noise, a replay or a copy. A sum of 2 over the rounds stops the credit."}
        default: {$ref: "#/components/responses/Error"}
  /v1/rounds/{round}/sample:
    get:
      operationId: getSample
      summary: The parameters that a probe of a finalized round covers. 410 if the node lacks the round's aggregate.
      parameters: [{$ref: "#/components/parameters/Round"}]
      responses:
        "200":
          description: "`tensors` is in the order of the round's fragment, and empty if the round did not move it."
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [round, tensors]
                properties:
                  round: {$ref: "#/components/schemas/Count"}
                  tensors:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [name, ranges]
                      properties:
                        name: {type: string}
                        ranges:
                          description: The first row-major index, among the fragment's rows of the tensor, of each range and one past its last, in ascending order.
                          type: array
                          items: {type: array, minItems: 2, maxItems: 2, items: {$ref: "#/components/schemas/Count"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rounds/{round}/scores:
    post:
      operationId: computeScores
      summary: Score the other labs' updates of a finalized round. The node stores nothing. 410 if it lacks the round's aggregate.
      parameters: [{$ref: "#/components/parameters/Round"}]
      requestBody:
        description: The probe. It is the lab's gradient at the model before the round, and then that at the model after it, each as little-endian float32 in the order of the sample. Without a body the node scores by the updates alone.
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: The entry `scores` for the `__metadata__` of the lab's next update of the same fragment.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [scores]
                properties:
                  scores: {type: string, contentEncoding: base64}
        default: {$ref: "#/components/responses/Error"}
  /v1/rounds/{round}/progress:
    get:
      operationId: getProgress
      summary: The number of outer steps from which a finalized round's model descends. Every node gives the same answer.
      parameters: [{$ref: "#/components/parameters/Round"}]
      responses:
        "200":
          description: A round that did not move the model adds none, and a rollback returns to its target's count.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [round, step_count]
                properties:
                  round: {$ref: "#/components/schemas/Count"}
                  step_count: {$ref: "#/components/schemas/Count"}
                  rollbacks:
                    type: array
                    description: Those that have taken effect by the end of the round, in ascending order.
                    items:
                      type: object
                      additionalProperties: false
                      required: [agreed_round, target_round]
                      properties:
                        agreed_round: {$ref: "#/components/schemas/Count"}
                        target_round: {$ref: "#/components/schemas/Count"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rounds/{round}/loss:
    put:
      operationId: reportLoss
      summary: Record the trainer's loss for the status page and the metrics.
      parameters: [{$ref: "#/components/parameters/Round"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Loss", unevaluatedProperties: false}}}
      responses:
        "204": {description: "Recorded, and saved within a minute. An omitted or null field keeps its earlier value."}
        default: {$ref: "#/components/responses/Error"}
  /v1/losses:
    get:
      operationId: listLosses
      summary: The losses reported for the latest 1,024 rounds.
      responses:
        "200":
          description: One element per round, ascending.
          content:
            application/json:
              schema:
                type: array
                items:
                  $ref: "#/components/schemas/Loss"
                  unevaluatedProperties: false
                  required: [round]
                  properties: {round: {$ref: "#/components/schemas/Count"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rounds/{round}/origins/{participant}/explanation:
    get:
      operationId: getExplanation
      summary: Why an update did or did not count. Only the decision is certified; the rest is a node's observation.
      parameters: [{$ref: "#/components/parameters/Round"}, {$ref: "#/components/parameters/Participant"}]
      responses:
        "200":
          description: The explanation.
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ledger:
    get:
      operationId: getLedger
      summary: One page of the credit per lab and round.
      parameters:
        - {name: first_round, in: query, schema: {$ref: "#/components/schemas/Count", default: 1}}
        - name: last_round
          in: query
          description: The default is the last round with a certified model. A node that is not current answers 503 for that, and for any later round.
          schema: {$ref: "#/components/schemas/Count"}
      responses:
        "200":
          description: Whole rounds, up to about 10,000 entries.
          content: {application/json: {schema: {$ref: "#/components/schemas/LedgerPage"}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: >-
        api-read.token permits GET, api.token also publishUpdate, reportLoss, computeScores and postDeparture, and api-vote.token
        every request.

  parameters:
    Round: {name: round, in: path, required: true, schema: {$ref: "#/components/schemas/Count"}}
    Participant: {name: participant, in: path, required: true, schema: {$ref: "#/components/schemas/Count"}}
    Range: {name: Range, in: header, description: One or more byte ranges., schema: {type: string, examples: [bytes=0-7]}}
    Wait:
      name: wait
      in: query
      description: Block for up to this long, and at most 10 minutes, until the resource exists.
      schema: {type: string, examples: [30s, 1.5m]}

  responses:
    Health:
      description: The condition holds.
      content: {application/json: {schema: {type: object, required: [status], properties: {status: {const: ok}}}}}
    Weights:
      description: Float32 safetensors, or the requested ranges of them.
      headers:
        ETag: {description: "The hash of the model or the fragment, in quotes.", schema: {type: string}}
      content: {application/octet-stream: {}, multipart/byteranges: {}}
    Proposal:
      description: The proposal with its approvals so far.
      content: {application/json: {schema: {$ref: "#/components/schemas/Proposal"}}}
    Recovery:
      description: The node has started.
      content:
        application/json:
          schema:
            type: object
            required: [round]
            properties: {round: {$ref: "#/components/schemas/Count"}}
    Pins:
      description: The pinned rounds, ascending.
      content:
        application/json:
          schema:
            type: object
            required: [rounds]
            properties:
              rounds: {type: array, items: {$ref: "#/components/schemas/Count"}}
              incomplete_rounds:
                description: Rounds whose pin lacks a fragment, after a crash or a lost file. The node completes them if a peer has it.
                type: array
                items: {$ref: "#/components/schemas/Count"}
    Error:
      description: An error. api.md gives each code's status. A failed precondition or range is `bad_request` with 412 or 416.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [code, message]
            properties:
              code:
                enum: [bad_request, invalid_update, unauthorized, forbidden, not_found, method_not_allowed, late,
                       already_published, round_not_open, banned, pruned, too_large, internal, unavailable, not_current]
              message: {type: string}

  schemas:
    Count: {type: integer, minimum: 0}
    Counts: {type: array, items: {$ref: "#/components/schemas/Count"}}
    Hash: {type: string, pattern: "^[0-9a-f]{64}$"}
    Hashes: {type: array, items: {$ref: "#/components/schemas/Hash"}}
    Signature: {type: string, pattern: "^[0-9a-f]{128}$"}

    NextRecipe:
      type: object
      description: Absent unless a vote has scheduled a recipe for a later round.
      additionalProperties: false
      required: [first_round, hash, bytes]
      properties:
        first_round: {$ref: "#/components/schemas/Count"}
        hash: {$ref: "#/components/schemas/Hash"}
        bytes: {$ref: "#/components/schemas/Count"}
    Delegation:
      type: object
      additionalProperties: false
      required: [delegate, scopes]
      properties:
        delegate: {$ref: "#/components/schemas/Count"}
        public_key: {$ref: "#/components/schemas/Hash", description: Only in a response. The delegation ends when the delegate has another key.}
        first_round: {$ref: "#/components/schemas/Count", description: Only in a response. The first round of the config under which the node has delegated.}
        scopes: {type: array, items: {enum: [timing, training, labs]}}
        round_period: {type: string, description: Only in a response. The scope `timing` covers half to four times this value.}
        straggler_timeout: {type: string, description: As `round_period`.}
    Activity:
      type: array
      description: The labs that are joining, provisional or inactive, or whose last entry is `missing`, in ascending order.
      items:
        type: object
        additionalProperties: false
        required: [participant]
        properties:
          participant: {$ref: "#/components/schemas/Count"}
          joining: {const: true}
          provisional: {const: true, description: "The lab counts, but is joining again in a round whose whole roster would take no step."}
          inactive: {const: true}
          missing_rounds: {type: integer, minimum: 1, maximum: 30}
    Status:
      type: object
      additionalProperties: false
      required: [round, phase, finalized_round, model_hash, fragment, fragment_hashes, seconds_to_deadline, network_id,
                 participant, full, decided_round, published, neighbor_count, membership, recent_rounds, alerts]
      properties:
        round: {$ref: "#/components/schemas/Count"}
        phase: {enum: [catching_up, waiting_for_quorum, open, deciding, aggregating, stalled, paused, ended, joining, removed, replaced]}
        finalized_round: {$ref: "#/components/schemas/Count", description: The last round with a certified model.}
        model_hash: {$ref: "#/components/schemas/Hash"}
        fragment: {$ref: "#/components/schemas/Count", description: The index of the fragment that `round` carries.}
        fragment_hashes: {$ref: "#/components/schemas/Hashes", description: Those of `model_hash`. That of a single fragment equals it.}
        checkpoint_download:
          type: object
          description: Present while the node catches up through a checkpoint.
          additionalProperties: false
          required: [model_round, received_bytes, total_bytes]
          properties:
            model_round: {$ref: "#/components/schemas/Count"}
            received_bytes: {$ref: "#/components/schemas/Count", description: Includes the fragments that the node already stores.}
            total_bytes: {$ref: "#/components/schemas/Count"}
        seconds_since_confirmation: {type: number, minimum: 0, description: "Since another full node confirmed that it has no further certificate, or since the start. About 1 on a connected node, until the run ends."}
        round_period_seconds: {type: number, description: "The period in force: round_period, or up to 8 times that after overloaded rounds."}
        seconds_to_deadline: {type: number, minimum: 0, description: An upper bound of the time until the full nodes stop taking headers. It only falls. The round period until round 1's timer starts.}
        seconds_to_publish: {type: number, minimum: 0, description: When the trainer should have sent its update.}
        network_id: {$ref: "#/components/schemas/Hash"}
        participant: {type: [integer, "null"], description: Null while `membership` is `joining`.}
        full: {type: boolean}
        decided_round: {$ref: "#/components/schemas/Count"}
        published: {type: boolean, description: Whether this lab has an update for `round`.}
        neighbor_count: {$ref: "#/components/schemas/Count"}
        not_signing_reason: {type: string}
        stall_reason: {type: string}
        current: {type: boolean, description: False if the network may be beyond `round`. `stall_reason` says why.}
        banned_through_round: {type: integer, description: The last round of this lab's ban. Absent if it is not banned.}
        upload_problem: {type: string, description: Present if the lab's update may be refused as unavailable. It states what the node has observed.}
        key_refused: {type: boolean, description: "Present if over f full nodes refuse the node's key, for 90 s if it has a peer: a vote has removed or replaced it while the node was offline."}
        conflict: {type: string, description: Present if a peer has shown a valid certificate of another history.}
        membership: {enum: [joining, member, removed, replaced], description: "`replaced`: the lab remains, with another key."}
        recent_rounds:
          type: array
          description: This lab's decisions in the last 10 rounds in which it could publish, oldest first.
          items:
            type: object
            additionalProperties: false
            required: [number, outcome, accepted_count, required_count, model_moved]
            properties:
              number: {$ref: "#/components/schemas/Count"}
              outcome: {enum: [accept, exclude]}
              reason: {enum: [missing, rejected, equivocation, banned]}
              accepted_count: {$ref: "#/components/schemas/Count", description: The accepted updates of all labs.}
              rejected_count: {$ref: "#/components/schemas/Count", description: The rejected updates of all labs.}
              required_count: {$ref: "#/components/schemas/Count", description: 'The fewest updates that can move the model, if they come from the heaviest labs.'}
              model_moved: {type: boolean, description: Also false after a rollback or a skipped aggregate and until the round's model is certified.}
              credit: {$ref: "#/components/schemas/Count", description: As in the ledger. Absent until the round's model is certified.}
              reputation: {type: number, description: As `credit`.}
              note: {type: string, description: Why the credit or the reputation is lower.}
              joining: {type: boolean, description: Present if the lab did not count in the round's aggregate.}
              lab: {$ref: "#/components/schemas/Count", description: The lab's participant number in that round.}
              unmoved_reason: {type: string, description: Why `model_moved` is false. Absent while the round may still move the model.}
              clip_factor: {type: number, description: The share of the norm that the aggregate kept. Only for the last finalized round.}
              clip_warning: {type: string, description: The likely cause of a `clip_factor` below 0.8.}
              undone: {type: boolean, description: Present if a rollback has removed the round from the model.}
        version: {type: string, description: The node's release.}
        protocol_version: {type: integer, description: The newest that the node's program has.}
        other_versions:
          type: array
          description: Up to 32 hosts that have dialed with another protocol version within the last minute. Not authenticated.
          items:
            type: object
            additionalProperties: false
            required: [host, protocol_version]
            properties:
              host: {type: string}
              protocol_version: {type: integer}
        weight: {$ref: "#/components/schemas/Count", description: This lab's weight in the roster.}
        total_weight: {$ref: "#/components/schemas/Count"}
        activity: {enum: [active, joining, inactive], description: This lab's state in the open round. Absent if it has no weight.}
        recipe_hash: {$ref: "#/components/schemas/Hash", description: Of the open round's recipe.}
        recipe_round: {$ref: "#/components/schemas/Count", description: The first round that had it.}
        next_recipe: {$ref: "#/components/schemas/NextRecipe"}
        delegation: {$ref: "#/components/schemas/Delegation"}
        silent_nodes: {type: array, items: {$ref: "#/components/schemas/Count"}, description: The full nodes without an event in the last two rounds. Only a full node knows any.}
        active_weight: {$ref: "#/components/schemas/Count", description: The weight of the labs that are neither joining nor inactive.}
        required_weight: {$ref: "#/components/schemas/Count", description: The accepted weight that moves the model.}
        last_rollback_unknown: {type: boolean, description: "True if the archive was unreadable or too slow, so that `last_rollback` and `undone` may be missing or outdated."}
        last_rollback:
          type: object
          additionalProperties: false
          required: [agreed_round, target_round]
          properties:
            agreed_round: {$ref: "#/components/schemas/Count", description: It ended with the model of `target_round`.}
            target_round: {$ref: "#/components/schemas/Count"}
        proposals:
          type: object
          additionalProperties: false
          required: [pending_count, unanswered_count, agreed_count, expired_count]
          properties:
            pending_count: {$ref: "#/components/schemas/Count"}
            unanswered_count: {$ref: "#/components/schemas/Count", description: Those that lack a quorum and this full node's approval.}
            agreed_count: {$ref: "#/components/schemas/Count", description: Those that have a quorum and wait for the end of a round.}
            expired_count: {$ref: "#/components/schemas/Count", description: Those with this full node's approval that another change has ended in the last 64 rounds.}
        waiting_for:
          $ref: "#/components/schemas/Counts"
          description: The full nodes that a stalled round lacks, or else those that the stalled node cannot reach.
        dial_errors:
          type: array
          description: The peers that the node has failed to reach within the last minute.
          items:
            type: object
            additionalProperties: false
            required: [peer, address, error]
            properties:
              peer: {$ref: "#/components/schemas/Count"}
              address: {type: string}
              error: {type: string}
        alerts: {type: array, items: {type: string}, description: "What needs an operator's attention. Untrusted text."}

    Network:
      type: object
      additionalProperties: false
      required: [network_id, config_digest, name, round_period_seconds, settings, model, fragments, members]
      properties:
        network_id: {$ref: "#/components/schemas/Hash"}
        config_digest: {$ref: "#/components/schemas/Hash", description: Identifies this roster and these settings.}
        name: {type: string}
        round_period_seconds: {type: number, description: As in the status. settings has round_period.}
        settings: {type: object, description: "The genesis file's [settings], as amended."}
        model:
          type: object
          additionalProperties: false
          required: [initial_hash, recipe_hash, recipe_bytes, tensors]
          properties:
            initial_hash: {$ref: "#/components/schemas/Hash"}
            initial_fragment_hashes: {$ref: "#/components/schemas/Hashes", description: Present with several fragments.}
            initial_format: {const: 1, description: Present if model 0 is a checkpoint of protocol version 1.}
            recipe_hash: {$ref: "#/components/schemas/Hash"}
            recipe_bytes: {$ref: "#/components/schemas/Count"}
            tensors:
              type: array
              items:
                type: object
                additionalProperties: false
                required: [name, shape]
                properties:
                  name: {type: string}
                  shape: {type: array, items: {$ref: "#/components/schemas/Count"}}
                  kind: {enum: [averaged, frozen, alias, local], description: Absent for a trained tensor. No update or model holds an alias or a local tensor.}
                  target: {type: string, description: The tensor of which an alias is a second name.}
        fragments:
          type: array
          description: For each fragment, its rows of each tensor, in the order of its parameter vector. A scalar has one row.
          items:
            type: array
            items:
              type: object
              additionalProperties: false
              required: [name, first_row, row_count]
              properties:
                name: {type: string}
                first_row: {$ref: "#/components/schemas/Count"}
                row_count: {$ref: "#/components/schemas/Count"}
        recipe_hash: {$ref: "#/components/schemas/Hash", description: Of the open round's recipe.}
        recipe_round: {$ref: "#/components/schemas/Count", description: The first round that had it.}
        next_recipe: {$ref: "#/components/schemas/NextRecipe"}
        activity: {$ref: "#/components/schemas/Activity", description: At the start of the open round.}
        pauses:
          type: array
          description: The paused rounds from protocol version 6 up to the open one, in ascending order.
          items:
            type: object
            additionalProperties: false
            required: [first_round, last_round]
            properties:
              first_round: {$ref: "#/components/schemas/Count"}
              last_round: {$ref: "#/components/schemas/Count"}
        addresses:
          type: object
          description: By participant, the address that this node dials where it differs from the roster's.
          additionalProperties: {type: string}
        members:
          type: array
          description: Indexed by participant.
          items:
            type: object
            additionalProperties: false
            required: [name, public_key, full]
            properties:
              name: {type: string, description: Untrusted text.}
              public_key: {$ref: "#/components/schemas/Hash"}
              address: {type: string}
              full: {type: boolean}
              weight: {type: integer, description: The lab's declared compute. Absent means 1.}
              capacity_mbit: {type: number, description: A full node's declared download rate. Absent means link_mbit.}
              removed: {type: boolean}

    Proposal:
      type: object
      additionalProperties: false
      required: [digest, amendment, approvers, quorum]
      properties:
        digest: {$ref: "#/components/schemas/Hash"}
        amendment: {type: string, description: Untrusted text.}
        approvers: {$ref: "#/components/schemas/Counts"}
        quorum: {$ref: "#/components/schemas/Count"}
        warnings: {type: array, items: {type: string}, description: Guarantees that the resulting roster and settings weaken.}
        expiry_reason: {type: string, description: Why another change has ended the proposal. Untrusted text.}

    LedgerPage:
      type: object
      additionalProperties: false
      required: [entries, last_round, next_round]
      properties:
        entries:
          type: array
          items:
            $ref: "#/components/schemas/Decision"
            unevaluatedProperties: false
            required: [round, name, public_key, credit, reputation]
            properties:
              round: {$ref: "#/components/schemas/Count"}
              name: {type: string, description: Untrusted text.}
              public_key: {$ref: "#/components/schemas/Hash"}
              credit: {$ref: "#/components/schemas/Count"}
              reputation: {type: number, minimum: 0, maximum: 1}
              note: {type: string, description: "What the lab's standing costs it, and why."}
        last_round: {$ref: "#/components/schemas/Count"}
        rounds:
          type: array
          description: What became of the accepted updates of each round in `entries`.
          items:
            type: object
            additionalProperties: false
            required: [round, model_moved, undone, paused]
            properties:
              round: {$ref: "#/components/schemas/Count"}
              time: {type: string, description: When this node saw the decision (RFC 3339). Not certified. Absent if it was not running.}
              model_moved: {type: boolean, description: False until the round's model is certified.}
              undone: {type: boolean, description: Whether a rollback has removed the round from the model.}
              paused: {type: boolean}
        next_round: {type: [integer, "null"], description: The next page's first_round. Null on the last page.}

    Explanation:
      anyOf:
        - $ref: "#/components/schemas/Decision"
        - description: The round is not decided yet.
          required: [participant, outcome]
          properties:
            participant: {$ref: "#/components/schemas/Count"}
            outcome: {const: pending}
            payload_hash: {$ref: "#/components/schemas/Hash"}
      unevaluatedProperties: false
      required: [round, name, source, full_node_count, timely, endorsers, short_stripes, refusals, advice, summary]
      properties:
        round: {$ref: "#/components/schemas/Count"}
        name: {type: string, description: Untrusted text.}
        source: {type: [integer, "null"], description: The full node whose observations follow. Null if none has any.}
        full_node_count: {$ref: "#/components/schemas/Count"}
        timely: {type: boolean}
        endorsers: {$ref: "#/components/schemas/Counts"}
        reputation: {type: number, description: "The lab's after the round, from 0 to 1. Absent until the model is certified."}
        short_stripes: {$ref: "#/components/schemas/Counts", description: The stripes with too few endorsements.}
        refusals:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [reason, refusers, value, limit, detail]
            properties:
              reason: {type: string}
              refusers: {$ref: "#/components/schemas/Counts"}
              value: {type: number}
              limit: {type: number}
              detail: {type: string}
        advice: {type: string}
        summary: {type: string}

    Loss:
      type: object
      properties:
        training_loss: {type: [number, "null"], description: The mean loss of the round's local steps.}
        validation_loss: {type: [number, "null"], description: The held-out loss of the model after the round.}

    Certificate:
      type: object
      additionalProperties: false
      required: [signatures]
      properties:
        signatures:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [signer, signature]
            properties:
              signer: {$ref: "#/components/schemas/Count"}
              signature: {$ref: "#/components/schemas/Signature"}

    Statement:
      type: object
      required: [network_id, round, previous_digest, table_root, bans_digest, config_digest, next_config_digest]
      properties:
        network_id: {$ref: "#/components/schemas/Hash"}
        round: {$ref: "#/components/schemas/Count"}
        previous_digest: {$ref: "#/components/schemas/Hash"}
        table_root: {$ref: "#/components/schemas/Hash"}
        bans_digest: {$ref: "#/components/schemas/Hash"}
        config_digest: {$ref: "#/components/schemas/Hash"}
        next_config_digest: {$ref: "#/components/schemas/Hash"}
        next_seed: {$ref: "#/components/schemas/Hash", description: Absent in a round of protocol version 1.}
        activity: {$ref: "#/components/schemas/Activity", description: After this round's table. Absent if it is empty.}
        sessions_digest: {$ref: "#/components/schemas/Hash", description: Absent in a round before protocol version 5.}
        next_period_state:
          type: object
          description: Absent before protocol version 5. The next round's period is round_period * 2^exponent.
          additionalProperties: false
          required: [exponent, cooldown]
          properties:
            exponent: {type: integer, minimum: 0, maximum: 3}
            cooldown: {type: integer, minimum: 0, maximum: 64}

    Decision:
      type: object
      required: [participant, outcome]
      properties:
        participant: {$ref: "#/components/schemas/Count"}
        outcome: {enum: [accept, exclude]}
        payload_hash: {$ref: "#/components/schemas/Hash"}
        reason: {enum: [missing, rejected, equivocation, banned]}
        repeat: {const: true, description: "Present if the accepted update earns no credit, because its lab was paid for it before."}
        tokens: {type: integer, minimum: 1, description: "What the lab reported with its accepted update. Nobody verifies it."}
        training_loss: {type: number, description: "Likewise."}
      if: {properties: {outcome: {const: accept}}}
      then: {required: [payload_hash]}
      else: {required: [reason]}

    Document:
      type: object
      description: protocol.md says how to verify a document.
      required: [format_version]
      properties:
        format_version: {enum: [1, 2, 3]}
        transitions:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [statement, certificate, amendment]
            properties:
              statement: {$ref: "#/components/schemas/Statement", unevaluatedProperties: false}
              certificate: {$ref: "#/components/schemas/Certificate"}
              amendment: {type: string}

    RoundDocument:
      allOf: [{$ref: "#/components/schemas/Document"}, {$ref: "#/components/schemas/Statement"}]
      unevaluatedProperties: false
      required: [decisions, certificate, model_hash, aggregate_root, model_certificate]
      properties:
        decisions: {type: array, items: {$ref: "#/components/schemas/Decision", unevaluatedProperties: false}}
        certificate: {$ref: "#/components/schemas/Certificate"}
        amendment: {type: string}
        model_hash: {oneOf: [{$ref: "#/components/schemas/Hash"}, {type: "null"}]}
        fragment_hashes: {$ref: "#/components/schemas/Hashes", description: Present with several fragments once the model is certified.}
        aggregate_root: {oneOf: [{$ref: "#/components/schemas/Hash"}, {type: "null"}]}
        standings:
          description: The labs whose reputation is below 255 or whose harm is above 0. Above a harm of 127 an update earns no credit.
          type: array
          items:
            type: object
            additionalProperties: false
            required: [participant, reputation, harm]
            properties:
              participant: {$ref: "#/components/schemas/Count"}
              reputation: {$ref: "#/components/schemas/Count"}
              harm: {$ref: "#/components/schemas/Count"}
        model_certificate: {oneOf: [{$ref: "#/components/schemas/Certificate"}, {type: "null"}]}

    OriginDocument:
      allOf:
        - $ref: "#/components/schemas/Document"
        - $ref: "#/components/schemas/Statement"
        - $ref: "#/components/schemas/Decision"
      unevaluatedProperties: false
      required: [proof, certificate]
      properties:
        proof: {type: array, items: {$ref: "#/components/schemas/Hash"}}
        certificate: {$ref: "#/components/schemas/Certificate"}

    EvidenceDocument:
      $ref: "#/components/schemas/Document"
      unevaluatedProperties: false
      required: [participant, round]
      oneOf: [{required: [headers]}, {required: [events]}]
      properties:
        participant: {$ref: "#/components/schemas/Count"}
        round: {$ref: "#/components/schemas/Count"}
        headers:
          type: array
          minItems: 2
          maxItems: 2
          items:
            type: object
            additionalProperties: false
            required: [participant, round, base_model_hash, payload_hash, signature]
            properties:
              participant: {$ref: "#/components/schemas/Count"}
              round: {$ref: "#/components/schemas/Count"}
              base_model_hash: {$ref: "#/components/schemas/Hash"}
              value_digest: {type: string, pattern: "^[0-9a-f]{32}$", description: "Absent before protocol version 5, as is repeat."}
              repeat: {type: boolean}
              tokens: {type: integer, minimum: 1}
              training_loss: {type: number}
              payload_hash: {$ref: "#/components/schemas/Hash"}
              signature: {$ref: "#/components/schemas/Signature"}
        events:
          type: array
          minItems: 2
          maxItems: 2
          items:
            type: object
            additionalProperties: false
            required: [creator, round, sequence, content_hash, signature]
            properties:
              creator: {$ref: "#/components/schemas/Count"}
              round: {$ref: "#/components/schemas/Count"}
              sequence: {$ref: "#/components/schemas/Count"}
              content_hash: {$ref: "#/components/schemas/Hash"}
              signature: {$ref: "#/components/schemas/Signature"}
