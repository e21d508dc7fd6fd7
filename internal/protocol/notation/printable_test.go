package notation

import (
	"strconv"
	"testing"
	"unicode"
)

func TestRememberedAnswersAreThoseOfIsPrint(t *testing.T) {
	for r := range rune(unicode.MaxRune + 1) {
		if isPrint(r) != strconv.IsPrint(r) {
			t.Fatalf("%U", r)
		}
	}
}
