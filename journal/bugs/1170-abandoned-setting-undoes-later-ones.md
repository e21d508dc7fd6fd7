# 1170. An abandoned setting undoes later ones

- **Found by.** A tester of the operator's tools.
- **How it showed.** A cap that got 504 at a cut-off node took effect when the node returned, and deleted 990 of 1,000 results.
- **Cause.** The Go session, which HTTP uses too, sent no cancel for settings, so the gateway went on asking the catalog.
- **Fix.** It cancels `set bag`, `pause`, `unpause` and `space set`.
- **Test.** `session.TestASettingThatIsGivenUpIsCancelled`.
