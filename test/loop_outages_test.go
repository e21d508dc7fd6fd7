package test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// screen sees each request of a client. It may pass the request on, at any time, or refuse it.
type screen func(r *wire.Request, pass func(), refuse func(errcode.Code))

// screened returns a new connection to the same space, whose requests go through a screen.
func (s *space) screened(see screen) *space {
	return s.another(sl.WithFixedAddrs(), sl.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		node, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		client, own := net.Pipe()
		go eachFrame(node, own, func(frame []byte) { _, _ = own.Write(frame) })
		go func() {
			_, _ = io.CopyN(node, own, int64(len(wire.ClientPreamble)))
			eachFrame(own, node, func(frame []byte) {
				var r wire.Request
				_ = wire.Decode(frame[4:], &r) // the greeting has no operation
				see(&r, func() { _, _ = node.Write(frame) }, func(code errcode.Code) {
					go func() {
						_, _ = own.Write(wire.AppendFrame(nil, &wire.Reply{Slot: r.Slot, Seq: r.Seq, Code: string(code)}))
					}()
				})
			})
		}()
		return client, nil
	}))
}

func eachFrame(from, other net.Conn, handle func(frame []byte)) {
	defer func() { _ = other.Close() }()
	for reader := bufio.NewReader(from); ; {
		body, err := wire.ReadFrame(reader, limits.FrameBytes)
		if err != nil {
			return
		}
		handle(append([]byte{byte(len(body) >> 24), byte(len(body) >> 16), byte(len(body) >> 8), byte(len(body))}, body...))
	}
}

func TestALoopRepeatsEveryRequestWhoseErrorWillPass(t *testing.T) {
	for _, code := range []errcode.Code{errcode.Overloaded, errcode.OutcomeUnknown} {
		t.Run(string(code), func(t *testing.T) {
			s := newSpace(t, nil)
			require.NoError(t, s.OutMany(s.ctx, append(manyJobs(1), param(0, "here"))))
			var refused sync.Map
			remote := s.screened(func(r *wire.Request, pass func(), refuse func(errcode.Code)) {
				if _, again := refused.LoadOrStore(r.Op, true); again || r.Op == 0 || r.Op == wire.OpPing {
					pass()
				} else {
					refuse(code)
				}
			})
			var failures []int
			handle := func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
				switch failures = append(failures, sl.ClaimOf(ctx).Failures); len(failures) {
				case 1:
					return sl.Effects{}, fmt.Errorf("its own call: %w", sl.ErrDiskFull)
				case 2:
					return sl.Effects{}, io.EOF
				}
				return effectsOf(job), nil
			}
			require.NoError(t, remote.Work(s.ctx, intJobs, handle, withParam, sl.UntilDone()))
			require.Equal(t, []int{0, 0, 1}, failures, "only the job's own error costs a try, and no finished run is repeated")
			s.requireDoneOnce(1)
		})
	}
}

func TestABatchThatMeetsAnOverloadIsRepeatedWhole(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(plenty)))
	var refused []wire.Group
	var isRepeated atomic.Bool
	remote := s.screened(func(r *wire.Request, pass func(), refuse func(errcode.Code)) {
		if refused == nil && len(r.Groups) > 0 && len(r.Groups)*len(r.Groups[0].Claims) > 1 { // It ends several claims.
			refused = r.Groups
			refuse(errcode.Overloaded)
			return
		}
		if refused != nil && reflect.DeepEqual(r.Groups, refused) {
			isRepeated.Store(true)
		}
		pass()
	})
	require.NoError(t, remote.Work(s.ctx, intJobs, succeed, ahead, sl.UntilDone()))
	require.True(t, isRepeated.Load())
	s.requireDoneOnce(plenty)
}

// The request stands for one that has gone to a shard which is down.
func TestALoopGoesOnWhileARequestForJobsIsUnanswered(t *testing.T) {
	for name, isChosen := range map[string]func(*wire.Request) bool{
		"one finish":    func(r *wire.Request) bool { return r.Op == wire.OpFinish },
		"alone":         func(r *wire.Request) bool { return r.Op == wire.OpSettle && len(r.Groups) == 0 },
		"with finishes": func(r *wire.Request) bool { return len(r.Groups) > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			require.NoError(t, s.OutMany(s.ctx, manyJobs(plenty)))
			var held atomic.Pointer[wire.Request]
			var late atomic.Pointer[func()]
			var isOver atomic.Bool
			remote := s.screened(func(r *wire.Request, pass func(), _ func(errcode.Code)) {
				if r.Pattern != nil && isChosen(r) {
					held.CompareAndSwap(nil, r)
				}
				if h := held.Load(); h != nil && h.Slot == r.Slot && h.Seq == r.Seq {
					late.Store(&pass)
					if !isOver.Load() {
						return
					}
				}
				pass()
			})
			afterwards, wentOn := 0, make(chan struct{})
			w := remote.startWorker(intJobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
				if held.Load() != nil {
					if afterwards++; afterwards == 100 { // more than it held by then
						close(wentOn)
					}
				}
				return effectsOf(job), nil
			}, sl.WithAhead(8))
			require.NoError(t, awaitClosed(s.ctx, wentOn))
			isOver.Store(true)
			(*late.Load())()
			require.NoError(t, s.Wait(s.ctx, intJobs))
			require.NoError(t, w.stop())
			s.requireDoneOnce(plenty)
		})
	}
}

func TestTimeInAnOutageIsNotIdle(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(1)))
	var probes atomic.Int32
	var isOver atomic.Bool
	remote := s.screened(func(r *wire.Request, pass func(), refuse func(errcode.Code)) {
		// Claims fail until the limit has run out twice. Only the first probe for a job gets through.
		if !isOver.Load() && (r.Op == wire.OpClaim && probes.Load() < 2 || r.Op == wire.OpRdp && probes.Add(1) > 1) {
			refuse(errcode.Unavailable)
		} else {
			pass()
		}
	})
	err := remote.Work(s.ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		isOver.Store(true)
		return succeed(ctx, job)
	}, sl.WithIdleLimit(time.Millisecond))
	require.ErrorIs(t, err, sl.ErrTimeout)
	s.requireDoneOnce(1)
}
