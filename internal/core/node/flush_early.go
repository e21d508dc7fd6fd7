package node

// FlushBackEarly may come just before FlushBack. It reports ready if FlushBack has much to apply,
// so that the messages so far should leave first. Err is then nil. For mailed, see FlushBack.
func (n *Node) FlushBackEarly() (ready, mailed bool) {
	b := &n.back
	b.open()
	b.links.Flush()
	b.host.Flush()
	if !b.FlushBeforeApply() || b.Err() != nil {
		return false, false
	}
	b.links.Flush()
	return true, b.passTo(&b.front.mailbox)
}

// FlushBackLeaders may come just before FlushBack. If followers have entries to apply, it does all of
// FlushBack but that, and reports ready: the messages so far should leave first. Err is then nil.
func (n *Node) FlushBackLeaders() (ready, mailed bool) {
	b := &n.back
	if !b.FollowersHaveEntries() {
		return false, false
	}
	b.HoldFollowers(true)
	_, mailed = b.flush()
	b.HoldFollowers(false)
	return b.Err() == nil, mailed
}
