# 1824. A campaign that succeeds prints stack dumps

- **Found by.** A trial as a chemist would use the product.
- **How it showed.** With `record=True`, each child that was still in `setup` at the end printed its stack.
- **Cause.** A child prints its stack at SIGTERM, to show where a job was at its time limit.
- **Fix.** It begins to do so only after `setup`. The price is that a `setup` which passes its ten minutes shows no stack.
- **Test.** `test_a_child_that_is_stopped_in_its_setup_prints_no_stack`.
