package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

const saveRulesFile, savesFile, travelsFile = machineDir + "saves.go", "internal/core/shard/saves/saves.go", "internal/core/shard/saves/travels.go"

var (
	savesOnly     = []string{"--workloads=saves", "--ops=20000"}
	falseProgress = []verdict.Promise{verdict.TrueProgress}

	lateSaveWins    = []edit{{saveRulesFile, "save.Serial <= note.Saved.Serial,", "save.Serial == note.Saved.Serial,"}}
	jobsShareAState = []edit{{savesFile, "store.BulkKey(saved.Record)", "store.BulkKey(saved.Record - 1)"}}
	saveIsLeft      = []edit{{travelsFile, "if t.taken <= 0 ||", "if !t.isFinished ||"}}
	lostRunSaves    = []edit{{saveRulesFile, "claim := m.ClaimIn(space, save.Claim)\n", "claim := m.ClaimIn(space, save.Claim)\n" +
		"for other := range m.Claims() {\nif claim == nil && other.Bag().Space() == space {\nclaim = other\n}\n}\n"}}
)

func savesFail(says string) goTest { return goTest{"./internal/verify/sim", "TestSavedProgress", says} }

// saveBugs are in saved progress.
var saveBugs = []Bug{
	{Name: "late-save-wins-under-load", edits: lateSaveWins, faults: "delay", flags: savesOnly, breaks: falseProgress},
	{Name: "jobs-share-a-state-under-load", edits: jobsShareAState, faults: "delay", flags: savesOnly, breaks: falseProgress},
	{Name: "lost-run-saves-under-load", edits: lostRunSaves, faults: "delay", flags: savesOnly, breaks: falseProgress},
	{Name: "save-outlives-a-take-under-load", edits: saveIsLeft, faults: "delay", flags: savesOnly, breaks: []verdict.Promise{verdict.NoLeftovers}},

	{Name: "late-save-wins", edits: lateSaveWins, test: savesFail("older state than its last confirmed")},
	{Name: "jobs-share-a-state", edits: jobsShareAState, test: savesFail("from another job's")},
	{Name: "lost-run-saves", edits: lostRunSaves, test: savesFail("saved after its claim had ended")},
	{Name: "save-outlives-a-take", edits: saveIsLeft, test: savesFail("has outlived its job")},
	{Name: "checkpoint-misses-a-save", edits: []edit{{saveRulesFile, "\tm.storeNewNote(claim)\n", ""}},
		test: goTest{"./internal/core/shard/machine", "TestACheckpointAfterASaveDoesNotWriteTheJobAgain", "a restart has lost a save"}},
	{Name: "state-outlives-its-space", edits: []edit{{savesFile, "v.Space != space {", "v.Space == space {"}}, test: savesFail("has outlived its job")},
}
