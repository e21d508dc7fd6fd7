package command

// These need cluster version 4. See journal/requests/best-n.md.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Cap SetCap Trim Describe BarClaims

// Cap has a shard keep only the best Keep waiting tuples of a bag: those whose Field is highest, or else Lowest. A Keep of zero keeps all.
type Cap struct {
	// Serial rises with each of the owner's choices. A shard follows the highest that it has heard of.
	Serial      uint64
	Keep, Field uint32
	Lowest      bool
}

// SetCap brings a shard a bag's Cap, which from version 6 on a SetPolicy does. It is answered once the shard has dropped what that does not keep.
type SetCap struct {
	Bag
	Cap Cap
}

// Trim ranks the next Max of the tuples that are older than their bag's cap, and drops those that lose.
type Trim struct {
	Bag
	Max uint32
}

// BarClaims has a shard refuse the claims of a bag that is about to get a cap, until it hears of one with a Serial above
// After. It is Missed if the bag has been claimed from. It needs cluster version 5.
type BarClaims struct {
	Bag
	After uint64
	// In version 5, Attempt names the bar, and Lifts takes it away again. From version 7 on, Lifts ends the bars up to After.
	Attempt uint64
	Lifts   bool
}

// Describe is answered with a Description.
type Describe struct{ Bag }

// Description is what one shard knows of a bag.
type Description struct {
	Cap Cap `msg:"c"`
	// Tuples counts those that are not parked.
	Tuples uint64 `msg:"t,omitempty"`
	// HasJobs says that some of the bag's tuples have been claimed.
	HasJobs bool `msg:"j,omitempty"`
}

//revive:disable:exported

func (*SetCap) Kind() Kind    { return KindSetCap }
func (*Trim) Kind() Kind      { return KindTrim }
func (*Describe) Kind() Kind  { return KindDescribe }
func (*BarClaims) Kind() Kind { return KindBarClaims }
