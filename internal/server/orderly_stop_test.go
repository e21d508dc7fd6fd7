package server_test

import (
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// stopBesideTheDead kills one node of three, stops a second in order, and then kills the one that saw that.
func stopBesideTheDead(t *testing.T) (f *fixture, dead, stopped, witness int) {
	f, dead, stopped, witness = start(t, 3), 0, 1, 2
	f.Kill(dead)
	f.mustRun("out", `("early", 1)`, "--addr", f.Addrs()[stopped])
	require.NoError(t, f.Signal(stopped, syscall.SIGTERM))
	<-f.Exited(stopped)
	f.Kill(witness)
	return f, dead, stopped, witness
}

func TestANodeThatStoppedBesideADeadOneServesWithItAlone(t *testing.T) {
	t.Parallel()
	f, dead, stopped, _ := stopBesideTheDead(t)
	require.NoError(t, f.Restart(f.ctx, dead))
	require.NoError(t, f.Restart(f.ctx, stopped))
	require.Equal(t, `("early", 1)`, f.mustRun("rd", `("early", ?)`))
}

func TestACopyFromAnOrderlyStopDoesNotVote(t *testing.T) {
	t.Parallel()
	f, dead, stopped, witness := stopBesideTheDead(t)
	folder, old := f.DataDir(stopped), f.DataDir(stopped)+".old"
	require.NoError(t, os.CopyFS(old, os.DirFS(folder)))
	require.NoError(t, f.Restart(f.ctx, dead))
	require.NoError(t, f.Restart(f.ctx, stopped))
	f.mustRun("node", "vouch", f.Addrs()[stopped])
	f.mustRun("out", `("kept", 1)`)

	f.Kill(dead)
	f.Kill(stopped)
	require.NoError(t, os.RemoveAll(folder))
	require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(folder), "memory", filepath.Base(folder))))
	require.NoError(t, os.Rename(old, folder))
	require.NoError(t, f.Restart(f.ctx, stopped))
	require.NoError(t, f.Restart(f.ctx, witness))
	status, answer := f.request(f.Addrs()[witness], "/v1/spaces/default/rdp", `{"pattern":["kept",1],"timeout_ms":4000}`)
	require.Contains(t, []int{http.StatusServiceUnavailable, http.StatusGatewayTimeout}, status, answer)

	require.NoError(t, f.Restart(f.ctx, dead))
	require.Equal(t, `("kept", 1)`, f.mustRun("rd", `("kept", ?)`))
}
