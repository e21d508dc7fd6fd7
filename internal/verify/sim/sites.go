package sim

import (
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

const (
	// vanishedAfter is how long a server waits for a silent machine before it ends the connection.
	vanishedAfter = 10 * time.Second
	// siteJobs last every shard until the cut is over.
	siteJobs = 1200
)

var anyModel = encode("model", tuple.Int, tuple.String)

// sites is a campaign with the default lease, whose jobs read a large parameter that keeps changing.
type sites struct {
	s *simulation
	// model is the latest version that was acknowledged, and versions has that of each digest.
	model    int64
	versions map[wire.Digest]int64
	// jobLength is the most that a job takes.
	jobLength time.Duration
}

// RunSites is Run for a cluster of which a site is cut off for longer than the default leases, and then loses a machine.
func RunSites(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, (*simulation).playSites)
}

func (s *simulation) playSites(t *world.Task) {
	s.found(t)
	s.space, s.pace = 1, time.Second
	operator := s.newClient()
	if s.shape.keyed {
		s.space = operator.createSpace(t, admin.Space{Name: "keyed", Keys: map[string]int{"job": 1, "result": 1}}).ID
	}
	si := &sites{s: s, versions: map[wire.Digest]int64{}, jobLength: 2 * time.Second}
	var jobs []byte
	for ; s.jobs.loaded < siteJobs; s.jobs.loaded++ {
		jobs = append(jobs, encode("job", s.jobs.loaded)...)
	}
	operator.insist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: jobs})
	si.changeModel(t, operator)
	s.actor(s.newClient(), si.changeModel)
	machines := []*client{s.newClient(), s.newClient(), s.newClient(), s.newClient(), s.newClient()}
	for _, c := range machines {
		c.unnumbered = s.Chance(0.25)
		s.Spawn(func(t *world.Task) { si.work(t, c) })
	}
	if !s.shape.keyed && s.Chance(0.5) {
		s.setWidth(t, s.bagOf(s.space, encode("job", 1)), admin.Wide)
	}
	t.Sleep(3*time.Second, 5*time.Second)

	// A troubled client is seen to hang up.
	faults := slices.DeleteFunc(slices.Clone(passingFaults), func(m mishap) bool { return m.name == "client trouble" })
	cut := s.Between(40*time.Second, 80*time.Second)
	machines[0].cutLink(forever)
	machines[1].cutLink(cut)
	machines[2].cutLink(cut)
	back := s.Now() + cut
	t.Sleep(0, cut-25*time.Second)
	s.strike(t, s.Between(2*time.Second, 6*time.Second), []mishap{world.Pick(s.World, faults...), world.Pick(s.World, faults...)})
	s.mend(t)
	t.Sleep(back-s.Now()+2*si.jobLength, back-s.Now()+2*si.jobLength)

	// The campaign's end must not wait for the machine that stays silent.
	s.stopped, si.jobLength = true, 0
	machines[0].die()
	s.finishCampaign(t, operator)
	s.auditCampaign(t, operator)
}

func (si *sites) changeModel(t *world.Task, c *client) {
	s, version := si.s, si.model+1
	model := encode("model", version, strings.Repeat("x", world.Pick(s.World, limits.ClaimReadBytes, limits.ReadBytes)))
	si.versions[wire.DigestOf(model)] = version
	set := wire.Update{Kind: wire.Set, Pattern: anyModel, Operand: model, Initial: model}
	if reply := c.insist(t, wire.Request{Op: wire.OpUpdate, Space: s.space, Updates: []wire.Update{set}}); reply.Code != "" {
		s.unexpected("the change of a model", reply)
	}
	si.model = version
}

func (si *sites) work(t *world.Task, c *client) {
	s := si.s
	for !c.dead && !s.jobs.over {
		least := si.model
		claim := c.start(wire.Request{Op: wire.OpClaim, Space: s.space, Pattern: encode("job", tuple.Int), Max: 4, Reads: [][]byte{anyModel}, Digests: true}, 3*time.Second)
		reply := claim.wait(t)
		held := s.claimed(&wire.Request{}, knowledge{}, reply)
		if len(held) > 0 {
			si.readModel(t, c, least, reply.Reads)
		}
		for _, job := range held {
			t.Sleep(0, si.jobLength)
			si.finish(t, c, job)
		}
	}
}

// readModel takes a claim's reads, and goes on as a client may that lacks the tuple or finds the read too old.
func (si *sites) readModel(t *world.Task, c *client, least int64, reads []byte) {
	s := si.s
	switch msgp.NextType(reads) {
	case msgp.BinType:
		digest, _, _ := msgp.ReadBytesZC(reads) // the next check finds a bad one
		si.checkModel(least, &wire.Reply{Digest: digest})
	case msgp.ArrayType:
		model, _ := tuple.Cut(reads)
		si.checkModel(least, &wire.Reply{Tuples: model})
	default:
	}
	if least = si.model; s.Chance(0.5) {
		si.checkModel(least, c.do(t, wire.Request{Op: world.Pick(s.World, wire.OpRd, wire.OpRdp), Space: s.space, Pattern: anyModel, Digests: s.Chance(0.5)}))
	}
}

func (si *sites) checkModel(least int64, reply *wire.Reply) {
	digest := wire.DigestOf(reply.Tuples)
	if copy(digest[:], reply.Digest) > 0 {
		si.s.counts["digests read"]++
	}
	if version := si.versions[digest]; version < least && reply.Code != codeDied {
		si.s.Failf("a job got a stale read: model %d, which had reached %d", version, least)
	}
}

func (si *sites) finish(t *world.Task, c *client, job heldJob) {
	s := si.s
	defer c.forget(job)
	request := wire.Request{Op: wire.OpFinish, Space: s.space, Claim: &job.claim}
	run, began := s.addRun(&request, job.number), s.Now()
	reply := c.insist(t, request)
	s.endRun(run, reply.Code, &knowledge{})
	switch wasCut := c.offlineUntil > began; {
	case reply.Code == string(errcode.ClaimLost) && wasCut:
		s.Failf("the run of job %d was discarded after a cut", job.number)
	case reply.Code == "" && wasCut:
		s.counts["runs kept through a cut"]++
	}
}

// cutLink lets nothing pass between the client and any node for a while, not even a hang-up.
func (c *client) cutLink(duration time.Duration) {
	s, conn := c.s, c.conn
	c.offlineUntil = max(c.offlineUntil, s.Now()+duration)
	if conn == nil {
		return
	}
	conn.up, conn.down = max(conn.up, c.offlineUntil), max(conn.down, c.offlineUntil)
	if duration > vanishedAfter {
		s.After(vanishedAfter, func() {
			conn.life.Post(func() {
				if conn.gateway != nil {
					conn.gateway.Lose()
				}
			})
		})
	}
}
