// Package values is a leader's share in large values. It reads them, ends idle puts, has the pieces of deleted
// values dropped, mends them after a recovery, and takes back the jobs whose values keep a disk full.
package values

import (
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// Needs is what this feature asks of the rest of the leader.
type Needs struct {
	// FollowRecovery logs the shard's Respan now, if a recovery calls for one.
	FollowRecovery func()
	// HasRoomForPiece reports whether the log may take another now.
	HasRoomForPiece func() bool
}

// New begins a term.
func New(term *kernel.Term, needs Needs) Leader {
	return Leader{Term: term, needs: needs, heardAt: map[uint64]time.Duration{}, dropping: map[uint64][]*link.Call{}, roomWaits: map[uint64]*roomWait{}}
}

// Tick runs the timers.
func (l *Leader) Tick() {
	l.tickHeldPieces()
	l.tickValues()
	l.tickMending()
}

// Stop withdraws the calls to other shards.
func (l *Leader) Stop() {
	l.stopDropping()
	l.stopMending()
}

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{
	command.KindBeginPut:    {Serve: (*Leader).servePiece, DiskFull: kernel.Typed((*Leader).withholdPut)},
	command.KindPutPiece:    {Serve: (*Leader).servePiece, DiskFull: (*Leader).withholdPiece, Traits: kernel.ReadsDisk},
	command.KindSealPut:     {Serve: (*Leader).serveSealPut},
	command.KindDeleteValue: {Serve: (*Leader).Propose, Traits: kernel.ReadsDisk},
	command.KindDropPieces:  {Serve: (*Leader).Propose, Traits: kernel.ReadsDisk},
	command.KindEndPuts:     {Applied: (*Leader).putsEnded},
	command.KindTouchPut:    {Serve: kernel.Typed((*Leader).serveTouchPut)},
	command.KindPutWaits:    {Serve: kernel.Typed((*Leader).servePutWaits)},
	command.KindListStuck:   {Serve: kernel.Typed((*Leader).serveListStuck)},
	command.KindGiveBack:    {Serve: (*Leader).Propose, Applied: (*Leader).beginRationing},
	command.KindGetPiece:    {Serve: (*Leader).Confirm, Confirmed: kernel.Typed((*Leader).getPiece)},
	command.KindListValues:  {Serve: (*Leader).Confirm, Confirmed: kernel.Typed((*Leader).listValues)},
	command.KindMendValues:  {Serve: (*Leader).Propose},
	command.KindCheckPieces: {Serve: (*Leader).acceptCheck, Confirmed: kernel.Typed((*Leader).answerCheckPieces)},
	command.KindCheckValues: {Serve: (*Leader).acceptCheck, Confirmed: kernel.Typed((*Leader).answerCheckValues)},
}
