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

func TestATopWarnsOfDiscardsUnderAnEarlierRanking(t *testing.T) {
	const scores, right = `"pattern":["score",{"any":"float"},{"any":"int"}]`, `,"field":1,"lowest":true`
	for _, wrong := range []string{`,"field":1`, `,"field":2,"lowest":true`} {
		for _, correction := range []string{`,"keep":1,"confirm":true` + right, `,"keep":"all"`} {
			t.Run(wrong+correction, func(t *testing.T) {
				a := startNode(t)
				a.ok("set_bag", `{`+a.version()+scores+`,"keep":1`+wrong+`}`)
				a.ok("out", `{"tuples":[["score",-12.5,2],["score",-1.5,1]]}`)
				a.ok("set_bag", `{`+a.version()+scores+correction+`}`)
				require.Contains(t, decode[struct{ Note string }](t, a.ok("top", `{`+scores+right+`,"max":1}`)).Note, "an earlier cap has discarded")
			})
		}
	}
}
