package store

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

var seeds = flag.Int("seeds", 40, "how many seeds the property test runs")

// TestAgainstModel runs random operations on shards and on naive models of them,
// among checkpoints, full disks, crashes, snapshots and evictions.
func TestAgainstModel(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			newWorld(t, uint64(seed)).run()
		})
	}
}

// TestAgainstModelWithFreedLists has more changes of bulk records, and lets their timers ring.
func TestAgainstModelWithFreedLists(t *testing.T) {
	for seed := range *seeds / 2 {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, uint64(seed))
			w.listsFreed, w.tuning.batchedRecords = true, pick(w, 30, 1<<20)
			w.crash()
			w.run()
		})
	}
}

func (w *world) run() {
	defer func() { require.NoError(w.t, w.engine.Close()) }()
	for range 6000 {
		if w.step(); w.listsFreed && w.IntN(20) == 0 {
			w.useBulk(w.IntN(groups), pick(w, w.spaces[:]...))
			w.engine.ticks += upkeepTicks * pick(w, 0, 0, 1, 5)
			w.engine.freeRoom()
		}
		require.NoError(w.t, w.engine.Err())
	}
	w.checkAtRest()
}

const groups = 2

type world struct {
	t *testing.T
	*rand.Rand
	env      *testEnv
	mem      *vfs.MemFS
	diskFull bool
	tuning   tuning
	engine   *Engine

	shards [groups]*Shard
	models [groups]*model
	// saved holds every captured state by its header. After a crash, a group must
	// open with one of its possible headers.
	saved         map[string]*model
	possible      [groups][]string
	checkpointing bool
	replacing     [groups]bool
	spaces        [2]uint64
	growth        int // percent of changes that are appends
	listsFreed    bool
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{t: t, Rand: rand.New(rand.NewPCG(seed, 0)), mem: vfs.NewCrashableMem(), spaces: [2]uint64{1, 255}, growth: 60}
	w.saved = map[string]*model{"": newModel()}
	w.possible = [groups][]string{{""}, {""}}
	w.tuning = newTuning(1 << 20)
	w.tuning.blockBytes, w.tuning.blockTuples = pick(w, 64, 512, 16<<10), pick(w, 3, 16, 200)
	w.tuning.inlineBytes, w.tuning.cacheBytes = pick(w, 0, 60, 2000), pick[int64](w, 0, 8<<10, 1<<20)
	w.tuning.ownTableBytes, w.tuning.tableBytes = pick(w, 500, 1<<20), pick(w, 2000, 1<<20)
	w.tuning.smallBagTuples, w.tuning.shortScan = pick[uint64](w, 4, 40, 4000), pick[uint64](w, 0, 20)
	w.tuning.segmentTuples, w.tuning.runEntries = pick(w, 8, 200), pick(w, 4, 100, 10_000)
	w.tuning.loopTuples, w.tuning.pageEntries, w.tuning.indexBytes = pick[uint64](w, 1, 8, 100), pick(w, 1, 4, 64), pick[int64](w, 256, 4<<10, 1<<20)
	w.tuning.indexCores, w.tuning.walkAheadBags = pick(w, 1, 2, 5), pick(w, 1, 3, 100)
	w.tuning.readAheadBlocks, w.tuning.spareBlocks = pick(w, 1, 8), 4
	w.tuning.indexLife, w.tuning.storedLife = pick(w, time.Second, time.Hour), pick(w, 2*time.Second, time.Hour)
	w.tuning.digestRatio = pick(w, 1, 4, 16)
	w.open()
	return w
}

func pick[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

// failStaging makes writes of new tables fail as on a full disk while *full.
func failStaging(fs vfs.FS, full *bool) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "staging") && *full {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func (w *world) open() {
	w.env = &testEnv{fs: failStaging(w.mem, &w.diskFull)}
	w.checkpointing, w.replacing = false, [groups]bool{}
	var err error
	w.engine, err = open(w.env, Options{Dir: "data/store"}, w.tuning)
	require.NoError(w.t, err)
	stored, err := w.engine.Groups()
	require.NoError(w.t, err)
	var want []uint32
	for g := range groups {
		s, err := w.engine.Shard(uint32(g))
		require.NoError(w.t, err)
		require.Contains(w.t, w.possible[g], string(s.Header()))
		w.possible[g] = []string{string(s.Header())}
		w.adopt(g, s)
		if s.Header() != nil {
			want = append(want, uint32(g))
		}
	}
	require.Equal(w.t, want, stored)
}

func (w *world) adopt(g int, s *Shard) {
	w.shards[g], w.models[g] = s, w.saved[string(s.Header())].clone()
	if w.listsFreed {
		s.LetFreedRecordsStay()
	}
	if w.IntN(2) == 0 { // sometimes the caches stay cold
		w.checkAll(g)
	}
}

func (w *world) step() {
	switch n := w.IntN(2000); {
	case n < 2:
		w.crash()
	case n < 4:
		w.copySnapshot()
	case n < 5 && w.IntN(3) == 0:
		w.destroy(w.IntN(groups))
	case n < 6 && w.IntN(2) == 0:
		w.dropSpace()
	case n < 12:
		w.growth, w.diskFull = pick(w, 10, 50, 70, 90), w.IntN(4) == 0
	case n < 50:
		w.checkpoint()
	case n < 200:
		w.env.now += 20 * time.Millisecond
		w.engine.Tick()
	case n < 600:
		if len(w.env.pending) > 0 {
			w.env.step(w.IntN(len(w.env.pending)))
		}
	default:
		w.operate(w.IntN(5) / 4)
	}
}

func (w *world) crash() {
	image := w.mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: pick(w, 0, 100), RNG: rand.New(rand.NewPCG(w.Uint64(), 0))})
	require.NoError(w.t, w.engine.Close())
	w.mem = image
	w.open()
}

// settled returns a callback for a write that leaves group g with this header.
func (w *world) settled(g int, header string) func(error) {
	w.possible[g] = append(w.possible[g], header)
	return func(err error) {
		if err != nil {
			require.ErrorIs(w.t, err, syscall.ENOSPC)
			return
		}
		for w.possible[g][0] != header {
			w.possible[g] = w.possible[g][1:]
		}
	}
}

func (w *world) checkpoint() {
	if w.checkpointing {
		return
	}
	var shards []*Shard
	var headers [][]byte
	var ends []func(error)
	for g, s := range w.shards {
		if w.IntN(4) > 0 {
			header := strconv.Itoa(len(w.saved))
			w.saved[header] = w.models[g].clone()
			shards, headers = append(shards, s), append(headers, []byte(header))
			settled := w.settled(g, header)
			ends = append(ends, func(err error) {
				if !s.dead {
					settled(err)
				}
			})
		}
	}
	w.checkpointing = true
	w.engine.Checkpoint(shards, headers, func(err error) {
		w.checkpointing = false
		for _, end := range ends {
			end(err)
		}
	})
}

func (w *world) copySnapshot() {
	from, to := w.IntN(groups), w.IntN(groups)
	if w.possible[from][0] == "" || w.replacing[from] || w.replacing[to] {
		return
	}
	x, err := w.shards[from].Export()
	require.NoError(w.t, err)
	defer x.Close()
	require.Equal(w.t, w.possible[from][0], string(x.Header()))
	im, err := w.engine.Import(uint32(to))
	require.NoError(w.t, err)
	for last, size := false, pick(w, 1, 300, 1<<20); !last; {
		var chunk []byte
		chunk, last, err = x.Next(size)
		require.NoError(w.t, err)
		if err := im.Write(chunk); err != nil {
			require.ErrorIs(w.t, err, syscall.ENOSPC)
			im.Abort()
			return
		}
		w.operate(from)
	}
	settled := w.settled(to, string(x.Header()))
	w.replacing[to] = true
	w.engine.Install(im, func(s *Shard, err error) {
		require.NoError(w.t, err)
		require.Equal(w.t, x.Header(), s.Header())
		settled(nil)
		w.replacing[to] = false
		w.adopt(to, s)
	})
}

func (w *world) destroy(g int) {
	if w.replacing[g] {
		return
	}
	settled := w.settled(g, "")
	w.replacing[g] = true
	w.engine.Destroy(uint32(g), func(err error) {
		settled(err)
		w.replacing[g] = err != nil // the old state is still on disk
	})
	s, err := w.engine.Shard(uint32(g))
	require.NoError(w.t, err)
	require.Nil(w.t, s.Header())
	w.adopt(g, s)
}

func (w *world) dropSpace() {
	id := &w.spaces[w.IntN(len(w.spaces))]
	for g, s := range w.shards {
		s.DropSpace(*id)
		w.models[g].drop(*id)
	}
	*id += 2
}

// checkAtRest checks that, with every tuple taken and saved, nothing is left
// over in the accounts or on disk.
func (w *world) checkAtRest() {
	w.diskFull = false
	w.env.settle()
	for g, s := range w.shards {
		w.checkAll(g)
		if w.replacing[g] {
			return
		}
		for _, k := range w.models[g].keys() {
			s.Remove(k, 0, math.MaxUint64, nil)
		}
		for r, value := range w.models[g].bulk {
			if value != "" {
				s.FreeBulk(r.space, lastNumber([]byte(r.key)))
			}
		}
	}
	w.engine.tuning.cacheBytes = 0
	w.engine.Checkpoint(w.shards[:], make([][]byte, groups), func(err error) { require.NoError(w.t, err) })
	if w.listsFreed {
		w.env.settle()
		w.engine.ticks += onceIdle
	}
	w.env.now += 2 * time.Hour
	for range 2 * upkeepTicks {
		w.env.settle()
		w.engine.Tick()
	}
	require.Zero(w.t, w.engine.Unsaved())
	require.Zero(w.t, w.engine.cachedBytes)
	require.Zero(w.t, w.engine.indexMemory)
	w.engine.scan([]byte{0}, []byte{0xff}, func(key, _ []byte) bool {
		require.Contains(w.t, []kind{kindShard, kindRecord}, kind(key[0]), "left on disk: %x", key)
		return true
	})
}
