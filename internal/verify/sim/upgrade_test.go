package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

var upgrades = flag.Uint64("upgrades", 10, "how many seeds of an upgrade under faults to run")

// upgrade is an operator who changes the servers' programs. Each starts with the old one.
type upgrade struct {
	s *simulation
	// programs are the versions that the servers support.
	programs map[*server]uint32
	// from is the version that the old program supports.
	from uint32
	done bool
}

func newUpgrade(s *simulation, from uint32) *upgrade {
	u := &upgrade{s: s, from: from, programs: map[*server]uint32{}}
	s.supports = u.program
	return u
}

func (u *upgrade) program(v *server) uint32 {
	if u.programs[v] == 0 {
		u.programs[v] = u.from
		v.Ended = func(err error) {
			if !strings.Contains(err.Error(), "use a newer one") {
				v.ended(err)
				return
			}
			u.s.counts["old programs refused"]++
			u.programs[v] = wire.LatestVersion
			u.s.After(0, v.start)
		}
	}
	if u.done {
		u.programs[v] = wire.LatestVersion
	}
	return u.programs[v]
}

func (u *upgrade) install(v *server, version uint32) {
	u.program(v)
	v.Kill()
	u.programs[v] = version
	v.start()
}

func (u *upgrade) finish() {
	u.done = true
	for _, v := range u.s.servers {
		if u.programs[v] == u.from {
			u.install(v, wire.LatestVersion)
		}
	}
}

// waver upgrades every server, and then keeps trying to take one back for a moment.
func (u *upgrade) waver(t *world.Task) {
	for _, v := range u.s.shuffledServers() {
		t.Sleep(0, 200*time.Millisecond)
		u.install(v, wire.LatestVersion)
	}
	for range 4 {
		t.Sleep(0, 2*time.Second)
		v := world.Pick(u.s.World, u.s.servers...)
		u.install(v, u.from)
		t.Sleep(0, 500*time.Millisecond)
		u.install(v, wire.LatestVersion)
	}
	u.finish()
}

// watch fails the run if a raised cluster has a member with the old program. An old copy of a
// disk is not marked, and a node that is leaving may have been forgotten.
func (u *upgrade) watch(t *world.Task) {
	for ; !u.done; t.Sleep(0, 5*time.Millisecond) {
		raised := slices.ContainsFunc(u.s.servers, func(v *server) bool { return versionAt(v) == wire.LatestVersion })
		for _, v := range u.s.servers {
			if raised && u.programs[v] == u.from && versionAt(v) != 0 && !v.harmed && !v.leaving {
				u.s.Failf("the version was raised while %s runs the old program", v.Addr())
			}
		}
	}
}

func (u *upgrade) await(t *world.Task) {
	behind := func(v *server) bool { return versionAt(v) != wire.LatestVersion }
	raised := t.Await(progressTime, func() bool { return !slices.ContainsFunc(u.s.members(), behind) })
	u.s.require(raised, "the version was not raised", u.s.openCalls)
}

// The upgrade happens during the first round of faults of an ordinary run, with all its checks.
func TestAnUpgradeUnderFaults(t *testing.T) {
	for seed := range *upgrades {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			report, err := perform(seed, nil, func(s *simulation, task *world.Task) {
				u := newUpgrade(s, wire.OldestVersion)
				s.Spawn(u.watch)
				s.Spawn(func(task *world.Task) {
					for s.space == 0 || s.nemesis.active == 0 && !s.paused {
						task.Sleep(0, 10*time.Millisecond)
					}
					if s.paused { // the round ended unseen
						u.finish()
						return
					}
					s.nemesis.active++
					u.waver(task)
					s.nemesis.active--
				})
				s.play(task)
				for _, v := range s.members() { // a run ends by letting go of its nodes
					u.install(v, wire.LatestVersion)
				}
				u.await(task)
			})
			require.NoError(t, err)
			t.Logf("%d old programs were refused", report.Counts["old programs refused"])
		})
	}
}

// jobTrial follows one job through the deaths of its workers, on three nodes.
type jobTrial struct {
	*simulation
	task *world.Task
}

func newJobTrial(s *simulation, task *world.Task) jobTrial {
	// The small log makes checkpoints and snapshots frequent.
	s.shape = shape{nodes: 3, replicas: 3, shards: 1, logBytes: 16 << 10, rebuildAfter: time.Minute}
	s.startServers()
	s.mend(task)
	s.space = 1
	s.newClient().must(task, wire.Request{Op: wire.OpOut, Tuples: encode("job", 1)})
	return jobTrial{s, task}
}

// claim takes the job with a new worker, and checks its history.
func (j jobTrial) claim(lease wire.Lease, want wire.Note) (*client, *wire.ClaimID) {
	worker := j.newClient()
	lease.Millis, lease.Tries = 1000, 3
	request := wire.Request{Op: wire.OpClaim, Space: j.space, Pattern: encode("job", tuple.Int), Lease: &lease}
	reply := worker.start(request, mendTime).wait(j.task)
	var note wire.Note
	if len(reply.Notes) > 0 {
		note = reply.Notes[0]
	}
	if len(reply.Claims) != 1 || note != want {
		j.Failf("a claim got %+v, where the job's note should be %+v", reply, want)
		j.task.Park()
	}
	return worker, &reply.Claims[0]
}

// outliveLog writes until all that came before is only in checkpoints.
func (j jobTrial) outliveLog() {
	writer := j.newClient()
	for range 100 {
		writer.must(j.task, wire.Request{Op: wire.OpOut, Tuples: encode("filler", make([]byte, 4<<10))})
		writer.must(j.task, wire.Request{Op: wire.OpIn, Pattern: encode("filler", tuple.Bytes)})
		j.task.Sleep(0, 20*time.Millisecond)
	}
}

func (j jobTrial) restartFromCheckpoints() {
	j.outliveLog()
	for _, v := range j.servers {
		v.Kill()
		v.start()
	}
}

func TestALostSharedClaimCostsALossAndNoTry(t *testing.T) {
	t.Parallel()
	shared := wire.Lease{Shared: true}
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		j := newJobTrial(s, task)
		for losses := range uint32(4) { // more than its tries
			worker, _ := j.claim(shared, wire.Note{Losses: losses})
			if losses == 1 { // the claim and its note are in the checkpoint
				j.restartFromCheckpoints()
			}
			worker.die()
		}
		task.Sleep(progressTime, progressTime)
		j.restartFromCheckpoints() // and here the waiting job's note is

		worker, claim := j.claim(shared, wire.Note{Losses: 4})
		worker.must(task, wire.Request{Op: wire.OpRelease, Claim: claim})

		worker, claim = j.claim(shared, wire.Note{Losses: 4})
		j.outliveLog()
		worker.must(task, wire.Request{Op: wire.OpRenew, Claim: claim, Alone: true})
		j.restartFromCheckpoints()
		worker.die()

		j.claim(wire.Lease{Shared: true, MaxAgeMillis: 1000}, wire.Note{Losses: 4, Failures: 1, Preemptions: 1})

		worker, _ = j.claim(wire.Lease{}, wire.Note{Losses: 4, Failures: 2, Preemptions: 1})
		worker.die()
		s.newClient().must(task, wire.Request{Op: wire.OpRd, Area: wire.Parked, Pattern: encode("job", tuple.Int)})
		s.newClient().must(task, wire.Request{Op: wire.OpRequeue, Pattern: encode("job", tuple.Int)})
		j.claim(shared, wire.Note{})
	})
	require.NoError(t, err)
}

func TestNodesRefuseSavesBeforeVersion6(t *testing.T) {
	t.Parallel()
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		newUpgrade(s, wire.Version5)
		j := newJobTrial(s, task)
		worker, claim := j.claim(wire.Lease{}, wire.Note{})
		for _, request := range []wire.Request{
			{Op: wire.OpSettle, Shard: claim.Shard, Saves: []wire.Save{{Claim: claim.Secret, Serial: 1}}},
			{Op: wire.OpBeginPut, ForClaim: claim, AsState: true},
			{Op: wire.OpGetState, Claim: claim, Value: new(wire.Value)},
			{Op: wire.OpRequeue, Pattern: encode("job", tuple.Int), Afresh: true},
		} {
			request.Space = 1
			if reply := worker.do(task, request); reply.Message != wire.ErrNeedsUpgrade.Message {
				s.unexpected(describe(&request), reply)
			}
		}
	})
	require.NoError(t, err)
}
