package command

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/shard/policy"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple SetPolicy Pause AskPermits BorrowShare

// SetPolicy brings a shard a space's policy. It needs cluster version 6.
type SetPolicy struct {
	Policy policy.Policy
	// Trimmed is empty, or the signature of a bag. The answer then waits until the shard has dropped what that bag's cap does not keep.
	Trimmed string
}

// AskPermits asks the keeper of a bag's rate for permits to start its jobs, and waits for at least one. The answer has
// their number as its Count, and as its Stock the milliseconds for which the call waited. It needs cluster version 6.
type AskPermits struct {
	Space     uint64
	Signature string
	// Jobs is the most that the caller can use. With 0, the call only brings Returned.
	Jobs uint64
	// Returned counts permits that were not used, or below 0, jobs that have started without one.
	Returned int64
}

// Kind implements Command.
func (*AskPermits) Kind() Kind { return KindAskPermits }

func (c *AskPermits) space() uint64 { return c.Space }

// BorrowShare asks a shard to lend Keeper its share of a wide bag's rate. It is Done, or gets None. It needs cluster version 7.
// The answer's Stock is for how many milliseconds no other keeper has had that share.
type BorrowShare struct {
	Space     uint64
	Signature string
	Keeper    uint32
}

// Kind implements Command.
func (*BorrowShare) Kind() Kind { return KindBorrowShare }

func (c *BorrowShare) space() uint64 { return c.Space }

// Pause stands in for SetPolicy before cluster version 6. It has only the patterns of the paused bags, end to end.
type Pause struct {
	Space, Cluster, Catalog uint64
	Patterns                string
}

// PauseOf returns as much of a policy as release 0.5 knows.
func PauseOf(p *policy.Policy) *Pause {
	c := &Pause{Space: p.Space, Cluster: p.Cluster, Catalog: p.Catalog}
	for _, rule := range p.Jobs {
		c.Patterns += rule.Bags
	}
	return c
}

// Over returns the partial policy that c makes of an earlier one.
func (c *Pause) Over(earlier *policy.Policy) *policy.Policy {
	p := *earlier
	p.Space, p.Cluster, p.Catalog, p.IsPartial, p.Jobs = c.Space, c.Cluster, c.Catalog, true, nil
	for rest := []byte(c.Patterns); len(rest) > 0; {
		after, err := msgp.Skip(rest)
		if err != nil { // No catalog makes such a pattern.
			break
		}
		p.Jobs, rest = append(p.Jobs, policy.JobRule{Bags: string(rest[:len(rest)-len(after)])}), after
	}
	return &p
}

// SetCapOf returns the command that sets one of a policy's caps.
func SetCapOf(space uint64, c policy.Cap) *SetCap {
	return &SetCap{Bag{Space: space, Signature: []byte(c.Signature)}, Cap{c.Serial, c.Keep, c.Field, c.Lowest}}
}

func (c *SetPolicy) space() uint64 { return c.Policy.Space }
func (c *Pause) space() uint64     { return c.Space }

//revive:disable:exported

func (*SetPolicy) Kind() Kind { return KindSetPolicy }
func (*Pause) Kind() Kind     { return KindPause }
