#!/bin/sh
# Runs every search in checks.txt, and fails if one has another result than it should.
cd "$(dirname "$0")" || exit
status=0
while read -r want model switches; do
  case $want in '' | '#'*) continue ;; esac
  # shellcheck disable=SC2086 # The switches are separate words.
  output=$(./run.sh "$model" $switches)
  case $? in 0) got=holds ;; 1) got=fails ;; *) got=unfinished ;; esac
  echo "$got $model $switches ($(echo "$output" | awk '/states, stored/ { print $1 }') states)"
  if [ "$got" != "$want" ]; then
    echo "  WRONG: checks.txt says that it $want"
    status=1
  fi
done <checks.txt
exit $status
