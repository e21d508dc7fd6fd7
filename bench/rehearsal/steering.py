"""What the campaign's owner does during the run: watches the dashboard, and loads more jobs."""

from __future__ import annotations

import json
import ssl
import statistics
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import campaign
from campaign import Schedule

from shardline.testing import find_program

# The dashboard's page asks for these, this often.
_PATHS = ("/v1/status", "/v1/bags", "/v1/spaces")
_REFRESH_SECONDS = 2
_TIMEOUT_SECONDS = 10


class Load(NamedTuple):
    file: Path
    second: float
    priority: int


class Dashboard:
    """Makes the requests of an open dashboard, with no browser."""

    def __init__(self, url: str, credentials: Path) -> None:
        connection = json.loads(credentials.read_text())
        self._url = url
        self._tls = ssl.create_default_context(cadata=connection["ca"])
        self._headers = {"Authorization": f"Bearer {connection['token']}"}

    def watch(self, schedule: Schedule) -> None:
        times = []
        while (began := time.time()) < schedule.start + schedule.duration:
            try:
                self._refresh()
                times.append(time.time() - began)
            except OSError as error:
                print(f"second {began - schedule.start:.1f}: the dashboard failed: {error}")
            campaign.sleep_until(began + _REFRESH_SECONDS)
        median, longest = statistics.median(times), max(times)
        print(f"{len(times)} dashboard refreshes: median {median:.3f} s, longest {longest:.3f} s")

    def _refresh(self) -> None:
        for path in _PATHS:
            request = urllib.request.Request(self._url + path, headers=self._headers)
            with urllib.request.urlopen(
                request, timeout=_TIMEOUT_SECONDS, context=self._tls
            ) as reply:
                json.load(reply)


def steer(schedule: Schedule, dashboard: Dashboard, loads: list[Load], flags: list[str]) -> None:
    with ThreadPoolExecutor() as pool:
        running = [pool.submit(_load, schedule, load, flags) for load in loads]
        dashboard.watch(schedule)
        for load in running:
            load.result()


def _load(schedule: Schedule, load: Load, flags: list[str]) -> None:
    campaign.sleep_until(schedule.start + load.second)
    command = [find_program(), "load", str(load.file), "--as=job", f"--priority={load.priority}"]
    subprocess.run([*command, *flags], check=True)
    ended = time.time() - schedule.start
    print(f"loaded {load.file.name} from second {load.second:.1f} to {ended:.1f}", flush=True)
