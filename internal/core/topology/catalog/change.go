package catalog

// Kind says what a Change does.
type Kind uint8

// The kinds of change, with the fields that each reads. All are safe to repeat.
const (
	// Join adds Member. It takes over the replicas of a member with its address.
	Join Kind = iota + 1
	// Relocate gives Member.ID the address and zone of Member.
	Relocate
	// Drain and Remove act on Member.ID, or if that is zero, on the only member at Member.Addr.
	Drain
	Remove
	// Retarget gives Group new Voters, if it is still at Epoch.
	Retarget
	// Settle records that Group has reached the Voters of Epoch, as Settled.
	Settle
	// CreateSpace reads Space.Name and Space.Keys. DropSpace and EmptySpace read Space.ID.
	CreateSpace
	DropSpace
	EmptySpace
	// PutSetting and DeleteSetting read Setting.
	PutSetting
	DeleteSetting
	// Reinstate gives Member.ID, which was replaced, its place back from its successor.
	Reinstate
	// Raise sets the cluster version to ClusterVersion, if that is higher.
	Raise
	// Vacate records that Member.ID, which is leaving, has no replica of any shard. It needs version 3.
	Vacate
	// SetBag gives Bag its Width or Cap, and ListBag its Token if it has none. They need version 4.
	SetBag
	ListBag
	// SetSpace gives the space named Space.Name the MaxBytes and Share that are set. It needs version 4.
	SetSpace
	// Pause and Unpause change the Paused of the space named Space.Name by Pattern. They need version 4.
	Pause
	Unpause
	// DecideCap ends the open intent of Bag that has the serial of Bag.Intent, as that IsRefused or not. It needs version 6.
	DecideCap
	// SetReplicas has every group change to Replicas voters. It needs version 6.
	SetReplicas
	// EndPauses ends the pause of Pattern in the space named Space.Name, if that lasts no longer than Until. It needs version 6.
	EndPauses
)

// Change is one command to the catalog.
type Change struct {
	Kind    Kind           `msg:"k"`
	Member  *Member        `msg:"m,omitempty"`
	Group   uint32         `msg:"g,omitempty"`
	Epoch   uint32         `msg:"e,omitempty"`
	Settled *Configuration `msg:"s,omitempty"`
	Voters  []uint64       `msg:"v,omitempty"`
	Space   *Space         `msg:"space,omitempty"`
	// LeastID is the lowest ID that a space may get from this change. It needs version 3.
	LeastID uint64 `msg:"least,omitempty"`
	// Request, unless it is zero, makes a change that goes by a name take effect once. It needs version 2.
	Request uint64   `msg:"r,omitempty"`
	Setting *Setting `msg:"setting,omitempty"`
	// Given must all hold for a PutSetting, with no Value for an absent setting. It needs version 3.
	Given []Setting `msg:"given,omitempty"`
	Bag   *Bag      `msg:"bag,omitempty"`

	MaxBytes *int64 `msg:"max_bytes,omitempty"`
	Share    *int   `msg:"share,omitempty"`
	Pattern  string `msg:"pattern,omitempty"`
	// Until is in Unix milliseconds. A Pause without it lasts until an Unpause. It needs version 6.
	Until int64 `msg:"until,omitempty"`
	// ForMillis is the length of such a pause.
	ForMillis int64 `msg:",omitempty"`
	// Seen is the admin.Version of a choice. Only the catalog's leader reads it. It needs version 6.
	Seen uint64 `msg:"seen,omitempty"`

	ClusterVersion uint32 `msg:"version,omitempty"`
	Replicas       int    `msg:"replicas,omitempty"`
}

// Entry is one entry of the catalog's log. It makes one new version.
type Entry struct {
	// Genesis is the first version, which the founder gave out before the group had a log.
	Genesis *State   `msg:"genesis,omitempty"`
	Changes []Change `msg:"changes,omitempty"`
	// Successor is the first version of the next generation. It ends this log, and needs version 3.
	Successor *State `msg:"successor,omitempty"`
}
