package server_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// These run a fixed load on three real nodes, so use -benchtime 1x.

func startForBenchmark(b *testing.B) *fixture {
	f := newFixture(b)
	f.Cluster = clustertest.Start(b, localcluster.Options{})
	f.roundTrip(f.connect())
	return f
}

// BenchmarkLargeTupleForManyReaders sends 1 MB to 6,000 readers that wait for it, or that come after it.
func BenchmarkLargeTupleForManyReaders(b *testing.B) {
	for _, readers := range []string{"blocked", "late"} {
		b.Run(readers, func(b *testing.B) {
			f, payload := startForBenchmark(b), largePayload()
			out := func() { require.NoError(b, f.connect().Out(f.ctx, shardline.Tuple{"big", payload})) }
			if readers == "late" {
				out()
			}
			elections, wait := f.forcedElections(), f.startReaders(6000, payload)
			if readers == "blocked" {
				time.Sleep(time.Second)
			}
			b.ResetTimer()
			if readers == "blocked" {
				out()
			}
			err := wait()
			b.StopTimer()
			b.ReportMetric(f.forcedElections()-elections, "elections")
			b.ReportMetric(f.total("shardline_slow_readers_total"), "hang-ups")
			b.ReportMetric(f.total("shardline_clients"), "clients")
			require.NoError(b, err)
		})
	}
}

// BenchmarkOutstandingOuts keeps ever more outs open on 60 connections.
func BenchmarkOutstandingOuts(b *testing.B) {
	const connections, warmUp, duration = 60, 2 * time.Second, 5 * time.Second
	for _, each := range []int{256, 512, 4096} {
		b.Run(fmt.Sprint(connections*each), func(b *testing.B) {
			f := startForBenchmark(b)
			elections := f.forcedElections()
			var stored atomic.Int64
			var stop atomic.Bool
			var writers sync.WaitGroup
			for i := range connections {
				c := f.open(i % 3)
				space := c.defaultSpace()
				writers.Go(func() { c.keepWriting(space, each, &stored, &stop) })
			}
			time.Sleep(warmUp)
			before := stored.Load()
			time.Sleep(duration)
			b.ReportMetric(float64(stored.Load()-before)/duration.Seconds(), "outs/s")
			stop.Store(true)
			writers.Wait()
			b.ReportMetric(f.forcedElections()-elections, "elections")
			counts, err := f.connect().Count(f.ctx, shardline.Pattern{"flood", shardline.Int, shardline.Bytes})
			require.NoError(b, err)
			require.EqualValues(b, stored.Load(), counts.Waiting)
		})
	}
}

// keepWriting keeps an out open in each of many slots until stop, and counts those that are stored.
func (c *rawConn) keepWriting(space uint64, slots int, stored *atomic.Int64, stop *atomic.Bool) {
	free := make(chan wire.Reply, slots)
	defer close(free)
	go func() {
		var frames []byte
		for last := range free {
			data, _ := tuple.Append(nil, "flood", int64(last.Seq)<<20|int64(last.Slot), make([]byte, 50)) // valid values
			frames = wire.AppendFrame(frames, &wire.Request{Op: wire.OpOut, Slot: last.Slot, Seq: last.Seq + 1, Stamp: c.welcome.Stamp, Space: space, Tuples: data})
			if len(free) == 0 || len(frames) > 16<<10 {
				_, _ = c.Write(frames) // the reader meets the same failure
				frames = frames[:0]
			}
		}
	}()
	for slot := range slots {
		free <- wire.Reply{Slot: uint32(slot), Seq: 1}
	}
	for open := slots; open > 0; {
		var reply wire.Reply
		body, err := wire.ReadFrame(c.reader, limits.FrameBytes)
		if err == nil {
			err = wire.Decode(body, &reply)
		}
		switch {
		case err != nil || reply.Code != "":
			c.t.Errorf("an out failed: %v %s", err, reply.Message)
			return
		case !reply.Final():
			continue
		case stop.Load():
			open--
		default:
			free <- reply
		}
		stored.Add(1)
	}
}
