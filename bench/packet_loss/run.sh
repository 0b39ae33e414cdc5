#!/bin/bash
# Measures a local cluster over the reference WAN with real packet loss, in a private network namespace. Needs root and
# `make build loadgen`. The remaining arguments go to the load generator.
#
# Usage: run.sh LOSS_PERCENT [-workload update -rate 3000 ...]
# Environment: NODE_COUNT (3), LOOP_COUNT (2), CONGESTION_CONTROL (the default of the host), and
# BLOCK_UDP=1 to drop the redundant datagrams, which needs nftables.
set -euo pipefail

if [[ -z "${IS_IN_NAMESPACE:-}" ]]; then
  IS_IN_NAMESPACE=1 exec unshare --net "$0" "$@"
fi
root_directory=$(realpath "$(dirname "$0")/../..")
tidemark=${TIDEMARK_BINARY:-$root_directory/build/release/tidemark}
loss_percent=$1
shift
node_count=${NODE_COUNT:-3}
work_directory=$(mktemp --directory)

ip link set lo up
ip address del 127.0.0.1/8 dev lo
ip address add 127.0.0.1/16 dev lo
ip tuntap add wan mode tun
ip link set wan up txqueuelen 10000
sysctl --quiet net.ipv4.conf.all.route_localnet=1
ip route add 127.9.0.0/16 dev wan
[[ -z "${CONGESTION_CONTROL:-}" ]] || sysctl --quiet "net.ipv4.tcp_congestion_control=$CONGESTION_CONTROL"
if [[ -n "${BLOCK_UDP:-}" ]]; then
  nft 'add table ip filter; add chain ip filter output { type filter hook output priority 0; }'
  nft 'add rule ip filter output ip protocol udp drop'
fi

(cd "$root_directory/bench/packet_loss" && go build -buildvcs=false -o "$work_directory/packet_loss" .)
"$work_directory/packet_loss" -loss "$loss_percent" &
network_pid=$!
trap '"$tidemark" local stop --dir "$work_directory/cluster"; kill $network_pid; rm -r "$work_directory"' EXIT

regions=(east west europe)
members=""
for ((node_id = 1; node_id <= node_count; node_id++)); do
  members+="{node_id = $node_id, region = '${regions[(node_id - 1) % 3]}', cql_address = '127.0.0.$node_id:9042',"
  members+=" peer_address = '127.9.0.$node_id:9043', admin_address = '127.0.0.$node_id:9044'},"
done
"$tidemark" local start --dir "$work_directory/cluster" --direct --nodes "$node_count" --loops "${LOOP_COUNT:-2}" \
  --set "cluster.members=[$members]" >/dev/null
server_pids=$("$tidemark" local status --dir "$work_directory/cluster" --json | grep -oP '"pid": *\K\d+' | paste -sd,)
"$root_directory/build/bench/loadgen" -server-pids "$server_pids" "$@"
