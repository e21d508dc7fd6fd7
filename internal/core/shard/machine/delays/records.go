package delays

//go:generate go tool msgp -io=false -tests=false -unexported

// These records and keys are part of the stored format.

//msgp:tuple DelayCounter

type DelayCounter struct{ Space, Tuples, Timers uint64 }
