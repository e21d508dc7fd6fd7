package test

import (
	"bufio"
	"context"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// recallWatch notes what a client has heard from its node.
type recallWatch struct {
	// isRecalled is set once the client has acted on a recall. laterJobs counts the jobs that have come since.
	isRecalled atomic.Bool
	laterJobs  atomic.Int64
}

func (w *recallWatch) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return &watchedConn{Conn: conn, watch: w, frames: bufio.NewReader(conn)}, nil
}

// watchedConn passes on one frame at a time, so a client that reads again has dealt with the last.
type watchedConn struct {
	net.Conn
	watch     *recallWatch
	frames    *bufio.Reader
	unread    []byte
	wasRecall bool
}

func (c *watchedConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		if c.wasRecall {
			c.watch.isRecalled.Store(true)
		}
		body, err := wire.ReadFrame(c.frames, limits.FrameBytes)
		if err != nil {
			return 0, err
		}
		var reply wire.Reply
		_ = wire.Decode(body, &reply) // The first frame is a welcome.
		if c.wasRecall = reply.Recall != 0; c.watch.isRecalled.Load() {
			c.watch.laterJobs.Add(int64(len(reply.Claims)))
		}
		c.unread = append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// A stock that is not recalled runs out within two seconds, so a test that only waits for its return would pass without
// recalls. This one frees the slots as soon as the recall has come, when a stock that was kept could still start.
func TestAPauseRecallsALoopsUnstartedJobs(t *testing.T) {
	const slots, jobLength = 2, time.Second
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(1000)))
	var watch recallWatch
	var gate sync.RWMutex
	var started, atGate atomic.Int64
	s.another(sl.WithDialer(watch.dial)).startWorker(anyJob, func(context.Context, sl.Tuple) (sl.Effects, error) {
		started.Add(1)
		time.Sleep(jobLength)
		atGate.Add(1)
		gate.RLock()
		atGate.Add(-1)
		gate.RUnlock()
		return sl.Effects{}, nil
	}, sl.WithSlots(slots))
	await := func(isReached func() bool) {
		for ; !isReached(); time.Sleep(5 * time.Millisecond) {
			require.NoError(t, s.ctx.Err(), "no recall has come")
		}
	}
	// pause reports whether it met a renewed stock. On a busy machine, that may run out first.
	pause := func() (isRecalled bool) {
		gate.Lock()
		defer gate.Unlock()
		await(func() bool { return atGate.Load() == slots })
		if s.counts(anyJob).Claimed <= slots {
			return false
		}
		watch.laterJobs.Store(0)
		watch.isRecalled.Store(false)
		started.Store(0)
		_, err := s.Pause(s.ctx, anyJob)
		require.NoError(t, err, "no recall has come")
		await(func() bool { return watch.isRecalled.Load() || s.counts(anyJob).Claimed <= slots })
		return watch.isRecalled.Load()
	}
	for tries := 1; ; tries++ {
		before := started.Load()
		await(func() bool { return started.Load() >= before+2*slots })
		if pause() {
			t.Logf("recalled at try %d", tries)
			break
		}
		_, err := s.Unpause(s.ctx, anyJob)
		require.NoError(t, err, "no recall has come")
	}
	await(func() bool { return s.counts(anyJob).Claimed == 0 })
	require.LessOrEqual(t, started.Load(), watch.laterJobs.Load(), "a recalled job has started")
}
