package sim

import (
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// funnel is a campaign of three stages in a space of its own, on which several clients ask for the verdict.
type funnel struct {
	*simulation
	c     *client
	space uint64
	// isEnding is set just before its last job is finished or parked.
	isEnding bool
}

var funnelStages = []string{"filter", "dock", "score"}

func funnelJobs(stage int) []byte { return encode(funnelStages[stage], tuple.Int) }

func (s *simulation) startFunnels() {
	if !s.Chance(0.5) {
		return
	}
	s.actor(s.newClient(), func(t *world.Task, c *client) {
		space := admin.Space{Name: s.newName()}
		if s.Chance(0.3) {
			space.Keys = map[string]int{"dock": 1}
		}
		space = c.createSpace(t, space)
		(&funnel{simulation: s, c: c, space: space.ID}).run(t)
		c.admin(t, admin.DropSpace, space)
		s.counts["funnels judged"]++
	})
}

func (f *funnel) must(t *world.Task, c *client, request wire.Request) *wire.Reply {
	request.Space = f.space
	return c.mustInsist(t, request)
}

func (f *funnel) expect(t *world.Task, c *client, ending string, judging wire.Judging, pattern []byte, after ...[]byte) {
	verdict := f.must(t, c, wire.Request{Op: wire.OpWait, Pattern: pattern, After: after, Judging: &judging}).Verdict
	f.require(verdict != nil && verdict.Ending == ending, "a campaign got the wrong verdict", func() string {
		return fmt.Sprintf("%+v for %v with %+v, and not %s", verdict, decodeAll(pattern), judging, ending)
	})
}

func (f *funnel) run(t *world.Task) {
	misspelt, jobs, ending := encode("fliter", tuple.Int), 1+f.Rand.IntN(2), world.Pick(f.World, wire.CampaignDone, wire.CampaignParked)
	f.expect(t, f.c, wire.CampaignDone, wire.Judging{}, misspelt)
	f.expect(t, f.c, wire.CampaignNoJobs, wire.Judging{ExpectsJobs: true}, misspelt)
	// A cluster that has yet to be upgraded records no link, so its waits name every stage.
	after := [][]byte{funnelJobs(1)}
	link := f.c.insist(t, wire.Request{Op: wire.OpLinkStage, Space: f.space, Pattern: funnelJobs(1), After: wire.Templates{funnelJobs(0)}})
	if link.Code == string(errcode.Version) {
		after = append(after, funnelJobs(0))
	} else if link.Code != "" {
		f.unexpected("a link of two stages", link)
	}
	f.atOnce(t, f.pace, func(t *world.Task) {
		f.expect(t, f.anyClient(), ending, wire.Judging{ExpectsJobs: true, FirstJobMillis: uint32(time.Hour.Milliseconds())}, funnelJobs(2), after...)
		f.require(f.isEnding, "a verdict came before its campaign's end", func() string { return fmt.Sprint("in space ", f.space) })
	}, func(t *world.Task) {
		for job := range jobs {
			f.must(t, f.c, wire.Request{Op: wire.OpOut, Tuples: encode(funnelStages[0], job)})
		}
		if link.Code == "" {
			f.expect(t, f.c, wire.CampaignNoJobs, wire.Judging{}, misspelt)
		}
		f.expect(t, f.c, wire.CampaignDone, wire.Judging{AllowEmpty: true}, misspelt)
		f.expect(t, f.c, wire.CampaignJobsLeft, wire.Judging{}, encode(funnelStages[0], tuple.Float))
		for job := range jobs {
			f.pass(t, job == jobs-1, ending)
		}
	})
	f.expect(t, f.anyClient(), wire.CampaignDone, wire.Judging{ExpectsJobs: true, AllowParked: true}, funnelJobs(2), after...)
	f.expect(t, f.anyClient(), wire.CampaignPastUnknown, wire.Judging{ExpectsJobs: true}, encode(funnelStages[0], tuple.Where(tuple.Int).Ge(0)))
}

// pass takes one job through all the stages. Between two such jobs, only the first stage has work.
func (f *funnel) pass(t *world.Task, isLast bool, ending string) {
	lease := &wire.Lease{Millis: uint64(time.Hour.Milliseconds()), Tries: 1, Detached: true}
	for stage := range funnelStages {
		t.Sleep(0, f.pace)
		claimed := f.must(t, f.c, wire.Request{Op: wire.OpClaim, Pattern: funnelJobs(stage), Lease: lease})
		end := wire.Request{Op: wire.OpFinish, Claim: &claimed.Claims[0]}
		if stage+1 < len(funnelStages) {
			end.Tuples = encode(funnelStages[stage+1], f.Rand.IntN(100))
		} else if f.isEnding = isLast; isLast && ending == wire.CampaignParked {
			end.Op = wire.OpFail
		}
		f.must(t, f.c, end)
	}
}
