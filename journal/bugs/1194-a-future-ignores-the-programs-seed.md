# 1194. A future ignores the program's seed

- **Found by.** A tester of the clients.
- **How it showed.** After `random.seed(1)`, a call drew an unseeded number, with no error.
- **Cause.** Only `space.work` looked for seeds.
- **Fix.** Each call gets a seed that follows from the program's. The first fix refused the draw, which caused 1142 and 1146.
- **Test.** `test_the_calls_of_a_seeded_program_draw_different_numbers_that_repeat`.
