# The pods spread over machines and zones, and a rollout replaces none while another is down.
zones=(a a a b b c)
for i in "${!zones[@]}"; do
  cat <<YAML
---
{apiVersion: v1, kind: Node, status: {allocatable: {cpu: "16", memory: 64Gi, pods: "10"}, capacity: {cpu: "16", memory: 64Gi, pods: "10"}},
 metadata: {name: n$i, labels: {kubernetes.io/hostname: n$i, topology.kubernetes.io/zone: ${zones[i]}}}}
---
{apiVersion: v1, kind: PersistentVolume, metadata: {name: v$i},
 spec: {capacity: {storage: 200Gi}, accessModes: [ReadWriteOnce], hostPath: {path: /v$i}}}
YAML
done | sed '/^---/a # A machine or a volume.' | kubectl create -f -

# The manifest must also apply over that of release 0.5, which had the default strategy.
manifest=/run/deploy/kubernetes/servers.yaml
grep -v updateStrategy: $manifest | kubectl apply -f -
kubectl apply -f $manifest
pods() { kubectl get pods -o "jsonpath={range .items[*]}{$1}{'\n'}{end}" | grep . || true; }
await '[[ $(pods .spec.nodeName | wc -l) == 4 ]]'
expect '[[ $(pods .spec.nodeName | sort -u | wc -l) == 4 ]]'
zone=$(pods '.spec.containers[0].env[?(@.name=="ZONE")].valueFrom.fieldRef.fieldPath' | head -1 | cut -d "'" -f 2)
expect '[[ $(pods ".metadata.labels.${zone//./\\.}" | sort -u | paste -sd,) == a,b,c ]]'

# These stand in for the kubelets.
report() { kubectl patch pod "$1" --subresource status -p '{"status":{"phase":"Running","conditions":[{"type":"Ready","status":"'"$2"'"}]}}'; }
stopping() { kubectl get pods -o 'jsonpath={.items[?(@.metadata.deletionTimestamp)].metadata.name}'; }
budget() { kubectl get pdb shardline -o 'jsonpath={.status.currentHealthy}'; }

for i in 0 1 2; do report shardline-$i True; done
report shardline-3 False
await '[[ $(budget) == 3 ]]'
before=$(pods .metadata.uid)
kubectl rollout restart statefulset shardline
await '[[ $(kubectl get statefulset shardline -o "jsonpath={.status.observedGeneration}/{.metadata.generation}") =~ ^([0-9]+)/([0-9]+)$ && ${BASH_REMATCH[1]} == "${BASH_REMATCH[2]}" ]]'
expect '[[ -z $(stopping) ]]'

# The script asks for the pods in order, so it has been refused the others by the time that the one which is down goes.
/run/deploy/kubernetes/roll.sh &
roll=$!
for turn in 1 2 3 4; do
  await '[[ -n $(stopping) ]]'
  pod=$(stopping)
  expect '[[ $pod == shardline-? ]] && { ((turn > 1)) || [[ $pod == shardline-3 ]]; }'
  kubectl delete pod "$pod" --force --wait=false 2>/dev/null
  await '[[ $(pods .spec.nodeName | wc -l) == 4 ]]'
  expect '[[ -z $(stopping) ]]'
  report "$pod" True
done
wait "$roll"
expect '! pods .metadata.uid | grep -Fx "$before"'
