package load

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

func expectBroken(t *testing.T, v *verdict.Verdict, promise verdict.Promise, name string) {
	t.Helper()
	if promise == "" {
		assert.Empty(t, v.Broken(), name)
	} else {
		assert.Equal(t, []verdict.Promise{promise}, v.Broken(), name)
	}
}

func TestLedger(t *testing.T) {
	early, late := span{1, 2}, span{3, 4}
	forget := func(l *ledger) {
		for range takenKept {
			l.took(l.open(), early)
		}
	}
	for name, test := range map[string]struct {
		broken verdict.Promise
		events func(*ledger)
	}{
		"read, then taken":         {"", func(l *ledger) { l.saw(0, early); l.took(0, late) }},
		"none while being taken":   {"", func(l *ledger) { l.probe()(span{2, 3}); l.took(0, span{1, 9}) }},
		"lost":                     {verdict.Durable, func(*ledger) {}},
		"taken twice":              {verdict.Once, func(l *ledger) { l.took(0, early); l.took(0, late) }},
		"taken again, much later":  {verdict.Once, func(l *ledger) { l.took(0, early); forget(l); l.took(0, late) }},
		"back again":               {verdict.Once, func(l *ledger) { l.took(0, early); l.saw(0, late) }},
		"back again, much later":   {verdict.Once, func(l *ledger) { l.took(0, early); forget(l); l.saw(0, late) }},
		"none before the take":     {verdict.TrueNone, func(l *ledger) { l.probe()(early); l.took(0, late) }},
		"none that is heard later": {verdict.TrueNone, func(l *ledger) { none := l.probe(); l.took(0, late); none(early) }},
		"invented":                 {verdict.Intact, func(l *ledger) { l.took(0, early); l.took(1, late) }},
	} {
		l := newLedger(verdict.New(io.Discard), name)
		l.acknowledged(l.open())
		test.events(l)
		l.audit()
		expectBroken(t, l.Verdict, test.broken, name)
	}
}

func TestJobBook(t *testing.T) {
	for name, test := range map[string]struct {
		broken verdict.Promise
		events func(*jobBook)
	}{
		"second try counts":       {"", func(b *jobBook) { b.refused(0, 1); b.collected(0, 2); b.finished(0, 2) }},
		"worker died unheard":     {"", func(b *jobBook) { b.collected(0, 1) }},
		"result lost":             {verdict.Durable, func(b *jobBook) { b.finished(0, 1) }},
		"finished twice":          {verdict.OneResult, func(b *jobBook) { b.finished(0, 1); b.collected(0, 1); b.finished(0, 2) }},
		"two results":             {verdict.OneResult, func(b *jobBook) { b.collected(0, 1); b.collected(0, 1) }},
		"refused finish counts":   {verdict.OneResult, func(b *jobBook) { b.collected(0, 1); b.refused(0, 1) }},
		"result of the wrong try": {verdict.OneResult, func(b *jobBook) { b.finished(0, 1); b.collected(0, 2) }},
	} {
		b := &jobBook{Verdict: verdict.New(io.Discard), name: name, jobs: map[int64]*job{}}
		b.acknowledged(b.open(1), 1)
		test.events(b)
		b.audit()
		expectBroken(t, b.Verdict, test.broken, name)
	}
}

func TestRegister(t *testing.T) {
	for name, test := range map[string]struct {
		broken verdict.Promise
		events func(*register)
	}{
		"old or new during a write": {"", func(g *register) { g.begin(2); g.saw("", 0, 0); g.saw("", 0, 2) }},
		"none during a take":        {"", func(g *register) { g.begin(1); g.missed("", 0); g.counted("", 0, 1) }},
		"stale":                     {verdict.Linearizable, func(g *register) { g.begin(2); g.reached(2); g.saw("", g.least(), 0) }},
		"new, then old":             {verdict.Linearizable, func(g *register) { g.begin(2); g.saw("", 0, 2); g.saw("", g.least(), 0) }},
		"gone, then back":           {verdict.Linearizable, func(g *register) { g.begin(1); g.missed("", 0); g.saw("", g.least(), 0) }},
		"never written":             {verdict.Linearizable, func(g *register) { g.saw("", 0, 2) }},
		"counted after its take":    {verdict.Linearizable, func(g *register) { g.begin(1); g.reached(1); g.counted("", g.least(), 1) }},
		"none after its return":     {verdict.TrueNone, func(g *register) { g.begin(1); g.begin(2); g.reached(2); g.missed("", g.least()) }},
	} {
		g := &register{Verdict: verdict.New(io.Discard), name: name, gap: -1}
		test.events(g)
		expectBroken(t, g.Verdict, test.broken, name)
	}
}

func TestScoreboard(t *testing.T) {
	for name, test := range map[string]struct {
		broken verdict.Promise
		events func(*scoreboard)
	}{
		"seen before its answer": {"", func(b *scoreboard) { b.sawBest("", 5, 9); b.updated(9); b.audit(9, 1, []int64{5}) }},
		"stale best":             {verdict.Linearizable, func(b *scoreboard) { b.sawBest("", b.standing().best, 0) }},
		"stale count":            {verdict.Linearizable, func(b *scoreboard) { b.sawDone("", b.standing().done, 0) }},
		"update dropped":         {verdict.Linearizable, func(b *scoreboard) { b.updated(9); b.audit(5, 1, []int64{5}) }},
		"refused score seen":     {verdict.OneResult, func(b *scoreboard) { b.sawBest("", 5, 9); b.audit(5, 1, []int64{5}) }},
		"refused add seen":       {verdict.OneResult, func(b *scoreboard) { b.sawDone("", 1, 2); b.audit(5, 1, []int64{5}) }},
		"refused result stored":  {verdict.OneResult, func(b *scoreboard) { b.audit(5, 1, []int64{5, 9}) }},
	} {
		b := &scoreboard{Verdict: verdict.New(io.Discard), name: name}
		b.finished(5, 1)
		test.events(b)
		expectBroken(t, b.Verdict, test.broken, name)
	}
}
