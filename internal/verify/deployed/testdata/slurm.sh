# Starts a Slurm of six machines, n1 to n6, and runs the case as a user without privileges.
hostname head
ip addr add 127.0.0.2/8 dev lo # Slurm resolves no name while 127.0.0.1 is the only address.
{ echo 127.0.0.1 localhost head; for i in {1..6}; do echo "127.0.0.1$i n$i"; done; } >/run/hosts
mount --bind /run/hosts /etc/hosts
mkdir /run/{munge,state,spool}
export SLURM_CONF=/run/slurm.conf
# The timeouts are long, so that a busy host loses no machine and no job.
cat >$SLURM_CONF <<CONF
ClusterName=lab
SlurmctldHost=head
SlurmUser=root
StateSaveLocation=/run/state
SlurmdSpoolDir=/run/spool/%n
SlurmdPidFile=/run/slurmd-%n.pid
SlurmctldLogFile=/run/lab/slurmctld.log
SlurmdLogFile=/run/lab/slurmd-%n.log
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_Core_Memory
DefMemPerCPU=100
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=1,bf_interval=1,batch_sched_delay=0
MessageTimeout=60
BatchStartTimeout=300
KillWait=3600
MinJobAge=3600
OverTimeLimit=60
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
$(for i in {1..6}; do echo "NodeName=n$i NodeAddr=127.0.0.1$i Port=1700$i CPUs=16 RealMemory=32000"; done)
PartitionName=main Nodes=n[1-5] Default=YES PreemptMode=OFF
PartitionName=scavenge Nodes=n6 PriorityTier=1 PreemptMode=REQUEUE GraceTime=3600
PartitionName=urgent Nodes=n6 PriorityTier=9 PreemptMode=OFF
CONF
head -c 1024 /dev/urandom >/run/munge/key
chmod 400 /run/munge/key
munged --force --key-file /run/munge/key --log-file /run/munge/log --seed-file /run/munge/seed
slurmctld -D &>/dev/null &
for i in {1..6}; do
  mkdir "/run/spool/n$i"
  # Each machine has a name and a /dev/shm of its own.
  unshare --uts --mount sh -c "hostname n$i; mount -t tmpfs tmpfs /dev/shm; exec slurmd -D -N n$i" &>/dev/null &
done
await '[[ $(sinfo -h -N -p main,urgent -o %t 2>/dev/null | grep -cx idle) == 6 ]]'
chown 65534:65534 .
setpriv --reuid 65534 --regid 65534 --clear-groups env BASH_ENV=/run/cases/slurm-steps.sh PATH=/run/bin:/usr/bin:/bin bash "$1"
