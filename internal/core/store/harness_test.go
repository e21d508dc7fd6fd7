package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// testEnv runs background work only when a test asks, one half at a time.
type testEnv struct {
	fs      vfs.FS
	now     time.Duration
	pending []*job
	offLoop time.Duration // real time spent in work
}

type job struct{ work, done func() }

func (e *testEnv) Now() time.Duration            { return e.now }
func (e *testEnv) Wall() time.Time               { return time.Unix(0, 0).Add(e.now) }
func (e *testEnv) Random() uint64                { return rand.Uint64() }
func (e *testEnv) Go(work, done func())          { e.pending = append(e.pending, &job{work, done}) }
func (e *testEnv) Send(string, env.Lane, []byte) {}
func (e *testEnv) Disk() vfs.FS                  { return e.fs }
func (e *testEnv) Memory() vfs.FS                { return nil }

// step runs the work of the i-th job, or its done if the work has run.
func (e *testEnv) step(i int) {
	j := e.pending[i]
	if work := j.work; work != nil {
		j.work = nil
		start := time.Now()
		work()
		e.offLoop += time.Since(start)
		return
	}
	e.pending = append(e.pending[:i], e.pending[i+1:]...)
	j.done()
}

func (e *testEnv) settle() {
	for len(e.pending) > 0 {
		e.step(0)
	}
}

// rig is an engine with one shard.
type rig struct {
	tb testing.TB
	*testEnv
	dir    string
	tuning tuning
	engine *Engine
	shard  *Shard

	longestCapture time.Duration
}

func newRig(tb testing.TB, fs vfs.FS, dir string, t tuning) *rig {
	r := &rig{tb: tb, testEnv: &testEnv{fs: fs}, dir: dir, tuning: t}
	r.open()
	tb.Cleanup(func() { require.NoError(tb, r.engine.Close()) })
	return r
}

func memoryRig(tb testing.TB, memoryBytes int64) *rig {
	return newRig(tb, vfs.NewCrashableMem(), "store", newTuning(memoryBytes))
}

func (r *rig) open() {
	var err error
	r.pending = nil
	r.engine, err = open(r.testEnv, Options{Dir: r.dir}, r.tuning)
	require.NoError(r.tb, err)
	r.shard, err = r.engine.Shard(1)
	require.NoError(r.tb, err)
}

func (r *rig) reopen() {
	require.NoError(r.tb, r.engine.Close())
	r.open()
}

func (r *rig) tryCheckpoint() (err error) {
	start := time.Now()
	r.engine.Checkpoint([]*Shard{r.shard}, [][]byte{[]byte("header")}, func(e error) { err = e })
	r.longestCapture = max(r.longestCapture, time.Since(start))
	r.settle()
	return err
}

func (r *rig) checkpoint() { require.NoError(r.tb, r.tryCheckpoint()) }

func (r *rig) tick() {
	r.now += env.TickInterval
	r.engine.Tick()
	r.settle()
}

// copyTo installs a snapshot of the shard as another group.
func (r *rig) copyTo(group uint32) (copied *Shard) {
	x, err := r.shard.Export()
	require.NoError(r.tb, err)
	defer x.Close()
	im, err := r.engine.Import(group)
	require.NoError(r.tb, err)
	for last := false; !last; {
		var chunk []byte
		chunk, last, err = x.Next(1 << 20)
		require.NoError(r.tb, err)
		require.NoError(r.tb, im.Write(chunk))
	}
	r.engine.Install(im, func(s *Shard, e error) { copied, err = s, e })
	r.settle()
	require.NoError(r.tb, err)
	return copied
}

// find returns the numbers of all matches, and the budget that took.
func (r *rig) find(k BagKey, p *tuple.Pattern) (seqs []uint64, cost int) {
	const plenty = 1 << 40
	budget := plenty
	_, done := r.shard.Find(k, p, 0, &budget, func(seq uint64, _ []byte) bool {
		seqs = append(seqs, seq)
		return true
	})
	require.True(r.tb, done)
	return seqs, plenty - budget
}

func encode(values ...any) []byte {
	b, err := tuple.Append(nil, values...)
	mustSucceed(err)
	return b
}

func pattern(values ...any) *tuple.Pattern { return tuple.MustParsePattern(encode(values...)) }

func keyOf(space uint64, t []byte) BagKey {
	return NewBagKey(space, wire.Waiting, tuple.AppendSignature(nil, tuple.Fields(t, nil)))
}
