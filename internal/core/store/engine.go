package store

import (
	"cmp"
	"log/slog"

	"github.com/shardline/shardline/internal/core/env"
)

// FormatVersion is the version of the stored format and of snapshots.
const FormatVersion = 1

// Options configures an Engine.
type Options struct {
	Dir string
	// MemoryBytes bounds caches and unsaved data together. Zero means
	// DefaultMemoryBytes.
	MemoryBytes int64
	// Cores, which may be nil, returns how many processors the node may use now. Building indexes
	// and sifting take most of them, but must leave some for the loop and the sockets.
	Cores func() int
	// OpenTables, if it is set, bounds the tables that are kept open between reads.
	OpenTables int
	Log        *slog.Logger
}

// Engine holds all the shards of one node. Its methods are called on the loop.
type Engine struct {
	env    env.Env
	disk   *disk
	tuning tuning
	cores  func() int
	shards map[uint32]*Shard
	// keepsLongKeys lets a test write them as releases before 0.3 did; see long_keys.go.
	keepsLongKeys bool

	// loan has the shards that are lent, or is nil. standsInFor is set instead on their engine of that time. See loan.go.
	loan, standsInFor *Loan

	// view is the disk as of the last write that the loop has seen end, so what
	// the loop reads never depends on the progress of work off it.
	view *view
	// idleViews are clones of it that reads off the loop have finished with.
	idleViews  []*view
	writes     []write // the first is running
	destroying map[uint32]int
	sweeps     sweeps
	purges     purges
	reclaims   reclaims
	room       room
	reported   room // by the disk, which may know nothing of a quota
	owed       owed
	dips       dips
	ballast    ballast
	scrubber   scrubber
	fetches    fetches
	sequential sequentialBags
	generation uint64 // the last one given out

	residents        *residents
	emptied          []*bag // were empty when saved, and leave memory unless refilled
	spares           *spares
	cachedBytes      int64
	unsavedBytes     int64
	savingBytes      int64
	drainedBytes     int64
	rewrittenBytes   int64
	drainedBefore    int64 // drainedBytes when the running checkpoint began
	dirtyBags        int64
	admitted         int // bags that came into memory since the last eviction
	checkpointFailed bool
	// overfull says that the last eviction left the cache over its budget.
	overfull bool
	// HalveBuffers sets these.
	halvings     uint
	restoreCache func()

	indexes         []*index
	largeIndexes    []largeIndex
	indexMemory     indexMemory // of largeIndexes
	indexBuilds     int         // pieces and merges off the loop
	indexWrites     int
	buildTurn       int
	runSerial       uint64   // the last one given out
	undeleted       [][]byte // records of indexes whose deletion failed
	spareCandidates []candidate
	glancer         Reader
	sifts           sifts
	hasher          hasher
	coldReads       int // blocks that the loop had to wait for
	ticks           int
	closed          bool
}

// Open opens or creates the store in o.Dir. If its files are damaged, the error
// wraps ErrDamaged.
func Open(e env.Env, o Options) (*Engine, error) {
	t := newTuning(cmp.Or(o.MemoryBytes, DefaultMemoryBytes))
	t.openTables = min(cmp.Or(o.OpenTables, t.openTables), t.openTables)
	return open(e, o, t)
}

func open(e env.Env, o Options, t tuning) (*Engine, error) {
	d, err := openDisk(e.Disk(), o.Dir, t, cmp.Or(o.Log, slog.New(slog.DiscardHandler)))
	if err != nil {
		return nil, err
	}
	if reserve := d.measureRoom().reserve; reserve > 0 {
		// Several tables must fit in the reserve while they are written again.
		t.tableBytes = min(t.tableBytes, max(int(reserve/16), 1<<20))
	}
	engine := &Engine{
		residents: new(residents), spares: new(spares), disk: d, tuning: t, cores: o.Cores, view: d.newView(),
		shards: map[uint32]*Shard{}, destroying: map[uint32]int{}, sweeps: sweeps{ranges: map[string]sweepRange{}},
		purges:     purges{elsewhere: true},
		reclaims:   reclaims{dueAt: never},
		fetches:    fetches{values: map[string][]byte{}},
		sequential: sequentialBags{period: firstPeriod},
	}
	engine.env = recallingEnv{e, engine}
	return engine, nil
}

// Shard opens or makes one group's state. Nothing is stored before its first
// checkpoint.
func (e *Engine) Shard(group uint32) (*Shard, error) {
	if s := e.shards[group]; s != nil {
		return s, nil
	}
	value, found := e.get(groupKey(kindShard, group))
	var s *Shard
	if found && e.destroying[group] == 0 {
		var err error
		if s, err = decodeShard(e, group, value); err != nil {
			return nil, err
		}
		s.openIndexes()
		s.openFreedLists()
	} else {
		s = newShard(e, e.newHome(group))
		s.succeeds = found
	}
	if err := e.Err(); err != nil {
		return nil, err
	}
	e.shards[group] = s
	return s, nil
}

// newHome returns a home that neither the disk nor this engine has given the group.
func (e *Engine) newHome(group uint32) home {
	e.generation++
	if value, found := e.get(groupKey(kindShard, group)); found {
		if s, err := decodeShard(e, group, value); err == nil {
			e.generation = max(e.generation, s.home.generation+1)
		}
	}
	return home{group, e.generation}
}

// Groups returns, in order, the groups that have saved state.
func (e *Engine) Groups() ([]uint32, error) {
	groups, err := e.view.groups()
	e.fail(err)
	return groups, e.Err()
}

// Destroy deletes a group's state. Its Shard is dead at once.
func (e *Engine) Destroy(group uint32, done func(error)) {
	e.recall()
	if s := e.shards[group]; s != nil {
		s.kill()
	}
	var edits []edit
	for _, k := range spaceKinds {
		edits = append(edits, deletePrefix(groupKey(k, group)))
	}
	e.destroying[group]++
	work := func() error {
		return e.disk.applyByGroup(append([]edit{{key: groupKey(kindShard, group)}}, edits...), &e.tuning)
	}
	e.enqueueWork(work, func(err error) {
		e.sweepLater(edits, soon)
		e.freeRoomIfShort()
		e.destroying[group]--
		if e.destroying[group] == 0 {
			delete(e.destroying, group)
		}
		done(err)
	})
}

// upkeepTicks is how often indexes are checked for expiry, and an idle view lets
// go of files that compactions have replaced.
const upkeepTicks = 50

// Tick builds and drops indexes, looks for damage, and keeps the cache within its budget.
func (e *Engine) Tick() {
	e.recall()
	if e.cores != nil && e.ticks%upkeepTicks == 0 {
		e.tuning.indexCores = min(max(e.cores()*3/4, leastIndexCores), maxIndexCores)
	}
	e.ticks++
	if e.ticks%upkeepTicks == 0 {
		e.sequential.nextPeriod()
		e.expireIndexes()
		e.retryDeletions()
		e.freeRoom()
		if len(e.writes) == 0 {
			e.refreshView()
		}
	}
	if e.ticks%scrubTicks == 0 {
		e.scrub()
	}
	e.tendBallast()
	e.watchDips()
	e.limitWaitForRoom()
	e.tendIndexes(true)
	e.evict()
}

// Err returns the first damage, failed read or ErrStopped. From then on, results are
// void and no file changes. Damage wraps ErrDamaged.
func (e *Engine) Err() error { return e.disk.err() }

// Close frees the engine without saving anything. No work given to env.Go may be
// running, and work that has not started must never run.
func (e *Engine) Close() error {
	if e.closed {
		return nil
	}
	e.closed = true
	e.recall()
	return e.disk.close()
}

func (e *Engine) fail(err error) { e.disk.fail(err) }

// get reads on the loop. The value is valid until the next read.
func (e *Engine) get(key []byte) (value []byte, found bool) {
	if value, fetched := e.fetches.values[string(key)]; fetched {
		delete(e.fetches.values, string(key))
		return value, value != nil
	}
	value, found, err := e.view.get(key)
	e.fail(err)
	return value, found
}

func (e *Engine) scan(lower, upper []byte, visit func(key, value []byte) bool) {
	e.fail(e.view.scan(lower, upper, visit))
}

func (e *Engine) refreshView() {
	clear(e.fetches.values)
	for _, v := range append(e.idleViews, e.view) {
		v.close()
	}
	e.view, e.idleViews = e.disk.newView(), nil
}

// mostIdleViews bounds the clones that are kept until the view is next refreshed. Making one and
// opening its tables costs several times as much as a small read, but each holds on to a block of every level.
const mostIdleViews = 8

// takeView returns a clone of the present view, for use off the loop.
func (e *Engine) takeView() (v *view) {
	last := len(e.idleViews) - 1
	if last < 0 {
		return e.view.clone()
	}
	v, e.idleViews = e.idleViews[last], e.idleViews[:last]
	return v
}

// keepView takes such a clone back.
func (e *Engine) keepView(v *view) {
	if len(e.idleViews) < mostIdleViews {
		e.idleViews = append(e.idleViews, v)
	} else {
		v.close()
	}
}

// readOffLoop runs read on the disk as the loop sees it now, and then done,
// unless the engine has failed.
func (e *Engine) readOffLoop(read func(*view) error, done func()) {
	v, original := e.takeView(), e.view
	e.env.Go(func() { e.fail(read(v)) }, func() {
		if e.view == original {
			e.keepView(v)
		} else {
			v.close()
		}
		if !e.closed && e.Err() == nil {
			done()
		}
	})
}

// write is one atomic change to the disk. Writes run one at a time, in order.
// There is at most one for the checkpoint, and one for each index and group.
type write struct {
	// start runs on the loop when the write's turn comes, and returns its work.
	start func() (work func() error)
	done  func(error)
}

func (e *Engine) enqueue(w write) {
	e.writes = append(e.writes, w)
	if len(e.writes) == 1 {
		e.startWrite()
	}
}

func (e *Engine) enqueueEdits(edits []edit, done func(error)) {
	e.enqueueWork(func() error { return e.disk.apply(edits, &e.tuning) }, done)
}

func (e *Engine) enqueueWork(work func() error, done func(error)) {
	e.enqueue(write{start: func() func() error { return work }, done: done})
}

func (e *Engine) startWrite() {
	w := e.writes[0]
	work := w.start()
	var err error
	e.env.Go(func() {
		// State that may rest on a failed read must not be saved.
		if err = e.Err(); err == nil {
			err = work()
		}
	}, func() {
		if e.closed {
			return
		}
		e.refreshView()
		w.done(err)
		if e.closed {
			return
		}
		e.writes[0], e.writes = (write{}), e.writes[1:]
		if len(e.writes) > 0 {
			e.startWrite()
		}
	})
}
