package wire

// Size is what u counts towards the limit on a request's bytes.
func (u *Update) Size() int {
	return len(u.Pattern) + len(u.Operand) + len(u.Expected) + len(u.Initial)
}
