package test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// These benchmarks read the nodes' use from Linux's /proc. Give their size as -benchtime=Nx.

// nodeUse is the sum over a cluster's nodes.
type nodeUse struct{ cpuSeconds, writtenBytes, residentBytes float64 }

func useOf(b *testing.B, cluster *localcluster.Cluster) (use nodeUse) {
	for i := range cluster.Addrs() {
		number := func(file string, field int) float64 {
			text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", cluster.PID(i), file))
			require.NoError(b, err)
			n, err := strconv.ParseFloat(strings.Fields(string(text))[field], 64)
			require.NoError(b, err)
			return n
		}
		use.cpuSeconds += (number("stat", 13) + number("stat", 14)) / 100
		use.writtenBytes += number("io", 11)
		use.residentBytes += number("statm", 1) * float64(os.Getpagesize())
	}
	return use
}

// holdJobs claims b.N jobs over some connections.
func holdJobs(b *testing.B, s *space, connections int) (runs []*savingRun) {
	s.ctx = b.Context()
	for jobs := range slices.Chunk(manyJobs(b.N), 50_000) {
		require.NoError(b, s.OutMany(s.ctx, jobs))
	}
	pattern, err := tuple.Append(nil, "job", tuple.Int)
	require.NoError(b, err)
	savers := make([]*saver, connections)
	for i := 0; len(runs) < b.N; i++ {
		if i < connections {
			savers[i] = s.saver()
		}
		for _, claim := range savers[i%connections].call(wire.Request{Op: wire.OpClaim, Pattern: pattern, Max: uint32(min(1+b.N/connections, limits.BatchClaims))}).Claims {
			runs = append(runs, &savingRun{saver: savers[i%connections], ClaimID: claim})
		}
	}
	return runs
}

// BenchmarkSmallSaves has b.N claims save 1 KB each, one to a request, at the rate of a million a minute. It measures their second round.
func BenchmarkSmallSaves(b *testing.B) {
	const perTick, tick, stride = 167, 10 * time.Millisecond, 7919
	cluster := clustertest.Start(b, localcluster.Options{Shards: 64})
	runs, states := holdJobs(b, newSpaceAt(b, cluster.Addrs(), map[string]int{"job": 1}), 30), randomState(1<<24)
	round := func(serial uint64) {
		var saving sync.WaitGroup
		start := time.Now()
		for i := range runs {
			r, state := runs[i*stride%len(runs)], states[i*1000%(len(states)-1000):][:1000]
			saving.Add(1)
			request := wire.Request{Op: wire.OpSettle, Space: r.id, Shard: r.Shard, Linger: true, Saves: []wire.Save{{Claim: r.Secret, Serial: serial, State: state}}}
			r.values.Session.Queue(context.Background(), &request, func(reply wire.Reply, err error) {
				defer saving.Done()
				if err != nil || reply.SaveErr(0) != nil {
					b.Error(err, reply.SaveErr(0))
				}
			})
			if r.values.Session.Flush(false); i%perTick == 0 {
				time.Sleep(time.Until(start.Add(time.Duration(i/perTick) * tick)))
			}
		}
		saving.Wait()
	}
	held := useOf(b, cluster)
	round(1)
	before := useOf(b, cluster)
	b.ResetTimer()
	round(2)
	b.StopTimer()
	after, count := useOf(b, cluster), float64(b.N)
	b.ReportMetric((after.cpuSeconds-before.cpuSeconds)*1e6/count, "server-µs/save")
	b.ReportMetric((after.writtenBytes-before.writtenBytes)/3/count, "disk-B/save/replica")
	b.ReportMetric(held.residentBytes/3e6, "MB/node-before")
	b.ReportMetric(after.residentBytes/3e6, "MB/node-after")
}

// BenchmarkLargeSaves has b.N claims of one bag save 2 MB twice on six nodes, 32 at a time, beside a neighbour's outs.
// Each state is different, and the last ones are read back.
func BenchmarkLargeSaves(b *testing.B) {
	const stateBytes = 2_000_000
	cluster := clustertest.Start(b, localcluster.Options{Nodes: 6, Shards: 64})
	runs, noise := holdJobs(b, newSpaceAt(b, cluster.Addrs(), nil), 32), randomState(stateBytes+2*b.N)
	stateOf := func(run, round int) []byte { return noise[2*run+round:][:stateBytes] }
	forEach := func(do func(run int) error) {
		var group errgroup.Group
		group.SetLimit(32)
		for i := range runs {
			group.Go(func() error { return do(i * 7919 % len(runs)) })
		}
		require.NoError(b, group.Wait())
	}
	neighbour, before := newSpaceAt(b, cluster.Addrs(), nil), useOf(b, cluster)
	var waits []time.Duration
	var watching sync.WaitGroup
	ctx, stop := context.WithCancel(b.Context())
	watching.Go(func() {
		for start := time.Now(); neighbour.Out(ctx, sl.Tuple{len(waits)}) == nil; start = time.Now() {
			waits = append(waits, time.Since(start))
			time.Sleep(10 * time.Millisecond)
		}
	})
	b.SetBytes(2 * stateBytes)
	b.ResetTimer()
	for round := range 2 {
		forEach(func(i int) error { return runs[i].save(stateOf(i, round)) })
	}
	b.StopTimer()
	stop()
	watching.Wait()
	after, size := useOf(b, cluster), float64(2*stateBytes*b.N)
	b.ReportMetric((after.cpuSeconds-before.cpuSeconds)*150e6/size, "server-cores/150MBps")
	b.ReportMetric((after.writtenBytes-before.writtenBytes)/3/size, "disk-B/B/replica")
	if slices.Sort(waits); len(waits) > 0 {
		b.ReportMetric(float64(waits[len(waits)*99/100].Milliseconds()), "neighbour-p99-ms")
		b.ReportMetric(float64(waits[len(waits)/2].Milliseconds()), "neighbour-p50-ms")
		b.ReportMetric(float64(waits[len(waits)-1].Milliseconds()), "neighbour-max-ms")
	}
	readFrom := time.Now()
	forEach(func(i int) error { return runs[i].checkLastSave(stateOf(i, 1)) })
	b.ReportMetric(size/2e6/time.Since(readFrom).Seconds(), "read-MB/s")
}

func (r *savingRun) checkLastSave(want []byte) error {
	saved, err := r.values.LastSave(r.ctx, r.id, r.ClaimID)
	if err != nil {
		return err
	}
	state := bytes.NewBuffer(make([]byte, 0, len(want)))
	if err := r.values.Saved(r.ctx, r.id, r.ClaimID, saved, state); err != nil || bytes.Equal(want, state.Bytes()) {
		return err
	}
	return fmt.Errorf("claim %v has another state than its last", r.ClaimID)
}
