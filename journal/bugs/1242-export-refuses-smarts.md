# 1242. An export refuses valid SMARTS as formulas

- **Found by.** The tester of the fixes to files.
- **How it showed.** `export` refused `C-,=CB(O)O` in TSV and `C1CCCC@;=C1` in CSV. Release 0.4 wrote them.
- **Cause.** The rule of [460](460-formula-behind-a-semicolon.md) sees only what follows a separator, where a bond and atoms look like a call or a reference.
- **Fix.** A text that has the syntax of SMARTS as a whole is left out of the check (`tabular/smarts.go`).
- **Test.** `TestSMARTSIsNoFormula`.
- **Cost.** A formula that is also SMARTS passes, such as `a;=2*2`. Atoms cannot spell a link, or a function that reaches outside the spreadsheet. SMARTS inside a longer text is judged as before.
