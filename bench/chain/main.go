// Command chain gives the rate that a chain of dependent steps keeps when one node of three suddenly has a slow network.
// Three clients pass one tuple round, on real nodes behind the fault check's proxies. It needs Linux, and runs inside the checkout.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/verify/faultcheck"
	"github.com/shardline/shardline/internal/verify/faultcheck/network"
	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

const (
	stages = 3
	// The rate is taken over one period before the fault, and over two after it.
	warmUp, period = 2 * time.Second, 2 * time.Second
)

var (
	binary   = flag.String("node-binary", "", "a build of "+faultcheck.NodeProgram+" (default: build it from this checkout)")
	delay    = flag.Duration("delay", 5*time.Millisecond, "what is added to each way of the node's links")
	follower = flag.Bool("follower", false, "slow a node other than the busiest leader")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "chain-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if *binary == "" {
		if *binary, err = faultcheck.Build(ctx, dir, faultcheck.NodeProgram); err != nil {
			return err
		}
	}
	v := verdict.New(os.Stderr)
	r, err := rig.Start(ctx, rig.Config{Binary: *binary, Dir: dir, Nodes: 3, Shards: limits.DefaultShards, Replicas: 3}, v, verdict.NewStalls(v, verdict.Bound))
	if err != nil {
		return err
	}
	defer r.Close()
	clients := make([]*shardline.Client, stages)
	for i := range clients {
		dial := func(ctx context.Context, addr string) (net.Conn, error) { return r.Dial(ctx, 0, addr) }
		if clients[i], err = shardline.Connect(ctx, []string{r.Members[i].Addr()}, shardline.WithoutEnvironment(), shardline.WithDialer(dial)); err != nil {
			return err
		}
		defer clients[i].Close()
	}
	var steps atomic.Int64
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	all, ctx := errgroup.WithContext(ctx)
	for i, c := range clients {
		all.Go(func() error { return passOn(ctx, c, i, &steps) })
	}
	all.Go(func() error {
		defer stop()
		return measure(ctx, r, clients[0], &steps)
	})
	return all.Wait()
}

func stageName(stage int) string { return "stage" + strconv.Itoa(stage%stages) }

// passOn moves the tuple from its stage to the next until ctx ends.
func passOn(ctx context.Context, c *shardline.Client, stage int, steps *atomic.Int64) (err error) {
	for ; err == nil; steps.Add(1) {
		if _, err = c.In(ctx, shardline.Pattern{stageName(stage)}); err == nil {
			err = c.Out(ctx, shardline.Tuple{stageName(stage + 1)})
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func measure(ctx context.Context, r *rig.Rig, c *shardline.Client, steps *atomic.Int64) error {
	rate := func() float64 {
		began, before := time.Now(), steps.Load()
		time.Sleep(period)
		return float64(steps.Load()-before) / time.Since(began).Seconds()
	}
	if err := c.Out(ctx, shardline.Tuple{stageName(0)}); err != nil {
		return err
	}
	time.Sleep(warmUp)
	usual := rate()
	victim, err := bench.BusiestLeader(ctx, c, r.Addrs())
	if err != nil {
		return err
	}
	node := r.At(r.Addrs()[victim])
	if *follower {
		node = r.Others(node)[0]
	}
	slow, rest := rig.Hosts(node), slices.Concat(rig.Hosts(r.Others(node)...), r.Clients())
	r.Network.Set(slow, rest, network.State{Delay: *delay})
	r.Network.Set(rest, slow, network.State{Delay: *delay})
	first, then := rate(), rate()
	fmt.Printf("%.0f steps/s; with %v each way, %.0f%% in the first %v and %.0f%% in the next\n", usual, *delay, 100*first/usual, period, 100*then/usual)
	return nil
}
