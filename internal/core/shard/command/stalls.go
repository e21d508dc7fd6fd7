package command

// These commands need cluster version 3, and are not logged. See leader/outbox/stalls.go.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Standby Carry

// Standby stands in for a write that its gateway has no room for. It is answered once the shard has
// a leader, and that has delivered what it had posted to Shards. Meanwhile the leases of Claims do not
// run, nor those of the jobs that an earlier copy of the write has claimed. One that has a space and no Claims stands
// for an update, and waits for the space's earlier ones.
type Standby struct {
	Request Request
	Claims  []uint64
	Shards  []uint32
}

// Carry tells a leader that shard To has stored its messages up to number Arrived. If the leader
// cannot deliver the next ones itself, the answer's Body has a Deliver for the caller to pass on.
type Carry struct {
	To      uint32
	Arrived uint64
	// EndsFrom, unless 0, is for a shard that has no room. It asks only for the first message from this number on that ends a shipment.
	EndsFrom uint64
}

//revive:disable:exported

func (*Standby) Kind() Kind { return KindStandby }
func (*Carry) Kind() Kind   { return KindCarry }
