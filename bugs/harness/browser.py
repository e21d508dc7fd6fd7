"""The dashboard as a browser shows it."""

import os
import re
import subprocess


def dashboard_text(cluster):
    """Return the page's text after it has loaded, with single spaces."""
    flags = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking"
    page = subprocess.run(
        [
            "chromium",
            *flags.split(),
            *["--no-sandbox"] * (os.geteuid() == 0),  # as root it does not start with one
            f"--user-data-dir={cluster.dir}/browser",
            "--virtual-time-budget=3000",
            "--dump-dom",
            f"http://{cluster.addrs[0]}/",
        ],
        capture_output=True,
        text=True,
        check=True,
        timeout=60,
    ).stdout
    return " ".join(re.sub(r"<[^>]*>", " ", page).split())
