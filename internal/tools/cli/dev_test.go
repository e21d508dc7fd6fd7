package cli_test

import (
	"bufio"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestDevFindsTheCredentialsThatItsNodesUse(t *testing.T) {
	t.Parallel()
	s := &shell{T: t, cluster: &localcluster.Cluster{}, dir: t.TempDir(), space: "default"}
	s.ok("credentials", "create", "creds")
	for _, run := range []struct{ flags, client string }{
		{"--nodes 1 -- --credentials creds/node.json", "--credentials=creds/worker.json"},
		{"--nodes 1", "--credentials=creds/worker.json"},
		{"--nodes 1 -- --credentials= --trust-local-users", "--credentials="},
	} {
		p := s.command(clustertest.Binary(s), strings.Fields("dev --data data --port 0 --shards 4 "+run.flags)...)
		p.Stdout = nil
		stdout, err := p.StdoutPipe()
		require.NoError(t, err)
		p.start()
		stop := time.AfterFunc(time.Minute, func() { _ = p.Process.Signal(syscall.SIGTERM) })
		ready, err := bufio.NewReader(stdout).ReadString('\n')
		require.NoError(t, err, "dev %s was never ready", run.flags)
		s.ok("out", `("job", 1)`, "--addr="+strings.Fields(ready)[1], run.client)
		stop.Reset(0)
		require.NoError(t, p.Wait())
	}
}
