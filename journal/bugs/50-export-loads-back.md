# 50. An export did not load back the same

- **Found by.** A reading of the manual's history.
- **How it showed.** The text "1,234" came back as an int. A drain removed tuples of priority 5, and only then said that rows hold no priority.
- **Cause.** Quotes mark text, but a spreadsheet also quotes a number that has a comma, so `load` ignored them there. The drain did not look at priorities.
- **Fix.** Such text gets the apostrophe that formulas get, and `load` takes that as proof of text. A drain looks at each bag's first match, which is its shard's most urgent, and refuses priorities without `--forget-priorities`. For bags that span shards, see bug 223.
- **Test.** `cli.TestDrainsKeepWhatTheyTake/text_with_commas` and `/priorities`.
