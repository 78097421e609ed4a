# A connection reset stopped a slow upload

Status: fixed

**Found by** a model-run tester of the core.

**How it showed.** A full node with an uplink of 1 Mbit/s got 202, and a proxy reset its connections 4 s later. It reconnected at once, but its update was `rejected`.

**Cause.** The set of own chunks that a neighbour was sent outlived the link, although the chunks in flight were lost. They counted as unacknowledged, so the
uplink counted as congested. A repeated request for them counted as a further copy, which a congested uplink defers.

**Fix.** The set belongs to the link. That also covers a neighbour that restarts without chunks that it had acknowledged.
The other state of a neighbour outlives the link on purpose: its quota, its failures and the limit on its closing proofs must not be reset by reconnecting.

**Cost.** Each new link is sent its whole request window again. That made repeated resets [exhaust the quota](bug-resets-exhaust-upload-quota.md) sooner.

**Test.** `TestUploadResumesAfterAConnectionReset`.
