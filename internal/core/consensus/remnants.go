package consensus

import (
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/core/store"
)

// A group may have no sound store that is up to date, while its damaged ones are damaged in different places. So a
// stateless replica that gets no snapshot copies its own checkpoint out of the store that was set aside, and asks one other
// member for the tuples that it cannot read (store/mend.go). That member answers from its store, however old,
// or else from its own remnant. The result is installed as a snapshot is, and the replica then repairs the others.

const (
	// mendPatienceTicks without any snapshot come before an attempt, and end one whose source is silent.
	mendPatienceTicks = 250
	wantRepeatTicks   = 50
	// mostMendDoublings bounds the wait after failures, each of which may have copied most of a shard.
	mostMendDoublings = 7
)

var errNoSupply = errors.New("the other replica does not supply the tuples")

type remnants struct {
	// open belongs to the work off the loop while busy is set. It is nil until some is needed.
	open []*store.Remnant
	busy bool
	// usedAt is the tick of the last such work, and receivedAt the last at which a snapshot was coming.
	usedAt, receivedAt int
	// attempt is the one under way, or nil.
	attempt *mendAttempt
	tries   map[uint32]mendTries
	// wants has the latest unanswered one of each node.
	wants []peerWant
}

type mendTries struct{ count, nextAt int }

type peerWant struct {
	node NodeID
	*message
}

type mendAttempt struct {
	r        *replica
	source   Member
	importer *store.Importer
	// The first step sets these three.
	header   header
	exporter *store.Exporter
	mender   *store.Mender
	// want waits for its supply, under a token, since a tick.
	want     []byte
	token    uint64
	wantedAt int
	supply   *message
	// sourceIndex is that of the checkpoint from which the first supply came.
	sourceIndex uint64
}

func (h *Host) tickRemnants() {
	m := &h.remnants
	if len(h.receiving) > 0 {
		m.receivedAt = h.ticks
	}
	if a := m.attempt; a != nil && a.want != nil && a.supply == nil && (h.ticks-a.wantedAt)%wantRepeatTicks == 0 {
		a.ask()
	}
	if m.attempt == nil && len(h.config.Remnants) > 0 && h.ticks-m.receivedAt >= mendPatienceTicks && h.ticks%releaseTicks == 0 {
		h.startMending()
	}
	h.workOnRemnants()
}

// startMending tries the other members in turn.
func (h *Host) startMending() {
	m := &h.remnants
	for _, r := range h.inOrder() {
		tries := m.tries[r.group]
		if !r.stateless() || r.leader == 0 || r.installing || h.ticks < tries.nextAt {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(r.members.Members), func(m Member) bool { return m.ID == r.id || h.unreachable[m.Node] })
		if len(others) == 0 {
			continue
		}
		importer, err := h.engine.Import(r.group)
		if err != nil {
			return // The store has failed, which stops the node.
		}
		m.attempt = &mendAttempt{r: r, source: others[tries.count%len(others)], importer: importer}
		return
	}
}

// workOnRemnants does one thing at a time. Others' wants come first, since two replicas may wait for each other.
func (h *Host) workOnRemnants() {
	m := &h.remnants
	switch a := m.attempt; {
	case m.busy || h.err != nil:
	case len(m.wants) > 0:
		w := m.wants[0]
		m.wants = m.wants[1:]
		h.supply(w)
	case a == nil:
		if m.open != nil && h.ticks-m.usedAt >= wantRepeatTicks { // Open files would keep their room once they are deleted.
			h.withRemnants(m.close, func() {})
		}
	case a.r.retired || h.receiveOf(a.r.group) != nil:
		h.abortMending(nil)
	case a.want == nil || a.supply != nil:
		h.stepMending(a)
	case h.ticks-a.wantedAt >= mendPatienceTicks:
		h.abortMending(errNoSupply)
	}
}

func (h *Host) withRemnants(work, done func()) {
	m := &h.remnants
	m.busy = true
	h.env.Go(work, func() {
		m.busy, m.usedAt = false, h.ticks
		if h.err == nil {
			done()
			h.workOnRemnants()
		}
	})
}

func (m *remnants) close() {
	for _, remnant := range m.open {
		remnant.Close()
	}
	m.open = nil
}

// exportRemnant returns the latest checkpoint of a replica that was set aside. It blocks.
func (h *Host) exportRemnant(group uint32, id uint64) (latest *store.Exporter, err error) {
	m := &h.remnants
	if m.open == nil {
		for _, dir := range h.config.Remnants {
			if remnant, err := h.engine.OpenRemnant(dir); err == nil {
				m.open = append(m.open, remnant)
			}
		}
	}
	var applied uint64
	for _, remnant := range m.open {
		x, err := remnant.Export(group)
		if err != nil {
			continue
		}
		at, err := parseHeader(x.Header())
		if self, _ := at.On(h.config.Self); err == nil && self.ID == id && at.Applied > applied {
			x, latest, applied = latest, x, at.Applied
		}
		if x != nil {
			x.Close()
		}
	}
	if latest == nil {
		return nil, errors.New("no store that was set aside has a checkpoint of the replica")
	}
	return latest, nil
}

func (h *Host) stepMending(a *mendAttempt) {
	var (
		supply []byte
		err    error
	)
	if s := a.supply; s != nil {
		if s.flag || a.sourceIndex != 0 && s.index != a.sourceIndex || LossBetween(s.logTerm, a.header.Term) || LossBetween(a.header.Term, s.logTerm) {
			h.abortMending(errNoSupply)
			return
		}
		supply, a.sourceIndex = s.body, s.index
	}
	a.want, a.supply = nil, nil
	h.withRemnants(func() { err = a.step(supply) }, func() {
		switch r := a.r; {
		case err != nil:
			h.abortMending(err)
		case a.header.Applied < r.saved.Applied || LossBetween(a.header.Term, r.state.Term):
			h.abortMending(errors.New("the checkpoint that was set aside is too old"))
		case r.retired || h.receiveOf(r.group) != nil:
		case a.mender.Done():
			h.installMended(a)
		case a.mender.Want() != nil:
			a.want, a.token, a.wantedAt = a.mender.Want(), h.env.Random(), h.ticks
			a.ask()
		}
	})
}

// step blocks.
func (a *mendAttempt) step(supply []byte) (err error) {
	if a.mender == nil {
		if a.exporter, err = a.r.host.exportRemnant(a.r.group, a.r.id); err != nil {
			return err
		}
		a.header, _ = parseHeader(a.exporter.Header()) // It has just been read.
		a.mender = store.NewMender(a.exporter, a.importer)
	}
	if err = a.mender.Step(supply, chunkBytes); err == nil {
		_, err = a.importer.CheckRoom()
	}
	if a.mender.Done() {
		a.exporter.Close()
	}
	return err
}

func (a *mendAttempt) ask() {
	r := a.r
	r.host.send(a.source.Node, message{kind: msgWant, group: r.group, from: r.id, to: a.source.ID, term: r.state.Term, token: a.token, body: a.want})
}

func (h *Host) installMended(a *mendAttempt) {
	r := a.r
	h.config.Log.Info("rebuilt a replica from its damaged store and another's tuples", "group", r.group)
	h.endMending()
	s := &snapshotReceive{group: r.group, offer: &message{group: r.group, to: r.id}, header: a.header, importer: a.importer}
	h.receiving = append(h.receiving, s)
	h.install(s)
}

func (h *Host) endMending() {
	m := &h.remnants
	r := m.attempt.r
	count := m.tries[r.group].count + 1
	m.attempt, m.tries[r.group] = nil, mendTries{count, h.ticks + mendPatienceTicks<<min(count/len(r.members.Members), mostMendDoublings)}
}

func (h *Host) abortMending(cause error) {
	a := h.remnants.attempt
	if cause != nil {
		h.config.Log.Warn("cannot rebuild a replica from its damaged store", "group", a.r.group, "with_node", a.source.Node, "error", cause)
	}
	h.endMending()
	h.withRemnants(a.abort, func() {})
}

// abort blocks.
func (a *mendAttempt) abort() {
	a.importer.Abort()
	if a.exporter != nil {
		a.exporter.Close()
	}
}

func (h *Host) receiveWant(from NodeID, want *message) {
	m := &h.remnants
	m.wants = append(slices.DeleteFunc(m.wants, func(w peerWant) bool { return w.node == from }), peerWant{from, want})
	h.workOnRemnants()
}

func (h *Host) receiveSupply(supply *message) {
	if a := h.remnants.attempt; a != nil && a.want != nil && a.token == supply.token {
		a.supply = supply
		h.workOnRemnants()
	}
}

func (h *Host) supply(w peerWant) {
	r := h.replicas[w.group]
	if r == nil || r.id != w.to || r.installing {
		return
	}
	var (
		x   *store.Exporter
		err error
	)
	reply, stateless := w.reply(msgSupply), r.stateless()
	if reply.term = r.state.Term; !stateless {
		x, err = r.shard.Export()
	}
	h.withRemnants(func() {
		if stateless {
			x, err = h.exportRemnant(w.group, w.to)
		}
		if err == nil {
			defer x.Close()
			at, _ := parseHeader(x.Header()) // This process has written or read it.
			reply.index, reply.logTerm = at.Applied, at.Term
			reply.body, err = x.Supply(w.body, chunkBytes)
		}
	}, func() {
		if reply.flag = err != nil; reply.flag {
			reply.body = nil
		}
		h.sendBulk(w.node, reply)
	})
}
