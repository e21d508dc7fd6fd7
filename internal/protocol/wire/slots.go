package wire

import "github.com/shardline/shardline/internal/protocol/bill"

//go:generate go tool msgp -io=false -tests=false

// SlotReport is the Body of an OpPing by which a worker loop says how its slots are used. The request's Space and Pattern are the loop's.
// From release 0.6 on, the reply's Body is a bill.Advice.
type SlotReport struct {
	// Loop tells a connection's loops apart.
	Loop uint32 `msg:"loop"`
	// Slots is how many it has. The loops of a worker of several spaces share its idle ones evenly.
	Slots   float64 `msg:"slots,omitempty"`
	IsLast  bool    `msg:"last,omitempty"`
	IsFirst bool    `msg:"first,omitempty"`
	// Busy is how many slots have run a job since the last report, in the mean.
	Busy float64 `msg:"busy,omitempty"`

	// The loops of release 0.5 send none of the rest. Speed is nil until enough further jobs have ended.
	AgeMillis uint64        `msg:"age_ms,omitempty"`
	Account   *bill.Account `msg:"account,omitempty"`
	Speed     *bill.Speed   `msg:"speed,omitempty"`
	// Tag is that of the loop's leases.
	Tag string `msg:"tag,omitempty"`
	// Error, in a last report, is what has ended the loop, and Host is where.
	Error string `msg:"error,omitempty"`
	Host  string `msg:"host,omitempty"`
	// Offer is nil unless the loop has idle slots, and would leave before its campaign is done.
	Offer *bill.Offer `msg:"offer,omitempty"`
	// TakesNoJobs is set while the loop claims none, or may have none.
	TakesNoJobs bool `msg:"takes_none,omitempty"`
}
