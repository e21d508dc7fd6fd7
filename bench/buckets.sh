#!/usr/bin/env bash
# Times each command with local files and with a bucket, in turns, and prints the medians.
# It needs shardline and SeaweedFS's weed on the PATH, and runs three nodes and the store on loopback.
#   bench/buckets.sh [ROWS] [ROUNDS]
#   STORE_CPUS=2,3 taskset -c 0,1 bench/buckets.sh    # The store gets cores of its own, as a real one has.
set -euo pipefail
rows=${1:-10000000} rounds=${2:-3} dir=$(mktemp -d)
cd "$dir"
trap 'kill $node; kill -KILL $store; wait 2>/dev/null; rm -rf "$dir"' EXIT

unset "${!AWS_@}"
export AWS_ACCESS_KEY_ID=fake AWS_SECRET_ACCESS_KEY=fake AWS_REGION=us-east-1 AWS_CONFIG_FILE=/dev/null
export AWS_ENDPOINT_URL_S3=http://127.0.0.1:8333 SHARDLINE_ADDR=127.0.0.1:7400
echo '{"identities": [{"name": "a", "actions": ["Admin"], "credentials": [{"accessKey": "fake", "secretKey": "fake"}]}]}' >keys.json
mkdir weed files
${STORE_CPUS:+taskset -c $STORE_CPUS} weed server -dir=weed -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=4096 -volume.max=100 \
  -s3 -s3.config=keys.json -s3.port.iceberg=0 >weed.log 2>&1 &
store=$!
shardline dev --data data >dev.log 2>&1 &
node=$!
until curl -sf -X PUT --aws-sigv4 aws:amz:us-east-1:s3 --user fake:fake -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$AWS_ENDPOINT_URL_S3/lab"; do sleep 1; done
shardline backup s3://lab/first >/dev/null # The store holds its first write until it has made its volumes.

pattern='("job", ?int, ?string, ?float)'
awk -v rows="$rows" 'BEGIN {
  split("C N O c1ccccc1 C(=O) CC F Cl c1ccncc1 C(C)", part)
  for (i = 0; i < rows; i++) {
    smiles = "C"
    for (j = 0; j < 8; j++) smiles = smiles part[1 + int(rand() * 10)]
    printf "%d,%s,%.3f\n", i, smiles, -12 * rand()
  } }' >jobs.csv
shardline load jobs.csv --as job --no-header >/dev/null 2>&1

store_ticks() { awk '{ print $14 + $15 }' /proc/$store/stat; }
timed() { # NAME PLACE COMMAND...
  local TIMEFORMAT='%R %U %S' before took
  before=$(store_ticks)
  took=$({ time shardline "${@:3}" >out.log 2>&1; } 2>&1) || { cat out.log; exit 1; }
  echo "$1 ${2%%:*} $took $(($(store_ticks) - before))" >>times
}
for round in $(seq "$rounds"); do
  for place in files s3://lab; do
    timed export-csv $place export "$pattern" -o $place/jobs.csv
    timed export-parquet $place export "$pattern" -o $place/jobs.parquet
    timed backup $place backup $place/backup$round
    timed restore $place restore $place/backup$round --data restored
    rm -r restored
    timed drain $place export "$pattern" --drain -o $place/results$round/
    shardline space empty default --yes >/dev/null
    timed load-csv $place load $place/jobs.csv --no-header
    shardline space empty default --yes >/dev/null
    timed load-parquet $place load $place/jobs.parquet
  done
done
du -sh files/{jobs.csv,jobs.parquet,backup1}
sort -k1,2 -k3n times | awk -v rounds="$rounds" '
  { all[$1, $2] = all[$1, $2] sprintf(" %.2f", $3); names[$1] }
  ++seen[$1, $2] == int((rounds + 1) / 2) { median[$1, $2] = $3; cpu[$1, $2] = $4 + $5; store[$1, $2] = $6 / 100 }
  END {
    for (n in names) printf "%-15s files%s (CPU %.1f)  bucket%s (CPU %.1f, store %.1f)  %.0f%% of the rate\n", n,
      all[n, "files"], cpu[n, "files"], all[n, "s3"], cpu[n, "s3"], store[n, "s3"], 100 * median[n, "files"] / median[n, "s3"]
  }' | sort
