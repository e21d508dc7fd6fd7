package sim

import (
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// Worker loops report their accounts, repeat old reports, change nodes and die, while an operator reads their bill. No gateway
// guesses at the part End, so each loop writes its serial into bits of its own there. The bill then shows which account of each it has.

const billedLoops, serialBits = 4, 12

// billing is the ledger of one bill.
type billing struct {
	s     *simulation
	space uint64
	// sent is each loop's last serial, and shown the highest that a bill has had.
	sent, shown [billedLoops]int64
	loops       [billedLoops]*client
}

// RunBills is Run with the accounts of worker loops for its work.
func RunBills(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, (*simulation).playBills)
}

func (s *simulation) playBills(t *world.Task) {
	s.found(t)
	s.pace = 500 * time.Millisecond
	operator := s.newClient()
	b := &billing{s: s, space: operator.createSpace(t, admin.Space{Name: "billed"}).ID}
	for loop := range b.loops {
		b.loops[loop] = s.newClient()
		s.actor(b.loops[loop], func(t *world.Task, c *client) { b.act(t, c, loop) })
	}
	s.actor(s.newClient(), func(t *world.Task, c *client) { b.read(t, c) })
	s.wreak(t)
	s.stopped = true
	s.mend(t)
	s.require(t.Await(campaignTime, func() bool { return s.busy == 0 }), "requests are stuck at the end", s.openCalls)
	b.audit(t, operator)
}

func accountOf(loop int, serial int64) *bill.Account {
	times := bill.Times{bill.Finished: 1000 * serial, bill.Open: 700, bill.End: serial << (loop * serialBits)}
	return &bill.Account{ID: uint64(1 + loop), Serial: uint64(serial), Times: times}
}

func (b *billing) act(t *world.Task, c *client, loop int) {
	switch s := b.s; {
	case c.dead:
	case loop > 1 && b.shown[loop] > 0 && s.Chance(0.03):
		c.die()
		s.counts["billed loops that died"]++
	case b.sent[loop] > 1 && s.Chance(0.2):
		b.report(t, loop, 1+s.Rand.Int64N(b.sent[loop]))
		s.counts["late accounts"]++
	case b.sent[loop] < 1<<(serialBits-1):
		b.sent[loop]++
		b.report(t, loop, b.sent[loop])
	}
}

func (b *billing) report(t *world.Task, loop int, serial int64) {
	report := wire.SlotReport{Slots: 2, Busy: 1, AgeMillis: 1000 * uint64(serial), Account: accountOf(loop, serial)}
	b.loops[loop].do(t, wire.Request{Op: wire.OpPing, Space: b.space, Pattern: encode("billed", tuple.Int), Body: wire.Append(nil, &report)})
}

// read returns nil if the bill's shard has not answered.
func (b *billing) read(t *world.Task, c *client) *bill.Times {
	var bags admin.Bags
	shownBefore := b.shown
	b.s.require(json.Unmarshal(c.admin(t, admin.ListBags, nil), &bags) == nil, "the list of bags is malformed", b.String)
	found, isKnown := bags.BillOf(b.space)
	if !isKnown {
		return nil
	}
	describe := func() string { return fmt.Sprintf("%v, in %x", b, found.Times) }
	for loop := range b.loops {
		serial := found.Times[bill.End] >> (loop * serialBits) % (1 << serialBits)
		b.s.require(serial <= b.sent[loop], "the bill has counted time twice", describe)
		b.s.require(serial >= shownBefore[loop], "the bill has lost time that it had shown", describe)
		b.shown[loop] = max(b.shown[loop], serial)
	}
	return &found.Times
}

func (b *billing) String() string { return fmt.Sprint("sent ", b.sent, ", shown ", b.shown) }

// audit has the living report until the bill has their last accounts, and no open time of the dead.
func (b *billing) audit(t *world.Task, operator *client) {
	for until := b.s.Now() + 5*time.Minute; ; t.Sleep(2*time.Second, 3*time.Second) {
		var open int64
		before := b.sent
		for loop, c := range b.loops {
			if !c.dead {
				b.sent[loop]++
				b.report(t, loop, b.sent[loop])
				open += accountOf(loop, 0).Times[bill.Open]
			}
		}
		times := b.read(t, operator)
		isSettled := times != nil && times[bill.Open] == open
		for loop, c := range b.loops {
			isSettled = isSettled && (c.dead || b.shown[loop] >= before[loop])
		}
		if isSettled {
			return
		}
		b.s.require(b.s.Now() < until, "the bill has not settled", func() string { return fmt.Sprint(b, times) })
	}
}
