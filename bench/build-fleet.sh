#!/usr/bin/env bash
# Builds release 0.3 with today's `bench fleet`, which then measures that release's servers and library.
#   bench/build-fleet.sh OUTPUT [SOURCE]
# SOURCE is a checkout of that release, which is left as it is. The default is this repository's history.
set -euo pipefail

output=$(realpath "${1:?usage: $0 OUTPUT [SOURCE]}")
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
if (($# > 1)); then
  (cd "$2" && cp -r go.mod go.sum ./*.go cmd internal "$tree")
else
  git -C "$(dirname "$0")/.." archive 05dc9b3 | tar -x -C "$tree"
fi

cd "$(dirname "$0")/.."
cp -r --parents internal/sys/deaf internal/tools/bench/{fleet,ledger,screen} internal/tools/localcluster/{elections,grow}.go internal/tools/cli/bench_{fleet,report}.go "$tree"
cd "$tree"

replace() {
  grep -q "$2" "$1" || { echo "$1 is not that of release 0.3" >&2; exit 1; }
  sed -i "s/$2/$3/" "$1"
}
replace internal/tools/cli/bench.go 'addDeepCommand(cmd, f)' '&; addFleetCommand(cmd, f)'
# A suspect stops all the loops of its process. Here those stand for hundreds of machines, so it must stop only its connection's.
replace loop.go 'joinCrew(' '&fmt.Sprintf("%p", l.client)+'
go build -buildvcs=false -o "$output" ./cmd/shardline
