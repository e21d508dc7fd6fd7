package caps

import "github.com/shardline/shardline/internal/core/shard/command"

//go:generate go tool msgp -io=false -tests=false -unexported

// These records and keys are part of the stored format.

//msgp:tuple capRecord

// JobBagsRecord is the bags of one space and shape that have been claimed from.
type JobBagsRecord struct {
	Space uint64 `msg:"s"`
	Shape string `msg:"p"`
	// Hashes are those of their signatures, in order. Those past MarkedBags have records of their own.
	Hashes []uint64 `msg:"h"`
}

// BarRecord is a BarClaims that is in force.
type BarRecord struct {
	Bag     string `msg:"b"`
	After   uint64 `msg:"s"`
	Attempt uint64 `msg:"a"`
}

// BestDiscard is the best rank that a bag's caps with one ranking have discarded.
type BestDiscard struct {
	Bag    string `msg:"b"`
	Field  uint32 `msg:"f"`
	Lowest bool   `msg:"l"`
	Rank   uint64 `msg:"r"`
}

// capRecord is a cappedBag. Ranked has a rank and a place for each tuple, the worst first.
type capRecord struct {
	Cap      command.Cap
	Unranked []command.Span
	Ranked   []uint64
}

// These begin the keys of a bag's cap, the pages of its ranking, their index, and the mark that it has been claimed from.
const capPrefix, rankingPagePrefix, rankingIndexPrefix, jobBagPrefix = "K", "Qp", "Qi", "J"
