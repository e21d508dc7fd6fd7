package wire

// Size is what u counts towards the limit on a request's bytes.
func (u *Update) Size() int {
	return len(u.Pattern) + len(u.Operand) + len(u.Expected) + len(u.Initial)
}

// LargeHaulBytes is the size of a take's tuples from which its client should send the slot another
// request before it leaves, so that the shard can drop its copy. An OpAcknowledge with only a Space will do.
const LargeHaulBytes = 16 << 10
