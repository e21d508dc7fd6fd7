package consensus

import (
	"math"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
)

// leaveWithRoom stores 8 MB, has the last node leave, and gives the others this much room for kept snapshots.
func leaveWithRoom(t *testing.T, seed, room uint64) *world {
	w := newWorld(t, seed, 3, 3, 1, repairing())
	w.write(0, 80, tupleCommandBytes)
	w.run(2 * time.Second)
	w.nodes[2].kill()
	for _, n := range w.nodes[:2] {
		n.freeBytes.Store(room)
	}
	return w
}

// storeTuples stores half a megabyte in each round.
func (w *world) storeTuples(rounds int) {
	for range rounds {
		w.write(0, 5, tupleCommandBytes)
		w.write(0, 100, 8000)
		w.checkpoint()
	}
}

// requireRepair destroys the stores of the first two nodes, and expects the last to bring back every tuple.
func (w *world) requireRepair(t *testing.T) {
	tuples, _ := w.nodes[0].machines[0].shard.Read(tupleBag, 0, math.MaxUint64, nil)
	for _, n := range w.nodes[:2] {
		n.restartWithoutStore()
	}
	w.nodes[2].start()
	w.until("the repair", time.Minute, w.settled)
	for _, n := range w.nodes {
		found, _ := n.machines[0].shard.Read(tupleBag, 0, math.MaxUint64, nil)
		require.Equal(t, xxhash.Sum64(tuples), xxhash.Sum64(found))
	}
}

func TestKeptSnapshotsUseMostOfTheRoomAndSurviveRestarts(t *testing.T) {
	w := leaveWithRoom(t, 1, 6<<20)
	for range 2 {
		w.write(0, 1, 10)
		w.checkpoint()
		for _, n := range w.nodes[:2] {
			n.kill()
			n.start()
			w.run(5 * time.Second)
		}
		w.storeTuples(5)
	}
	require.Greater(t, len(w.nodes[0].host.kept.byGroup[0]), 2)
	require.Greater(t, w.nodes[0].host.YieldingBytes(), uint64(4<<20))
	w.requireRepair(t)
}

func TestTwoLogsShareTheSnapshotsThatFitInNeither(t *testing.T) {
	// With these seeds, the replica that has the newer ones leads first, and so must lead twice.
	for seed := range uint64(2) {
		w := leaveWithRoom(t, seed, 6<<20)
		w.storeTuples(18)
		older, newer := w.nodes[0].host.Holdings()[0], w.nodes[1].host.Holdings()[0]
		require.Less(t, older.KeptTo, older.RepairsFrom)
		require.Greater(t, newer.KeptFrom, older.KeptFrom)

		sound := older
		sound.Node, sound.Replica, sound.Ends = w.nodes[2].id, 3, []termEnd{{1, older.KeptFrom}}
		older.Stateless, newer.Stateless = true, true
		require.True(t, GoesOn([]Holding{sound, older, newer}))
		newer.KeptFrom = older.KeptTo + 1
		require.False(t, GoesOn([]Holding{sound, older, newer}))
		w.requireRepair(t)
	}
}

func TestAChainThatHasLostItsStartDoesNotStartAnewInRoomThatItSoonOutgrows(t *testing.T) {
	w := leaveWithRoom(t, 1, 3<<20)
	w.storeTuples(7)
	w.nodes[1].freeBytes.Store(4800 << 10)
	w.storeTuples(4)
	w.requireRepair(t)
}

func TestAChainStaysShortWhileLittleIsStored(t *testing.T) {
	w := leaveWithRoom(t, 1, 6<<20)
	w.storeTuples(2)
	for range 10 {
		w.write(0, 100, 8000)
		w.checkpoint()
	}
	require.LessOrEqual(t, len(w.nodes[0].host.kept.byGroup[0]), 3)
	w.requireRepair(t)
}

func TestAReplicaSaysWhenItNoLongerReachesBackToAMemberThatIsAway(t *testing.T) {
	w := leaveWithRoom(t, 1, 6<<20)
	requireUnbridged := func(count int) {
		t.Helper()
		for _, n := range w.nodes[:2] {
			require.Equal(t, count, n.host.Unbridged())
		}
	}
	w.storeTuples(5)
	requireUnbridged(0)
	w.storeTuples(15)
	requireUnbridged(1)
	w.nodes[2].start()
	w.until("the return", time.Minute, w.settled)
	requireUnbridged(0)
}
