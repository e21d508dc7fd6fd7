package command

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Heartbeat Report Holding Assign Assignment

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

// Holding is some claims of one connection. A connection's ID is random, and above NoConnection.
type Holding struct {
	Connection uint64
	State      ConnectionState
	Source     ClaimSource
	Claims     []uint64
}

// ConnectionState is what a gateway knows of a connection.
type ConnectionState uint8

// The states of a connection.
const (
	ConnectionOpen ConnectionState = iota
	ConnectionClosed
	// ConnectionSentAway has closed because its client was told to move.
	ConnectionSentAway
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

// Assign tells later leaders which connection of each claim is the latest. It changes no outcome.
type Assign struct{ Assignments []Assignment }

// Assignment gives claims their latest connection.
type Assignment struct {
	Connection uint64
	Claims     []uint64
}

// These stand in for a claim's latest connection. The values are stored.
const (
	// FirstConnection is the one that won the claim.
	FirstConnection uint64 = iota
	// NoConnection means that the worker is gone.
	NoConnection
)

// Add appends one claim.
func (a *Assign) Add(connection, secret uint64) {
	if n := len(a.Assignments); n == 0 || a.Assignments[n-1].Connection != connection {
		a.Assignments = append(a.Assignments, Assignment{Connection: connection})
	}
	last := &a.Assignments[len(a.Assignments)-1]
	last.Claims = append(last.Claims, secret)
}

//revive:disable:exported

func (*Heartbeat) Kind() Kind { return KindHeartbeat }
func (*Report) Kind() Kind    { return KindReport }
func (*Assign) Kind() Kind    { return KindAssign }
