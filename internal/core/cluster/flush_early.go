package cluster

// FlushBeforeApply is consensus.Host's method of that name. Flush must still follow.
func (c *Cluster) FlushBeforeApply() (longApply bool) {
	return c.err == nil && c.host.FlushBeforeApply()
}

// HoldFollowers is consensus.Host's method of that name.
func (c *Cluster) HoldFollowers(held bool) { c.host.HoldFollowers(held) }

// FollowersHaveEntries is consensus.Host's method of that name.
func (c *Cluster) FollowersHaveEntries() bool { return c.host.FollowersHaveEntries() }
