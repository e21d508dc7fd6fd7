package cli_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkInBatches(t *testing.T) {
	runAll(t, map[string]func(*shell){"a whole exchange": batchExchange, "slips": batchSlips, "two spaces": batchesOfTwoSpaces})
}

// batchChild starts a worker whose child reads a batch of two, and then says these lines.
func (s *shell) batchChild(ready, answers string) *process {
	return s.start("work", jobs, "--persistent", "--batch", "2", "--batch-wait", "1h", "--limit", "2", "--add", "total:1", "--", s.script(`exec <&3 >&3
echo '{"type":"ready","version":1`+ready+`}'
read -r batch; case $batch in *'"count":1}') echo > halved; esac
read -r first; read -r second
printf '%s\n' "$batch" "$second" > got
printf '%s\n' `+answers+`
cat`))
}

func batchExchange(s *shell) {
	s.add("a", "b", "c")
	s.batchChild(`,"batch":true`, `'{"type":"rows","n":1,"outs":[["result",0],["result",1]]}' '{"type":"rows","n":1,"outs":[["total",1],["total",0.5]]}' `+
		`'{"type":"done","n":3,"outs":[["result",2]]}' '{"type":"done","n":1}'`).exits(0)
	require.Contains(s, s.read("got"), `{"type":"batch","n":1,"count":2}`+"\n"+`{"type":"job","n":3,"tuple":["job",1,"b"]`)
	s.counts(childResults, 3, 0, 0)
	s.counts(jobs, 1, 0, 0)
	s.prints(`("total", 1.5)`, "scan", `("total", ?)`)
}

func batchSlips(s *shell) {
	s.add("a", "b")
	s.fails(2, "--persistent", "work", jobs, "--batch", "2", "--", "true")
	s.fails(2, "65536", "work", jobs, "--persistent", "--batch", "0", "--", "true")
	for says, child := range map[string][2]string{
		"must say batch":          {"", "''"},
		"without results":         {`,"batch":true`, `'{"type":"done","n":1,"outs":[["result",0]]}'`},
		"one done, fail or later": {`,"batch":true`, `'{"type":"done","n":2,"outs":[["result",0]]}' '{"type":"done","n":2}'`},
		"come before":             {`,"batch":true`, `'{"type":"done","n":2}' '{"type":"rows","n":1,"outs":[["result",0],["result",1]]}'`},
	} {
		worker := s.batchChild(child[0], child[1])
		worker.exits(2)
		require.Contains(s, worker.stderr.String(), says)
	}
	// One job may be why a row is missing.
	worker := s.batchChild(`,"batch":true`, `'{"type":"rows","n":1,"outs":[["result",0]]}'`)
	s.awaitFile("halved")
	worker.signal(syscall.SIGTERM).exits(0)
	require.Contains(s, worker.stderr.String(), "one tuple for each")
	s.isUntouched(2)
}

func batchesOfTwoSpaces(s *shell) {
	other := s.space + "-other"
	s.ok("space", "create", other)
	for _, space := range []string{s.space, other} {
		s.start("out", "-", "--space", space).feed(strings.Repeat(`("job", 1, "a")`+"\n", 4)).exits(0)
	}
	s.ok("work", jobs, "--space", s.space+","+other, "--persistent", "--batch", "2", "--jobs", "2", "--limit", "7", "--", s.script(`exec <&3 >&3
echo '{"type":"ready","version":1,"batch":true}'
sed -un 's/.*"type":"batch","n":\([0-9]*\).*/{"type":"done","n":\1}/p'`))
	require.ElementsMatch(s, []string{"0", "1"}, strings.Fields(s.ok("count", jobs)+" "+s.ok("count", jobs, "--space", other)))
}
