#!/bin/sh
# Stands in for a docking program: the score is the number of heavy atoms.
# The arguments are the job's fields: job NUMBER SMILES NAME.
set -eu
number=$2 smiles=$3

count() { printf %s "$smiles" | tr -cd "$1" | wc -c; }

if [ "$(count '(')" -ne "$(count ')')" ]; then
    echo "unbalanced brackets in $smiles" >&2
    exit 1
fi
score=$(($(count BCNOPSFIcnops)))

echo "(\"result\", $number, $score)"
echo "(\"best\", $score, $number)"
