"""A pytest plugin that copies the logs of a failed test's clusters to `test-failures`."""

import re
import tempfile
from pathlib import Path

import pytest

import shardline.testing
from support import ROOT

running = []
# The logs of the clusters that the present test has stopped, since their folders are gone.
stopped = {}


def read_logs(folder):
    return {f"{folder.name}/{log.name}": log.read_bytes() for log in folder.glob("*.log")}


class WatchedCluster(shardline.testing.Cluster):
    def __init__(self, program, folder, addresses):
        super().__init__(program, folder, addresses)
        running.append(folder)

    def _stop_restarted(self):
        super()._stop_restarted()
        running.remove(self._folder)
        stopped.update(read_logs(self._folder))


def pytest_configure():
    shardline.testing.Cluster = WatchedCluster


def pytest_runtest_setup():
    stopped.clear()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = yield
    if report.failed:
        logs = stopped | {"report.log": report.longreprtext.encode()}
        for folder in running:
            logs |= read_logs(folder)
        if own := getattr(item, "funcargs", {}).get("tmp_path"):
            logs |= {log.relative_to(own): log.read_bytes() for log in own.rglob("node*.log")}
        report.sections.append(("the logs are in", str(keep(item.name, logs))))
    return report


def keep(test, logs):
    everything = ROOT / "test-failures"
    everything.mkdir(exist_ok=True)
    kept = Path(tempfile.mkdtemp(prefix=re.sub(r"[^\w.-]+", "_", test)[:150] + "-", dir=everything))
    for name, text in logs.items():
        (kept / name).parent.mkdir(parents=True, exist_ok=True)
        (kept / name).write_bytes(text)
    return kept
