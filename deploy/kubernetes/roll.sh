#!/bin/bash
# Replaces the servers' outdated pods, and never one while another is down: roll.sh [FLAG OF KUBECTL...]
#
# Run it after a change to servers.yaml, or after `kubectl rollout restart statefulset shardline`. It evicts
# the pods, so the disruption budget decides when each may go. It is safe to stop, and to run again.
set -euo pipefail

flags=("$@")
kube() { kubectl ${flags[@]+"${flags[@]}"} "$@"; }

# Without the budget, every eviction would succeed at once.
kube get poddisruptionbudget shardline >/dev/null
said=
while :; do
  state=$(kube get statefulset shardline -o \
    'jsonpath={.metadata.namespace},{.metadata.generation},{.status.observedGeneration},{.status.updateRevision},{.spec.replicas},{.status.updatedReplicas},{.status.readyReplicas}')
  IFS=, read -r namespace generation observed revision wanted updated ready <<<"$state"
  if [[ $observed == "$generation" ]]; then
    outdated=$(kube get pods -l "app=shardline,controller-revision-hash,controller-revision-hash!=$revision" -o \
      'jsonpath={range .items[*]}{.metadata.name} {.metadata.uid}{"\n"}{end}')
    progress="${updated:-0} of $wanted pods are up to date, and ${ready:-0} are ready"
    [[ $progress == "$said" ]] || echo "$progress"
    said=$progress
    [[ -n $outdated || ${updated:-0} != "$wanted" || ${ready:-0} != "$wanted" ]] || exit 0
    while read -r pod uid && [[ -n $pod ]]; do
      # The UID spares a pod that has been replaced meanwhile.
      answer=$(kube create --raw "/api/v1/namespaces/$namespace/pods/$pod/eviction" -f - 2>&1 <<<'{"apiVersion": "policy/v1", "kind": "Eviction",
        "metadata": {"name": "'"$pod"'"}, "deleteOptions": {"preconditions": {"uid": "'"$uid"'"}}}') ||
        [[ $answer =~ TooManyRequests|NotFound|Conflict ]] || { echo "$answer" >&2; exit 1; }
    done <<<"$outdated"
  fi
  sleep 2
done
