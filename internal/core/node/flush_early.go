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
