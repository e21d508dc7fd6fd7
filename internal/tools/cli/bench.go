package cli

import (
	"cmp"
	"errors"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/localcluster"
)

// benchFlags are the flags that all workloads share.
type benchFlags struct {
	client       *clientFlags
	config       bench.Config
	cluster      localcluster.Options
	serverCPUs   string
	kill, freeze bool
	cpuProfile   string
}

const (
	benchMaxWait = 2 * time.Minute
	// benchGCPercent trades the load generator's memory for its CPU time.
	benchGCPercent = 400
	// A collection of the load generator's garbage delays all its workers at once, which would
	// set their p99. Real workers share no heap. Untouched pages make collections rarer.
	ballastPerWorker, mostBallast = 64 << 10, 384 << 20
)

func newBenchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster, and check every answer",
		Long: `Measure a cluster, and check every answer.

With --addr or --credentials, a benchmark runs against that cluster, in a scratch space
unless --space names a bench-NAME. Otherwise it starts a cluster of its own, whatever the
environment says. Every worker has its own connection.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	f := &benchFlags{client: addClientFlags(cmd)}
	set := cmd.PersistentFlags()
	set.Lookup("addr").Usage = "nodes of a running cluster, separated by commas"
	set.Lookup("credentials").Usage = "connection file of a running cluster"
	set.Lookup("timeout").Usage = "how long after --duration the workers may take to end (default 2m)"
	set.DurationVar(&f.config.Duration, "duration", 10*time.Second, "how long workers start new work")
	set.Float64Var(&f.config.Rate, "rate", 0, "jobs or operations per second on a fixed schedule, timed from when each was due")
	set.BoolVar(&f.config.Keyed, "keyed", false, "use a space whose keys spread the bag over all shards")
	set.IntVar(&f.cluster.Nodes, "nodes", 3, "own cluster: nodes")
	set.IntVar(&f.cluster.Shards, "shards", limits.DefaultShards, "own cluster: shards")
	set.IntVar(&f.cluster.Replicas, "replicas", 0, "own cluster: replicas of each shard (default 3, or 1 with fewer nodes)")
	set.StringVar(&f.cluster.Dir, "data", "", "own cluster: folder on the disk to measure (default: the temporary folder)")
	set.StringVar(&f.cluster.Binary, "server-program", "", "own cluster: the nodes' program, such as an earlier release (default: this one)")
	set.StringArrayVar(&f.cluster.Args, "server-flag", nil, "own cluster: a flag for every node, such as --server-flag=--memory=1GiB")
	set.StringVar(&f.serverCPUs, "server-cpus", "", "own cluster: run the nodes on these CPUs with taskset, such as 0-11")
	set.BoolVar(&f.kill, "kill-leader", false, "own cluster: kill the busiest leader during the run")
	set.BoolVar(&f.freeze, "freeze-leader", false, "own cluster: freeze the busiest leader during the run")
	set.DurationVar(&f.config.Fault.At, "fault-at", 0, "when to kill or freeze it (default: a third into the run)")
	set.DurationVar(&f.config.Fault.For, "restart-after", 0, "bring it back after this long (default: never)")
	set.StringVar(&f.cpuProfile, "cpu-profile", "", "write the load generator's CPU profile to this file")
	cmd.MarkFlagsMutuallyExclusive("kill-leader", "freeze-leader")
	addWorkloadCommands(cmd, f)
	addDeepCommand(cmd, f)
	addFleetCommand(cmd, f)
	return cmd
}

// add makes a workload's command. Its own flags write to workload.
func (f *benchFlags) add(parent *cobra.Command, name, short string, workers int, workload bench.Workload) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs}
	cmd.Flags().IntVar(&workers, "workers", workers, "workers")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		f.config.Workers = workers
		return f.run(cmd, workload)
	}
	parent.AddCommand(cmd)
	return cmd
}

func addWorkloadCommands(parent *cobra.Command, f *benchFlags) {
	var campaign bench.Campaign
	set := f.add(parent, "campaign", "Claim a job, read a parameter, finish with 22 results; collect them", 512, &campaign).Flags()
	set.StringVar((*string)(&campaign.Form), "form", string(bench.Calls), "calls for two requests a job, reads for one, or work for the library's loop")
	set.IntVar(&campaign.PerConnection, "per-connection", 1, "workers that share a connection; with --form work, the slots of one loop")
	set.BoolVar(&campaign.OwnRead, "own-read", false, "with --form work, the handler reads its parameter itself")
	set.Func("ahead", "with --form work, hold at most `n` unstarted jobs (default: the loop decides)", func(text string) error {
		n, err := strconv.Atoi(text)
		campaign.Ahead = &n
		return err
	})
	set.DurationVar(&campaign.JobLength, "job-length", 0, "mean length of a job; lengths are log-normal with a sigma of 0.6")
	set.DurationVar(&campaign.WarmUp, "warm-up", 0, "time between connecting and starting, in which the cluster spreads the clients over its nodes")
	set.Int64Var(&campaign.Jobs, "jobs", bench.DefaultJobs, "jobs to load before the start, for each part; more follow as needed")
	set.IntVar(&campaign.Collectors, "collectors", 8, "clients that take results during the run; with 0 they are checked afterwards")
	set.BoolVar(&campaign.Wide, "wide", false, "make the bags of jobs and results wide from the start")
	set.BoolVar(&campaign.Separate, "separate", false, "finish and claim in two requests, as --rate does")
	set.IntVar(&campaign.Parts, "parts", 1, "load processes that share this campaign; they need the same --space")
	set.IntVar(&campaign.Part, "part", 0, "this process's number among them, from 0")

	var single bench.Single
	set = f.add(parent, "single", "Write one tuple and take one", 512, &single).Flags()
	set.IntVar(&single.Size, "size", 50, "bytes of payload in each tuple")
	set.BoolVar(&single.Read, "read", false, "also read one in between")

	var hot bench.Hot
	set = f.add(parent, "hot", "Add 1 to one counter", 512, &hot).Flags()
	set.StringVar(&hot.Mode, "mode", "update", "update, or take to take the counter and put it back")
	set.IntVar(&hot.Beside, "beside", 0, "more workers that use other tuples on its shard, measured alone and beside it")

	var storm bench.Storm
	set = f.add(parent, "storm", "Write while thousands of takes are blocked", 5000, &storm).Flags()
	set.StringVar(&storm.Mode, "mode", "directed", "directed or open for one pattern; distinct for one each, 1,000 to a connection")
	set.IntVar(&storm.Writers, "writers", 16, "outs in flight")

	var wildcard bench.Wildcard
	set = f.add(parent, "wildcard", "Compare open takes over all shards with directed ones", 512, &wildcard).Flags()
	set.IntVar(&wildcard.Few, "few", 16, "tuples in the nearly empty bag")

	var overload bench.Overload
	set = f.add(parent, "overload", "Ask for more than the cluster can do, and time light users beside that", 200, &overload).Flags()
	set.StringVar(&overload.Form, "form", "calls", "calls, timeouts (claims give up after 1s), plain (in and out), work, python, http, large (a writer of 1 MiB tuples), or shares (two spaces with the shares 3 and 1)")
	set.StringVar(&overload.Python, "python", "python3", "for --form python, an interpreter that can import shardline")
	set.Float64Var(&overload.Factor, "factor", 2, "the load, as a multiple of the capacity; with --form large, the outs in flight")
	parent.AddCommand(&cobra.Command{
		Use: bench.LightUsersCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return bench.LightUsers(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	})

	f.add(parent, "idle", "Measure a cluster whose workers are all blocked", 6000, bench.Idle{})

	var uneven bench.Uneven
	set = f.add(parent, "uneven", "Measure worker time lost with uneven jobs, dying workers and poison jobs", 512, &uneven).Flags()
	set.DurationVar(&uneven.JobTime, "job-time", 2*time.Second, "mean time of a job")
	set.DurationVar(&uneven.Lease, "lease", limits.MinLease, "how long a claim outlives its worker")
	set.Int64Var(&uneven.PoisonEvery, "poison-every", 10_000, "one job in this many always crashes its worker; 0 for none")
}

func (f *benchFlags) complete(cmd *cobra.Command) (bench.Config, error) {
	config, client := f.config, f.client
	config.Log, config.MaxWait = cmd.ErrOrStderr(), cmp.Or(client.timeout, benchMaxWait)
	if cmd.Flags().Changed("space") {
		config.Space = client.space
	}
	switch {
	case f.kill:
		config.Fault.Kind = bench.Kill
	case f.freeze:
		config.Fault.Kind = bench.Freeze
	}
	if len(client.addrs) == 0 && client.credentials == "" {
		if f.serverCPUs != "" {
			f.cluster.Wrap = []string{"taskset", "-c", f.serverCPUs}
		}
		config.Cluster, config.Connect = &f.cluster, []shardline.ConnectOption{shardline.WithoutEnvironment()}
		return config, nil
	}
	for _, name := range []string{"nodes", "shards", "replicas", "data", "server-program", "server-flag", "server-cpus"} {
		if cmd.Flags().Changed(name) {
			return config, errors.New("--" + name + " describes a benchmark's own cluster, so it cannot go with --addr or --credentials")
		}
	}
	config.Addrs = client.addrs
	config.Connect = []shardline.ConnectOption{shardline.WithToken(client.token), shardline.WithCredentials(client.credentials)}
	return config, nil
}

func (f *benchFlags) run(cmd *cobra.Command, workload bench.Workload) error {
	config, err := f.complete(cmd)
	if err != nil {
		return err
	}
	if f.cpuProfile != "" {
		profile, err := os.Create(f.cpuProfile)
		if err != nil {
			return err
		}
		defer func() { _ = profile.Close() }()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	debug.SetGCPercent(benchGCPercent)
	defer runtime.KeepAlive(make([]byte, min(max(config.Workers, 0)*ballastPerWorker, mostBallast)))
	report, err := bench.Run(cmd.Context(), config, workload)
	return f.conclude(cmd, report, err, report.Print)
}
