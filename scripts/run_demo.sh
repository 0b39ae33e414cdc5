#!/usr/bin/env bash
# The body of `make run`: starts a local three-region cluster, runs a short verified workload and serves until Ctrl-C.
# Its data stays in DATA_DIRECTORY for the next run. CQL_PORT and WAN select the port and the emulated network.
set -euo pipefail
cd "$(dirname "$0")/.."

tidemark=build/release/tidemark
cql_port=${CQL_PORT:-9042}
directory=${DATA_DIRECTORY:-build/cluster-$cql_port}

stop_cluster() {
  trap '' INT TERM HUP PIPE
  if [[ -e $directory/cluster.json ]]; then
    "$tidemark" local stop --dir "$directory"
    echo "Stopped. The data is in $directory."
  fi
}
trap stop_cluster EXIT
trap 'exit 0' INT TERM HUP

echo "Starting one node in each of three regions"
"$tidemark" local start --dir "$directory" --cql-port "$cql_port" --wan "${WAN:-reference}"
echo
build/bench/loadgen -port "$cql_port" -tenants 20 -records 10000 -workload mixed -rate 2000 -warmup 1s -duration 5s

cat <<END

Tidemark is serving.
  Connect:      build/venv/bin/cqlsh 127.0.0.1 $cql_port
  Status page:  http://127.0.0.1:$((cql_port + 2))/
  Kill a node:  $tidemark local kill --dir $directory --node 2
Press Ctrl-C to stop.
END
# A trap interrupts `wait` at once, but not a foreground command.
while true; do
  sleep 1 &
  wait $!
done
