package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fork is the disks of all nodes at one moment, with the history that led there.
type fork struct {
	disks  []*vfs.MemFS
	chains map[uint32][]uint64
}

func (w *world) cloneDisks() fork {
	w.run(time.Second)
	f := fork{chains: map[uint32][]uint64{}}
	for _, n := range w.nodes {
		f.disks = append(f.disks, n.backup())
	}
	for group, l := range w.ledgers {
		f.chains[group] = slices.Clone(l.chain)
	}
	return f
}

// believe makes the history of these disks the one against which machines are checked.
func (w *world) believe(f fork) {
	for group, chain := range f.chains {
		w.ledgers[group].chain = slices.Clone(chain)
		clear(w.ledgers[group].leaders)
	}
}

// boot reboots all nodes on copies of these disks.
func (w *world) boot(f fork) {
	for _, n := range w.nodes {
		n.kill()
	}
	w.believe(f)
	for i, n := range w.nodes {
		n.restore(f.disks[i].CrashClone(vfs.CrashCloneCfg{}), true)
	}
}

// rehearse returns an original that has written to group 0 since it was cloned, and clones that have written more to both groups.
func rehearse(t *testing.T, restarted bool, commands int) (w *world, original, clones fork) {
	w = newWorld(t, 1, 3, 3, 2)
	w.write(0, 5, 100)
	cloned := w.cloneDisks()
	if restarted {
		w.boot(cloned)
	}
	w.write(0, commands, 1000)
	original = w.cloneDisks()
	w.boot(cloned)
	w.write(0, 2*commands, 1000)
	w.write(1, 5, 100)
	return w, original, w.cloneDisks()
}

func TestAnOriginalThatHasWrittenSinceDoesNotFollowAUsedClone(t *testing.T) {
	for name, story := range map[string]struct {
		restarted bool
		commands  int
	}{
		"kept running":                   {false, 5},
		"restarted into the same term":   {true, 5},
		"kept running, past checkpoints": {false, 200},
		"restarted, past checkpoints":    {true, 200},
	} {
		t.Run(name, func(t *testing.T) {
			w, original, clones := rehearse(t, story.restarted, story.commands)
			w.boot(original)
			w.believe(clones)
			w.nodes[2].restore(clones.disks[2], true)
			w.believe(original)
			w.run(20 * time.Second)
			require.Nil(t, w.leader(0))
			require.Nil(t, w.leader(1), "the group that the original left unwritten was not protected")
			require.True(t, w.nodes[0].host.Shuns(w.nodes[2].id))

			w.nodes[2].restore(original.disks[2], true)
			w.until("leaders", 20*time.Second, w.settled)
			w.write(0, 1, 100)
			require.Equal(t, 5+story.commands+1, w.ledgers[0].commands())
			require.Zero(t, w.ledgers[1].commands())
		})
	}
}

func TestAnAcceptedLossIsNoFork(t *testing.T) {
	w, original, clones := rehearse(t, false, 5)
	w.boot(clones)
	lost := w.nodes[2].host.replicas[0].committedLineage()
	w.boot(original)
	h := w.nodes[0].host
	require.True(t, h.replicas[0].committedLineage().contradicts(lost))
	w.nodes[0].skipLostTerms()
	require.False(t, h.replicas[0].committedLineage().contradicts(lost))
}

func TestOldDisksOfOneHistoryAreNoFork(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	var lineages []lineage
	for round := range mostLandmarks {
		w.write(0, round%3, 10_000)
		w.until("a leader", 5*time.Second, w.settled)
		for _, n := range w.nodes {
			r := n.host.replicas[0]
			require.False(t, slices.ContainsFunc(lineages, r.committedLineage().contradicts), "round %d", round)
			lineages = append(lineages, r.committedLineage())
		}
		leader := w.leader(0)
		leader.cutPower()
		leader.start()
	}
	r := w.nodes[0].host.replicas[0]
	require.Len(t, r.committedLineage().marks, mostLandmarks)
}

func (w *world) holdElections(count int) {
	for range count {
		w.until("a leader", 5*time.Second, w.settled)
		leader := w.leader(0)
		leader.kill()
		leader.start()
		w.write(0, 1, 10_000)
	}
}

// The rehearsal never starts the first node, so no dispute protects the original.
func TestAForkIsFoundAfterManyElections(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	w.write(0, 5, 100)
	cloned := w.cloneDisks()
	w.write(0, 5, 1000)
	original := w.cloneDisks()

	w.boot(cloned)
	w.nodes[0].kill()
	w.run(time.Second)
	for _, n := range w.nodes[1:] {
		n.host.Vouch()
	}
	w.holdElections(mostLandmarks)
	w.run(20 * time.Second)
	clones := w.cloneDisks()

	for _, originalsRunFor := range []time.Duration{0, 2 * time.Second} {
		w.boot(original)
		w.run(originalsRunFor)
		w.believe(clones)
		w.nodes[2].restore(clones.disks[2].CrashClone(vfs.CrashCloneCfg{}), true)
		w.believe(original)
		w.run(20 * time.Second)
		for _, n := range w.nodes[:2] {
			require.True(t, w.nodes[2].host.Shuns(n.id))
			require.Less(t, n.host.replicas[0].log.lastIndex(), uint64(30), "it took the clone's log")
		}
	}
}

func TestEarlierLandmarksAreBounded(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	w.write(0, 1, 100)
	r := w.nodes[0].host.replicas[0]
	marks := make([]landmark, mostEarlierBytes)
	for i := range marks {
		marks[i] = landmark{Term: uint64(i), Index: uint64(i)}
	}
	r.saved.Earlier = appendLandmarks(nil, marks)
	earlier, _ := r.landmarksToSave()
	require.InDelta(t, mostEarlierBytes-5, len(earlier), 5)
	kept := (&decoder{rest: earlier}).landmarks()
	require.Equal(t, marks[len(marks)-len(kept):], kept)
}
