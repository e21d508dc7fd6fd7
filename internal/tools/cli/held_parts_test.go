package cli_test

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
	"github.com/shardline/shardline/internal/tools/storage/s3test"
)

const scores = `("score", ?int, ?float, ?float)`

func ownCluster(t *testing.T) *shell {
	return newShell(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 2}))
}

// addInstant runs continuous backups for one instant. Drains then wait for the next call.
func (s *shell) addInstant(history string) {
	s.write("instants", "")
	backup := s.command("sh", "-c", `exec shardline backup "$0" --every 1s > instants`, history).start()
	s.until(func() bool { return s.read("instants") != "" })
	backup.signal(syscall.SIGTERM).exits(0)
}

// awaitTaken writes a tuple into each of four bags, and waits until a drain has taken them.
func (s *shell) awaitTaken(first int) {
	s.ok("out", fmt.Sprintf(`("score", %d, 0.5, 0.5)`, first), fmt.Sprintf(`("score", %d, 1, 0.5)`, first+1),
		fmt.Sprintf(`("score", %d, 0.5, 1)`, first+2), fmt.Sprintf(`("score", %d, 1, 1)`, first+3))
	s.until(func() bool { return s.ok("count", `("score", ?int, ?, ?)`) == "0" })
}

// numbersIn returns each row's second field.
func numbersIn(rows string) (numbers string) {
	for row := range strings.Lines(rows) {
		numbers += strings.Split(row, ",")[1] + "\n"
	}
	return numbers
}

// A follower fills three parts from four bags each with no backup in between. Then comes each way to go on.
func heldParts(newFolder func(*shell) (folder string, read func() string)) func(*testing.T) {
	return func(t *testing.T) {
		for name, goOn := range map[string]func(s *shell, follower *process, drain []string){
			"backup": func(s *shell, follower *process, _ []string) {
				backup := s.start("backup", "history", "--every", "1s")
				follower.signal(syscall.SIGTERM).exits(0)
				backup.kill()
			},
			"kill": func(s *shell, follower *process, drain []string) {
				follower.kill()
				s.ok("backup", "--stop")
				s.ok(drain...)
			},
			"emptied": func(s *shell, follower *process, drain []string) {
				follower.signal(syscall.SIGTERM).exits(4)
				s.ok("space", "empty", s.space)
				s.fails(4, "the 12 tuples that had arrived", drain...)
			},
			"salvage": func(s *shell, follower *process, drain []string) {
				follower.signal(syscall.SIGTERM).exits(4)
				s.ok(append(drain, "--salvage")...)
			},
			"restore with the takes": func(s *shell, follower *process, drain []string) {
				follower.kill()
				s.addInstant("history")
				s.restoreSite(1, "history")
				s.ok(drain...)
			},
			"restore without them": func(s *shell, follower *process, drain []string) {
				follower.kill()
				s.restoreSite(1, "history")
				follower = s.start(append(drain, "--follow", "--every", "20ms")...)
				for first := 0; first < 12; first += 4 {
					s.awaitTaken(first)
				}
				follower.signal(syscall.SIGTERM).exits(0)
			},
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				s := ownCluster(t)
				folder, read := newFolder(s)
				drain := []string{"export", scores, "--drain", "-o", folder}
				s.addInstant("history")
				follower := s.start(append(drain, "--follow", "--every", "20ms")...)
				for first := 0; first < 12; first += 4 {
					s.awaitTaken(first)
				}
				require.Empty(t, read())
				goOn(s, follower, slices.Clip(drain))
				s.sameLines(numbered("%d\n", 0, 12), numbersIn(read()))
			})
		}
	}
}

func TestPartsWaitForABackupWhileTheDrainGoesOn(t *testing.T) {
	t.Parallel()
	heldParts(func(s *shell) (string, func() string) { return "out/", s.readParts })(t)
}

func heldPartsInABucket(t *testing.T, store *s3test.Server) {
	heldParts(func(s *shell) (string, func() string) {
		b := newBucketShell(s, store)
		return b.folder + "/", b.readParts
	})(t)
}

func TestADrainToAFileTakesFromAllBagsBeforeItWaits(t *testing.T) {
	t.Parallel()
	s, drain := ownCluster(t), []string{"export", scores, "--drain", "-o", "out.csv"}
	s.ok("out", `("score", 0, 0.5, 0.5)`, `("score", 1, 1, 0.5)`, `("score", 2, 0.5, 1)`)
	s.addInstant("history")
	held := s.start(drain...)
	s.until(func() bool { return strings.Count(s.read("out.csv"), "\n") == 3 })
	held.kill()
	s.ok("out", `("score", 3, 0.5, 0.5)`, `("score", 4, 1, 0.5)`)
	s.ok("backup", "--stop")
	s.prints("wrote 5 tuples to out.csv", drain...)
	s.sameLines(numbered("%d\n", 0, 5), numbersIn(s.read("out.csv")))
}

func TestADrainGoesOnInAnInstantFromBeforeOrAfterAnEmptying(t *testing.T) {
	t.Parallel()
	s := ownCluster(t)
	holdJobs := func(first, end int) {
		s.addJobs(first, end)
		drain := s.command("sh", "-c", `exec shardline "$@" 2> notes`, "sh", "export", jobs, "--drain", "-o", "out/").start()
		s.until(func() bool { return strings.Contains(s.read("notes"), "backup --stop") })
		drain.kill()
		s.write("notes", "")
	}
	s.addInstant("first")
	s.ok("space", "empty", s.space)
	holdJobs(0, 10)
	s.restoreSite(1, "first")
	s.ok("space", "empty", s.space)
	s.addJobs(0, 10)
	s.prints("wrote 10 tuples to out/", toFolder...)

	// These rows exist only in the hidden part.
	s.addInstant("second")
	holdJobs(10, 15)
	s.ok("space", "empty", s.space)
	s.addInstant("second")
	s.restoreSite(1, "second")
	s.fails(4, "emptied or dropped", toFolder...)
	s.sameLines(exported(0, 15), s.readParts())
}

func TestADrainedFileIsNeitherDoubledNorReplaced(t *testing.T) {
	t.Parallel()
	s, drain := ownCluster(t), []string{"export", jobs, "--drain", "-o", "out.csv"}
	s.space = "default" // It has the same ID in every cluster.
	s.addJobs(0, 10)
	s.ok("backup", "before")
	s.ok(drain...)
	s.ok("backup", "after")
	s.ok(drain...)
	s.addJobs(10, 20)
	s.ok("export", jobs, "--drain", "-o", "out.parquet")
	value := s.ok("value", "put", s.write("pose", "a pose"))
	require.NoError(t, os.Symlink("out.csv", s.path("link.csv")))
	for _, file := range []string{"out.csv", "link.csv", "out.parquet"} {
		s.fails(2, "may be their only copy", "export", jobs, "-o", file)
		s.fails(2, "may be their only copy", "value", "get", value, "-o", file)
	}
	s.sameLines(exported(10, 20), s.readAsCSV("out.parquet"))

	other := ownCluster(t)
	other.space = s.space
	other.addJobs(100, 101)
	other.ok("export", jobs, "--drain", "-o", s.path("out.csv"))

	s.restoreSite(1, "before")
	s.fails(2, "would give some of them again", drain...)
	s.restoreSite(1, "after")
	s.addJobs(20, 25)
	s.ok(drain...)
	s.restoreSite(1, "after")
	s.fails(2, "would give some of them again", drain...)
	s.sameLines(exported(0, 10)+exported(100, 101)+exported(20, 25), s.read("out.csv"))

	require.NoError(t, os.Remove(s.path("out.csv")))
	for range 2 {
		s.ok("export", jobs, "-o", s.write("copy.csv", "an earlier export"))
		s.ok("export", `("other", ?int)`, "-o", "out.csv")
		s.write("out.csv", "not a drain's")
	}
}

// Each command is held at each of its requests, which then meets a fault. One that fails is run again.
func everyRowOnceAfter(fault s3test.Fault) func(*testing.T, *s3test.Server) {
	return func(t *testing.T, store *s3test.Server) {
		b := newBucketShell(ownCluster(t), store)
		atEach := func(prepare func(n int) []string, check func(n int)) {
			for n, isReached := 0, true; isReached; n++ {
				command := prepare(n)
				var requests atomic.Int64
				b.proxy.Inject(func(*http.Request) s3test.Fault {
					if requests.Add(1) == int64(n+1) {
						return fault
					}
					return s3test.None
				})
				err := b.start(command...).Wait()
				isReached = requests.Load() > int64(n)
				if b.proxy.Heal(); err != nil {
					require.Equal(t, s3test.Full, fault, "%v failed at request %d", command, n)
					b.ok(command...)
				}
				check(n)
			}
		}
		library := store.Folder()
		store.Put(t, library+"/a/1.csv", rows(0, 5))
		store.Put(t, library+"/b.csv", rows(5, 10))
		atEach(func(int) []string { return []string{"load", library, "--as", "job"} }, func(int) {
			b.sameLines(exported(0, 10), b.ok("export", jobs))
			b.ok("space", "empty", b.space)
		})

		var ref string
		atEach(func(n int) []string {
			b.folder, ref = store.Folder(), b.ok("value", "put", b.write("pose", fmt.Sprint("pose ", n)))
			b.ok("out", fmt.Sprintf(`("job", %d, %q)`, n, ref))
			return b.drain("--values", library+"/values")
		}, func(n int) {
			require.Equal(t, fmt.Sprintf("job,%d,%s\n", n, ref), b.readParts())
			require.Equal(t, fmt.Sprint("pose ", n), store.Get(t, library+"/values/"+ref))
		})

		backup, total := []string{"backup", store.Folder(), "--keep", "1ms"}, 0
		b.ok(backup...)
		atEach(func(n int) []string {
			b.ok("out", fmt.Sprintf(`("job", %d, "CCO")`, n))
			total++
			return backup
		}, func(int) { b.ok("backup", "--verify", backup[1]) })
		b.restoreSite(1, backup[1])
		b.sameLines(exported(0, total), b.ok("export", jobs))
	}
}

// The site is lost at each request of a load and a drain, and the command is run again in the latest instant.
// A backup's own end at each of its writes is in historyOutlastsItsCommands.
func everyRowOnceAfterARestore(t *testing.T, store *s3test.Server) {
	b := newBucketShell(ownCluster(t), store)
	atEach := func(prepare func(n int) []string, check func(n int)) {
		for n, isReached := 0, true; isReached; n++ {
			command, history := prepare(n), b.TempDir()
			b.addInstant(history)
			backup := b.start("backup", history, "--every", "1s")
			var requests atomic.Int64
			arrived, release := b.holdAt(func(r *http.Request) bool {
				return !strings.Contains(r.URL.Path, "probe") && requests.Add(1) == int64(n+1)
			})
			held, ended := b.start(command...), make(chan error, 1)
			go func() { ended <- held.Wait() }()
			select {
			case <-arrived:
				held.signal(syscall.SIGKILL)
				require.Error(t, <-ended)
			case err := <-ended:
				require.NoError(t, err)
				isReached = false
			}
			backup.kill()
			b.cluster.Kill(0)
			release(s3test.None)
			b.restoreSite(1, history)
			b.ok(command...)
			check(n)
		}
	}
	library := store.Folder() + "/jobs.csv"
	store.Put(t, library, rows(0, 10))
	atEach(func(int) []string { return []string{"load", library, "--as", "job"} }, func(int) {
		b.sameLines(exported(0, 10), b.ok("export", jobs))
		b.ok("space", "empty", b.space)
	})
	atEach(func(n int) []string {
		b.addJobs(10*n, 10*n+10)
		return b.drain()
	}, func(n int) { b.sameLines(exported(0, 10*n+10), b.readParts()) })
}

// One follower is waiting for a backup when the outage begins. The other commands start at a node that still takes connections.
func TestFollowersAndLoadsOutlastAnOutage(t *testing.T) {
	t.Parallel()
	const outage = 32 * time.Second // A command that makes one request gives up before that.
	s := newShell(t, startCluster(t))
	s.addInstant("history")
	early := s.start("export", scores, "--drain", "-o", "out/", "--follow", "--every", "20ms")
	s.awaitTaken(0)
	s.cluster.Kill(1)
	s.cluster.Kill(2)
	late := s.start("export", jobs, "--drain", "-o", "late/", "--follow", "--every", "20ms")
	load := s.start("load", s.write("jobs.csv", rows(0, 10)), "--as", "job")
	<-time.After(outage)
	require.NoError(t, errors.Join(s.cluster.Restart(t.Context(), 1), s.cluster.Restart(t.Context(), 2)))
	load.exits(0)
	s.ok("backup", "--stop")
	s.until(func() bool { return s.ok("count", jobs) == "0" })
	require.Equal(t, "wrote 4 tuples to out/", early.signal(syscall.SIGTERM).exits(0))
	require.Equal(t, "wrote 10 tuples to late/", late.signal(syscall.SIGTERM).exits(0))
}

func TestADiskWithNoRoomForAnIndexIsPrunedToo(t *testing.T) {
	t.Parallel()
	s := ownCluster(t)
	for range 3 {
		s.ok("backup", "history")
	}
	full := s.command("sh", "-c", `trap '' XFSZ; ulimit -f 0; exec shardline backup history --keep 1ms`).start()
	full.exits(2)
	require.Contains(t, full.stderr.String(), "file too large")
	manifests, err := fs.Glob(os.DirFS(s.dir), "history/*/instant.json")
	require.NoError(t, err)
	require.Len(t, manifests, 1)
	s.ok("backup", "--verify", "history")
	s.ok("backup", "history", "--keep", "1ms")
	require.Len(t, strings.Fields(s.ok("backup", "--list", "history")), 2)
}
