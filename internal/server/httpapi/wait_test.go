package httpapi

import (
	"strings"
	"testing"
)

func TestAWaitThatMissesItsJobsFails(t *testing.T) {
	a := startNode(t)
	a.ok("out", `{"tuple":["job",1]}`)
	a.refused("POST", inDefault+"wait", `{"pattern":["job",{"any":"float"}]}`, 409, "jobs_left", "")
	a.refused("POST", inDefault+"wait", `{"pattern":["jbo",{"any":"int"}],"timeout_ms":300}`, 504, "timeout", "")
	a.refused("POST", inDefault+"wait", `{"pattern":["`+strings.Repeat("x", 600)+`"]}`, 409, "past_unknown", "")
}
