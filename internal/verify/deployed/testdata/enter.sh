#!/bin/bash
# Runs one case, as the first process of new namespaces: enter.sh PROGRAM REPOSITORY FOLDER SYSTEM CASE
# Everything appears under /run, where a user without privileges can reach it.
set -euo pipefail

ip link set lo up
mount -t tmpfs -o mode=755 tmpfs /run
mount -t tmpfs tmpfs /dev/shm
mkdir /run/{bin,deploy,cases,lab}
touch /run/bin/shardline
mount --bind "$1" /run/bin/shardline
mount --bind -o ro "$2/deploy" /run/deploy
mount --bind -o ro "$(dirname "$0")" /run/cases
mount --bind "$3" /run/lab
cd /run/lab
export PATH=/run/bin:$PATH HOME=/run/lab BASH_ENV=/run/cases/steps.sh
bash "/run/cases/$4.sh" "/run/cases/$4/$5"
