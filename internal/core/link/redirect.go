package link

// Redirect gives the call's further notices and its answer to another handler, which may be nil.
func (c *Call) Redirect(handler Handler) {
	if !c.withdrawn {
		c.handler = handler
	}
}
