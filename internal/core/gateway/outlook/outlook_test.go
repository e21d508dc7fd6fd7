package outlook

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// job is claimed from start to end, in milliseconds.
type job struct{ start, end uint64 }

// schedule gives each job in turn to the slot that is free first.
func schedule(jobs, slots int, length func(i int) uint64) (all []job, end uint64) {
	free := make([]uint64, slots)
	for i := range jobs {
		slot := slices.Index(free, slices.Min(free))
		all = append(all, job{free[slot], free[slot] + length(i)})
		free[slot] = all[i].end
	}
	return all, slices.Max(free)
}

func look(jobs []job, now uint64) (*admin.Bag, *command.Activity) {
	bag, work := &admin.Bag{Work: admin.Work{Workers: 1}}, new(command.Activity)
	for _, j := range jobs {
		switch {
		case j.start > now:
			bag.Waiting++
		case j.end > now:
			bag.Claimed++
			work.Running.Add(command.BucketOf(now-j.start), 1)
		default:
			bag.Done++
			work.Lengths.Add(command.BucketOf(j.end-j.start), 1)
		}
	}
	return bag, work
}

func millis(n uint64) time.Duration { return time.Duration(n) * time.Millisecond }

func TestTheTimeLeftIsAboutRightOrLeftOut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	between := func(least, most uint64) func(int) uint64 {
		return func(int) uint64 { return least + random.Uint64N(most-least+1) }
	}
	for _, c := range []struct {
		name        string
		jobs, slots int
		length      func(int) uint64
		// A figure may be off by a quarter, or by this much, which is what chance does to the last jobs.
		slack float64
		// known is the least share of the looks that get a figure.
		known float64
	}{
		{"uneven long jobs", 160, 40, between(20_000, 100_000), 25_000, 0.6},
		{"waves", 96, 16, between(25_000, 25_000), 8000, 0.7},
		{"one slot", 30, 1, between(150_000, 210_000), 60_000, 0.85},
		{"short jobs", 20_000, 8, between(10, 90), 2000, 0.95},
		{"jobs of some seconds", 400, 8, between(2000, 6000), 3000, 0.9},
		{"every fifth job is long", 400, 8, func(i int) uint64 { return []uint64{40_000, 10_000, 10_000, 10_000, 10_000}[i%5] }, 25_000, 0.85},
		{"slow jobs after instant ones", 1032, 32, func(i int) uint64 { return []uint64{5, 30_000}[i/1000] }, 30_000, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			jobs, end := schedule(c.jobs, c.slots, c.length)
			var track Track
			looks, known := 0.0, 0.0
			for now := uint64(0); now < end; now += 2000 {
				bag, work := look(jobs, now)
				track, looks = track.With(bag, millis(now)), looks+1
				if left := track.MillisLeft(bag, work); left > 0 {
					known++
					require.InDelta(t, end-now, left, max(float64(end-now)/4, c.slack), "after %v", millis(now))
				}
			}
			t.Logf("%.0f of %.0f looks have a figure", known, looks)
			require.GreaterOrEqual(t, known/looks, c.known)
		})
	}
}

func TestACampaignThatIsNotMovingHasNoTimeLeft(t *testing.T) {
	jobs, _ := schedule(400, 4, func(int) uint64 { return 30_000 })
	leftAfter := func(change func(*admin.Bag, *command.Activity)) uint64 {
		bag, _ := look(jobs, 100_000)
		track := Track{}.With(bag, millis(100_000))
		bag, work := look(jobs, 105_000)
		change(bag, work)
		return track.With(bag, millis(105_000)).MillisLeft(bag, work)
	}
	require.InEpsilon(t, 2_895_000, leftAfter(func(*admin.Bag, *command.Activity) {}), 0.1)
	for name, change := range map[string]func(*admin.Bag, *command.Activity){
		"its workers are gone":      func(b *admin.Bag, _ *command.Activity) { b.Workers = 0 },
		"nothing is claimed":        func(b *admin.Bag, w *command.Activity) { b.Claimed, w.Running = 0, nil },
		"it is paused":              func(b *admin.Bag, _ *command.Activity) { b.Paused = true },
		"its tries fail":            func(b *admin.Bag, _ *command.Activity) { b.Failed = 4 },
		"the rest is delayed":       func(b *admin.Bag, _ *command.Activity) { b.Waiting, b.Delayed = 0, b.Claimed },
		"its lengths are forgotten": func(_ *admin.Bag, w *command.Activity) { w.Lengths = nil },
		"its jobs hang": func(_ *admin.Bag, w *command.Activity) {
			w.Running = nil
			w.Running.Add(command.BucketOf(600_000), 4)
		},
	} {
		require.Zero(t, leftAfter(change), name)
	}
}

func TestThePaceLeavesOutTheWaitForWorkers(t *testing.T) {
	jobs, end := schedule(10_000, 1, func(int) uint64 { return 50 })
	var track Track
	for now := uint64(0); now <= 10_000; now += 1000 {
		track = track.With(&admin.Bag{Waiting: 10_000}, millis(now))
	}
	for _, now := range []uint64{1000, 2000} {
		bag, work := look(jobs, now)
		track = track.With(bag, millis(10_000+now))
		require.InEpsilon(t, end-now, track.MillisLeft(bag, work), 0.05)
	}
}

func TestParkedJobsCountTowardsThePace(t *testing.T) {
	work := new(command.Activity)
	work.Lengths.Add(command.BucketOf(200), 80)
	work.Running.Add(command.BucketOf(100), 1)
	bag := &admin.Bag{Waiting: 299, Claimed: 1, Done: 80, Parked: 20, Failed: 100, Work: admin.Work{Workers: 1}}
	track := Track{}.With(&admin.Bag{Waiting: 399, Claimed: 1}, 0).With(bag, 20*time.Second)
	require.InEpsilon(t, 60_000, track.MillisLeft(bag, work), 0.01)
}

func TestSavedProgressShortensTheTimeLeft(t *testing.T) {
	const hour = 3_600_000
	length := (command.BucketStart(command.BucketOf(4*hour)) + command.BucketStart(command.BucketOf(4*hour)+1)) / 2
	for name, c := range map[string]struct {
		running, resumable, fresh uint32
		want                      uint64
	}{
		"running jobs have resumed": {10, 0, 0, length / 2},
		"waiting jobs have saves":   {10, 100, 0, 11 * length / 2},
		"only some have":            {10, 100, 100, 11*length/2 + 10*length},
	} {
		work := new(command.Activity)
		work.Lengths.Add(command.BucketOf(length), 1000)
		work.Ages.Add(command.BucketOf(1000), c.running)
		work.Running.Add(command.BucketOf(length/2), c.running)
		work.Resumable.Add(command.BucketOf(length/2), c.resumable)
		bag := &admin.Bag{Waiting: uint64(c.resumable + c.fresh), Claimed: uint64(c.running), Done: 1000, Work: admin.Work{Workers: 1}}
		require.InEpsilon(t, c.want, Track{}.With(bag, 0).MillisLeft(bag, work), 0.05, name)
	}
}
