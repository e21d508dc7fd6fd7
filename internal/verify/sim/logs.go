package sim

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/wal"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

const logDir = dataDir + "/data/log"

// logFault is a fault whose recovery rests on the log, and the cluster that it needs.
type logFault struct {
	mishap
	spareNodes   int
	logBytes     int64
	rebuildAfter time.Duration
	// rarity multiplies the seeds of a fault whose steps line up in only some runs.
	rarity uint64
}

// logFaults each need several steps within one checkpoint, which chance would hardly ever line up.
var logFaults = []logFault{
	{mishap{"a log damaged after a move", (*simulation).damageLogAfterAMove}, 1, 16 << 20, 500 * time.Millisecond, 3},
	{mishap{"a bad bit in every log", (*simulation).flipABitInEveryLog}, 0, 16 << 20, time.Minute, 1},
	{mishap{"the only sound store lags", (*simulation).damageStoresWhileOneLags}, 0, 256 << 10, time.Minute, 1},
}

// damageLogAfterAMove has a server's replicas rebuilt while it is cut off. Another then comes
// back with a damaged log, and once it has been vouched for it reaches only the first.
func (s *simulation) damageLogAfterAMove(t *world.Task, left *server) {
	others := slices.DeleteFunc(s.shuffledServers(), func(v *server) bool { return v == left })
	v, heal := others[0], s.Net.Isolate(left.Machine)
	t.Await(10*time.Second, func() bool {
		for shard := range uint32(s.shape.shards) {
			status, _ := v.node.Cluster().Replica(shard)
			if _, listed := status.On(left.id); listed {
				return false
			}
		}
		return true
	})
	// It may run for leader only if it has missed nothing.
	s.paused = true
	t.Sleep(time.Second, 2*time.Second)
	var moved []consensus.Status
	for shard := range uint32(s.shape.shards) {
		status, _ := v.node.Cluster().Replica(shard)
		moved = append(moved, status)
	}
	v.outage(t, func() {
		v.Kill()
		// One of the last entries, and the record behind it, make a gap for every group.
		entries := slices.Concat(slices.Collect(maps.Values(v.loggedEntries()))...)
		slices.SortFunc(entries, func(a, b wal.Position) int {
			return slices.Compare([]uint32{a.Segment, a.Offset}, []uint32{b.Segment, b.Offset})
		})
		at := entries[max(len(entries)-2-s.Rand.IntN(3), 0)]
		v.flipInLog(at, at.Size-1)
		v.flipInLog(at, at.Size)
	})
	vouchedFor := func() bool {
		return v.node != nil && v.node.Cluster().Stats().Consensus.Unvouched < v.node.Cluster().Stats().Consensus.Replicas
	}
	for end := s.Now() + 5*time.Second; s.Now() < end && !vouchedFor(); {
		t.Sleep(200*time.Microsecond, 200*time.Microsecond)
	}
	heal()
	heal = s.Net.Isolate(v.Machine, left.Machine)
	s.paused = false
	t.Sleep(2*time.Second, 4*time.Second)
	v.checkVotersKept(moved)
	heal()
}

// checkVotersKept fails if a replica that may vote has gone back so far as to lack a voter which it had
// at the end of a move. The catalog mostly deletes the removed replica before the two can elect a second leader.
func (v *server) checkVotersKept(before []consensus.Status) {
	for shard, had := range before {
		now, ok := v.node.Cluster().Replica(uint32(shard))
		if !ok || now.Unvouched || now.Index >= had.Index || len(had.Members) != v.s.shape.replicas {
			continue
		}
		for _, voter := range had.Members {
			member, listed := now.On(voter.Node)
			v.s.require(listed && !member.Learner, "a replica went back to voters that its group has left", v.Addr)
		}
	}
}

// flipABitInEveryLog damages one entry on each server, of a different group each time. Elections come between those entries and the stop.
func (s *simulation) flipABitInEveryLog(t *world.Task, _ *server) {
	s.together(t, s.servers, func(t *world.Task, v *server) {
		t.Sleep(0, 2*time.Second)
		v.outage(t, v.Kill)
	})
	t.Sleep(time.Second, 2*time.Second)
	struck := map[uint32]bool{}
	s.together(t, s.shuffledServers(), func(t *world.Task, v *server) {
		v.outage(t, func() {
			v.Kill()
			entries := v.loggedEntries()
			groups := slices.DeleteFunc(slices.Sorted(maps.Keys(entries)), func(group uint32) bool { return struck[group] })
			if len(groups) == 0 {
				return
			}
			group := world.Pick(s.World, groups...)
			at := world.Pick(s.World, entries[group]...)
			struck[group] = true
			v.flipInLog(at, uint32(s.Rand.IntN(int(at.Size))))
		})
	})
}

// damageStoresWhileOneLags keeps one server down over the others' checkpoints, but for less than the
// log that they keep. The others' stores are then damaged, in some runs after a plain restart.
func (s *simulation) damageStoresWhileOneLags(t *world.Task, sound *server) {
	others := slices.DeleteFunc(s.shuffledServers(), func(v *server) bool { return v == sound })
	sound.outage(t, func() {
		sound.Kill()
		written := func() int64 { return int64(others[0].node.Cluster().Stats().Consensus.SyncedBytes) }
		before := written()
		// The others keep four times logBytes, and each restart takes a segment of half of it.
		t.Await(20*time.Second, func() bool { return written()-before > s.shape.logBytes*3/2 })
		s.paused = true
		if s.Chance(0.5) {
			s.together(t, others, func(t *world.Task, v *server) { v.outage(t, v.Kill) })
		}
		s.together(t, others, func(t *world.Task, v *server) {
			v.outage(t, func() {
				v.Kill()
				v.damageStore()
			})
		})
	})
}

// flipInLog changes a bit at some distance from the start of a record.
func (v *server) flipInLog(at wal.Position, distance uint32) {
	v.s.counts["log bits flipped"]++
	v.Disk.Rewrite(fmt.Sprintf("%s/%010d.log", logDir, at.Segment), func(data []byte) { data[at.Offset+distance] ^= 1 << v.s.Rand.IntN(8) })
}

// loggedEntries returns where each group's entries lie in a stopped server's log.
func (v *server) loggedEntries() map[uint32][]wal.Position {
	reader := logReader{disk: v.Disk.Backup(), entries: map[uint32][]wal.Position{}}
	log, err := wal.Open(reader, wal.Options{Dir: logDir, Owner: uint64(v.id), Salvage: true, Log: slog.New(slog.DiscardHandler)}, reader)
	if err == nil {
		err = log.Close()
	}
	if err != nil {
		v.s.Failf("reading the log of %s: %v", v.Addr(), err)
	}
	return reader.entries
}

// logReader is the Env and the Visitor for reading a copy of a log.
type logReader struct {
	env.Env // Opening a log needs only Disk.
	disk    vfs.FS
	entries map[uint32][]wal.Position
}

func (r logReader) Disk() vfs.FS       { return r.disk }
func (r logReader) Reset(group uint32) { delete(r.entries, group) }
func (logReader) Gap()                 {}

func (r logReader) Entry(group uint32, _ wal.Entry, at wal.Position) {
	r.entries[group] = append(r.entries[group], at)
}
