package upgrade

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

const maxWait, poll = time.Minute, 20 * time.Millisecond

// fleet is a cluster whose nodes can each be given another program.
type fleet struct {
	*localcluster.Cluster
	t *testing.T
	// installed is a link to the program that the next node to start runs.
	installed string
}

func startFleet(t *testing.T, program string) *fleet {
	f := &fleet{t: t, installed: filepath.Join(t.TempDir(), "shardline")}
	require.NoError(t, os.Symlink(program, f.installed))
	f.Cluster = clustertest.Start(t, localcluster.Options{Binary: f.installed, Shards: 8})
	return f
}

// replace takes the steps of docs/operating.md for one node.
func (f *fleet) replace(node int, program string) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), maxWait)
	defer cancel()
	require.NoError(f.t, f.Signal(node, syscall.SIGTERM), "node %d has stopped by itself", node)
	<-f.Exited(node)
	require.NoError(f.t, os.Remove(f.installed))
	require.NoError(f.t, os.Symlink(program, f.installed))
	if err := f.Restart(ctx, node); err != nil {
		return err
	}
	return f.WaitReady(ctx)
}

func (f *fleet) ballastOf(node int) []string {
	files, _ := filepath.Glob(filepath.Join(f.DataDir(node), "data", "store", "BALLAST*")) // The pattern is sound.
	return files
}

// run returns what a command printed, and whether it succeeded.
func (f *fleet) run(program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), maxWait)
	defer cancel()
	command := exec.CommandContext(ctx, program, args...)
	command.Env = append(os.Environ(), "SHARDLINE_ADDR="+f.Addrs()[0])
	output, err := command.CombinedOutput()
	return string(output), err
}

func (f *fleet) requireRefusal(says, program string, args ...string) {
	output, err := f.run(program, args...)
	require.Error(f.t, err, output)
	require.Contains(f.t, output, says)
}

func dial(t *testing.T, addr string) *session.Session {
	s, err := session.Dial(t.Context(), session.Config{Addrs: []string{addr}, FixedAddrs: true})
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// claimShared claims the one ("canary") through a node, and returns its note and the claim's holder.
// Closing the holder ends only its connection, as a worker's death does.
func claimShared(t *testing.T, addr string) (note wire.Note, holder *session.Session) {
	ctx, cancel := context.WithTimeout(t.Context(), maxWait)
	defer cancel()
	pattern, err := tuple.Append(nil, "canary")
	require.NoError(t, err)
	holder = dial(t, addr)
	reply, err := holder.Call(ctx, &wire.Request{Op: wire.OpClaim, Space: 1, Pattern: pattern, Lease: &wire.Lease{Millis: 1000, Shared: true}})
	require.NoError(t, err)
	holder.HandOn(reply.Claims[0])
	if len(reply.Notes) > 0 {
		note = reply.Notes[0]
	}
	return note, holder
}

func TestARollingUpgradeFromEachRelease(t *testing.T) {
	for _, from := range releases {
		t.Run(from.name, func(t *testing.T) { upgradeFrom(t, from) })
	}
}

// afterDeaths is the note of a job whose workers died with shared claims, some granted by the
// release's version and the others by the latest. Version 1 counts each death as a failure.
func (r release) afterDeaths(before, after uint32) wire.Note {
	if r.version == wire.Version1 {
		return wire.Note{Failures: before, Losses: after}
	}
	return wire.Note{Losses: before + after}
}

func upgradeFrom(t *testing.T, from release) {
	source := from.source(t)
	released, present := build(t, source, "./cmd/shardline"), clustertest.Binary(t)
	f := startFleet(t, released)
	c := startCampaign(t, f.Addrs(), map[string]string{"released": source, "present": absolute(t, checkout)})
	c.awaitProgress("on the release")

	require.NoError(t, f.replace(0, present))
	c.awaitProgress("with one node upgraded")
	require.NoError(t, f.replace(1, present))
	c.awaitProgress("with two nodes upgraded")

	if from.version == wire.Version1 {
		f.requireRefusalsOfVersion1(present)
		for node, says := range map[int]string{0: "up, upgraded", 2: "runs release 0.1"} {
			// On a busy machine, the command may leave a slow node for another.
			assert.EventuallyWithT(t, func(t *assert.CollectT) {
				status, _ := f.run(present, "status", "--addr", f.Addrs()[node])
				assert.Contains(t, status, says)
			}, maxWait, 10*time.Millisecond)
		}
	}

	// A new gateway keeps what later versions add from the released replica.
	require.NoError(t, c.client.Out(t.Context(), shardline.Tuple{"canary"}))
	_, holder := claimShared(t, f.Addrs()[0])
	require.NoError(t, holder.Close())
	note, holder := claimShared(t, f.Addrs()[0])
	require.Equal(t, from.afterDeaths(1, 0), note)

	require.Eventually(t, func() bool { return len(f.ballastOf(1)) > 0 }, maxWait, 10*time.Millisecond)
	require.NoError(t, f.replace(1, released))
	assert.Empty(t, f.ballastOf(1), "the release would never free it")
	c.awaitProgress("after one node went back")
	require.NoError(t, f.replace(2, present))
	require.Equal(t, from.version, holder.ClusterVersion())
	require.NoError(t, f.replace(1, present))
	require.Eventually(t, func() bool { return holder.ClusterVersion() == wire.LatestVersion }, maxWait, poll, "a connected client learns of the raise")
	c.awaitProgress("at the latest version")
	status, err := f.run(present, "status")
	require.NoError(t, err)
	require.Contains(t, status, "The cluster version is 4.")

	// A claim keeps the terms that it was granted with.
	require.NoError(t, holder.Close())
	note, holder = claimShared(t, f.Addrs()[0])
	require.Equal(t, from.afterDeaths(2, 0), note)
	require.NoError(t, holder.Close())

	require.ErrorContains(t, f.replace(2, released), "identity has format 4, and this build reads format")
	f.requireRefusal("it has cluster version 4", released,
		"serve", "--data", t.TempDir(), "--memory-dir", t.TempDir(), "--listen", f.Addrs()[2], "--join", f.Addrs()[0])
	c.awaitProgress("after the release was refused")
	c.finish()

	note, _ = claimShared(t, f.Addrs()[0])
	require.Equal(t, from.afterDeaths(2, 1), note)
	f.checkBackups(from, released, present)
}

func (f *fleet) requireRefusalsOfVersion1(present string) {
	for _, addr := range f.Addrs()[1:3] { // an upgraded node, and a released one
		f.requireRefusal("need cluster version 2", present, "inp", `(?, ?int>5)`, "--addr", addr)
		f.requireRefusal("need cluster version 2", present, "top", `(?, ?int)`, "--addr", addr)
		f.requireRefusal("cluster version 2", present, "out", `("urgent", 1)`, "--priority", "1", "--addr", addr)
		f.requireRefusal("cluster version 2", present, "out", `("later", 1)`, "--delay", "1s", "--addr", addr)
		f.requireRefusal("cluster version 2", present, "update", `("cutoff", ?int)`, "--set", `("cutoff", 1)`, "--addr", addr)
		f.requireRefusal("cluster version 2", present, "move", `("urgent", ?int)`, "--priority", "1", "--addr", addr)
	}
}

// checkBackups runs while the canary is claimed, so a restore counts another loss.
func (f *fleet) checkBackups(from release, released, present string) {
	t, backup := f.t, f.t.TempDir()
	f.requireRefusal("take the backup with a newer program", released, "backup", backup)
	output, err := f.run(present, "backup", backup)
	require.NoError(t, err, output)
	options := localcluster.Options{Dir: t.TempDir(), Nodes: 1}
	f.requireRefusal("the backup has format 4", released, "restore", backup, "--data", options.DataDir(0))
	output, err = f.run(present, "restore", backup, "--data", options.DataDir(0), "--replicas", "1")
	require.NoError(t, err, output)
	note, holder := claimShared(t, clustertest.Start(t, options).Addrs()[0])
	require.EqualValues(t, wire.LatestVersion, holder.ClusterVersion())
	require.Equal(t, from.afterDeaths(2, 2), note)
}
