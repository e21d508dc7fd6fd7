package gateway

// NoteHeldFrames says whether the node has read large frames that it does not let in yet. States may have pieces among them.
func (g *Gateway) NoteHeldFrames(are bool) { g.wiring.values.NoteHeldFrames(are) }
