# One package, and one job for a node and its trainer

## The command in the wheel

| Option | Result |
|---|---|
| A Python entry point that executes the binary | Not built. It would import PyTorch for every command |
| A Go toolchain from PyPI as a build dependency | Not built. It is a third party's copy, and a trainer's host needs no node |
| **The static binary as a script of the wheel** | Chosen. `pip` puts it on `PATH` |

`pip install ./python` worked without Go, and must keep working. `pip` hides a build's warnings, so such a package gets a script that says why the command is missing.
The project's file is in the root, where a git URL and a source distribution find the Go sources, and `python/` has a backend of three lines that forwards to it.
The version is a file of the Python package, because `go:embed` follows no link and cannot reach a parent directory.

Under `qemu-aarch64`, two arm64 nodes and two amd64 nodes certified three rounds together, which needs equal models from both.

## Pre-emption

The first plan was a script that starts the node in the background and stops it after the trainer. But Slurm sends SIGTERM to every process of a job, and a node that has
no update then exits at once, before the trainer can publish. A shell cannot shield it, because Go reinstalls an ignored signal.

| Option | Result |
|---|---|
| A delay between the signal and the node's stop | Not built. The script cannot know whether its own signal would be the second, which stops a node at once |
| A sidecar container | Only Kubernetes has it |
| **`jinhollow node -- TRAINER`** | Chosen. The node forwards one signal, and drains when the trainer has exited. Both files are one command, and pass no token |

Only the first signal is forwarded: `torchrun` waits for its workers after two, and by its source not after three.
