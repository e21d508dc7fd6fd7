package wire

// IsKeepBest reports whether u is a KeepMax or a KeepMin.
func (u *Update) IsKeepBest() bool { return u.Kind == KeepMax || u.Kind == KeepMin }
