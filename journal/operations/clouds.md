# Kubernetes, and workers that follow the queue

Release 0.3 had an image that needed `--ipc host`, and nothing for autoscaling.

| Question | Options | Choice |
|---|---|---|
| Which pod founds the cluster? | The image has no shell to look at its ordinal. Two StatefulSets would roll at once, and stop two nodes. | `--founder ADDR`, which all pods are given. |
| Where is the mirror? | A host path would outlive a pod, but needs privileges. | The pod's own `/dev/shm`. A new pod counts as a reboot, which costs nothing while the others are up. |
| How do workers scale down? | A Deployment stops pods of Kubernetes' choosing, busy or not. | A ScaledJob, whose workers exit when idle. Slurm's recipe does the same. |

## What was checked

- `kubectl apply --validate=strict` against kube-apiserver 1.34.3 with KEDA's definition of a ScaledJob. The StatefulSet drew no warning under the restricted pod standard. ShellCheck passes the scripts.
- One run with four processes as user 65532, with the manifest's flags and names. Each start had a new address, an empty `/dev/shm` and the permissions that `fsGroup` gives. During 3,000 jobs came a rollout, the loss of the founder's volume and a kill of all four.
  Each job had one result, and each pod was ready within about 6 s. `TestKubernetesPodsOutliveARolloutAndALostVolume` repeats the parts that need no root.
- `TestSlurmWorkersFollowTheQueueAndRunNoJobTwice -workers 200` went from 0 workers to 200, to 0, to 2 and to 0, and ran each of 602 jobs once.

No kubelet, KEDA controller or Slurm was run. So the probe, the `preStop` hook and the options of `squeue` and `scancel` are untried.
