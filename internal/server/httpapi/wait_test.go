package httpapi

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWaitThatMissesItsJobsFails(t *testing.T) {
	a := startNode(t)
	a.ok("out", `{"tuple":["job",1]}`)
	a.refused("POST", inDefault+"wait", `{"pattern":["job",{"any":"float"}]}`, 409, "jobs_left", "")
}

func TestAMisspeltWaitFailsBesideOtherJobs(t *testing.T) {
	a := startNode(t)
	a.ok("out", `{"tuple":["job",1]}`)
	a.refused("POST", inDefault+"wait", `{"pattern":["jbo",{"any":"int"}]}`, 409, "no_jobs", "allow_empty")
	a.expect("wait", `{"pattern":["jbo",{"any":"int"}],"allow_empty":true}`, `{"parked":0}`)
	a.ok("cancel", `{`+a.pin()+`"pattern":["job",{"any":"int"}],"id":"c"}`)
	a.refused("POST", inDefault+"wait", `{"pattern":["job",2]}`, 409, "past_unknown", "allow_empty")
	a.refused("POST", inDefault+"wait", `{"pattern":["job",2],"allow_empty":1}`, 400, "invalid", "true or false")
}

func TestAnEmptyBatchIsDoneInASpaceWithoutJobs(t *testing.T) {
	a := startNode(t)
	a.expect("wait", `{"pattern":["hit",{"any":"int"}],"after":[["raw"]],"timeout_ms":20000}`, `{"parked":0}`)
	a.expect("wait", `{"pattern":["`+strings.Repeat("x", 600)+`"]}`, `{"parked":0}`)
}

func TestAWaitFailsOnlyIfItsSpaceIsEmptiedMeanwhile(t *testing.T) {
	a := startNode(t)
	const wait = `{"pattern":["job",{"any":"int"}],"timeout_ms":20000}`
	// Nothing shows that a wait has begun, so one that came after the emptying gets a longer start.
	status, reply := http.StatusOK, ""
	for start := 100 * time.Millisecond; status == http.StatusOK && start < 10*time.Second; start *= 2 {
		a.ok("out", `{"tuple":["job",1]}`)
		emptied, empty := make(chan error), inDefault+"empty"+a.spaceID("default")
		time.AfterFunc(start, func() {
			response, err := http.Post("http://"+a.addr+empty, "application/json", nil)
			if err == nil {
				err = response.Body.Close()
			}
			emptied <- err
		})
		status, reply = a.do("POST", inDefault+"wait", wait)
		require.NoError(t, <-emptied)
	}
	require.Contains(t, reply, `"no_space"`)
	a.expect("wait", wait, `{"parked":0}`)
	a.ok("empty"+a.spaceID("default"), "")
	a.expect("wait", wait, `{"parked":0}`)
}
