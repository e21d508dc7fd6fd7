package admin

import "fmt"

// AnyName stands for the name of a load that has not read it yet, and so holds back every wait of its space.
const AnyName = ""

// Load is a load that is running or was interrupted. As is the first field of its tuples.
type Load struct {
	Space uint64 `json:"space"`
	As    string `json:"as"`
	File  string `json:"file"`
}

// Advice says what to do about the load.
func (l Load) Advice() string {
	if l.As == AnyName {
		return fmt.Sprintf("The load of %q has no name yet, so it holds back every wait. If it was interrupted, run it again, or give it up with load --abandon.", l.File)
	}
	return fmt.Sprintf("The load of %q as %q is unfinished. If it was interrupted, run it again, or give it up with load --abandon.", l.File, l.As)
}
