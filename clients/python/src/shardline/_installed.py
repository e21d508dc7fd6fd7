"""Which source files are those of installed libraries, and not the program's own."""

import os
import site
import sysconfig


def is_installed(file: str) -> bool:
    libraries = sysconfig.get_path("stdlib"), site.getusersitepackages(), *site.getsitepackages()
    return file.startswith((*libraries, "<frozen ")) or f"{os.sep}site-packages{os.sep}" in file
