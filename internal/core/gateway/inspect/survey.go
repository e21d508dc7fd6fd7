package inspect

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Only a client's gateway knows which host and process it is, and what it waits for. A gateway that must display
// those asks all the others, so they cost nothing while nobody looks, and no shard has to follow a worker that moves.

// departedWorkers is how many clients a gateway still knows after they have claimed a job and left.
const departedWorkers = 32768

// knownClient is what a client has said of itself.
type knownClient struct {
	Host    string `json:"h,omitempty"`
	Process uint32 `json:"p,omitempty"`
	// Connections is how many it has to this gateway.
	Connections int `json:"c,omitempty"`
	// hasClaimed keeps it known after it has left, and isListed says that it is in the directory's departed.
	hasClaimed, isListed bool
}

// directory has the workers by their client IDs.
type directory struct {
	workers  map[uint64]*knownClient
	departed []uint64 // oldest first
}

func (d *directory) enter(hello *wire.Hello) {
	w := d.workers[hello.Client]
	if w == nil {
		host := strings.ToValidUTF8(hello.Host[:min(len(hello.Host), limits.HostBytes)], "")
		w = &knownClient{Host: strings.Clone(host), Process: hello.Process}
		d.workers[hello.Client] = w
	}
	w.Connections++
}

func (d *directory) leave(id uint64, hasClaimed bool) {
	w := d.workers[id]
	w.hasClaimed = w.hasClaimed || hasClaimed
	switch {
	case w.Connections > 1 || w.isListed:
		w.Connections--
	case w.hasClaimed:
		w.Connections, w.isListed, d.departed = 0, true, append(d.departed, id)
	default:
		delete(d.workers, id)
	}
	if len(d.departed) > departedWorkers {
		oldest := d.departed[0]
		d.departed, d.workers[oldest].isListed = d.departed[1:], false
		if d.workers[oldest].Connections == 0 {
			delete(d.workers, oldest)
		}
	}
}

// question asks who some clients are, and how many requests wait on some patterns.
type question struct {
	Clients  []uint64        `json:"clients,omitempty"`
	Patterns []admin.Blocked `json:"patterns,omitempty"`
	Fleets   bool            `json:"fleets,omitempty"`
	// LastSpace is an ID that a gateway must know of before it answers.
	LastSpace uint64 `json:"last_space,omitempty"`
}

// findings answer a question. Waiters has a count for each of its patterns.
type findings struct {
	Workers map[uint64]knownClient `json:"workers,omitempty"`
	Waiters []uint64               `json:"waiters,omitempty"`
	Fleets  []admin.Fleet          `json:"fleets,omitempty"`
	// isWhole is set if every node has answered, and isLate if one that was asked has not.
	isWhole, isLate bool
}

// surveyMemo is a question or its answer, between two gateways.
type surveyMemo struct {
	ID       uint64    `json:"id"`
	Question *question `json:"question,omitempty"`
	Findings findings  `json:"findings"`
}

// survey is a question that awaits answers.
type survey struct {
	question
	found  findings
	silent []topology.NodeID
	done   func(*findings)
}

// survey asks every gateway. It calls done once, when nothing more is to be learnt or after maxWait.
func (g *Room) survey(q question, maxWait time.Duration, done func(*findings)) {
	slices.Sort(q.Clients)
	q.Clients = slices.Compact(q.Clients)
	s := &survey{question: q, found: g.look(&q), done: done}
	if s.isSettled() {
		done(&s.found)
		return
	}
	nodes, all := g.Cluster.View().ClientNodes()
	s.silent = slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeID) bool { return node == g.Cluster.Self() })
	s.found.isWhole = all
	id := g.Env.Random()
	g.surveys[id] = s
	if len(s.silent) == 0 {
		g.endSurvey(id)
		return
	}
	memo, _ := json.Marshal(surveyMemo{ID: id, Question: &q}) // plain data
	for _, node := range s.silent {
		g.Links.SendMemo(node, memo)
	}
	g.Later(maxWait, func() { g.endSurvey(id) })
}

// isSettled reports whether the answers that are still to come could add nothing.
func (s *survey) isSettled() bool {
	return len(s.Patterns) == 0 && !s.Fleets && s.LastSpace == 0 &&
		!slices.ContainsFunc(s.Clients, func(id uint64) bool { return s.found.Workers[id].Connections == 0 })
}

func (g *Room) endSurvey(id uint64) {
	if s := g.surveys[id]; s != nil {
		delete(g.surveys, id)
		s.found.isWhole = s.found.isWhole && len(s.silent) == 0
		s.found.isLate = len(s.silent) > 0
		s.done(&s.found)
	}
}

// ReceiveMemo takes another gateway's question, or its answer to one from here.
func (g *Room) ReceiveMemo(from topology.NodeID, encoded []byte) {
	var memo surveyMemo
	if json.Unmarshal(encoded, &memo) != nil {
		return
	}
	if memo.Question != nil {
		g.afterLearning(memo.Question.LastSpace, func() {
			answer, _ := json.Marshal(surveyMemo{ID: memo.ID, Findings: g.look(memo.Question)}) // plain data
			g.Links.SendMemo(from, answer)
		})
		return
	}
	s := g.surveys[memo.ID]
	if s == nil || !slices.Contains(s.silent, from) || len(memo.Findings.Waiters) != len(s.Patterns) {
		return
	}
	s.silent = slices.DeleteFunc(s.silent, func(node topology.NodeID) bool { return node == from })
	maps.DeleteFunc(memo.Findings.Workers, func(id uint64, _ knownClient) bool { return s.found.Workers[id].Connections > 0 })
	maps.Copy(s.found.Workers, memo.Findings.Workers)
	s.found.Fleets = append(s.found.Fleets, memo.Findings.Fleets...)
	for i, waiters := range memo.Findings.Waiters {
		s.found.Waiters[i] += waiters
	}
	if len(s.silent) == 0 || s.isSettled() {
		g.endSurvey(memo.ID)
	}
}

// look answers a question for this gateway's own clients.
func (g *Room) look(q *question) findings {
	found := findings{Workers: map[uint64]knownClient{}}
	if q.Fleets {
		found.Fleets = g.fleets()
	}
	for _, id := range q.Clients {
		if w := g.directory.workers[id]; w != nil {
			found.Workers[id] = *w
		}
	}
	waiters := map[kernel.QueryKey]uint64{}
	if len(q.Patterns) > 0 {
		for r := range g.Running {
			if r.Route != nil && (r.Op == wire.OpRd || r.Op == wire.OpIn || r.Op == wire.OpClaim) {
				waiters[r.QueryKey()]++
			}
		}
	}
	for _, row := range q.Patterns {
		found.Waiters = append(found.Waiters, waiters[kernel.QueryKey{Space: row.Space, Pattern: string(row.Pattern)}])
	}
	return found
}

// describe adds to a claim what is known of the client that made it.
func (f *findings) describe(claim wire.Holding, client uint64) wire.Holding {
	w := f.Workers[client]
	claim.Host, claim.Process, claim.Gone = w.Host, w.Process, !claim.Detached && client != 0 && w.Connections == 0 && f.isWhole
	return claim
}

// FindHosts calls done with the hosts of those clients that some node knows.
func (g *Room) FindHosts(clients []uint64, done func(map[uint64]string)) {
	g.survey(question{Clients: clients}, surveyTimeout, func(found *findings) {
		hosts := map[uint64]string{}
		for client, known := range found.Workers {
			hosts[client] = known.Host
		}
		done(hosts)
	})
}

// HostOf returns the host of a client that is connected here.
func (g *Room) HostOf(client uint64) string { return g.directory.workers[client].Host }
