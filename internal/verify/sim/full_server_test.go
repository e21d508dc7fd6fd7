package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// leaveNoRoomForMoves leaves each disk enough for writes, but not for another replica.
func (w *wideScript) leaveNoRoomForMoves() {
	for _, v := range w.servers {
		v.Disk.TotalBytes = 4 << 30
		v.Disk.FilledBytes = 2<<30 - 400<<20
	}
	w.task.Sleep(2*time.Second, 2*time.Second)
}

// runJobs finishes so many jobs with a result each, and hands back those whose finish is refused for room.
func (w *wideScript) runJobs(worker *client, count int) (refused int) {
	for done := 0; done < count && refused < count; {
		claim := worker.must(w.task, wire.Request{Op: wire.OpClaim, Pattern: encode("job", tuple.Int)}).Claims[0]
		switch reply := worker.do(w.task, wire.Request{Op: wire.OpFinish, Space: w.space, Claim: &claim, Tuples: encode("result", done)}); reply.Code {
		case "":
			done++
		case string(errcode.DiskFull):
			refused++
			worker.must(w.task, wire.Request{Op: wire.OpRelease, Claim: &claim})
		default:
			w.unexpected("a finish beside a full disk", reply)
		}
		w.task.Sleep(10*time.Millisecond, 10*time.Millisecond)
	}
	return refused
}

func (w *wideScript) stockJobs() {
	for shard := range uint32(12) {
		for _, name := range []string{"job", "result"} {
			w.operator.must(w.task, wire.Request{Op: wire.OpOut, Tuples: slices.Repeat(encode(name, 1), 100), Attempt: &wire.Attempt{Number: 1, Shard: shard}})
		}
	}
}

func TestACampaignGoesOnBesideAFullServer(t *testing.T) {
	playWideScript(t, 6, []string{"job", "result"}, func(w *wideScript) {
		w.stockJobs()
		full := w.servers[5]
		full.Disk.NearlyFull++
		w.task.Sleep(15*time.Second, 15*time.Second)
		require.Zero(t, w.runJobs(w.newClientAt(full), 1200), "a full server holds up a campaign")
		require.EqualValues(t, 2400, w.operator.must(w.task, wire.Request{Op: wire.OpCount, Pattern: encode("result", tuple.Int)}).Count)
	})
}

func TestClaimsAvoidShardsThatCannotStoreTheirResults(t *testing.T) {
	playWideScript(t, 6, []string{"job", "result"}, func(w *wideScript) {
		w.stockJobs()
		w.leaveNoRoomForMoves()
		home := w.servers[0].node.Cluster().View().Replicas(w.homeOf("result"))
		full := w.servers[slices.IndexFunc(w.servers, func(v *server) bool { return !slices.Contains(home, v.id) })]
		worker := w.newClientAt(full) // It would choose the shards that its node leads.
		require.Zero(t, w.runJobs(worker, 20))
		full.Disk.NearlyFull++
		w.task.Sleep(2*time.Second, 2*time.Second)
		// A claim tours now and then, whatever the weights.
		require.LessOrEqual(t, w.runJobs(worker, 200), 10, "claims go to full shards")

		for _, v := range w.servers {
			v.Disk.NearlyFull++
		}
		w.task.Sleep(2*time.Second, 2*time.Second)
		for range 1200 - 220 {
			claim := worker.must(w.task, wire.Request{Op: wire.OpClaim, Pattern: encode("job", tuple.Int)}).Claims[0]
			worker.must(w.task, wire.Request{Op: wire.OpFinish, Claim: &claim})
		}
	})
}

// The disk fault of Run mostly ends before replicas move. This one lasts, and a node dies while they do.
func TestMovesOffAFullDiskLoseNothing(t *testing.T) {
	lasting := mishap{"lasting full disk", func(s *simulation, t *world.Task, v *server) {
		before := v.node.Cluster().MembershipChanges()
		v.Disk.NearlyFull++
		s.require(t.Await(15*time.Second, func() bool { return v.node.Cluster().MembershipChanges() > before }), "no replica leaves a full disk", s.openCalls)
		t.Sleep(0, time.Second)
		victim := world.Pick(s.World, s.servers...)
		victim.outage(t, world.Pick(s.World, victim.Kill, victim.powerOff))
		t.Sleep(0, 3*time.Second)
		v.Disk.NearlyFull--
	}}
	for seed := range *diskSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			replicas := []int{3, 3, 5}[seed%3]
			strikeDisksTwice(t, seed, shape{nodes: replicas + 1, replicas: replicas, shards: 4, logBytes: 16 << 10, rebuildAfter: time.Minute}, lasting)
		})
	}
}
