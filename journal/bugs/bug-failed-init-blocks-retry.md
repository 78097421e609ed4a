# A failed `init` could not be repeated

Status: fixed

Found by a model-run tester of the operator's tools. After ENOSPC, `init` left `data` and some of its files. The retry was refused, with the advice to
start the node, which had no `node.toml`.

Cause: only an error inside the data directory was followed by a cleanup, and the other files were written in a map's order.

Fix: any error removes all that `init` has created, and `node.toml` is written last. A killed `init` still leaves files. The retry does not delete them,
because they could be those of a node whose configuration is elsewhere, and its message covers both cases.

Test: `configuration.txtar`, with a file size limit.
