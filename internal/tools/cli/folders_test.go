package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestDataFolders(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"a user's files": usersFiles, "a link to a missing disk": missingDisk, "open to others": openToOthers,
		"another user's": anotherUsersFolder, "a copied cluster": copiedCluster, "a copy of a running node": copiedNode,
		"flags from release 0.1": flagsFromFirstRelease, "a copy of part of a cluster": copiedPart,
	})
}

func (s *shell) mkdir(name string, mode os.FileMode) string {
	path := filepath.Join(s.dir, name)
	require.NoError(s, os.MkdirAll(path, 0o700))
	require.NoError(s, os.Chmod(path, mode))
	return path
}

func (s *shell) freeAddr() string {
	addr, err := localcluster.FreeAddr()
	require.NoError(s, err)
	return addr
}

// refusesToServe gives flags with which a node that does not refuse the folder goes on running.
func (s *shell) refusesToServe(cause, dir string, flags ...string) {
	s.Helper()
	p := s.start(append([]string{"serve", "--exit-with-stdin", "--data", dir, "--listen", s.freeAddr()}, flags...)...)
	_ = p.Wait() // with its input open, whose end could stop it before it has refused
	require.Empty(s, p.exits(2))
	require.Contains(s, p.stderr.String(), cause)
}

// stoppedCluster leaves a cluster with one job in dir.
func (s *shell) stoppedCluster(dir string, nodes int) {
	cluster := clustertest.Start(s, localcluster.Options{Dir: dir, Nodes: nodes, Shards: 1, MemoryDir: filepath.Join(s.dir, "memory")})
	s.okAt(cluster, "out", `("job", 1, "a")`)
	cluster.Stop()
}

func (s *shell) okAt(cluster *localcluster.Cluster, args ...string) string {
	return s.ok(append(args, "--addr", cluster.Addrs()[0], "--space", admin.DefaultSpace)...)
}

func usersFiles(s *shell) {
	s.ok("backup", "backup")
	for i, names := range [][]string{{"flags.json"}, {"flags.sum"}, {"LOCK"}, {"restoring", "data/molecules.smi"}} {
		dir := numbered("project%d", i, i+1)
		for _, name := range names {
			s.mkdir(filepath.Dir(filepath.Join(dir, name)), 0o700)
			s.write(filepath.Join(dir, name), "{}")
		}
		s.refusesToServe("left as it is", dir)
		s.fails(2, "left as it is", "restore", "backup", "--data", dir)
		for _, name := range names {
			require.Equal(s, "{}", s.read(filepath.Join(dir, name)))
		}
	}
	s.write("addrs", "12 Fern Street")
	s.fails(2, "left as it is", "dev", "--data", ".", "--port", "0")
	require.Equal(s, "12 Fern Street", s.read("addrs"))
}

func missingDisk(s *shell) {
	s.stoppedCluster(s.mkdir("cluster", 0o700), 3)
	data, identity := filepath.Join(s.dir, "cluster/node0/data"), s.read("cluster/node0/identity")
	require.NoError(s, os.Rename(data, filepath.Join(s.dir, "unmounted")))
	require.NoError(s, os.Symlink(filepath.Join(s.dir, "mounted"), data))
	s.refusesToServe("mount its disk", "cluster/node0")
	require.Equal(s, identity, s.read("cluster/node0/identity"))
}

func openToOthers(s *shell) {
	const cause = "other users may write"
	open := s.mkdir("open", 0o777)
	s.refusesToServe(cause, open)
	s.refusesToServe(cause, "own", "--memory-dir", open)
	s.fails(2, cause, "dev", "--data", open, "--port", "0")
	s.fails(2, cause, "restore", "backup", "--data", open)

	// A saved flag is no leave, since anybody may have saved it.
	serve := []string{"serve", "--exit-with-stdin", "--data", open, "--listen", s.freeAddr(), "--memory-dir", "memory", "--trust-local-users"}
	s.start(serve...).exits(0)
	s.refusesToServe(cause, open)
}

func anotherUsersFolder(s *shell) {
	const other = 61002
	public := s.mkdir("public", 0o777|os.ModeSticky)
	if err := os.Chown(s.mkdir("public/theirs", 0o755), other, other); err != nil {
		s.Skip("only root can act for another user:", err)
	}
	s.fails(2, "belongs to user 61002", "dev", "--data", filepath.Join(public, "theirs"), "--port", "0")
	s.refusesToServe("belongs to user 61002", "public/theirs/inner")
	s.stoppedCluster(s.mkdir("mine", 0o700), 1)
	require.NoError(s, syscall.Chown(filepath.Join(s.dir, "mine/node0/flags.json"), other, other))
	s.refusesToServe("belongs to user 61002", "mine/node0")
}

func copiedCluster(s *shell) {
	start := func(name string) (*localcluster.Cluster, string) {
		cluster := clustertest.Start(s, localcluster.Options{Dir: filepath.Join(s.dir, name), MemoryDir: filepath.Join(s.dir, "memory")})
		var status admin.Status
		require.NoError(s, json.Unmarshal([]byte(s.okAt(cluster, "status", "--json")), &status))
		return cluster, status.Cluster
	}
	s.stoppedCluster(s.mkdir("first", 0o700), 3)
	first, id := start("first")
	first.Stop()
	require.NoError(s, os.CopyFS(filepath.Join(s.dir, "trial"), os.DirFS(filepath.Join(s.dir, "first"))))
	require.NoError(s, os.Remove(filepath.Join(s.dir, "trial/addrs")))
	require.NoError(s, os.Rename(filepath.Join(s.dir, "first"), filepath.Join(s.dir, "renamed")))

	original, renamedID := start("renamed")
	require.Equal(s, id, renamedID)
	original.Kill(2)
	trial, trialID := start("trial")
	require.NotEqual(s, id, trialID)
	require.Equal(s, `("job", 1, "a")`, s.okAt(trial, "inp", jobs))
	s.okAt(trial, "space", "create", "rehearsal")
	trial.Stop()
	trial, againID := start("trial")
	require.Equal(s, trialID, againID)
	require.Equal(s, "0", s.okAt(trial, "count", jobs))
	require.Equal(s, "1", s.okAt(original, "count", jobs))
}

func copiedPart(s *shell) {
	s.stoppedCluster(s.mkdir("first", 0o700), 3)
	first, trial := filepath.Join(s.dir, "first"), filepath.Join(s.dir, "trial")
	// The third node is elsewhere, as one that has joined with `serve` is.
	require.NoError(s, os.Rename(filepath.Join(first, "node2"), filepath.Join(s.dir, "outside")))
	require.NoError(s, os.CopyFS(trial, os.DirFS(first)))
	require.NoError(s, os.Remove(filepath.Join(trial, "addrs")))
	s.fails(2, "would take its place", "dev", "--data", trial, "--nodes", "2", "--port", "0")
	require.Equal(s, s.read("first/node0/identity"), s.read("trial/node0/identity"))
}

func copiedNode(s *shell) {
	s.stoppedCluster(s.mkdir("first", 0o700), 1)
	require.NoError(s, os.CopyFS(filepath.Join(s.dir, "copy"), os.DirFS(filepath.Join(s.dir, "first/node0"))))
	clustertest.Start(s, localcluster.Options{Dir: filepath.Join(s.dir, "first"), Nodes: 1, MemoryDir: filepath.Join(s.dir, "memory")})
	s.refusesToServe("another process on this machine runs the node", "copy")
}

// Release 0.1 rewrites the flags and leaves their checksum, which counts only once it can no longer run the node.
func flagsFromFirstRelease(s *shell) {
	require.NoError(s, os.CopyFS(filepath.Join(s.dir, "old"), os.DirFS("../../../testdata/release/0.1/node")))
	s.stoppedCluster(s.mkdir("new", 0o700), 1)
	for _, dir := range []string{"old", "new/node0"} {
		s.write(dir+"/flags.json", `{"listen": "`+s.freeAddr()+`", "memory-dir": "`+filepath.Join(s.dir, "memory")+`"}`)
		s.write(dir+"/flags.sum", "0123456789abcdef\n")
	}
	s.ok("serve", "--exit-with-stdin", "--data", "old")
	s.fails(2, "flags.json is damaged", "serve", "--exit-with-stdin", "--data", "new/node0")
}
