package command

// These commands need cluster version 6. See package stages.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple NoteStage AskStage StageFacts FindOpenJobs

// NoteStage records that the jobs of After may make the query's matches, and with HasBegun, that a wait has seen one of those.
type NoteStage struct {
	Query
	After    [][]byte
	HasBegun bool
}

// AskStage reads a pattern's marks. Its answer has Past, and StageFacts as its Body.
type AskStage struct{ Query }

// StageFacts are what else a shard knows of a pattern.
type StageFacts struct {
	// After are the earlier stages that workers have named.
	After [][]byte
	// HasShrunk says that a bag which it could match has left some shards, where its marks remain.
	HasShrunk bool
}

// FindOpenJobs answers Done if any tuple of a space is waiting, delayed, claimed, being loaded or on its way, and otherwise None.
type FindOpenJobs struct{ Space uint64 }

func (c *FindOpenJobs) space() uint64 { return c.Space }

//revive:disable:exported

func (*NoteStage) Kind() Kind    { return KindNoteStage }
func (*AskStage) Kind() Kind     { return KindAskStage }
func (*FindOpenJobs) Kind() Kind { return KindFindOpenJobs }
