package machine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/requests"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// savingRig is a machine whose checkpoints are written only when the test says so.
type savingRig struct {
	env.Env // Only the methods below are called.
	*Machine
	tb       testing.TB
	fs       vfs.FS
	diskFull bool
	engine   *store.Engine
	pending  [][2]func()
	serial   uint64
}

func (r *savingRig) Disk() vfs.FS         { return r.fs }
func (r *savingRig) Now() time.Duration   { return 0 }
func (r *savingRig) Go(work, done func()) { r.pending = append(r.pending, [2]func(){work, done}) }

func newSavingRig(tb testing.TB, version uint32) *savingRig {
	r := &savingRig{tb: tb}
	r.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "staging") && r.diskFull {
			return syscall.ENOSPC
		}
		return nil
	}))
	r.open()
	r.LogVersion = version
	tb.Cleanup(func() { require.NoError(tb, r.engine.Close()) })
	return r
}

func (r *savingRig) open() {
	var err error
	r.engine, err = store.Open(r, store.Options{Dir: "store", MemoryBytes: 8 << 20})
	require.NoError(r.tb, err)
	shard, err := r.engine.Shard(0)
	require.NoError(r.tb, err)
	r.Machine = Open(0, shard)
}

func (r *savingRig) restart() {
	require.NoError(r.tb, r.engine.Close())
	r.open()
}

func (r *savingRig) beginCheckpoint() {
	r.Save()
	r.engine.Checkpoint([]*store.Shard{r.store}, [][]byte{{1}}, func(err error) { require.Equal(r.tb, r.diskFull, err != nil, err) })
}

func (r *savingRig) endCheckpoint() {
	for ; len(r.pending) > 0; r.pending = r.pending[1:] {
		r.pending[0][0]()
		r.pending[0][1]()
	}
}

func (r *savingRig) checkpoint() {
	r.beginCheckpoint()
	r.endCheckpoint()
}

func (r *savingRig) newJob(size int) []byte {
	r.serial++
	job, err := tuple.Append(nil, "job", r.serial, make([]byte, size))
	require.NoError(r.tb, err)
	return job
}

// claim gives a client new jobs, as a take does. The third has failed before.
func (r *savingRig) claim(client, count uint64, size int) {
	outcome := command.Outcome{Status: command.Done, Count: count, Secret: r.serial + 1}
	for range count {
		outcome.Tuples = append(outcome.Tuples, r.newJob(size)...)
	}
	if count >= 3 {
		outcome.Notes = []wire.Note{{Index: 2, Failures: 1}}
	}
	r.Stamp = r.serial
	r.addClaims(r.BagOf(1, wire.Waiting, outcome.Tuples), 0, &wire.Lease{Shared: true, Tries: 100}, &outcome)
	request := &command.Request{Client: client, Seq: r.serial, Space: 1, Stamp: r.serial}
	_, record := r.Requests.Lookup(request)
	r.Requests.Keep(request, record, &outcome)
}

func (r *savingRig) postTo(job []byte, shards ...uint32) {
	for _, shard := range shards {
		r.Outboxes.Posted(r.Outboxes.Post(command.Message{Shard: shard, Space: 1, Parcel: r.newJob(0)})).Jobs = job
	}
}

func (r *savingRig) change(random *rand.Rand) {
	var claim *Claim
	if r.serial > 0 {
		claim = r.Claim(r.serial - random.Uint64N(min(r.serial, 200)))
	}
	switch choice, shard := random.IntN(100), random.Uint32N(3); {
	case choice < 1:
		r.Requests.Forget(r.serial - random.Uint64N(r.serial+1)/4)
	case choice < 10:
		delivered, posted := r.Outboxes.Positions(shard)
		r.Outboxes.Trim(shard, delivered+random.Uint64N(posted-delivered+1))
	case choice < 40 || claim == nil:
		r.claim(1+random.Uint64N(40), 1+random.Uint64N(6), random.IntN(20_000)*(random.IntN(10)/9))
	case choice < 44:
		r.assign(&command.Assign{Assignments: []command.Assignment{{Standing: command.Standing{Latest: command.ConnectionKey(random.Uint32N(4)), SparedUntil: random.Uint32N(2)}, Claims: []uint64{claim.Secret()}}}})
	case choice < 50:
		r.renew(&command.Renew{Request: command.Request{Space: 1}, Claim: claim.Secret(), Alone: true})
	case choice < 55:
		r.expire([]uint64{claim.Secret()}, nil)
	case choice < 60:
		r.expire(nil, []uint64{claim.Secret()})
	default:
		r.removeClaim(claim)
		r.postTo(claim.Tuple, shard, 3)
		delivered, _ := r.Outboxes.Positions(3)
		r.Outboxes.Trim(3, delivered+random.Uint64N(2))
	}
}

// state describes every slot, claim and message.
func (r *savingRig) state() (lines []string) {
	for record := range r.Requests.AllSlots() {
		lines = append(lines, string(wire.Append(nil, record)))
	}
	for claim := range r.Claims() {
		lines = append(lines, string(wire.Append(nil, new(claim.capture().record()))))
	}
	for _, shard := range r.Outboxes.Destinations() {
		delivered, _ := r.Outboxes.Positions(shard)
		for i, posted := range r.Outboxes.Queued(shard) {
			lines = append(lines, fmt.Sprint(shard, delivered+uint64(i))+string(wire.Append(nil, &posted)))
		}
	}
	slices.Sort(lines)
	return lines
}

// stored returns the size of each record whose key starts with prefix.
func (r *savingRig) stored(prefix string) (sizes map[string]int, total int) {
	sizes = map[string]int{}
	r.store.Records(base.NoSpace, prefix, func(key string, value []byte) { sizes[key], total = len(value), total+len(value) })
	return sizes, total
}

func TestARestartFindsTheStateAsItWasAtTheLastCheckpoint(t *testing.T) {
	for seed := range uint64(8) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newSavingRig(t, wire.Version1)
		changeSome := func() {
			for range random.IntN(60) * random.IntN(2) {
				r.change(random)
			}
		}
		var saved []string
		for round := range 60 {
			if round >= 15 {
				r.LogVersion = wire.Version2
			}
			changeSome()
			captured := r.state()
			r.diskFull = random.IntN(4) == 0
			r.beginCheckpoint()
			changeSome()
			r.endCheckpoint()
			if !r.diskFull {
				saved = captured
			}
			if random.IntN(4) == 0 {
				r.restart()
				require.True(t, slices.Equal(saved, r.state()), "seed %d, round %d", seed, round)
				r.requireLayout()
			}
		}
	}
}

// requireLayout checks that release 0.1 could read what version 1 stored, and that version 2 left none of that.
func (r *savingRig) requireLayout() {
	absent := []string{packPrefix}
	if r.Version() >= wire.Version2 {
		absent = []string{requests.SlotPrefix, claimPrefix, messagePrefix}
	}
	for _, prefix := range absent {
		sizes, _ := r.stored(prefix)
		require.Empty(r.tb, sizes, prefix)
	}
}

func TestACheckpointAddsOnlyWhatChangedUntilHalfIsObsolete(t *testing.T) {
	r := newSavingRig(t, wire.Version2)
	for client := range uint64(1000) {
		r.claim(1+client, 1, 1000)
	}
	r.checkpoint()
	before, whole := r.stored(packPrefix)

	r.removeClaim(r.Claim(1))
	r.claim(1, 1, 1000)
	r.checkpoint()
	after, total := r.stored(packPrefix)
	require.Subset(t, after, before)
	require.Less(t, total-whole, 3000)

	for _, claim := range slices.Collect(r.Claims()) {
		r.removeClaim(claim)
	}
	r.Requests.Forget(r.serial)
	r.checkpoint()
	after, total = r.stored(packPrefix)
	require.Less(t, total, 3000, slices.Collect(maps.Keys(after)))
}

func TestTheMessagesOfOneFinishStoreItsJobOnce(t *testing.T) {
	r := newSavingRig(t, wire.Version2)
	const jobBytes = 500_000
	r.postTo(r.newJob(jobBytes), 1, 2, 3, 4, 5)
	r.postTo(r.newJob(jobBytes), 1, 2, 3, 4, 5)
	want := r.state()
	r.checkpoint()
	r.restart()
	require.True(t, slices.Equal(want, r.state()))
	_, total := r.stored(packPrefix)
	require.Less(t, total, 2*jobBytes+2000)
}

// BenchmarkCheckpoint has every worker finish a job and claim another between two checkpoints.
func BenchmarkCheckpoint(b *testing.B) {
	for _, version := range []uint32{wire.Version1, wire.Version2} {
		b.Run(fmt.Sprint("version=", version), func(b *testing.B) {
			r := newSavingRig(b, version)
			var onLoop, offLoop time.Duration
			for b.Loop() {
				for _, claim := range slices.Collect(r.Claims()) {
					r.removeClaim(claim)
				}
				for client := range uint64(6000) {
					r.claim(1+client, 1, 60)
				}
				start := time.Now()
				r.beginCheckpoint()
				onLoop += time.Since(start)
				r.endCheckpoint()
				offLoop += time.Since(start)
			}
			b.ReportMetric(onLoop.Seconds()*1000/float64(b.N), "loop-ms")
			b.ReportMetric((offLoop-onLoop).Seconds()*1000/float64(b.N), "background-ms")
		})
	}
}

func TestACheckpointAfterASaveDoesNotWriteTheJobAgain(t *testing.T) {
	const jobs, jobBytes = 4, 100_000
	r := newSavingRig(t, wire.Version6)
	r.claim(1, jobs, jobBytes)
	r.checkpoint()
	_, before := r.stored(packPrefix)
	for serial := range uint64(6) {
		require.Zero(t, r.storeSave(1, &command.Save{Claim: 1 + serial%2, Serial: 1 + serial, State: []byte("state")}, new(command.Outcome)))
		if serial%3 == 2 {
			r.checkpoint()
		}
	}
	_, after := r.stored(packPrefix)
	require.Less(t, after-before, jobBytes)
	want := r.state()
	r.restart()
	require.True(t, slices.Equal(want, r.state()), "a restart has lost a save")
}
