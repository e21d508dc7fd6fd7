# An outsider adds a setting

This tested whether the architecture page is enough to add a setting. The trial was made by a model that had written none of the code, had read only that page, and then opened the files that its steps name.

The setting was a bag's `NoCopies`, which keeps its jobs from getting second copies. It took 10 handwritten files and about 35 lines, besides two tests. The gates' table passed with it, and on real nodes an idle worker got no copy until the setting was lifted. Nobody needs it, so it is kept only as [a patch](adding-a-setting.patch), which needs `make generate`.

The half from the policy to the gate was as the page said, and took ten lines. The half before it could not be done by the page. The trial had to search for every use of `RequiredTag`.

| What the page said | What was missing or wrong |
|---|---|
| "Let a command change it", with the steps for a space | It had none for a bag, which needs `BagChoice`, `parseChoice`, `Check`, `choose` and `contradicts`. |
| "Backups then carry it" | That is false for a bag until `StoredBag` and `Record` copy the field. |
| Nothing | `list` and `passOnBags` copy a bag's fields by name too. Without them, the setting is lost when its bag widens or its space is emptied. No compiler error or test says so. |
| "Have its operation call `enforce`" | A bag's operation exists, and skips both that and the check of the version unless `isForJobs` names the setting. |
| "In the part for its gate" | A policy has no part for a gate, only a field for each setting. |
| "`policyChanged` hands a changed part to the room" | A setting that no call waits for needs only a method that reads it. |
| "Add it to `gateSettings`" | A new kind of effect also needs a field and an assertion there. |
| Nothing | The libraries, HTTP and the command line each need it. |
| Nothing | A bag with a key can have no setting. The trial's first test failed on that. |
| `catalog.Bag`, `topology/policies.go` | The table of packages had neither `topology` nor `admin`, and did not say that paths are shortened. |

The page now has all of this. The mended page has not been tried by a second outsider.

## What the code should do instead

A bag's settings are copied field by field in four places. One embedded struct of settings would make those copies whole, and the page's warning needless. That changes how the catalog's records are encoded unless it is done with care, so it was left for after release 0.6.
