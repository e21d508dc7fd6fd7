package store

import "slices"

// A fetch is a read that runs off the loop, and brings into memory what the loop is
// about to need. It only saves time: whatever it leaves out, the loop reads itself.
type fetch struct {
	// read returns what to do on the loop with its findings.
	read func(*view) (keep func(), err error)
	done func()
}

const (
	// parallelFetches keeps a disk's queue busy, and bounds the threads that wait for it.
	parallelFetches = 16
	// readsPerFetch shares the cost of going off the loop among several reads.
	readsPerFetch = 32
	// neighbourBlocks is how many full blocks the spans of one reading may be spread over.
	neighbourBlocks = 4
)

// fetches are those that run, and those that wait for their turn.
type fetches struct {
	running int
	queue   []fetch
	// values are the keys that were fetched from the present view and not yet asked
	// for. nil stands for a key that is not there.
	values map[string][]byte
}

func (e *Engine) fetch(f fetch) {
	e.fetches.queue = append(e.fetches.queue, f)
	e.startFetches()
}

// startFetches gives a free place its share of the queue. Fetches that run together open each table only once.
func (e *Engine) startFetches() {
	q := &e.fetches
	if q.running == parallelFetches || len(q.queue) == 0 {
		return
	}
	share := slices.Clone(q.queue[:min(1+len(q.queue)/parallelFetches, readsPerFetch)])
	clear(q.queue[:len(share)])
	q.queue = q.queue[len(share):]
	q.running++
	keeps := make([]func(), len(share))
	e.readOffLoop(func(v *view) (err error) {
		for i := 0; i < len(share) && err == nil; i++ {
			keeps[i], err = share[i].read(v)
		}
		return err
	}, func() {
		q.running--
		e.startFetches()
		for i, f := range share {
			keeps[i]()
			f.done()
		}
	})
}

type reading = func(*view) (keep func(), err error)

// readValue returns the reading that spares the loop's next get of key.
func (e *Engine) readValue(key []byte) reading {
	asked := e.view
	return func(v *view) (func(), error) {
		value, found, err := v.get(key)
		if found {
			value = append([]byte{}, value...)
		}
		return func() {
			if e.view == asked {
				e.fetches.values[string(key)] = value
			}
		}, err
	}
}

// readBlocks returns the reading of the stored blocks that end in (from, limit], up to
// the first one for which more returns false.
func (b *bag) readBlocks(from, limit uint64, more func(*block) bool) reading {
	src, saves := b.source(), b.saves
	return func(v *view) (func(), error) {
		var found []*block
		err := src.read(v, from, limit, func(blk *block) bool {
			found = append(found, blk)
			return more(blk)
		})
		return func() { b.adopt(found, saves) }, err
	}
}

// neighbours are spans near each other in one hole of a bag, which ends at limit. They begin in order.
type neighbours struct {
	bag   *bag
	limit uint64
	spans []stretch
	// opensRows spares the loop that work.
	opensRows bool
}

// admits reports whether a span may join these, which may be nil.
func (n *neighbours) admits(b *bag, from, limit uint64) bool {
	return n != nil && n.bag == b && n.limit == limit && from >= n.spans[len(n.spans)-1].from &&
		from-n.spans[0].from < uint64(neighbourBlocks*b.shard().engine.tuning.blockTuples)
}

// reading reads each block of the spans once, however many of them it holds. Spans may join until it runs.
func (n *neighbours) reading() reading {
	src, saves := n.bag.source(), n.bag.saves
	return func(v *view) (_ func(), err error) {
		var found []*block
		var reached uint64
		for _, span := range n.spans {
			if from := max(span.from, reached); from < min(span.end, n.limit) && err == nil {
				err = src.read(v, from, n.limit, func(blk *block) bool {
					if found, reached = append(found, blk), blk.end; n.opensRows {
						blk.openRows()
					}
					return blk.end < span.end
				})
			}
		}
		return func() { n.bag.adopt(found, saves) }, err
	}
}

// Needs collects what some changes to a shard are going to read from its disk.
type Needs struct {
	shard    *Shard
	readings []reading
	// keys are those whose values are among the readings.
	keys map[string]bool
	// latest are the spans of the last reading of blocks.
	latest    *neighbours
	opensRows bool
}

// Needs returns an empty collection.
func (s *Shard) Needs() Needs { return Needs{shard: s, keys: map[string]bool{}} }

func (n *Needs) value(key []byte) {
	if !n.keys[string(key)] {
		n.keys[string(key)], n.readings = true, append(n.readings, n.shard.engine.readValue(key))
	}
}

// Record adds one call of Get.
func (n *Needs) Record(space uint64, key string) {
	s := n.shard
	if sp := s.spaces[space]; sp != nil && sp.recordsStored {
		if _, changed := sp.changedRecord(key); !changed {
			n.value(s.home.recordKey(space, key))
		}
	}
}

// Bag adds any use of a bag.
func (n *Needs) Bag(k BagKey) {
	if s := n.shard; s.mayBeCold(k) {
		n.value(s.home.bagKey(k))
	}
}

// Tuples adds the reading or removal of [from, end).
func (n *Needs) Tuples(k BagKey, from, end uint64) {
	b := n.shard.bags[k]
	if b == nil {
		n.Bag(k)
		return
	}
	from = max(from, b.head)
	i := b.position(from)
	for ; i < len(b.blocks) && b.blocks[i].lo <= from && from < end; i++ {
		from = b.blocks[i].end
	}
	limit := b.holeEnd(i)
	if from >= min(end, limit) {
		return
	}
	if !n.latest.admits(b, from, limit) {
		n.latest = &neighbours{bag: b, limit: limit, opensRows: n.opensRows}
		n.readings = append(n.readings, n.latest.reading())
	}
	n.latest.spans = append(n.latest.spans, stretch{from, end})
}

// Fetch reports whether any of it is on disk. If so, it calls done once that is in memory. Nothing may be added afterwards.
func (n *Needs) Fetch(done func()) bool {
	pending := 0
	for readings := range slices.Chunk(n.readings, readsPerFetch) {
		pending++
		n.shard.engine.fetch(fetch{read: inOneGo(readings), done: func() {
			pending--
			if pending == 0 {
				done()
			}
		}})
	}
	return pending > 0
}

func inOneGo(readings []reading) reading {
	return func(v *view) (_ func(), err error) {
		keeps := make([]func(), len(readings))
		for i := 0; i < len(readings) && err == nil; i++ {
			keeps[i], err = readings[i](v)
		}
		return func() {
			for _, keep := range keeps {
				keep()
			}
		}, err
	}
}
