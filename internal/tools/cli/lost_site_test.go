package cli_test

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
	"github.com/shardline/shardline/internal/tools/storage/s3test"
)

// restoreSite replaces the shell's cluster with one from a backup.
func (s *shell) restoreSite(nodes int, backup ...string) {
	options := localcluster.Options{Binary: clustertest.Binary(s), Dir: s.TempDir(), Nodes: nodes}
	require.NoError(s, options.Complete())
	s.ok(append([]string{"restore", "--data", options.DataDir(0), "--replicas", fmt.Sprint(options.Replicas)}, backup...)...)
	s.cluster = clustertest.Start(s.T, options)
}

func campaignOutlastsItsSite(t *testing.T, store *s3test.Server) {
	const total, results, audits = 1500, `("result", ?int, ?string)`, `("audit", ?int, ?string)`
	b := newBucketShell(newShell(t, clustertest.Start(t, localcluster.Options{Shards: 4})), store)
	library, backups := store.Folder()+"/jobs.csv", store.Folder()
	store.Put(t, library, rows(0, total))
	b.ok("load", library, "--as", "job")
	work := []string{"work", jobs, "-j", "2", "--lease", "2s", "--until-done", "--", b.script(`echo $2 >> runs; [ -e hurry ] || sleep 0.1; printf 'result\t%s\t%s\naudit\t%s\t%s\n' $2 $3 $2 $3`)}
	drains := [][]string{{"export", results, "--drain", "-o", b.folder + "/"}, {"export", audits, "--drain", "-o", "out/"}}
	runs := func() int { return strings.Count(b.read("runs"), "\n") }
	parts := func() int {
		return len(slices.DeleteFunc(store.List(t, b.folder), func(name string) bool { return name[0] == '.' }))
	}

	for site := range 3 {
		history := fmt.Sprint(backups, "/", site)
		backup := b.start("backup", history, "--every", "1s", "--keep", "2s")
		b.until(func() bool { return slices.Contains(store.List(t, history), "backup.json") })
		all := []*process{backup, b.start(work...)}
		for _, drain := range drains {
			all = append(all, b.start(append(drain, "--follow", "--every", "100ms")...))
		}
		inBucket, onDisk := parts(), len(b.parts())
		b.until(func() bool { return parts() > inBucket+site && len(b.parts()) > onDisk+site })
		// Jobs go on finishing after the last backup.
		backup.signal(syscall.SIGSTOP)
		before := runs()
		b.until(func() bool { return runs() > before+30 })
		for node := range b.cluster.Addrs() {
			b.cluster.Kill(node)
		}
		for _, p := range all {
			p.kill()
		}
		b.restoreSite(3, history)
	}

	b.write("hurry", "")
	b.ok(work...)
	for _, drain := range drains {
		b.ok(drain...)
	}
	require.Greater(t, runs(), total+60, "the lost jobs have run again")
	b.sameLines(numbered("result,%d,CCO\n", 0, total), b.readParts())
	b.sameLines(numbered("audit,%d,CCO\n", 0, total), b.shell.readParts())
}

func TestADrainWaitsForBackupsUntilTheyAreStopped(t *testing.T) {
	t.Parallel()
	s := newShell(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 2}))
	s.addJobs(0, 10)
	backup := s.start("backup", "history", "--every", "1s")
	s.until(func() bool { return s.has("history/backup.json") })
	s.fails(2, "continuous backups go to", "backup", "second", "--every", "1s")
	backup.signal(syscall.SIGTERM).exits(0)

	drain := s.command("sh", "-c", `exec shardline "$@" 2> notes`, "sh", "export", jobs, "--drain", "-o", "out/").start()
	s.until(func() bool { return strings.Contains(s.read("notes"), "backup --stop") })
	require.Empty(t, s.parts())
	s.ok("backup", "--stop")
	drain.exits(0)
	s.sameLines(exported(0, 10), s.readParts())
}

func TestAFolderWithSalvagedRowsRefusesARestoredCluster(t *testing.T) {
	t.Parallel()
	s := newShell(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 2}))
	s.addJobs(0, 10)
	backup := s.start("backup", "history", "--every", "1s")
	s.until(func() bool { return s.has("history/backup.json") })
	backup.kill()
	drain := s.command("sh", "-c", `exec shardline "$@" 2> notes`, "sh", "export", jobs, "--drain", "-o", "out/").start()
	s.until(func() bool { return strings.Contains(s.read("notes"), "backup --stop") })
	drain.kill()
	s.prints("wrote 10 tuples to out/", append(toFolder, "--salvage")...)

	s.restoreSite(1, "history")
	s.fails(2, "would give some of them again", toFolder...)
	s.sameLines(exported(0, 10), s.readParts())
}

// historyOutlastsItsCommands holds a backup that prunes at each of its writes and removals. It is killed there, or overtaken by another.
func historyOutlastsItsCommands(t *testing.T, store *s3test.Server) {
	b := newBucketShell(newShell(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1})), store)
	const batch = 1000
	total, backup := 20*batch, []string{"backup", b.folder, "--keep", "1ms"}
	b.addJobs(0, total)
	b.ok(backup...)
	b.ok(backup...)
	change := func() {
		b.addJobs(total, total+batch)
		total += batch
	}
	requireWhole := func() {
		for instant := range strings.Lines(b.ok("backup", "--list", b.folder)) {
			b.ok("backup", "--verify", b.folder, "--at", strings.TrimSpace(instant))
		}
	}
	for _, step := range []string{"PUT backup.json", "DELETE", "PUT shard-0000", "PUT instant.json", "then PUT backup.json", "then DELETE"} {
		for _, ending := range []string{"killed", "late", "overtaken"} {
			change()
			b.put("20270101T000000Z-AAAAAAAAAAAA/shard-0000", "what a killed backup has left")
			var hasManifest atomic.Bool
			arrived, release := b.holdAt(func(r *http.Request) bool {
				request := r.Method + " " + path.Base(r.URL.Path)
				if hasManifest.Load() {
					request = "then " + request
				}
				hasManifest.CompareAndSwap(false, request == "PUT instant.json")
				return strings.HasPrefix(request, step) && !strings.Contains(r.URL.Path, "probe")
			})
			held := b.start(backup...)
			b.await(arrived)
			if ending != "overtaken" {
				held.kill()
			}
			requireWhole()
			change()
			b.ok(backup...)
			b.ok(backup...)
			switch {
			case ending == "killed":
				release(s3test.Drop)
			case ending == "late":
				release(s3test.None)
			case step == "then DELETE":
				release(s3test.None)
				held.exits(0)
			default:
				release(s3test.None)
				held.exits(2)
				require.Contains(t, held.stderr.String(), "another backup has added an instant")
			}
			requireWhole()
		}
		// The node would keep the instants of the killed backups for a while, and has room for only a few.
		b.cluster.Kill(0)
		require.NoError(t, b.cluster.Restart(t.Context(), 0))
	}

	// A backup that has only made room does not stop another.
	b.ok(backup...)
	isSecond, arrivals, goOn := atomic.Bool{}, make(chan struct{}, 2), make(chan struct{})
	b.proxy.Inject(func(r *http.Request) s3test.Fault {
		if !isWriteOf("instant.json")(r) {
			return s3test.None
		}
		if arrivals <- struct{}{}; isSecond.Swap(true) {
			return s3test.Deny
		}
		<-goOn
		return s3test.None
	})
	first := b.start("backup", b.folder)
	b.await(arrivals)
	b.fails(2, "refuses these keys", backup...)
	close(goOn)
	first.exits(0)
	requireWhole()

	b.proxy.Heal()
	var racing sync.WaitGroup
	var wins atomic.Int64
	for range 3 {
		racing.Go(func() {
			for range 4 {
				if b.command(clustertest.Binary(b), backup...).Run() == nil {
					wins.Add(1)
				}
			}
		})
	}
	racing.Wait()
	require.Positive(t, wins.Load())
	requireWhole()

	b.ok(backup...)
	manifests := slices.DeleteFunc(store.List(t, b.folder), func(name string) bool { return path.Base(name) != "instant.json" })
	require.Len(t, manifests, 2, "what the failed commands have left is gone")
	b.restoreSite(1, b.folder)
	b.sameLines(exported(0, total), b.ok("export", jobs))
}
