package scanview

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// These records are part of the stored format.

//msgp:tuple part opening tailRecord runRecord

// part is some of what a view has gained between two checkpoints. Only its first part has an Opening.
type part struct {
	Opening *opening
	Tails   []tailRecord
	Runs    []runRecord
}

type opening struct {
	Name                  command.ViewName
	Replacements, Horizon uint64
}

type tailRecord struct {
	Bag  string
	Tail uint64
}

type runRecord struct {
	Bag          string
	First, Count uint64
	Tuples       []byte
	Notes        []wire.Note
}
