#!/usr/bin/env bash
# Runs one part of the measurements in journal/speed/whole-bill.md on 32 cores, and prints a line of figures for each fleet.
#   bench/whole-bill.sh PROGRAM campaigns|three-seeds|million|saves|no-saves SEED [FLAG...]
# Further flags go to every fleet. The full reports and logs are kept in $LOGS.
set -u
program=$1 part=$2 seed=$3
shift 3
more=("$@") here=$(dirname "$0") logs=${LOGS:-$(mktemp -d)}

# fleet NAME SERVER_CPUS MACHINE_CPUS FLAG...
fleet() {
  local name=$1 servers=${CPUS:-$2} machines=${CPUS:-$3}
  shift 3
  SECONDS=0
  timeout -k 10 360 taskset -c "$machines" "$program" bench fleet --server-cpus "$servers" --seed "$seed" --json "$@" "${more[@]}" \
    >"$logs/$name$seed.json" 2>"$logs/$name$seed.log"
  python3 "$here/whole-bill.py" "$name$seed rc=$? wall=$SECONDS" "$logs/$name$seed"
}
simulations() { fleet sim "$@" --kill-leader --fault-at 70s --duration 225s --campaign simulations --compress 960 --slots 10000 --state-bytes 2083; }
bundles() { fleet bun "$@" --kill-leader --fault-at 70s --duration 225s --campaign bundles --compress 480 --slots 4000 --machine-slots 8,16; }
steered() { fleet ste "$@" --kill-leader --fault-at 70s --duration 225s --campaign steered --compress 80 --slots 3000 --machine-slots 8,16; }
long_jobs() { fleet "$1" 0-11 12-31 --slots 1000000 --job-length 30m --stock 2500000 --boot 60s --warm-up 70s --duration 130s "${@:2}"; }

case $part in
campaigns)
  simulations 0-6 7-10 &
  sleep 1
  bundles 11-17 18-21 &
  sleep 1
  steered 22-27 28-31 &
  ;;
three-seeds) # Without saves, long jobs need so little of a processor that nine fleets fit.
  for first in 0 10 20; do
    simulations $first $((first + 1)) &
    sleep 1
    bundles $((first + 2)) $((first + 3)) &
    sleep 1
    steered $((first + 4))-$((first + 7)) $((first + 8))-$((first + 9)) &
    sleep 1
    seed=$((seed + 1))
  done
  ;;
million) fleet mil 0-11 12-31 --kill-leader --fault-at 50s --duration 170s --slots 1000000 --work 60s --longest-job 30s --preempt 30 --waves-to 60s --second-copies ;;
saves) long_jobs saves --save-every 1m ;;
no-saves) long_jobs none ;;
esac
wait
