package verdict

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestStalls(t *testing.T) {
	const most = Bound * 3 / 4
	work := func() string { return "work" }
	for name, test := range map[string]struct {
		overdue bool
		events  func(*Stalls)
	}{
		"paid in time": {false, func(s *Stalls) { paid := s.Owe(work); time.Sleep(most); paid() }},
		"never paid":   {true, func(s *Stalls) { s.Owe(work); time.Sleep(most) }},
		"new fault":    {false, func(s *Stalls) { s.Owe(work); time.Sleep(most); s.Disturb() }},
		"outage":       {false, func(s *Stalls) { s.Owe(work); s.Outage(); time.Sleep(most) }},
		"outage ended": {true, func(s *Stalls) { s.Owe(work); s.Outage(); s.Disturb(); time.Sleep(most) }},
		"queue moves":  {false, func(s *Stalls) { ahead := s.OweInTurn(1, work); s.OweInTurn(1, work); time.Sleep(most); ahead() }},
		"other queue":  {true, func(s *Stalls) { ahead := s.OweInTurn(2, work); s.OweInTurn(1, work); time.Sleep(most); ahead() }},
		"starved":      {true, func(s *Stalls) { s.OweInTurn(1, work); time.Sleep(most); s.OweInTurn(1, work)() }},
		"reordered by a fault": {false, func(s *Stalls) {
			s.OweInTurn(1, work)
			time.Sleep(most)
			later := s.OweInTurn(1, work)
			s.Disturb()
			time.Sleep(most)
			later()
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			v := New(io.Discard)
			s := NewStalls(v, Bound)
			go s.Watch(t.Context())
			test.events(s)
			time.Sleep(most)
			assert.Equal(t, test.overdue, len(v.Broken()) > 0, name)
		})
	}
}
