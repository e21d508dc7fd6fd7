package server_test

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestTheNodeCommandsWorkDuringARestoreAndNothingElseDoes(t *testing.T) {
	t.Parallel()
	f := start(t, 1)
	backup, folder, addr := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "restored"), f.freeAddr()
	f.mustRun("backup", backup)
	f.mustRun("restore", backup, "--data", folder, "--replicas", "3")
	f.background(f.command("serve", "--data", folder, "--memory-dir", t.TempDir(), "--listen", addr))
	f.eventually(func() bool {
		status, answer := f.request(addr, "/readyz", "")
		return status == http.StatusServiceUnavailable && strings.Contains(answer, "being restored")
	})

	f.mustRun("node", "vouch", addr)
	require.Contains(t, f.mustRefuse("node", "drain", addr, "--addr", addr), "add a node first")
	status := f.command("status", "--addr", addr)
	shown, _ := status.Output()
	require.Equal(t, 3, status.ProcessState.ExitCode())
	require.Contains(t, string(shown), "1 of the 3 nodes that it needs")

	require.EqualValues(t, errcode.Unavailable, f.dialAddr(addr, nil).greet(hello("", 1)).welcome.Code)
	operator := f.dialAddr(addr, nil).greet(wire.AppendFrame([]byte(wire.ClientPreamble), &wire.Hello{Version: wire.Version, Client: 2, Operator: true}))
	for _, request := range []wire.Request{
		{Op: wire.OpSpace, Name: admin.DefaultSpace},
		{Op: wire.OpAdmin, Name: admin.CreateSpace, Body: []byte(`{"name":"early"}`)},
	} {
		require.EqualValues(t, errcode.Unavailable, operator.call(request).Code)
	}
}

func TestRecoverNeedsConsentAndKeepsWhatTheLastNodeHas(t *testing.T) {
	t.Parallel()
	f := start(t, 3)
	f.mustRun("space", "create", "before")
	require.Contains(t, f.mustRun("recover", "--accept-loss"), "nothing to recover")
	require.Contains(t, f.mustRefuse("node", "rebuild-catalog", "--accept-loss"), "shardline recover")
	require.Contains(t, f.mustRefuse("node", "vouch", f.Addrs()[0], "--accept-loss"), "shardline recover")
	f.Kill(1)
	f.mustRun("out", "--space", "before", `("kept", 1)`)
	f.mustRun("space", "list", "--addr", f.Addrs()[0])
	f.Kill(2)
	f.eventually(func() bool { return strings.Contains(f.mustRun("status"), "shardline recover") })

	listing := f.command("recover")
	listed, _ := listing.Output()
	require.Equal(t, 2, listing.ProcessState.ExitCode())
	require.Contains(t, string(listed), "Absent: "+f.Addrs()[2])
	require.Contains(t, string(listed), "Shard 0 loses any confirmed write that "+f.Addrs()[0]+" lacks")

	f.mustRun("recover", "--accept-loss")
	f.mustRun("space", "create", "after")
	require.Regexp(t, `(?s)before.*after|after.*before`, f.mustRun("space", "list"))
	added := f.command("serve", "--data", filepath.Join(t.TempDir(), "new"), "--memory-dir", filepath.Join(t.TempDir(), "memory"), "--listen", f.Addrs()[1], "--join", f.Addrs()[0])
	require.NoError(t, added.Start())
	t.Cleanup(func() {
		_ = added.Process.Kill()
		_ = added.Wait()
	})
	require.Contains(t, f.mustRun("rd", "--space", "before", `("kept", ?int)`), "1")
}

func TestANodeThatARecoveryLeftOutGreetsOnlyOperators(t *testing.T) {
	t.Parallel()
	f := start(t, 3)
	f.Kill(1)
	f.Kill(2)
	require.NoError(t, f.Restart(f.ctx, 0)) // It forgets that it has just heard the others.
	f.mustRun("recover", "--accept-loss")
	require.NoError(t, f.Restart(f.ctx, 2))
	const why = "went on without this node"
	f.eventually(func() bool {
		_, answer := f.request(f.Addrs()[2], "/readyz", "")
		return strings.Contains(answer, why)
	})

	welcome := f.dial(2, nil).greet(hello("", 1)).welcome
	require.EqualValues(t, errcode.Unavailable, welcome.Code)
	require.Contains(t, welcome.Message, why)
	require.Contains(t, f.mustRun("status", "--addr", f.Addrs()[2]), why)
}
