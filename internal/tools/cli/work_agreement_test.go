package cli_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

// One campaign, with bad jobs and late parameters, must end alike however it is run.

const scorerArgument = "be-a-scorer"

func init() {
	if len(os.Args) == 3 && os.Args[1] == scorerArgument {
		start, _ := time.ParseDuration(os.Args[2])
		time.Sleep(start)
		runScorer()
		os.Exit(0)
	}
}

// scoreFails says whether a try fails. A job "fatal" takes its process or its batch along.
func scoreFails(kind string, failures int) bool {
	return kind != "good" && (kind != "flaky" || failures == 0)
}

const scoreScript = `case $3$SHARDLINE_FAILURES in good*|flaky1) echo "('score', $2, $6)";; fatal*) kill -9 $$;; *) exit 1;; esac`

// runScorer is a child that scores each job as it reads it, and so dies with the rest of a batch unread.
func runScorer() {
	socket := os.NewFile(3, "worker")
	p := newPeer(struct {
		io.Reader
		io.Writer
	}{iotest.OneByteReader(socket), socket}, "json")
	p.send(message{"type": "ready", "version": 1, "batch": true})
	score := func(job message) {
		switch fields := job["tuple"].([]any); {
		case fields[2] == "fatal":
			os.Exit(1)
		case scoreFails(fields[2].(string), int(whole(job["failures"]))):
			p.send(message{"type": "fail", "n": job["n"]})
		default:
			p.send(message{"type": "done", "n": job["n"], "outs": []any{[]any{"score", fields[1], job["reads"].([]any)[0].([]any)[2]}}})
		}
	}
	for m := p.receive(); m != nil; m = p.receive() {
		if m["type"] == "job" {
			score(m)
			continue
		}
		for range whole(m["count"]) {
			score(p.receive())
		}
		p.send(message{"type": "done", "n": m["n"]})
	}
}

func scoreInGo(s *shell, spaces string, batch int) error {
	client, err := shardline.Connect(s.Context(), s.cluster.Addrs())
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(s.Context(), maxWait)
	defer cancel()
	score := func(job *shardline.Claim) (shardline.Effects, error) {
		if scoreFails(job.Tuple.Text(2), job.Failures) {
			return shardline.Effects{}, errors.New("bad")
		}
		return shardline.Effects{Outs: []shardline.Tuple{{"score", job.Tuple[1], job.Reads[0][2]}}}, nil
	}
	pattern, options := shardline.Pattern{"job", shardline.Int, shardline.String}, []shardline.Option{
		shardline.WithSpaces(strings.Split(spaces, ",")...), shardline.WithSlots(2), shardline.WithTries(2), shardline.WithRecord(),
		shardline.WithReads(shardline.Pattern{"param", shardline.Field(1), shardline.Int}), shardline.UntilDone(), shardline.AllowParked(),
	}
	if batch == 0 {
		return client.Work(ctx, pattern, func(ctx context.Context, _ shardline.Tuple) (shardline.Effects, error) {
			return score(shardline.ClaimOf(ctx))
		}, options...)
	}
	return client.WorkBatches(ctx, pattern, batch, func(_ context.Context, jobs []*shardline.BatchJob) error {
		for _, job := range jobs {
			if job.Effects, job.Err = score(job.Claim); job.Tuple[2] == "fatal" {
				return job.Err
			}
			job.Tuple[2] = "spoilt"
		}
		return nil
	}, options...)
}

func (s *shell) startScoring(spaces string, rest ...string) *process {
	return s.start(append([]string{
		"work", jobs, "--space", spaces, "--tries", "2", "--record", "--read", `("param", @1, ?int)`, "--until-done", "--allow-parked", "--signal-grace", "20ms",
	}, rest...)...)
}

func (s *shell) scoringChild(start string, flags ...string) []string {
	program, err := os.Executable()
	require.NoError(s, err)
	return append(flags, "--persistent", "--", program, scorerArgument, start)
}

func TestACampaignEndsAlikeHoweverItIsRun(t *testing.T) {
	inGo := func(batch int) func(*shell, string) func() {
		return func(s *shell, spaces string) func() {
			ended := make(chan error, 1)
			go func() { ended <- scoreInGo(s, spaces, batch) }()
			return func() { require.NoError(s, <-ended) }
		}
	}
	byCommand := func(rest func(*shell) []string) func(*shell, string) func() {
		return func(s *shell, spaces string) func() {
			worker := s.startScoring(spaces, append([]string{"-j", "2"}, rest(s)...)...)
			return func() { worker.exits(0) }
		}
	}
	tests := map[string]func(*shell){}
	for name, start := range map[string]func(*shell, string) (await func()){
		"handler": inGo(0), "handler of batches": inGo(8),
		"script":           byCommand(func(s *shell) []string { return []string{"--", s.script(scoreScript)} }),
		"child":            byCommand(func(s *shell) []string { return s.scoringChild("0") }),
		"child of batches": byCommand(func(s *shell) []string { return s.scoringChild("0", "--batch", "8") }),
	} {
		tests[name+", one space"] = func(s *shell) { playCampaign(s, s.space, start) }
		tests[name+", two spaces"] = func(s *shell) { playCampaign(s, s.andAnother(), start) }
	}
	runAll(t, tests)
}

func playCampaign(s *shell, spaces string, start func(*shell, string) (await func())) {
	const seed, size = 58, 80
	type part struct{ early, late, scores, parked, records string }
	names, random := strings.Split(spaces, ","), rand.New(rand.NewPCG(seed, 0))
	parts := make([]part, len(names))
	for id := range size {
		p, kind := &parts[id%len(names)], "good"
		if draw := random.IntN(24); draw < 3 && id > 8 {
			kind = []string{"flaky", "bad", "fatal"}[draw]
		}
		p.early += fmt.Sprintf("(\"job\", %d, %q)\n", id, kind)
		if param := fmt.Sprintf("(\"param\", %d, %d)\n", id, 3*id); random.IntN(8) == 0 && id > 8 {
			p.late += param
		} else {
			p.early += param
		}
		endings := map[string][]string{"good": {"finished"}, "flaky": {"failed", "finished"}}[kind]
		if endings == nil {
			endings, p.parked = []string{"failed", "parked"}, p.parked+"."
		} else {
			p.scores += fmt.Sprintf("(\"score\", %d, %d)\n", id, 3*id)
		}
		for try, ending := range endings {
			p.records += fmt.Sprintln(id, try+1, ending)
		}
	}
	for i, name := range names {
		s.start("out", "-", "--space", name).feed(parts[i].early).exits(0)
	}
	await := start(s, spaces)
	for i, name := range names {
		s.ok("rd", `("score", ?int, ?int)`, "--space", name)
		s.start("out", "-", "--space", name, "--delay", "1s").feed(parts[i].late).exits(0)
	}
	await()
	for i, name := range names {
		s.sameLines(parts[i].scores, s.ok("scan", `("score", ?int, ?int)`, "--space", name))
		require.Contains(s, s.ok("count", jobs, "--json", "--space", name), fmt.Sprintf(`"waiting":0,"claimed":0,"parked":%d,`, len(parts[i].parked)))
		s.sameLines(parts[i].records, s.countedTries(name))
	}
}

// countedTries lists a space's records, but for those of runs that cost nothing because several bad jobs came in a row.
func (s *shell) countedTries(space string) (lines string) {
	client, err := shardline.Connect(s.Context(), s.cluster.Addrs(), shardline.WithSpace(space))
	require.NoError(s, err)
	defer client.Close()
	for record, err := range client.Scan(s.Context(), append(shardline.Pattern{"shardline-history"}, slices.Repeat([]any{shardline.Any}, 13)...)) {
		require.NoError(s, err)
		if record[1] != "released" || record[13] == "good" {
			lines += fmt.Sprintln(record[12], record[2], record[1])
		}
	}
	return lines
}

func TestChildrenThatComeAndGoCostNoTry(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"a start that outlasts the maximum age": func(s *shell) {
			s.add("fatal", "good")
			s.ok("out", `("param", 0, 0)`, `("param", 1, 0)`)
			s.startScoring(s.space, s.scoringChild("5s", "--batch", "2", "--batch-wait", "0", "--max-age", "1s", "--tries", "1")...).exits(0)
			s.counts(jobs, 0, 0, 1)
		},
		"children that exit when idle": func(s *shell) {
			worker := s.start("work", jobs, "-j", "4", "--limit", "5", "--persistent", "--", "bash", "-c", `exec <&3 >&3
echo '{"type":"ready","version":1}'; echo >> began
while read -rt 0.5 job; do echo '{"type":"done","n":'$((++n))'}'; done; echo >> ended`)
			for range 5 {
				s.until(func() bool { return s.has("ended") && s.read("began") == s.read("ended") })
				s.add("good")
				s.ok("wait", jobs)
			}
			require.Contains(s, worker.exits(0), "5 jobs finished")
		},
	})
}
