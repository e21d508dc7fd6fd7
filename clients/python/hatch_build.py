"""Puts the program in the wheel if SHARDLINE_WHEEL_PROGRAM names one, as `make wheel` does."""

import os
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

# The program is static, so any C library will do. macOS 12 is the oldest that Go runs on.
PLATFORM_TAGS = {
    "linux/amd64": "manylinux2014_x86_64.musllinux_1_1_x86_64",
    "linux/arm64": "manylinux2014_aarch64.musllinux_1_1_aarch64",
    "darwin/amd64": "macosx_12_0_x86_64",
    "darwin/arm64": "macosx_12_0_arm64",
}


class AddProgram(BuildHookInterface):
    def initialize(self, _version: str, build_data: dict[str, Any]) -> None:
        if program := os.environ.get("SHARDLINE_WHEEL_PROGRAM"):
            platform = PLATFORM_TAGS[os.environ["SHARDLINE_WHEEL_PLATFORM"]]
            build_data["tag"] = f"py3-none-{platform}"
            build_data["pure_python"] = False
            build_data["shared_scripts"][program] = "shardline"
