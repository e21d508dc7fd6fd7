package admin

import "fmt"

// Load is a load that is running or was interrupted. As is the first field of its tuples.
type Load struct {
	Space uint64 `json:"space"`
	As    string `json:"as"`
	File  string `json:"file"`
}

// Advice says what to do about the load.
func (l Load) Advice() string {
	return fmt.Sprintf("The load of %q as %q is unfinished. If it was interrupted, run it again, or give it up with load --abandon.", l.File, l.As)
}
