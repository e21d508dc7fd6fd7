package machine

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// The records that a machine keeps in its store. They are part of the stored format.

//msgp:tuple pendingRecord Pending messageID tryRecord lossRecord generation namedRecord counter bagCounter replacerRecord bucketValue bucketRow delayCounter markRecord returnedRecord returnedSpan packedMessage endedRecords slotID announcedRecord expectedRecord spansRecord partRecord usageRecord capRecord
//msgp:tuple relocationRecord Relocation spaceCounter Running Conversion
//msgp:tuple groupRecord reportRecord earlyRecord takenRecord recountRecord recordCursor sharedNotes sharedNote

// slotRecord is the latest request of one slot of one client.
type slotRecord struct {
	Client  uint64 `msg:"c"`
	Slot    uint32 `msg:"l"`
	Attempt uint32 `msg:"t"`
	Seq     uint64 `msg:"q"`
	Space   uint64 `msg:"s"`
	// Stamp is the request's. Seen is the later of that and the time of its outcome.
	Stamp   uint64          `msg:"z"`
	Seen    uint64          `msg:"e"`
	Outcome command.Outcome `msg:"o"`
	// haul stands for Outcome.Tuples unless it is nil. Only an unsaved record has one.
	haul *store.Haul `msg:"-"`
	// unsaved is set until the record is saved or forgotten. From then on, nothing else in it changes.
	unsaved bool `msg:"-"`
	// spilled is set on a copy that was read from a generation.
	spilled bool `msg:"-"`
}

// generation describes the slot records that were moved to the store over some minutes.
type generation struct {
	// Began is the stamp at which it was started. Stamp and Seen are the latest of its records'.
	Began, Stamp, Seen uint64
	Records, Bytes     int
}

type namedRecord struct {
	Digest  uint64
	Outcome command.Outcome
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

// postedMessage is a message in an outbox, with the jobs whose finishes posted it: their tuples end
// to end, or if those are too large, the keys of their bags.
type postedMessage struct {
	Message command.Message `msg:"l"`
	Jobs    []byte          `msg:"j"`
	Bags    []string        `msg:"b,omitempty"`
}

// packedMessage is a postedMessage in a pack. Its jobs are in the pack entry of that kind which lies
// JobsBack such entries before it, or in none if that is zero.
type packedMessage struct {
	Message  command.Message
	Position uint64
	JobsBack int
	Bags     []string
}

// endedRecords are the slots and claims of earlier packs that no longer exist.
type endedRecords struct {
	Slots  []slotID
	Claims []uint64
}

// slotID names one slot of one client.
type slotID struct {
	client uint64
	slot   uint32
}

// ledgerRecord is a ledger, and where each outbox begins. From version 3 on, Noted and Priorities are empty.
type ledgerRecord struct {
	Floor      uint64             `msg:"f"`
	Dropped    []uint64           `msg:"x"`
	Received   []counter          `msg:"r"`
	Delivered  []counter          `msg:"d"`
	Finished   []bagCounter       `msg:"j"`
	Noted      []bucketValue      `msg:"n"`
	Version    uint32             `msg:"v,omitempty"`
	Removed    []bagCounter       `msg:"t,omitempty"`
	Marks      []markRecord       `msg:"m,omitempty"`
	Returned   []returnedRecord   `msg:"a,omitempty"`
	Spilled    []generation       `msg:"g,omitempty"`
	Priorities []bucketValue      `msg:"p,omitempty"`
	Delays     []delayCounter     `msg:"l,omitempty"`
	Time       *command.ShardTime `msg:"c,omitempty"`
	// Clock is 0 before version 3.
	Clock uint64 `msg:"ck,omitempty"`
	// SpareClock is 0 before version 4.
	SpareClock uint32 `msg:"sc,omitempty"`
	// Replacers is empty before version 3.
	Replacers []replacerRecord `msg:"rp,omitempty"`
	// ClaimingPatterns is empty before version 3. Releases 0.3 to 0.5 also write "fv", which is skipped.
	ClaimingPatterns []uint64 `msg:"cp,omitempty"`
	// Untallied is empty before version 3.
	Untallied []uint64 `msg:"ut,omitempty"`
	// Losses is empty before version 3.
	Losses []lossRecord `msg:"ls,omitempty"`
	// Announced and Expected are empty before version 3.
	Announced []announcedRecord `msg:"an,omitempty"`
	Expected  []expectedRecord  `msg:"ex,omitempty"`
	// Spans and Parts are empty before version 4.
	Spans []spansRecord `msg:"sp,omitempty"`
	Parts []partRecord  `msg:"pt,omitempty"`
	// Respanned is 0 until a recovery at version 4.
	Respanned uint64 `msg:"rb,omitempty"`
	// ValuesMended is 0 before version 5.
	ValuesMended uint64 `msg:"vm,omitempty"`
	// Reports is empty before version 4.
	Reports []reportRecord `msg:"gr,omitempty"`
	// These three are empty before cluster version 5.
	Early   []earlyRecord  `msg:"ge,omitempty"`
	Taken   []takenRecord  `msg:"gt,omitempty"`
	Marked  []slotID       `msg:"gu,omitempty"`
	Recount *recountRecord `msg:"gc,omitempty"`
	// Pending and LastPending are empty before version 4.
	Pending     []pendingRecord `msg:"pu,omitempty"`
	LastPending uint64          `msg:"lp,omitempty"`
	// Running and Conversions are empty before version 5.
	Conversions []Conversion `msg:"cv,omitempty"`
	Running     []Running    `msg:"rn,omitempty"`
	// Capped has the key of each bag that has a capRecord.
	Capped []string `msg:"cb,omitempty"`
	// Discarded is empty before version 6.
	Discarded []bagCounter `msg:"cd,omitempty"`
	// Moves and Tenures are empty before version 4.
	Moves   []spaceCounter    `msg:"rk,omitempty"`
	Tenures []command.Instant `msg:"tn,omitempty"`
	// Usage and Pauses are empty before version 4.
	Pauses []command.Pause `msg:"ps,omitempty"`
	Usage  []usageRecord   `msg:"us,omitempty"`
	// Bookings is empty before version 5, and on every shard but the first.
	Bookings []command.Booking `msg:"bk,omitempty"`
	// JobBags and Bars are empty before version 5.
	JobBags []jobBagsRecord `msg:"jb,omitempty"`
	Bars    []barRecord     `msg:"bc,omitempty"`
	// Kept and ClaimUsages are empty before version 5.
	ClaimUsages []byte         `msg:"cu,omitempty"`
	Kept        []spaceCounter `msg:"ka,omitempty"`
}

// jobBagsRecord is the bags of one space and shape that have been claimed from.
type jobBagsRecord struct {
	Space uint64 `msg:"s"`
	Shape string `msg:"p"`
	// Hashes are those of their signatures, in order. Those past markedBags have records of their own.
	Hashes []uint64 `msg:"h"`
}

// barRecord is a BarClaims that is in force.
type barRecord struct {
	Bag     string `msg:"b"`
	After   uint64 `msg:"s"`
	Attempt uint64 `msg:"a"`
}

// usageRecord is the store.Usage of a space.
type usageRecord struct {
	Space     uint64
	Bytes     int64
	IsPartial bool
	Bag       string
	From, End uint64
}

// groupRecord is a group of jobs. Bag and Seq are its last job's, once that has arrived.
type groupRecord struct {
	Left int64
	Bag  string
	Seq  uint64
}

// reportRecord tells of ended members, once the messages of their finish have arrived.
type reportRecord struct {
	Posted postedMessage
	After  []command.Receipt
}

// earlyRecord has the messages that reported members of a group whose last job has yet to arrive.
type earlyRecord struct {
	Space, Group uint64
	Messages     []messageID
}

// takenRecord has the reports of a slot's last take, which may yet be undone.
type takenRecord struct {
	Slot    slotID
	Seq     uint64
	Reports []postedMessage
	// IsMarked is set by MarkTaken, and saved in the ledger's Marked. Only a leader of release 0.5 reads it.
	IsMarked bool `msg:"-"`
}

// recountRecord is a shard's part in counting groups again.
type recountRecord struct {
	// Logged is the highest Base that the shard knows of, and Base the highest at which it has begun to count.
	Logged, Base uint64
	// Stage is its own, and Stages has the last that each shard has told it of. These and Spaces are empty once it has ended.
	Stage  uint8
	Stages []byte
	// Spaces are those in which no wait ends meanwhile.
	Spaces []uint64
	// Walks is set while the stage's walk is under way, which goes on at Next.
	Walks bool
	Next  recordCursor
}

type recordCursor struct {
	Space uint64
	Key   string
}

// sharedNotes are those of one block of a bag's numbers, in order.
type sharedNotes struct{ Runs []sharedNote }

// sharedNote is the encoded note of the members with the numbers [First, End), of which Left remain.
type sharedNote struct {
	First, End, Left uint64
	Note             []byte `msg:",zerocopy"`
}

// spansRecord is a spaceSpans.
type spansRecord struct {
	Space, Epoch uint64
	Bags         []command.WideBag
}

// partRecord is a Part.
type partRecord struct {
	Bag      string
	Home     uint32
	Order    uint8
	Epoch    uint64
	IsClosed bool
}

// relocationRecord is one batch that has got another priority.
type relocationRecord struct{ Bags []Relocation }

// Relocation says that tuples have gone from one priority to another, where they are numbered from First.
type Relocation struct {
	Signature []byte
	From, To  uint8
	First     uint64
	// Steps has two numbers for each run of them: how far after the last one it began, and its length.
	Steps []int64
}

type spaceCounter struct{ Space, Value uint64 }

// capRecord is a cappedBag. Ranked has a rank and a place for each tuple, the worst first.
type capRecord struct {
	Cap      command.Cap
	Unranked []command.Span
	Ranked   []uint64
}

type pendingRecord struct {
	Bag     string
	Updates []Pending
}

// Pending is an update of a wide bag that has found no match at its home.
type Pending struct {
	Number uint64
	Update wire.Update
	// Request is nil for the update of a finish, which has come in Message.
	Request *command.Request
	Message messageID
	// Try, unless it is zero, is the number under which the update has been sent to the part on Shard.
	Try   uint64
	Shard uint32
	// Sought follows from Update.
	Sought command.Sought `msg:"-"`
}

// Running is what is kept of a message that has arrived, until its updates have run. Bytes was its size.
type Running struct {
	Receipt command.Receipt
	Space   uint64
	Bytes   int
	// Jobs and Bags are the postedMessage's.
	Jobs []byte
	Bags []string
}

// Conversion gives floats, in the fields of Floats, to the family of an update that has come in Message.
type Conversion struct {
	Number, Space uint64
	Update        wire.Update
	Floats        uint64
	Message       messageID
}

type messageID struct {
	From   uint32
	Number uint64
}

// tryRecord is a part's answer to its latest Try.
type tryRecord struct {
	Number   uint64
	Outcomes []command.Outcome
}

// announcedRecord is the message that has announced a shipment, which has not ended, to one shard of Space.
type announcedRecord struct {
	Shipment, Space uint64
	To              command.Receipt
}

// expectedRecord is an Expected.
type expectedRecord struct {
	From            uint32
	Shipment, Space uint64
	Pattern         []byte
}

// lossRecord is a Renumber, with the last position that each outbox then had.
type lossRecord struct {
	Term   uint64
	Posted []counter
}

// returnedRecord lists the jobs that are served before the rest of a bag.
type returnedRecord struct {
	Bag   string
	Spans []returnedSpan
}

// returnedSpan is jobs with the numbers [First, End), which have each come back this many times in a row.
type returnedSpan struct {
	First, End uint64
	Comebacks  uint8
}

type markRecord struct {
	Token, Former, Space, Stamp uint64
	Area                        uint8
	Pattern                     []byte
	Budget                      int
}

type counter struct {
	Shard uint32
	Value uint64
}

type bagCounter struct {
	Bag   string
	Value uint64
}

type replacerRecord struct {
	Bag, Pattern string
	Times        uint64
}

type delayCounter struct{ Space, Tuples, Timers uint64 }

// bucketRow is one space's part of a buckets, in the order of the hashes.
type bucketRow struct {
	Hashes []uint16
	Values []uint64
}

type bucketValue struct {
	Space uint64
	Hash  uint16
	Value uint64
}
