package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

const testLease = time.Second

var leaseSeeds = flag.Uint64("leases", 3, "how many seeds of each story about leases to run")

// leaseScript is three nodes with replicas and two gateways without, and a bag of two jobs.
type leaseScript struct {
	*simulation
	task         *world.Task
	first, other *server
	observer     *client
	worker       *client
	upgrade      *upgrade
}

var anyJob = encode("job", tuple.Int)

func playLeaseScript(t *testing.T, replicas int, script func(*leaseScript)) {
	t.Helper()
	playLeaseScriptFrom(t, wire.LatestVersion, replicas, script)
	playLeaseScriptFrom(t, wire.OldestVersion, replicas, script)
}

func playLeaseScriptFrom(t *testing.T, version uint32, replicas int, script func(*leaseScript)) {
	t.Helper()
	for seed := range *leaseSeeds {
		_, err := perform(seed+1, nil, func(s *simulation, task *world.Task) {
			upgrade := newUpgrade(s, version)
			s.shape = shape{nodes: 3, gateways: 2, replicas: replicas, shards: 4, logBytes: 1 << 20, rebuildAfter: time.Hour}
			s.startServers()
			s.mend(task)
			task.Sleep(5*time.Second, 5*time.Second) // the leaders spread
			s.space = 1
			l := &leaseScript{simulation: s, task: task, first: s.servers[3], other: s.servers[4], upgrade: upgrade}
			l.observer, l.worker = s.newClient(), s.newClientAt(l.first)
			l.observer.moveTo(s.servers[0])
			l.observer.must(task, wire.Request{Op: wire.OpOut, Tuples: append(encode("job", 1), encode("job", 2)...)})
			script(l)
		})
		require.NoError(t, err, "seed %d at version %d", seed+1, version)
	}
}

func (c *client) moveTo(v *server) {
	c.only = v
	c.reconnect()
}

func (l *leaseScript) pass(d time.Duration) { l.task.Sleep(d, d) }

func (l *leaseScript) claim(lease wire.Lease) wire.ClaimID {
	return l.worker.must(l.task, wire.Request{Op: wire.OpClaim, Pattern: anyJob, Lease: &lease}).Claims[0]
}

func (l *leaseScript) claimed() uint64 {
	return l.observer.must(l.task, wire.Request{Op: wire.OpCount, Pattern: anyJob}).Claimed
}

// expectEndBetween checks how long from now the one claim lasts.
func (l *leaseScript) expectEndBetween(least, most time.Duration) {
	began := l.Now()
	l.task.Await(time.Minute, func() bool { return l.claimed() == 0 })
	if lasted := l.Now() - began; lasted < least || lasted > most {
		l.Failf("the claim lasted %v, and not %v to %v", lasted, least, most)
	}
}

// The leader last heard of a worker up to a report's interval before its gateway was lost.
func (l *leaseScript) expectSixLeases() {
	l.expectEndBetween(limits.LostGatewayLeases*testLease-300*time.Millisecond, limits.LostGatewayLeases*testLease+time.Second)
}

func (l *leaseScript) expectOneLease() { l.expectEndBetween(testLease, testLease+time.Second) }

func (l *leaseScript) leaderOf(shard uint32) *server {
	id, _ := l.servers[0].node.Cluster().Leader(shard)
	for _, v := range l.servers {
		if v.id == id {
			return v
		}
	}
	return nil
}

// replaceLeader restarts the node that leads a shard.
func (l *leaseScript) replaceLeader(shard uint32) {
	v := l.leaderOf(shard)
	v.Kill()
	v.start()
}

func TestAWorkerThatHasMovedKeepsTheLeasesOfItsNewGateway(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]func(*leaseScript, wire.ClaimID){
		"the new gateway dies": func(l *leaseScript, _ wire.ClaimID) {
			l.worker.moveTo(l.other)
			l.pass(3 * testLease)
			l.other.Kill()
			l.expectSixLeases()
		},
		"the new gateway dies, and then the leader": func(l *leaseScript, claim wire.ClaimID) {
			l.worker.moveTo(l.other)
			l.pass(3 * testLease)
			l.other.Kill()
			l.replaceLeader(claim.Shard)
			// The lease starts again with the next leader, and once more when the first takes its shard back.
			l.expectEndBetween(limits.LostGatewayLeases*testLease, 2*limits.LostGatewayLeases*testLease+time.Second)
		},
		"the old gateway sees the end of its connection late": func(l *leaseScript, _ wire.ClaimID) {
			l.worker.conn.up = l.Now() + 3*testLease
			l.worker.moveTo(l.other)
			l.pass(2 * testLease)
			l.other.Kill()
			l.expectSixLeases()
		},
		"the old gateway sees that end under a leader that never heard from the new one": func(l *leaseScript, claim wire.ClaimID) {
			l.worker.conn.up = l.Now() + 4*testLease
			l.worker.moveTo(l.other)
			l.pass(testLease)
			l.other.Kill()
			l.replaceLeader(claim.Shard)
			l.pass(4 * testLease)
			// The old connection's number shows that it says nothing of the worker, so the six leases run from the death.
			l.expectEndBetween(2*testLease, (2*limits.LostGatewayLeases-3)*testLease)
		},
		"the worker dies before the old gateway sees that end": func(l *leaseScript, _ wire.ClaimID) {
			l.worker.conn.up = l.Now() + 2*testLease
			l.worker.moveTo(l.other)
			l.pass(testLease)
			l.worker.die()
			l.expectOneLease()
		},
		"the worker has no numbers, and dies before the old gateway sees that end": func(l *leaseScript, _ wire.ClaimID) {
			l.worker.unnumbered = true
			l.worker.conn.up = l.Now() + 2*testLease
			l.worker.moveTo(l.other)
			l.pass(testLease)
			l.worker.die()
			l.pass(testLease)
			l.expectOneLease()
		},
		"the worker dies at its new gateway": func(l *leaseScript, _ wire.ClaimID) {
			l.worker.moveTo(l.other)
			l.pass(testLease)
			l.worker.die()
			l.expectOneLease()
		},
		"the old gateway dies, and then the worker": func(l *leaseScript, _ wire.ClaimID) {
			l.first.Kill()
			l.worker.moveTo(l.other)
			l.pass(testLease)
			l.worker.die()
			l.expectOneLease()
		},
		"the worker comes back to its first gateway": func(l *leaseScript, claim wire.ClaimID) {
			l.worker.moveTo(l.other)
			l.pass(testLease)
			l.worker.moveTo(l.first)
			l.pass(10 * testLease)
			l.worker.must(l.task, wire.Request{Op: wire.OpFinish, Claim: &claim})
		},
		"it comes back before either gateway sees it go, and then that one and the leader die": func(l *leaseScript, claim wire.ClaimID) {
			l.worker.conn.up = l.Now() + time.Minute
			l.worker.moveTo(l.other)
			l.pass(2 * testLease)
			l.worker.conn.up = l.Now() + 3*testLease
			l.worker.moveTo(l.first)
			l.pass(testLease)
			l.first.Kill()
			l.replaceLeader(claim.Shard)
			l.expectEndBetween(limits.LostGatewayLeases*testLease, 3*limits.LostGatewayLeases*testLease)
		},
		"a connection that the worker gave up reaches its gateway last": func(l *leaseScript, claim wire.ClaimID) {
			late := &connection{client: l.worker, server: l.first, life: l.first.Life()}
			late.toServer(func() {
				stale, _ := l.first.node.Gateway().Connect(late, &wire.Hello{Version: wire.Version, Client: l.worker.id, Claims: l.worker.claims})
				stale.Close()
			})
			l.pass(10 * testLease)
			l.worker.must(l.task, wire.Request{Op: wire.OpFinish, Claim: &claim})
		},
	} {
		t.Run(name, func(t *testing.T) {
			playLeaseScript(t, 3, func(l *leaseScript) {
				claim := l.claim(wire.Lease{Millis: uint64(testLease.Milliseconds())})
				l.pass(testLease)
				script(l, claim)
			})
		})
	}
}

// stallFinish sends a finish that claims the next job, and whose result goes to a node that is
// frozen until thaw is called.
func (l *leaseScript) stallFinish(lease wire.Lease) (finish *call, thaw func()) {
	job := l.claim(lease)
	l.observer.moveTo(l.leaderOf(job.Shard))
	placement := tuple.Placement{Space: l.space, Shards: uint32(l.shape.shards)}
	for i := 0; ; i++ {
		result := encode(fmt.Sprint("result", i))
		fields := tuple.Fields(result, nil)
		if receiver := l.leaderOf(placement.Shard(fields, tuple.AppendSignature(nil, fields))); receiver != l.leaderOf(job.Shard) {
			request := wire.Request{Op: wire.OpFinish, Space: l.space, Claim: &job, Tuples: result, Pattern: anyJob, Lease: &lease}
			return l.worker.start(request, forever), receiver.Life().Freeze()
		}
	}
}

func TestAJobClaimedByAFinishLastsUntilItsWorkerHasSeenIt(t *testing.T) {
	t.Parallel()
	millis := uint64(testLease.Milliseconds())
	for name, lease := range map[string]wire.Lease{
		"attached":    {Millis: millis, Tries: 1},
		"detached":    {Millis: millis, Tries: 1, Detached: true},
		"maximum age": {Millis: millis, Tries: 1, MaxAgeMillis: millis},
	} {
		for _, moves := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", moves ", moves), func(t *testing.T) {
				playLeaseScript(t, 1, func(l *leaseScript) {
					finish, thaw := l.stallFinish(lease)
					l.pass(2 * testLease)
					if moves {
						l.worker.moveTo(l.other)
					}
					l.pass(10 * testLease)
					thaw()
					next := finish.wait(l.task).Claims[0]
					l.pass(testLease * 9 / 10)
					l.worker.must(l.task, wire.Request{Op: wire.OpFinish, Claim: &next})
				})
			})
		}
	}
}

func TestAJobClaimedByAStalledFinishReturnsWhenItsWorkerIsLost(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*leaseScript){
		"the worker dies": func(l *leaseScript) { l.worker.die(); l.expectOneLease() },
		"its gateway dies": func(l *leaseScript) {
			l.first.Kill()
			// The six leases start when the leader gives up on the silent gateway, which takes under 3 s.
			l.expectEndBetween(limits.LostGatewayLeases*testLease, limits.LostGatewayLeases*testLease+3*time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playLeaseScript(t, 1, func(l *leaseScript) {
				_, thaw := l.stallFinish(wire.Lease{Millis: uint64(testLease.Milliseconds())})
				l.pass(2 * testLease)
				lose(l)
				thaw()
			})
		})
	}
}

// The worker is never without a gateway for long, so no order of these mishaps may end its claim.
func TestAWorkerThatKeepsMovingKeepsItsJob(t *testing.T) {
	t.Parallel()
	playLeaseScript(t, 3, func(l *leaseScript) {
		l.worker.unnumbered = l.worker.id%4 == 1
		claim := l.claim(wire.Lease{Millis: uint64(testLease.Milliseconds()), Tries: 1})
		for range 40 {
			l.task.Sleep(600*time.Millisecond, 2*testLease)
			switch at := l.worker.only; l.Rand.IntN(4) {
			case 0: // the gateway dies, and the worker is too busy to notice
				at.Kill()
				l.worker.offlineUntil = l.Now() + 4*testLease
				l.pass(4 * testLease)
				at.start()
				l.mend(l.task)
			case 1: // the gateway sees the end of its connection late
				l.worker.conn.up = l.Now() + l.Between(0, 3*testLease)
			case 2:
				l.replaceLeader(claim.Shard)
				l.mend(l.task)
			}
			l.worker.moveTo(world.Pick(l.World, l.first, l.other))
		}
		l.worker.must(l.task, wire.Request{Op: wire.OpFinish, Claim: &claim})
	})
}

// Only a replica's node restarts for the upgrade, so the worker's gateway still reports the claim in the old way.
func TestAClaimFromBeforeAnUpgradeKeepsItsLeases(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*leaseScript){
		"the worker dies": func(l *leaseScript) { l.worker.die(); l.expectOneLease() },
		"the worker moves and dies": func(l *leaseScript) {
			l.worker.moveTo(l.other)
			l.pass(10 * testLease)
			l.worker.die()
			l.expectOneLease()
		},
		"its new gateway dies before the old one sees it go": func(l *leaseScript) {
			l.worker.conn.up = l.Now() + 3*testLease
			l.worker.moveTo(l.other)
			l.pass(2 * testLease)
			l.other.Kill()
			l.expectSixLeases()
		},
	} {
		t.Run(name, func(t *testing.T) {
			playLeaseScriptFrom(t, wire.OldestVersion, 3, func(l *leaseScript) {
				last := l.servers[1]
				for _, v := range l.servers {
					if v != last {
						l.upgrade.install(v, wire.LatestVersion)
						l.mend(l.task)
					}
				}
				l.claim(wire.Lease{Millis: uint64(testLease.Milliseconds())})
				l.upgrade.install(last, wire.LatestVersion)
				l.pass(time.Minute)
				if version := l.first.node.Cluster().View().ClusterVersion; version != wire.LatestVersion {
					l.Failf("the cluster is still at version %d", version)
				}
				end(l)
			})
		})
	}
}
