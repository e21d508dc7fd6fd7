package command

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Promote ShardTime Urgency Supply Move SpaceKey

// Promote is logged by a leader. It starts the timers of a space's newly delayed tuples, and moves
// those that are due to the waiting area.
type Promote struct {
	Space uint64
	At    ShardTime
	// Budget is about how many small tuples it may move. From version 3 on it may be 0, which starts all new timers and moves nothing.
	Budget uint32
}

// ShardTime is a reading of the clock by which a shard's delayed tuples fall due, and of the
// leader's calendar at that moment. Both count milliseconds.
type ShardTime struct{ Now, Wall uint64 }

// Urgency is the part of a Supply that asks about priorities.
type Urgency struct {
	Query
	Known uint8
}

// Supply is never logged. It waits until the highest priority among the matches is not Known, and answers with that as
// Outcome.Priority, and with about how many have it as Stock. While that priority is above 0, it answers soon in any case.
// It also answers once the matches of priority 0 are the highest, and their number IsFarFrom Jobs.
type Supply struct {
	Urgency
	Jobs uint64
}

// IsFarFrom reports whether two numbers of jobs differ by over an eighth.
func IsFarFrom(jobs, other uint64) bool {
	return max(jobs, other)-min(jobs, other) > max(jobs, other)/8
}

// Move is where a Take puts its tuples. The answer comes once they are all stored there.
type Move struct {
	// Space may be the Take's own. Shards and Keys are its placement.
	Space  uint64
	Shards uint32
	Keys   []SpaceKey
	// Priority is nil if the tuples keep theirs.
	Priority *uint8
}

// SpaceKey is one entry of a tuple.Placement's Keys.
type SpaceKey struct {
	Name  string
	Field int
}

//revive:disable:exported

func (*Promote) Kind() Kind { return KindPromote }
func (*Supply) Kind() Kind  { return KindSupply }
