// Command failover times the longest wait of any worker when the busiest leader is lost.
// It runs the campaign at a fixed rate on three real nodes, behind the fault check's
// proxies and disks. It needs Linux, and runs inside the checkout.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/verify/faultcheck"
	"github.com/shardline/shardline/internal/verify/faultcheck/disk"
	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// A trial's fault comes once the nodes have weighed the load, and the run goes on until the
// returned node has been given leaderships again.
const faultAt, faultFor, afterReturn = 2500 * time.Millisecond, 2 * time.Second, 4500 * time.Millisecond

var faults = map[string]func(*rig.Rig, *rig.Node){
	"none":   func(*rig.Rig, *rig.Node) {},
	"killed": func(_ *rig.Rig, n *rig.Node) { n.Kill() },
	"frozen": func(_ *rig.Rig, n *rig.Node) { n.Signal(syscall.SIGSTOP) },
	"cut-off": func(r *rig.Rig, n *rig.Node) {
		r.Network.Cut(rig.Hosts(n), slices.Concat(rig.Hosts(r.Others(n)...), r.Clients()))
	},
	"cut-from-peers": func(r *rig.Rig, n *rig.Node) { r.Network.Cut(rig.Hosts(n), rig.Hosts(r.Others(n)...)) },
	"stuck-disk":     func(_ *rig.Rig, n *rig.Node) { n.Set(rig.Conditions{Disk: disk.Condition{SyncDelay: faultFor}}) },
}

type options struct {
	faults          []string
	trials, workers int
	rate            float64
	binary          string
}

func main() {
	var o options
	cmd := &cobra.Command{
		Use: "failover", Short: "Time the loss of the busiest leader", Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd.Context()) },
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&o.faults, "faults", slices.Sorted(maps.Keys(faults)), "what befalls the leader")
	flags.IntVar(&o.trials, "trials", 20, "trials of each fault, of about 10 s each")
	flags.IntVar(&o.workers, "workers", 1000, "workers")
	flags.Float64Var(&o.rate, "rate", 4000, "jobs per second")
	flags.StringVar(&o.binary, "node-binary", "", "a build of "+faultcheck.NodeProgram+" (default: build it from this checkout)")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := cmd.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func (o options) run(ctx context.Context) error {
	if i := slices.IndexFunc(o.faults, func(name string) bool { return faults[name] == nil }); i >= 0 {
		return fmt.Errorf("no fault %q; there are %v", o.faults[i], slices.Sorted(maps.Keys(faults)))
	}
	if o.trials < 1 || !(o.rate > 0) {
		return errors.New("--trials and --rate must be positive")
	}
	dir, err := os.MkdirTemp("", "failover-")
	if err == nil && o.binary == "" {
		o.binary, err = faultcheck.Build(ctx, dir, faultcheck.NodeProgram)
	}
	if err != nil {
		return err
	}
	v := verdict.New(os.Stderr)
	config := rig.Config{Binary: o.binary, Dir: dir, Nodes: 3, Shards: limits.DefaultShards, Replicas: 3}
	r, err := rig.Start(ctx, config, v, verdict.NewStalls(v, verdict.Bound))
	if err != nil {
		return err
	}
	for i := 0; i < len(o.faults) && err == nil; i++ {
		err = o.measure(ctx, r, o.faults[i])
	}
	r.Close()
	if err != nil {
		return fmt.Errorf("%w; the nodes' logs are in %s", err, dir)
	}
	return os.RemoveAll(dir)
}

func (o options) measure(ctx context.Context, r *rig.Rig, name string) error {
	config := bench.Config{
		Connect: []shardline.ConnectOption{shardline.WithoutEnvironment()}, Log: io.Discard,
		Workers: o.workers, Rate: o.rate, Duration: faultAt + faultFor + afterReturn, MaxWait: time.Minute,
		Fault: bench.Fault{Kind: name, At: faultAt, For: faultFor, Inflict: func(addr string) (mend func()) {
			faults[name](r, r.At(addr))
			return r.Mend
		}},
	}
	for _, n := range r.Members {
		config.Addrs = append(config.Addrs, n.Addr())
	}
	var stalls, returns []float64
	for range o.trials {
		report, err := bench.Run(ctx, config, bench.Campaign{Jobs: 20_000, Collectors: 2})
		if err == nil && len(r.Broken()) > 0 {
			err = fmt.Errorf("broken: %v", r.Broken())
		}
		if err != nil {
			return err
		}
		stalls, returns = append(stalls, report["max_stall_ms"].(float64)), append(returns, report["max_stall_after_return_ms"].(float64))
	}
	fmt.Printf("%s: worst %.0f ms of %.0f\n\tafter its return: worst %.0f ms of %.0f\n", name, slices.Max(stalls), stalls, slices.Max(returns), returns)
	return nil
}
