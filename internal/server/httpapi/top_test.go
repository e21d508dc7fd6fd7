package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATopWarnsOfADiscardedTupleThatBelongsInIt(t *testing.T) {
	const scores = `"pattern":["score",{"any":"int"}]`
	a := startNode(t)
	noteOfTop := func(most string) string {
		return decode[struct{ Note string }](t, a.ok("top", `{`+scores+`,"field":1,"max":`+most+`}`)).Note
	}
	a.ok("set_bag", `{`+a.version()+scores+`,"keep":2,"field":1}`)
	a.ok("out", `{"tuples":[["score",10],["score",20],["score",30]]}`)
	require.Empty(t, noteOfTop("2"))
	a.ok("inp", `{"pattern":["score",30],"id":"wrong score"}`)
	require.Empty(t, noteOfTop("1"))
	require.Contains(t, noteOfTop("2"), "discarded a tuple with the value 10")
}
