package cluster

// FlushBeforeApply is consensus.Host's method of that name. Flush must still follow.
func (c *Cluster) FlushBeforeApply() (longApply bool) {
	return c.err == nil && c.host.FlushBeforeApply()
}
