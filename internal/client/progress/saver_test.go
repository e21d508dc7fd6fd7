package progress

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/meter"
	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// fakeCluster keeps the last state of each claim's secret.
type fakeCluster struct {
	*Saver
	mu       sync.Mutex
	latency  time.Duration
	refusal  error
	states   map[uint64]wire.Save
	requests int
	handOn   []uint32
	// hasFirstRun shadows the tentative saves.
	hasFirstRun bool
	// linger is that of the last request.
	linger time.Duration
	logged []string
	// delayPut, unless it is nil, is the time that a put takes.
	delayPut func()
	// queue is how long a put waits for its turn, and ahead what it hears meanwhile.
	queue time.Duration
	ahead uint64
}

func inBubble(t *testing.T, test func(t *testing.T, c *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &fakeCluster{latency: time.Millisecond, states: map[uint64]wire.Save{}}
		c.Saver = NewSaver(c)
		test(t, c)
		c.Close()
		time.Sleep(time.Hour)
	})
}

// forEachSize has a state that travels in its request, and one that is put.
func forEachSize(t *testing.T, test func(t *testing.T, c *fakeCluster, state func(int) State)) {
	for _, size := range []int{10, limits.InlineStateBytes + 1} {
		inBubble(t, func(t *testing.T, c *fakeCluster) {
			test(t, c, func(n int) State { return Bytes(fmt.Appendf(nil, "%-*d", size, n)) })
		})
	}
}

func (c *fakeCluster) with(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

func (c *fakeCluster) CheckSaves() error { return nil }

// downShard answers no put.
const downShard = 1

func (c *fakeCluster) Put(ctx context.Context, claim Claim, state io.ReadSeeker, turn values.Turn) (*wire.Value, error) {
	if claim.ID.Shard == downShard {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	for left := c.queue - time.Second; left >= 0; left -= time.Second {
		time.Sleep(time.Second)
		if err := turn.Wait(c.ahead); err != nil {
			return nil, err
		}
	}
	if c.delayPut != nil {
		c.delayPut()
	}
	data, err := io.ReadAll(state)
	return &wire.Value{Hash: data}, err
}

func (c *fakeCluster) Save(linger time.Duration, _ uint64, _ uint32, saves []wire.Save) (errs []error, handOn []uint32) {
	time.Sleep(c.latency)
	c.with(func() {
		c.requests, c.linger, handOn, c.handOn = c.requests+1, linger, c.handOn, nil
		for i, save := range saves {
			if errs = append(errs, c.refusal); save.Value != nil {
				save.State = save.Value.Hash
			}
			if stored := c.states[save.Claim].Serial; save.Serial <= stored {
				errs[i] = (&wire.Reply{Unsaved: []wire.Refusal{{Code: string(errcode.Conflict), Serial: stored}}}).SaveErr(0)
			} else if save.IsTentative && c.hasFirstRun {
				errs[i] = errShadowed
			} else if c.refusal == nil {
				c.states[save.Claim] = save
			}
		}
	})
	return errs, handOn
}

func (c *fakeCluster) Fetch(context.Context, Claim, *wire.Saved, io.Writer) error { return c.refusal }

func (c *fakeCluster) Log(format string, args ...any) {
	c.with(func() { c.logged = append(c.logged, fmt.Sprintf(format, args...)) })
}

func (c *fakeCluster) refuse(code errcode.Code) {
	c.with(func() {
		if c.refusal = nil; code != "" {
			c.refusal = errcode.New(code, "%s", code)
		}
	})
}

func (c *fakeCluster) begin(secret uint64, start Start) *Run {
	start.At = time.Now()
	return c.Run(Claim{ID: wire.ClaimID{Secret: secret}}, start)
}

func (c *fakeCluster) stored(secret uint64) (number int) {
	c.with(func() { _, _ = fmt.Sscan(string(c.states[secret].State), &number) }) // 0 is none
	return number
}

func (c *fakeCluster) requestCount() (count int) {
	c.with(func() { count = c.requests })
	return count
}

func TestJobsThatSaveInATightLoopShareFewRequestsAndLeaveLittleUnsaved(t *testing.T) {
	inBubble(t, func(t *testing.T, c *fakeCluster) {
		const jobs, seconds = 8, 4 * 3600
		var before int
		for second := 1; second <= seconds; second++ {
			for job := range uint64(jobs) {
				require.NoError(t, c.begin(job, Start{}).Save(Bytes(fmt.Append(nil, second))))
				require.LessOrEqual(t, second-c.stored(job), 2+min(second/100, 60))
				time.Sleep(time.Second / jobs)
			}
			if second == seconds-3600 {
				before = c.requestCount()
			}
		}
		require.InDelta(t, 60, c.requestCount()-before, 1, "in the last hour")
	})
}

func TestASlowClusterGetsFewerSaves(t *testing.T) {
	forEachSize(t, func(t *testing.T, c *fakeCluster, state func(int) State) {
		c.latency = time.Second
		for n := range 600 {
			require.NoError(t, c.begin(1, Start{}).Save(state(n)))
			time.Sleep(100 * time.Millisecond)
		}
		require.InDelta(t, 13, c.requestCount(), 1)
	})
}

func TestAShortJobSendsNothingUnlessItIsFlushed(t *testing.T) {
	forEachSize(t, func(t *testing.T, c *fakeCluster, state func(int) State) {
		time.Sleep(time.Hour)
		done, failed := c.begin(1, Start{}), c.begin(2, Start{Saved: &wire.Saved{RanMillis: 5000}})
		time.Sleep(10 * time.Second)
		for n := range 5 {
			require.NoError(t, done.Save(state(n)))
			require.NoError(t, failed.Save(state(n)))
		}
		time.Sleep(10 * time.Second)
		c.End(done.claim)
		require.NoError(t, failed.Flush(t.Context()))
		time.Sleep(time.Hour)
		require.Equal(t, 1, c.requestCount())
		require.Equal(t, 4, c.stored(2))
		require.EqualValues(t, 15000, c.states[2].RanMillis)
		require.ErrorIs(t, done.Save(state(5)), errEnded)
	})
}

func TestAClaimWithAMaximumAgeSavesWithinIt(t *testing.T) {
	forEachSize(t, func(t *testing.T, c *fakeCluster, state func(int) State) {
		time.Sleep(24 * time.Hour)
		r := c.begin(1, Start{MaxAge: 20 * time.Second})
		for second := range 20 {
			require.NoError(t, r.Save(state(second)))
			time.Sleep(time.Second)
		}
		require.GreaterOrEqual(t, c.stored(1), 17)
	})
}

func TestAShardThatIsDownHoldsUpNoOthersStatesAndNoClose(t *testing.T) {
	inBubble(t, func(t *testing.T, c *fakeCluster) {
		large := Bytes(bytes.Repeat([]byte("7 "), mostPutBytes/8))
		for secret := range uint64(10) {
			require.NoError(t, c.Run(Claim{ID: wire.ClaimID{Shard: downShard, Secret: secret}}, Start{At: time.Now()}).Save(large))
		}
		time.Sleep(time.Minute)
		require.NoError(t, c.begin(1, Start{}).SaveAndWait(t.Context(), large))
		began := time.Now()
		c.Close()
		require.Equal(t, closeWait, time.Since(began))
	})
}

func TestASaveGoesOnAboveTheSerialsOfAnotherProcess(t *testing.T) {
	forEachSize(t, func(t *testing.T, c *fakeCluster, state func(int) State) {
		c.states[1] = wire.Save{Serial: uint64(time.Now().Add(time.Hour).UnixMicro())}
		r := c.begin(1, Start{})
		for n := 1; n <= 2; n++ {
			require.NoError(t, r.SaveAndWait(t.Context(), state(n)))
			require.Equal(t, n, c.stored(1))
		}
		require.Equal(t, 3, c.requestCount())
	})
}

func TestACopysFirstStateAndThoseOfARunThatHasSucceededLeaveOnlyIfAskedFor(t *testing.T) {
	forEachSize(t, func(t *testing.T, c *fakeCluster, state func(int) State) {
		c.hasFirstRun = true
		second, waiting, done := c.begin(1, Start{IsCopy: true}), c.begin(2, Start{IsCopy: true}), c.begin(3, Start{})
		require.NoError(t, second.Save(state(1)))
		require.NoError(t, waiting.SaveAndWait(t.Context(), state(1)))
		late := c.begin(4, Start{})
		require.NoError(t, late.Save(state(1)))
		late.NoteSuccess()
		done.NoteSuccess()
		require.NoError(t, done.Save(state(1)))
		time.Sleep(time.Hour)
		require.Equal(t, []int{0, 1, 0, 0}, []int{c.stored(1), c.stored(2), c.stored(3), c.stored(4)})

		require.NoError(t, second.Save(state(2)))
		require.NoError(t, done.Flush(t.Context()))
		time.Sleep(time.Hour)
		require.Equal(t, []int{2, 1}, []int{c.stored(1), c.stored(3)})
	})
}

func TestACopysFirstStateIsStoredOnceItsFirstRunHasEnded(t *testing.T) {
	forEachSize(t, func(t *testing.T, c *fakeCluster, state func(int) State) {
		c.hasFirstRun = true
		require.NoError(t, c.begin(1, Start{IsCopy: true}).Save(state(1)))
		time.Sleep(10 * time.Minute)
		require.Zero(t, c.stored(1))
		require.Less(t, c.requestCount(), 20)
		c.with(func() { c.hasFirstRun = false })
		time.Sleep(time.Minute + time.Second)
		require.Equal(t, 1, c.stored(1))
	})
}

func TestACopysEndingDoesNotInsistOnItsFirstStateButAPutDoes(t *testing.T) {
	forEachSize(t, func(t *testing.T, c *fakeCluster, state func(int) State) {
		c.hasFirstRun = true
		r := c.begin(1, Start{IsCopy: true})
		require.NoError(t, r.Save(state(1)))
		require.ErrorIs(t, r.Flush(t.Context()), errShadowed)
		require.Zero(t, c.stored(1))
		require.NoError(t, r.FlushForPut(t.Context()))
		require.Equal(t, 1, c.stored(1))
	})
}

func TestAJobIsHandedOnOnlyWithAFreshState(t *testing.T) {
	forEachSize(t, func(t *testing.T, c *fakeCluster, state func(int) State) {
		time.Sleep(time.Hour) // A state then waits for the pace.
		var isHandedOn atomic.Bool
		r := c.begin(1, Start{HandOn: func() { isHandedOn.Store(true) }})
		c.with(func() { c.handOn = []uint32{0} })
		require.NoError(t, r.Save(state(1)))
		time.Sleep(time.Minute)
		require.Equal(t, 1, c.stored(1))
		require.False(t, isHandedOn.Load() || r.HasParted())

		require.NoError(t, r.Save(state(2)))
		time.Sleep(time.Second)
		require.Equal(t, 2, c.stored(1))
		require.True(t, isHandedOn.Load())
	})
}

func TestAShadowedSaveIsSentAgainButHoldsUpNoEnding(t *testing.T) {
	forEachSize(t, func(t *testing.T, c *fakeCluster, state func(int) State) {
		c.refuse(errcode.Shadowed)
		r := c.begin(1, Start{})
		brief, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, r.SaveAndWait(brief, state(1)), errUnconfirmed)
		require.LessOrEqual(t, c.requestCount(), 120)
		require.ErrorIs(t, r.Flush(t.Context()), errShadowed)
		c.refuse("")
		time.Sleep(time.Minute)
		require.Equal(t, 1, c.stored(1))
	})
}

func TestARefusalIsReportedAndLaterSavesGoOn(t *testing.T) {
	forEachSize(t, func(t *testing.T, c *fakeCluster, state func(int) State) {
		r := c.begin(1, Start{})
		require.NoError(t, r.SaveAndWait(t.Context(), state(1)))
		c.refuse(errcode.DiskFull)
		require.NoError(t, r.Save(state(2)))
		time.Sleep(time.Second)
		require.True(t, errcode.Is(r.SaveAndWait(t.Context(), state(3)), errcode.DiskFull))
		synctest.Wait()
		require.Len(t, c.logged, 1)
		c.refuse("")
		require.NoError(t, r.SaveAndWait(t.Context(), state(4)))
		require.True(t, errcode.Is(r.Save(State{size: limits.ValueBytes + 1}), errcode.TooLarge))
		c.refuse(errcode.ClaimLost)
		require.ErrorIs(t, r.SaveAndWait(t.Context(), state(5)), errEnded)
		require.Equal(t, 4, c.stored(1))
		require.Nil(t, c.Find(r.claim))
	})
}

func TestARunThatCouldNotFetchItsStateCannotReplaceIt(t *testing.T) {
	inBubble(t, func(t *testing.T, c *fakeCluster) {
		c.refuse(errcode.NoValue)
		r := c.begin(1, Start{Saved: &wire.Saved{}})
		_, err := r.Saved(t.Context())
		require.Error(t, err)
		c.refuse("")
		require.ErrorContains(t, r.Save(Bytes(nil)), "could not fetch")
		state, err := r.Saved(t.Context())
		require.NoError(t, err)
		require.NotNil(t, state, "an empty state is one")
		require.NoError(t, r.Save(Bytes(nil)))
	})
}

func TestOnlyTheFirstSaveAfterANoticeIsHurried(t *testing.T) {
	forEachSize(t, func(t *testing.T, c *fakeCluster, state func(int) State) {
		time.Sleep(time.Hour)
		var hasParted atomic.Bool
		notice := make(chan struct{})
		r := c.begin(1, Start{Notice: notice, Part: func() { hasParted.Store(true) }})
		require.NoError(t, r.SaveAndWait(t.Context(), state(1)))
		require.False(t, hasParted.Load())
		close(notice)
		for n := 2; n < 10; n++ {
			require.NoError(t, r.Save(state(n)))
			time.Sleep(time.Second)
		}
		require.True(t, hasParted.Load())
		require.Equal(t, 2, c.stored(1))
		c.Close()
		require.Equal(t, 9, c.stored(1))
	})
}

func TestALargeCopyLeavesNoFileBehind(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	inBubble(t, func(t *testing.T, c *fakeCluster) {
		data := []byte(strings.Repeat("0123456", spoolBytes/3))
		state, err := Copy(bytes.NewReader(data))
		require.NoError(t, err)
		require.NoError(t, c.begin(1, Start{}).SaveAndWait(t.Context(), state))
		require.True(t, bytes.Equal(data, c.states[1].State))
		require.ErrorIs(t, state.file.Close(), os.ErrClosed)
	})
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestAWaveOfLargeStatesGoesAFewAtATimeUnlessOnlyDistanceDelaysThem(t *testing.T) {
	mostAtOnce := func(delayOf func(atOnce int) time.Duration) (most int) {
		inBubble(t, func(t *testing.T, c *fakeCluster) {
			atOnce, large := 0, Bytes(make([]byte, 2<<20))
			c.delayPut = func() {
				var delay time.Duration
				c.with(func() { atOnce++; most, delay = max(most, atOnce), delayOf(atOnce) })
				time.Sleep(delay)
				c.with(func() { atOnce-- })
			}
			var saving sync.WaitGroup
			for secret := range uint64(48) {
				saving.Go(func() { require.NoError(t, c.begin(secret, Start{}).SaveAndWait(t.Context(), large)) })
			}
			saving.Wait()
			require.Empty(t, c.putRoom)
		})
		return most
	}
	require.LessOrEqual(t, mostAtOnce(func(atOnce int) time.Duration { return time.Duration(atOnce) * time.Second }), 6)
	require.Equal(t, 16, mostAtOnce(func(int) time.Duration { return 2 * time.Second }))
}

func TestOnlyAStateThatNobodyWaitsForMayLinger(t *testing.T) {
	inBubble(t, func(t *testing.T, c *fakeCluster) {
		time.Sleep(time.Hour)
		r := c.begin(1, Start{})
		require.NoError(t, r.Save(Bytes([]byte("1"))))
		time.Sleep(time.Minute)
		c.with(func() { require.Equal(t, longestLinger, c.linger) })
		require.NoError(t, r.SaveAndWait(t.Context(), Bytes([]byte("2"))))
		c.with(func() { require.Zero(t, c.linger) })
	})
}

func TestAStateCountsAsSavedWhileItIsOnItsWay(t *testing.T) {
	forEachSize(t, func(t *testing.T, c *fakeCluster, state func(int) State) {
		m := meter.NewPool(1, 0).NewMeter()
		m.Begin(0, false)
		run := c.begin(1, Start{Meter: m.NewSaves(false)})
		saved := func() int64 { synctest.Wait(); return m.Read(c.age(), meter.Supplied).Account.Times[bill.Saved] }
		c.latency = time.Second

		time.Sleep(10 * time.Second)
		require.NoError(t, run.Save(state(1)))
		time.Sleep(c.latency / 2)
		require.EqualValues(t, 10_000, saved(), "the worker may go before the answer comes")

		time.Sleep(19500 * time.Millisecond)
		c.refuse(errcode.DiskFull)
		require.Error(t, run.SaveAndWait(t.Context(), state(2)))
		require.EqualValues(t, 10_000, saved())
	})
}
