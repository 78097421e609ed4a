# Three API tokens

The docs told labs to copy `api.token` to the trainer's host and to Prometheus. With it alone, `roster propose --set state=ended` cast the lab's irrevocable vote.

| Option | Why not |
|---|---|
| Keep `api.token` for everything, and add narrower tokens | Every existing copy could still vote |
| Derive the narrower tokens from the wider by hashing | The existing token must become a narrow one, and one token could not be replaced alone |
| Sign votes with `lab.key` in the command | Pins and the recovery of a round would still need a token, and the command would have to run beside the key |
| **`api.token` reads and trains; the node creates two new files** | Chosen. Trainers continue, and a command with `--config` finds the voting token |

The new files are beside `node.toml`, not beside `api_token_file`, which may be on a file system that the trainer shares. `init` writes no new key into `node.toml`,
so the previous release still reads it. The scope follows from the method: an endpoint that changes state needs the voting token unless it is one of the trainer's two.
