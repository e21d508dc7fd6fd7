package tabular

import "regexp"

const smartsAtom, smartsBonds = `(?:Cl|Br|[BCNOPSFIAbcnopsa*[])`, `(?:!*[-=#:~@/\\][,;&]?)*`

var (
	// A step outside brackets ends with an atom, the number of a ring, or the end of a branch.
	smartsStep = regexp.MustCompile(`^(?:(?:\.|>>?)?\(?` + smartsBonds + smartsAtom + `|` + smartsBonds + `(\d|%\d\d)|\))`)
	// Inside brackets, a parenthesis opens only after a dollar sign, so no function can be called there.
	smartsPrimitives = regexp.MustCompile(`^[-+A-Za-z\d#@!&,;:*?^{}]*(?:\$\(|\])`)
)

// isSMARTS reports whether a whole text has the syntax of SMARTS. Its atoms cannot spell a link, or a function
// that reaches outside a spreadsheet.
func isSMARTS(text []byte) bool {
	var open []byte
	rings := map[string]int{}
	for len(text) > 0 {
		step := smartsStep
		if len(open) > 0 && open[len(open)-1] == '[' {
			step = smartsPrimitives
		}
		found := step.FindSubmatch(text)
		if found == nil {
			return false
		}
		if len(found) > 1 && found[1] != nil {
			rings[string(found[1])]++
		}
		text = text[len(found[0]):]
		for _, c := range found[0] {
			switch c {
			case '(', '[':
				open = append(open, c)
			case ')', ']':
				if len(open) == 0 {
					return false
				}
				open = open[:len(open)-1]
			}
		}
	}
	for _, ends := range rings {
		if ends%2 != 0 {
			return false
		}
	}
	return len(open) == 0
}
