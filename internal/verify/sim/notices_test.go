package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// A worker's finishes have no effects, so the reads of its next claims run beside their commits. During
// each, an observer raises the setting and looks for the next job. If that is still there, its claim comes later.
// Uneven disks let the observer be quicker than the commit.
func TestAJobSeenUnclaimedReadsWhatWasWrittenBefore(t *testing.T) {
	t.Parallel()
	const jobs = 120
	var early int
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 7, replicas: 3, shards: 16, logBytes: 1 << 20, rebuildAfter: time.Minute}
		s.startServers()
		s.mend(task)
		worker, observer := s.newClient(), s.newClient()
		s.space = worker.createSpace(task, admin.Space{Name: "plain"}).ID
		s.raiseSetting(task, observer)
		for number := range jobs {
			worker.must(task, wire.Request{Op: wire.OpOut, Tuples: encode("job", number)})
		}
		next := wire.Request{Op: wire.OpClaim, Pattern: encode("job", tuple.Int), Reads: jobReads[:1]}
		for number := range jobs {
			for _, server := range s.servers {
				server.Disk.Latency = world.Pick(s.World, 300*time.Microsecond, 300*time.Microsecond, 30*time.Millisecond)
			}
			for range 2 { // the worker's gateway comes to trust its copy
				task.Sleep(120*time.Millisecond, 120*time.Millisecond)
				worker.must(task, wire.Request{Op: wire.OpRdp, Pattern: jobReads[0]})
			}
			var wasUnclaimed, looked bool
			s.Spawn(func(task *world.Task) {
				task.Sleep(0, 5*time.Millisecond)
				s.raiseSetting(task, observer)
				wasUnclaimed = observer.must(task, wire.Request{Op: wire.OpRdp, Pattern: encode("job", number)}).Count > 0
				looked = true
			})
			reply := worker.must(task, next)
			raisedFirst := s.jobs.setting == int64(number+2)
			next.Op, next.Claim = wire.OpFinish, &reply.Claims[0]
			s.require(task.Await(time.Minute, func() bool { return looked }), "the observer is stuck", s.openCalls)
			setting := decodeAll(reply.Reads)[0][1].(int64)
			switch isOld := setting < s.jobs.setting; {
			case isOld && wasUnclaimed:
				s.Failf("job %d got a stale read: setting %d, though it was unclaimed at %d", number, setting, s.jobs.setting)
			case isOld && raisedFirst:
				early++
			}
		}
	})
	require.NoError(t, err)
	require.Positive(t, early, "no read ran beside its commit")
}
