package machine

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/caps"
	"github.com/shardline/shardline/internal/core/shard/machine/delays"
	"github.com/shardline/shardline/internal/core/shard/machine/groups"
	"github.com/shardline/shardline/internal/core/shard/machine/moves"
	"github.com/shardline/shardline/internal/core/shard/machine/outbox"
	"github.com/shardline/shardline/internal/core/shard/machine/probes"
	"github.com/shardline/shardline/internal/core/shard/machine/replacements"
	"github.com/shardline/shardline/internal/core/shard/machine/requests"
	"github.com/shardline/shardline/internal/core/shard/machine/returned"
	"github.com/shardline/shardline/internal/core/shard/machine/spans"
	"github.com/shardline/shardline/internal/core/shard/machine/updates"
	"github.com/shardline/shardline/internal/core/shard/policy"
	"github.com/shardline/shardline/internal/protocol/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// The records that a machine keeps in its store. They are part of the stored format.

//msgp:tuple claimNote packedMessage endedRecords usageRecord sharedNotes sharedNote

// claimNote replaces the note of a claim in an earlier pack.
type claimNote struct {
	Secret uint64
	Note   wire.Note
}

type claimRecord struct {
	Secret    uint64     `msg:"k"`
	Space     uint64     `msg:"s"`
	Tuple     []byte     `msg:"t"`
	Lease     wire.Lease `msg:"l"`
	Note      wire.Note  `msg:"n"`
	Comebacks uint8      `msg:"b,omitempty"`
	Priority  uint8      `msg:"p,omitempty"`
	// Latest and SparedUntil are from the last Assign.
	Latest      uint32 `msg:"w,omitempty"`
	SparedUntil uint32 `msg:"u,omitempty"`
	// Client and Stamp are a claimOrigin. Only packs have them.
	Client uint64 `msg:"c,omitempty"`
	Stamp  uint64 `msg:"z,omitempty"`
	// More, in a pack, counts further claims with the next secrets and the same terms. Their tuples follow in Tuple.
	More int `msg:"m,omitempty"`
}

// packedMessage is a Posted in a pack. Its jobs are in the pack entry of that kind which lies
// JobsBack such entries before it, or in none if that is zero.
type packedMessage struct {
	Message  command.Message
	Position uint64
	JobsBack int
	Bags     []string
}

// endedRecords are the slots and claims of earlier packs that no longer exist.
type endedRecords struct {
	Slots  []requests.SlotID
	Claims []uint64
}

// ledgerRecord is a ledger, and where each outbox begins. From version 3 on, Noted and Priorities are empty.
type ledgerRecord struct {
	Floor      uint64                `msg:"f"`
	Dropped    []uint64              `msg:"x"`
	Received   []base.ShardCounter   `msg:"r"`
	Delivered  []base.ShardCounter   `msg:"d"`
	Finished   []base.BagCounter     `msg:"j"`
	Noted      []base.BucketValue    `msg:"n"`
	Version    uint32                `msg:"v,omitempty"`
	Removed    []base.BagCounter     `msg:"t,omitempty"`
	Marks      []probes.MarkRecord   `msg:"m,omitempty"`
	Returned   []returned.Record     `msg:"a,omitempty"`
	Spilled    []requests.Generation `msg:"g,omitempty"`
	Priorities []base.BucketValue    `msg:"p,omitempty"`
	Delays     []delays.DelayCounter `msg:"l,omitempty"`
	Time       *command.ShardTime    `msg:"c,omitempty"`
	// Clock is 0 before version 3.
	Clock uint64 `msg:"ck,omitempty"`
	// SpareClock is 0 before version 4.
	SpareClock uint32 `msg:"sc,omitempty"`
	// Replacers is empty before version 3.
	Replacers []replacements.ReplacerRecord `msg:"rp,omitempty"`
	// ClaimingPatterns is empty before version 3. Releases 0.3 to 0.5 also write "fv", which is skipped.
	ClaimingPatterns []uint64 `msg:"cp,omitempty"`
	// Untallied is empty before version 3.
	Untallied []uint64 `msg:"ut,omitempty"`
	// Losses is empty before version 3.
	Losses []outbox.LossRecord `msg:"ls,omitempty"`
	// Announced and Expected are empty before version 3.
	Announced []moves.AnnouncedRecord `msg:"an,omitempty"`
	Expected  []moves.ExpectedRecord  `msg:"ex,omitempty"`
	// Spans and Parts are empty before version 4.
	Spans []spans.SpaceRecord `msg:"sp,omitempty"`
	Parts []spans.PartRecord  `msg:"pt,omitempty"`
	// Respanned is 0 until a recovery at version 4.
	Respanned uint64 `msg:"rb,omitempty"`
	// ValuesMended is 0 before version 5.
	ValuesMended uint64 `msg:"vm,omitempty"`
	// Reports is empty before version 4.
	Reports []groups.ReportRecord `msg:"gr,omitempty"`
	// These three are empty before cluster version 5.
	Early   []groups.EarlyRecord  `msg:"ge,omitempty"`
	Taken   []groups.TakenRecord  `msg:"gt,omitempty"`
	Marked  []groups.Taker        `msg:"gu,omitempty"`
	Recount *groups.RecountRecord `msg:"gc,omitempty"`
	// Pending and LastPending are empty before version 4.
	Pending     []updates.PendingRecord `msg:"pu,omitempty"`
	LastPending uint64                  `msg:"lp,omitempty"`
	// Running and Conversions are empty before version 5.
	Conversions []updates.Conversion `msg:"cv,omitempty"`
	Running     []outbox.Running     `msg:"rn,omitempty"`
	// Capped has the key of each bag that has a capRecord.
	Capped []string `msg:"cb,omitempty"`
	// Discarded and BestDiscards are empty before version 6.
	BestDiscards []caps.BestDiscard `msg:"cx,omitempty"`
	Discarded    []base.BagCounter  `msg:"cd,omitempty"`
	// Count and Tenures are empty before version 4.
	Moves   []base.SpaceCounter `msg:"rk,omitempty"`
	Tenures []command.Instant   `msg:"tn,omitempty"`
	// Policies takes the place of Pauses from version 6 on.
	Policies []policy.Policy `msg:"po,omitempty"`
	// Usage and Pauses are empty before version 4.
	Pauses []command.Pause `msg:"ps,omitempty"`
	Usage  []usageRecord   `msg:"us,omitempty"`
	// Bookings is empty before version 5, and on every shard but the first.
	Bookings []command.Booking `msg:"bk,omitempty"`
	// JobBags and Bars are empty before version 5.
	JobBags []caps.JobBagsRecord `msg:"jb,omitempty"`
	Bars    []caps.BarRecord     `msg:"bc,omitempty"`
	// Kept and ClaimUsages are empty before version 5.
	ClaimUsages []byte              `msg:"cu,omitempty"`
	Kept        []base.SpaceCounter `msg:"ka,omitempty"`
	// Overtaken is empty before version 7.
	Overtaken []base.ShardCounter `msg:"ov,omitempty"`
}

// usageRecord is the store.Usage of a space.
type usageRecord struct {
	Space     uint64
	Bytes     int64
	IsPartial bool
	Bag       string
	From, End uint64
}

// sharedNotes are those of one block of a bag's numbers, in order.
type sharedNotes struct{ Runs []sharedNote }

// sharedNote is the encoded note of the members with the numbers [First, End), of which Left remain.
type sharedNote struct {
	First, End, Left uint64
	Note             []byte `msg:",zerocopy"`
}
