# Sourced by the test scripts. Runs commands in parallel, and prints the output of each when it ends.
stage_directory=$(mktemp -d)
trap 'rm -rf "$stage_directory"' EXIT
stage_pids=()

# Usage: start_stage FUNCTION
start_stage() {
  (
    start_seconds=$SECONDS
    ("$1") >"$stage_directory/$1" 2>&1 &
    wait $! && result=ok || result=FAIL
    flock "$stage_directory" sh -c 'cat "$1" && echo "$2"' sh "$stage_directory/$1" "=== $result: $1 ($((SECONDS - start_seconds)) s)"
    [ "$result" = ok ]
  ) &
  stage_pids+=($!)
}

# Fails if any stage has failed.
wait_for_stages() {
  local pid status=0
  for pid in "${stage_pids[@]}"; do
    wait "$pid" || status=1
  done
  stage_pids=()
  return "$status"
}
