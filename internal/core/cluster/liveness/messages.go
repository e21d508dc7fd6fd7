package liveness

//go:generate go tool msgp -io=false -tests=false

//msgp:tuple Heartbeat

// Heartbeat passes between nodes that share a group.
type Heartbeat struct {
	Boot uint64
	// Serial grows with each heartbeat. Echo is the last one heard from the receiver.
	Serial, Echo uint64
	// Millis is the sender's interval between heartbeats.
	Millis  uint32
	Version uint64
	// Urgent asks for a heartbeat in return at once. A Reply needs none.
	Urgent, Reply bool
	// Resigning is set while the sender is stopping.
	Resigning, DiskFull bool
}

// Timing measures the round trip to a peer, which sends it back at once as an Echo.
type Timing struct {
	// SentAt is the first sender's clock, in nanoseconds.
	SentAt int64
	Echo   bool
	// Copy is set on a second sending, which is not answered.
	Copy bool
	// Lossy is set in an Echo if its connection loses packets.
	Lossy bool
	// Verdict is set while the sender finds the receiver slow.
	Verdict *Slowness
	// Delay is set while every round trip to the receiver is longer than it used to be.
	Delay *Slowness `msg:",omitempty"`
}

// Slowness compares the round trips to one node with those to others, in nanoseconds.
type Slowness struct {
	RoundTrip, Usual int64
	// Lossy says that RoundTrip includes the resending of a lost packet.
	Lossy bool
}
