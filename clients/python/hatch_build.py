"""Puts the `shardline` program in the wheel.

SHARDLINE_WHEEL_PROGRAM names it, as `make wheel` does, or is empty for a wheel without it.
Otherwise it is built from the repository around this folder. An editable install gets none, since
it would not follow the sources.
"""

import base64
import io
import os
import re
import shutil
import subprocess
import sys
import tempfile
from hashlib import sha256
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.request import urlopen
from zipfile import BadZipFile, ZipFile

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

# The program is static, so any C library will do. macOS 12 is the oldest that Go runs on.
PLATFORM_TAGS = {
    "linux/amd64": "manylinux2014_x86_64.musllinux_1_1_x86_64",
    "linux/arm64": "manylinux2014_aarch64.musllinux_1_1_aarch64",
    "darwin/amd64": "macosx_12_0_x86_64",
    "darwin/arm64": "macosx_12_0_arm64",
}
# A machine without Go gets this release for the build, as Go itself would fetch it. The sums are
# those that `go mod download -json golang.org/toolchain@VERSION` prints.
TOOLCHAIN = "v0.0.1-go1.26.8"
TOOLCHAIN_SUMS = {
    "linux-amd64": "h1:ZOmGe1OnfREDMIdb1Qi4G9JSuDPBLGExZMQ4nis1RXM=",
    "linux-arm64": "h1:sYL/O6MqS68ML0kjsQ36WoYIpJqkw60TxizWUYUKQMc=",
    "darwin-amd64": "h1:7/9KPPN8PckcA9s91hm2jmQMhzW4KyTJXHIs45L0C9M=",
    "darwin-arm64": "h1:dFjGhY6f8DTsY8/rLchUTDRRfjJP4pCrGCwxvHFT2Fg=",
}
WITHOUT_PROGRAM = (
    "work, load, table and local need the shardline program. Install Go and try again, or install "
    "a wheel. To install the client alone, put SHARDLINE_WHEEL_PROGRAM= before the command."
)


class AddProgram(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        self._scratch = tempfile.TemporaryDirectory()
        program = os.environ.get("SHARDLINE_WHEEL_PROGRAM")
        platform = os.environ.get("SHARDLINE_WHEEL_PLATFORM")
        if version != "editable" and (source := self._source()):
            go = shutil.which("go") or _fetch_go(Path(self._scratch.name))
            platform = "/".join(_go(go, source, "env", "GOOS", "GOARCH").split())
            if platform in PLATFORM_TAGS:
                program = os.path.join(self._scratch.name, "shardline")
                _go(go, source, "build", "-trimpath", "-ldflags=-s -w", "-o", program)
        if program:
            build_data["tag"] = f"py3-none-{PLATFORM_TAGS[platform]}"
            build_data["pure_python"] = False
            build_data["shared_scripts"][program] = "shardline"

    def finalize(self, *_: object) -> None:
        self._scratch.cleanup()

    def _source(self) -> Path | None:
        """Return the program's folder, if the program is to be built."""
        source = Path(self.root, "../../cmd/shardline")
        return source if source.is_dir() and "SHARDLINE_WHEEL_PROGRAM" not in os.environ else None


def _go(go: str, folder: Path, *arguments: str) -> str:
    (release,) = re.findall(r"^go (\S+)", (folder / "../../go.mod").read_text(), re.MULTILINE)
    variables = {"GOTOOLCHAIN": f"go{release}"} | os.environ | {"CGO_ENABLED": "0"}
    try:
        return subprocess.check_output([go, *arguments], cwd=folder, env=variables, text=True)
    except subprocess.CalledProcessError:
        raise SystemExit(f"The build with Go failed. {WITHOUT_PROGRAM}") from None


def _fetch_go(folder: Path) -> str:
    """Unpack Go from the first proxy in GOPROXY, and return its command."""
    machine = os.uname().machine
    system = f"{sys.platform}-{ {'x86_64': 'amd64', 'aarch64': 'arm64'}.get(machine, machine) }"
    proxy = re.split("[,|]", os.environ.get("GOPROXY") or "https://proxy.golang.org")[0].rstrip("/")
    version = f"{TOOLCHAIN}.{system}"
    try:
        with urlopen(f"{proxy}/golang.org/toolchain/@v/{version}.zip", timeout=60) as reply:
            module = ZipFile(io.BytesIO(reply.read()))
        if _module_sum(module) != TOOLCHAIN_SUMS.get(system):
            raise ValueError("its checksum is wrong")
    except (OSError, ValueError, HTTPException, BadZipFile) as error:
        raise SystemExit(f"Go could not be fetched ({error}). {WITHOUT_PROGRAM}") from None
    module.extractall(folder)
    # A module can hold neither permissions nor the go.mod files of other modules.
    root = folder / f"golang.org/toolchain@{version}"
    for tool in *root.glob("bin/*"), *root.glob("pkg/tool/*/*"):
        tool.chmod(0o755)
    for renamed in list(root.rglob("_go.mod")):
        renamed.rename(renamed.with_name("go.mod"))
    return str(root / "bin/go")


def _module_sum(module: ZipFile) -> str:
    names = sorted(module.namelist())
    listing = "".join(f"{sha256(module.read(name)).hexdigest()}  {name}\n" for name in names)
    return "h1:" + base64.b64encode(sha256(listing.encode()).digest()).decode()
