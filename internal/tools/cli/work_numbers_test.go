package cli_test

import (
	"context"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/claimid"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
	"github.com/shardline/shardline/internal/tools/worker/results"
)

func TestNoSilentWrongAnswers(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"first float": func(s *shell) {
			firstFloatWaitsForAnIntOnItsWay(s, shardline.Tuple{"best", int64(-11), 0.0}, false)
		},
		"first float of a finish": func(s *shell) {
			firstFloatWaitsForAnIntOnItsWay(s, shardline.Tuple{"best", -11.0, int64(0)}, true)
		},
		"first float in another field": func(s *shell) {
			firstFloatWaitsForAnIntOnItsWay(s, shardline.Tuple{"best", -11.0, int64(0)}, false)
		},
		"two readings": twoReadingsNeedAFlag, "overflow": sumOverflows, "lost notice": lostNoticeIsNoTuple,
		"notices' shard": noticesNeedNoOtherShard, "repeated finish": repeatedFinishGetsItsAnswer,
		"suspended int": suspendedIntFailsNoFinish,
	})
}

func firstFloatWaitsForAnIntOnItsWay(s *shell, better shardline.Tuple, byHand bool) {
	client, err := shardline.Connect(s.Context(), s.cluster.Addrs())
	require.NoError(s, err)
	defer client.Close()
	client = client.Space(s.space)
	rules, whole := results.Rules{KeepMin: map[string]int{"best": 1}}, []shardline.Tuple{better}
	s.ok("out", `("job", 1, "a")`, `("job", 2, "b")`)
	claim, err := client.Claim(s.Context(), shardline.Pattern{"job", 1, "a"}, shardline.WithLease(maxWait))
	require.NoError(s, err)
	done := results.NewMerger(client, rules).Widen(s.Context(), whole)

	args := []string{"work", jobs, "--keep-min", "best:1", "--", s.script(`echo '("best", -7.5, 0.5)'`)}
	if byHand {
		args = []string{"finish", s.claimID(jobs), `("best", -7.5, 0.5)`, "--keep-min", "best:1"}
	}
	other := s.start(args...)
	if byHand {
		defer other.exits(0)
	} else {
		defer other.kill()
	}
	s.untilPrints(`"claimed":3`, "count", `(?string, ?string, true)`, "--json") // one for each float of the two
	require.NoError(s, claim.Finish(s.Context(), rules.Effects(whole)))
	s.counts(jobs, 0, 1, 0)
	done()
	s.ok("wait", jobs)
	s.prints(`("best", -11.0, 0.0)`, "scan", `("best", ?, ?)`)
	require.NotContains(s, s.ok("status"), wire.MergeNotice)
}

func suspendedIntFailsNoFinish(s *shell) {
	client, err := shardline.Connect(s.Context(), s.cluster.Addrs(), shardline.WithSpace(s.space))
	require.NoError(s, err)
	defer client.Close()
	rules := results.Rules{KeepMin: map[string]int{"best": 1}}
	s.ok("out", `("job", 1, "a")`, `("best", -9)`)
	claim, err := client.ResumeClaim(s.claimID(jobs))
	require.NoError(s, err)
	defer results.NewMerger(client, rules).Widen(s.Context(), []shardline.Tuple{{"best", int64(-3)}})()

	require.NoError(s, results.NewMerger(client, rules).Finish(shortOfTime{s.Context()}, claim, []shardline.Tuple{{"best", -7.5}}))
	require.Contains(s, s.ok("count", `(?string, ?string, false)`, "--json"), `"claimed":1`, "the finish outwaited the notice")
	s.counts(jobs, 0, 0, 0)
	s.prints(`("best", -9.0)`, "scan", `("best", ?)`)
}

// shortOfTime always has a second left, so that no slow machine makes it run out.
type shortOfTime struct{ context.Context }

func (shortOfTime) Deadline() (time.Time, bool) { return time.Now().Add(time.Second), true }

func (s *shell) claimID(pattern string) string {
	return strings.Fields(s.ok("claim", pattern, "--lease", "1h"))[0]
}

func noticesNeedNoOtherShard(s *shell) {
	client, err := shardline.Connect(s.Context(), s.cluster.Addrs(), shardline.WithSpace(s.space))
	require.NoError(s, err)
	defer client.Close()
	shardOf := func(t shardline.Tuple) uint32 {
		require.NoError(s, client.Out(s.Context(), t))
		claim, err := client.Claim(s.Context(), shardline.Pattern(t))
		require.NoError(s, err)
		handle, err := claimid.Parse(claim.ID())
		require.NoError(s, err)
		require.NoError(s, claim.Finish(s.Context(), shardline.Effects{}))
		return handle.Claim.Shard
	}
	for _, name := range strings.Fields("a b c d e f g h") {
		sum, notices := shardline.Tuple{name, int64(1)}, 0
		merger := results.NewMerger(client, results.Rules{Add: map[string]int{name: 1}})
		done := merger.Widen(s.Context(), []shardline.Tuple{sum})
		for notice, err := range client.Held(s.Context(), shardline.Pattern{shardline.String, shardline.String, false}) {
			require.NoError(s, err)
			require.Equal(s, shardOf(sum), shardOf(notice.Tuple))
			notices++
		}
		require.Equal(s, 1, notices)
		done()
		require.NoError(s, merger.Settle(s.Context()))
	}
}

func repeatedFinishGetsItsAnswer(s *shell) {
	s.ok("out", `("job", 1, "a")`, `("job", 2, "b")`, `("job", 3, "c")`)
	var finishes [][]string
	for i, result := range []string{`("total", 1, 0)`, `("total", 0.5, 0)`, `("total", 2, 0)`} {
		finishes = append(finishes, []string{"finish", "--add", "total:1", "--id", strconv.Itoa(i), s.claimID(jobs), result})
		s.ok(finishes[i]...)
	}
	for _, finish := range finishes {
		s.ok(finish...)
	}
	s.prints(`("total", 3.5, 0)`, "scan", `("total", ?, ?)`)
	other := s.start(append(finishes[2][:6], `("total", 3, 0)`)...)
	other.exits(2)
	require.Contains(s, other.stderr.String(), "other arguments")
}

func twoReadingsNeedAFlag(s *shell) {
	// The first two jobs have no score, and print what a script does that echoes their blank field.
	s.ok("out", `("job", 1, "")`, `("job", 2, "")`, `("job", 3, "")`)
	s.start("work", jobs, "--until-done", "--tries", "1", "--",
		s.script(`[ $2 = 3 ] && score=-7.5; printf 'scored\t%s\t%s\t0.5\n' "$2" "$score"`)).exits(5)
	s.prints(`("scored", 3, -7.5, 0.5)`, "scan", `("scored", ?, ?, ?)`)

	const shape = `("scored", ?int, ?string, ?float)`
	require.Contains(s, s.ok("parked", "list", jobs), "--results '"+shape+"'")
	s.ok("parked", "requeue", jobs)
	s.ok("work", jobs, "--until-done", "--tries", "1", "--results", shape, "--", s.script(`printf 'scored\t%s\t%s\t0.5\n' "$2" "$3"`))
	s.counts(`("scored", ?int, "", 0.5)`, 2, 0, 0)
}

func lostNoticeIsNoTuple(s *shell) {
	const notices = `(?string, ?string, ?bool)`
	alive, die := context.WithCancel(s.Context())
	defer die()
	client, err := shardline.Connect(s.Context(), s.cluster.Addrs(), shardline.WithDialer(func(_ context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(alive, "tcp", addr)
		if err == nil {
			context.AfterFunc(alive, func() { _ = conn.Close() })
		}
		return conn, err
	}))
	require.NoError(s, err)
	defer client.Close()
	merger := results.NewMerger(client.Space(s.space), results.Rules{Add: map[string]int{"done": 1}})
	merger.Widen(s.Context(), []shardline.Tuple{{"done", int64(1)}})
	die()
	s.untilPrints(`"claimed":0`, "count", notices, "--json")
	s.counts(notices, 0, 0, 1)

	s.ok("out", `("job", 1, "a")`)
	s.ok("work", jobs, "--until-done", "--add", "done:1", "--", s.script(`echo '("done", 1)'`))
	s.counts(notices, 0, 0, 0)
}

func sumOverflows(s *shell) {
	s.ok("out", `("job", 1, "a")`, `("job", 2, "b")`, `("job", 3, "c")`)
	work := s.start("work", jobs, "--until-done", "--add", "total:1", "--", s.script(`echo '("total", 4611686018427387904)'`))
	work.exits(4)
	require.Contains(s, work.stderr.String(), "64-bit")
	s.counts(`("total", ?int)`, 0, 0, 3)

	s.ok("out", `("job", 4, "d")`)
	s.ok("work", jobs, "--until-done", "--add", "total:1", "--", s.script(`echo '("total", 0.5)'`))
	s.counts(`("total", ?)`, 1, 0, 0)
	s.counts(`("total", 13835058055282163712.5)`, 1, 0, 0)
}

func TestHeldByHostDoesNotPassOverWorkersThatNoNodeKnows(t *testing.T) {
	t.Parallel()
	s := newShell(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 2}))
	s.ok("out", `("job", 1, "a")`)
	work := s.start("work", jobs, "--lease", "1h", "--", s.script("sleep 600"))
	s.untilPrints(`"tries":1`, "held", jobs, "--json")
	work.kill()
	s.cluster.Kill(0)
	require.NoError(t, s.cluster.Restart(t.Context(), 0))
	s.untilPrints(`"host":""`, "held", jobs, "--json")
	asked := s.start("held", jobs, "--host", "some-host", "--take-back")
	require.Equal(s, "0", asked.exits(4))
	require.Contains(s, asked.stderr.String(), "left out 1 job")
	s.prints("1", "held", jobs, "--host", "", "--take-back")
}
