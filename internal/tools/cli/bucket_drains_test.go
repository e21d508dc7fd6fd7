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

	"github.com/shardline/shardline/internal/tools/storage/s3test"
)

func (b bucketShell) drain(more ...string) []string {
	return append([]string{"export", jobs, "--drain", "-o", b.folder + "/"}, more...)
}

// rowsIn reads an object as CSV, past the proxy.
func (b bucketShell) rowsIn(name string) string {
	return b.readAsCSV(b.write("copy"+path.Ext(name), b.store.Get(b.T, b.folder+"/"+name)))
}

// readParts requires each part to be whole, and to have a row.
func (b bucketShell) readParts() string {
	var all strings.Builder
	for _, name := range b.store.List(b.T, b.folder) {
		if strings.HasSuffix(name, ".parquet") {
			text := b.rowsIn(name)
			require.NotEmpty(b, text, name)
			all.WriteString(text)
		}
	}
	return all.String()
}

// hasDrained requires the jobs to have moved to the parts, with nothing else left but the record.
func (b bucketShell) hasDrained(count int) {
	b.Helper()
	b.sameLines(exported(0, count), b.readParts())
	b.counts(jobs, 0, 0, 0)
	for _, name := range b.store.List(b.T, b.folder) {
		require.Regexp(b, `^(part-.*\.parquet|\.drain(-probe-.*)?)$`, name)
	}
}

func (s *shell) addJobs(first, end int) {
	s.ok("load", s.write(fmt.Sprint(first, ".csv"), rows(first, end)), "--as", "job")
}

// steps picks a drain's requests, apart from its tries of the store's conditions, and from those that only some drains
// make: a listing's further pages, and the removal of strays, which comes before a part is copied.
func steps() func(*http.Request) bool {
	var hasCopied atomic.Bool
	return func(r *http.Request) bool {
		hasCopied.CompareAndSwap(false, isCopy(r))
		return !strings.Contains(r.URL.Path, "probe") && !r.URL.Query().Has("continuation-token") && (r.Method != http.MethodDelete || hasCopied.Load())
	}
}

// kindOfRequest is a request's method and object, less the part of the name that is random.
func kindOfRequest(r *http.Request) string {
	name, _, _ := strings.Cut(path.Base(r.URL.Path), "-")
	return r.Method + " " + name
}

// atEachRequest holds a drain of ten new jobs at each of its requests in turn. Each has a new folder to work in.
func (b bucketShell) atEachRequest(meanwhile func(held *process, release func(s3test.Fault), total int)) {
	var lock sync.Mutex
	var kinds []string
	isStep := steps()
	b.proxy.Inject(func(r *http.Request) s3test.Fault {
		lock.Lock()
		defer lock.Unlock()
		if isStep(r) {
			kinds = append(kinds, kindOfRequest(r))
		}
		return s3test.None
	})
	b.addJobs(0, 10)
	b.ok(b.drain()...)
	lock.Lock()
	all := slices.Clone(kinds)
	lock.Unlock()
	for n, kind := range all {
		b.dir = b.TempDir()
		b.addJobs(10*(n+1), 10*(n+2))
		var seen atomic.Int64
		isStep := steps()
		arrived, release := b.holdAt(func(r *http.Request) bool {
			isWanted := isStep(r) && seen.Add(1) == int64(n+1)
			if isWanted && kindOfRequest(r) != kind {
				b.Errorf("step %d is now %s %s, so some steps are never reached", n, r.Method, r.URL)
			}
			return isWanted
		})
		held := b.start(b.drain()...)
		b.await(arrived)
		b.dir = b.TempDir()
		meanwhile(held, release, 10*(n+2))
	}
	b.hasDrained(10 * (len(all) + 1))
}

// The request of the dead drain never arrives, or arrives once another drain has done all its work.
func drainKilledAtEachRequest(last s3test.Fault) func(bucketShell) {
	return func(b bucketShell) {
		b.atEachRequest(func(held *process, release func(s3test.Fault), total int) {
			held.kill()
			b.ok(b.drain()...)
			release(last)
			b.sameLines(exported(0, total), b.readParts())
		})
	}
}

func drainOvertakenAtEachRequest(b bucketShell) {
	b.atEachRequest(func(held *process, release func(s3test.Fault), total int) {
		b.ok(b.drain()...)
		release(s3test.None)
		if _ = held.Wait(); held.ProcessState.ExitCode() != 0 {
			require.Contains(b, held.stderr.String(), "another drain has taken")
		}
		b.sameLines(exported(0, total), b.readParts())
	})
}

// Each request from one on is refused, so the drain stops without a chance to clean up.
func drainRefusedFromEachRequest(b bucketShell) {
	b.atEachRequest(func(held *process, release func(s3test.Fault), total int) {
		b.proxy.Inject(func(*http.Request) s3test.Fault { return s3test.Deny })
		release(s3test.LoseReply)
		require.Error(b, held.Wait())
		b.proxy.Heal()
		b.ok(b.drain()...)
		b.sameLines(exported(0, total), b.readParts())
	})
}

func drainThroughFaults(b bucketShell) {
	for first := range 6 {
		b.addJobs(first*1000, (first+1)*1000)
		b.proxy.Inject(s3test.Flaky(first))
		b.prints("wrote 1000 tuples to "+b.folder+"/", b.drain()...)
	}
	b.hasDrained(6000)
	b.proxy.Heal()
	b.ok("space", "empty", b.space)
	b.prints(jobs, "load", b.folder)
	b.sameLines(exported(0, 6000), b.ok("export", jobs))
}

func bucketDrainRefusals(b bucketShell) {
	b.addJobs(0, 3)
	b.fails(2, "cannot be added to", "export", jobs, "--drain", "-o", b.folder+"/out.csv")
	b.fails(2, "no such bucket", "export", jobs, "--drain", "-o", "s3://absent/out/")
	b.fails(2, "no unfinished drain", b.drain("--salvage")...)
	object := b.store.Folder()
	b.store.Put(b.T, object, "an earlier export")
	b.fails(2, "is an object", "export", jobs, "--drain", "-o", object+"/")
	b.fails(2, "is an object", "backup", object)
	require.Empty(b, b.store.List(b.T, object))
	b.proxy.Inject(func(*http.Request) s3test.Fault { return s3test.IgnoreConditions })
	b.fails(2, "ignores the conditions", b.drain()...)
	b.counts(jobs, 3, 0, 0)
	require.Empty(b, b.store.List(b.T, b.folder))
	b.proxy.Heal()
	b.ok(b.drain()...)
	b.fails(2, "name another folder", b.drain("--names", "a,b,c")...)
	b.ok("out", `("job", 3, "CCO")`, "--priority", "2")
	b.fails(2, "--forget-priorities", b.drain()...)
	b.ok(b.drain("--forget-priorities")...)
	b.hasDrained(4)
}

func isCopy(r *http.Request) bool { return r.Header.Get("X-Amz-Copy-Source") != "" }

func isUploadOfPart(r *http.Request) bool {
	return r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/.next-")
}

func bucketDrainLosesItsRecordOrSpace(b bucketShell) {
	b.addJobs(0, 10)
	arrived, release := b.holdAt(isUploadOfPart)
	drain := b.start(b.drain()...)
	b.await(arrived)
	b.store.Remove(b.T, b.folder+"/.drain")
	release(s3test.None)
	drain.exits(0)

	b.addJobs(10, 20)
	arrived, release = b.holdAt(isCopy)
	drain = b.start(b.drain()...)
	b.await(arrived)
	drain.kill()
	release(s3test.Drop)
	b.fails(2, "same pattern and options", "export", `("job", 1, ?string)`, "--drain", "-o", b.folder+"/")
	b.ok("space", "drop", b.space)
	b.fails(2, "add --salvage", b.drain()...)
	b.prints("wrote 10 tuples to "+b.folder+"/", b.drain("--salvage")...)
	b.sameLines(exported(0, 20), b.readParts())
}

// A drain is killed between its commit and the copy of its part, and the next one meets another space.
func bucketDrainOutlivesItsSpace(b bucketShell) {
	killAfterCommit := func() {
		arrived, release := b.holdAt(isCopy)
		drain := b.start(b.drain()...)
		b.await(arrived)
		drain.kill()
		release(s3test.Drop)
	}
	b.addJobs(0, 10)
	killAfterCommit()
	b.ok("space", "empty", b.space)
	b.addJobs(10, 15)
	b.prints("wrote 15 tuples to "+b.folder+"/", b.drain()...)
	b.hasDrained(15)

	b.addJobs(15, 20)
	killAfterCommit()
	b.fails(2, "unfinished drain of another space", b.drain("--space", "default")...)
	b.ok(b.drain()...)
	b.hasDrained(20)
}

func drainOfValuesToABucket(b bucketShell) {
	ref := b.ok("value", "put", b.write("pose", "a pose"))
	b.ok("out", fmt.Sprintf(`("job", 0, %q)`, ref))
	b.proxy.Inject(s3test.Flaky(1))
	b.ok(b.drain("--values", b.folder+"/values")...)
	require.Equal(b, "a pose", b.store.Get(b.T, b.folder+"/values/"+ref))
	require.Contains(b, b.readParts(), ref)
	require.NotContains(b, b.ok("value", "list"), ref)
}

func exportToABucket(b bucketShell) {
	const count = 600_000 // which needs an upload in parts
	b.addJobs(0, count)
	b.put("out.csv", "old")
	arrived, release := b.holdAt(func(r *http.Request) bool { return r.URL.Query().Get("partNumber") == "2" })
	export := b.start("export", jobs, "-o", b.folder+"/out.csv")
	b.await(arrived)
	export.kill()
	release(s3test.None)
	require.Equal(b, "old", b.rowsIn("out.csv"))
	b.proxy.Inject(s3test.Flaky(0))
	for _, name := range []string{"out.csv", "out.parquet"} {
		b.ok("export", jobs, "-o", b.folder+"/"+name)
		b.sameLines(exported(0, count), b.rowsIn(name))
	}
	require.Len(b, b.store.List(b.T, b.folder), 2)
	b.fails(2, "name a file", "export", jobs, "-o", b.folder)
}

// Followers are killed and take over from each other, and nodes die, while jobs arrive and the store fails.
func followersOfABucket(t *testing.T, store *s3test.Server) {
	cluster := startCluster(t)
	b := newBucketShell(newShell(t, cluster), store)
	b.ok("bag", "set", jobs, "--wide")
	b.proxy.Inject(s3test.Flaky(0))
	const each, rounds = 20_000, 4
	for round := range rounds {
		load := b.start("load", b.write(fmt.Sprint(round, ".csv"), rows(round*each, (round+1)*each)), "--as", "job")
		first := b.start(b.drain("--follow", "--every", "20ms")...)
		b.until(func() bool {
			return strings.Count(b.readParts(), "\n") > round*each-1 && len(b.store.List(t, b.folder)) > 0
		})
		second := b.start(b.drain("--follow", "--every", "20ms")...)
		if round%2 == 1 {
			cluster.Kill(round / 2)
		}
		load.exits(0)
		b.until(func() bool { return strings.Count(b.readParts(), "\n") > round*each })
		for _, follower := range []*process{first, second} {
			_, _ = follower.Process.Signal(syscall.SIGKILL), follower.Wait() // One may have been overtaken.
		}
		if round%2 == 1 {
			require.NoError(t, cluster.Restart(t.Context(), round/2))
			require.NoError(t, cluster.WaitReady(t.Context()))
		}
	}
	b.ok(b.drain()...)
	b.sameLines(exported(0, rounds*each), b.readParts())
	b.counts(jobs, 0, 0, 0)
}
