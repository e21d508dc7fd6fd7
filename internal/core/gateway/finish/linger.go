package finish

import "github.com/shardline/shardline/internal/core/threshold"

// A machine that has jobs in stock is in no hurry for its reply, and says so. A busy gateway starts such requests together, at
// its next tick. They then share their precheck, commands, log entries, syncs and packets, while no other request waits.

// Requests linger if the last tick had LingerFrom of them, and until they have lingeringGroups, which keeps their turn short.
var LingerFrom, lingeringGroups = threshold.Of(8, 0), threshold.Of(1024, 6)

// lingering is the settles that have yet to begin.
type lingering struct {
	settles []*settle
	groups  int
	// offered counts this tick's requests that may linger.
	offered int
	isOn    bool
}

// add reports false if the request should begin at once.
func (l *lingering) add(o *settle) bool {
	if l.offered++; !l.isOn {
		return false
	}
	l.settles = append(l.settles, o)
	if l.groups += max(len(o.groups), 1); l.groups >= lingeringGroups {
		l.release()
	}
	return true
}

func (l *lingering) tick() {
	l.isOn, l.offered = l.offered >= LingerFrom, 0
	l.release()
}

func (l *lingering) release() {
	for _, o := range l.settles {
		if !o.Ended() {
			o.begin()
		}
	}
	clear(l.settles)
	l.settles, l.groups = l.settles[:0], 0
}
