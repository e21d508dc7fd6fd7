package server_test

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
)

func TestANodeServesOnABeatAndLeavesItWhenItsWorkersDo(t *testing.T) {
	if runtime.GOMAXPROCS(0) == 1 {
		t.Skip("a beat needs two processors")
	}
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
