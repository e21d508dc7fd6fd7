package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
)

func TestAListingStaysInTheSpaceThatItBeganIn(t *testing.T) {
	a := startNode(t)
	refill := func() {
		status, reply := a.do("POST", inDefault+"empty", "")
		require.Equal(t, http.StatusOK, status, reply)
		a.ok("out", `{"tuples":[["job",0],["job",1],["job",2],["job",3],["job",4],["job",5],["job",6],["job",7]]}`)
	}
	page := func(cursor string) string { return fmt.Sprintf(`{%s,"max":1,"cursor":%q}`, anyJob, cursor) }
	next := func(cursor string) string {
		return decode[struct{ Cursor string }](t, a.ok("scan", page(cursor))).Cursor
	}
	for range limits.HTTPSessionsPerToken { // each session learns the space's first ID
		a.ok("count", `{`+anyJob+`}`)
	}
	refill()
	cursor := next("")
	for range limits.HTTPSessionsPerToken {
		cursor = next(cursor)
	}
	require.NotEmpty(t, cursor)

	refill()
	for range 2 * limits.HTTPSessionsPerToken {
		a.refused("POST", inDefault+"scan", page(cursor), http.StatusNotFound, "no_space", "emptied")
	}
}
