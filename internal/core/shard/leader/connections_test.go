package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
)

const beatGap = 200 * time.Millisecond

// gatewayRig is a gateway with one connection.
type gatewayRig struct {
	*rig
	connection, token, serial uint64
}

func (g *gatewayRig) report(state command.ConnectionState, source command.ClaimSource, claims ...uint64) *command.Report {
	g.serial++
	report := &command.Report{Token: g.token, Serial: g.serial, Holdings: []command.Holding{{Connection: g.connection, State: state, Source: source, Claims: claims}}}
	if g.token = g.do(report).Token; g.token != report.Token {
		return g.report(state, source, claims...)
	}
	return report
}

func (g *gatewayRig) beatFor(d time.Duration) {
	for range d / beatGap {
		g.pass(beatGap, beatGap)
		require.Equal(g.t, g.token, g.do(&command.Heartbeat{Token: g.token}).Token)
	}
}

func (r *rig) requireClaimLasts(d time.Duration) {
	r.t.Helper()
	r.pass(d-beatGap, beatGap)
	require.Empty(r.t, r.keysOf("job"), "the claim ended early")
	r.pass(time.Second, beatGap)
	require.Len(r.t, r.keysOf("job"), 1, "the claim ended late")
}

func TestClaimsOfOpenConnectionsCostNoEntry(t *testing.T) {
	r := newRig(t, 1)
	claims, g := r.startCampaign(50, 50), &gatewayRig{rig: r, connection: 2}
	g.report(command.ConnectionOpen, command.ClaimKnown, claims...)
	entries := len(r.log)
	g.beatFor(10 * limits.DefaultLease)
	require.Len(t, r.log, entries)
	require.Empty(t, r.keysOf("job"))
}

func TestOnlyTheEndOfTheLatestConnectionMeansThatTheWorkerIsGone(t *testing.T) {
	const one, six = limits.DefaultLease, limits.LostGatewayLeases * limits.DefaultLease
	const open, closed, known, listed = command.ConnectionOpen, command.ConnectionClosed, command.ClaimKnown, command.ClaimListed
	for name, c := range map[string]struct {
		script func(first, second *gatewayRig, claim uint64)
		lasts  time.Duration
	}{
		"it dies":          {func(a, _ *gatewayRig, claim uint64) { a.report(closed, known, claim) }, one},
		"it is sent away":  {func(a, _ *gatewayRig, claim uint64) { a.report(command.ConnectionSentAway, known, claim) }, six},
		"its gateway dies": {func(*gatewayRig, *gatewayRig, uint64) {}, six},
		"its gateway is silent through an election": {func(a, _ *gatewayRig, _ uint64) {
			a.pass(six-one, beatGap)
			a.restart()
		}, one},
		"its gateway is back just before an election": {func(a, _ *gatewayRig, _ uint64) {
			a.pass(six-one, beatGap)
			a.beatFor(beatGap)
			a.restart()
		}, six},
		"it dies before a checkpoint": {func(a, _ *gatewayRig, claim uint64) {
			a.report(closed, known, claim)
			a.checkpoint()
			a.restart()
		}, one},
		"its first gateway dies, and then it does": {func(a, b *gatewayRig, claim uint64) {
			a.pass(beatGap, beatGap)
			b.report(open, listed, claim)
			b.report(closed, known, claim)
		}, one},
		"its first connection ends after a checkpoint": {func(a, b *gatewayRig, claim uint64) {
			b.report(open, command.ClaimRetried, claim)
			a.checkpoint()
			a.restart()
			a.report(closed, known, claim)
		}, six},
		"a gateway from before the upgrade calls it dead": {func(a, b *gatewayRig, claim uint64) {
			b.report(open, listed, claim)
			a.restart()
			require.Equal(a.t, []uint64{claim}, a.do(&command.Hold{Orphans: []uint64{claim}}).Moved)
		}, six},
		"an abandoned connection comes and goes": {func(a, b *gatewayRig, claim uint64) {
			a.pass(beatGap, beatGap)
			b.report(open, listed, claim)
			b.report(closed, known, claim)
			a.beatFor(3 * beatGap)
			a.restart()
		}, six},
		"a new leader hears only of an abandoned connection": {func(a, b *gatewayRig, claim uint64) {
			a.restart()
			b.report(closed, listed, claim)
		}, six},
		"its retry waits at the next gateway": {func(a, _ *gatewayRig, claim uint64) {
			client := a.seq // The claim was the rig's last request.
			a.report(closed, known, claim)
			for range 3 * one / time.Second {
				a.pass(time.Second, beatGap)
				a.do(&command.Heartbeat{Retrying: []uint64{client}})
			}
		}, one},
		"the network repeats an old report": {func(a, _ *gatewayRig, claim uint64) {
			old := a.report(open, known, claim)
			a.report(closed, known, claim)
			a.do(old)
		}, one},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			claim, first := r.startCampaign(1, 1)[0], &gatewayRig{rig: r, connection: 2}
			first.report(open, known, claim)
			first.beatFor(one)
			c.script(first, &gatewayRig{rig: r, connection: 3}, claim)
			r.requireClaimLasts(c.lasts)
		})
	}
}

func TestAGatewayIsToldOfEndedClaimsUntilItHasHeard(t *testing.T) {
	r := newRig(t, 1)
	claims, g := r.startCampaign(3, 3), &gatewayRig{rig: r, connection: 2}
	g.report(command.ConnectionOpen, command.ClaimKnown, claims...)
	r.do(r.request(finishAndClaim(claims[0], anyJob.pattern())))
	for range 2 {
		require.Equal(t, []uint64{g.connection, claims[0]}, r.do(&command.Heartbeat{Token: g.token}).Claims)
	}
	require.Empty(t, r.do(&command.Heartbeat{Token: g.token, Heard: 1}).Claims)

	g.beatFor(time.Second)
	r.do(&command.Drop{Space: space})
	g.beatFor(time.Second)
	require.ElementsMatch(t, []uint64{g.connection, claims[1], g.connection, claims[2]}, r.do(&command.Heartbeat{Token: g.token, Heard: 1}).Claims)
}
