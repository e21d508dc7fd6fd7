# 3133. A late `set_bag` passes an emptying

- **Found by.** The tester of steering in release 0.6.
- **How it showed.** A cap that had waited at a frozen node deleted 990 of the next campaign's 1,000 results.
- **Cause.** Contrary settings of a bag were compared by their space's ID, which an emptying changes.
- **Fix.** The making or emptying of a space counts as contrary to every setting of that space which names an earlier version (`cluster/choices.go`).
- **Test.** `httpapi.TestNoRequestOutlivesItsSpace`.
- **Rejected.** Comparing bags by the name of their space. An emptying removes caps, so a late cap would still have come back without any contrary setting.
