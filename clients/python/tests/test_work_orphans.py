"""The orphans of `space.work`: in a container whose process 1 it is, and after a crash."""

import os
import shutil
import signal
import subprocess
import sys

import pytest

from support import eventually, is_running

CONTAINER = ["unshare", "--map-current-user", "--pid", "--fork", "--mount-proc", "--kill-child"]
PROGRAM = """
import os, subprocess, sys, shardline

def leave_an_orphan(job):
    script = f"{sys.argv[2]} sleep 0.1 > /dev/null & echo $!"
    orphan = subprocess.check_output(script, shell=True, text=True)
    # A zombie can still be signalled.
    subprocess.run(f"while kill -0 {int(orphan)}; do sleep 0.01; done", shell=True, timeout=10)

own = [subprocess.Popen("exit 7", shell=True, start_new_session=new) for new in (False, True)]
with shardline.connect(space=sys.argv[1]) as space:
    space.work(leave_an_orphan, "job", int, processes=1, tries=1, until_done=True)
print(os.getpid(), [each.wait() for each in own])
"""


@pytest.mark.parametrize("start", ["", "setsid"])
def test_orphans_are_collected_and_the_programs_own_processes_are_not(
    shardline_cluster, space, start
):
    if not shutil.which("unshare") or subprocess.run([*CONTAINER, "true"]).returncode:
        pytest.skip("this user cannot make a namespace")
    space.out("job", 1)
    ran = subprocess.run(
        [*CONTAINER, sys.executable, "-c", PROGRAM, space.name, start],
        env={**os.environ, "SHARDLINE_ADDR": shardline_cluster.addresses},
        capture_output=True,
        text=True,
        timeout=60,
    )
    assert ran.stdout == "1 [7, 7]\n", ran.stderr
    assert "TimeoutExpired" not in ran.stderr


@pytest.mark.skipif(sys.platform != "linux", reason="others know only the programs of a survey")
def test_a_crash_stops_a_job_s_programs_in_other_sessions(space, tmp_path):
    def dock(job):
        tool = subprocess.Popen(["sleep", "60"], start_new_session=True)
        (tmp_path / "pid").write_text(str(tool.pid))
        signal.raise_signal(signal.SIGKILL)

    space.out("job")
    space.work(dock, "job", tries=1, until_done=True, allow_parked=True)
    eventually(lambda: not is_running((tmp_path / "pid").read_text()))
