#!/usr/bin/env bash
# Usage: compare.sh OUTPUT_DIRECTORY [RUN_COUNT [CASE_NAME...]]
# Builds Ruvo, installs the peers, runs the cases in turn RUN_COUNT times (default 3), each on a new cluster, and writes
# OUTPUT_DIRECTORY/comparison.md and comparison.svg. It exits 1 if a run failed. See run_peer.sh for environment variables.
set -euo pipefail
source_directory=$(cd "$(dirname "$0")" && pwd)
project_directory=$(dirname "$source_directory")
run_peer=$source_directory/run_peer.sh
export WORK_DIRECTORY=${WORK_DIRECTORY:-${TMPDIR:-/tmp}/ruvo-peers}
export CPU_LIST=${CPU_LIST:-0-15}

if (($# == 0)) || [[ ! ${2:-3} =~ ^[1-9][0-9]*$ ]]; then
    sed -n '2,4p' "$0" >&2
    exit 2
fi
output_directory=$1
run_count=${2:-3}
case_names=("${@:3}")
if ((${#case_names[@]} == 0)); then
    case_names=({ruvo,valkey,postgres,nats}-{load,drain})
fi

run_ruvo() {
    "$project_directory/target/release/ruvo" bench --json --workload "$project_directory/workloads/$1.toml" \
        --relay-cpus "$CPU_LIST" --generator-cpus "$CPU_LIST" --dir "${DATA_PARENT_DIRECTORY:-$WORK_DIRECTORY}" "${@:2}"
}

run_peer_load() {
    "$run_peer" "$1" load --warmup-seconds 1 --window-seconds 4 --abort-p99-millis 600 --completion-timeout-seconds 4 "${@:2}"
}

run_case() {
    case $1 in
    ruvo-load) run_ruvo peer --find-capacity ;;
    ruvo-drain) run_ruvo backlog ;;
    valkey-load)
        VALKEY_PRIMARY_COUNT=8 run_peer_load valkey --publishers-per-primary 16 \
            --rates 2000,4000,8000,12000,14000,16000,18000,20000,22000,24000,26000,29000,32000,35000,38000,44000,52000
        ;;
    postgres-load)
        run_peer_load postgres --stream-count 4 \
            --rates 2000,4000,8000,10000,12000,14000,16000,18000,20000,22000,24000,28000,32000,38000,44000
        ;;
    nats-load) run_peer_load nats --rates 250,500,1000,1500,2000,2500 ;;
    valkey-drain) "$run_peer" valkey drain ;;
    postgres-drain | nats-drain) "$run_peer" "${1%-drain}" drain --stream-count 1 ;;
    nats-failover) "$run_peer" nats failover ;;
    *)
        echo "unknown case_name $1" >&2
        exit 2
        ;;
    esac
}

mkdir -p "$output_directory"
"$run_peer" install
cargo build --quiet --release --manifest-path "$project_directory/Cargo.toml" --target-dir "$project_directory/target"
python3 -m venv "$WORK_DIRECTORY/python"
"$WORK_DIRECTORY/python/bin/pip" install --quiet --disable-pip-version-check -r "$source_directory/requirements.txt"

exit_status=0
for ((run_index = 1; run_index <= run_count; run_index++)); do
    for case_name in "${case_names[@]}"; do
        echo "run $run_index of $run_count: $case_name" >&2
        result_path=$output_directory/$case_name.$run_index.jsonl
        if ! run_case "$case_name" >"$result_path"; then
            echo "run $run_index of $case_name failed" >&2
            mv "$result_path" "${result_path%.jsonl}.failed"
            exit_status=1
        fi
    done
done
"$WORK_DIRECTORY/python/bin/python" "$source_directory/summarize.py" "$output_directory"
exit $exit_status
