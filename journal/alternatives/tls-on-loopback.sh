#!/bin/bash
# The reference instrument as 15 hosts on loopback addresses, so that every hop but node to worker
# is TLS. From the repository's root: tls-on-loopback.sh [RATE] [SECONDS]
set -u
halvard=$PWD/build/halvard
scratch=$(mktemp -d -p "${TMPDIR:-/var/tmp}")
cat - examples/powder.toml >"$scratch/facility.toml" <<END
[cluster]
first_port = 23000
credentials = "credentials"
[cluster.hosts]
etcd = "127.0.9.[1-3]"
log = "127.0.9.[4-6]"
archiver = "127.0.9.7"
gateway = "127.0.9.8"
ingest = "127.0.9.9"
root = "127.0.9.10"
merger = "127.0.9.11"
node = "127.0.9.[12-15]"
END
cd "$scratch" || exit
"$halvard" init facility.toml >/dev/null || exit
hosts=() meters=()
for host in {1..15}; do
  "$halvard" up facility.toml --data "$scratch/$host" --host "127.0.9.$host" >"up-$host.log" 2>&1 &
  hosts+=($!)
done
for _ in {1..100}; do
  [ "$(cat up-*.log | grep -c '^ready')" -lt 15 ] && sleep 0.3
done
mkdir records
for host in {1..15}; do
  HALVARD_CLUSTER=$host/client.toml "$halvard" bench meter --records records >/dev/null &
  meters+=($!)
done
export HALVARD_CLUSTER=$scratch/7/client.toml
timeout $((${2:-15} + 30)) "$halvard" bench view powder --records records --viewers 1 >/dev/null &
viewer=$!
sleep 2
"$halvard" generate powder --rate "${1:-40M}" --seconds "${2:-15}" --run \
  --ledger records/ledger.jsonl | tail -2
wait "$viewer"
kill "${meters[@]}"
wait "${meters[@]}"
"$halvard" bench judge powder --records records
kill "${hosts[@]}"
wait
rm -r "$scratch"
