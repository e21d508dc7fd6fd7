package consensus

// A node that holds many claims takes a checkpoint only once a minute. After a restart it would replay that minute,
// with a full loop and no use to the others. So one that stops in an orderly way saves first.

// leastPartingBytes is the log that is replayed in about the time that a checkpoint takes.
const leastPartingBytes = 8 << 20

// SaveForRestart is called each tick until it is done. It gives up if checkpoints fail, since the log has everything.
func (h *Host) SaveForRestart() (done bool) {
	c := &h.checkpoints
	if !c.hasAskedToPart && !c.running {
		c.hasAskedToPart = true
		c.wanted = c.wanted || h.log.Stats().SyncedBytes-c.logBytes >= leastPartingBytes
	}
	return c.failing || !c.wanted && !c.running
}
