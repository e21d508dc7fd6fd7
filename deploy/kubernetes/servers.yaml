# Four servers. docs/guides/kubernetes.md says how to make their image and secret.
apiVersion: v1
kind: Service
metadata:
  name: shardline
spec:
  clusterIP: None
  # A node becomes ready only once it has reached the others.
  publishNotReadyAddresses: true
  selector: {app: shardline}
  ports:
    - {name: shardline, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: shardline
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: shardline}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: shardline
spec:
  serviceName: shardline
  # Drain and remove the last nodes before you lower this.
  replicas: 4
  # The nodes must start together.
  podManagementPolicy: Parallel
  # A rolling update ignores the budget, and deletes a pod while another is down. Run roll.sh after a change.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels: {app: shardline}
  template:
    metadata:
      labels: {app: shardline}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: shardline}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: shardline}
      containers:
        - name: shardline
          image: shardline:0.7.0
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # Kubernetes gives pods this label from 1.35 on. Without it, the zone is empty.
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          args:
            - serve
            - --data=/data/node
            - --listen=0.0.0.0:7400
            - --advertise=$(POD).shardline:7400
            - --join=shardline-0.shardline:7400,shardline-1.shardline:7400,shardline-2.shardline:7400,shardline-3.shardline:7400
            - --founder=shardline-0.shardline:7400
            - --credentials=/credentials/node.json
            - --memory=6GiB
            - --zone=$(ZONE)
          ports:
            - {name: shardline, containerPort: 7400}
          # This passes only once the next node may be stopped. A liveness probe would only restart nodes that are busy.
          readinessProbe:
            httpGet: {path: /readyz, port: shardline, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: shardline-node, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
