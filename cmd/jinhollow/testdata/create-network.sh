#!/usr/bin/env bash
# Usage: create-network.sh BINARY OUTPUT.tar.xz [DELAY]
#
# Runs a network with the binary of a release from 0.2.0 to 0.5.0, pauses it, and archives the node directories with
# what the nodes reported. Labs 0 to 3 are founding full nodes. Lab 4 is banned, 5 is removed, 6 is a
# light node and 7 an added full node. Lab 3 is killed before the pause. From 0.3.0 on it also rolls back to round 8.
#
# With DELAY it does not pause, but kills all nodes that many seconds after the deadline of a round with updates. Whether
# that round is decided depends on the machine; the last line says so. SETTINGS may add to the genesis table, as in ", fragment_count = 2".
set -euo pipefail
binary=$(realpath "$1")
output=$(realpath "$2")
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; rm -rf "$directory"' EXIT
cd "$directory"

cat >scenario.toml <<END
seed = 1
labs = 8
full_nodes = 4
rounds = 8
genesis = {round_period = "3s", stripes = 3, outer_rate = 0.6, audit = {sketch_rounds = 64}${SETTINGS-}}
model = {parameters = 5000}
adversary = [{kind = "equivocate", nodes = "4", rounds = "2"}]
change = [{round = 2, add = "7", promote = "7"}, {round = 5, remove = "5"}]
END
"$binary" localnet --scenario scenario.toml --directory run

mkdir network network/expected
cp run/genesis.toml network
labs=(0 1 2 3 4 6 7)
for lab in "${labs[@]}"; do
  mkdir "network/$lab"
  cp -r run/*[-0]"$lab"/{data,lab.key,api*.token,node.toml} "network/$lab"
done
cd network

run_command() { "$binary" "${@:2}" -c "$1/node.toml"; }
wait_until_matches() { until run_command "${@:2}" 2>/dev/null | grep -E "$1" >/dev/null; do sleep 0.05; done; }
download() {
  curl -sf -H "Authorization: Bearer $(cat 0/api.token)" "http://$(sed -n "s/^api_address = '\(.*\)'/\1/p" 0/node.toml)$1"
}

node_ids=()
for lab in "${labs[@]}"; do
  "$binary" node -c "$lab/node.toml" 2>>../nodes.log &
  node_ids[lab]=$!
done
for lab in "${labs[@]}"; do
  wait_until_matches . "$lab" status
  "$binary" train -c "$lab/node.toml" &>/dev/null &
done
download '/v1/models/11?wait=60s' >/dev/null
run_command 0 model pin 8
run_command 0 model export --round 8 -o expected/pinned.safetensors
run_command 0 model export --round 8 --checkpoint -o expected/pinned.checkpoint
if [[ $("$binary" model --help) == *rollback* ]]; then
  for lab in 0 1 2 7; do run_command "$lab" model rollback 8; done
  wait_until_matches '^0 pending' 0 roster proposals
fi
wait_until_matches '"published": true' 3 status --json
kill -KILL "${node_ids[3]}"

# The pause follows a trained round that has no checkpoint, so a start must apply stored aggregates.
open_round=$(run_command 0 status --json | sed -n 's/.*"round": \([0-9]*\).*/\1/p' | head -n 1)
download "/v1/models/$open_round?wait=60s" >/dev/null
if [[ -z ${3-} ]]; then
  for lab in 0 1 2 7; do run_command "$lab" roster propose --set state=paused; done
  wait_until_matches 'state: paused' 0 roster show
fi
last_round=$(run_command 0 status --json | sed -n 's/.*"finalized_round": \([0-9]*\).*/\1/p')
run_command 0 model export -o expected/last.safetensors
run_command 0 model export --checkpoint -o expected/last.checkpoint
run_command 0 ledger export -o expected/ledger.csv
download /v1/models >expected/models.json || true # Release 0.2.0 has no list.
download /v1/evidence >expected/evidence.json
download /v1/rounds/2 >expected/round-2.json
download "/v1/rounds/$last_round" >expected/round-last.json
download "/v1/rounds/$last_round/origins/4" >expected/origin.json

if [[ -z ${3-} ]]; then
  # Without a quorum the last round stalls after its deadline, so the WALs hold signed events.
  kill "${node_ids[7]}"
  sleep 5
  kill $(jobs -pr)
else
  until [[ $(download /v1/status) == *'"phase":"deciding"'* ]]; do :; done
  sleep "$3"
  kill -KILL $(jobs -pr)
fi
wait
tar --create --xz --owner=0 --group=0 --file "$output" .
echo "the expected files are of round $last_round"
grep 'round decided' ../nodes.log | tail -n 1
