package command

import "github.com/tinylib/msgp/msgp"

// Turn is how a node of release 0.5 asks whether a move may make its next batch. The answer is always yes, so nothing in it is read.
type Turn struct{ msgp.Raw }

//revive:disable:exported

func (*Turn) Kind() Kind { return KindTurn }
