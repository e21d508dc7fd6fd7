package wire

// IsKeepBest reports whether u is a KeepMax or a KeepMin.
func (u *Update) IsKeepBest() bool { return u.Kind == KeepMax || u.Kind == KeepMin }

// MayHaveOperands reports whether u's Operand may be a batch. That holds in a finish, from version 4
// on. It stands for this update with each of the batch's tuples in turn.
func (u *Update) MayHaveOperands() bool { return u.IsKeepBest() || u.Kind == Add }
