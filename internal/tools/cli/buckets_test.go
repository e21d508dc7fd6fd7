package cli_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/storage/s3test"
)

// bucketShell is a shell whose commands reach a folder of a bucket through a proxy.
type bucketShell struct {
	*shell
	store  *s3test.Server
	proxy  *s3test.Proxy
	folder string
}

func TestBuckets(t *testing.T) {
	t.Parallel()
	store, cluster := s3test.Start(t), startCluster(t)
	for name, test := range map[string]func(bucketShell){
		"load": loadFromABucket, "load refusals": bucketLoadRefusals, "killed load": killedLoadFromABucket, "changed object": loadOfAChangedObject,
		"export": exportToABucket, "drain": drainThroughFaults, "drain refusals": bucketDrainRefusals, "values": drainOfValuesToABucket,
		"killed drain": drainKilledAtEachRequest(s3test.Drop), "late request": drainKilledAtEachRequest(s3test.None),
		"overtaken drain": drainOvertakenAtEachRequest, "refused drain": drainRefusedFromEachRequest, "lost record": bucketDrainLosesItsRecordOrSpace,
		"emptied space": bucketDrainOutlivesItsSpace,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newBucketShell(newShell(t, cluster), store))
		})
	}
	for name, test := range map[string]func(*testing.T, *s3test.Server){
		"followers": followersOfABucket, "backups": backupsToABucket, "history": historyOutlastsItsCommands, "lost site": campaignOutlastsItsSite,
		"held parts": heldPartsInABucket, "restore at each request": everyRowOnceAfterARestore, "lost replies": everyRowOnceAfter(s3test.LoseReply),
		"404s": everyRowOnceAfter(s3test.NotFound), "errors in 200s": everyRowOnceAfter(s3test.ErrorInOK), "pages in 200s": everyRowOnceAfter(s3test.PageInOK),
		"empty 200s": everyRowOnceAfter(s3test.EmptyOK), "full store": everyRowOnceAfter(s3test.Full),
	} {
		t.Run(name, func(t *testing.T) { // These need clusters of their own.
			t.Parallel()
			test(t, store)
		})
	}
}

func newBucketShell(s *shell, store *s3test.Server) bucketShell {
	b := bucketShell{s, store, store.Proxy(s.T), store.Folder()}
	s.endpoint = b.proxy.URL
	return b
}

func (b bucketShell) put(name, content string) string {
	b.store.Put(b.T, b.folder+"/"+name, content)
	return b.folder + "/" + name
}

// holdAt makes the first request that is wanted wait until release, and then meet a fault.
func (b bucketShell) holdAt(wanted func(*http.Request) bool) (arrived <-chan struct{}, release func(s3test.Fault)) {
	held, fault, once := make(chan struct{}), make(chan s3test.Fault, 1), atomic.Bool{}
	b.proxy.Inject(func(r *http.Request) s3test.Fault {
		if !wanted(r) || once.Swap(true) {
			return s3test.None
		}
		close(held)
		return <-fault
	})
	var released sync.Once
	release = func(f s3test.Fault) { released.Do(func() { fault <- f }) }
	b.Cleanup(func() { release(s3test.Drop) })
	return held, release
}

func (b bucketShell) await(event <-chan struct{}) {
	b.until(func() bool {
		select {
		case <-event:
			return true
		default:
			return false
		}
	})
}

// nthRead picks a request for the start of an object. A load makes one for its fingerprint, and one for each pass.
func nthRead(name string, n int64) func(*http.Request) bool {
	var reads atomic.Int64
	return func(r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, name) && strings.HasPrefix(r.Header.Get("Range"), "bytes=0-") && reads.Add(1) == n
	}
}

func loadFromABucket(b bucketShell) {
	for i := range 7 {
		b.put(fmt.Sprintf("text/%d/part.csv", i), rows(i*1000, (i+1)*1000))
	}
	b.put("text/large.csv", rows(7000, 200_000))
	b.put("text/_SUCCESS", "")
	b.put("text/_temporary/0.csv", rows(0, 5))
	b.proxy.Inject(s3test.Flaky(0))
	b.prints(jobs, "load", b.folder+"/text", "--as", "job")
	b.proxy.Heal()
	b.prints(jobs, "load", b.folder+"/text/**/*.csv", "--as", "job")
	b.prints(jobs, "load", b.write("copy.csv", rows(7000, 200_000)), "--as", "job")
	b.sameLines(exported(0, 200_000), b.ok("export", jobs))

	b.ok("export", jobs, "-o", "all.parquet")
	b.put("table/a.parquet", b.read("all.parquet"))
	b.ok("space", "empty", b.space)
	b.proxy.Inject(s3test.Flaky(2))
	b.prints(jobs, "load", b.folder+"/table/a.parquet")
	b.sameLines(exported(0, 200_000), b.ok("export", jobs))
	b.proxy.Heal()
	b.put("table/_delta_log/0.json", "{}")
	b.fails(2, "Delta", "load", b.folder+"/table/a.parquet")
	b.put("runs/day=1/a.csv", "id\n7\n")
	b.put("runs/day=2/a.csv", "id\n8\n")
	b.prints(`("run", 7, 1)`+"\n"+`("run", 8, 2)`, "load", b.folder+"/runs/", "--as", "run", "--dry-run")
}

func bucketLoadRefusals(b bucketShell) {
	object := b.put("a.csv", rows(0, 3))
	for path, cause := range map[string]string{
		b.folder + "/b.csv": "no such object", b.folder + "/none/": "no such object", b.folder + "/*.smi": "no file matches",
		"s3://absent/a.csv": "no such bucket", "s3://": "Bucket name", b.folder + "//a.csv": "cannot have",
	} {
		b.fails(2, cause, "load", path, "--as", "job")
	}
	for variable, cause := range map[string]string{
		"AWS_SECRET_ACCESS_KEY=": "must both be set", "AWS_ENDPOINT_URL_S3=http://127.0.0.1:1": "connection refused",
	} {
		load := b.command("env", variable, "shardline", "load", object, "--as", "job").start()
		load.exits(2)
		require.Contains(b, load.stderr.String(), cause)
	}
	b.proxy.Inject(func(*http.Request) s3test.Fault { return s3test.Deny })
	b.fails(2, "refuses these keys", "load", object, "--as", "job")
	b.counts(jobs, 0, 0, 0)
	b.ok("wait", jobs, "--allow-empty", "--timeout", "10s")
}

func killedLoadFromABucket(b bucketShell) {
	b.put("a.csv", rows(0, 1000))
	b.put("b.csv", rows(1000, 2000))
	arrived, release := b.holdAt(nthRead("b.csv", 3))
	load := b.start("load", b.folder, "--as", "job")
	b.await(arrived)
	b.untilPrints("1000", "count", jobs)
	load.kill()
	release(s3test.Drop)
	b.prints(jobs, "load", b.folder+"/", "--as", "job")
	b.sameLines(exported(0, 2000), b.ok("export", jobs))
	require.NotContains(b, b.ok("status"), b.folder)
}

func loadOfAChangedObject(b bucketShell) {
	for read, code := range []int{2, 2, 4} {
		object := b.put("a.csv", rows(0, 1000))
		arrived, release := b.holdAt(nthRead("a.csv", int64(read+1)))
		load := b.start("load", object, "--as", "job")
		b.await(arrived)
		b.put("a.csv", strings.ReplaceAll(rows(0, 1000), "CCO", "CCN"))
		release(s3test.None)
		load.exits(code)
		require.Contains(b, load.stderr.String(), "changed while it was being read")
		b.counts(jobs, 0, 0, 0)
	}
	second := b.put("b.csv", rows(1000, 1001))
	arrived, release := b.holdAt(nthRead("b.csv", 1))
	load := b.start("load", b.folder, "--as", "job")
	b.await(arrived)
	b.store.Remove(b.T, second)
	release(s3test.None)
	load.exits(2)
	require.Contains(b, load.stderr.String(), second+": the file changed")
	b.prints(jobs, "load", b.put("a.csv", rows(0, 1000)), "--as", "job")
	b.sameLines(exported(0, 1000), b.ok("export", jobs))
}
