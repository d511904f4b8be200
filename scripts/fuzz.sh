#!/bin/bash
# Runs every fuzz target side by side, from its seed inputs. The arguments are libFuzzer's flags; the
# default is a short run that is the same every time. A failing input is saved in build-fuzz/.
#   scripts/fuzz.sh -max_total_time=600
set -eu
cd "$(dirname "$0")/.."
(($#)) || set -- -seed=1 -runs=5000

run_target() {
  local prefix=build-fuzz/$1
  rm -rf "$prefix-corpus"
  if build-fuzz/tests/fuzz/fuzz "--target=$1" "$prefix-corpus" "-artifact_prefix=$prefix-" \
    -malloc_limit_mb=128 -timeout=60 "${@:2}" >"$prefix.log" 2>&1; then
    echo "$1: $(tail -n 1 "$prefix.log")"
  else
    tail -n 60 "$prefix.log"
    return 1
  fi
}

process_ids=()
for target in boundary checkpoint commit_log event frame message shard; do
  run_target "$target" "$@" &
  process_ids+=($!)
done
exit_status=0
for process_id in "${process_ids[@]}"; do wait "$process_id" || exit_status=1; done
exit "$exit_status"
