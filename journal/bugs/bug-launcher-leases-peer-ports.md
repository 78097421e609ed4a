# The launcher leases the ports of its own nodes

Status: fixed

**Found by** a run on 75 hosts with `--hosts HOST:10000`.

**Symptom.** On every host a node ended with "address already in use".

**Cause.** The launcher leases the ports of the APIs from 10000 on, before any node listens, so it took the nodes' ports for free ones.

**Fix.** The lease skips the ports of all nodes' addresses. `TestPortLeaseAvoidsThePortsOfNodes` shows it.
