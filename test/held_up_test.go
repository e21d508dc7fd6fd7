package test

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

// slowConn is a connection that stays open while some of its traffic is held up.
type slowConn struct {
	net.Conn
	// trickles is set while what the cluster sends comes slowly.
	trickles *atomic.Bool
}

// neverStored marks the requests that a slowConn keeps back, as a full or absent shard would.
const neverStored = "never stored"

func (c slowConn) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte(neverStored)) {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 16)])
	if c.trickles.Load() {
		time.Sleep(20 * time.Millisecond)
	}
	return n, err
}

func (s *space) slow() (remote *space, trickles *atomic.Bool) {
	trickles = new(atomic.Bool)
	return s.another(sl.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return slowConn{conn, trickles}, err
	})), trickles
}

// A slow link stands in for a worker that is suspended, and later finds a job and its reads in its socket.
func TestReadsThatWereLongOnTheirWayAreMadeAgain(t *testing.T) {
	s := newSpace(t, nil)
	s.out("version", 0, make([]byte, 4096))
	version, seen := sl.Pattern{"version", sl.Int, sl.Bytes}, make(chan int64, 1)
	remote, trickles := s.slow()
	remote.startWorker(intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		seen <- sl.ClaimOf(ctx).Reads[0].Int(1)
		return sl.Effects{}, nil
	}, sl.WithReads(version))
	s.awaitWaiters(1)
	trickles.Store(true)
	s.out("job", 0)
	s.awaitCounts(intJobs, sl.Counts{Claimed: 1})
	_, _, err := s.Update(s.ctx, sl.Add(version, 1, 1))
	time.Sleep(2 * time.Second) // the age that reads may have
	trickles.Store(false)
	require.NoError(t, err)
	require.EqualValues(t, 1, <-seen)
}

// A finish waits while a disk is full, and it may be this very collector that must free it.
func TestAFinishThatIsHeldUpDoesNotBlockACollectorOnItsConnection(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, append(manyJobs(plenty), sl.Tuple{"score", "earlier"})))
	remote, _ := s.slow()
	defer func() { _ = remote.Close() }()
	var full atomic.Bool
	heldUp := make(chan struct{})
	noteHeldUp := sync.OnceFunc(func() { close(heldUp) })
	handle := s.onceAhead(func(context.Context, sl.Tuple, int64) error {
		full.Store(true)
		return nil
	})
	scores := 0
	remote.startWorker(intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		if !full.Load() {
			return handle(ctx, job)
		}
		scores++
		if scores > 1 { // the loop has gone on, so the first is pending
			noteHeldUp()
		}
		return sl.Effects{Outs: []sl.Tuple{{"score", neverStored}}}, nil
	}, ahead)
	require.NoError(t, awaitClosed(s.ctx, heldUp))
	score, err := remote.In(s.ctx, sl.Pattern{"score", sl.String})
	require.NoError(t, err)
	require.Equal(t, sl.Tuple{"score", "earlier"}, score)
}

func TestALoopInsideAHandlerSeesThatHandlersEarlierJobs(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(400)))
	total, done := sl.Pattern{"total", sl.Int}, int64(0)
	s.out("total", 0)
	for range 10 {
		s.out("step")
	}
	require.NoError(t, s.Work(s.ctx, intJobs, func(ctx context.Context, _ sl.Tuple) (_ sl.Effects, err error) {
		if done%40 == 39 {
			ctx, stop := context.WithCancel(ctx)
			defer stop()
			err = s.Work(ctx, sl.Pattern{"step"}, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
				defer stop()
				assert.Equal(t, done, sl.ClaimOf(ctx).Reads[0].Int(1))
				return sl.Effects{}, nil
			}, sl.WithReads(total))
		}
		done++
		return sl.Effects{Updates: []sl.Update{sl.Add(total, 1, 1).OrCreate(sl.Tuple{"total", 0})}}, err
	}, ahead, sl.UntilDone()))
}
