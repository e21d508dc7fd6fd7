package outbox

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// These records and keys are part of the stored format.

//msgp:tuple Running LossRecord

// Running is what is kept of a message that has arrived, until its updates have run. Bytes was its size.
type Running struct {
	Receipt command.Receipt
	Space   uint64
	Bytes   int
	// Jobs and Bags are the Posted's.
	Jobs []byte
	Bags []string
}

// LossRecord is a Renumber, with the last position that each outbox then had.
type LossRecord struct {
	Term   uint64
	Posted []base.ShardCounter
}
