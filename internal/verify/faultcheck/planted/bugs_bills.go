package planted

const billsFile = machineDir + "bills/bills.go"

func billsFail(says string) goTest { return goTest{"./internal/verify/sim", "TestBills", says} }

// billBugs are in the bill.
var billBugs = []Bug{
	{Name: "account-counts-twice", edits: []edit{{billsFile, "sum.Times.Add(&last.Posted.Times, -1)\n", ""}}, test: billsFail("counted time twice")},
	{Name: "late-account-wins", edits: []edit{{billsFile, "!next.Posted.Follows(&last.Posted) {", "false {"}}, test: billsFail("lost time that it had shown")},
}
