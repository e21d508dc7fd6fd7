#!/bin/sh
# Usage: ./run.sh MODEL [-DSWITCH ...]      e.g. ./run.sh probe -DONE_PASS
# Exits with 0 if the search was exhaustive and found nothing, 1 if it found a violation,
# and 2 otherwise. TRACE=1 also prints the counterexample, and MEMORY_MB allows a larger search.
set -eu
model=$1
shift
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$(dirname "$0")/$model.pml" "$(dirname "$0")"/*.h "$work"
model=$(basename "$model")
cd "$work"
spin "$@" -a "$model.pml" || exit 2
gcc -O2 -w -DSAFETY -DNOREDUCE -DMEMLIM="${MEMORY_MB:-7500}" -o pan pan.c || exit 2
./pan -E -n -m1000000 -w26 >result || true
cat result
if [ -f "$model.pml.trail" ]; then
  [ -z "${TRACE:-}" ] || spin "$@" -t -p -g "$model.pml"
  exit 1
fi
if ! grep -q 'errors: 0' result || grep -q 'Search not completed\|depth too small' result; then
  exit 2
fi
