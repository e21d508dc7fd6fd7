package store

import (
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// filter is a Bloom filter of a run's hashes. It rules out 99 in 100 absent ones by one word, so a look-up
// reads no page of the runs, and of a wide bag's parts, that lack its value. A nil filter rules out nothing.
type filter []uint64

const entriesPerWord = 5

func filterWords(entries int) int { return 1 + entries/entriesPerWord }

func newFilter(entries []entry) filter {
	f := make(filter, filterWords(len(entries)))
	for _, e := range entries {
		word, bits := f.place(e.key)
		f[word] |= bits
	}
	return f
}

// place picks the word by the top of a hash, so sorted entries fill the words in order.
func (f filter) place(hash tuple.Ordinal) (word int, bits uint64) {
	m := uint64(hash) * 0x9e3779b97f4a7c15
	return int(uint64(hash) * uint64(len(f)) >> 32), 1<<(m>>58) | 1<<(m>>52%64) | 1<<(m>>46%64) | 1<<(m>>40%64) | 1<<(m>>34%64)
}

func (f filter) rulesOut(hash tuple.Ordinal) bool {
	if f == nil {
		return false
	}
	word, bits := f.place(hash)
	return f[word]&bits != bits
}

// filterKey follows the run's last page.
func (r *run) filterKey(prefix []byte) []byte { return r.pageKey(prefix, len(r.fences)) }

// fetchFilters brings back those of the stored runs, as far as there is room for them.
func (x *index) fetchFilters() {
	c, e := x.contents, x.engine()
	if x.fields.isOrdered() || c.fetchesFilters {
		return
	}
	var lacking []*run
	room := e.filterBytes() - e.indexMemory.filters + e.indexMemory.idleFilters
	for _, r := range c.runs[:c.stored] {
		if size := 8 * int64(filterWords(r.count)); r.filter == nil && size <= room {
			lacking, room = append(lacking, r), room-size
		}
	}
	if c.fetchesFilters = len(lacking) > 0; !c.fetchesFilters {
		return
	}
	prefix, found := x.diskKey(kindPage), make([]filter, len(lacking))
	e.readOffLoop(func(v *view) error {
		for i, r := range lacking {
			value, _, err := v.get(r.filterKey(prefix))
			if err != nil {
				return err
			}
			if found[i] = filter(decodeMask(value)); len(found[i]) != filterWords(r.count) {
				return damaged("an index's filter")
			}
		}
		return nil
	}, func() {
		for i, r := range lacking {
			r.filter = found[i]
		}
		c.fetchesFilters = false
		x.account()
	})
}
