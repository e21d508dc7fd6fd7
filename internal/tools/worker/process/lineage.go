package process

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// surveyEvery is how long a new daemon may still be taken for a part of its program.
const surveyEvery = time.Second

// lineage knows which sessions descend from which program. Once a program has died, its children
// look like daemons, so the two must be told apart while it lives.
type lineage struct {
	// labels has that of each program that is followed, by its process ID.
	labels map[int]string
	// above has each session of the last survey, with the program that it descended from, or 0.
	above map[int]int
}

func (l *lineage) survey() {
	if len(l.labels) == 0 {
		return
	}
	above := map[int]int{}
	for _, leader := range sessionLeaders() {
		if program, isKnown := l.above[leader]; !isKnown || program != 0 { // a daemon stays one
			above[leader] = l.programAbove(leader)
		} else {
			above[leader] = 0
		}
	}
	for program := range l.labels {
		if parentOf(program) == 0 || isZombie(program) {
			return // its children may have been taken for daemons
		}
	}
	l.above = above
}

// programAbove returns the followed program from which a session's leader descends, or 0.
func (l *lineage) programAbove(leader int) int {
	const deepest = 32 // a reused process ID could close a circle
	for range deepest {
		parent := parentOf(leader)
		session, err := unix.Getsid(parent)
		if parent == 0 || err != nil {
			break
		}
		if leader = session; l.labels[leader] != "" {
			return leader
		}
	}
	return 0
}

// orphansOf returns the sessions that descended from these dead programs at the last survey, or that they have begun since.
func (l *lineage) orphansOf(programs map[int]bool) map[int]bool {
	labels := maps.Clone(l.labels)
	maps.DeleteFunc(labels, func(program int, _ string) bool { return !programs[program] })
	if len(labels) == 0 {
		return nil
	}
	theirs := slices.Collect(maps.Values(labels))
	isTheirs := func(entry string) bool { return slices.Contains(theirs, entry) }
	orphans := map[int]bool{}
	for _, leader := range sessionLeaders() {
		if program, isKnown := l.above[leader]; programs[program] || !isKnown && slices.ContainsFunc(environmentOf(leader), isTheirs) {
			orphans[leader] = true
		}
	}
	return orphans
}

func sessionLeaders() []int {
	return slices.DeleteFunc(processIDs(), func(pid int) bool {
		session, err := unix.Getsid(pid)
		return err != nil || session != pid
	})
}
