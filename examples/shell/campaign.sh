#!/usr/bin/env bash
# A whole campaign on a running cluster. Usage: campaign.sh [FILE.smi]
set -euo pipefail
here=$(dirname "$0")

jobs=$(shardline load "${1:-$here/molecules.smi}" --as job --number)

# Start as many workers as you like, on any machine. Without --allow-parked, a bad molecule makes them exit with 5.
shardline work "$jobs" --jobs auto --until-done --allow-parked --keep-max best:1 -- "$here/score.sh"

echo "The best:"
shardline rd '("best", ?int, ?int)'
echo "The top three:"
shardline export '("result", ?int, ?int)' --top 3 --names kind,molecule,score
echo "Parked:"
shardline parked list "$jobs"
