package command

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Heartbeat Report Holding Assign Assignment Standing Starved

// Heartbeat says that all the connections which a gateway has reported as open under Token still are.
// The answer's Claims are pairs of a connection and a claim that has ended, after the first Heard such pairs.
//
// A leader that does not know the token of a Heartbeat or Report answers only with a new Token, under which
// the gateway reports all its claims again.
type Heartbeat struct {
	Token, Heard uint64
	// Retrying are the clients for which the gateway holds back a claim request that another may have served already.
	Retrying []uint64
}

// Report tells a leader what has changed at a gateway. A gateway has one under way for each shard, and raises Serial
// with each. The answer's Claims are pairs of a connection and a claim that is not in force, or is detached.
type Report struct {
	Token, Serial uint64
	Holdings      []Holding
}

// Holding is some claims of one connection, whose ID is random. Client and Number are from its Hello.
type Holding struct {
	Connection, Client uint64
	Number             uint32
	State              ConnectionState
	Source             ClaimSource
	Claims             []uint64
}

// ConnectionState is what a gateway knows of a connection.
type ConnectionState uint8

// The states of a connection.
const (
	ConnectionOpen ConnectionState = iota
	ConnectionClosed
	// ConnectionSentAway has closed because its client was told to move.
	ConnectionSentAway
	// ConnectionLost has ended, but its client was not seen to close it.
	ConnectionLost
)

// ClaimSource is how a connection has come by a claim.
type ClaimSource uint8

// The sources of a claim.
const (
	// ClaimKnown needs no entry: a request's first copy has won it, or an earlier report of it was answered.
	ClaimKnown ClaimSource = iota
	// ClaimRetried was won by a request that another connection may have made before.
	ClaimRetried
	// ClaimListed was brought along by its client.
	ClaimListed
)

// Assign tells later leaders what is known of each claim's worker. It changes no outcome.
type Assign struct {
	Assignments []Assignment
	// SpareClock, unless it is 0, is a reading of the clock by which the shard spares claims.
	SpareClock uint32
}

// Assignment gives claims their Standing.
type Assignment struct {
	Standing Standing
	Claims   []uint64
}

// Standing is what the log knows of a claim's worker.
type Standing struct {
	// Latest is the connection whose end says that the worker is gone.
	Latest ConnectionKey
	// SparedUntil is the reading of the SpareClock up to which the claim may outlast its lease. It is 0 until the lease has run out.
	SparedUntil uint32
}

// NotSpared is the SparedUntil of a worker that was seen to close its connection.
const NotSpared = 1

// ConnectionKey tells the connections of one claim apart. It is the number that the claim's own client has given
// a connection, or else a part of the connection's ID. The values are stored.
type ConnectionKey uint32

const (
	// FirstConnection stands for the one that won the claim.
	FirstConnection ConnectionKey = 0
	// SeveralConnections stands for a set, of which any may be the latest.
	SeveralConnections = unnumbered

	unnumbered ConnectionKey = 1 << 30
	ended      ConnectionKey = 1 << 31
)

// Key returns the holding's connection, as a claim of this client knows it.
func (h *Holding) Key(client uint64) ConnectionKey {
	if number := ConnectionKey(h.Number); h.Client == client && number.isNumbered() {
		return number
	}
	return unnumbered + 1 + ConnectionKey(h.Connection%uint64(unnumbered-1))
}

func (k ConnectionKey) isNumbered() bool { return k > FirstConnection && k < unnumbered }

// Follows reports whether a client is known to have left the other connection before it made k.
func (k ConnectionKey) Follows(other ConnectionKey) bool {
	return (k &^ ended).isNumbered() && other&^ended < k&^ended
}

// Ended returns k with the mark that the connection has ended.
func (k ConnectionKey) Ended() ConnectionKey { return k | ended }

// HasEnded reports whether k has that mark.
func (k ConnectionKey) HasEnded() bool { return k&ended != 0 }

// Add appends one claim.
func (a *Assign) Add(standing Standing, secret uint64) {
	if n := len(a.Assignments); n == 0 || a.Assignments[n-1].Standing != standing {
		a.Assignments = append(a.Assignments, Assignment{Standing: standing})
	}
	last := &a.Assignments[len(a.Assignments)-1]
	last.Claims = append(last.Claims, secret)
}

// Starved says that a taker of an open pattern waits, and that no shard has a free match for it. It follows an Answer with Spared.
type Starved struct{ Query }

//revive:disable:exported

func (*Heartbeat) Kind() Kind { return KindHeartbeat }
func (*Report) Kind() Kind    { return KindReport }
func (*Assign) Kind() Kind    { return KindAssign }
func (*Starved) Kind() Kind   { return KindStarved }
