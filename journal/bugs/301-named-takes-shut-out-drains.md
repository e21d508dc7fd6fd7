# 301. In a disk's last 32 MiB, HTTP takes with IDs shut out drains

- **Found by** the tester of admitted remainders.
- **How it showed.** After 42 takes of 100 KB with IDs, `export --drain` exited with 4 and left its results.
- **Cause.** Those takes are never acknowledged, so they used up for good the 4 MiB that they shared with drains.
- **Fix.** That of [285](285-drains-shut-each-other-out.md): a drain's next take does not depend on that bound.
- **Test.** `TestEveryDrainGoesOnInTheLastOfADisk` in `leader`, which begins with such takes.
- **Cost.** None. Further takes with IDs are still refused there, since their records keep the tuples.
