package cli_test

import (
	"net/http"
	"path"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
	"github.com/shardline/shardline/internal/tools/storage/s3test"
)

func isWriteOf(name string) func(*http.Request) bool {
	return func(r *http.Request) bool { return r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, name) }
}

func backupsToABucket(t *testing.T, store *s3test.Server) {
	b := newBucketShell(newShell(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 2})), store)
	b.addJobs(0, 1000)
	b.proxy.Inject(func(*http.Request) s3test.Fault { return s3test.IgnoreConditions })
	b.fails(2, "ignores the conditions", "backup", b.folder+"/unfit")

	for _, last := range []string{"shard-0001", "instant.json"} {
		arrived, release := b.holdAt(isWriteOf(last))
		backup := b.start("backup", b.folder+"/monday")
		b.await(arrived)
		backup.kill()
		release(s3test.Drop)
		b.fails(2, "never finished", "backup", "--verify", b.folder+"/monday")
	}
	for _, stop := range []func(*process, func(s3test.Fault)){
		func(_ *process, release func(s3test.Fault)) { release(s3test.Deny) },
		func(backup *process, _ func(s3test.Fault)) { backup.signal(syscall.SIGINT) },
	} {
		arrived, release := b.holdAt(isWriteOf("instant.json"))
		backup := b.start("backup", b.folder+"/failed")
		b.await(arrived)
		stop(backup, release)
		require.Error(t, backup.Wait())
		require.Empty(t, store.List(t, b.folder+"/failed"))
	}

	b.proxy.Inject(s3test.Flaky(0))
	b.ok("backup", b.folder+"/monday")
	files := store.List(t, b.folder+"/monday")
	instant := path.Dir(files[0])
	require.Equal(t, []string{instant + "/instant.json", instant + "/shard-0000", instant + "/shard-0001", "backup.json"}, files)
	b.fails(2, "a folder of their own", "backup", b.folder)
	b.ok("backup", "--verify", b.folder+"/monday/")
	b.ok("restore", b.folder+"/monday", "--data", "data")
	b.proxy.Heal()

	killAtTheIndex(b)

	// A drain that the backup has caught between its takes and its commit goes on in the restored cluster.
	arrived, release := b.holdAt(isUploadOfPart)
	drain := b.start(b.drain()...)
	b.await(arrived)
	b.ok("backup", b.folder+"/tuesday")
	drain.kill()
	release(s3test.Drop)
	b.ok(b.drain(b.restore(b.folder + "/tuesday"))...)
	b.sameLines(exported(0, 1000), b.readParts())
	older := b.restore(b.folder + "/monday")
	b.sameLines(exported(0, 1000), b.ok("export", jobs, older))
	b.fails(2, "from an older backup", b.drain(older)...)

	content := []byte(store.Get(t, b.folder+"/monday/"+instant+"/shard-0000"))
	content[len(content)/2] ^= 1
	b.put("monday/"+instant+"/shard-0000", string(content))
	b.fails(2, "damaged", "backup", "--verify", b.folder+"/monday")
	store.Remove(t, b.folder+"/monday/"+instant+"/shard-0001")
	b.fails(2, "damaged", "restore", b.folder+"/monday", "--data", "other")
}

// A first backup that lacks only its index is whole, and the next one keeps it.
func killAtTheIndex(b bucketShell) {
	folder := b.folder + "/unlisted"
	arrived, release := b.holdAt(isWriteOf("backup.json"))
	backup := b.start("backup", folder)
	b.await(arrived)
	backup.kill()
	release(s3test.Drop)
	first := b.store.List(b.T, folder)
	instant := path.Dir(first[0])
	require.Equal(b, []string{instant + "/instant.json", instant + "/shard-0000", instant + "/shard-0001"}, first)
	b.ok("backup", "--verify", folder)
	b.sameLines(exported(0, 1000), b.ok("export", jobs, b.restore(folder)))

	b.ok("backup", folder)
	require.Subset(b, b.store.List(b.T, folder), append(first, "backup.json"))
	require.Contains(b, b.store.Get(b.T, folder+"/backup.json"), instant)
	b.ok("backup", "--verify", folder)
}

// restore starts a cluster from a backup, and returns the flag that reaches it.
func (s *shell) restore(backup string) string {
	return s.plainDev("--nodes", "1", "--data", s.TempDir()+"/data", "--restore", backup)
}
