package leader

// Timers counts those of the first leader.
func (h *Host) Timers() int { return h.leaders[0].leases.Timers() }
