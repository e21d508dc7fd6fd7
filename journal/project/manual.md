# The manual

## The problem

The README, the changelog and `docs/` had grown to 90,000 words, by many hands. Each fix had added a sentence, and each attempt to shorten had packed those tighter. A newcomer found that they read as riddles: short sentences full of private terms and thresholds. The README never showed `out`, `rd` and `in` together, and only the Python and HTTP examples were run.

## What was chosen

One author rewrote it, split by the reader's purpose: a tutorial, guides, a reference and the internals.

- A guide starts from a task, defines a term where it first needs it, and leaves rare cases to the reference.
- A number stays only if a user sets it or must plan for it. The others went to [thresholds.md](thresholds.md), and the figures of earlier builds to [earlier-figures.md](../speed/earlier-figures.md).
- The guarantees were rearranged but not cut, since every clause there is a promise or an exception. The protocol, the formats and the limits are specifications, and were only lightly edited.

To find what the cuts had lost, each old sentence was matched with the new paragraph that shared most of its rare words. Of the 125 with the poorest matches, about 30 had a fact that still held, and those were put back.

## Running the examples

| Option | Verdict |
|---|---|
| Keep examples in files, and link to them | The reader loses the thread, and the page's own commands stay untested. |
| A test for each language, as before | Two extractors, and none for the shell, which most pages use. |
| One test that reads `console`, `python` and `go` blocks | Chosen. doctest's checker compares the output. A new cluster for each example costs under a second, and the whole takes about 50 s in one process on a busy machine. |

## What running them found

- The old example for large values took `$1` for the job's number, though that is the name `job`.
- Open Babel 3.2.1 reads the truncated SMILES `CC(=O` without complaint, and Vina docked it. The first stand-in refused it, so the recipe passed its test and was wrong. It now uses an unclosed ring. Run the recipe with the real programs after any change.
- Vina 1.2.6 on 1IEP gave naproxen -9.3, paracetamol -6.7 and ethanol -2.5 kcal/mol.
- A draft of the sizing guide said that `bench fleet` can measure a running cluster, as the shared help suggests. It refuses.
- The table of each promise's tests named three tests and a file that no longer existed.
