package command

import "github.com/shardline/shardline/internal/protocol/wire"

// These commands are logged. Each is encoded as an array of its fields, in this order.

//msgp:tuple Out Take Update Renew Close Advance Deliver Delivered Expire Keep Forget Drop Mark Acknowledge Index Version Elapse Usage Spill Undo Renumber

// Out stores tuples.
type Out struct {
	Request
	Area   wire.Area
	Parcel Parcel
}

// Take removes up to Max matches: for good, under a Lease, or with Requeue to put them
// back in the waiting area.
type Take struct {
	Request
	Area    wire.Area
	Pattern []byte `msg:",zerocopy"`
	Max     uint32
	IfNone  IfNone
	Lease   *wire.Lease
	Requeue bool
	// Token is that of a reservation to take first, or 0.
	Token uint64
	// Move, unless it is nil, says where the tuples go.
	Move *Move
}

// Update changes the oldest match of a pattern.
type Update struct {
	Request
	Update wire.Update
}

// Renew proves that a claim is in force. With Alone, the claim is no longer shared.
type Renew struct {
	Request
	Claim uint64
	Alone bool
}

// Close decides that a request, or its attempt, ends with Ending and changes nothing,
// unless it was decided before. The Ending Refused says that the shard has no room for more claims.
type Close struct {
	Request
	Ending Status
}

// Undo stores again what the previous request of its slot took, all but the first Kept tuples.
// It has that take's Stamp. If the take is undecided, it never runs.
type Undo struct {
	Request
	Kept uint32
}

// Advance is the compare-and-set on a named open take's home shard. If the attempt in force
// is the request's, the next one goes to Shard, or with Ending set, there is no next one.
// From version 3, an Ending of Cancelled or Refused ends only the copies with this library ID.
type Advance struct {
	Request
	Shard  uint32
	Ending Status
}

// LeavesNameOpen reports whether c ends its request's copies, and not the name.
func (c *Advance) LeavesNameOpen() bool { return c.Ending == Cancelled || c.Ending == Refused }

// Deliver stores messages from the outbox of shard From. They are numbered from First.
// With a First and no messages, it says that none before First will come.
type Deliver struct {
	From     uint32
	First    uint64
	Messages []Message
}

// Skips reports whether d only moves its receiver's count on.
func (d *Deliver) Skips() bool { return d.First > 0 && len(d.Messages) == 0 }

// Renumber is the first command after an accepted loss. See machine/losses.go.
type Renumber struct{ Term uint64 }

// Delivered drops the messages up to number Through from the outbox for shard To.
type Delivered struct {
	To      uint32
	Through uint64
}

// Expire counts a failed try for each claim in Charged. The workers of Orphans are gone,
// which counts as a loss if the claim is still shared, and as a failed try if not.
type Expire struct{ Charged, Orphans []uint64 }

// Elapse tells later leaders how much of their time claims have used. It changes no outcome.
type Elapse struct {
	Claims []uint64
	Usages []Usage
}

// UsageSteps is into how many parts a Usage divides a lease or a maximum age.
const UsageSteps = 40

// Usage is the time that a claim has used. The zero Usage leaves it all.
type Usage struct {
	// LeaseLeft is how many steps of a lease remain at most, or zero if the claim has just been renewed.
	LeaseLeft uint8
	// Aged is how many steps of its maximum age have passed at least.
	Aged uint8
}

// Spill moves from memory to the store the records of requests that were last seen before a stamp.
// It divides the slots into Parts, and moves only one of those.
type Spill struct {
	Before      uint64
	Part, Parts uint32
}

// Keep gives a blocked request a record, so that Forget does not lock it out.
type Keep struct{ Request }

// Forget drops the records of requests that were last seen before a stamp.
type Forget struct{ Before uint64 }

// Drop removes a space.
type Drop struct{ Space uint64 }

// Mark notes the place in the log where a Watch began, so that later leaders can answer its Recheck.
type Mark struct {
	Query
	Token uint64
}

// Acknowledge drops the tuples from the record of a take, whose caller has them. From version 2
// on, the take need not be named.
type Acknowledge struct{ Request }

// Index has the other replicas keep an index that the leader uses, so that the next leader has it.
type Index struct {
	Space     uint64
	Area      wire.Area
	Signature []byte `msg:",zerocopy"`
	// Fields has a bit for each indexed field.
	Fields uint64
}

// Version lets the commands after it be any that this cluster version allows.
type Version struct{ Number uint32 }
