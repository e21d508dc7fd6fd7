package cli_test

import (
	"bufio"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// dev starts a cluster with TLS and tokens, and returns the flag that reaches it.
func (s *shell) dev(args ...string) (addrFlag string) {
	return s.plainDev(append([]string{"--credentials", "creds/node.json"}, args...)...)
}

func (s *shell) plainDev(args ...string) (addrFlag string) {
	p := s.command(clustertest.Binary(s), append([]string{"dev", "--port", "0"}, args...)...)
	p.Stdout = nil
	stdout, err := p.StdoutPipe()
	require.NoError(s, err)
	p.Cancel = func() error { return p.Process.Signal(syscall.SIGTERM) }
	p.start()
	s.Cleanup(func() { _ = p.Wait() }) // the test's end has stopped it
	ready, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(s, err)
	return "--addr=" + strings.Fields(ready)[1]
}

func TestBackupAndRestoreWithTokens(t *testing.T) {
	t.Parallel()
	s := &shell{T: t, cluster: &localcluster.Cluster{}, dir: t.TempDir(), space: "default"}
	const admin, worker = "--credentials=creds/admin.json", "--credentials=creds/worker.json"
	s.ok("credentials", "create", "creds", "--addr", "127.0.0.1:1")
	old := s.dev("--data", "old", "--nodes", "1", "--shards", "4")
	s.ok("out", `("job", 1)`, old, worker)
	s.prints(`("job", 1)`, "watch", `("job", ?int)`, "--max=1", "--cursor-file", filepath.Join(s.dir, "seen"), old, worker)
	s.ok("bag", "set", `("score", ?int)`, "--keep=1", old, admin)
	s.ok("out", `("score", 1)`, old, worker)
	s.fails(2, "needs an admin token", "backup", "monday", old, worker)
	s.ok("token", "revoke", "worker", old, admin)
	require.Contains(t, s.ok("backup", "monday", old, admin), "1 space, 4 shards")
	s.ok("out", `("job", 2)`, old, admin)
	s.ok("watch", `("job", ?int)`, "--max=2", "--cursor-file", filepath.Join(s.dir, "late"), old, admin)
	s.fails(2, "a folder of their own", "backup", "creds", old, admin)
	s.fails(2, "at least 1s", "backup", "other", "--every", "0s", old, admin)
	s.fails(2, "above 0", "backup", "other", "--keep", "-1h", old, admin)
	s.fails(2, "which is after 2001", "restore", "monday", "--data", "new", "--at", "2001-01-01T00:00:00Z")
	require.Contains(t, s.ok("backup", "--verify", "monday"), "is a whole backup")

	s.fails(2, "another process", "restore", "monday", "--data", filepath.Join("old", "node0"))
	s.fails(2, "is not a backup", "restore", "creds", "--data", "new")
	s.fails(2, "from 1 to 7 replicas", "restore", "monday", "--data", "new", "--replicas", "8")
	require.Contains(t, s.ok("restore", "monday", "--data", "new", "--replicas", "3"), "at least 2 empty nodes")
	restored := s.dev("--data", "trial", "--restore", "monday")
	s.prints(`("job", 1)`, "scan", `("job", ?int)`, restored, admin)
	s.ok("out", `("job", 3)`, restored, admin)
	s.prints(`("job", 3)`, "watch", `("job", ?int)`, "--max=1", "--cursor-file", filepath.Join(s.dir, "seen"), restored, admin)
	s.fails(2, "a restore or recovery has lost", "watch", `("job", ?int)`, "--cursor-file", filepath.Join(s.dir, "late"), restored, admin)
	s.ok("out", `("score", 2)`, restored, admin)
	s.prints(`("score", 2)`, "scan", `("score", ?int)`, restored, admin)
	s.fails(2, "has the backups of cluster", "backup", "monday", restored, admin)
	s.fails(2, "has the backups of cluster", "backup", "monday", "--every", "1s", restored, admin)
	s.fails(2, "revoked", "scan", `("job", ?int)`, restored, worker)
	s.fails(2, "already holds a cluster", "dev", "--port", "0", "--data", "trial", "--restore", "monday")
}
