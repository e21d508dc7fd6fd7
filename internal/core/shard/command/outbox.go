package command

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Deliver Delivered Overtake

// Deliver stores messages from the outbox of shard From. They are numbered from First.
// With a First and no messages, it says that none before First will come.
type Deliver struct {
	From     uint32
	First    uint64
	Messages []Message
}

// Skips reports whether d only moves its receiver's count on.
func (d *Deliver) Skips() bool { return d.First > 0 && len(d.Messages) == 0 }

// Overtake has all the groups' reports of shard From's outbox, from behind the number After up to the last of their Numbers. The
// outcome's Count is the number up to which the receiver has heard that shard's reports. It needs cluster version 7.
type Overtake struct {
	From    uint32
	After   uint64
	Numbers []uint64
	Reports []Message
}

// Kind implements Command.
func (*Overtake) Kind() Kind { return KindOvertake }

// Delivered drops the messages up to number Through from the outbox for shard To.
type Delivered struct {
	To      uint32
	Through uint64
}

//revive:disable:exported

func (*Deliver) Kind() Kind   { return KindDeliver }
func (*Delivered) Kind() Kind { return KindDelivered }
