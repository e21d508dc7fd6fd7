package server

import (
	"os"
	"runtime"
)

// Go runs as many threads as the machine has processors. Several nodes on one machine then wake
// more threads than can run, and a collection in one holds up the loops of the others. So each
// takes half again its share of the processors, but enough for its two halves, its sockets, its log and its store.
const leastThreads = 6

// processors is what the process was given at its start.
var processors = runtime.GOMAXPROCS(0)

func threadShare(processors, nodes int) int {
	return min(max(3*processors/(2*max(nodes, 1)), leastThreads), processors)
}

// ownCores is this node's share of the machine, as far as it is known.
func (l *loop) ownCores() int { return min(runtime.GOMAXPROCS(0), processors/max(l.nodesHere, 1)) }

// shareProcessors follows the number of nodes on this machine, unless the user has set GOMAXPROCS.
func (l *loop) shareProcessors() {
	view := l.node.Cluster().View()
	if view == nil || view == l.sharedFor || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	l.sharedFor, l.nodesHere = view, view.MembersBeside(l.config.Node.Addr)
	if threads := threadShare(processors, l.nodesHere); threads < processors {
		runtime.GOMAXPROCS(threads)
	} else if runtime.GOMAXPROCS(0) < processors {
		runtime.SetDefaultGOMAXPROCS()
	}
}
