package command

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Renew Expire Elapse Usage

// Renew proves that a claim is in force. With Alone, the claim is no longer shared.
type Renew struct {
	Request
	Claim uint64
	Alone bool
}

// Expire counts a failed try for each claim in Charged. The workers of Orphans are gone,
// which counts as a loss if the claim is still shared or has saved, and as a failed try if not.
type Expire struct{ Charged, Orphans []uint64 }

// Elapse tells later leaders how much of their time claims have used. It changes no outcome.
type Elapse struct {
	Claims []uint64
	Usages []Usage
}

// Usage is the time that a claim has used. The zero Usage leaves it all.
type Usage struct {
	// LeaseLeft is how many steps of a lease remain at most, or zero if the claim has just been renewed.
	LeaseLeft uint8
	// Aged is how many steps of its maximum age have passed at least.
	Aged uint8
}

// UsageSteps is into how many parts a Usage divides a lease or a maximum age.
const UsageSteps = 40

//revive:disable:exported

func (*Renew) Kind() Kind  { return KindRenew }
func (*Expire) Kind() Kind { return KindExpire }
func (*Elapse) Kind() Kind { return KindElapse }
