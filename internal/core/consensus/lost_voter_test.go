package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func (n *node) restartLost(mark string) {
	n.kill()
	n.flipInLog(mark, 1)
	n.start()
	require.Equal(n.world.t, []uint32{0}, n.host.Damaged())
}

func TestOneOfTwoVotersRepairsTheOthersLog(t *testing.T) {
	for name, harm := range map[string]func(w *world){
		"the leader's":   func(w *world) { w.leader(0).restartLost("confirmed") },
		"the follower's": func(w *world) { w.follower(0).restartLost("confirmed") },
		"after a power cut": func(w *world) {
			w.nodes[0].cutPower()
			w.nodes[1].cutPower()
			w.nodes[0].restartLost("confirmed")
			w.nodes[1].start()
		},
		"with a slow snapshot": func(w *world) {
			w.nodes[0].restartLost("confirmed")
			var began time.Duration
			w.drop = func(_, _ *node, m *message) bool {
				if m.kind == msgOffer {
					began = w.now
				}
				return m.kind == msgChunk && w.now < began+5*time.Second
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 2, 2, 1, repairing())
			w.writeMark(0, "confirmed")
			harm(w)
			w.until("the repair", 10*time.Second, w.settled)
			w.write(0, 1, 10)
			require.Equal(t, 3, w.leader(0).machines[0].count)
		})
	}
}

func TestOneOfThreeVotersDoesNotCountOnALostOne(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1, repairing())
	lost, sound, behind := w.nodes[0], w.nodes[1], w.nodes[2]
	behind.kill()
	w.writeMark(0, "confirmed")
	sound.kill()
	lost.restartLost("confirmed")
	behind.start()
	elections := w.elections()
	w.run(10 * time.Second)
	require.Equal(t, elections, w.elections())
}

// The sound voter has the promotion in its log, and has not heard that it was committed.
func TestOneOfTwoVotersRepairsTheOtherDuringAPromotion(t *testing.T) {
	for name, wentOn := range map[string]bool{"that nobody has heard of": false, "after which the others went on": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 3, 2, 1, repairing())
			lost, sound, promoted := w.nodes[0], w.nodes[1], w.nodes[2]
			require.NoError(t, lost.host.AddLearner(0, promoted.id))
			w.until("the learner", 5*time.Second, w.settled)
			w.writeMark(0, "confirmed")
			w.run(time.Second)
			promotion := lost.host.replicas[0].log.lastIndex() + 1
			w.drop = func(_, to *node, m *message) bool {
				return m.commit >= promotion && (to == sound || !wentOn)
			}
			require.NoError(t, lost.host.Promote(0, promoted.id))
			w.run(100 * time.Millisecond)
			commands := 2
			if wentOn {
				w.write(0, 3, 10)
				commands += 3
			}
			require.Len(t, sound.host.replicas[0].log.changes, 1)

			// At first only the sound voter may run for leader.
			w.drop = func(from, _ *node, m *message) bool { return from == promoted && m.kind == pb.MsgPreVote }
			lost.restartLost("confirmed")
			w.run(5 * time.Second)
			w.drop = nil
			w.until("the repair", 10*time.Second, w.settled)
			require.Equal(t, commands, lost.machines[0].count)
		})
	}
}

func TestALostVoterDoesNotVouchForAnOlderDisk(t *testing.T) {
	w := newWorld(t, 1, 2, 2, 1, repairing())
	lost, older := w.nodes[0], w.nodes[1]
	before := older.backup()
	w.writeMark(0, "confirmed")
	older.kill()
	older.disk = before
	lost.restartLost("confirmed")
	older.start()
	w.run(10 * time.Second)
	require.Equal(t, 1, older.host.Unvouched())
	require.Zero(t, w.elections())
}

func TestTwoVotersRepairEachOthersWideDamageInDifferentGroups(t *testing.T) {
	for name, unsent := range map[string]bool{"with equal logs": false, "with an entry that was never sent": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 2, 2, 2, repairing())
			marks := []string{"of group 0", "of group 1"}
			for group, mark := range marks {
				w.makeLeader(uint32(group), w.nodes[group])
				w.writeMark(uint32(group), mark)
			}
			w.nodes[0].kill()
			if unsent {
				require.True(t, w.nodes[1].machines[1].propose(10))
				w.nodes[1].flush()
				w.run(50 * time.Millisecond)
			}
			for group, n := range w.nodes {
				n.kill()
				n.flipInLog(marks[group], 2)
				// What a lost replica knows must outlive a restart.
				n.start()
				require.Equal(t, []uint32{uint32(group)}, n.host.Damaged())
				n.kill()
			}
			for _, n := range w.nodes {
				n.start()
			}
			w.until("the repair", 10*time.Second, w.settled)
			for group := range uint32(2) {
				require.Equal(t, 2, w.leader(group).machines[group].count)
			}
		})
	}
}
