package previews

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
)

// Most of the time that it takes to apply a batch goes into decompressing its tuples and copying them
// into blocks. That needs nothing but the entry's bytes, so another core does it while the entry waits
// for its commit. The loop never waits for that core: it stores the tuples itself if they are not ready.
//
// Blocks are found by the bytes that they were made from. So an entry that is replaced, repeated or
// refused in part merely leaves some unused.

// Smaller entries, and smaller batches in them, are not worth waking another core for.
var previewedEntryBytes, previewedBatchBytes = threshold.Of(16<<10, 64), threshold.Of(8<<10, 32)

// After so many small outs and takes in a row, the rest of an entry is not searched. That would decode all of them twice.
const mostPlainInARow = 32

// Column blocks need only be copied, so they must fill several blocks. Otherwise the last, part-filled one would waste much memory.
var LeastColumnBytes = threshold.Of(48<<10, 64)

// Budget bounds the tuples that a node's machines have unpacked and not yet applied.
type Budget struct{ held atomic.Int64 }

// Held is the size of those tuples.
func (b *Budget) Held() int64 { return b.held.Load() }

func (b *Budget) reserve(size, limit int64) bool {
	fits := b.held.Add(size) <= limit
	if !fits {
		b.held.Add(-size)
	}
	return fits
}

// State is a replica's previews. It is not replicated, and changes no outcome.
type State struct {
	wiring

	// waiting are in the order of their entries.
	waiting []*preview
	// batches are those of the entry that is being applied.
	batches []precutBatch
}

// preview is the work on one entry.
type preview struct {
	index  uint64
	budget *Budget
	// result is set by the work, unless the loop has set it to tooLate before.
	result atomic.Pointer[unpacked]
}

var tooLate = new(unpacked)

type unpacked struct {
	batches []precutBatch
	bytes   int64
}

// precutBatch is the tuples of source, which is a run or a message.
type precutBatch struct {
	source []byte
	runs   []precutRun
}

type precutRun struct {
	Priority uint8
	Pieces   []store.Precut
}

// Begin is told of an entry that may be applied later. It returns work to run off the loop, or nil.
// That unpacks tuples for as long as the budget holds at most limit bytes.
func (st *State) Begin(index uint64, entry []byte, budget *Budget, limit int64) (work func()) {
	if len(entry) < previewedEntryBytes {
		return nil
	}
	st.DropFrom(index)
	p := &preview{index: index, budget: budget}
	st.waiting = append(st.waiting, p)
	return func() {
		if p.result.Load() == tooLate {
			return
		}
		result := unpack(st.Store, entry, func(size int64) bool { return budget.reserve(size, limit) })
		if inTime := p.result.CompareAndSwap(nil, result); !inTime {
			budget.held.Add(-result.bytes)
		}
	}
}

// end returns what is ready, and is called once.
func (p *preview) end() []precutBatch {
	result := p.result.Swap(tooLate)
	if result == nil {
		return nil
	}
	p.budget.held.Add(-result.bytes)
	return result.batches
}

// DropFrom ends the previews of the entries from this index on.
func (st *State) DropFrom(from uint64) {
	w := &st.waiting
	for len(*w) > 0 && (*w)[len(*w)-1].index >= from {
		(*w)[len(*w)-1].end()
		*w = slices.Delete(*w, len(*w)-1, len(*w))
	}
}

// Use says that the entry with this index is applied next.
func (st *State) Use(index uint64) {
	for st.batches = nil; len(st.waiting) > 0 && st.waiting[0].index <= index; {
		st.batches = st.waiting[0].end()
		st.waiting[0], st.waiting = nil, st.waiting[1:]
	}
}

// TakePrecut returns the tuples of a run or a message, or nil if they are not ready.
func (st *State) TakePrecut(source []byte) (runs []precutRun) {
	if at := slices.IndexFunc(st.batches, func(b precutBatch) bool { return bytes.Equal(b.source, source) }); at >= 0 {
		runs = st.batches[at].runs
		st.batches = slices.Delete(st.batches, at, at+1)
	}
	return runs
}

// needsRecords reports whether a run gets timers or notes.
func needsRecords(run command.Run) bool {
	return run.Schedule.DelayMillis > 0 || run.FanIn.ID != 0 || run.Luggage != nil
}

func isWorthUnpacking(message *command.Message) bool {
	return message.IsPacked() || message.Size() >= LeastColumnBytes
}

// unpacker has the memory that unpacking reuses.
type unpacker struct {
	decoder command.Decoder
	opener  command.Opener
}

var unpackers = sync.Pool{New: func() any { return new(unpacker) }}

// unpack runs off the loop. It passes over what it cannot decode, which applying will report.
func unpack(s *store.Shard, entry []byte, reserve func(size int64) bool) *unpacked {
	u, result := unpackers.Get().(*unpacker), new(unpacked)
	defer unpackers.Put(u)
	admit := func(size int) bool {
		admitted := size >= previewedBatchBytes && reserve(int64(size))
		if admitted {
			result.bytes += int64(size)
		}
		return admitted
	}
	add := func(source []byte, runs ...command.Run) {
		if slices.ContainsFunc(runs, needsRecords) {
			return
		}
		batch := precutBatch{source: source}
		for _, run := range runs {
			batch.runs = append(batch.runs, precutRun{run.Schedule.Priority, s.Precut(int(run.Count), run.Tuples)})
		}
		result.batches = append(result.batches, batch)
	}
	addMessages := func(messages []command.Message) {
		for i := range messages {
			if message := &messages[i]; isWorthUnpacking(message) && admit(message.Size()) {
				if parcel, err := u.opener.Open(message); err == nil && len(parcel.Updates) == 0 {
					add(message.Parcel, parcel.Runs...)
				}
			}
		}
	}
	var logged command.Logged
	plain := 0
	for _, rest := base.SplitEntry(entry); len(rest) > 0 && plain < mostPlainInARow; {
		var err error
		if rest, err = u.decoder.Next(&logged, rest); err != nil {
			break
		}
		if kind := logged.Command.Kind(); kind == command.KindOut || kind == command.KindTake {
			plain++
		} else {
			plain = 0
		}
		switch c := logged.Command.(type) {
		case *command.Settle:
			addMessages(c.Local)
		case *command.Deliver:
			addMessages(c.Messages)
		case *command.Out:
			for _, run := range c.Parcel.Runs {
				if admit(len(run.Tuples)) {
					add(run.Tuples, run)
					plain = 0
				}
			}
		}
	}
	return result
}

// Leave lets go of the batches of the entry that has been applied.
func (st *State) Leave() { st.batches = nil }

// Ready counts the unpacked batches of the present entry that have not been taken.
func (st *State) Ready() int { return len(st.batches) }
