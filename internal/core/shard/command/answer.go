package command

import (
	"cmp"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Receipt BagVersion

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
	// TargetFull is only the Ending of a Close, from version 3 on. It refuses a move whose target has no room.
	TargetFull
	// FromLoad ends a Ship that StopsAtLoads, and leaves its name open.
	FromLoad
	// Wide says that the call is for a narrow bag, and that this one is wide for good. Nothing was recorded.
	Wide
	// OverQuota is only the Ending of a Close, from version 4 on. It refuses a request for a space's quota.
	OverQuota
	// WrongTag is only the Ending of a Close, from version 6 on. It refuses a claim whose tag its bag does not allow.
	WrongTag
)

// Outcome is the part of an answer that a shard records for retries.
type Outcome struct {
	Status Status `msg:"s,omitempty"`
	// Changed, in a refusal, says that the claim was taken back. A leader adds that, and it is not recorded.
	Changed bool `msg:"c,omitempty"`
	// IsForQuota tells a quota's refusal from a full disk's, which has the same Code. A leader adds that, and it is not recorded.
	IsForQuota bool `msg:"q,omitempty"`
	// Directed marks an answer to Home or Advance that is the outcome of attempt 0, and not an attempt in force. It is not recorded.
	Directed bool `msg:"d,omitempty"`
	// IsCopy marks the record of a named claim or update, whose tuples were not taken for good. It needs version 5.
	IsCopy bool `msg:"y,omitempty"`
	// Priority is that of the tuples that were taken.
	Priority uint8 `msg:"p,omitempty"`
	// MixedBytes is set if the Tuples of a large take may have column blocks, and is their size as rows. Replicas differ in that, but not in the rows.
	MixedBytes uint32 `msg:"x,omitempty"`
	Count      uint64 `msg:"n,omitempty"`
	Tuples     []byte `msg:"t,omitempty,zerocopy"`
	Secret     uint64 `msg:"k,omitempty"`
	// BestDiscarded, in the answer to a Top, is as in a wire.Reply.
	BestDiscarded []byte      `msg:"bd,omitempty"`
	Notes         []wire.Note `msg:"o,omitempty"`
	Code          string      `msg:"e,omitempty"`
	Message       string      `msg:"m,omitempty"`
	// Receipts are the messages that must arrive before a Settle or a move is answered, or before an undecided shipment can go on.
	Receipts []Receipt `msg:"r,omitempty"`
	// Attempt and Shard are the attempt in force, for Advance and Home.
	Attempt uint32 `msg:"a,omitempty"`
	Shard   uint32 `msg:"h,omitempty"`
	// LostGroups are the request's groups that changed nothing because a claim had ended, and
	// ParkedGroups those whose failure parked a job. They count from the request's first group.
	LostGroups   []uint32 `msg:"lost,omitempty"`
	ParkedGroups []uint32 `msg:"parked,omitempty"`
	// Unsaved are the request's saves that were not stored.
	Unsaved []Unsaved `msg:"unsaved,omitempty"`
	// Serials has the stored one for each of those with SaveHasLowSerial. HandOn has the indexes of stored saves whose runs should hand their jobs on.
	Serials []uint64 `msg:"serials,omitempty"`
	HandOn  []uint32 `msg:"hand_on,omitempty"`
}

// LeavesNameOpen reports whether a named request with this outcome may still run when it is repeated, in a log of this version.
// From version 7 on, the only such refusals are those that ask for a repeat. Any other is the name's answer for good,
// since its caller makes no further try that would collect what a late one has won.
func (o *Outcome) LeavesNameOpen(version uint32) bool {
	code := errcode.Code(o.Code)
	return o.Status == Cancelled || o.Status == Undecided || o.Status == FromLoad || code == errcode.DiskFull || code == errcode.Overloaded ||
		version < wire.Version7 && (code == errcode.WrongTag || IsUntakable(o.Message))
}

// Rows returns the tuples as rows.
func (o *Outcome) Rows() []byte {
	if o.MixedBytes > 0 {
		return tuple.Rows(o.Tuples)
	}
	return o.Tuples
}

// RowBytes is the size of the Rows, which all replicas agree on.
func (o *Outcome) RowBytes() int { return cmp.Or(int(o.MixedBytes), len(o.Tuples)) }

// Receipt names a message in an outbox.
type Receipt struct {
	Shard    uint32
	Position uint64
}

// Answer is a leader's reply to a Command.
type Answer struct {
	Outcome Outcome `msg:"o"`
	// Stock is about how many more matches are free here. It comes with a Take whose
	// IfNone is Once, and with a Settle that has WantStock.
	Stock uint64 `msg:"s,omitempty"`
	// Past is this shard's part of wire.Reply.Past. The Dry notice of a wait's Watch has it too.
	Past uint8 `msg:"past,omitempty"`
	// Lacks is this shard's part of wire.Reply.Lacks. It answers the Recheck of a wait.
	Lacks uint8 `msg:"lacks,omitempty"`
	// DryFrom and NextEntry may come with a Watch's Dry. No entry from DryFrom on has stored a match, and any that is still to come is at or after NextEntry.
	DryFrom   uint64 `msg:"df,omitempty"`
	NextEntry uint64 `msg:"ne,omitempty"`
	// SameTuples is the link's own: it stands for the last large Outcome.Tuples on the stream.
	SameTuples bool     `msg:"r,omitempty"`
	Token      uint64   `msg:"t,omitempty"`
	Claimed    uint64   `msg:"c,omitempty"`
	Parked     uint64   `msg:"p,omitempty"`
	Delayed    uint64   `msg:"delayed,omitempty"`
	Cursor     []byte   `msg:"u,omitempty,zerocopy"`
	Later      [][]byte `msg:"later,omitempty"`
	Claims     []uint64 `msg:"l,omitempty"`
	Body       []byte   `msg:"b,omitempty,zerocopy"`
	// Noticed says that a Settle's last Dry notice was sent after these claims had taken effect. It may have been
	// sent before they committed, so the Settle's own shard must be read anew.
	Noticed bool `msg:"n,omitempty"`
	// Stalled marks a Dry notice which says that the call waits for messages to reach Outcome.Shard.
	Stalled bool `msg:"stalled,omitempty"`
	// Expects marks a Dry notice which says that the call waits for an overdue shipment from Outcome.Shard.
	Expects bool `msg:"expects,omitempty"`
	// Spared marks a Dry notice which tells a Reserve that Starved would bring back matches that silent workers hold.
	Spared bool `msg:"spared,omitempty"`
	// Others are the outcomes of a Settle's requests after the first, or those of a Try.
	Others []Outcome `msg:"others,omitempty"`
	// Versions answer a BagVersions, or a Read that has WantVersion.
	Versions []BagVersion `msg:"v,omitempty"`
	// Epoch is the shard's epoch in the call's space, which is 0 unless it is the home of a wide bag there.
	Epoch uint64 `msg:"epoch,omitempty"`
	// Wide answers a Spans.
	Wide *WideAnswer `msg:"wide,omitempty"`
	// Shown answers a Held or a Describe, and comes with the answer to an Inspect or a Follow. It is one pointer, since every job pays for an Answer's size.
	Shown *Shown `msg:"shown,omitempty"`
}

// AppendHead appends what the outcome's tuples, which must not be empty, complete to an encoded Answer.
func (a *Answer) AppendHead(dst []byte) []byte {
	rest := *a
	rest.Outcome = Outcome{}
	outcome := a.Outcome
	outcome.Tuples = nil
	// The key "o" comes twice, first with an empty map, which sets nothing.
	dst = msgp.AppendString(appendWithOneMoreKey(dst, &rest), "o")
	dst = msgp.AppendString(appendWithOneMoreKey(dst, &outcome), "t")
	return msgp.AppendBytesHeader(dst, uint32(len(a.Outcome.Tuples)))
}

// appendWithOneMoreKey appends a message that is a map, all but its last key and value.
func appendWithOneMoreKey(dst []byte, message msgp.Marshaler) []byte {
	keys, encoded, _ := msgp.ReadMapHeaderBytes(wire.Append(nil, message))
	return append(msgp.AppendMapHeader(dst, keys+1), encoded...)
}

// OutcomeOf returns the outcome of a Settle's i'th request. If that is Undecided, the request
// has not run, and is to be sent again in a Settle of its own.
func (a *Answer) OutcomeOf(i int) *Outcome {
	if i == 0 || len(a.Others) == 0 {
		return &a.Outcome
	}
	return &a.Others[i-1]
}

// BagVersion changes with every insert, removal and update in a bag, and never repeats in its
// space. All replicas agree on it. That of an empty bag may also change when nothing has.
//
// The zero BagVersion is that of a pattern which several bags may match. It confirms nothing.
type BagVersion struct{ Tail, Live uint64 }

// ClaimLost is the outcome of a request whose claim has ended.
func ClaimLost() Outcome {
	return Refuse(errcode.New(errcode.ClaimLost, "the claim has run out or was already ended; its job may have gone to another worker"))
}

// Refuse returns the outcome of a command that changed nothing.
func Refuse(err *errcode.Error) Outcome {
	return Outcome{Status: Refused, Code: string(err.Code), Message: err.Message}
}

// SpaceDropped is the outcome of every command in a dropped space.
func SpaceDropped() Outcome {
	return Refuse(errcode.New(errcode.NoSpace, "the space was dropped or emptied"))
}

// DiskFullOn is a shard's refusal of a write for which one of its disks has no room.
func DiskFullOn(shard uint32) Outcome {
	return Refuse(errcode.New(errcode.DiskFull, "a disk of shard %d is nearly full; take tuples out, drop a space or free some room", shard))
}
