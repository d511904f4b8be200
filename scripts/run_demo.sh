#!/bin/bash
# Trains the 20M model for a few steps on this repository's own text, as a cluster of worker
# processes behind emulated links, sized to the machine's cores. Each run replaces runs/demo.
set -euo pipefail
cd "$(dirname "$0")/.."
farpipe=${FARPIPE_BINARY:-build/farpipe}
output_directory=runs/demo
core_count=$(nproc)

# Every stage has a full-speed and a half-speed replica, and a third one if there are cores for it.
stage_count=$((core_count >= 16 ? 8 : core_count >= 8 ? 4 : 2))
speeds=(1.0 0.5)
((core_count < 3 * stage_count)) || speeds+=(1.0)
microbatch_count=$((core_count >= 24 ? 48 : core_count >= 2 ? 2 * core_count : 4))

replica_names=(a b c)
layers_per_stage=
workers=
for ((stage = 0; stage < stage_count; ++stage)); do
  layers_per_stage+="$((8 / stage_count)),"
  site=east
  ((stage < stage_count / 2)) || site=west
  for replica in "${!speeds[@]}"; do
    workers+="  { name = \"s$stage${replica_names[replica]}\", stage = $stage, site = \"$site\","
    workers+=" speed = ${speeds[replica]} },"$'\n'
  done
done

rm -rf "$output_directory"
mapfile -t text_files < <(find ./*.md docs src -name '*.md' -o -name '*.h' -o -name '*.cc' | sort)
"$farpipe" prepare "${text_files[@]}" --vocab-size 4096 --validation-fraction 0.05 \
  --output "$output_directory/corpus"

cat >"$output_directory/demo.toml" <<CONFIG
[model]
vocab_size = 4096
hidden_size = 512
intermediate_size = 640
num_attention_heads = 8
layers_per_stage = [${layers_per_stage%,}]

[data]
train = ["corpus/train_*.bin"]
validation = ["corpus/val_*.bin"]

[training]
steps = 12
microbatches = $microbatch_count
sequence_length = 1024
validation_microbatches = 4

[optimizer]
learning_rate = 0.01
warmup_steps = 3

[compression]
ratio = 8

[cluster]
workers = [
$workers]
links = [{ sites = ["east", "west"], mbit_per_second = 200, round_trip_ms = 40 }]
CONFIG

set -x
exec "$farpipe" launch "$output_directory/demo.toml" --output "$output_directory/run"
