package bills

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/bill"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple lapse accountRecord

// A space has one sumRecord, and an accountRecord for each ID.
const sumKey, accountPrefix = "Zs", "Za"

// sumRecord is a space's bill.
type sumRecord struct {
	Times     bill.Times `msg:"t"`
	IsPartial bool       `msg:"p,omitempty"`
	// Lapses have the open time that is still in progress. The rest has gone with machines whose nodes could not say so.
	Lapses []lapse `msg:"l,omitempty"`
	// Swept is the key at which the search for old accounts goes on. Forgotten is the latest HeardAt of those that it has deleted.
	Swept     string `msg:"s,omitempty"`
	Forgotten uint64 `msg:"f,omitempty"`
}

// lapse is open time whose loops must be heard again before a stamp.
type lapse struct {
	At     uint64
	Millis int64
}

// accountRecord is the account that the sum includes.
type accountRecord struct {
	Posted            command.PostedAccount
	HeardAt, LapsesAt uint64
}
