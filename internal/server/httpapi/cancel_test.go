package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACancelWithNoIDIsRefusedAndShownHowToAddOne(t *testing.T) {
	a := startNode(t)
	a.ok("out", `{"tuple":["job",1]}`)
	a.refused("POST", inDefault+"cancel", `{`+anyJob+`}`, http.StatusBadRequest, "invalid", "cancel-1")
	a.expect("count", `{`+anyJob+`}`, `{"waiting":1,"claimed":0,"parked":0,"delayed":0}`)
}

// A try that was held up at a frozen node arrives after its repeat, and after the caller has written new jobs.
func TestLateTriesOfACancelLeaveLaterJobs(t *testing.T) {
	for name, pattern := range map[string]string{"one bag": anyJob, "all shards": `"pattern":[{"any":"string"},{"any":"int"}]`} {
		for _, hasCursor := range []bool{false, true} {
			t.Run(fmt.Sprint(name, hasCursor), func(t *testing.T) {
				a := startNode(t)
				write := func() {
					a.ok("out", `{"tuples":[["job",1],["job",2],["other",3]]}`)
					a.ok("out", `{"tuple":["job",4],"delay_ms":3600000}`)
				}
				write()
				before := a.ok("count", `{`+pattern+`}`)
				var sent []string
				for cursor, isOver := "", false; !isOver; {
					body := fmt.Sprintf(`{%s%s,"id":"c%d"`, a.pin(), pattern, len(sent))
					if hasCursor {
						body += `,"cursor":"` + cursor + `"`
					}
					sent = append(sent, body+`}`)
					step := decode[struct {
						Cursor  string
						Removed int
					}](t, a.ok("cancel", body+`}`))
					cursor, isOver = step.Cursor, step.Cursor == "" && (hasCursor || step.Removed == 0)
				}
				a.expect("count", `{`+pattern+`}`, `{"waiting":0,"claimed":0,"parked":0,"delayed":0}`)
				write()
				for _, body := range sent {
					a.ok("cancel", body)
				}
				require.Equal(t, before, a.ok("count", `{`+pattern+`}`))
			})
		}
	}
}
