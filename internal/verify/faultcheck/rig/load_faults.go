package rig

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/verify/faultcheck/network"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// holdUntilJudged leaves a node time to be found slow, and to give up its leaderships and clients.
func (r *Rig) holdUntilJudged() { r.sleep(2*time.Second + r.upTo(r.Hold)) }

// slowNode delays all that one node sends.
func slowNode(r *Rig, nodes []*Node) {
	slow := network.State{Delay: 40*time.Millisecond + r.upTo(60*time.Millisecond)}
	r.Network.Set(Hosts(nodes[0]), append(Hosts(nodes[1:]...), r.clients...), slow)
	r.holdUntilJudged()
}

// starve lets a node run for only a tenth of the time.
func starve(r *Rig, nodes []*Node) {
	for end := time.Now().Add(2*time.Second + r.upTo(r.Hold)); time.Now().Before(end) && r.ctx.Err() == nil; {
		nodes[0].Signal(syscall.SIGSTOP)
		r.sleep(90 * time.Millisecond)
		nodes[0].Signal(syscall.SIGCONT)
		r.sleep(10 * time.Millisecond)
	}
}

// greedyClients repeats costly requests that change nothing, many at once, on every node. No leader may fall meanwhile.
func greedyClients(r *Rig, nodes []*Node) {
	r.withoutElections("greedy clients", nodes, func() { beGreedy(r, nodes) })
}

func (r *Rig) withoutElections(cause string, nodes []*Node, load func()) {
	var addrs []string
	for _, n := range nodes {
		addrs = append(addrs, n.host.listen)
	}
	before, errBefore := localcluster.UnplannedElections(addrs)
	load()
	after, errAfter := localcluster.UnplannedElections(addrs)
	switch err := errors.Join(errBefore, errAfter); {
	case r.ctx.Err() != nil:
	case err != nil:
		r.Violate(verdict.Checked, "cannot count elections: %v", err)
	case after > before:
		r.Violate(verdict.NoElection, "%s caused %d elections", cause, after-before)
	}
}

func beGreedy(r *Rig, nodes []*Node) {
	const copies = 16
	absent := shardline.Pattern{shardline.Any, "greedy", shardline.Int}
	requests := []func(context.Context, *shardline.Client){
		func(ctx context.Context, c *shardline.Client) { _, _ = c.Bags(ctx) },
		func(ctx context.Context, c *shardline.Client) { _, _ = c.Count(ctx, absent) },
		func(ctx context.Context, c *shardline.Client) {
			_, _, _ = c.ScanPage(ctx, shardline.Pattern{shardline.Any, shardline.Any}, nil, 1000)
		},
		func(ctx context.Context, c *shardline.Client) {
			brief, cancel := context.WithTimeout(ctx, time.Millisecond)
			defer cancel()
			_, _ = c.In(brief, shardline.Pattern{"greedy", shardline.Int})
		},
	}
	greed, end := context.WithCancel(r.ctx)
	var clients sync.WaitGroup
	for _, n := range nodes {
		clients.Go(func() {
			_ = n.ask(func(_ context.Context, c *shardline.Client) error { // The other workloads are what is judged.
				var loops sync.WaitGroup
				for i := range copies * len(requests) {
					loops.Go(func() {
						for greed.Err() == nil {
							requests[i%len(requests)](greed, c)
						}
					})
				}
				loops.Wait()
				return nil
			})
		})
	}
	r.holdBriefly()
	end()
	clients.Wait()
}
