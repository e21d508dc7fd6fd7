# 402. A link passed the check for folders inside another user's public folder

- **Found by.** The tester of the operator's tools.
- **How it showed.** `serve --data LINK` started on a folder that it refused under its real path.
- **Cause.** The fix of 105 walked the parents of the path as it was typed.
- **Fix.** The check follows the path as the kernel does, link by link (`sys/private`), and also follows the entries of the folder that a node uses.
  Checking the resolved path alone would miss a link that lies in the other user's folder, and a link whose target does not exist yet.
- **Test.** `private.TestPublicPlacesAreFoundBehindLinks` and, as root, `TestALinkIntoAnotherUsersPublicFolderIsRefused`.
- **Cost.** None.
