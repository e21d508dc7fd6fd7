package wire

// EndsWalk reports whether this is the last reply to a move, cancel or requeue that has Walk. Before
// cluster version 6 a move or cancel gets no cursor, and ends with a request that finds no match.
func (r *Reply) EndsWalk() bool { return r.Walked || r.Count == 0 && len(r.Cursor) == 0 }
