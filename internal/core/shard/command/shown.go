package command

import "github.com/tinylib/msgp/msgp"

// Shown is what a leader says of its claims, for display.
//
// Release 0.3 reads it only with two fields, and 0.4 only with four. So it is read in either shape, and written in that of the cluster version.
type Shown struct {
	// Description answers a Describe.
	Description *Description
	// Followed comes with the answer to a Follow.
	Followed *Followed
	Held     []HeldJob
	Activity []Activity
	// AtVersion3 has it written without the first two.
	AtVersion3 bool `msg:"-"`
}

// MarshalMsg implements msgp.Marshaler.
func (s *Shown) MarshalMsg(dst []byte) ([]byte, error) {
	if s.AtVersion3 {
		return (&shown3{s.Held, s.Activity}).MarshalMsg(dst)
	}
	return (*shown4)(s).MarshalMsg(dst)
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (s *Shown) UnmarshalMsg(data []byte) ([]byte, error) {
	if fields, _, _ := msgp.ReadArrayHeaderBytes(data); fields != 2 { // The decoder reports a bad header.
		return (*shown4)(s).UnmarshalMsg(data)
	}
	var old shown3
	rest, err := old.UnmarshalMsg(data)
	*s = Shown{Held: old.Held, Activity: old.Activity, AtVersion3: true}
	return rest, err
}

// Msgsize implements msgp.Sizer.
func (s *Shown) Msgsize() int { return (*shown4)(s).Msgsize() }
