package returned

//go:generate go tool msgp -io=false -tests=false -unexported

// These records and keys are part of the stored format.

//msgp:tuple Record returnedSpan

// Record lists the jobs that are served before the rest of a bag.
type Record struct {
	Bag   string
	Spans []returnedSpan
}

// returnedSpan is jobs with the numbers [First, End), which have each come back this many times in a row.
type returnedSpan struct {
	First, End uint64
	Comebacks  uint8
}
