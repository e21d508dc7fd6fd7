package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
)

func TestABusyWorkerEndsWhenItsTokenIsRevoked(t *testing.T) {
	t.Parallel()
	s := &shell{T: t, cluster: &localcluster.Cluster{}, dir: t.TempDir(), space: "default"}
	const admin, pattern = "--credentials=creds/admin.json", `("job", ?int)`
	s.ok("credentials", "create", "creds", "--addr", "127.0.0.1:1")
	node := s.dev("--nodes", "1", "--shards", "1")
	s.ok("out", `("job", 1)`, node, admin)
	worker := s.start("work", pattern, node, "--credentials=creds/worker.json", "--", s.script(`exec sleep 600`))
	s.until(func() bool { return strings.Contains(s.ok("count", pattern, "--json", node, admin), `"claimed":1`) })
	s.ok("token", "revoke", "worker", node, admin)
	worker.exits(2)
	require.Contains(t, worker.stderr.String(), "token")
}
