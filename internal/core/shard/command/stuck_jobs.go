package command

// These free a disk that is full of unfinished jobs' values, and need cluster version 5. See leader/values/stuck_jobs.go.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple PutWaits ListStuck StuckJob GiveBack

// PutWaits tells the home of a job's put that a full disk has refused one of its pieces.
type PutWaits struct {
	Space, Serial uint64
	Piece         uint32
}

// ListStuck is answered with StuckJobs in the Body. They are those that have values on any of the Shards.
type ListStuck struct {
	Shards []uint32
	// Of is how many shards the cluster has.
	Of uint32
}

// StuckJob is a job that holds values, and has waited long for room.
type StuckJob struct {
	Shard uint32
	Claim uint64
	// Stamp is when it was claimed.
	Stamp uint64
	// Bytes is about the size of its pieces on the shards that were asked about.
	Bytes uint64
}

// StuckJobs is the answer to ListStuck.
type StuckJobs []StuckJob

// GiveBack ends claims at no cost to their jobs, which dooms their values.
type GiveBack struct{ Claims []uint64 }

func (c *PutWaits) space() uint64 { return c.Space }

//revive:disable:exported

func (*PutWaits) Kind() Kind  { return KindPutWaits }
func (*ListStuck) Kind() Kind { return KindListStuck }
func (*GiveBack) Kind() Kind  { return KindGiveBack }
