package sim

import (
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// params is the ledger of what jobs read. ("setting", n) rises now and then. An even job has a
// ("param", number) of its own, which is written before it, and an odd one has none. Nor has one that a test loads in bulk.
type params struct {
	// setting is the highest that was acknowledged, and settingOf what that was when each job was written.
	setting   int64
	settingOf map[int64]int64
}

// jobReads are the setting, the job's own parameter, and the total that every finish adds to.
var jobReads = [][]byte{encode("setting", tuple.Int), wire.AppendJobField([]byte("\x92\xa5param"), 1), encode("total", tuple.Int)}

// knowledge is the least that a request's reads may see.
type knowledge struct{ setting, total int64 }

func (s *simulation) known() knowledge { return knowledge{s.jobs.setting, s.jobs.accepted} }

// changeSetting pauses for long enough that gateways often come to trust their copies.
func (s *simulation) changeSetting(t *world.Task, c *client) {
	s.raiseSetting(t, c)
	t.Sleep(0, 600*time.Millisecond)
}

func (s *simulation) raiseSetting(t *world.Task, c *client) {
	raise := wire.Update{Kind: wire.Add, Pattern: jobReads[0], Field: 1, Operand: encode(1), Initial: encode("setting", 0)}
	reply := c.insist(t, wire.Request{Op: wire.OpUpdate, Space: s.space, Updates: []wire.Update{raise}})
	if reply.Code != "" {
		s.unexpected("raising the setting", reply)
		return
	}
	s.jobs.setting = max(s.jobs.setting, decodeAll(reply.Tuples)[0][1].(int64))
}

// prepareParams writes what the next job must see, even if its claim has been waiting for a long time.
func (s *simulation) prepareParams(t *world.Task, c *client) {
	if s.Chance(0.1) {
		s.raiseSetting(t, c)
	}
	if s.jobs.loaded%2 == 0 {
		if reply := c.insist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: encode("param", s.jobs.loaded)}); reply.Code != "" {
			s.unexpected("the out of a parameter", reply)
		}
	}
	if s.jobs.settingOf == nil {
		s.jobs.settingOf = map[int64]int64{}
	}
	s.jobs.settingOf[int64(s.jobs.loaded)] = s.jobs.setting
}

// checkReads holds a reply's reads to what was known before its request, and before each job.
func (s *simulation) checkReads(jobs []heldJob, before knowledge, encoded []byte) {
	const notRead, noMatch = -2, -1
	var values []int64
	for len(encoded) > 0 {
		rest, _ := msgp.Skip(encoded) // a bad value ends the list early
		value := int64(notRead)
		switch earlier, _, err := msgp.ReadUintBytes(encoded); {
		case err == nil:
			value = values[earlier]
		case msgp.IsNil(encoded):
			value = noMatch
		case msgp.NextType(encoded) == msgp.ArrayType:
			value = int64(tuple.Fields(encoded, nil)[1].Bits)
		}
		values, encoded = append(values, value), rest
	}
	if len(values) == 0 {
		return
	}
	if len(values) != len(jobs)*len(jobReads) {
		s.Failf("%d jobs came with %d reads", len(jobs), len(values))
		return
	}
	for i, job := range jobs {
		setting, own, total := values[3*i], values[3*i+1], values[3*i+2]
		settingOfJob, isPrepared := s.jobs.settingOf[job.number]
		least, wanted := max(before.setting, settingOfJob), job.number
		if job.number%2 == 1 || !isPrepared {
			wanted = noMatch
		}
		switch {
		case setting != notRead && max(setting, 0) < least:
			s.Failf("job %d got a stale read: setting %d, which had reached %d", job.number, setting, least)
		case own != notRead && own != wanted:
			s.Failf("job %d got a stale read: parameter %d", job.number, own)
		case total != notRead && max(total, 0) < before.total:
			s.Failf("job %d got a stale read: total %d, which had reached %d", job.number, total, before.total)
		case setting != notRead:
			s.counts["reads checked"]++
		}
	}
}
