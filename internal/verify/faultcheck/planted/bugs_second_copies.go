package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

const secondCopiesFile = machineDir + "second_copies.go"

func inSimulatedCopies(says string) goTest {
	return goTest{"./internal/verify/sim", "TestSecondCopies", says}
}

var secondCopyBugs = []Bug{
	{
		Name:  "holder-outlives-its-copys-finish",
		edits: []edit{{secondCopiesFile, "\tif claim.IsCopy() {\n\t\tm.promoteCopy(claim, m.holderOf(claim).Note())\n\t} else {", "\tif !claim.IsCopy() {"}},
		flags: []string{"--workloads=copies"}, breaks: []verdict.Promise{verdict.OneResult, verdict.Live},
	},
	{
		Name:  "copys-failure-costs-a-try",
		edits: []edit{{secondCopiesFile, "\t\tif m.removeClaim(second); hasSaved {", "\t\tcharged := holder.Note()\n\t\tcharged.Failures += note.Failures\n\t\tm.replaceNote(holder, charged)\n\t\tif m.removeClaim(second); hasSaved {"}},
		flags: []string{"--workloads=copies"}, breaks: []verdict.Promise{verdict.FairTries},
	},
	{
		Name:  "holder-saves-beside-its-copy",
		edits: []edit{{secondCopiesFile, "return pair.Yields && !pair.HasSaved", "return pair.Holder != 0"}},
		test:  inSimulatedCopies("went back"),
	},
	{
		Name:  "holder-outlives-a-copy-that-has-saved",
		edits: []edit{{secondCopiesFile, "if m.removeClaim(second); hasSaved {", "if m.removeClaim(second); hasSaved && holder == nil {"}},
		test:  inSimulatedCopies("went back"),
	},
	{
		Name:  "copy-is-counted-after-a-restart",
		edits: []edit{{secondCopiesFile, "\t\tm.claims.markAsCopy(m.claims.get(pair.Copy))\n", "\t\tm.claims.get(pair.Copy).run.copyUntil = stillCopy\n"}},
		test:  inSimulatedCopies("was counted as"),
	},
	{
		Name:  "group-hears-of-a-holder-that-its-copy-replaces",
		edits: []edit{{secondCopiesFile, "m.Groups.NoteDeparture(second.Bag(), &note, -1)", ""}},
		test:  inSimulatedCopies("has ended with 0 results"),
	},
	{
		Name:  "hung-copy-is-never-replaced",
		edits: []edit{{"internal/core/straggler/straggler.go", "return job.Since>>job.Ended > l.Late+l.Late/2 || job.Silence>>job.Ended > l.Quiet", "return false"}},
		test:  inSimulatedCopies("hung runs hold up the end"),
	},
}
