package command

// These commands need cluster version 4. See leader/match/paused_bags.go.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple ReserveJob WatchJobs

// ReserveJob is a Reserve, or with IsQueue a Queue, that passes over paused bags.
type ReserveJob struct {
	Query
	IsQueue bool
}

// WatchJobs is a Watch that passes over paused bags. It gets Missed if those change. It needs cluster version 5.
type WatchJobs struct{ Query }

//revive:disable:exported

func (*ReserveJob) Kind() Kind { return KindReserveJob }
func (*WatchJobs) Kind() Kind  { return KindWatchJobs }
