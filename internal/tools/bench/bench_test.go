package bench

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/bench/screen"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func smallRun(addrs []string) Config {
	return Config{
		Addrs: addrs, Connect: []shardline.ConnectOption{shardline.WithoutEnvironment()},
		Workers: 12, Duration: 400 * time.Millisecond, MaxWait: time.Minute, Log: io.Discard,
	}
}

func requireVerified(t *testing.T, config Config, workload Workload, figures ...string) Report {
	t.Helper()
	report, err := Run(t.Context(), config, workload)
	require.NoError(t, err)
	require.Equal(t, true, report["verified"])
	for _, figure := range figures {
		require.Contains(t, report, figure)
	}
	return report
}

func TestOnARunningCluster(t *testing.T) {
	addrs := clustertest.Start(t, localcluster.Options{Shards: 8}).Addrs()
	client, err := shardline.Connect(t.Context(), addrs, shardline.WithoutEnvironment())
	require.NoError(t, err)
	defer func() { _ = client.Close() }()
	plain, keyed, paced := smallRun(addrs), smallRun(addrs), smallRun(addrs)
	keyed.Keyed, paced.Rate = true, 100

	for name, test := range map[string]struct {
		config   Config
		workload Workload
		figure   string
	}{
		"campaign":                       {plain, Campaign{Jobs: 500, Collectors: 2}, "finish_p99_ms"},
		"campaign keyed":                 {keyed, Campaign{Jobs: 500, Separate: true}, "drained_results_per_s"},
		"campaign in the library's loop": {plain, Campaign{Form: Work, Jobs: 500, JobLength: time.Millisecond, Collectors: 1}, "idle_percent"},
		"campaign on shared connections": {plain, Campaign{Form: Reads, PerConnection: 3, Jobs: 500, Collectors: 1}, "take_p99_ms"},
		"campaign in the slots of loops": {plain, Campaign{Form: Work, PerConnection: 3, Ahead: new(0), Jobs: 500, Collectors: 1}, "idle_percent"},
		"campaign with reads":            {keyed, Campaign{Form: Reads, Jobs: 500, Collectors: 1}, "take_p99_ms"},
		"campaign whose handler reads":   {plain, Campaign{Form: Work, OwnRead: true, Jobs: 500, Collectors: 1}, "read_p99_ms"},
		"single":                         {plain, Single{Size: 5000, Read: true}, "read_p999_ms"},
		"hot update":                     {plain, Hot{Mode: "update"}, "ops_per_s"},
		"hot take":                       {plain, Hot{Mode: "take", Beside: 2}, "max_overtaken"},
		"storm":                          {plain, Storm{Mode: "directed", Writers: 2}, "wake_ups_per_out"},
		"storm open":                     {plain, Storm{Mode: "open", Writers: 2}, "wake_ups_per_out"},
		"storm distinct":                 {plain, Storm{Mode: "distinct", Writers: 2}, "out_p50_ms"},
		"wildcard":                       {plain, Wildcard{Few: 2}, "nearly_empty_ops_per_s"},
		"idle":                           {plain, Idle{}, "ops_per_s"},
		"uneven":                         {plain, Uneven{JobTime: 50 * time.Millisecond, Lease: time.Second, PoisonEvery: 50}, "dead_workers_job_back_ms"},
	} {
		t.Run(name, func(t *testing.T) { requireVerified(t, test.config, test.workload, test.figure) })
	}

	t.Run("a fixed rate offers exactly its load", func(t *testing.T) {
		require.EqualValues(t, 40, requireVerified(t, paced, Campaign{Collectors: 1})["jobs"])
	})

	t.Run("scratch spaces are dropped", func(t *testing.T) {
		spaces, err := client.Spaces(t.Context())
		require.NoError(t, err)
		require.Len(t, spaces, 1)
	})

	t.Run("processes share a campaign", func(t *testing.T) {
		config := keyed
		config.Space = "bench-shared"
		var reports [3]Report
		var parts errgroup.Group
		for part := range reports {
			parts.Go(func() (err error) {
				reports[part], err = Run(t.Context(), config, Campaign{Jobs: 500, Collectors: 1, Part: part, Parts: len(reports)})
				return err
			})
		}
		require.NoError(t, parts.Wait())
		require.Equal(t, 3*config.Workers, reports[0]["workers"])
		require.Equal(t, true, reports[2]["verified"])
		requireVerified(t, config, Campaign{}) // which refuses a space with leftovers
	})

	t.Run("a space that a campaign may yet use is refused", func(t *testing.T) {
		config := plain
		config.Space = "default"
		_, err := Run(t.Context(), config, Campaign{})
		require.ErrorContains(t, err, "must start with")
	})

	t.Run("a space in use is left alone", func(t *testing.T) {
		config := plain
		config.Space = "bench-used"
		_, err := client.CreateSpace(t.Context(), config.Space, nil)
		require.NoError(t, err)
		client := client.Space(config.Space)
		require.NoError(t, client.Out(t.Context(), shardline.Tuple{"job", 1, "CCO", 2}))
		_, err = Run(t.Context(), config, Campaign{})
		require.ErrorIs(t, err, shardline.ErrInvalid)
		counts, err := client.Count(t.Context(), screen.JobPattern)
		require.NoError(t, err)
		require.EqualValues(t, 1, counts.Waiting)
	})
}

func TestCampaignSurvivesItsLeader(t *testing.T) {
	for _, kind := range []string{Kill, Freeze} {
		t.Run(kind, func(t *testing.T) {
			config := smallRun(nil)
			config.Cluster = &localcluster.Options{Binary: clustertest.Binary(t), Dir: t.TempDir(), Nodes: 3, Shards: 8}
			config.Duration, config.Rate = 3*time.Second, 500
			config.Fault = Fault{Kind: kind, For: 1500 * time.Millisecond}
			require.EqualValues(t, 1500, requireVerified(t, config, Campaign{Jobs: 2000, Collectors: 1})["jobs"])
		})
	}
}

func TestAnOverloadedClusterSurvivesItsLeader(t *testing.T) {
	config := smallRun(nil)
	config.Cluster = &localcluster.Options{Binary: clustertest.Binary(t), Dir: t.TempDir(), Nodes: 3, Shards: 8}
	config.Fault = Fault{Kind: Kill}
	requireVerified(t, config, Overload{Form: "plain", Factor: 2, Program: config.Cluster.Binary}, "of_capacity_percent", "light_during_p99_ms")
}

func TestSettingsAreCheckedBeforeAnythingStarts(t *testing.T) {
	noWorkers, foreignFault := smallRun(nil), smallRun(nil)
	noWorkers.Workers, foreignFault.Fault.Kind = 0, Kill
	for _, test := range []struct {
		config   Config
		workload Workload
	}{
		{noWorkers, Single{}},
		{foreignFault, Single{}},
		{smallRun(nil), Hot{Mode: "warm"}},
		{smallRun(nil), Campaign{Parts: 2}},
	} {
		report, err := Run(t.Context(), test.config, test.workload)
		require.ErrorIs(t, err, shardline.ErrInvalid)
		require.Nil(t, report)
	}
}
