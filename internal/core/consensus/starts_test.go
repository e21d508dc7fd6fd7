package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

const laterStart Start = 5 << startChanceBits

func TestOnlyARestartWithoutTheMirrorTakesANewStart(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	n, other := w.nodes[0], w.nodes[1].id
	n.host.LearnStart(other, laterStart)
	w.write(0, 1, 100)
	n.kill()
	n.start()
	require.Zero(t, n.host.StartOf(n.id))
	n.cutPower()
	n.start()
	require.Positive(t, n.host.StartOf(n.id))
	require.Equal(t, laterStart, n.host.StartOf(other))
}

func TestAnAnswerFromASupersededProcessDoesNotVouch(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	w.write(0, 1, 100)
	rebooted, superseded, informed := w.nodes[0], w.nodes[1], w.nodes[2]
	informed.kill()
	rebooted.cutPower()
	rebooted.start()
	w.until("the first answer", time.Second, func() bool { return len(rebooted.host.replicas[0].vouching.answers) == 1 })
	superseded.kill()
	informed.start()
	informed.host.LearnStart(superseded.id, laterStart)
	w.run(3 * time.Second)
	require.Equal(t, laterStart, rebooted.host.StartOf(superseded.id))
	require.Equal(t, 1, rebooted.host.Unvouched())
}

func TestAVoteFromASupersededProcessDoesNotElect(t *testing.T) {
	w := newWorld(t, 1, 5, 5, 1)
	w.write(0, 1, 100)
	w.leader(0).kill()
	var running []*node
	for _, n := range w.nodes {
		if n.host != nil {
			running = append(running, n)
		}
	}
	running[3].kill()
	candidate, superseded, informed := running[0], running[1], running[2]
	voted, elections := false, w.elections()
	w.drop = func(from, _ *node, m *message) bool {
		switch {
		case m.kind == pb.MsgPreVote:
			return from != candidate
		case m.kind == pb.MsgVoteResp && from == superseded:
			voted = !m.flag
			return false
		case m.kind == pb.MsgVote && from == candidate:
			informed.host.LearnStart(superseded.id, laterStart)
			informed.syncTime = 50 * ms // Its vote comes second.
		}
		return voted && from == superseded
	}
	w.run(5 * time.Second)
	require.True(t, voted)
	require.Equal(t, laterStart, candidate.host.StartOf(superseded.id))
	require.Equal(t, elections, w.elections())
}
