package server_test

import (
	"math"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestMetricsCountEachJobOnceOverAllNodes(t *testing.T) {
	t.Parallel()
	f := start(t, 3)
	f.mustRun("space", "create", "screen", "--key", "job:1")
	screen, anyJob := f.connect().Space("screen"), shardline.Pattern{"job", shardline.Int}
	for i := range 40 {
		require.NoError(t, screen.Out(f.ctx, shardline.Tuple{"job", i}))
	}
	for i := range 9 {
		claim, err := screen.Claim(f.ctx, anyJob, shardline.WithTries(1))
		require.NoError(t, err)
		if i < 4 {
			require.NoError(t, claim.Finish(f.ctx, shardline.Effects{}))
		} else if i < 6 {
			_, err = claim.Fail(f.ctx, "no such molecule")
			require.NoError(t, err)
		}
		t.Cleanup(func() { _ = claim.Release(f.ctx) })
	}
	const bag, space = `{bag="(\"job\", ?int)",space="screen"}`, `{space="screen"}`
	for name, want := range map[string]float64{
		"bag_waiting" + bag: 31, "bag_claimed" + bag: 3, "bag_delayed" + bag: 0, "bag_done" + bag: 4, "bag_parked" + bag: 2,
		"space_claims" + space: 3, "space_connections" + space: 1, "cluster_version": 3 * wire.LatestVersion,
	} {
		f.eventually(func() bool { return f.sumOfMetric("shardline_"+name) == want })
	}
	require.Positive(t, f.metric(0, "shardline_disk_free_bytes"))

	require.NoError(t, f.Signal(0, syscall.SIGTERM)) // which saves a checkpoint
	<-f.Exited(0)
	require.NoError(t, f.Restart(f.ctx, 0))
	f.eventually(func() bool { return f.metric(0, "shardline_space_disk_bytes"+space) > 0 })
}

// sumOfMetric allows for nodes that lead no shard with the bag.
func (f *fixture) sumOfMetric(name string) (sum float64) {
	for _, addr := range f.Addrs() {
		_, text := f.request(addr, "/metrics", "")
		if _, rest, found := strings.Cut(text, "\n"+name+" "); found {
			value, err := strconv.ParseFloat(strings.Fields(rest)[0], 64)
			require.NoError(f.t, err)
			sum += value
		}
	}
	return sum
}

func TestMetricsNameOnlyTheSpacesOfTheirToken(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 1)
	for _, space := range []string{"ours", "theirs"} {
		f.mustRun("space", "create", space)
		f.mustRun("out", `("note",)`, "--space", space)
	}
	_, served := f.request(f.Addrs()[0], "/metrics", "", "Authorization", "Bearer "+f.newToken("ada", "--role", "read-only", "--space", "ours"))
	require.Contains(t, served, `space="ours"} 1`)
	require.NotContains(t, served, "theirs")
}

func TestAGroupsFirstElectionIsNotUnplanned(t *testing.T) {
	t.Parallel()
	f := start(t, 1)
	f.roundTrip(f.connect())
	require.Zero(t, f.forcedElections())
	f.Kill(0)
	require.NoError(t, f.Restart(f.ctx, 0))
	f.roundTrip(f.connect())
	require.NotZero(t, f.forcedElections())
}

func TestMetricsHaveTheAgeOfTheLastBackup(t *testing.T) {
	t.Parallel()
	f, dir := start(t, 1), t.TempDir()
	require.True(t, math.IsInf(f.metric(0, "shardline_backup_age_seconds"), 1))
	before := time.Now().Truncate(time.Millisecond)
	f.mustRun("backup", dir)
	require.LessOrEqual(t, f.metric(0, "shardline_backup_age_seconds"), time.Since(before).Seconds())
	require.Zero(t, f.metric(0, "shardline_backup_interval_seconds"))

	before = time.Now().Truncate(time.Millisecond)
	f.background(f.command("backup", dir, "--every", "1h"))
	f.eventually(func() bool { return f.metric(0, "shardline_backup_age_seconds") <= time.Since(before).Seconds() })
	require.EqualValues(t, 3600, f.metric(0, "shardline_backup_interval_seconds"))
	f.mustRun("backup", "--stop")
	require.Zero(t, f.metric(0, "shardline_backup_interval_seconds"))
}
