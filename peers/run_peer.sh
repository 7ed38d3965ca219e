#!/usr/bin/env bash
# Usage: run_peer.sh install
#        run_peer.sh nats|valkey|postgres load|drain|failover [driver options]
# Each measurement starts a new cluster on 127.0.0.1, then stops it and deletes its data.
# Environment: WORK_DIRECTORY, DATA_PARENT_DIRECTORY, CPU_LIST, NATS_SYNC_INTERVAL (always, or the default 2m),
# NATS_GOMAXPROCS, VALKEY_PRIMARY_COUNT, VALKEY_IO_THREADS, DEBIAN_MIRROR, TIMEOUT_SECONDS.
set -euo pipefail
source_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=${WORK_DIRECTORY:-${TMPDIR:-/tmp}/ruvo-peers}
program_directory=$work_directory/programs
export CARGO_TARGET_DIR=$work_directory/target
taskset -cp "${CPU_LIST:-0-15}" $$ >/dev/null
ulimit -n "$(ulimit -Hn)"
process_ids=()
ports=()
stop_signal=KILL

install_programs() {
    mkdir -p "$program_directory"
    if [[ ! -x $program_directory/valkey/bin/valkey-server ]]; then
        rm -rf "$program_directory/valkey"
        micromamba create -q -y -p "$program_directory/valkey" -c conda-forge valkey-server
    fi
    if [[ ! -d $program_directory/nats ]]; then
        # Debian 12 has nats-server 2.9, which lacks sync_interval. Unpack the package of
        # Debian unstable with separate APT state; the system configuration is unchanged.
        local apt_directory=$work_directory/apt
        # shellcheck disable=SC2016 # APT expands the format.
        local mirror=${DEBIAN_MIRROR:-$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | sed -n 1p)}
        : "${mirror:?no Debian mirror found: run apt-get update or set DEBIAN_MIRROR}"
        mkdir -p "$apt_directory"/{lists/partial,cache}
        echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror sid main" >"$apt_directory/sources.list"
        local apt_options=(-o "Dir::Etc::SourceList=$apt_directory/sources.list" -o Dir::Etc::SourceParts=-
            -o "Dir::State::Lists=$apt_directory/lists" -o "Dir::Cache=$apt_directory/cache")
        apt-get -qq "${apt_options[@]}" update
        (cd "$apt_directory" && apt-get -qq "${apt_options[@]}" download nats-server && dpkg -x nats-server_*.deb "$program_directory/nats")
    fi
    if ! compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null; then
        echo "PostgreSQL is missing: run apt-get install postgresql" >&2
        exit 1
    fi
    cargo build --quiet --locked --release --manifest-path "$source_directory/Cargo.toml"
}

wait_until() {
    for _ in {1..300}; do
        if "$@" >/dev/null 2>&1; then return; fi
        sleep 0.1
    done
    echo "timeout after 30 s: $*" >&2
    tail -n 5 "$data_directory"/*.log >&2
    return 1
}

start_nats() {
    local server_program
    server_program=$(find "$program_directory/nats" -type f -name nats-server -perm -u+x)
    for index in 0 1 2; do
        cat >"$data_directory/n$index.conf" <<CONFIGURATION
server_name: n$index
listen: 127.0.0.1:$((21000 + index))
jetstream {
  store_dir: "$data_directory/n$index"
  sync_interval: "${NATS_SYNC_INTERVAL:-always}"
  max_file_store: 4GB
  max_memory_store: 8GB
  request_queue_limit: 100000
}
cluster {
  name: peers
  listen: 127.0.0.1:$((21010 + index))
  routes: [nats://127.0.0.1:21010, nats://127.0.0.1:21011, nats://127.0.0.1:21012]
}
CONFIGURATION
        GOGC=400 GOMAXPROCS=${NATS_GOMAXPROCS:-5} "$server_program" -c "$data_directory/n$index.conf" >"$data_directory/n$index.log" 2>&1 &
        process_ids+=($!)
        ports+=($((21000 + index)))
    done
    wait_until grep -q 'JetStream cluster new metadata leader' "$data_directory"/n{0,1,2}.log
}

check_valkey_replicas() {
    local replication_info
    replication_info=$("$program_directory/valkey/bin/valkey-cli" -h 127.0.0.1 -p "$1" info replication)
    [[ $(grep -c state=online <<<"$replication_info") == 2 ]]
}

start_valkey() {
    for ((shard = 0; shard < ${VALKEY_PRIMARY_COUNT:-1}; shard++)); do
        local primary_port=$((21100 + 10 * shard))
        ports+=("$primary_port")
        for index in 0 1 2; do
            local port=$((primary_port + index))
            local role_options=(--replicaof 127.0.0.1 "$primary_port")
            if ((index == 0)); then role_options=(--io-threads "${VALKEY_IO_THREADS:-1}"); fi
            mkdir "$data_directory/$port"
            "$program_directory/valkey/bin/valkey-server" --bind 127.0.0.1 --port "$port" --dir "$data_directory/$port" \
                --appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0 --save '' \
                --maxclients 15000 --tcp-backlog 4096 --repl-diskless-sync-delay 0 \
                --client-output-buffer-limit 'replica 0 0 0' "${role_options[@]}" >"$data_directory/$port.log" 2>&1 &
            process_ids+=($!)
        done
    done
    for port in "${ports[@]}"; do wait_until check_valkey_replicas "$port"; done
    # Replicas enable the append-only file after their initial synchronization.
    sleep 1
}

start_postgres() {
    local binary_directory user_prefix=()
    binary_directory=$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -n 1)
    if ((EUID == 0)); then
        chown postgres "$data_directory"
        user_prefix=(setpriv --reuid postgres --regid postgres --clear-groups)
    fi
    # SIGQUIT makes the postmaster terminate its child processes.
    stop_signal=QUIT
    cd "$data_directory"
    "${user_prefix[@]}" "$binary_directory/initdb" -D p0 -U peers -A trust --locale C --no-sync >initdb.log
    cat >>p0/postgresql.conf <<CONFIGURATION
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
shared_buffers = 4GB
wal_buffers = 64MB
wal_init_zero = off
max_wal_size = 2GB
fsync = on
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (*)'
jit = off
enable_seqscan = off
enable_bitmapscan = off
enable_hashjoin = off
enable_mergejoin = off
enable_memoize = off
plan_cache_mode = force_generic_plan
CONFIGURATION
    for index in 0 1 2; do
        if ((index > 0)); then
            "${user_prefix[@]}" "$binary_directory/pg_basebackup" -h 127.0.0.1 -p 21500 -U peers -D "p$index" -R -c fast --no-sync
        fi
        "${user_prefix[@]}" "$binary_directory/postgres" -D "p$index" -p $((21500 + index)) >"p$index.log" 2>&1 &
        process_ids+=($!)
        wait_until "$binary_directory/pg_isready" -h 127.0.0.1 -p $((21500 + index)) -U peers -d postgres
    done
    for index in 1 2; do wait_until grep -q 'started streaming WAL' "p$index.log"; done
    ports=(21500)
}

stop_servers() {
    for process_id in $(jobs -pr); do kill -s "$stop_signal" "$process_id" || true; done
    wait
    du -sm "$data_directory" | awk '{print "{\"disk_mib\":" $1 "}"}'
    rm -rf "$data_directory"
} 2>/dev/null

join_with_commas() {
    local IFS=,
    echo "$*"
}

case ${1:-} in
install) install_programs ;;
nats | valkey | postgres)
    data_directory=$(mktemp -d "${DATA_PARENT_DIRECTORY:-$work_directory}/data.XXXXXX")
    trap stop_servers EXIT
    "start_$1"
    timeout "${TIMEOUT_SECONDS:-240}" "$CARGO_TARGET_DIR/release/peer-driver" "$@" \
        --ports "$(join_with_commas "${ports[@]}")" --process-ids "$(join_with_commas "${process_ids[@]}")"
    ;;
*)
    sed -n '2,6p' "$0" >&2
    exit 2
    ;;
esac
