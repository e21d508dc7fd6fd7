package announced

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// pair is two nodes whose messages arrive at once.
type pair struct {
	env.Env
	now   time.Duration
	nodes [2]member
}

type member struct {
	*Service
	pair                *pair
	id                  topology.NodeID
	mark                []byte
	marks               int
	isDeaf, seesOneDown bool
}

func (p *pair) Now() time.Duration   { return p.now }
func (p *pair) Go(work, done func()) { work(); done() }

func (m *member) Members() ([]topology.NodeID, bool)         { return []topology.NodeID{0, 1}, m.seesOneDown }
func (m *member) SendReceipt(to topology.NodeID, r *Receipt) { m.pair.nodes[to].OnReceipt(m.id, r) }
func (m *member) Mark(content []byte) error                  { m.mark = content; m.marks++; return nil }
func (m *member) start()                                     { m.Service = New(m.pair, m, 1, m.mark) }

func (m *member) SendPost(to topology.NodeID, post *Post) {
	if other := &m.pair.nodes[to]; !other.isDeaf {
		other.OnPost(m.id, post)
	}
}

func (m *member) expects(space string, pattern ...any) bool {
	encoded, _ := tuple.Append(nil, pattern...)
	outs, updates := m.Board.Expects(space, encoded, false)
	return len(outs)+len(updates) > 0
}

func newPair() *pair {
	p := &pair{}
	for i := range p.nodes {
		p.nodes[i] = member{pair: p, id: topology.NodeID(i)}
		p.nodes[i].start()
	}
	return p
}

func (p *pair) pass(d time.Duration) {
	p.now += d
	p.nodes[0].Tick()
	p.nodes[1].Tick()
}

// announce returns the answers so far.
func (p *pair) announce(id uint64, isOver bool) *[]bool {
	var answers []bool
	result, _ := tuple.Append(nil, "result", int64(id))
	p.nodes[0].Announce("a", wire.Announcement{ID: id, Outs: result, IsOver: isOver}, func(all bool) { answers = append(answers, all) })
	return &answers
}

func TestOnlyMatchingRequestsWaitAndOnlyUntilTheWithdrawal(t *testing.T) {
	p := newPair()
	require.Equal(t, []bool{true}, *p.announce(1, false))
	require.True(t, p.nodes[1].expects("a", "result", tuple.Int))
	require.False(t, p.nodes[1].expects("a", "result", int64(2)))
	require.False(t, p.nodes[1].expects("b", "result", int64(1)))
	p.announce(1, true)
	require.False(t, p.nodes[1].expects("a", "result", int64(1)))
}

func TestASilentMemberRefusesAnAnnouncement(t *testing.T) {
	p := newPair()
	p.nodes[1].isDeaf = true
	answers := p.announce(1, false)
	p.pass(receiptWait)
	require.Equal(t, []bool{false}, *answers)
}

func TestARestartedNodeWaitsOutWhatItHasForgotten(t *testing.T) {
	p := newPair()
	p.announce(1, false)
	p.nodes[1].start()
	p.pass(wire.AnnouncementLife - sweepGap)
	require.True(t, p.nodes[1].expects("a", "result", int64(1)))
	p.pass(sweepGap)
	require.False(t, p.nodes[1].expects("a", "result", int64(1)))
	p.pass(markLife)
	p.nodes[1].start()
	require.False(t, p.nodes[1].expects("a", "result", int64(1)))
}

func TestARestartedNodeHoldsUpOnlyTheKindsOfTupleThatWereAnnounced(t *testing.T) {
	p := newPair()
	node := &p.nodes[1]
	p.announce(1, false)
	p.announce(2, false)
	require.Equal(t, 1, node.marks)
	node.post(3, "later")
	for range 2 {
		node.start()
		require.True(t, node.expects("a", "result", int64(2)))
		require.True(t, node.expects("a", "later"))
		require.False(t, node.expects("a", "other", int64(2)))
		require.False(t, node.expects("b", "result", int64(2)))
		node.post(4, "after the restart")
	}
}

func (m *member) post(id uint64, name string) {
	result, _ := tuple.Append(nil, name)
	m.OnPost(0, &Post{Space: "a", Announcement: wire.Announcement{ID: id, Outs: result}})
}

func TestAMarkThatIsDamagedOrTooLongStandsForAnything(t *testing.T) {
	node := &newPair().nodes[1]
	for id := range uint64(summaryBytes / 8) {
		node.post(id+1, fmt.Sprintf("%08d", id))
	}
	for _, mark := range [][]byte{node.mark, {}, []byte(`{"a":`), []byte(`{"a":{"Outs":"kg=="}}`)} {
		node.mark = mark
		node.start()
		require.True(t, node.expects("b", "other"))
	}
}

func TestAWithdrawalIsPassedOnWhileAMemberIsDown(t *testing.T) {
	p := newPair()
	p.announce(1, false)
	p.nodes[0].seesOneDown = true
	require.Equal(t, []bool{false}, *p.announce(2, false))
	p.announce(1, true)
	require.False(t, p.nodes[1].expects("a", "result", tuple.Int))
}

func TestAFullBoardRefusesAnnouncementsUntilOthersRunOut(t *testing.T) {
	p := newPair()
	for id := range uint64(boardBytes / entryBytes) {
		p.announce(id+1, false)
	}
	answers := p.announce(0, false)
	p.pass(wire.AnnouncementLife)
	require.Equal(t, []bool{false}, *answers)
	require.Equal(t, []bool{true}, *p.announce(0, false))
}
