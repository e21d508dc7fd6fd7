package sim_test

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/verify/sim"
)

var (
	seed  = flag.Uint64("seed", 0, "replay this one seed and print its story")
	seeds = flag.Uint64("seeds", 60, "how many seeds to run")
	first = flag.Uint64("first", 1, "the first of them")
)

func TestSimulation(t *testing.T) {
	playSeeds(t, sim.Run,
		"snapshots", "new identities", "offers accepted", "nones", "code: claim_lost", "code: disk_full",
		"ranges", "tuples ranked", "reads checked", "groups refused: claim_lost", "groups refused: invalid",
		"rounds of priorities", "delays awaited", "tuples moved", "scans beside steering", "counts beside steering", "tops beside steering",
		"tuples put back by an undo", "takes given up in a flood", "jobs with ints and floats", "members moved", "takes of members refused",
		"moves in steps", "funnels judged")
}

func TestLoopsThatWorkAhead(t *testing.T) {
	playSeeds(t, sim.RunLoops,
		"jobs started from a stock", "unstarted jobs returned", "unstarted jobs lost with their loop", "background endings refused",
		"loops stopped", "jobs cut short by a notice", "claims for several slots", "asks given up", "suspects run alone", "killers parked", "reads checked")
}

func TestRenewedStocks(t *testing.T) {
	playSeeds(t, sim.RunRenewals, "unstarted jobs renewed", "unstarted jobs recalled", "unstarted jobs lost with their loop", "loops stopped", "reads checked")
}

func TestWideBags(t *testing.T) {
	playSeeds(t, sim.RunWide, "parts closed", "entries beside tuples in a part", "adds to a hopping tuple", "waits beside a circling job", "races to create",
		"widenings met", "tuples parked beside a drain", "tuples undone beside a drain", "tuples moved beside a drain")
}

func TestPendingUpdates(t *testing.T) {
	playSeeds(t, sim.RunPendingUpdates, "finishes with several rows")
}

func TestSumsInWideBags(t *testing.T) {
	playSeeds(t, sim.RunSums, "families of ints and floats", "parts closed", "entries beside tuples in a part")
}

func TestQuotas(t *testing.T) {
	playSeeds(t, sim.RunQuotas, "refused by a quota: an out", "refused by a quota: a move")
}

func TestLargeValues(t *testing.T) {
	playSeeds(t, sim.RunValues, "snapshots", "values of a finish", "values of a fail", "puts left open", "late pieces refused", "values deleted")
}

func TestSavedProgress(t *testing.T) {
	playSeeds(t, sim.RunSaves, "snapshots", "saves refused: claim_lost", "late saves", "kept values read", "large states read from another space",
		"saved jobs removed", "jobs requeued afresh")
}

func TestBills(t *testing.T) {
	playSeeds(t, sim.RunBills, "billed loops that died", "late accounts")
}

func TestCappedBags(t *testing.T) {
	playSeeds(t, sim.RunCaps, "tops of capped bags", "caps lifted", "parts closed", "settings abandoned")
}

func TestPauses(t *testing.T) {
	playSeeds(t, sim.RunPauses, "claims beside a paused bag", "settings abandoned")
}

func TestWatches(t *testing.T) {
	playSeeds(t, sim.RunWatches, "watched tuples moved", "watched tuples taken", "cursors into pages", "watches begun", "parts closed")
}

// playSeeds plays the seeds that the flags name. Together, enough of them must reach each rare event.
func playSeeds(t *testing.T, run func(uint64, io.Writer) (sim.Report, error), rareEvents ...string) {
	if *seed != 0 {
		_, err := run(*seed, os.Stdout)
		require.NoError(t, err)
		return
	}
	var wanted []string
	if threshold.RestlessSpans && *seeds >= 6 {
		wanted = append(wanted, "bags widened", "parts closed", "entries beside tuples in a part")
	}
	if *seeds >= 60 {
		wanted = append(wanted, rareEvents...)
	}
	// Any change to the core gives each seed another story. So further seeds, which must pass too, are played while an event is missing.
	const mostRounds = 20
	var played uint64
	total := sim.Report{Counts: map[string]int{}}
	for ; played < mostRounds**seeds && (played == 0 || len(wanted) > 0 && !t.Failed()); played += *seeds {
		playRound(t, run, *first+played, &total)
		wanted = slices.DeleteFunc(wanted, func(event string) bool { return total.Counts[event] > 0 })
	}
	t.Logf("%d seeds, %v of simulated time", played, total.Time.Round(time.Second))
	for _, name := range slices.Sorted(maps.Keys(total.Counts)) {
		t.Logf("%10d %s", total.Counts[name], name)
	}
	require.Empty(t, wanted, "no run reached these")
}

func playRound(t *testing.T, run func(uint64, io.Writer) (sim.Report, error), from uint64, total *sim.Report) {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := from; seed < from+*seeds; seed++ {
		group.Go(func() error {
			report, err := run(seed, nil)
			if err != nil {
				t.Errorf("seed %d failed %v\nreplay: go test ./internal/verify/sim -run %s -seed %d", seed, err, t.Name(), seed)
			}
			mu.Lock()
			defer mu.Unlock()
			total.Time += report.Time
			for name, count := range report.Counts {
				total.Counts[name] += count
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestReplayIsExact(t *testing.T) {
	for seed := *first; seed < *first+max(*seeds/10, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for _, run := range []func(uint64, io.Writer) (sim.Report, error){sim.Run, sim.RunLoops, sim.RunWide, sim.RunValues, sim.RunSaves} {
				once, err := run(seed, nil)
				again, errAgain := run(seed, io.Discard)
				require.Equal(t, fmt.Sprint(err), fmt.Sprint(errAgain))
				require.Equal(t, once, again)
			}
		})
	}
}
