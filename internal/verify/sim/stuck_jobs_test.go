package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// Each disk has room for 64 pieces, and the jobs put 20 each. One lost try would park a job.
func TestJobsWhoseValuesFillTheDisksAllEnd(t *testing.T) {
	const piecesOfJob = 20
	for seed, campaign := range [][2]int{{8, 1}, {8, 2}, {8, piecesOfJob}, {24, 1}} {
		jobs, valuesOfJob := campaign[0], campaign[1]
		t.Run(fmt.Sprint(campaign), func(t *testing.T) {
			t.Parallel()
			report, err := perform(uint64(seed), nil, func(s *simulation, task *world.Task) {
				s.shape = shape{nodes: 3, replicas: 3, shards: 4, logBytes: 4 << 20, rebuildAfter: time.Hour}
				s.space, s.values.held = 1, map[uint32]heldValues{}
				s.startServers()
				s.mend(task)
				left := jobs
				for job := range jobs {
					s.Spawn(func(task *world.Task) {
						c := s.newClient()
						s.insistOnAll(task, c, []wire.Request{{Op: wire.OpOut, Space: s.space, Tuples: encode(job)}})
						for !s.runJobWithValues(task, c, encode(job), valuesOfJob, uint32(piecesOfJob/valuesOfJob)) {
							s.counts["jobs taken back"]++
						}
						left--
					})
				}
				s.Spawn(func(task *world.Task) {
					task.Sleep(5*time.Second, 10*time.Second)
					s.servers[seed%3].outage(task, s.servers[seed%3].Kill)
				})
				for end := s.Now() + time.Duration(max(jobs/4, 3))*time.Minute; left > 0 && s.Now() < end; task.Sleep(100*time.Millisecond, 100*time.Millisecond) {
					s.fillDisksWithPieces()
				}
				s.require(left == 0, "jobs wait for each other's room", func() string { return fmt.Sprint(left) })
				s.auditValues(task, s.newClient())
			})
			require.NoError(t, err)
			require.Positive(t, report.Counts["jobs taken back"])
			require.LessOrEqual(t, report.Counts["jobs taken back"], 4*jobs)
		})
	}
}

// fillDisksWithPieces counts the pieces of one byte as full ones.
func (s *simulation) fillDisksWithPieces() {
	const total = 64 << 20
	var pieces uint64
	for _, held := range s.values.held {
		pieces += held.bytes/limits.PieceBytes + held.bytes%limits.PieceBytes
	}
	for _, v := range s.servers {
		v.Disk.TotalBytes, v.Disk.FilledBytes = total, pieces*limits.PieceBytes
	}
}

// runJobWithValues reports whether the job has finished. It then deletes the values, as a drain would.
func (s *simulation) runJobWithValues(task *world.Task, c *client, job []byte, values int, pieces uint32) bool {
	lease := &wire.Lease{Detached: true, Tries: 1, Millis: uint64(forever.Milliseconds())}
	claim := &c.insist(task, wire.Request{Op: wire.OpClaim, Space: s.space, Pattern: job, Lease: lease}).Claims[0]
	c.claims = nil
	send := func(op wire.Op, v wire.Value, size int) *wire.Reply {
		task.Sleep(200*time.Millisecond, 400*time.Millisecond)
		return c.onValue(task, wire.Request{Op: op, ForClaim: claim, Body: make([]byte, size)}, v, errcode.ClaimLost, errcode.NoValue)
	}
	var sealed []wire.Value
	for range values {
		firstSize := 1
		if pieces > 1 {
			firstSize = limits.PieceBytes
		}
		begun := send(wire.OpBeginPut, wire.Value{}, firstSize).Values
		if len(begun) == 0 {
			return false
		}
		v := begun[0]
		for v.Piece = 1; v.Piece < pieces; v.Piece++ {
			if send(wire.OpPutPiece, v, 1).Code != "" {
				return false
			}
		}
		if v.Piece, v.Size, v.Hash = 0, uint64(pieces)*limits.PieceBytes, make([]byte, 32); send(wire.OpSealPut, v, 0).Code != "" {
			return false
		}
		sealed = append(sealed, v)
	}
	if c.insist(task, wire.Request{Op: wire.OpFinish, Space: s.space, Claim: claim}).Code != "" {
		return false
	}
	for _, v := range sealed {
		s.require(c.onValue(task, wire.Request{Op: wire.OpDeleteValue}, v).Changed, "a finished job has lost a value", s.openCalls)
	}
	return true
}
