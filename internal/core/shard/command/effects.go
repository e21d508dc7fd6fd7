package command

import (
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Parcel Message

// Parcel is the tuples and updates of one request that belong on one shard.
type Parcel struct {
	Shard   uint32
	Runs    []Run
	Updates []wire.Update
	// Beside is set on a finish's parcel for one wide bag, to that bag's signature. Its message has it in front.
	Beside []byte `msg:"-"`
}

// Message is an encoded Parcel. Only the shard that it is for needs to open it.
type Message struct {
	Shard  uint32
	Space  uint64
	Parcel []byte `msg:",zerocopy"`
	// saved is its parcel's savedBytes, on the node that sealed it.
	saved uint32 `msg:"-"`
}

// Reset readies p to be decoded into again. Decoding leaves absent fields as they were.
func (p *Parcel) Reset() { clear(p.Updates) }

func (p *Parcel) tupleBytes() (size int) {
	for _, run := range p.Runs {
		size += len(run.Tuples)
	}
	return size
}

// RowBytes is the size of the tuples as rows.
func (p *Parcel) RowBytes() (size int) {
	for _, run := range p.Runs {
		size += tuple.RowBytes(run.Tuples)
	}
	return size
}

// columnBytes is the size of the runs that begin with columns.
func (p *Parcel) columnBytes() (size int) {
	for _, run := range p.Runs {
		if tuple.StartsWithColumns(run.Tuples) {
			size += len(run.Tuples)
		}
	}
	return size
}

// savedBytes is how much larger the parcel's column blocks are as rows.
func (p *Parcel) savedBytes() (size int) {
	for i := range p.Runs {
		if run := &p.Runs[i]; tuple.StartsWithColumns(run.Tuples) || len(run.Tuples) < int(run.Count) {
			size += tuple.SavedBytes(run.Tuples)
		}
	}
	return size
}

// SavedBytes is how much larger the tuples that a client writes with c are as rows. A shard may have to
// open them, so they are that much more work. A Settle that has been decoded does not tell.
func SavedBytes(c Command) (size int) {
	switch c := c.(type) {
	case *Out:
		return c.Parcel.savedBytes()
	case *Settle:
		for i := range c.Local {
			size += int(c.Local[i].saved)
		}
		for i := range c.Messages {
			size += int(c.Messages[i].saved)
		}
	}
	return size
}

// WriteBytes is about the size of the tuples that a client writes with c.
func WriteBytes(c Command) (size int) {
	switch c := c.(type) {
	case *Out:
		return c.Parcel.tupleBytes()
	case *Settle:
		for i := range c.Local {
			size += c.Local[i].Size()
		}
		for i := range c.Messages {
			size += c.Messages[i].Size()
		}
	}
	return size
}
