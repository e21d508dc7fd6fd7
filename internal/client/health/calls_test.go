package health

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWorkerOfCallsParksTheBadOnesAndGoesOn(t *testing.T) {
	for name, text := range map[string]string{
		"alone":                   `{"jobs": [{"bad": 2000}, {"good": 5}], "workers": [{"count": 1}]}`,
		"slow failures on many":   `{"jobs": [{"bad": 200}, {"good": 0}], "fail_ms": 30000, "workers": [{"count": 4, "slots": 2}]}`,
		"broken beside busy ones": `{"jobs": [{"bad": 0}, {"good": 200}], "job_ms": 20000, "workers": [{"count": 2}, {"count": 1, "breaks_after": 0}]}`,
	} {
		t.Run(name, func(t *testing.T) {
			s := scenario{Tries: 3}
			require.NoError(t, json.Unmarshal([]byte(text), &s))
			c := newCampaign(s, 1)
			for _, w := range c.workers {
				w.Record = NewRecordFor([]any{callsName}, w.slots)
			}
			c.play(t)
			require.Equal(t, map[string]int{"parked": s.Jobs[0].Bad, "finished": s.Jobs[1].Good}, c.outcome())
		})
	}
}
