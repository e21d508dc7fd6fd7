package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
)

// The kinds of Fault.
const (
	Kill   = "kill"
	Freeze = "freeze"
)

// Fault strikes the leader of the busiest shard.
type Fault struct {
	// Kind is empty for no fault. Kill and Freeze work on a run's own cluster.
	Kind string
	// Inflict, if set, is what a Kind of the caller's own does to the node at addr.
	Inflict func(addr string) (mend func())
	// At is the time into the run. 0 is a third of it.
	At time.Duration
	// For is how long the node stays away. 0 is for good.
	For time.Duration
}

func (f Fault) check(c *Config) error {
	switch {
	case f.Kind == "" && (f.At != 0 || f.For != 0):
		return invalid("--fault-at and --restart-after need --kill-leader or --freeze-leader")
	case f.Kind == "":
		return nil
	case c.Cluster == nil && f.Inflict == nil:
		return invalid("a benchmark kills or freezes only nodes that it started, so leave out --addr")
	case c.Cluster != nil && (c.Cluster.Nodes < 3 || c.Cluster.Replicas == 1):
		return invalid("a cluster needs 3 nodes and 3 replicas to survive a fault")
	case f.At < 0 || f.For < 0 || cmp.Or(f.At, c.Duration/3)+f.For >= c.Duration:
		return invalid("the fault and the restart must come within --duration")
	}
	return nil
}

// BusiestLeader returns the place in addrs of the node that leads the busiest shard.
func BusiestLeader(ctx context.Context, client *shardline.Client, addrs []string) (int, error) {
	status, err := client.Status(ctx)
	if err != nil {
		return 0, err
	}
	led := slices.DeleteFunc(status.Shards, func(s shardline.ShardStatus) bool { return !slices.Contains(addrs, s.Leader) })
	if len(led) == 0 {
		return 0, errors.New("no shard has a leader")
	}
	busiest := slices.MaxFunc(led, func(a, b shardline.ShardStatus) int { return cmp.Compare(a.Load, b.Load) })
	return slices.Index(addrs, busiest.Leader), nil
}

func (b *bench) strike(ctx context.Context, p *phase) error {
	f := b.Fault
	pace.Sleep(ctx, cmp.Or(f.At, p.duration/3))
	node, err := BusiestLeader(ctx, b.control, b.Addrs)
	if err != nil {
		return fmt.Errorf("finding the busiest leader: %w", err)
	}
	b.logf("%.1f s: %s %s, the busiest leader", time.Since(p.start).Seconds(), f.Kind, b.Addrs[node])
	mend, err := b.inflict(ctx, node)
	if err != nil || f.For == 0 || !pace.Sleep(ctx, f.For) {
		return err
	}
	b.logf("%.1f s: %s returns", time.Since(p.start).Seconds(), b.Addrs[node])
	p.nodeBack.Store(int64(time.Since(p.start)))
	return mend()
}

func (b *bench) inflict(ctx context.Context, node int) (mend func() error, err error) {
	switch f := b.Fault; {
	case f.Inflict != nil:
		undo := f.Inflict(b.Addrs[node])
		return func() error { undo(); return nil }, nil
	case f.Kind == Kill:
		b.cluster.Kill(node)
		return func() error { return b.cluster.Restart(ctx, node) }, nil
	default:
		return func() error { return b.cluster.Signal(node, syscall.SIGCONT) }, b.cluster.Signal(node, syscall.SIGSTOP)
	}
}
