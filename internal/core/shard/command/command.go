// Package command is what a node asks of a shard's leader, and what the leader
// answers. The commands that change a shard are also its log entries, so their
// encoding is part of the stored format.
//
// Decoded messages point into the bytes that they came from.
package command

import "github.com/shardline/shardline/internal/protocol/wire"

//go:generate go tool msgp -io=false -tests=false

//msgp:tuple Parcel Letter Run Pick Sighting Span Receipt

// Kind says what a command does. The values are stored.
type Kind uint8

// Commands that are logged.
const (
	// Out stores the one parcel in Parcels.
	Out Kind = iota + 1
	// Take removes up to Max matches of Pattern: for good, under a Lease, or with
	// Requeue to put them back in the waiting area.
	Take
	// Update applies the one update in Parcels.
	Update
	// Finish ends Claim, stores Parcels and posts Letters. With a Pattern it goes on
	// as a Take.
	Finish
	Release
	Fail
	// Renew proves that Claim is in force. With Alone, it is no longer shared.
	Renew
	// Close decides that the request, or its Attempt, ends with Ending and changes
	// nothing, unless it was decided before.
	Close
	// Advance is the compare-and-set on a named open take's home shard. If the
	// attempt in force is Attempt, the next goes to Shard, or with Ending set, none does.
	Advance
	// Deliver stores Letters from the outbox of Shard. The first is number Position.
	Deliver
	// Delivered drops letters up to number Position from the outbox for Shard.
	Delivered
	// Expire counts a failed try for each of Claims. The workers of Orphans are gone, which
	// counts as a loss if the claim is still shared, and as a failed try if not.
	Expire
	// Keep gives a blocked request a record, so that Forget does not lock it out.
	Keep
	// Forget drops the records of requests that were last seen before Stamp.
	Forget
	// Drop removes Space.
	Drop
	// Mark is a Watch that is logged first, unless one of its pattern has just been. Later
	// leaders can then answer its Recheck.
	Mark
	// Acknowledge drops the tuples from the record of the take called Name, whose caller has them.
	Acknowledge
	// Index has the other replicas keep an index that the leader uses, so that the next leader
	// has it. Pattern is the bag's signature, and Position has a bit for each field.
	Index
	// Version lets the commands after it be any that the cluster version in Position allows.
	Version
)

// Commands that a leader answers without logging them.
const (
	// Read returns a match of Pattern.
	Read Kind = iota + 64
	// Watch is a waiting Read that also sends Dry when it starts to wait. With
	// InProgress, claimed and finishing jobs are matches too.
	Watch
	// Recheck answers None if the Watch whose Dry notice had Token still waits or its
	// Mark still stands, and Missed otherwise.
	Recheck
	// Reserve waits for a free match and answers with its reservation's Token. It
	// sends Dry when it starts to wait.
	Reserve
	// Decline gives up the reservation Token.
	Decline
	// Count and Scan read one page of matches, from Cursor. For Split, see wire.Reply.Later.
	Count
	Scan
	// Hold says that the workers of Claims are connected and those of Orphans are
	// gone. It answers with the ones that have ended.
	Hold
	// Home reads a named open take's record on its home shard.
	Home
	// Inspect answers with an admin.Bags as JSON.
	Inspect
)

// Patience is what a Take or Read does when there is no match.
type Patience uint8

// The kinds of patience.
const (
	// Wait blocks.
	Wait Patience = iota
	// Probe answers None, once no match is left even among the reserved tuples.
	Probe
	// Once answers Missed if no match is free.
	Once
)

// Command is one call to a leader. Each Kind names the fields that it reads.
type Command struct {
	Kind     Kind      `msg:"k"`
	Area     wire.Area `msg:"a,omitempty"`
	Patience Patience  `msg:"w,omitempty"`
	Ending   Status    `msg:"e,omitempty"`
	Space    uint64    `msg:"s,omitempty"`

	// The request's library ID, and its name with a digest of its arguments.
	Client  uint64 `msg:"c,omitempty"`
	Slot    uint32 `msg:"l,omitempty"`
	Attempt uint32 `msg:"t,omitempty"`
	Seq     uint64 `msg:"q,omitempty"`
	Stamp   uint64 `msg:"z,omitempty"`
	Name    string `msg:"n,omitempty"`
	Digest  uint64 `msg:"d,omitempty"`

	Pattern    []byte      `msg:"p,omitempty,zerocopy"`
	Parcels    []Parcel    `msg:"o,omitempty"`
	Letters    []Letter    `msg:"x,omitempty"`
	Lease      *wire.Lease `msg:"L,omitempty"`
	Max        uint32      `msg:"m,omitempty"`
	Shard      uint32      `msg:"h,omitempty"`
	Requeue    bool        `msg:"r,omitempty"`
	InProgress bool        `msg:"i,omitempty"`
	Alone      bool        `msg:"A,omitempty"`
	Claim      uint64      `msg:"C,omitempty"`
	Error      string      `msg:"E,omitempty"`
	Position   uint64      `msg:"P,omitempty"`
	Token      uint64      `msg:"T,omitempty"`
	Claims     []uint64    `msg:"S,omitempty"`
	Orphans    []uint64    `msg:"O,omitempty"`
	Cursor     []byte      `msg:"u,omitempty,zerocopy"`
	Split      bool        `msg:"split,omitempty"`
	// Moved says that a Hold's Orphans left for another gateway, and so may be alive.
	Moved bool `msg:"moved,omitempty"`

	// Set by the leader before it logs the command.
	Pick      *Pick      `msg:"K,omitempty"`
	DiskFull  bool       `msg:"F,omitempty"`
	Sightings []Sighting `msg:"G,omitempty"`
}

// Parcel is the tuples and updates of one request that belong on one shard.
type Parcel struct {
	Shard   uint32
	Runs    []Run
	Updates []wire.Update
}

// Letter is an encoded Parcel for another shard. Only that shard opens it.
type Letter struct {
	Shard  uint32
	Space  uint64
	Parcel []byte `msg:",zerocopy"`
}

// Run is checked tuples of one signature, laid end to end.
type Run struct {
	Count  uint32
	Tuples []byte `msg:",zerocopy"`
}

// Pick names the tuples that the leader found for a Take or Update. If all of them are gone
// when it is applied, the first match at or after From is taken instead.
type Pick struct {
	Signature []byte `msg:",zerocopy"`
	Spans     []Span
	From      uint64
	// Bytes is the size of the tuples.
	Bytes uint32
	// Secret is that of the first claim. The others count up from it.
	Secret uint64
}

// Sighting is what the leader saw of the matches of an update in a Finish or Deliver: before
// number Next there is only First, or none if that is 0. Tuples never change, so this stays
// true, and only shortens the search.
type Sighting struct {
	Space       uint64
	Pattern     []byte `msg:",zerocopy"`
	First, Next uint64
}

// Span is the sequence numbers from First up to, and not including, End.
type Span struct{ First, End uint64 }

// Status is how a command ended. The values are stored.
type Status uint8

// The statuses.
const (
	// Undecided means that nothing happened and nothing was recorded.
	Undecided Status = iota
	Done
	// Refused comes with a Code.
	Refused
	// None means that there was no match.
	None
	// Missed means that this attempt failed, and that another may follow.
	Missed
	Cancelled
	// Dry is a notice that the call has started to wait. Its answer is still to come.
	Dry
)

// Outcome is the part of an answer that a shard records for retries.
type Outcome struct {
	Status  Status      `msg:"s,omitempty"`
	Changed bool        `msg:"c,omitempty"`
	Count   uint64      `msg:"n,omitempty"`
	Tuples  []byte      `msg:"t,omitempty,zerocopy"`
	Secret  uint64      `msg:"k,omitempty"`
	Notes   []wire.Note `msg:"o,omitempty"`
	Code    string      `msg:"e,omitempty"`
	Message string      `msg:"m,omitempty"`
	// Receipts are the letters that must arrive before a Finish is answered.
	Receipts []Receipt `msg:"r,omitempty"`
	// Attempt and Shard are the attempt in force, for Advance and Home.
	Attempt uint32 `msg:"a,omitempty"`
	Shard   uint32 `msg:"h,omitempty"`
}

// Receipt names a letter in an outbox.
type Receipt struct {
	Shard    uint32
	Position uint64
}

// Answer is a leader's reply to a Command.
type Answer struct {
	Outcome Outcome `msg:"o"`
	// Stock is about how many more matches are free here. It comes with a Take or a
	// Finish whose Patience is Once.
	Stock uint64 `msg:"s,omitempty"`
	// SameTuples is the link's own: it stands for the last large Outcome.Tuples on the stream.
	SameTuples bool     `msg:"r,omitempty"`
	Token      uint64   `msg:"t,omitempty"`
	Claimed    uint64   `msg:"c,omitempty"`
	Parked     uint64   `msg:"p,omitempty"`
	Cursor     []byte   `msg:"u,omitempty,zerocopy"`
	Later      [][]byte `msg:"later,omitempty"`
	Claims     []uint64 `msg:"l,omitempty"`
	Body       []byte   `msg:"b,omitempty,zerocopy"`
	// Moved are the Claims and Orphans of a Hold whose workers another gateway has taken over.
	Moved []uint64 `msg:"moved,omitempty"`
}
