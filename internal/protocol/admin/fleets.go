package admin

// BagsQuery is the optional request of [ListBags].
type BagsQuery struct {
	// Fleets asks for those too, which takes a word with every gateway.
	Fleets bool `json:"fleets,omitempty"`
}

// Fleet is the worker loops that claim by one encoded pattern.
type Fleet struct {
	Space   uint64 `json:"space"`
	Pattern []byte `json:"pattern"`
	SlotUse
}

// SlotUse is what workers have last reported.
type SlotUse struct {
	Workers int64   `json:"workers"`
	Slots   float64 `json:"slots"`
	// BusySlots is a mean over some seconds.
	BusySlots float64 `json:"busy_slots"`
	// The rest count from when each node started. WastedMillis is the time of the runs that failed, were stopped, or died with their workers.
	Joined       uint64 `json:"joined"`
	Left         uint64 `json:"left"`
	WastedMillis uint64 `json:"wasted_ms"`
}

// Add adds another node's share.
func (u *SlotUse) Add(other SlotUse) {
	u.Workers, u.Slots, u.BusySlots = u.Workers+other.Workers, u.Slots+other.Slots, u.BusySlots+other.BusySlots
	u.Joined, u.Left, u.WastedMillis = u.Joined+other.Joined, u.Left+other.Left, u.WastedMillis+other.WastedMillis
}
