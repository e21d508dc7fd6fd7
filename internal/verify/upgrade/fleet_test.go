package upgrade

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func newFleet(t *testing.T, program string) *fleet {
	f := &fleet{t: t, installed: filepath.Join(t.TempDir(), "shardline")}
	require.NoError(t, os.Symlink(program, f.installed))
	return f
}

func startFleet(t *testing.T, program string) *fleet {
	f := newFleet(t, program)
	f.Cluster = clustertest.Start(t, localcluster.Options{Binary: f.installed, Shards: 8})
	t.Cleanup(func() {
		if t.Failed() {
			status, _ := exec.Command(f.installed, "status", "--json", "--timeout", "10s", "--addr", strings.Join(f.Addrs(), ",")).CombinedOutput() // Its output tells.
			require.NoError(t, os.WriteFile(filepath.Join(f.logs(), "status.log"), status, 0o600))
		}
	})
	return f
}

// logs is the folder whose logs are kept if the test fails.
func (f *fleet) logs() string { return filepath.Dir(f.LogPath(0)) }

func (f *fleet) install(program string) {
	require.NoError(f.t, os.Remove(f.installed))
	require.NoError(f.t, os.Symlink(program, f.installed))
}

// replace takes the steps of docs/guides/upgrading.md for one node.
func (f *fleet) replace(node int, program string) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), maxWait)
	defer cancel()
	require.NoError(f.t, f.Signal(node, syscall.SIGTERM), "node %d has stopped by itself", node)
	<-f.Exited(node)
	f.install(program)
	if err := f.Restart(ctx, node); err != nil {
		return err
	}
	return f.WaitReady(ctx)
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

func (f *fleet) mustRun(program string, args ...string) string {
	output, err := f.run(program, args...)
	require.NoError(f.t, err, output)
	return output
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
