package server_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

func TestAConnectionIsInTheSlowLaneOnlyWhileItsRequestsMayLinger(t *testing.T) {
	withAndWithoutTLS(t, 1, func(t *testing.T, f *fixture) {
		c := f.open(0)
		space, seq := c.defaultSpace(), uint64(1)
		finish := func(slot, millis uint32) wire.Request {
			seq++
			return wire.Request{Op: wire.OpFinish, Space: space, Slot: slot, Seq: seq, Claim: &wire.ClaimID{Secret: 1}, Linger: true, LingerMillis: millis}
		}
		slowClients := func() float64 { return f.metric(0, "shardline_unhurried_clients") }
		enter := func() {
			for range 4 {
				require.EqualValues(t, errcode.ClaimLost, c.call(finish(1, 180)).Code)
			}
			f.eventually(func() bool { return slowClients() == 1 })
		}
		enter()
		c.call(wire.Request{Op: wire.OpPing})
		require.EqualValues(t, 1, slowClients())
		c.call(finish(1, 20))
		f.eventually(func() bool { return slowClients() == 0 })

		// No request is lost while the connection keeps changing lanes in the middle of frames.
		const requests = 1000
		var stream []byte
		for slot := range uint32(requests) {
			stream = append(stream, c.frame(finish(slot+1, min(slot%9, 1)*60))...)
		}
		for ; len(stream) > 0; time.Sleep(time.Millisecond) {
			n := min(211, len(stream))
			c.write(stream[:n])
			stream = stream[n:]
		}
		answered := map[uint32]bool{}
		for range requests {
			answered[c.reply().Slot] = true
		}
		require.Len(t, answered, requests)

		enter()
		require.NoError(t, c.Close())
		f.eventually(func() bool { return slowClients() == 0 })
	})
}

func TestANodeReadsInRoundsOnlyWhileItsWorkersAreAtLeisure(t *testing.T) {
	const workers, jobLength = 400, time.Second
	f := start(t, 3)
	running, stop := context.WithCancel(f.ctx)
	defer stop()
	var group errgroup.Group
	for worker := range workers {
		client := f.connectAs(f.token, f.Addrs()[0])
		group.Go(func() (err error) {
			pause := jobLength * time.Duration(worker) / workers
			for ; err == nil && pace.Sleep(running, pause); pause = jobLength {
				if err = client.Out(f.ctx, shardline.Tuple{"result", worker}); err == nil {
					_, err = client.In(f.ctx, shardline.Pattern{"result", worker})
				}
			}
			return err
		})
	}
	f.eventually(func() bool { return f.metric(0, "shardline_on_beat") == 1 })
	f.roundTrip(f.connectAs(f.token, f.Addrs()[0]))
	stop()
	require.NoError(t, group.Wait())
	f.eventually(func() bool { return f.metric(0, "shardline_on_beat") == 0 })
	f.roundTrip(f.connectAs(f.token, f.Addrs()[0]))
}
