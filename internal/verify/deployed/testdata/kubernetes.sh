# Starts Kubernetes' control plane, with no kubelet, and runs the case.
export KUBECONFIG=$PWD/config
openssl genrsa -out accounts.key 2048
echo 'test-token,admin,1,system:masters' >tokens.csv
cat >config <<CONF
{"apiVersion": "v1", "kind": "Config", "current-context": "c",
 "clusters": [{"name": "c", "cluster": {"server": "https://127.0.0.1:6443", "certificate-authority": "$PWD/certs/apiserver.crt"}}],
 "users": [{"name": "u", "user": {"token": "test-token"}}],
 "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u"}}]}
CONF
etcd --data-dir /dev/shm/etcd &>etcd.log &
await 'etcdctl endpoint health &>/dev/null'
# The gate gives pods their zone, as is the default from 1.35 on.
kube-apiserver --etcd-servers http://127.0.0.1:2379 --bind-address 127.0.0.1 --advertise-address 127.0.0.1 \
  --endpoint-reconciler-type none --cert-dir certs --token-auth-file tokens.csv --service-cluster-ip-range 10.96.0.0/24 \
  --service-account-key-file accounts.key --service-account-signing-key-file accounts.key --service-account-issuer test \
  --feature-gates PodTopologyLabelsAdmission=true --disable-admission-plugins TaintNodesByCondition &>api.log &
await 'kubectl get --raw /readyz &>/dev/null'
kube-controller-manager --kubeconfig config --leader-elect=false --secure-port 0 \
  --controllers statefulset,disruption,serviceaccount,persistentvolume-binder &>controllers.log &
kube-scheduler --kubeconfig config --leader-elect=false --secure-port 0 &>scheduler.log &
await 'kubectl get serviceaccount default &>/dev/null'
source "$1"
