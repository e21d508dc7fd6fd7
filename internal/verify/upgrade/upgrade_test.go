package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestARollingUpgrade(t *testing.T) {
	t.Run("default settings", func(t *testing.T) { upgradeInTurn(t) })
	t.Run("a quota and wide bags", func(t *testing.T) {
		upgradeInTurn(t,
			[]string{"space", "set", "default", "--max-bytes", "1GiB"},
			[]string{"bag", "set", `("job", ?int)`, "--wide"},
			[]string{"bag", "set", `("result", ?int, ?string)`, "--wide"})
	})
}

// upgradeInTurn first has release 0.5 run these commands.
func upgradeInTurn(t *testing.T, commands ...[]string) {
	source := release05.source(t)
	released, present := build(t, source, "./cmd/shardline"), clustertest.Binary(t)
	f := startFleet(t, released)
	for _, command := range commands {
		f.mustRun(released, command...)
	}
	c := f.startCampaign(f.Addrs(), 0, map[string]string{"released": source, "present": absolute(t, checkout)})
	c.startWorker("released command", source, "sh", "testdata/worker.sh", released)
	c.startWorker("present command", source, "sh", "testdata/worker.sh", present)
	c.awaitProgress("on the release")

	require.NoError(t, f.replace(0, present))
	c.awaitProgress("with one node upgraded")
	f.requireEachNodeListsClaims()
	require.NoError(t, f.replace(1, present))
	c.awaitProgress("with two nodes upgraded")
	f.requireEachNodeListsClaims()

	// A job's note passes between the releases.
	require.NoError(t, c.client.Out(t.Context(), shardline.Tuple{"canary"}))
	_, holder := claimShared(t, f.Addrs()[0])
	require.NoError(t, holder.Close())
	note, holder := claimShared(t, f.Addrs()[0])
	require.Equal(t, wire.Note{Losses: 1}, note)

	f.mustRun(released, "out", `("saver", 0)`, `("saver", 1)`)
	f.save(wire.ErrNeedsUpgrade)

	require.NoError(t, f.replace(1, released))
	c.awaitProgress("after one node went back")
	require.NoError(t, f.replace(2, present))
	require.Equal(t, release05.version, holder.ClusterVersion())
	require.NoError(t, f.replace(1, present))
	require.Eventually(t, func() bool { return holder.ClusterVersion() == wire.LatestVersion }, maxWait, poll, "a connected client learns of the raise")
	c.awaitProgress("at the latest version")
	f.awaitLatestVersion(present)
	f.save(nil)
	f.claimSaversWith(released)

	// A claim keeps the terms that it was granted with.
	require.NoError(t, holder.Close())
	note, holder = claimShared(t, f.Addrs()[0])
	require.Equal(t, wire.Note{Losses: 2}, note)
	require.NoError(t, holder.Close())

	require.ErrorContains(t, f.replace(2, released), "identity has format 7, and this build reads format")
	f.requireRefusal("it has cluster version 7", released,
		"serve", "--data", t.TempDir(), "--memory-dir", t.TempDir(), "--listen", f.Addrs()[2], "--join", f.Addrs()[0])
	c.awaitProgress("after the release was refused")
	c.finish()

	note, _ = claimShared(t, f.Addrs()[0])
	require.Equal(t, wire.Note{Losses: 3}, note)
	f.checkBackups(released, present)
}

// checkBackups runs while the canary is claimed, so a restore counts another loss.
func (f *fleet) checkBackups(released, present string) {
	t, backup := f.t, f.t.TempDir()
	f.requireRefusal("take the backup with a newer program", released, "backup", backup)
	output, err := f.run(present, "backup", backup)
	require.NoError(t, err, output)
	options := localcluster.Options{Dir: t.TempDir(), Nodes: 1}
	f.requireRefusal("the backup has format 6", released, "restore", backup, "--data", options.DataDir(0))
	output, err = f.run(present, "restore", backup, "--data", options.DataDir(0), "--replicas", "1")
	require.NoError(t, err, output)
	restored := clustertest.Start(t, options).Addrs()[0]
	requireSavedStates(t, restored)
	note, holder := claimShared(t, restored)
	require.EqualValues(t, wire.LatestVersion, holder.ClusterVersion())
	require.Equal(t, wire.Note{Losses: 4}, note)
}
