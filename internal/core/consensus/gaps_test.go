package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/wal"
)

func TestDamageThatHasBeenRepairedCostsNothingAtTheNextRestart(t *testing.T) {
	for records := 1; records <= 2; records++ {
		w := newWorld(t, 1, 3, 3, 2, repairing())
		n := w.nodes[0]
		w.write(1, 1, 10)
		w.writeMark(0, "confirmed")
		n.kill()
		n.flipInLog("confirmed", records)
		n.start()
		w.until("the repair", 5*time.Second, w.settled)
		w.run(100 * time.Millisecond)
		w.nodes[2].kill()
		n.kill()
		n.start()
		require.True(t, n.host.log.Salvaged())
		require.Zero(t, n.host.Unvouched())
		w.until("the two to serve", 5*time.Second, w.settled)
	}
}

func TestTwoVotersRepairEachOthersBadBitsInDifferentGroups(t *testing.T) {
	w := newWorld(t, 1, 2, 2, 2, repairing())
	marks := []string{"of group 0", "of group 1"}
	for group, mark := range marks {
		w.writeMark(uint32(group), mark)
	}
	for i, n := range w.nodes {
		n.kill()
		n.flipInLog(marks[i], 1)
	}
	for _, n := range w.nodes {
		n.start()
	}
	w.until("the repair", 10*time.Second, w.settled)
	for group := range uint32(2) {
		require.Equal(t, 2, w.leader(group).machines[group].count)
	}
}

func TestWideDamageInOtherGroupsEntriesSparesAGroupThatHadAnElection(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3, repairing())
	w.write(2, 1, 10)
	w.writeMark(0, "of group 0")
	w.writeMark(1, "of group 1")
	w.makeLeader(2, w.follower(2))
	w.write(2, 1, 10)
	for group, mark := range []string{"of group 0", "of group 1"} {
		w.nodes[group].kill()
		w.nodes[group].flipInLog(mark, 2)
	}
	for group := range uint32(2) {
		w.nodes[group].start()
		require.Equal(t, []uint32{group}, w.nodes[group].host.Damaged())
	}
	w.until("the repair", 10*time.Second, w.settled)
}

// The log that was found ends with entry 21, of term 2.
func TestEntriesThatAGapMayHaveReplacedAreNotBuiltOn(t *testing.T) {
	for name, c := range map[string]struct {
		commitBefore uint64
		after        wal.State
		sound        bool
	}{
		"all were committed":          {21, wal.State{Term: 3, Last: 21, Commit: 21}, true},
		"the term goes on":            {20, wal.State{Term: 2, Last: 21, Commit: 21}, true},
		"a later term committed them": {20, wal.State{Term: 3, Last: 21, Commit: 21}, false},
	} {
		found := foundLogs{}
		for index := uint64(20); index <= 21; index++ {
			found.Entry(0, wal.Entry{Index: index, Term: 2}, wal.Position{})
		}
		found.StateOf(0, wal.State{Term: 2, Last: 21, Commit: c.commitBefore})
		found.Gap()
		found.StateOf(0, c.after)
		require.Equal(t, c.sound, found[0].mayFollow(wal.Entry{Index: 22, Term: 3}), name)
	}
}
