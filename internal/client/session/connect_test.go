package session

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestHelloNamesTheClaimsStillHeld(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		run := func(request wire.Request, reply wire.Reply) {
			done := begin(t.Context(), s, request)
			n.reply(n.expect(request.Op), reply)
			<-done
		}
		id := func(secret uint64) *wire.ClaimID { return &wire.ClaimID{Secret: secret} }
		run(claim, wire.Reply{Claims: []wire.ClaimID{*id(1), *id(2), *id(3), *id(4)}})
		run(wire.Request{Op: wire.OpClaim, Lease: &wire.Lease{Detached: true}}, wire.Reply{Claims: []wire.ClaimID{*id(5)}})
		run(wire.Request{Op: wire.OpFinish, Claim: id(1)}, wire.Reply{Claims: []wire.ClaimID{*id(6)}})
		run(wire.Request{Op: wire.OpFinish, Claim: id(2)}, wire.Reply{Code: string(errcode.Invalid)})
		run(wire.Request{Op: wire.OpRenew, Claim: id(3)}, wire.Reply{})
		run(wire.Request{Op: wire.OpRenew, Claim: id(4)}, wire.Reply{Code: string(errcode.ClaimLost)})
		n.crash()
		require.ElementsMatch(t, []wire.ClaimID{*id(2), *id(3), *id(6)}, (<-all.accepted).hello.Claims)
	})
}

func TestFrozenNodeCostsUnderASecond(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		time.Sleep(time.Minute)
		synctest.Wait() // An idle ping is due at this very instant.
		n.change(func() { n.frozen = true })
		start := time.Now()
		begin(t.Context(), s, out)
		next := <-all.accepted
		require.NotEqual(t, n.addr, next.addr)
		require.Equal(t, n.expect(wire.OpOut), next.expect(wire.OpOut))
		require.InDelta(t, 700, time.Since(start).Milliseconds(), 100)
	})
}

func TestALostZoneCostsUnderThreeSecondsInTheWorstOrder(t *testing.T) {
	loseZone(t, func(ctx context.Context) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
}

func TestAFrozenZoneCostsNoMoreThanALostOne(t *testing.T) {
	loseZone(t, func(context.Context) (net.Conn, error) {
		unread, _ := net.Pipe()
		return unread, nil
	})
}

func loseZone(t *testing.T, dialLost func(context.Context) (net.Conn, error)) {
	inBubble(t, func(t *testing.T, all *nodes) {
		var lost sync.Map
		config := Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if _, isLost := lost.Load(addr); isLost {
				return dialLost(ctx)
			}
			return all.dial(ctx, addr)
		}}
		for i := range 24 {
			config.Addrs = append(config.Addrs, fmt.Sprintf("node%d:1", i))
		}
		s, err := Dial(t.Context(), config)
		require.NoError(t, err)
		defer func() { _ = s.Close() }()
		n := <-all.accepted
		s.mu.Lock()
		for _, addr := range append(s.addrs[:7:7], n.addr) {
			lost.Store(addr, true)
		}
		s.mu.Unlock()
		n.change(func() { n.frozen = true })
		start := time.Now()
		begin(t.Context(), s, out)
		(<-all.accepted).expect(wire.OpOut)
		require.Less(t, time.Since(start), 3*time.Second)
	})
}

func TestSlowNodesCauseNoReconnectStorm(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		const slow = 2 * time.Second
		stop := make(chan struct{})
		defer close(stop)
		go func() {
			for n := n; ; {
				n.change(func() { n.pongDelay = slow })
				select {
				case n = <-all.accepted:
				case <-stop:
					return
				}
			}
		}()
		begin(t.Context(), s, take)
		time.Sleep(10 * time.Minute)
		require.LessOrEqual(t, all.dialCount(), 4)
	})
}

func TestBlockedRequestPingsSeldom(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		begin(t.Context(), s, take)
		time.Sleep(10 * time.Second)
		early := n.pingCount()
		time.Sleep(time.Minute)
		require.InDelta(t, 17, n.pingCount()-early, 1)
		require.Equal(t, 1, all.dialCount())
	})
}

func TestPromptRepliesNeedNoPings(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		for range 100 {
			done := begin(t.Context(), s, out)
			request := n.expect(wire.OpOut)
			time.Sleep(100 * time.Millisecond)
			n.reply(request, wire.Reply{})
			require.NoError(t, (<-done).err)
		}
		require.Zero(t, n.pingCount())
	})
}

func TestMoveGoesElsewhereButNotInCircles(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		begin(t.Context(), s, take)
		start := time.Now()
		for moves := 0; time.Since(start) < time.Minute; moves++ {
			n.reply(n.expect(wire.OpIn), wire.Reply{Move: true})
			next := <-all.accepted
			require.NotEqual(t, n.addr, next.addr)
			require.True(t, moves > 0 || time.Since(start) == 0, "the first move is at once")
			n = next
		}
		require.Less(t, all.dialCount(), 60)
	})
}

func TestMoveWithNowhereToGoStays(t *testing.T) {
	script(t, Config{Addrs: []string{"a:1"}}, func(t *testing.T, all *nodes, s *Session, n *node) {
		done := begin(t.Context(), s, take)
		request := n.expect(wire.OpIn)
		n.reply(request, wire.Reply{Move: true})
		time.Sleep(time.Minute)
		n.reply(request, won)
		require.NoError(t, (<-done).err)
		require.Equal(t, 1, all.dialCount())
	})
}

func TestLearnedAddresses(t *testing.T) {
	for _, fixed := range []bool{false, true} {
		inBubble(t, func(t *testing.T, all *nodes) {
			all.answer(func(string) *wire.Welcome {
				return &wire.Welcome{ClusterVersion: wire.OldestVersion, Cluster: testCluster, Addrs: []string{"b:1"}}
			})
			s, err := Dial(t.Context(), Config{Addrs: []string{"a:1"}, Dial: all.dial, FixedAddrs: fixed})
			require.NoError(t, err)
			(<-all.accepted).crash()
			require.Equal(t, fixed, (<-all.accepted).addr == "a:1")
			require.NoError(t, s.Close())
		})
	}
}

func TestRedirectIsFollowedIfItCanBe(t *testing.T) {
	for name, test := range map[string]struct {
		fixed, gatewaysUp bool
		want              string
	}{"followed": {false, true, "g1:1"}, "fixed": {true, true, "a:1"}, "out of reach": {false, false, "a:1"}} {
		inBubble(t, func(t *testing.T, all *nodes) {
			all.answer(func(addr string) *wire.Welcome {
				if addr != "a:1" && !test.gatewaysUp {
					return nil
				}
				return &wire.Welcome{ClusterVersion: wire.OldestVersion, Cluster: testCluster, Addrs: []string{"g1:1", "g2:1"}, Redirect: addr == "a:1"}
			})
			s, err := Dial(t.Context(), Config{Addrs: []string{"a:1"}, Dial: all.dial, FixedAddrs: test.fixed})
			require.NoError(t, err, name)
			require.Equal(t, test.want, s.Addr(), name)
			require.NoError(t, s.Close())
		})
	}
}

func TestAFullNodeNamesOthers(t *testing.T) {
	inBubble(t, func(t *testing.T, all *nodes) {
		all.answer(func(addr string) *wire.Welcome {
			if addr == "a:1" {
				return &wire.Welcome{Code: string(errcode.Overloaded), Cluster: testCluster, Addrs: []string{"b:1"}}
			}
			return &wire.Welcome{ClusterVersion: wire.OldestVersion, Cluster: testCluster}
		})
		s, err := Dial(t.Context(), Config{Addrs: []string{"a:1"}, Dial: all.dial})
		require.NoError(t, err)
		require.Equal(t, "b:1", s.Addr())
		require.NoError(t, s.Close())
	})
}

func TestClientsSpreadOverTheAddresses(t *testing.T) {
	inBubble(t, func(t *testing.T, all *nodes) {
		clients := map[string]int{}
		for range 300 {
			s, err := Dial(t.Context(), Config{Addrs: []string{"a:1", "b:1", "c:1"}, Dial: all.dial})
			require.NoError(t, err)
			clients[s.Addr()]++
			require.NoError(t, s.Close())
		}
		require.InDeltaMapValues(t, map[string]int{"a:1": 100, "b:1": 100, "c:1": 100}, clients, 55)
	})
}

func TestNeverMovesToAnotherCluster(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		done := begin(t.Context(), s, out)
		n.expect(wire.OpOut)
		all.answer(func(string) *wire.Welcome {
			return &wire.Welcome{ClusterVersion: wire.OldestVersion, Cluster: testCluster + 1}
		})
		n.crash()
		requireCode(t, errcode.OutcomeUnknown, (<-done).err)
		require.ErrorContains(t, (<-begin(t.Context(), s, out)).err, "belongs to cluster 8")
	})
}

func TestLeavesAStrayNodeThatHasServedNothing(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		s.mu.Lock()
		s.cluster = testCluster + 1 // as if the first node were the stray
		s.mu.Unlock()
		done := begin(t.Context(), s, wire.Request{Op: wire.OpSpace, Name: "default"})
		n.reply(n.expect(wire.OpSpace), wire.Reply{Move: true})
		n = <-all.accepted
		n.reply(n.expect(wire.OpSpace), wire.Reply{Space: 1})
		require.NoError(t, (<-done).err)
	})
}

func TestFollowsAConnectionFileToNewAddresses(t *testing.T) {
	path := filepath.Join(t.TempDir(), "connection.json")
	write := func(addr string) {
		require.NoError(t, os.WriteFile(path, (&connfile.File{Addrs: []string{addr}}).Encode(), 0o600))
	}
	write("old:1")
	config, err := Config{NoEnvironment: true}.Resolve(path)
	require.NoError(t, err)
	script(t, config, func(t *testing.T, all *nodes, _ *Session, n *node) {
		all.answer(func(addr string) *wire.Welcome {
			return map[string]*wire.Welcome{"new:1": {ClusterVersion: wire.OldestVersion, Cluster: testCluster}}[addr]
		})
		n.crash()
		synctest.Wait()
		write("new:1")
		require.Equal(t, "new:1", (<-all.accepted).addr)
	})
}

func TestALongOutageIsLogged(t *testing.T) {
	var mu sync.Mutex
	var log []string
	config := Config{Addrs: twoNodes.Addrs, Log: func(message string) {
		mu.Lock()
		defer mu.Unlock()
		log = append(log, message)
	}}
	script(t, config, func(t *testing.T, all *nodes, s *Session, n *node) {
		for _, outage := range []time.Duration{time.Second, 100 * time.Second} {
			all.goDown()
			n.crash()
			synctest.Wait()
			done := begin(t.Context(), s, out)
			time.Sleep(outage)
			all.comeUp()
			n = <-all.accepted
			n.reply(n.expect(wire.OpOut), wire.Reply{})
			require.NoError(t, (<-done).err)
		}
		synctest.Wait()
		require.Regexp(t, `^the cluster has been out of reach for \ds, .*\n.* for 1m\d+s, .*\nthe cluster is back after 1m4\ds$`, strings.Join(log, "\n"))
	})
}

func TestATokenIsNeverSentInTheClear(t *testing.T) {
	for inProcess, sent := range map[bool]string{false: "", true: "secret"} {
		config := Config{Addrs: twoNodes.Addrs, Token: "secret", InProcess: inProcess}
		script(t, config, func(t *testing.T, _ *nodes, _ *Session, n *node) { require.Equal(t, sent, n.hello.Token) })
	}
}

func TestRevokedTokenEndsTheSession(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		done := begin(t.Context(), s, wire.Request{Op: wire.OpRd})
		n.expect(wire.OpRd)
		all.answer(func(addr string) *wire.Welcome {
			if addr == n.addr {
				return nil // a node that is down must not keep the client hoping
			}
			return &wire.Welcome{Code: string(errcode.Unauthorized)}
		})
		n.crash()
		requireCode(t, errcode.Unauthorized, (<-done).err)
	})
}

func TestBacksOffWhileTheClusterIsDown(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		all.goDown()
		n.crash()
		synctest.Wait()
		done := begin(t.Context(), s, out)
		time.Sleep(time.Minute)
		require.Less(t, all.dialCount(), 2*60)
		all.comeUp()
		start := time.Now()
		n = <-all.accepted
		require.LessOrEqual(t, time.Since(start), maxBackoff)
		n.reply(n.expect(wire.OpOut), wire.Reply{})
		require.NoError(t, (<-done).err)
	})
}

func TestDialFailures(t *testing.T) {
	inBubble(t, func(t *testing.T, all *nodes) {
		config := Config{Addrs: twoNodes.Addrs, Dial: all.dial}
		all.answer(func(string) *wire.Welcome { return &wire.Welcome{Code: string(errcode.Unauthorized)} })
		start := time.Now()
		_, err := Dial(t.Context(), config)
		requireCode(t, errcode.Unauthorized, err)
		require.Zero(t, time.Since(start))

		all.goDown()
		_, err = Dial(t.Context(), config)
		requireCode(t, errcode.Unavailable, err)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, firstDialWait, time.Since(start))

		_, err = Dial(t.Context(), Config{Addrs: []string{"no-port"}})
		requireCode(t, errcode.Invalid, err)
	})
}

func TestResolveOrder(t *testing.T) {
	path := filepath.Join(t.TempDir(), "connection.json")
	require.NoError(t, os.WriteFile(path, (&connfile.File{Addrs: []string{"file:1"}, Token: "file"}).Encode(), 0o600))
	check := func(given Config, addr, token string) {
		t.Helper()
		config, err := given.Resolve("")
		require.NoError(t, err)
		require.Equal(t, []string{addr, token}, []string{config.Addrs[0], config.Token})
	}
	t.Setenv("SHARDLINE_CREDENTIALS", path)
	t.Setenv("SHARDLINE_ADDR", "")
	t.Setenv("SHARDLINE_TOKEN", "")
	check(Config{}, "file:1", "file")
	t.Setenv("SHARDLINE_ADDR", "env:1, env:2")
	t.Setenv("SHARDLINE_TOKEN", "env")
	check(Config{}, "env:1", "env")
	check(Config{Addrs: []string{"given:1"}, Token: "given"}, "given:1", "given")
	check(Config{NoEnvironment: true}, DefaultAddr, "")

	_, err := Config{}.Resolve(path + ".absent")
	requireCode(t, errcode.Invalid, err)
}

func TestAClusterOfAnOldVersionIsRefused(t *testing.T) {
	inBubble(t, func(t *testing.T, all *nodes) {
		all.answer(func(string) *wire.Welcome {
			return &wire.Welcome{Cluster: testCluster, ClusterVersion: wire.Version4, Shards: 1}
		})
		_, err := Dial(t.Context(), Config{Addrs: twoNodes.Addrs, Dial: all.dial})
		requireCode(t, errcode.Version, err)
		require.ErrorContains(t, err, "upgrade every node")
	})
}

func TestPromptReconnectionsHaveABudget(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, _ *Session, n *node) {
		pauseAfter := func(lasted time.Duration) time.Duration {
			time.Sleep(lasted)
			lost := time.Now()
			n.crash()
			n = <-all.accepted
			return time.Since(lost)
		}
		const brief = maxBackoff + time.Millisecond
		for range promptReconnects {
			require.Zero(t, pauseAfter(brief))
		}
		require.NotZero(t, pauseAfter(brief))
		require.Zero(t, pauseAfter(promptReconnectEvery))
	})
}

func TestAClientThatIsHeldBackStaysForAsLongAsItHearsSo(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		n.change(func() { n.frozen = true })
		begin(t.Context(), s, out)
		n.expect(wire.OpOut)
		for range 100 {
			n.reply(&wire.Request{}, wire.Reply{Receipt: true})
			time.Sleep(1500 * time.Millisecond)
		}
		require.Equal(t, 1, all.dialCount())
		(<-all.accepted).expect(wire.OpOut)
	})
}

func TestNoPauseBeforeAReconnectionOutlastsALease(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		cancel, done := giveUp(t, s, n, wire.Request{Op: wire.OpClaim, Lease: &wire.Lease{Millis: 1000}})
		n.reply(cancel, wire.Reply{Code: string(errcode.Timeout)})
		<-done
		for range 10 {
			time.Sleep(time.Second)
			lost := time.Now()
			n.crash()
			n = <-all.accepted
			require.LessOrEqual(t, time.Since(lost), time.Second/4)
		}
	})
}
