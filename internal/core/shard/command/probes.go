package command

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Watch Mark Recheck

// Watch is a waiting Read that also sends Dry, with a token, when it starts to wait.
type Watch struct {
	Query
	// InProgress takes claimed and finishing jobs for matches too.
	InProgress bool
	// Marked has a Mark logged first, unless one of this pattern has just been.
	Marked bool
}

// Mark notes the place in the log where a Watch began, so that later leaders can answer its Recheck.
type Mark struct {
	Query
	Token uint64
}

// Recheck answers None if the Watch whose Dry notice had Token still waits or its Mark still
// stands, and Missed otherwise.
type Recheck struct{ Space, Token uint64 }

func (c *Recheck) space() uint64 { return c.Space }

//revive:disable:exported

func (*Watch) Kind() Kind   { return KindWatch }
func (*Mark) Kind() Kind    { return KindMark }
func (*Recheck) Kind() Kind { return KindRecheck }
