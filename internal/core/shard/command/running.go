package command

// A message is running while its receiver has stored it, and one of its updates is pending there. The answer to a Deliver
// has the numbers of the sender's running messages as its Claims. These commands need cluster version 5. See machine/outbox/running.go.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Arrived AwaitRuns CarryOn

// Arrived is a Delivered that also gives, in order, the positions of all the messages that are running on shard To.
type Arrived struct {
	To      uint32
	Through uint64
	Running []uint64
}

// AwaitRuns is answered once any of these messages from shard From is not running. Its Claims are those that still are.
type AwaitRuns struct {
	From    uint32
	Numbers []uint64
}

// CarryOn is a Carry that also gives the numbers of the messages that are running on shard To.
type CarryOn struct {
	To      uint32
	Arrived uint64
	Running []uint64
}

//revive:disable:exported

func (*Arrived) Kind() Kind   { return KindArrived }
func (*AwaitRuns) Kind() Kind { return KindAwaitRuns }
func (*CarryOn) Kind() Kind   { return KindCarryOn }
