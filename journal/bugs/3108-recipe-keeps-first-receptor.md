# 3108. The docking recipe went on docking against a replaced receptor

- **Found by** a trial as a chemist would use the product.
- **How it showed.** The second `out` added a receptor, and every job read the older one.
- **Cause.** The guide stored a parameter with `out`. So did those on large values and models. Those two and three more also read a result that an earlier run had left.
- **Fix.** Recipes store parameters with `update --set`, and take the results that they show.
- **Test.** `test_a_recipe_replaces_its_receptor` and `test_a_recipe_runs_again_with_other_inputs`.
