import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]


def eventually(condition, patience=30):
    """Poll for something that no operation can wait for."""
    deadline = time.monotonic() + patience
    while not condition():
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.01)
