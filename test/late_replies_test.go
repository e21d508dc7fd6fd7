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

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// lateJobs holds back the first reply with jobs until their reads are too old. Other frames pass it, so the client keeps its node.
type lateJobs struct {
	// meanwhile runs once that reply is held.
	meanwhile func()
	isHeld    atomic.Bool
	// readReplies counts the replies that bring only tuples that were read.
	readReplies atomic.Int64
	// replies counts all those to requests.
	replies atomic.Int64
	line    line
	// holds, if set, picks further replies to hold back. They pass once released is closed.
	holds    func(*wire.Reply) bool
	released chan struct{}
}

type relayedConn struct {
	net.Conn
	replies net.Conn
}

func (c relayedConn) Read(p []byte) (int, error) { return c.replies.Read(p) }

func (l *lateJobs) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := l.line.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	near, far := net.Pipe()
	go l.relay(bufio.NewReader(conn), far)
	return relayedConn{conn, near}, nil
}

func (l *lateJobs) relay(from *bufio.Reader, to net.Conn) {
	defer to.Close()
	for {
		body, err := wire.ReadFrame(from, limits.FrameBytes)
		if err != nil {
			return
		}
		var reply wire.Reply
		_ = wire.Decode(body, &reply) // The first frame is a welcome.
		pass := func() { _, _ = to.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)) }
		if reply.Seq > 0 {
			l.replies.Add(1)
		}
		if len(reply.Claims) == 0 && len(reply.Reads)+len(reply.Tuples) > 0 {
			l.readReplies.Add(1)
		}
		if l.holds != nil && l.holds(&reply) {
			go func() {
				<-l.released
				pass()
			}()
		} else if l.meanwhile != nil && len(reply.Claims) > 0 && !l.isHeld.Swap(true) {
			go func() {
				l.meanwhile()
				time.Sleep(2 * time.Second)
				pass()
			}()
		} else {
			pass()
		}
	}
}

func TestTheJobsOfALateReplyShareARequestForNewReads(t *testing.T) {
	const slots = 64
	s := newSpace(t, nil)
	var jobs, params []sl.Tuple
	for i := range slots {
		jobs, params = append(jobs, sl.Tuple{"job", i}), append(params, sl.Tuple{"param", i, 0})
	}
	require.NoError(t, s.OutMany(s.ctx, append(params, jobs...)))
	late := lateJobs{meanwhile: func() {
		for i := range slots {
			_, _, err := s.Update(s.ctx, sl.Add(sl.Pattern{"param", i, sl.Int}, 2, 100+i))
			assert.NoError(t, err)
		}
	}}
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	var started atomic.Int64
	err := s.another(sl.WithDialer(late.dial)).Work(ctx, anyJob, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		assert.Equal(t, 100+job.Int(1), sl.ClaimOf(ctx).Reads[0].Int(2))
		if started.Add(1) == slots {
			stop()
		}
		<-ctx.Done()
		return sl.Effects{}, nil
	}, sl.WithSlots(slots), sl.WithReads(sl.Pattern{"param", sl.Field(1), sl.Int}))
	require.NoError(t, err)
	require.EqualValues(t, slots, started.Load())
	require.LessOrEqual(t, late.readReplies.Load(), int64(slots/4))
}

func TestSharedReadsThatComeLateAreMadeAgain(t *testing.T) {
	const slots = 8
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, append(manyJobs(slots), sl.Tuple{"param", 0})))
	late := lateJobs{meanwhile: func() {}, released: make(chan struct{})}
	change := sync.OnceFunc(func() {
		_, _, err := s.Update(s.ctx, sl.Add(sl.Pattern{"param", sl.Int}, 1, 1))
		assert.NoError(t, err)
		time.AfterFunc(2100*time.Millisecond, func() { close(late.released) })
	})
	late.holds = func(reply *wire.Reply) bool {
		isRead := len(reply.Claims) == 0 && len(reply.Reads) > 0
		if isRead {
			go change()
		}
		return isRead
	}
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	var started, stale atomic.Int64
	require.NoError(t, s.another(sl.WithDialer(late.dial)).Work(ctx, anyJob, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		select {
		case <-late.released:
			stale.Add(1 - sl.ClaimOf(ctx).Reads[0].Int(1))
		default: // It came in another reply than the late one.
		}
		if started.Add(1) == slots {
			stop()
		}
		<-ctx.Done()
		return sl.Effects{}, nil
	}, sl.WithSlots(slots), sl.WithReads(sl.Pattern{"param", sl.Int})))
	require.Zero(t, stale.Load())
}

func TestAFinishDoesNotWaitBehindARequestUntilItsClaimIsTooOld(t *testing.T) {
	const maxAge = 12 * time.Second
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(2)))
	var started atomic.Int64
	var isFirstDone, isHeld atomic.Bool
	bothRun, late := make(chan struct{}), lateJobs{released: make(chan struct{})}
	late.holds = func(reply *wire.Reply) bool { return reply.Seq > 0 && isFirstDone.Load() && !isHeld.Swap(true) }
	release := sync.OnceFunc(func() { close(late.released) })
	defer release()
	require.NoError(t, s.another(sl.WithDialer(late.dial)).Work(s.ctx, anyJob, func(context.Context, sl.Tuple) (sl.Effects, error) {
		switch started.Add(1) {
		case 1:
			<-bothRun
			isFirstDone.Store(true)
		case 2:
			close(bothRun)
			time.Sleep(maxAge / 2)
		}
		return sl.Effects{}, nil
	}, sl.WithSlots(2), sl.WithMaxAge(maxAge), sl.UntilDone(), sl.WithObserver(func(report sl.JobReport) {
		assert.Equal(t, sl.JobFinished, report.Outcome)
		if started.Load() >= 2 {
			release()
		}
	})))
	require.EqualValues(t, 2, started.Load())
}

func TestJobsThatComeOnANewConnectionWellWithinTheirLeaseStartUnchecked(t *testing.T) {
	const slots = 64
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(slots)))
	var late lateJobs
	late.meanwhile = func() {
		late.line.cut()
		time.AfterFunc(2*time.Second, late.line.mend)
	}
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	var started atomic.Int64
	require.NoError(t, s.another(sl.WithDialer(late.dial)).Work(ctx, anyJob, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		if started.Add(1) == slots {
			assert.Less(t, late.replies.Load(), int64(slots/2))
			stop()
		}
		<-ctx.Done()
		return sl.Effects{}, nil
	}, sl.WithSlots(slots), sl.WithLease(time.Minute)))
	require.EqualValues(t, slots, started.Load())
}
