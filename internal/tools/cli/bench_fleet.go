package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardline/shardline/internal/tools/bench/fleet"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

// fleetHostCommand is the hidden command of the processes that simulate machines.
const fleetHostCommand = "fleet-host"

// fleetFlags are the flags of `bench fleet` that are no part of its Config.
type fleetFlags struct {
	campaign               string
	compression, nodeCores uint
	site                   int
}

func addFleetCommand(parent *cobra.Command, f *benchFlags) {
	config := fleet.Config{HostArgs: []string{parent.Name(), fleetHostCommand}}
	var own fleetFlags
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Measure the paid time that machines of many slots lose to preemption, distance and faults",
		Long: `Run the campaign on simulated machines of many slots, and check every job.

With --work or --campaign, a run goes from the first boot to the last exit, and lost_percent is the
share of the whole bill that counted jobs did not need. Otherwise it measures a stretch of an endless
campaign, and lost_percent is only idle time and discarded runs. Times count from the start of the
boot. The benchmark needs Linux.

On a running cluster it makes the space bench-fleet, and drops it if all checks pass. With --meet,
the machines run on other computers, one for each site. Give those the same flags, and --run-site.`,
		Example: `  shardline bench fleet --campaign simulations --compress 480 --slots 2000 --state-bytes 50000 --kill-leader
  shardline bench fleet --slots 100000 --duration 3m --preempt 30 --kill-leader
  shardline bench fleet --duration 2m --site share=3 --site rtt=80ms,mbit=1000,cut-at=30s,cut-for=1m`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := applyFleetCampaign(cmd.Flags(), own.campaign, own.compression); err != nil {
				return err
			}
			return f.runFleet(cmd, config, own)
		},
	}
	cmd.Flags().StringVar(&own.campaign, "campaign", "", "take the other flags' defaults from a whole campaign on spot machines: "+fleetCampaignNames)
	cmd.Flags().UintVar(&own.compression, "compress", 1, "divide that campaign's times by this `number`, and leases too, down to 1s")
	addFleetFlags(cmd.Flags(), &config)
	cmd.Flags().UintVar(&own.nodeCores, "node-cores", 0, "the most cores that each node runs Go code on (default: all)")
	cmd.Flags().IntVar(&own.site, "run-site", 0, "run only the machines of the site with this `number`, from 0, and report to --meet")
	parent.AddCommand(cmd, &cobra.Command{
		Use: fleetHostCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return fleet.Host(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	})
}

func addFleetFlags(set *pflag.FlagSet, c *fleet.Config) {
	set.SortFlags = false
	set.IntVar(&c.Slots, "slots", 10_000, "slots in the fleet")
	set.IntSliceVar(&c.Sizes, "machine-slots", []int{16, 96, 32, 64, 16, 192, 32, 48}, "the machines' sizes, which are used in turn")
	set.IntVar(&c.Processes, "processes", 0, "processes that share the machines (default: one for 16,000 slots, and at least 4)")
	set.IntVar(&c.PythonMachines, "python-machines", 0, "machines that run a real Python worker, with a process for each slot")
	set.StringVar(&c.Python, "python", "python3", "their interpreter, which can import shardline")
	set.IntVar(&c.CommandMachines, "command-machines", 0, "machines that run a real 'shardline work', with a process of bash for each job")
	set.Func("site", "add a site with these `settings`: share=1,rtt=240ms,mbit=1000,cut-at=1m,cut-for=1m; with real=true, you delay and cut the link yourself", func(text string) error {
		site, err := fleet.ParseSite(text)
		c.Sites = append(c.Sites, site)
		return err
	})
	set.Float64Var(&c.SlowPercent, "slow", 0, "`percent` of the machines that run jobs at a fifth of their speed")
	set.Float64Var(&c.HungPercent, "hung", 0, "`percent` of the machines whose jobs never end")

	set.DurationVar(&c.PerSlot, "work", 0, "run a whole campaign, with this much work for each slot")
	set.IntVar(&c.Steps, "steps", 1, "divide that work into steps, each of which waits for the results of the one before")
	set.BoolVar(&c.IsHeld, "hold", false, "replace its lost machines even while no job is waiting")
	set.DurationVar(&c.Duration, "duration", 0, "length of the run, including --boot and --warm-up (default 1m); with --work, when to give up (default: over four times that)")
	set.DurationVar(&c.Boot, "boot", 10*time.Second, "the machines start at random within this time")
	set.DurationVar(&c.WarmUp, "warm-up", 0, "leave this much of the run out of the totals")
	set.DurationVar(&c.Interval, "interval", 10*time.Second, "length of each line of the timeline")
	set.Uint32Var(&c.Seed, "seed", 1, "picks the jobs, and the machines that are preempted")

	set.DurationVar(&c.JobLength, "job-length", 10*time.Second, "mean length of a job")
	set.Float64Var(&c.Sigma, "sigma", 0.6, "of the jobs' log-normal lengths; a higher one gives a longer tail")
	set.DurationVar(&c.ShortestJob, "shortest-job", 0, "leave out the lengths below this")
	set.DurationVar(&c.LongestJob, "longest-job", 0, "and those above this (default: none)")
	set.DurationVar(&c.SaveEvery, "save-every", 0, "jobs save their progress this often, and at a notice (default: never)")
	set.IntVar(&c.StateBytes, "state-bytes", 1000, "the size of what they save")
	set.BoolVar(&c.SecondCopies, "second-copies", false, "let idle slots run second copies of the jobs that are behind")
	set.IntVar(&c.Keys, "params", screen.Params, "parameters, of which each job reads one")
	set.IntVar(&c.ParamBytes, "param-bytes", 0, "bytes to add to each parameter")
	set.DurationVar(&c.ParamChange, "param-change", 0, "replace one parameter this often (default: never)")
	set.IntVar(&c.Collectors, "collectors", 4, "clients that take results during the run")
	set.Int64Var(&c.Stock, "stock", 0, "the most jobs that are loaded ahead (default: 10 million, or 10 for each slot)")

	p := &c.Preemption
	set.Float64Var(&p.Percent, "preempt", 0, "`percent` of the machines that are preempted and replaced")
	set.DurationVar(&p.Lifetime, "lifetime", 0, "or else keep preempting them, in waves of up to 30%, so that they live this long on average")
	set.IntVar(&p.Waves, "waves", 6, "waves of preemption, evenly spaced")
	set.DurationVar(&p.From, "waves-from", 0, "they come after this time (default: the end of the boot)")
	set.DurationVar(&p.To, "waves-to", 0, "and before this one (default: the end of the run)")
	set.Float64Var(&p.NoticedPercent, "noticed", 50, "`percent` of the preempted machines that get notice")
	set.Float64Var(&p.CrashedPercent, "crashed", 0, "`percent` of them that get none but close their connections; the rest vanish")
	set.DurationVar(&p.Notice, "notice", 30*time.Second, "how long a machine with notice has to end its worker")
	set.DurationVar(&p.Grace, "grace", 0, "how long its running jobs may go on")
	set.DurationVar(&c.HangUpAfter, "hang-up-after", 0, "close a vanished machine's connections after this long (default: the nodes find out, in about 10s)")
	set.DurationVar(&c.Lease, "lease", 0, "the simulated workers' lease (default: the library's)")
	set.DurationVar(&p.ReplaceAfter, "replace-after", 10*time.Second, "time from a wave to its replacements' boot")

	set.BoolVar(&c.TLS, "tls", true, "use TLS and tokens")
	set.IntVar(&c.Join, "join", 0, "more nodes that join during the run")
	set.DurationVar(&c.JoinAt, "join-at", 0, "when they do (default: a third into the run)")
	set.StringVar(&c.Meet, "meet", "", "`host:port` on a trusted network, where this run listens for its sites")
}

func (f *benchFlags) runFleet(cmd *cobra.Command, config fleet.Config, own fleetFlags) error {
	for _, name := range []string{"token", "rate"} {
		if cmd.Flags().Changed(name) {
			return fmt.Errorf("a fleet runs at its own pace, and takes its token from --credentials, so leave out --%s", name)
		}
	}
	shared, err := f.complete(cmd)
	if err != nil {
		return err
	}
	config.Cluster, config.Fault, config.Keyed, config.MaxWait, config.Log = f.cluster, shared.Fault, shared.Keyed, shared.MaxWait, shared.Log
	switch {
	case shared.Cluster == nil:
		config.Outside = fleet.Access{Addrs: shared.Addrs, Credentials: f.client.credentials, Space: cmp.Or(shared.Space, "bench-fleet")}
	case shared.Space != "":
		return errors.New("--space needs a running cluster, so give --addr or --credentials")
	}
	if cmd.Flags().Changed("run-site") {
		return fleet.RunSite(cmd.Context(), config, own.site)
	}
	if own.nodeCores > 0 {
		config.Cluster.Wrap = append(config.Cluster.Wrap, "env", fmt.Sprint("GOMAXPROCS=", own.nodeCores))
	}
	report, err := fleet.Run(cmd.Context(), config)
	if report != nil && own.campaign != "" {
		report["campaign"], report["compression"] = own.campaign, own.compression
	}
	return f.conclude(cmd, report, err, func(w io.Writer) error { return fleet.Print(w, report) })
}
