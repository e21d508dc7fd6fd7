# 3101. `--again` did not line columns up

- **Found by** the tester of inputs.
- **How it showed.** A frame `(receptor, ligand)` after one `(ligand, receptor)` stored swapped fields in the same bag.
- **Cause.** `--again` voided the shapes of all earlier loads of the file name, and all frames have one name.
- **Fix.** `--again` says only that rows may repeat. The shape is followed as in any load. [The design](../files/one-rule-for-loads.md) has the options.
- **Test.** `TestOneRuleForAllLoads/again_lines_up`, and `test_a_frame_that_is_loaded_again_is_lined_up`.
