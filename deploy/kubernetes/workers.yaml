# Workers that KEDA starts as jobs arrive. Each ends by itself once it is idle, so scaling down stops no job.
# Change the image, the program, and the pattern in both places. See docs/guides/kubernetes.md.
apiVersion: keda.sh/v1alpha1
kind: ScaledJob
metadata:
  name: shardline-workers
spec:
  pollingInterval: 15
  maxReplicaCount: 200
  # A change to this file lets the running workers go on.
  rollout: {strategy: gradual}
  triggers:
    - type: prometheus
      metadata:
        serverAddress: http://prometheus:9090
        query: sum(shardline_bag_usable_slots{space="default", bag=`("job", ?int, ?string)`})
        # This is the number of a worker's slots.
        threshold: "8"
  jobTargetRef:
    backoffLimit: 0
    template:
      metadata:
        labels: {app: shardline-worker}
      spec:
        restartPolicy: Never
        automountServiceAccountToken: false
        enableServiceLinks: false
        terminationGracePeriodSeconds: 110
        containers:
          - name: worker
            image: docking:1
            command: [shardline]
            args: [work, '("job", ?int, ?string)', --jobs=8, --exit-when-idle=1m, --grace=90s, --, ./dock.sh]
            env:
              - {name: SHARDLINE_CREDENTIALS, value: /credentials/worker.json}
            # An eviction gives the worker notice first, so that its running jobs can end.
            lifecycle:
              preStop:
                exec:
                  command: [sh, -c, kill -USR1 1 && sleep 100]
            resources:
              requests: {cpu: "8"}
            volumeMounts:
              - {name: credentials, mountPath: /credentials, readOnly: true}
        volumes:
          - name: credentials
            secret: {secretName: shardline-worker}
