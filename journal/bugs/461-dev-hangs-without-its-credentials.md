# 461. `dev` hung on a folder that had saved `--credentials`

- **Found by** the tester of the promises that had no case.
- **How it showed.** Started again without that flag, `dev` neither printed `ready` nor ended. It did the same if the flag came after `--`. Release 0.2 has both.
- **Cause.** The nodes used TLS, and `dev` probed them without, since it went only by its own flag.
- **Fix.** `dev` takes the credentials that its nodes will use: its own flag, the one after `--`, or the saved one (`localcluster/saved_flags.go`). A node that is added to the folder gets them too.
- **Test.** `cli.TestDevFindsTheCredentialsThatItsNodesUse`.
- **Cost.** None.
