"""Saved progress. Its modules are loaded on first use, so that other programs start no slower."""

# How long a job that is handed back on the way out waits for its last state to be stored.
LAST_SAVE_SECONDS = 12.0
