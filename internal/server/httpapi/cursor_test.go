package httpapi

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
)

func TestAListingStaysInTheSpaceThatItBeganIn(t *testing.T) {
	a := startNode(t)
	refill := func() {
		status, reply := a.do("POST", inDefault+"empty"+a.spaceID("default"), "")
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

func TestARequeueWithACursorPassesOverJobsThatAreParkedAgain(t *testing.T) {
	a := startNode(t)
	park := func() {
		claimed := decode[job](t, a.ok("claim", `{`+anyJob+`,"tries":1}`))
		a.expect("fail", `{"claim":"`+claimed.Claim+`","error":"broken"}`, `{"parked":true}`)
	}
	a.ok("out", `{"tuples":[["job",1],["job",2]]}`)
	park()
	park()
	total := 0
	for cursor := new(""); cursor != nil && total <= 2; {
		step := decode[struct {
			Cursor   *string
			Requeued int
		}](t, a.ok("requeue", `{`+anyJob+`,"max":1,"cursor":"`+*cursor+`"}`))
		if cursor, total = step.Cursor, total+step.Requeued; step.Requeued > 0 {
			park()
		}
	}
	require.Equal(t, 2, total)
}

func TestAMoveAndACancelWithACursorReachEveryMatch(t *testing.T) {
	a := startNode(t)
	a.ok("out", `{"tuples":[["job",1],["job",2],["job",3]]}`)
	a.ok("out", `{"tuple":["job",4],"delay_ms":3600000}`)
	walk := func(op, members string) (total int) {
		for cursor := new(""); cursor != nil; {
			step := decode[struct {
				Cursor         *string
				Moved, Removed int
			}](t, a.ok(op, `{`+anyJob+members+`,"max":2,"id":"`+rand.Text()+`","cursor":"`+*cursor+`"}`))
			cursor, total = step.Cursor, total+step.Moved+step.Removed
		}
		return total
	}
	require.Equal(t, 3, walk("move", `,"priority":2`))
	require.Equal(t, 4, walk("cancel", ""))
	require.Zero(t, walk("cancel", ""))
}

func TestAMoveAndACancelStayInTheSpaceOfTheirCursor(t *testing.T) {
	a := startNode(t)
	a.ok("out", `{"tuple":["job",1]}`)
	for op, members := range map[string]string{"move": `,"priority":2`, "cancel": ""} {
		step := func(cursor string) string {
			return `{` + anyJob + members + `,"id":"` + rand.Text() + `","cursor":"` + cursor + `"}`
		}
		cursor := decode[struct{ Cursor string }](t, a.ok(op, step(""))).Cursor
		status, reply := a.do("POST", inDefault+"empty"+a.spaceID("default"), "")
		require.Equal(t, http.StatusOK, status, reply)
		a.ok("out", `{"tuple":["job",1]}`)
		for range 2 * limits.HTTPSessionsPerToken {
			a.refused("POST", inDefault+op, step(cursor), http.StatusNotFound, "no_space", "emptied")
		}
		a.expect("count", `{`+anyJob+`}`, `{"waiting":1,"claimed":0,"parked":0,"delayed":0}`)
	}
}

func TestAWalkRefusesANullCursor(t *testing.T) {
	a := startNode(t)
	for operation, keys := range map[string]string{"requeue": "", "move": `,"priority":1`, "cancel": `,"id":"c"`} {
		a.refused("POST", inDefault+operation, `{`+anyJob+keys+`,"cursor":null}`, http.StatusBadRequest, "invalid", "after the last step")
	}
}
