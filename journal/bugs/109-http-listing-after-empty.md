# 109. After a space was emptied, HTTP listings ended at their second page with `no_space`

- **Found by** a tester who followed leads on the clients.
- **How it showed.** A space was emptied and filled again. `scan`, `parked` and `held` then gave one page and a 404.
- **Cause.** A token's requests take turns on four sessions, each with its own cache of the spaces' IDs. A request with a cursor did not look the name up again. Once all four had, the opposite happened: a cursor from before an `empty` went on in the new space.
- **Fix.** An HTTP cursor carries its space's ID (`httpapi/cursor.go`). A session whose ID differs looks the name up, and answers `no_space` only if the space has really changed.
  Before cluster version 3, cursors keep their old form for the sake of older nodes, and each later page looks the name up.
- **Test.** `TestAListingStaysInTheSpaceThatItBeganIn` in `httpapi`.
- **Cost.** Twelve more characters in a cursor.
