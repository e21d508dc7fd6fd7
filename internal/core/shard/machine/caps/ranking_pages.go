package caps

import (
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A capped bag only ever asks for its worst tuple. So from version 5 on, a large ranking keeps at most two pages'
// worth in memory, and its better standings in records. A page comes back once its worst is the worst of all.
// Replicas write the same pages, since nothing here depends on when they save.

// pageEntries weighs memory against work: up to the whole ranking is read again for each page's worth of drops.
var pageEntries = threshold.Of(4096, 2)

// ranking orders a capped bag's tuples. The worst is always in memory. A place in `gone` may still be listed in a page.
type ranking struct {
	standings
	store   *store.Shard
	version func() uint32
	bag     store.BagKey
	// pages are numbered by their places here. An empty one has no record.
	pages []rankingPage
	paged int
}

type rankingPage struct {
	count int
	worst standing
}

func (r *ranking) count() int { return len(r.entries) + r.paged - len(r.gone) }

func (r *ranking) add(entry standing) {
	r.push(entry)
	if r.count() > 2*pageEntries && r.paged == 0 && r.version() >= wire.Version5 {
		r.purge()
		r.spill()
	} else if r.paged > 0 {
		r.spill()
	}
}

func (r *ranking) removeWorst() place {
	worst := r.pop()
	r.findWorst()
	return worst
}

// remove is for a tuple that has been taken.
func (r *ranking) remove(p place) {
	if r.gone == nil {
		r.gone = map[place]bool{}
	}
	r.gone[p] = true
	if r.findWorst(); r.paged == 0 && 2*len(r.gone) > len(r.entries) || r.paged > 0 && len(r.gone) > pageEntries {
		r.purge()
	}
}

// findWorst brings it to the top of the heap.
func (r *ranking) findWorst() {
	for {
		if number := r.worsePage(); number >= 0 {
			for _, entry := range r.takePage(number) {
				r.push(entry)
			}
			r.spill()
		} else if len(r.entries) > 0 && r.gone[r.worst().place] {
			delete(r.gone, r.pop())
		} else {
			break
		}
	}
	if r.paged == 0 {
		r.pages = nil
	}
}

// worsePage returns one that has a standing worse than all in memory, or -1.
func (r *ranking) worsePage() int {
	number := -1
	for i, page := range r.pages {
		if page.count > 0 && (number < 0 || r.pages[number].worst.isBetter(page.worst)) {
			number = i
		}
	}
	if number < 0 || len(r.entries) > 0 && r.pages[number].worst.isBetter(r.worst()) {
		return -1
	}
	return number
}

// purge forgets the standings that are gone.
func (r *ranking) purge() {
	if len(r.gone) == 0 {
		return
	}
	r.replace(r.withoutGone(r.entries))
	for number := range r.pages {
		if r.pages[number].count > 0 && len(r.gone) > 0 {
			r.putPage(number, r.takePage(number))
		}
	}
	r.gone = nil
	r.findWorst()
}

// withoutGone also forgets those that it leaves out.
func (r *ranking) withoutGone(entries []standing) []standing {
	if len(r.gone) == 0 {
		return entries
	}
	return slices.DeleteFunc(entries, func(entry standing) bool {
		isGone := r.gone[entry.place]
		delete(r.gone, entry.place)
		return isGone
	})
}

func (r *ranking) spill() {
	if len(r.entries) <= 2*pageEntries {
		return
	}
	rest := sortWorstFirst(r.entries)
	for ; len(rest) > 2*pageEntries; rest = rest[:len(rest)-pageEntries] {
		number := slices.IndexFunc(r.pages, func(page rankingPage) bool { return page.count == 0 })
		if number < 0 {
			number, r.pages = len(r.pages), append(r.pages, rankingPage{})
		}
		r.putPage(number, rest[len(rest)-pageEntries:])
	}
	r.entries = slices.Clone(rest)
}

func (r *ranking) pageKey(number int) string {
	return base.NumberedKey(rankingPagePrefix, uint64(number)) + string(r.bag.Signature())
}

// putPage is given entries worst first.
func (r *ranking) putPage(number int, entries []standing) {
	if len(entries) > 0 {
		r.pages[number], r.paged = rankingPage{len(entries), entries[0]}, r.paged+len(entries)
		r.store.Put(r.bag.Space(), r.pageKey(number), packWords(flatten(entries)))
	}
}

func (r *ranking) takePage(number int) []standing {
	record, _ := r.store.Get(r.bag.Space(), r.pageKey(number)) // It is there unless the store has failed.
	r.store.Delete(r.bag.Space(), r.pageKey(number))
	r.pages[number], r.paged = rankingPage{}, r.paged-r.pages[number].count
	return r.withoutGone(unflatten(unpackWords(record)))
}

func (r *ranking) deletePages() {
	for number := range r.pages {
		r.store.Delete(r.bag.Space(), r.pageKey(number))
	}
}

func (r *ranking) indexKey() string { return rankingIndexPrefix + string(r.bag.Signature()) }

// index returns the record that lists the pages and then the places that are gone, or nil if there are no pages.
func (r *ranking) index() []byte {
	if r.paged == 0 {
		return nil
	}
	words := []uint64{uint64(len(r.pages))}
	for _, page := range r.pages {
		words = append(words, uint64(page.count), page.worst.rank, uint64(page.worst.place))
	}
	for p := range r.gone {
		words = append(words, uint64(p))
	}
	slices.Sort(words[len(words)-len(r.gone):])
	return packWords(words)
}

func (r *ranking) loadIndex() {
	const pageWords = 3
	record, hasPages := r.store.Get(r.bag.Space(), r.indexKey())
	if !hasPages {
		return
	}
	words := unpackWords(record)
	end := 1 + pageWords*words[0]
	for page := range slices.Chunk(words[1:end], pageWords) {
		r.pages, r.paged = append(r.pages, rankingPage{int(page[0]), standing{page[1], place(page[2])}}), r.paged+int(page[0])
	}
	r.gone = map[place]bool{}
	for _, p := range words[end:] {
		r.gone[place(p)] = true
	}
}

const wordBytes = 8

func packWords(words []uint64) []byte {
	record := make([]byte, 0, wordBytes*len(words))
	for _, word := range words {
		record = binary.BigEndian.AppendUint64(record, word)
	}
	return record
}

func unpackWords(record []byte) []uint64 {
	words := make([]uint64, len(record)/wordBytes)
	for i := range words {
		words[i] = binary.BigEndian.Uint64(record[wordBytes*i:])
	}
	return words
}
