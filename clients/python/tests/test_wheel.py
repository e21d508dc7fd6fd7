"""Starting with Python alone: a wheel that contains the program, and `shardline.local`."""

import os
import platform
import subprocess
import sys

import pytest

import shardline
from support import ROOT, eventually, is_running

FIRST_STEPS = """
import shardline
with shardline.local() as space:
    space.out("job", 21)
    print(space.take("job", int))
"""


def test_a_wheel_runs_a_cluster_with_nothing_on_the_path(program, tmp_path):
    def pip(*arguments, **settings):
        command = [sys.executable, "-m", "pip", "--quiet", *arguments, "--no-deps", "--no-index"]
        subprocess.run(command, env=os.environ | settings, check=True)

    machine = "amd64" if platform.machine() == "x86_64" else "arm64"
    pip(
        *("wheel", "--no-build-isolation", "--wheel-dir", tmp_path, ROOT / "clients/python"),
        SHARDLINE_WHEEL_PROGRAM=str(program),
        SHARDLINE_WHEEL_PLATFORM=f"{sys.platform}/{machine}",
    )
    prefix = tmp_path / "prefix"
    pip("install", "--ignore-installed", "--prefix", prefix, *tmp_path.glob("*.whl"))
    subprocess.run([prefix / "bin/shardline", "--version"], check=True)
    (packages,) = prefix.glob("lib*/*/site-packages")
    bare = {"PATH": "", "PYTHONPATH": str(packages)}
    printed = subprocess.check_output([sys.executable, "-c", FIRST_STEPS], env=bare, text=True)
    assert printed == "('job', 21)\n"


@pytest.mark.usefixtures("program")
def test_local_ignores_the_settings_of_another_cluster(monkeypatch):
    for name in "ADDR", "SPACE", "TOKEN", "CREDENTIALS":
        monkeypatch.setenv(f"SHARDLINE_{name}", "elsewhere")
    with shardline.local(nodes=3) as space:
        space.out("job", 1)
        space.work(lambda job: space.out("seen", 1), "job", int, until_done=True)
        assert space.count("seen", int).waiting == 1
        pids = [node["pid"] for node in space.status()["nodes"]]
    assert len(pids) == 3
    assert not any(map(is_running, pids))


def test_a_local_cluster_does_not_outlive_a_killed_program(spawn):
    owner = spawn("""
        import time
        with shardline.local() as own:
            print(own.status()["nodes"][0]["pid"])
            time.sleep(600)
    """)
    node = int(owner.stdout.readline())
    owner.kill()
    eventually(lambda: not is_running(node))
