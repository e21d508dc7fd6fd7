# 3013. `--state-file` followed a crafted link out of the job's folder

- **Found by** a tester of inputs.
- **How it showed.** A state had `md.log` as a link to a private file. The worker copied that into the next save, and the program wrote to it.
- **Cause.** Any link was restored, and a named one was followed in saving.
- **Fix.** No name is packed if it leads out of the folder. A state is refused if a link leads out, unless that lies within a named folder and off the way to every name. Those stay, since programs link their inputs there, and are packed as links.
- **Test.** `cli.TestCaptures`, "a state's link does not lead out", `savefile.TestOnlyLinksWithinANamedFolderMayLeadOut` and `restart.TestNoNameLeadsOutOfTheFolder`.
- **What is left.** A program that writes to a file within a named folder follows a link that the state has there.
- **Cost.** A named file that the program itself links to a place outside its scratch folder is no longer saved.
