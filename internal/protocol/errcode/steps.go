package errcode

import "strings"

// The messages of a [Timeout] promise that nothing changed.
const (
	TimedOutAtClient = "timed out with nothing changed"
	TimedOutAtNode   = "timed out; nothing was changed"
)

// Acknowledged is the message with which a shard answers the repeat of a take whose tuples it has freed.
const Acknowledged = "the take was acknowledged"

// These are the messages of a ClaimLost whose cause the shard remembers. Worker loops go by them.
const (
	TakenBack = "the job was taken back; it may have gone to another worker"
	Outrun    = "another worker ran this job too, and has finished it first"
	Overtaken = "a second copy of the job has saved first, so this run's claim has ended, which costs the job no try"
)

var withoutPromise = strings.NewReplacer(TimedOutAtClient, "timed out", TimedOutAtNode, "timed out")

// OfLaterStep returns err as the error of a step that followed a change, so its text no longer says that nothing changed.
func OfLaterStep(err error) error { return laterStep{err} }

type laterStep struct{ error }

func (e laterStep) Error() string { return withoutPromise.Replace(e.error.Error()) }
func (e laterStep) Unwrap() error { return e.error }

// CatalogSilent is the message of a command that the catalog has not answered in time.
const CatalogSilent = "a majority of the nodes that keep the catalog cannot be reached; see `shardline status`"
