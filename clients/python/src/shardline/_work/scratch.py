"""The folder in which a job may keep files until it ends."""

from __future__ import annotations

import os
import shutil
from pathlib import Path


class Scratch:
    """It lies in the child's own scratch folder, which the worker removes however the child ends.

    Between jobs it is emptied and not removed, since it may be the working folder.
    """

    def __init__(self) -> None:
        self._in_use: Path | None = None

    def folder(self) -> Path:
        folder = Path(os.environ["SHARDLINE_SCRATCH"], "job")
        folder.mkdir(exist_ok=True)
        self._in_use = folder
        return folder

    def empty(self) -> bool:
        """Return False if files are left, which only the worker can remove."""
        if self._in_use is None:
            return True
        folder, self._in_use = self._in_use, None
        try:
            for entry in list(folder.iterdir()):
                if entry.is_dir() and not entry.is_symlink():
                    shutil.rmtree(entry)
                else:
                    entry.unlink()
        except OSError:
            return not folder.exists()
        return True
