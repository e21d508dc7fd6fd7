#!/usr/bin/env bash
# Builds release 0.5 with today's `bench fleet`, which then measures that release's servers and library.
#   bench/build-fleet.sh OUTPUT [SOURCE]
# SOURCE is a checkout of that release, which is left as it is. The default is this repository's history.
set -euo pipefail

output=$(realpath "${1:?usage: $0 OUTPUT [SOURCE]}")
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
if (($# > 1)); then
  (cd "$2" && cp -r go.mod go.sum ./*.go cmd internal "$tree")
else
  git -C "$(dirname "$0")/.." archive 2ac66ff3 | tar -x -C "$tree"
fi

cd "$(dirname "$0")/.."
cp -r --parents internal/tools/bench/{fleet,ledger,screen} internal/tools/cli/bench_{fleet,campaigns}.go "$tree"
cd "$tree"
go build -tags release05 -buildvcs=false -o "$output" ./cmd/shardline
