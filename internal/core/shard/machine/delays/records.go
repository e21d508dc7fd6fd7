package delays

//go:generate go tool msgp -io=false -tests=false -unexported

// These records and keys are part of the stored format.

//msgp:tuple DelayCounter

// DelayCounter counts a space's delayed tuples and their timers.
type DelayCounter struct{ Space, Tuples, Timers uint64 }
