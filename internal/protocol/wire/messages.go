// Package wire is the protocol between a client and a node. docs/internals/protocol.md
// describes it for the authors of clients.
//
// Decoded messages point into the frame that they came from.
package wire

//go:generate go tool msgp -io=false -tests=false

//msgp:tuple ClaimID Attempt

// Version is the protocol that this build speaks.
const Version = 1

// Hello is a client's first frame.
type Hello struct {
	Version uint32 `msg:"version"`
	// Client is random, not zero, and kept across reconnections.
	Client uint64 `msg:"client"`
	Token  string `msg:"token,omitempty"`
	// FirstToken is the one that the client began with, if Token has replaced it. It allows nothing, and only keeps
	// Welcome.Client the same. Nodes before release 0.6 ignore it.
	FirstToken string `msg:"first_token,omitempty"`
	// Claims are the claims that the client still holds, so that they stay alive.
	Claims []ClaimID `msg:"claims,omitempty,limit=1048576"`
	// Cluster is the one that the client began with, if any. A node of another, such as a restored one, ignores Claims.
	// Nodes before release 0.7 ignore it.
	Cluster uint64 `msg:"cluster,omitempty"`
	// Number is higher than that of every connection which the client has made, and it has left all those. It may be absent.
	Number uint32 `msg:"number,omitempty"`
	// ClusterVersion is the highest that the client has been told. A node that has yet to
	// learn of it refuses with "unavailable".
	ClusterVersion uint32 `msg:"cluster_version,omitempty"`
	// Machine names the client's machine. Only a client that sets it gets Reply.Addrs.
	Machine string `msg:"machine,omitempty"`
	// Host and Process are shown beside the client's claims.
	Host    string `msg:"host,omitempty"`
	Process uint32 `msg:"process,omitempty"`
	// Operator gets in even while the cluster is being restored. Until that ends, all but admin.IsNodeCommand is refused.
	// It also gets into a node that a recovery has left out.
	Operator bool `msg:"operator,omitempty"`
	// Resends says that the client follows Reply.Again.
	Resends bool `msg:"resends,omitempty"`
	// Receipts asks for Reply.Receipt.
	Receipts bool `msg:"receipts,omitempty"`
	// Pauses says that the client knows Reply.Paused. Only nodes of release 0.5 read it.
	Pauses bool `msg:"pauses,omitempty"`
	// Confirms marks a library of release 0.5 or later (CheckRelease). Only nodes of release 0.5 act on it.
	Confirms bool `msg:"confirms,omitempty"`
	// Losses asks for Reply.Lost. Nodes before release 0.6 ignore it.
	Losses bool `msg:"losses,omitempty"`
	// Accounts says that the client's SlotReports account for its jobs. Nodes before release 0.6 ignore it.
	Accounts bool `msg:"accounts,omitempty"`
}

// Welcome answers Hello. With a Code, the node then closes the connection.
type Welcome struct {
	Version uint32 `msg:"version"`
	Code    string `msg:"code,omitempty"`
	Message string `msg:"message,omitempty"`
	// Cluster tells clusters apart. A client never moves to another one.
	Cluster uint64 `msg:"cluster,omitempty"`
	// ClusterVersion says which requests the cluster follows. Absent, it is 1.
	ClusterVersion uint32 `msg:"cluster_version,omitempty"`
	// Shards is how many the cluster has. Nodes before release 0.3 leave it out.
	Shards uint32 `msg:"shards,omitempty"`
	// Client is what shards know the client as, which depends on its token. Package undoid needs it.
	Client uint64 `msg:"client,omitempty"`
	// Stamp is the cluster's clock, in milliseconds. See Request.Stamp.
	Stamp uint64 `msg:"stamp,omitempty"`
	// Addrs are some other nodes that the client may use.
	Addrs []string `msg:"addrs,omitempty"`
	// Redirect asks the client to connect to one of Addrs instead, as a large cluster
	// serves its clients through few nodes. A client that cannot is served here.
	Redirect bool `msg:"redirect,omitempty"`
}

// Op is an operation.
type Op uint8

// The operations, with the request fields that each reads and the reply fields
// that it sets. All but OpPing, OpSpace and OpAdmin also read Space.
const (
	OpPing        Op = iota + 1 // → Stamp. Its Slot and Seq are only echoed.
	OpSpace                     // Name → Space, Body (admin.Recoveries, if there were any)
	OpOut                       // Tuples
	OpIn                        // Pattern, Max → Tuples, Count
	OpInp                       // as OpIn; Count 0 is "none"
	OpRd                        // Pattern → Tuples, Count
	OpRdp                       // as OpRd; Count 0 is "none"
	OpUpdate                    // one of Updates → Tuples (as it now stands), Changed
	OpClaim                     // Pattern, Max, Lease → Tuples, Count, Claims, Notes
	OpFinish                    // Claim, Tuples, Updates; with Pattern and Lease, see Request.Pattern
	OpRelease                   // Claim
	OpFail                      // Claim, Error → Changed (the job was parked)
	OpRenew                     // Claim, Alone → Count (the milliseconds until the claim's maximum age; 0 if it has none, or its leader does not tell)
	OpCount                     // Pattern → Count (waiting), Claimed, Parked, Delayed, Changed (a match may ever have been updated)
	OpScan                      // Pattern, Max, Cursor, Split → Tuples, Count, Notes, Cursor (empty at the end), Later
	OpWait                      // Pattern, After, Judging → Lacks, or with Judging, Verdict
	OpRequeue                   // Pattern, Max, Walk, Cursor → Count parked jobs put back, Cursor, Walked; without Walk, 0 is "none"
	OpAdmin                     // Name, Body → Body. See package admin.
	OpAcknowledge               // a named take's, claim's or update's Name, Pattern, Max and Area. Its shard forgets its tuples, and refuses retries.
	OpSettle                    // Shard, Saves, Groups, Tuples, Updates → Unsaved, Refusals, ParkedGroups; with Pattern, also as an OpClaim that never waits
	OpTop                       // Pattern, Field, Lowest, Max → Tuples (the best first), Count
	OpMove                      // Pattern, Max, ToSpace, ToPriority, Walk, Cursor → Count waiting matches moved, Cursor, Walked; without Walk, 0 is "none"
	OpHeld                      // Pattern, Max, Cursor → Tuples (claimed matches), Count, Held, Space, Cursor (empty at the end)
	OpUndo                      // the next Seq in an unnamed take's slot, with its Stamp, Pattern and Attempt; Kept → Count tuples stored again
	OpBag                       // Pattern → Body (an admin.BagSpan), Changed (the catalog lists it as wide)
	OpSetBag                    // Pattern, and a Body with the settings of an admin.BagChoice → as OpBag
	OpBeginPut                  // Body (the first piece), and ForClaim for a job's value → one of Values, with its Shard and Serial
	OpPutPiece                  // Value with its Piece, Body, and the put's ForClaim. Piece 0 stores nothing, and keeps the put open
	OpSealPut                   // Value with its Size and Hash, and the put's ForClaim
	OpGetPiece                  // Value with its Piece → Tuples, a PieceTuple. With Check, only whether the value is stored
	OpValues                    // Value (the last of the page before) → Values (none at the end)
	OpDeleteValue               // Value, or ForClaim and Max for all that so many consecutive claims have put so far → Changed
	OpWatch                     // Pattern, Max, Cursor → Tuples, Count, Cursor, Body. See watch.go.
	OpAnnounce                  // Only workers of release 0.5 send it. Its empty reply makes them store a result before the next job
	OpLinkStage                 // Pattern, After. It records for good that the jobs of those stages may make the pattern's, and needs Version6
	OpGetState                  // Claim, Value with a Saved.Number for its Serial, and its Piece → Tuples, a PieceTuple. It needs Version6
	OpAskTurn                   // ForClaim, Value with a state's Size or 0 → Changed (put it now), or else Count (the bytes that wait up to its last; 0 if no state is getting through). It needs Version7

	// LastOp is the highest.
	LastOp = iota
)

// Area is a part of a space. Patterns see only the area that they ask for.
type Area uint8

// The areas.
const (
	// Waiting holds ordinary tuples.
	Waiting Area = iota
	// Parked holds jobs that failed too often. It can be scanned, read and taken
	// from, but not written to.
	Parked
	// Loading holds a ("loading", first field as a string, load ID) tuple for each
	// unfinished load. OpWait waits while there is one for its pattern's first field.
	Loading
	// Delayed holds tuples that are not due yet. It can be scanned, read and taken from, but not written to.
	Delayed
	// Timers holds the times at which those fall due. No request can use it.
	Timers
)

// Schedule says how urgent tuples are, and when they appear. See schedule.go.
type Schedule struct {
	Priority    uint8  `msg:"priority,omitempty" json:"priority"`
	DelayMillis uint64 `msg:"delay_ms,omitempty" json:"delay_ms"`
	// Member puts the tuples in the group of the last job before them. With AllowParked they leave it when they are parked.
	Member      bool `msg:"member,omitempty" json:"member,omitzero"`
	AllowParked bool `msg:"allow_parked,omitempty" json:"allow_parked,omitzero"`
}

// Request is a frame from a client.
//
// A request occupies its slot until a final reply, and Seq grows with each request
// in a slot. After reconnecting, a client sends every unanswered request again,
// unchanged but for Fresh.
type Request struct {
	Op   Op     `msg:"op"`
	Slot uint32 `msg:"slot"`
	Seq  uint64 `msg:"seq"`
	// Stamp is the latest stamp heard from the cluster plus the time since, and
	// never goes back. It is set at first send and again with each new Attempt. It
	// lets a shard refuse a retry that it may have forgotten.
	Stamp uint64 `msg:"stamp,omitempty"`
	Space uint64 `msg:"space,omitempty"`
	Area  Area   `msg:"area,omitempty"`
	// Name is a request ID chosen by the caller.
	Name   string `msg:"name,omitempty"`
	Tuples []byte `msg:"tuples,omitempty,zerocopy"`
	// Pattern, in an OpFinish, also claims the next match if the claim's shard has a
	// free one. The reply is then OpClaim's, with Count 0 if it had none.
	Pattern []byte `msg:"pattern,omitempty,zerocopy"`
	// Max is how many tuples the reply may hold. 0 is 1, or a full batch for OpScan and OpWatch.
	Max     uint32   `msg:"max,omitempty"`
	Updates []Update `msg:"updates,omitempty,limit=1024"`
	Lease   *Lease   `msg:"lease,omitempty"`
	Claim   *ClaimID `msg:"claim,omitempty"`
	Error   string   `msg:"error,omitempty"`
	Cursor  []byte   `msg:"cursor,omitempty,zerocopy"`
	Body    []byte   `msg:"body,omitempty,zerocopy"`
	// Reads are templates of the reads that each claimed job brings. See reads.go and templates.go.
	Reads Templates `msg:"reads,omitempty,omitzero"`
	// Digests lets a Digest stand for a large tuple, in the answer to Reads, an OpRd or an OpRdp. Nodes before release 0.4 ignore it.
	Digests bool `msg:"digests,omitempty"`
	// Linger lets a busy node keep an OpFinish or OpSettle for a tick, to run it with others. Nodes before release 0.4 ignore it.
	Linger bool `msg:"linger,omitempty"`
	// LingerMillis, beside Linger, lets it keep the request for that long instead. Nodes before release 0.6 ignore it.
	LingerMillis uint32 `msg:"linger_ms,omitempty"`
	// Stock asks an OpSettle with a Pattern to renew a loop's unstarted jobs on its Shard, and numbers that loop on its connection.
	// A Max of 0 then claims no job. Rereads are the patterns of those jobs' Reads, job by job. See Reply.Renewed.
	Stock   uint32    `msg:"stock,omitempty"`
	Rereads Templates `msg:"rereads,omitempty,omitzero"`
	// Shard holds all the claims of an OpSettle, and Groups say how they end.
	Shard  uint32  `msg:"shard,omitempty"`
	Groups []Group `msg:"groups,omitempty,limit=1024"`
	// Saves, in an OpSettle, are stored before any of its Groups end. One that is refused does not stop the others, or a group.
	Saves []Save `msg:"saves,omitempty,limit=1024"`
	// AsState marks the requests of a put that is for a Save. Afresh makes an OpRequeue drop its jobs' saves. Both need Version6.
	AsState bool `msg:"as_state,omitempty"`
	Afresh  bool `msg:"afresh,omitempty"`
	// After, in an OpWait, are further patterns that must have no work at the same instant.
	After Templates `msg:"after,omitempty,omitzero"`
	// Judging has an OpWait end with a Verdict. Nodes before release 0.6 ignore it.
	Judging *Judging `msg:"judging,omitempty"`
	// Field is the number that an OpTop ranks by. The highest is best, unless Lowest is set.
	Field  uint32 `msg:"field,omitempty"`
	Lowest bool   `msg:"lowest,omitempty"`
	// Numbers has a bit for each of up to MostNumbers wildcards in which an OpTop takes both ints and floats. The pattern's own type
	// wins a tie. A node that has done so sets JoinsNumbers, which it cannot before cluster version 5, or in a space that splits numbers.
	// An OpWatch follows it for any wildcards after the first field, from cluster version 5 on.
	Numbers uint64 `msg:"numbers,omitempty"`
	// Split lets a scan's reply have Later.
	Split bool `msg:"split,omitempty"`
	// Walk makes an OpRequeue go on from Cursor, and pass over the matches that come in behind it. The reply has the next Cursor,
	// or Walked. From cluster version 6 on, it does the same for an OpMove, and makes an OpInp with OrWaiting a whole cancel.
	Walk bool `msg:"walk,omitempty"`
	// Alone, in an OpRenew, clears the claim's Lease.Shared.
	Alone bool `msg:"alone,omitempty"`
	// ToSpace and ToPriority are where an OpMove puts its matches. One that is absent stays as it is.
	ToSpace    uint64 `msg:"to_space,omitempty"`
	ToPriority *uint8 `msg:"to_priority,omitempty"`
	// StopAtLoads has an OpMove to another space answered with FromLoad, in place of a batch that may hold
	// a load's numbered jobs. It is no argument of a named request. Versions below 3 ignore it.
	StopAtLoads bool `msg:"stop_at_loads,omitempty"`
	// Interrupted makes an OpRelease an EndInterrupt, with Error.
	Interrupted bool `msg:"interrupted,omitempty"`
	// Streak makes an OpRelease an EndPassOver, unless it is Interrupted. Versions below 3 ignore it.
	Streak uint64 `msg:"streak,omitempty"`
	// IsLater makes an OpRelease an EndLater, unless it is Interrupted or has a Streak. Versions below 6 ignore it.
	IsLater bool `msg:"later,omitempty"`
	// DelayMillis, in an OpRelease or OpFail, is as in a Group.
	DelayMillis uint64 `msg:"delay_ms,omitempty"`
	// Attempt is the last Reply.Offer that the client accepted.
	Attempt *Attempt `msg:"attempt,omitempty"`
	// Token is the last Reply.Token of the space that the client had when it first sent this request.
	Token uint64 `msg:"token,omitempty"`
	// Fresh is set only on the first copy of a claim whose Attempt is a Reply.Hint, of
	// any age. The node may make an Offer instead of that attempt. On the first copy of a
	// named take, it spares the node from ending copies elsewhere before a time-out.
	Fresh bool `msg:"fresh,omitempty"`
	// Offers makes an unnamed OpIn or OpClaim wait for a Reply.Offer even if its pattern is directed, so that
	// it takes nothing once its node has died. Nodes before release 0.3 ignore it.
	Offers bool `msg:"offers,omitempty"`
	// PatienceMillis makes the node time such a take out once it has waited that long. Unlike a Cancel, that
	// waits for a directed pattern's shard to say that no match is free. Nodes before release 0.3 ignore it.
	// A page of a scan or of claims then stops waiting for further shards.
	PatienceMillis uint32 `msg:"patience_ms,omitempty"`
	// Cancel is set on a repeat of a request that the caller has given up. The reply
	// is the request's result if that won the race, and the code "timeout" if the
	// request is now sure to change nothing. Once it is set, offers are ignored.
	Cancel bool `msg:"cancel,omitempty"`
	// Kept is how many of the take's first tuples an OpUndo leaves with its caller.
	Kept uint32 `msg:"kept,omitempty"`
	// Claims, in an OpPing, are held like those of a Hello. With Check they are only looked up, and
	// the reply's Claims are some that have ended. For Check in a write, see IsInquiry.
	Claims []ClaimID `msg:"claims,omitempty,limit=4096"`
	Check  bool      `msg:"check,omitempty"`
	// Columns, in an OpIn, OpInp or OpScan, says that the reply's Tuples may have column blocks.
	Columns bool `msg:"columns,omitempty"`
	// Value is the large value that the request is about.
	Value *Value `msg:"value,omitempty"`
	// ForClaim is the claim whose finish is to store it.
	ForClaim *ClaimID `msg:"for_claim,omitempty"`
	// Park makes an OpFail an EndPark. Versions below 4 ignore it.
	Park bool `msg:"park,omitempty"`
	// ForJobs says that an OpRdp is from a worker, which will claim a match. From cluster version 5 on, it passes
	// over paused bags, and its reply then never has Paused.
	ForJobs bool `msg:"for_jobs,omitempty"`
	// OrWaiting lets an unnamed OpInp of delayed matches take waiting ones while a shard is silent. Its "none" is still about the delayed ones.
	OrWaiting bool `msg:"or_waiting,omitempty"`
	// Discard marks a take whose purpose is to be rid of its tuples, so that they are never put back. From cluster version 6 on,
	// no other take may remove a group's members.
	Discard bool `msg:"discard,omitempty"`
	// HasDeadline, in an OpAskTurn, says that the state is lost unless it is stored soon, since its worker has notice.
	HasDeadline bool `msg:"has_deadline,omitempty"`
}

// Ending is what a Group does with its claims.
type Ending uint8

// The endings. The values are stored.
const (
	// EndFinish applies the group's effects.
	EndFinish Ending = iota + 1
	// EndRelease puts the jobs at the back of their bag, and costs no try.
	EndRelease
	// EndReturn puts jobs that were never started ahead of their bag, and costs no try.
	EndReturn
	// EndFail counts a failed try.
	EndFail
	// EndInterrupt is for jobs that were started and then stopped. It is EndRelease for a job's first
	// limits.FreeInterruptions, and EndFail after that.
	EndInterrupt
	// EndTakeBack is EndReturn for another client's claims. If their worker ends one later, the
	// refusal usually has Reply.TakenBack, so that its loop can tell this from a fault.
	EndTakeBack
	// EndPassOver is EndRelease for a job that failed on a worker which doubts itself. It sets the job's
	// Note.Streak and Note.PassedOver. Only an OpRelease asks for it.
	EndPassOver
	// EndPark is EndFail for a job that would fail in the same way each time, and is parked at once. Only an OpFail asks for it.
	EndPark
	// EndLater is EndReturn for a job that has run, and has asked to run again after its delay. It counts in the job's
	// Note.Laters. Only an OpRelease asks for it.
	EndLater
)

// Group is claims that end together, or are refused together.
type Group struct {
	Ending Ending `msg:"end"`
	// Claims are the secrets of the claims.
	Claims []uint64 `msg:"claims,limit=1024"`
	// TupleBytes of the request's Tuples, and this many of its Updates, are the group's
	// effects. They follow those of the groups before it.
	TupleBytes uint32 `msg:"bytes,omitempty"`
	Updates    uint32 `msg:"updates,omitempty"`
	Error      string `msg:"error,omitempty"`
	// DelayMillis is how long the jobs stay Delayed, if they go back to their bag.
	DelayMillis uint64 `msg:"delay_ms,omitempty"`
}

// Refusal says why the Index'th group or save of an OpSettle changed nothing.
type Refusal struct {
	Index   uint32 `msg:"index,omitempty"`
	Code    string `msg:"code"`
	Message string `msg:"message,omitempty"`
	// Serial is the stored one, for a save whose own is too low.
	Serial uint64 `msg:"serial,omitempty"`
}

// Attempt is one try of an open take, on one shard.
type Attempt struct {
	Number      uint32
	Shard       uint32
	Reservation uint64
}

// ClaimID names a claim. Secret is unguessable.
type ClaimID struct {
	Shard  uint32
	Secret uint64
}

// Lease is the terms of a claim. Zero values are the defaults in package limits.
type Lease struct {
	// Millis is how long the claim outlives its worker's connection. With 0, a silent worker may get limits.SpareTime more.
	Millis uint64 `msg:"ms,omitempty"`
	// Detached makes Millis count from the claim or its last OpRenew instead.
	Detached bool `msg:"detached,omitempty"`
	// Shared says that the worker may hold other jobs too. If it dies or is cut off, the
	// job is then charged a loss in place of a try.
	Shared bool `msg:"shared,omitempty"`
	// Ahead, in an OpSettle, asks for jobs that the worker cannot start yet. They are granted
	// only while no taker waits and free jobs outnumber those that other workers will soon want.
	Ahead bool `msg:"ahead,omitempty"`
	// MaxAgeMillis ends the claim even if its worker is connected. 0 is never.
	MaxAgeMillis uint64 `msg:"max_age_ms,omitempty"`
	// Backstop says that the worker times its jobs itself, and that the maximum age is only for its being frozen.
	// That age then does not end a claim that is spared. It needs Version5.
	Backstop bool `msg:"backstop,omitempty"`
	// Tries is how many failed tries park the job.
	Tries uint32 `msg:"tries,omitempty"`
	// SecondCopies lets another worker run the job at the same time. An unnamed OpClaim with Offers may then also be given
	// such a copy, if no job is free. Nodes ignore it in a detached lease, and below Version6.
	SecondCopies bool `msg:"second_copies,omitempty"`
	// Tag names the version of the worker's code. See tags.go. Nodes ignore it below Version6.
	Tag string `msg:"tag,omitempty"`
	// Holder is the client of a named attempt, whose request has none. Only nodes set it, from cluster version 5 on.
	Holder uint64 `msg:"holder,omitempty"`
}

// UpdateKind says how an update changes its match.
type UpdateKind uint8

// The kinds of update. A finish accepts all but Swap, and needs their Initial.
const (
	// Add adds Operand, a one-field tuple, to Field. With no match it stores Initial
	// with Operand added.
	Add UpdateKind = iota + 1
	// KeepMax replaces the match with the tuple Operand if that has a higher Field.
	// With no match it stores the better of Initial and Operand.
	KeepMax
	// KeepMin is KeepMax for a lower Field.
	KeepMin
	// Swap replaces the match with the tuple Operand if the match equals the tuple
	// Expected. With no match it does the same to Initial, and stores the result.
	Swap
	// Set replaces the match with the tuple Operand, which must match the pattern too.
	// With no match it stores Operand, if there is an Initial.
	Set
)

// Update changes the oldest match of a directed pattern in one step. With no match
// and no Initial, it waits.
type Update struct {
	Kind     UpdateKind `msg:"kind"`
	Pattern  []byte     `msg:"pattern,zerocopy"`
	Field    uint32     `msg:"field,omitempty"`
	Operand  []byte     `msg:"operand,zerocopy"`
	Expected []byte     `msg:"expected,omitempty,zerocopy"`
	Initial  []byte     `msg:"initial,omitempty,zerocopy"`
	// Numbers has a bit for each field in which ints and floats are compared by value. Only a finish's update
	// that package rule has made may have it, and only in a space that joins numbers.
	Numbers uint64 `msg:"numbers,omitempty"`
	// Follows says that the update before this one is of the same finish. Only nodes set it, from cluster version 5 on.
	Follows bool `msg:"follows,omitempty"`
}

// DiscardNote is the format of a note on a ranking, for the best discarded value and the number of tuples that are at least as good.
const DiscardNote = "a cap has discarded a tuple with the value %s, so only the first %d of these are surely the best of all that were written"

// MostNumbers bounds the bits of Request.Numbers, each of which doubles the bags to search.
const MostNumbers = 8

// Lack is what the shards have found that they do not have, just after the instant that ended a wait. Zero says nothing.
type Lack uint8

const (
	// LacksParked says that no job of any stage is parked.
	LacksParked Lack = 1 << iota
	// LacksOtherNumbers says that no waiting or delayed tuple differs from the pattern only by int against float.
	LacksOtherNumbers
	// LacksLinks says that no worker has named an earlier stage. Only gateways are told so.
	LacksLinks
)

// Reply is a frame from a node. It is final unless it has Offer or Move.
type Reply struct {
	Slot uint32 `msg:"slot"`
	Seq  uint64 `msg:"seq"`
	// Code is an errcode.Code, or empty for success.
	Code    string `msg:"code,omitempty"`
	Message string `msg:"message,omitempty"`
	// Offer asks the client to set the request's Attempt and Stamp and send it again.
	Offer *Attempt `msg:"offer,omitempty"`
	// Move says that this node cannot reach what the request needs. A client that
	// knows another node reconnects there; the request stays alive here otherwise.
	Move bool `msg:"move,omitempty"`
	// Toward may come with Move. These nodes hold what the request needs, and are beyond a partition or dead.
	Toward []string `msg:"toward,omitempty"`
	// TryFirst asks the client to greet the first of Toward before it moves, and to go there if that one answers.
	TryFirst bool `msg:"try_first,omitempty"`
	// Again asks for the same request once more. The node had no room to keep it while its shard could not take it.
	Again bool `msg:"again,omitempty"`
	// ClusterVersion is set in a connection's first reply after the version has risen.
	ClusterVersion uint32 `msg:"cluster_version,omitempty"`
	// Hint may be the first Attempt of an unnamed take with the same space and
	// pattern that is sent within HintMillis. It saves a round trip. See also Request.Fresh.
	// In the reply to an OpOut, it may be that of the next unnamed OpOut whose tuples all have the same signature.
	Hint *Attempt `msg:"hint,omitempty"`
	// Elsewhere says that an OpOut which a full disk has refused may find room as a new request that follows Hint.
	Elsewhere bool `msg:"elsewhere,omitempty"`
	// Token names the latest wide bag of the request's space, and comes if the request had another. See Request.Token.
	Token   uint64    `msg:"token,omitempty"`
	Stamp   uint64    `msg:"stamp,omitempty"`
	Space   uint64    `msg:"space,omitempty"`
	Tuples  []byte    `msg:"tuples,omitempty,zerocopy"`
	Count   uint64    `msg:"count,omitempty"`
	Claims  []ClaimID `msg:"claims,omitempty"`
	Notes   []Note    `msg:"notes,omitempty"`
	Changed bool      `msg:"changed,omitempty"`
	// BestDiscarded, after an OpTop, is a tuple of the best value that a cap with the same ranking has discarded from the pattern's bags.
	// If that belongs in the answer, Message is a DiscardNote.
	BestDiscarded []byte `msg:"best_discarded,omitempty"`
	// JoinsNumbers comes with the ID of a space in which updates may have Numbers. See also Request.Numbers.
	JoinsNumbers bool   `msg:"joins_numbers,omitempty"`
	Claimed      uint64 `msg:"claimed,omitempty"`
	Parked       uint64 `msg:"parked,omitempty"`
	Cursor       []byte `msg:"cursor,omitempty,zerocopy"`
	Body         []byte `msg:"body,omitempty,zerocopy"`
	// Delayed is the part of Claimed that is delayed tuples.
	Delayed uint64 `msg:"delayed,omitempty"`
	// Past comes with a count that found no match. See past.go.
	Past uint8 `msg:"past,omitempty"`
	// Lacks may come with the end of an OpWait.
	Lacks Lack `msg:"lacks,omitempty"`
	// Verdict ends an OpWait that has Judging.
	Verdict *Verdict `msg:"verdict,omitempty"`
	// Priority is that of all the tuples of a take or claim.
	Priority uint8 `msg:"priority,omitempty"`
	// WaitedMillis is how long the node had the request before it began the reads. It is left out if that was brief.
	WaitedMillis uint32 `msg:"waited_ms,omitempty"`
	// Reads answers Request.Reads. If it is empty, none of them was made. See reads.go.
	Reads []byte `msg:"reads,omitempty,zerocopy"`
	// Digest may come in place of the Tuples of an OpRd or OpRdp that has Digests.
	Digest []byte `msg:"digest,omitempty,zerocopy"`
	// Renewed promises a Recall of the request's Stock, if that is wanted within two seconds. Reads then answers its Rereads
	// too, after those of the new claims. Only a cluster of version 6 renews.
	Renewed bool `msg:"renewed,omitempty"`
	// Refusals are the groups of an OpSettle that changed nothing, and ParkedGroups the
	// indexes of those whose failure parked a job.
	Refusals     []Refusal `msg:"refusals,omitempty"`
	ParkedGroups []uint32  `msg:"parked_groups,omitempty"`
	// Unsaved are the saves of an OpSettle that were not stored. All its others are confirmed.
	Unsaved []Refusal `msg:"unsaved,omitempty"`
	// HandOn has the indexes of confirmed saves whose runs seem slow, and should return their jobs to the front of the bag.
	HandOn []uint32 `msg:"hand_on,omitempty"`
	// Later are the cursors of further parts of a scan, which follow Cursor's part in this order.
	// Each part is scanned to its own end, and several may be at once.
	Later [][]byte `msg:"later,omitempty"`
	// Walked ends the requests that have Walk.
	Walked bool `msg:"walked,omitempty"`
	// FromLoad says that a move has changed nothing because of its StopAtLoads.
	FromLoad bool `msg:"from_load,omitempty"`
	// TakenBack may come with the code "claim_lost". See EndTakeBack.
	TakenBack bool `msg:"taken_back,omitempty"`
	// HeldBack says that an OpIn or OpClaim spent most of its time waiting for room, so more of them at once would only queue.
	HeldBack bool `msg:"held_back,omitempty"`
	// Paused says that some bag which the pattern could match is paused. It comes with a claim's time-out and an OpRdp's answer.
	Paused bool `msg:"paused,omitempty"`
	// IsPaced says that some such bag has a rate, so that its jobs should start at once. It comes with claims and an OpRdp's answer.
	IsPaced bool `msg:"paced,omitempty"`
	// Held has the claim on each tuple of an OpHeld.
	Held []Holding `msg:"held,omitempty"`
	// Values are large values.
	Values []Value `msg:"values,omitempty"`

	// Addrs come unasked, with Seq 0, and are nodes that the client may use. With Redirect, it
	// should move to the first if that one serves it. The connection stays open either way.
	Addrs    []string `msg:"addrs,omitempty"`
	Redirect bool     `msg:"redirect,omitempty"`
	// Receipt comes unasked, with Seq 0, while the client's frames are arriving slowly. A ping may be far behind them.
	Receipt bool `msg:"receipt,omitempty"`
	// Lost comes unasked, with Seq 0. The connection no longer holds these claims, and no request of its own has ended them.
	// It may overtake the reply that brings them.
	Lost []ClaimID `msg:"lost,omitempty"`
	// Recall comes unasked, with Seq 0. The loop with this Request.Stock should return its unstarted jobs. It may overtake the reply that promised it.
	Recall uint32 `msg:"recall,omitempty"`
}

// ListedClaims is the most claims in a ping. The libraries put no more in a Hello.
const ListedClaims = 4096

// HintMillis is how long a Reply.Hint may be used.
const HintMillis = 100

// Note is the history of the Index'th tuple of a reply. A job that has never
// failed, been lost or saved has none, unless it is in a group.
type Note struct {
	Index    uint32 `msg:"index,omitempty"`
	Failures uint32 `msg:"failures"`
	Error    string `msg:"error,omitempty"`
	// Losses counts the job's shared claims whose worker died or was cut off.
	Losses uint32 `msg:"losses,omitempty"`
	// Interruptions counts the job's free endings by EndInterrupt.
	Interruptions uint32 `msg:"interruptions,omitempty"`
	// Preemptions counts those of the Failures that were deaths or interruptions, which the job's next save takes back.
	Preemptions uint32 `msg:"preemptions,omitempty"`
	// Laters counts the job's endings by EndLater.
	Laters uint32 `msg:"laters,omitempty"`
	// HasStartedOver says that release 0.6 has dropped the job's state for its last try.
	HasStartedOver bool `msg:"started_over,omitempty"`
	// Streak and PassedOver are the Streak and Stamp of the last request that passed the job over.
	Streak     uint64 `msg:"streak,omitempty"`
	PassedOver uint64 `msg:"passed_over,omitempty"`
	// Saved is the job's last save, or nil.
	Saved *Saved `msg:"saved,omitempty"`
	// Copies counts the job's second copies up to the last one that sent it back to its bag. Clients do not need it.
	Copies uint32 `msg:"cp,omitempty"`
	// IsSecondCopy says that another worker had the job when this claim was made, and keeps it.
	IsSecondCopy bool `msg:"second_copy,omitempty"`
	// Group is the ID of the group that the job is a member of, whose last job is on GroupShard. GroupSpace is that job's space
	// if the member is in another. Clients need none of these four.
	Group       uint64 `msg:"g,omitempty"`
	GroupShard  uint32 `msg:"gs,omitempty"`
	GroupSpace  uint64 `msg:"gn,omitempty"`
	AllowParked bool   `msg:"gp,omitempty"`
}

// Holding describes a claim in force.
type Holding struct {
	// Shard and Secret are the claim's ID. A token that may not write gets no Secret.
	Shard     uint32 `msg:"shard,omitempty"`
	Secret    uint64 `msg:"secret,omitempty"`
	AgeMillis uint64 `msg:"age_ms,omitempty"`
	Failures  uint32 `msg:"failures,omitempty"`
	Priority  uint8  `msg:"priority,omitempty"`
	Detached  bool   `msg:"detached,omitempty"`
	// Host and Process are from the Hello of the client that made the claim, if a node still knows it.
	Host    string `msg:"host,omitempty"`
	Process uint32 `msg:"process,omitempty"`
	// AllowsCopy is its Lease.SecondCopies, and HasCopy is set while another worker runs its job too.
	AllowsCopy bool `msg:"allows_copy,omitempty"`
	HasCopy    bool `msg:"has_copy,omitempty"`
	// Gone is set if the claim is not detached, and that client is connected to no node.
	Gone bool `msg:"gone,omitempty"`
	// HasSave is set if the job has a save. That was stored SaveAgeMillis ago, and embodies SaveRanMillis of run time.
	HasSave       bool   `msg:"has_save,omitempty"`
	SaveAgeMillis uint64 `msg:"save_age_ms,omitempty"`
	SaveRanMillis uint64 `msg:"save_ran_ms,omitempty"`
	SaveBytes     uint64 `msg:"save_bytes,omitempty"`
	// Tag is the claim's, and SaveTag that of the run which made the save.
	Tag     string `msg:"tag,omitempty"`
	SaveTag string `msg:"save_tag,omitempty"`
}

// Value is a large value, or one of its pieces. Shard and Serial name it.
type Value struct {
	Shard  uint32 `msg:"shard,omitempty"`
	Piece  uint32 `msg:"piece,omitempty"`
	Serial uint64 `msg:"serial,omitempty"`
	Size   uint64 `msg:"size,omitempty"`
	// Hash is the SHA-256 of all its bytes.
	Hash []byte `msg:"hash,omitempty,zerocopy"`
	// Stamp is the cluster's clock when it was stored.
	Stamp uint64 `msg:"stamp,omitempty"`
}
