#!/usr/bin/env bash
# Stands in for a docking program: the score is the number of heavy atoms.
# The arguments are the job's fields: job NUMBER SMILES NAME.
set -euo pipefail
number=$2 smiles=$3

count() { printf %s "$smiles" | tr -cd "$1" | wc -c; }
opened=$(count '(')
closed=$(count ')')
score=$(count BCNOPSFIcnops)

if [ "$opened" -ne "$closed" ]; then
    echo "unbalanced brackets in $smiles" >&2
    exit 1
fi

echo "(\"result\", $number, $score)"
echo "(\"best\", $score, $number)"
