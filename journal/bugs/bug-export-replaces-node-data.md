# An export replaced a node's data

Status: fixed

Found by a model-run tester of the operator's tools. `-o data/signer.json` replaced the signer's record, and so did any path in the archive, the WAL or
the pins. A genesis file, a configuration or a token without its usual extension was replaced too. `--report` had no check at all.

Cause: `checkReplaceable` knew only three extensions and PEM private keys.

Fix: `checkOutputPath` refuses the node's entries in a directory that holds `signer.json`, before and after resolving links, and any file that
parses as TOML. An export also refuses the tokens, the certificate and the `bootstrap_file` of its `--config`. Other files in a data directory
stay replaceable, since that may be the operator's working directory.

Rejected: replacing only files that look like an export. A script may overwrite a placeholder, or a file of another format.

Cost: no export goes into a subdirectory of the node. An existing output file of up to 16 MiB is read once, instead of 1 MiB.

Limits: a token without the extension `.token` is recognized only through `--config`. A subdirectory that is a link to another disk is recognized only through the link.

Tests: `TestExportReplacesNoFileOfTheNode`, `TestCommandsReplaceNoConfiguredFile`.
