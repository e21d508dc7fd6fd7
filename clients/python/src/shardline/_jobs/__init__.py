"""Claims, their results, and the `jobs` loop with its health rules."""
