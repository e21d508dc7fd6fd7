package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// A checkpoint is due with each logBytes of log.
func withBurstCluster(t *testing.T, seed uint64, logBytes int64, play func(s *simulation, task *world.Task, c *client)) {
	_, err := perform(seed, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 3, replicas: 3, shards: 8, logBytes: logBytes, rebuildAfter: time.Hour}
		s.space, s.values.held = 1, map[uint32]heldValues{}
		s.startServers()
		s.mend(task)
		c := s.newClient()
		s.putFullPieces(task, c)
		task.Sleep(2*time.Second, 2*time.Second)
		play(s, task, c)
		s.auditValues(task, c)
	})
	require.NoError(t, err)
}

// putFullPieces stores a value of 2 MiB, unless an outage has it given up.
func (s *simulation) putFullPieces(task *world.Task, c *client) {
	v := &largeValue{pieces: make([][]byte, 8)}
	for i := range v.pieces {
		v.pieces[i] = make([]byte, limits.PieceBytes)
		copy(v.pieces[i][i:], fmt.Sprint(s.Rand.Uint64()))
	}
	v.Value = c.onValue(task, wire.Request{Op: wire.OpBeginPut, Body: v.pieces[0]}, v.Value).Values[0]
	if v.Size, v.Hash = 8*limits.PieceBytes, make([]byte, 32); s.sendPieces(task, c, v) {
		c.onValue(task, wire.Request{Op: wire.OpSealPut}, v.Value)
		s.values.stored = append(s.values.stored, v)
	}
}

func (v *server) checkpoints() uint64 { return v.node.Cluster().Stats().Consensus.Checkpoints }

// A piece needs room for its second copy before the log can give up the first, and the disk's reserve has room for only so many.
func TestPiecesDoNotPileUpInTheLogDuringABurst(t *testing.T) {
	t.Parallel()
	const values, mostInLog = 30, 6
	withBurstCluster(t, 1, 6<<20, func(s *simulation, task *world.Task, c *client) {
		v := s.servers[0]
		last, inLog := v.checkpoints(), 0
		for range values {
			s.putFullPieces(task, c)
			s.readValue(task, c)
			if inLog++; v.checkpoints() > last {
				last, inLog = v.checkpoints(), 0
			}
			s.require(inLog <= mostInLog, "values wait in the log", func() string { return fmt.Sprint(inLog) })
		}
	})
}

func TestABurstOfPiecesOutlivesAPowerCut(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			withBurstCluster(t, seed, 6<<20, func(s *simulation, task *world.Task, c *client) {
				// The seeds stop at different points between two checkpoints.
				for range 26 + seed {
					s.putFullPieces(task, c)
				}
				for _, v := range s.servers {
					v.PowerOff()
					v.start()
				}
				s.mend(task)
				for _, v := range s.values.stored {
					s.checkValue(task, c, v)
				}
			})
		})
	}
}
