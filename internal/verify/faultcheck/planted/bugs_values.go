package planted

const putsFile, piecesFile = machineDir + "puts.go", machineDir + "pieces.go"

var (
	valuesOnly       = []string{"--workloads=values", "--ops=20000"}
	anyEndingStores  = []edit{{putsFile, "isFinished && p.isSealed()", "p.isSealed()"}}
	piecesLeftBehind = valuesFail("the shards hold other pieces")
)

func valuesFail(says string) goTest { return goTest{"./internal/verify/sim", "TestLargeValues", says} }

// valueBugs are in large values.
var valueBugs = []Bug{
	{Name: "failed-try-keeps-its-values-under-load", edits: anyEndingStores, faults: "delay", flags: valuesOnly, breaks: repeated},
	{Name: "failed-try-keeps-its-values", edits: anyEndingStores, test: piecesLeftBehind},
	{Name: "late-piece-is-stored", edits: []edit{{piecesFile, "if m.fenceOf(c.ID.Home).stops(c.ID.Serial) {", "if false {"}}, test: piecesLeftBehind},
	{Name: "drop-fences-open-puts", edits: []edit{{putsFile, "floor = min(floor, serial)", "floor = max(floor, serial)"}}, test: valuesFail("given up early")},
	{Name: "restart-forgets-puts", edits: []edit{{putsFile, "base.Decode(value, p)\n\t\tm.puts.add(p)", "base.Decode(value, p)"}}, test: valuesFail("given up early")},
	{Name: "snapshot-lacks-pieces", edits: []edit{{"internal/core/store/snapshot.go", "kindBlock, kindBulk}", "kindBlock}"}}, test: valuesFail("has lost a piece")},
}
