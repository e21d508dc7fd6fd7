package httpapi

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
)

const (
	inDefault = "/v1/spaces/default/"
	anyJob    = `"pattern":["job",{"any":"int"}]`
)

func TestEveryDescribedOperationWorks(t *testing.T) {
	a := startNode(t)
	exerciseTuples(a)
	exerciseRanges(a)
	exerciseUpdates(a)
	exerciseClaims(a)
	exerciseSchedules(a)
	exerciseHeld(a)
	exerciseBags(a)
	exerciseValues(a)
	exerciseSaves(a)
	exerciseWatch(a)
	exerciseSpaces(a)

	spec, err := description()
	require.NoError(t, err)
	var described []string
	for path, item := range spec.Paths.Map() {
		for method, operation := range item.Operations() {
			described = append(described, method+" "+path)
			require.True(t, a.succeeded[operation.OperationID], "%s was not exercised", operation.OperationID)
		}
	}
	require.ElementsMatch(t, described, slices.Collect(maps.Keys(endpoints())))
}

func exerciseBags(a *api) {
	const spread = `"pattern":["spread",{"any":"int"}]`
	narrow := decode[admin.BagSpan](a.t, a.ok("bag", `{`+spread+`}`))
	require.Equal(a.t, admin.Auto, narrow.Width)
	require.Len(a.t, narrow.Shards, 1)
	wide := decode[admin.BagSpan](a.t, a.ok("set_bag", `{`+a.version()+spread+`,"width":"wide"}`))
	require.Equal(a.t, admin.Wide, wide.Width)
	require.Greater(a.t, len(wide.Shards), 1)
	a.refused("POST", inDefault+"set_bag", `{`+a.version()+spread+`}`, 400, "invalid", "width")
	a.ok("out", `{"tuples":[["spread",1],["spread",2]]}`)
	a.refused("POST", inDefault+"set_bag", `{`+a.version()+spread+`,"keep":1}`, 400, "invalid", "would delete")
	a.refused("POST", inDefault+"set_bag", `{`+a.version()+spread+`,"keep":0}`, 400, "invalid", "keep")
	a.refused("POST", inDefault+"set_bag", `{`+a.version()+spread+`,"keep":1,"confirm":true,"id":"once"}`, 400, "invalid", `"id"`)
	capped := decode[admin.BagSpan](a.t, a.ok("set_bag", `{`+a.version()+spread+`,"keep":1,"field":1,"lowest":true,"confirm":true}`))
	require.Equal(a.t, admin.Cap{Keep: 1, Field: 1, Lowest: true}, capped.Cap)
	require.Zero(a.t, decode[admin.BagSpan](a.t, a.ok("set_bag", `{`+a.version()+spread+`,"keep":"all"}`)).Cap)
	a.refused("POST", inDefault+"bag", `{"pattern":["spread",1]}`, 400, "invalid", "a type in each other")
}

func exerciseWatch(a *api) {
	const hits = `"pattern":["hit",{"any":"int"}]`
	type page struct {
		Tuples [][]any
		Cursor string
	}
	a.ok("out", `{"tuples":[["hit",1],["hit",2]]}`)
	first := decode[page](a.t, a.ok("watch", `{`+hits+`,"max":1,"cursor":null}`))
	second := decode[page](a.t, a.ok("watch", `{`+hits+`,"cursor":"`+first.Cursor+`"}`))
	require.Equal(a.t, [][]any{{"hit", 1.0}, {"hit", 2.0}}, append(first.Tuples, second.Tuples...))
	a.refused("POST", inDefault+"watch", `{`+hits+`,"cursor":"`+second.Cursor+`","timeout_ms":50}`, 504, "timeout", "")
	a.refused("POST", inDefault+"watch", `{`+hits+`,"cursor":"AAAA"}`, 400, "invalid", "does not come from a watch")
}

func exerciseHeld(a *api) {
	const slow = `"pattern":["slow",{"any":"int"}]`
	type page struct {
		Jobs   []struct{ Claim, Host string }
		Cursor string
	}
	a.expect("held", `{`+slow+`}`, `{"cursor":null,"jobs":[]}`)
	a.ok("out", `{"tuples":[["slow",1],["slow",2]]}`)
	a.ok("claim", `{`+slow+`,"max":2,"lease_ms":600000}`)
	first := decode[page](a.t, a.ok("held", `{`+slow+`,"max":1}`))
	second := decode[page](a.t, a.ok("held", `{`+slow+`,"cursor":"`+first.Cursor+`"}`))
	require.Len(a.t, second.Jobs, 1)
	require.Empty(a.t, second.Cursor)
	for _, job := range slices.Concat(first.Jobs, second.Jobs) {
		a.expect("take_back", `{"claim":"`+job.Claim+`"}`, `{}`)
		a.refused("POST", inDefault+"take_back", `{"claim":"`+job.Claim+`"}`, 409, "claim_lost", "")
		a.refused("POST", inDefault+"finish", `{"claim":"`+job.Claim+`"}`, 409, "claim_lost", "")
	}
	a.expect("count", `{`+slow+`}`, `{"waiting":2,"claimed":0,"parked":0,"delayed":0}`)
	a.refused("POST", inDefault+"held", `{`+slow+`,"cursor":"AAAAAAAA"}`, 400, "invalid", "cursor")
	a.refused("POST", inDefault+"take_back", `{}`, 400, "invalid", "claim")
}

func exerciseRanges(a *api) {
	const scores = `"pattern":["r",{"any":"float","lt":-9}]`
	a.expect("top", `{`+scores+`,"field":1}`, `{"tuples":[]}`)
	a.expect("out", `{"tuples":[["r",-9.5],["r",-9.0],["r",-11.5]]}`, `{}`)
	a.expect("top", `{`+scores+`,"field":1}`, `{"tuples":[["r",-9.5],["r",-11.5]]}`)
	a.expect("top", `{`+scores+`,"field":1,"max":1,"lowest":true}`, `{"tuples":[["r",-11.5]]}`)
	a.expect("out", `{"tuples":[["mixed",-7.5],["mixed",-11]]}`, `{}`)
	a.refused("POST", inDefault+"top", `{"pattern":["mixed",{"any":"float"}],"field":1,"lowest":true}`, 400, "invalid", "among the best")
	a.expect("top", `{"pattern":["mixed",{"any":"float"}],"field":1,"lowest":true,"strict_types":true}`, `{"tuples":[["mixed",-7.5]]}`)
	a.expect("top", `{"pattern":["mixed",{"any":"any"}],"field":1,"lowest":true}`, `{"tuples":[["mixed",-11],["mixed",-7.5]]}`)
	a.refused("POST", inDefault+"top", `{`+scores+`}`, 400, "invalid", "field")
	a.expect("in", `{"id":"take-1",`+scores+`,"max":3}`, `{"tuples":[["r",-9.5],["r",-11.5]]}`)
	a.expect("in", `{"id":"take-2","pattern":["r",{"any":"float","ge":-9,"le":-9}]}`, `{"tuple":["r",-9.0]}`)
}

func exerciseTuples(a *api) {
	const odd = `["odd",9223372036854775807,1.0,-0.0,{"float":"nan"},{"bytes":"AP8="},"<é>",true]`
	a.expect("out", `{"tuple":`+odd+`}`, `{}`)
	a.expect("rd", `{"pattern":`+odd+`}`, `{"tuple":`+odd+`}`)
	a.expect("inp", `{"id":"take-3","pattern":`+odd+`}`, `{"tuple":`+odd+`}`)
	a.expect("out", `{"tuple":["kept"]}`, `{}`)
	a.expect("in", `{"pattern":["kept"],"id":"kept"}`, `{"tuple":["kept"]}`)
	a.expect("acknowledge", `{"pattern":["kept"],"id":"kept"}`, `{}`)
	_, repeated := a.do("POST", inDefault+"in", `{"pattern":["kept"],"id":"kept"}`)
	require.Contains(a.t, repeated, "was acknowledged")
	a.expect("rdp", `{"pattern":`+odd+`,"id":"unused"}`, `{"tuple":null}`)
	a.expect("inp", `{"id":"take-4",`+anyJob+`,"max":2}`, `{"tuples":[]}`)
	a.refused("POST", inDefault+"in", `{`+anyJob+`,"id":"take","timeout_ms":20}`, 504, "timeout", "")

	a.expect("out", `{"tuples":[]}`, `{}`)
	for range 2 {
		a.expect("out", `{"tuples":[["job",1],["job",2],["job",3],["job",4]],"id":"load"}`, `{}`)
		a.expect("in", `{`+anyJob+`,"id":"take"}`, `{"tuple":["job",1]}`)
	}
	a.refused("POST", inDefault+"out", `{"tuple":["job",9],"id":"load"}`, 409, "id_mismatch", "")
	a.expect("count", `{`+anyJob+`}`, `{"waiting":3,"claimed":0,"parked":0,"delayed":0}`)

	type page struct {
		Tuples [][]any
		Cursor string
	}
	var scanned [][]any
	for p, more := (page{}), true; more; more = p.Cursor != "" {
		p = decode[page](a.t, a.ok("scan", fmt.Sprintf(`{%s,"max":2,"cursor":%q}`, anyJob, p.Cursor)))
		require.LessOrEqual(a.t, len(p.Tuples), 2)
		scanned = append(scanned, p.Tuples...)
	}
	require.Equal(a.t, "[[job 2] [job 3] [job 4]]", fmt.Sprint(scanned))
	a.expect("in", `{"id":"take-5","pattern":[{"any":"any"},2]}`, `{"tuple":["job",2]}`)
	a.expect("in", `{"id":"take-6",`+anyJob+`,"max":5}`, `{"tuples":[["job",3],["job",4]]}`)
}

func exerciseUpdates(a *api) {
	const counter = `{"pattern":["n",{"any":"int"}],`
	a.expect("update", counter+`"kind":"add","field":1,"delta":2,"initial":["n",40]}`, `{"changed":true,"tuple":["n",42]}`)
	a.expect("update", counter+`"kind":"keep_max","field":1,"tuple":["n",7]}`, `{"changed":false,"tuple":["n",42]}`)
	a.expect("update", counter+`"kind":"keep_min","field":1,"tuple":["n",7]}`, `{"changed":true,"tuple":["n",7]}`)
	a.expect("update", counter+`"kind":"swap","expected":["n",7],"tuple":["n",0]}`, `{"changed":true,"tuple":["n",0]}`)
	a.expect("update", `{"pattern":["new",{"any":"int"}],"kind":"set","tuple":["new",1]}`, `{"changed":true,"tuple":["new",1]}`)
	a.expect("update", `{"pattern":["new",{"any":"int"}],"kind":"set","tuple":["new",2]}`, `{"changed":true,"tuple":["new",2]}`)
	a.expect("count", `{"pattern":["new",1]}`, `{"waiting":0,"claimed":0,"parked":0,"delayed":0}`)
}

func exerciseClaims(a *api) {
	claim := func(terms string) (string, job) {
		claimed := decode[job](a.t, a.ok("claim", `{`+anyJob+terms+`}`))
		return `{"claim":"` + claimed.Claim + `"`, claimed
	}
	a.ok("out", `{"tuple":["job",5]}`)
	lapsed, _ := claim(`,"lease_ms":1000`)
	held, second := claim(`,"tries":2`) // waits for the first lease to run out
	require.EqualValues(a.t, 1, second.Failures)
	a.refused("POST", inDefault+"finish", lapsed+`}`, 409, "claim_lost", "")
	a.expect("renew", held+`}`, `{}`)
	a.expect("fail", held+`,"error":"broken"}`, `{"parked":true}`)
	a.expect("parked", `{`+anyJob+`}`, `{"cursor":null,"jobs":[{"tuple":["job",5],"failures":2,"error":"broken"}]}`)
	a.expect("wait", `{`+anyJob+`}`, `{"parked":1}`)
	a.refused("POST", inDefault+"wait", `{"pattern":["later"],"after":[["job",5]]}`, 409, "no_jobs", "later")
	a.expect("wait", `{"pattern":["later"],"after":[["job",5]],"allow_empty":true}`, `{"parked":1}`)
	a.expect("requeue", `{`+anyJob+`}`, `{"requeued":1}`)

	batch := decode[struct{ Claims []job }](a.t, a.ok("claim", `{`+anyJob+`,"max":9}`))
	require.Len(a.t, batch.Claims, 1)
	a.expect("release", `{"claim":"`+batch.Claims[0].Claim+`"}`, `{}`)
	held, _ = claim("")
	for range 2 {
		a.expect("finish", held+`,"id":"finish","tuples":[["result",5]],
			"updates":[{"kind":"add","pattern":["n",{"any":"int"}],"field":1,"delta":1,"initial":["n",0]}]}`, `{}`)
	}
	a.expect("wait", `{`+anyJob+`}`, `{"parked":0}`)
	a.refused("POST", inDefault+"wait", `{`+anyJob+`,"after":[["earlier",{"any":"int"}]]}`, 409, "no_jobs", "earlier")
	a.expect("wait", `{`+anyJob+`,"after":[["earlier",{"any":"int"}]],"allow_empty":true}`, `{"parked":0}`)
	a.refused("POST", inDefault+"wait", `{`+anyJob+`,"after":[["result",{"any":"int"}]],"timeout_ms":20}`, 504, "timeout", "")
	a.expect("inp", `{"id":"take-7","pattern":["result",5],"max":2}`, `{"tuples":[["result",5]]}`)
	a.expect("rd", `{"pattern":["n",{"any":"int"}]}`, `{"tuple":["n",1]}`)
}

func exerciseSchedules(a *api) {
	const tasks = `"pattern":["task",{"any":"int"}]`
	a.expect("out", `{"tuple":["task",1]}`, `{}`)
	a.expect("out", `{"tuples":[["task",2]],"priority":5}`, `{}`)
	a.expect("out", `{"tuple":["task",3],"priority":9,"delay_ms":31622400000}`, `{}`)
	a.refused("POST", inDefault+"out", `{"tuple":["task",4],"priority":10}`, 413, "too_large", "limit of 9")
	a.refused("POST", inDefault+"out", `{"tuple":["task",4],"delay_ms":-1}`, 400, "invalid", "delay_ms")
	a.expect("count", `{`+tasks+`}`, `{"waiting":2,"claimed":1,"parked":0,"delayed":1}`)
	claim := func(priority string) string {
		reply := a.ok("claim", `{`+tasks+`}`)
		require.Contains(a.t, reply, priority)
		return `{"claim":"` + decode[job](a.t, reply).Claim + `",`
	}
	a.expect("finish", claim(`"priority":5`)+`"tuple":["task",5],"priority":1}`, `{}`)
	a.expect("fail", claim(`"priority":1`)+`"delay_ms":3600000}`, `{"parked":false}`)
	a.expect("move", `{`+tasks+`,"priority":7}`, `{"moved":1}`)
	a.expect("move", `{`+tasks+`,"priority":7}`, `{"moved":0}`)
	a.refused("POST", inDefault+"move", `{`+tasks+`}`, 400, "invalid", "a priority or another space")
	a.refused("POST", inDefault+"move", `{`+tasks+`,"to_space":"missing"}`, 404, "no_space", "missing")
	a.expect("release", claim(`"priority":7`)+`"delay_ms":3600000}`, `{}`)
	a.expect("count", `{`+tasks+`}`, `{"waiting":0,"claimed":3,"parked":0,"delayed":3}`)
	a.expect("out", `{"tuples":[["spare",1],["spare",2],["spare",3]]}`, `{}`)
	a.expect("out", `{"tuple":["spare",4],"delay_ms":3600000}`, `{}`)
	for _, removed := range []string{"1", "2", "0"} {
		a.expect("cancel", `{`+a.pin()+`"pattern":["spare",{"any":"int","gt":1}],"id":"c`+removed+`"}`, `{"removed":`+removed+`}`)
	}
	a.expect("count", `{"pattern":["spare",{"any":"int"}]}`, `{"waiting":1,"claimed":0,"parked":0,"delayed":0}`)
}

func exerciseSpaces(a *api) {
	contains := func(method, path, body, part string) {
		status, reply := a.do(method, path, body)
		require.Equal(a.t, 200, status, reply)
		require.Contains(a.t, reply, part)
	}
	contains("PUT", "/v1/spaces/screen", `{"keys":{"job":1}}`, `"name":"screen"`)
	a.refused("PUT", "/v1/spaces/screen", ``, 409, "exists", "")
	contains("POST", "/v1/spaces/screen/pause", `{`+a.version()+`"pattern":["job",{"any":"int"}]}`, `"paused":["(\"job\", ?int)"]`)
	a.refused("POST", "/v1/spaces/screen/claim", `{"pattern":["job",{"any":"int"}],"timeout_ms":10}`, 504, "timeout", "paused")
	contains("POST", "/v1/spaces/screen/unpause", `{`+a.version()+`"pattern":["job",{"any":"int"}]}`, `"name":"screen"`)
	contains("PATCH", "/v1/spaces/screen", `{`+a.version()+`"max_bytes":1000,"share":2}`, `"max_bytes":1000,"share":2,"bytes":0`)
	a.refused("PATCH", "/v1/spaces/screen", `{`+a.version()+`"max_bytes":-1}`, 400, "invalid", "a quota is")
	contains("GET", "/v1/spaces", ``, `"keys":{"job":1}`)
	for range 8 { // so that each of the node's sessions has the space's ID
		contains("POST", "/v1/spaces/screen/out", `{"tuple":["job",1]}`, `{}`)
	}
	contains("GET", "/v1/bags", ``, `"space":"screen","pattern":["job",{"any":"int"}],"text":"(\"job\", ?int)","waiting":8`)
	contains("POST", "/v1/spaces/screen/empty"+a.spaceID("screen"), ``, `{}`)
	for range 8 {
		contains("POST", "/v1/spaces/screen/count", `{`+anyJob+`}`, `"waiting":0`)
	}
	contains("DELETE", "/v1/spaces/screen"+a.spaceID("screen"), ``, `{}`)
	a.refused("POST", "/v1/spaces/screen/count", `{`+anyJob+`}`, 404, "no_space", "screen")
	contains("GET", "/v1/status", ``, `"leader":"`+a.addr)
	contains("GET", "/v1/targets", ``, `[{"targets":["`+a.addr+`"]}]`)
}

func TestBadRequestsNameTheCauseAndChangeNothing(t *testing.T) {
	a := startNode(t)
	a.ok("out", `{"tuple":["job",1]}`)
	for _, bad := range [][3]string{
		{"out", ``, `"tuples"`},
		{"out", `[]`, "expected an object"},
		{"out", `{"tuple":["job",2]`, "malformed JSON"},
		{"out", `{"tuple":["job",2]} {}`, "follows"},
		{"out", `{"tuple":["job",2],"tuple":["job",3]}`, "repeated"},
		{"out", `{"Tuple":["job",2]}`, `unknown key "Tuple"`},
		{"out", `{"tuple":["job",2],"tuples":[]}`, "either"},
		{"out", `{"tuple":["job",2],"id":""}`, "id: it is empty"},
		{"out", `{"tuple":["job",2],"id":7}`, "id: expected a string"},
		{"out", "{\"tuple\":[\"job\",2],\"id\":\"\xff\"}", "UTF-8"},
		{"out", `{"tuples":[["job",2],["job",null]]}`, "tuples[1]: field 1"},
		{"out", `{"tuple":["job",2],"id":"\ud800"}`, "id: it holds half of a surrogate pair"},
		{"out", `{"tuples":{}}`, "expected an array"},
		{"out", `{"tuple":["job",{"any":"int"}]}`, "wildcard"},
		{"out", `{"tuple":["job",9223372036854775808]}`, "64-bit"},
		{"in", `{}`, "pattern: this key is required"},
		{"in", `{"id":"take-8",` + anyJob + `,"timeout":5}`, "timeout_ms"},
		{"in", `{"id":"take-9",` + anyJob + `,"timeout_ms":-1}`, "timeout_ms: expected"},
		{"in", `{"id":"take-10",` + anyJob + `,"max":0}`, "max: expected"},
		{"claim", `{` + anyJob + `,"lease_ms":5}`, "lease_ms: expected a whole number from 1000"},
		{"claim", `{` + anyJob + `,"reads":[["param",{"field":2}]]}`, "read 0: the job has no field 2"},
		{"claim", `{` + anyJob + `,"reads":["param"]}`, "reads[0]"},
		{"finish", `{"claims":[]}`, "claims: it is empty"},
		{"finish", `{"claims":["x"],"claim":"x"}`, "either"},
		{"finish", `{"claims":["AAAAAAAAAAEAAAAAAAAAAAAAAAE","AAAAAAAAAAEAAAABAAAAAAAAAAE"]}`, "one claim request"},
		{"finish", `{"claim":"x"}`, "not a claim ID"},
		{"update", `{` + anyJob + `,"kind":"plus","field":1,"delta":1}`, `not "plus"`},
		{"update", `{` + anyJob + `,"kind":"add","delta":1}`, "field: this key is required"},
		{"scan", `{` + anyJob + `,"cursor":"!"}`, "cursor"},
		{"empty", `{` + anyJob + `}`, "unknown key"},
	} {
		a.refused("POST", inDefault+bad[0], bad[1], 400, "invalid", bad[2])
	}
	megabyte := `["job","` + strings.Repeat("x", 1e6) + `"]`
	a.refused("POST", inDefault+"out", `{"tuples":[`+strings.Repeat(megabyte+",", 4)+megabyte+`]}`, 413, "too_large", "tuples[4]")
	a.refused("POST", inDefault+"in", `{"id":"take-11",`+anyJob+`,"max":65537}`, 413, "too_large", "65536")
	a.refused("POST", inDefault+"take", `{`+anyJob+`}`, 404, "invalid", "inp")
	a.refused("GET", inDefault+"in", ``, 405, "invalid", "POST")
	a.expect("count", `{"pattern":["job",{"any":"any"}]}`, `{"waiting":1,"claimed":0,"parked":0,"delayed":0}`)
}

func TestKeysInTheQueryAreRefusedAndChangeNothing(t *testing.T) {
	h := startNode(t).handler()
	ask := func(operation, body string) *httptest.ResponseRecorder {
		reply := httptest.NewRecorder()
		h.ServeHTTP(reply, post(t.Context(), operation, body))
		return reply
	}
	require.Equal(t, http.StatusOK, ask("out", `{"tuple":["a"]}`).Code)
	require.Equal(t, http.StatusBadRequest, ask("out?id=a", `{"tuple":["a"]}`).Code)
	require.Equal(t, http.StatusBadRequest, ask("empty?pattern=b", "").Code)
	require.Contains(t, ask("count", `{"pattern":["a"]}`).Body.String(), `"waiting":1`)
}
