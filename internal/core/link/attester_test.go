package link

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/shard/command"
)

func (n *node) AttestTerm(uint32) consensus.TermAttestation { return n.word }

// sendVersions has the leader rely on the attestation that its last check expects.
func (n *node) sendVersions() {
	n.tickets["check"].Answer(&command.Answer{Outcome: command.Outcome{Status: command.Dry}, Versions: []command.BagVersion{{Tail: 1}}})
}

func (n *node) lastExpected() command.Attestation { return n.checks[len(n.checks)-1].Expects }

// findAttester plays the outsider's first check, which the leader must confirm itself.
func (n *network) findAttester() (attester *node) {
	n.a.word, n.c.word = consensus.TermAttestation{Replica: 1, Term: 7, Start: 5}, consensus.TermAttestation{Replica: 3, Term: 7, Start: 5}
	n.outsider.send(&command.BagVersions{})
	n.run()
	require.Zero(n.t, n.b.lastExpected())
	n.b.answer("check", "")
	n.run()
	return n.nodes()[n.outsider.stream(shard).attester.node-1]
}

func TestACheckEndsWhenItsLeaderAndItsAttesterHaveBothSpoken(t *testing.T) {
	for _, attesterIsFirst := range []bool{true, false} {
		n := newNetwork(t)
		attester := n.findAttester()
		check := n.outsider.send(&command.BagVersions{})
		for _, p := range n.take() {
			p.deliver()
		}
		require.Equal(t, command.Attestation{Replica: attester.word.Replica, Term: 7, Start: 5}, n.b.lastExpected())
		n.b.sendVersions()
		replies := n.take()
		require.Len(t, replies, 2)
		if (replies[0].from == attester) != attesterIsFirst {
			replies[0], replies[1] = replies[1], replies[0]
		}
		replies[0].deliver()
		require.Empty(t, check.answers)
		replies[1].deliver()
		require.Equal(t, []string{""}, check.answers)
		require.False(t, check.Waiting())
	}
}

func TestACheckIsSentAgainUnlessItsAttesterAgrees(t *testing.T) {
	for name, change := range map[string]func(n *network, attester *node){
		"it is in a later term":  func(_ *network, attester *node) { attester.word.Term++ },
		"it is another process":  func(_ *network, attester *node) { attester.word.Start++ },
		"it has lost its folder": func(_ *network, attester *node) { attester.word = consensus.TermAttestation{} },
		"it is silent":           func(n *network, attester *node) { n.cut = between(n.outsider, attester) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			change(n, n.findAttester())
			check := n.outsider.send(&command.BagVersions{})
			n.run()
			n.b.sendVersions()
			n.pass(attesterTimeout)
			n.b.sendVersions() // a late copy
			n.run()
			require.Empty(t, check.answers, "it ended without a majority")
			require.Zero(t, n.b.lastExpected())
			n.b.answer("check", "confirmed")
			n.run()
			require.Equal(t, []string{"confirmed"}, check.answers)
		})
	}
}
