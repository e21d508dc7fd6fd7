package command

import "github.com/shardline/shardline/internal/protocol/bill"

// This command needs cluster version 6. See docs/internals/bill.md.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple PostAccounts PostedAccount FleetSpeed Posted

// PostAccounts brings a space's bill up to date with what one gateway has heard. It may be repeated. The answer's Body is a Posted.
type PostAccounts struct {
	Space    uint64
	Accounts []PostedAccount
	// PatienceMillis is how long their open time counts as in progress, unless their loops are heard again.
	PatienceMillis uint64
	// IsPartial says that a client without an account has finished a job.
	IsPartial bool
	// Speeds are only for the leader.
	Speeds []FleetSpeed
}

// PostedAccount is a loop's account, or what its gateway has made of it once the loop was gone.
type PostedAccount struct {
	bill.Account `msg:"account"`
	// Revision counts the gateway's changes to the account of this Serial.
	Revision uint64
}

// Follows reports whether a takes the place of another with the same ID.
func (a *PostedAccount) Follows(other *PostedAccount) bool {
	return a.Serial > other.Serial || a.Serial == other.Serial && a.Revision > other.Revision
}

// FleetSpeed is that of one loop, or the usual one of all the loops whose patterns have the hash Fleet.
type FleetSpeed struct {
	Fleet, Loop uint64
	Speed       bill.Speed
}

// Posted answers a PostAccounts.
type Posted struct {
	// IsBusy says that some job of the space is running.
	IsBusy bool
	// Usual has the fleets of the command's Speeds.
	Usual []FleetSpeed
}

//revive:disable:exported

func (*PostAccounts) Kind() Kind { return KindPostAccounts }
