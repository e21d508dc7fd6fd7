# 1306. The empty parts of a bag that is to stay wide keep asking to be drained

- **Found by.** A trace of the short form's cluster with wide bags. It is one cause of bug 171.
- **How it showed.** These reports were 2,800 of that cluster's 8,500 calls a second. With the usual thresholds, a part sends only one a minute.
- **Cause.** Only the home looked at the owner's choice, and ignored each report.
- **Fix.** The part looks too.
- **Test.** `leader.TestThePartsOfABagThatIsToStayWideDoNotAskToBeDrained`.
