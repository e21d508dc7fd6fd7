package wire

//go:generate go tool msgp -io=false -tests=false

// SlotReport is the Body of an OpPing by which a worker loop says how its slots are used. The request's Space and Pattern are the loop's.
type SlotReport struct {
	// Loop tells a connection's loops apart.
	Loop uint32 `msg:"loop"`
	// Slots is how many it has. The loops of a worker of several spaces share its idle ones evenly.
	Slots   float64 `msg:"slots,omitempty"`
	IsLast  bool    `msg:"last,omitempty"`
	IsFirst bool    `msg:"first,omitempty"`
	// Busy is how many slots have run a job since the last report, in the mean.
	Busy float64 `msg:"busy,omitempty"`
	// WastedMillis is the time of the runs that have since ended without a result.
	WastedMillis uint64 `msg:"wasted_ms,omitempty"`
	// RunningMillis is the time of those that are under way, which is wasted if the worker dies.
	RunningMillis uint64 `msg:"running_ms,omitempty"`
}
