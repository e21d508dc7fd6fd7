"""Starting with Python alone: a wheel that contains the program, and `shardline.local`."""

import os
import platform
import runpy
import subprocess
import sys
from zipfile import ZipFile

import pytest

import shardline
from support import ROOT, eventually, is_running

FIRST_STEPS = """
import shardline
with shardline.local() as space:
    space.out("job", 21)
    space.work(lambda job: job.out("result", 2 * job.tuple[1]), "job", int, until_done=True)
    print(space.take("result", int), shardline.__file__)
"""


def pip(*arguments, **settings):
    command = [sys.executable, "-m", "pip", "--quiet", *arguments]
    offline = "--no-deps", "--no-index", "--no-build-isolation"
    subprocess.run([*command, *offline], env=os.environ | settings, check=True)


def assert_works_with_nothing_on_the_path(prefix):
    subprocess.run([prefix / "bin/shardline", "--version"], check=True)
    (packages,) = prefix.glob("lib*/*/site-packages")
    bare = {"PATH": "", "PYTHONPATH": str(packages)}
    printed = subprocess.check_output([sys.executable, "-c", FIRST_STEPS], env=bare, text=True)
    assert printed == f"('result', 42) {packages}/shardline/__init__.py\n"
    assert (packages / f"shardline-{shardline.__version__}.dist-info").is_dir()


def test_a_wheel_runs_a_cluster_and_a_worker(program, tmp_path):
    machine = "amd64" if platform.machine() == "x86_64" else "arm64"
    pip(
        *("wheel", "--wheel-dir", tmp_path, ROOT / "clients/python"),
        SHARDLINE_WHEEL_PROGRAM=str(program),
        SHARDLINE_WHEEL_PLATFORM=f"{sys.platform}/{machine}",
    )
    pip("install", "--ignore-installed", "--prefix", tmp_path, *tmp_path.glob("*.whl"))
    assert_works_with_nothing_on_the_path(tmp_path)


@pytest.mark.timeout(900)
@pytest.mark.skipif(not (ROOT / ".git").exists(), reason="it needs the repository")
def test_an_install_from_a_git_url_runs_a_cluster_and_a_worker(tmp_path):
    """This installs the last commit, and not the working tree."""
    url = f"git+{ROOT.as_uri()}#subdirectory=clients/python"
    pip("install", "--ignore-installed", "--prefix", tmp_path, url, GOFLAGS="-pgo=off")
    assert_works_with_nothing_on_the_path(tmp_path)


def test_an_install_without_go_runs_no_toolchain_with_a_wrong_checksum(tmp_path, capfd):
    hook = runpy.run_path(str(ROOT / "clients/python/hatch_build.py"))
    (versions := tmp_path / "golang.org/toolchain/@v").mkdir(parents=True)
    for system in hook["TOOLCHAIN_SUMS"]:
        ZipFile(versions / f"{hook['TOOLCHAIN']}.{system}.zip", "w").close()
    with pytest.raises(subprocess.CalledProcessError):
        pip("wheel", "-w", tmp_path, ROOT / "clients/python", PATH="", GOPROXY=tmp_path.as_uri())
    assert "checksum is wrong" in capfd.readouterr().err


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
