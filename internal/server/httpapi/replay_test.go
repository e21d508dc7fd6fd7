package httpapi

import (
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	lab      = "/v1/spaces/lab"
	inLab    = "POST /v1/spaces/{space}/"
	anyScore = `"pattern":["score",{"any":"int"}]`
)

// replays has requests for each route that names a space and may change it. PIN, SPACE_ID, VERSION, CLAIM and CURSOR
// stand for what the caller had read. Text before a bar is the URL's query.
var replays = map[string][]string{
	inLab + "out":               {`{PIN"tuple":["job",9]}`},
	inLab + "in":                {`{PIN JOBS,"id":"a"}`},
	inLab + "inp":               {`{PIN JOBS,"id":"a"}`},
	inLab + "acknowledge":       {`{PIN JOBS,"id":"taken"}`},
	inLab + "update":            {`{PIN JOBS,"kind":"add","field":1,"delta":100}`},
	inLab + "claim":             {`{PIN JOBS}`},
	inLab + "finish":            {`{"claim":"CLAIM","tuple":["job",9]}`},
	inLab + "release":           {`{"claim":"CLAIM"}`},
	inLab + "fail":              {`{"claim":"CLAIM"}`},
	inLab + "renew":             {`{"claim":"CLAIM"}`},
	inLab + "take_back":         {`{"claim":"CLAIM"}`},
	inLab + "save":              {`?serial=1|state`},
	inLab + "values":            {`SPACE_ID|value`},
	inLab + "requeue":           {`{PIN JOBS}`, `{JOBS,"cursor":"CURSOR"}`},
	inLab + "move":              {`{PIN JOBS,"to_space":"default"}`, `{JOBS,"to_space":"default","cursor":"CURSOR"}`},
	inLab + "cancel":            {`{PIN JOBS,"id":"a"}`, `{JOBS,"id":"a"}`, `{JOBS,"id":"a","cursor":"CURSOR"}`},
	inLab + "set_bag":           {`{VERSION` + anyScore + `,"keep":1,"field":1,"confirm":true}`, `{VERSION JOBS,"require_tag":"v1"}`, `{VERSION JOBS,"rate":1}`},
	inLab + "pause":             {`{VERSION JOBS}`},
	inLab + "unpause":           {`{VERSION"pattern":["paused"]}`},
	inLab + "empty":             {`SPACE_ID|`},
	"PATCH /v1/spaces/{space}":  {`{VERSION"max_bytes":1}`},
	"DELETE /v1/spaces/{space}": {`SPACE_ID|`},

	// These change nothing, but their answers must not mix two spaces.
	inLab + "scan":   {`{JOBS,"max":1,"cursor":"CURSOR"}`},
	inLab + "parked": {`{PIN JOBS}`},
	inLab + "held":   {`{PIN JOBS}`},
	inLab + "watch":  {`{JOBS,"max":1,"cursor":"CURSOR"}`},
	inLab + "rd":     {`{PIN JOBS}`},
	inLab + "rdp":    {`{PIN JOBS}`},
	inLab + "count":  {`{PIN JOBS}`},
	inLab + "top":    {`{PIN JOBS,"field":1}`},
	inLab + "bag":    {`{PIN JOBS}`},
	inLab + "wait":   {`{PIN"pattern":["none"],"allow_empty":true}`},

	"PUT /v1/spaces/{space}": nil, // It leaves a space that exists as it is.
}

// pin returns the key and value that name the default space as it is now, with a comma.
func (a *api) pin() string { return pinOf(a.spaceID("default")) }

func pinOf(query string) string {
	return `"space_id":` + strings.TrimPrefix(query, "?space_id=") + `,`
}

func (a *api) must(method, path, body string) string {
	a.t.Helper()
	status, reply := a.do(method, path, body)
	require.Equal(a.t, http.StatusOK, status, reply)
	return reply
}

// beginCampaign fills the space lab, and returns a claim.
func (a *api) beginCampaign() string {
	a.must("POST", lab+"/out", `{"tuples":[["job",1],["job",2],["job",3],["job",4],["job",5],["score",1],["score",2]]}`)
	claim := func() string {
		return decode[job](a.t, a.must("POST", lab+"/claim", `{`+anyJob+`,"tries":1,"lease_ms":600000}`)).Claim
	}
	a.must("POST", lab+"/fail", `{"claim":"`+claim()+`"}`)
	a.must("POST", lab+"/inp", `{`+anyJob+`,"id":"taken"}`)
	a.must("POST", lab+"/pause", `{"version":"`+a.versionOfLab()+`","pattern":["paused"]}`)
	return claim()
}

func (a *api) versionOfLab() string {
	return decode[struct{ Version string }](a.t, a.must("GET", lab, "")).Version
}

func (a *api) stateOfLab() (state []any) {
	for _, op := range []string{"scan", "count", "bag"} {
		state = append(state, a.must("POST", lab+"/"+op, `{`+anyJob+`}`), a.must("POST", lab+"/"+op, `{`+anyScore+`}`))
	}
	space := decode[map[string]any](a.t, a.must("GET", lab, ""))
	delete(space, "version")
	return append(state, space, a.must("GET", lab+"/values", ""), a.must("POST", lab+"/inp", `{`+anyJob+`,"id":"taken"}`))
}

var spaceEndings = map[string]func(a *api, name string){
	"emptied": func(a *api, name string) { a.must("POST", "/v1/spaces/"+name+"/empty"+a.spaceID(name), "") },
	"made anew": func(a *api, name string) {
		a.must("DELETE", "/v1/spaces/"+name+a.spaceID(name), "")
		a.must("PUT", "/v1/spaces/"+name, "{}")
	},
}

func TestEveryRouteThatNamesASpaceIsReplayed(t *testing.T) {
	for route := range endpoints() {
		if strings.Contains(route, "{space}") && !strings.HasPrefix(route, "GET") {
			require.Contains(t, replays, route, "a request that is delayed must not reach a later space of the same name")
		}
	}
}

func TestNoRequestOutlivesItsSpace(t *testing.T) {
	t.Parallel()
	for name, end := range spaceEndings {
		t.Run(name, func(t *testing.T) {
			a := startNode(t)
			a.must("PUT", lab, "{}")
			claim := a.beginCampaign()
			read := strings.NewReplacer("JOBS", anyJob, "CLAIM", claim, "SPACE_ID", a.spaceID("lab"), "PIN", pinOf(a.spaceID("lab")),
				"VERSION", `"version":"`+a.versionOfLab()+`",`)
			var late [][3]string
			for _, route := range slices.Sorted(maps.Keys(replays)) {
				method, path, _ := strings.Cut(strings.Replace(route, "{space}", "lab", 1), " ")
				for _, body := range replays[route] {
					if body = read.Replace(body); strings.Contains(body, "CURSOR") {
						cursor := decode[struct{ Cursor string }](t, a.must(method, path, strings.Replace(body, "CURSOR", "", 1))).Cursor
						require.NotEmpty(t, cursor, route)
						body = strings.Replace(body, "CURSOR", cursor, 1)
					}
					query := ""
					if before, after, has := strings.Cut(body, "|"); has {
						query, body = before, after
					}
					late = append(late, [3]string{method, path + query, body})
				}
			}

			end(a, "lab")
			a.beginCampaign()
			before := a.stateOfLab()
			for _, r := range late {
				if strings.Contains(r[1], "/save") {
					a.claim = claim
				}
				status, reply := a.do(r[0], r[1], r[2])
				a.claim = ""
				require.Equal(t, 4, status/100, "%s outlived its space: %s", r, reply)
				require.NotContains(t, reply, "unknown key", r)
				require.Equal(t, before, a.stateOfLab(), r)
			}
		})
	}
}

func TestAMoveStaysWithTheTargetThatItWasBegunFor(t *testing.T) {
	t.Parallel()
	endings := maps.Clone(spaceEndings)
	endings["dropped"] = func(a *api, name string) { a.must("DELETE", "/v1/spaces/"+name+a.spaceID(name), "") }
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			a := startNode(t)
			a.must("PUT", lab, `{"keys":{"job":1}}`)
			a.must("PUT", "/v1/spaces/next", "{}")
			for i := range 40 {
				a.must("POST", lab+"/out", fmt.Sprintf(`{"tuple":["job",%d]}`, i))
			}
			type reply struct {
				Cursor string
				Moved  int
			}
			step := func(cursor string) string {
				return `{` + anyJob + `,"to_space":"next","max":8,"id":"` + rand.Text() + `","cursor":"` + cursor + `"}`
			}
			second := step(decode[reply](t, a.must("POST", lab+"/move", step(""))).Cursor)
			first := decode[reply](t, a.must("POST", lab+"/move", second))
			require.NotZero(t, first.Moved)

			end(a, "next")
			again := decode[reply](t, a.must("POST", lab+"/move", second))
			require.Equal(t, first.Moved, again.Moved)
			for _, cursor := range []string{first.Cursor, again.Cursor} {
				a.refused("POST", lab+"/move", step(cursor), http.StatusNotFound, "no_space", "begun for")
			}
			require.Contains(t, a.must("POST", lab+"/count", `{`+anyJob+`}`), fmt.Sprintf(`"waiting":%d,`, 40-first.Moved))
		})
	}
}
