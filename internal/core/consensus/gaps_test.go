package consensus

import (
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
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

func TestWideDamageInTheMidstOfAnElectionSparesItsGroup(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3, repairing())
	w.makeLeader(2, w.nodes[2])
	w.write(2, 1, 10)
	before := w.nodes[2].host.replicas[2].log.last()
	for _, n := range w.nodes {
		require.True(t, n == w.nodes[2] || n.host.replicas[2].state.Commit < before.index, "followers do not know it to be committed")
		n.host.replicas[2].raiseTerm(before.term + 1)
		n.flush()
	}
	marks := []string{"of group 0", "of group 1"}
	for group, mark := range marks {
		m := w.leader(uint32(group)).machines[uint32(group)]
		m.proposed = append(m.proposed, xxhash.Sum64String(mark))
		require.True(t, m.group.Propose([]byte(mark)))
		m.node.flush()
	}
	for group := range uint32(2) {
		w.write(group, 1, 10)
	}
	require.Equal(t, before, w.nodes[0].host.replicas[2].log.last(), "the marks come before the new term's first entry")
	w.write(2, 1, 10)
	w.run(100 * time.Millisecond)
	for group, mark := range marks {
		w.nodes[group].kill()
		w.nodes[group].flipInLog(mark, 2)
	}
	for group := range uint32(2) {
		w.nodes[group].start()
		require.Equal(t, []uint32{group}, w.nodes[group].host.Damaged())
	}
	w.until("the repair", 10*time.Second, w.settled)
	require.Equal(t, 2, w.leader(2).machines[2].count)
}

func TestOnlyASeamThatFitsBothSidesBridgesAGap(t *testing.T) {
	for s, first := range map[seam]uint64{
		{entryID{3, 22}, 2}: 20,
		{entryID{3, 22}, 1}: 22, // The gap has replaced entry 21.
		{entryID{4, 22}, 2}: 22,
		{entryID{3, 23}, 2}: 22,
	} {
		found := foundLogs{}
		for index := uint64(20); index <= 21; index++ {
			found.Entry(7, wal.Entry{Index: index, Term: 2}, wal.Position{})
		}
		found.Gap()
		for index := uint64(22); index <= 23; index++ {
			found.Entry(7, wal.Entry{Index: index, Term: 3}, wal.Position{})
		}
		found.StateOf(seamRecord, s.record(7))
		require.Equal(t, first, found[7].base.index+1, s)
		require.Equal(t, entryID{3, 23}, found[7].last())
	}
}

func TestAStartLogsTheSeamsThatAnEarlierReleaseLeftOut(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	w.write(0, 1, 10)
	w.makeLeader(0, w.follower(0))
	n := w.follower(0)
	w.run(100 * time.Millisecond)
	logged, ok := n.host.log.State(seamRecord)
	require.True(t, ok)
	n.host.log.SetState(seamRecord, wal.State{Removed: true})
	w.write(0, 1, 10)
	w.run(100 * time.Millisecond)
	n.kill()
	n.start()
	again, _ := n.host.log.State(seamRecord)
	require.Equal(t, logged, again)
}
