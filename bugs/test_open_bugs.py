"""Runs the case of each open bug on real processes, and expects it to fail."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness.cluster import BUG_SHOWN

HERE = Path(__file__).parent
CASES = sorted((HERE / "cases").glob("*.py"))
# Together these take too long for `make test`.
REPORTED = sorted(HERE.glob("reported/*/[0-9]*.py"))
CORES_PER_CASE = 4
SECONDS, LONG_SECONDS = 420, 2400
# Whatever a case starts, mounts or filters ends with its namespaces.
ISOLATED = ["unshare", "--net", "--mount-proc", "--pid", "--fork", "--kill-child"]


def number_of(case):
    return int(case.name.partition("_")[0])


def is_long(case):
    return case.stem.endswith("_long") or case in REPORTED


def run(case):
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile() as output:
        os.chmod(folder, 0o755)  # some cases act as a second user
        # The shell stays as process 1, so the case is an ordinary process.
        script = 'ip link set lo up && "$0" "$1"; exit $?'
        try:
            code = subprocess.run(
                [*ISOLATED, "sh", "-c", script, sys.executable, case],
                env={
                    **os.environ,
                    "CASE_DIR": folder,
                    "STRESS_DIR": folder,
                    "PYTHONPATH": f"{HERE}:{HERE}/reported",
                },
                cwd=HERE.parent,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                timeout=LONG_SECONDS if is_long(case) else SECONDS,
            ).returncode
        except subprocess.TimeoutExpired:
            code = None
        output.seek(0)
        return code, output.read().decode(errors="replace")


@pytest.fixture(scope="module")
def runs(request):
    """Start all the selected cases, as many at a time as there are cores for."""
    if not all(map(shutil.which, ["unshare", "ip", "nft"])) or os.geteuid() != 0:
        pytest.skip("the cases need Linux, root, iproute2 and nftables")
    at_once = len(os.sched_getaffinity(0)) // CORES_PER_CASE
    if not at_once:
        pytest.skip(f"a case needs {CORES_PER_CASE} cores")
    selected = [item for item in request.session.items if "case" in item.fixturenames]
    cases = [item.callspec.params["case"] for item in selected]
    with ThreadPoolExecutor(at_once) as pool:
        yield {case: pool.submit(run, case) for case in cases}
        pool.shutdown(cancel_futures=True)


# A case that passes, or breaks early, may have done so by luck. Only STRICT=1 fails on that.
STRICT = bool(os.environ.get("STRICT"))


@pytest.mark.xfail(
    reason="an open bug", raises=pytest.xfail.Exception if STRICT else None, strict=STRICT
)
@pytest.mark.parametrize(
    "case",
    [pytest.param(c, id=c.stem, marks=[pytest.mark.long] * is_long(c)) for c in CASES + REPORTED],
)
def test_open_bug(case, runs):
    code, output = runs[case].result()
    if code == BUG_SHOWN:
        pytest.xfail(output.splitlines()[-1])
    assert code == 0, f"the case broke before its verdict:\n{output[-4000:]}"


def test_the_known_issues_are_the_bugs_that_have_cases():
    known_issues = (HERE.parent / "docs/known-issues.md").read_text()
    rows = re.findall(r"^\| (\d+) \|", known_issues, re.MULTILINE)
    assert sorted(map(int, rows)) == sorted({number_of(case) for case in CASES})


def test_the_readme_lists_the_bugs_that_have_cases():
    readme = (HERE.parent / "README.md").read_text().partition("## Known issues")[2]
    rows = re.findall(r"^\| (\d+) \|", readme, re.MULTILINE)
    assert sorted(map(int, rows)) == sorted({number_of(case) for case in CASES + REPORTED})
