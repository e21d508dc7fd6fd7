"""Stand-ins for Slurm's commands. As Slurm does, sbatch runs a copy of its script from a spool folder, and refuses an index above 1,000.
Workers are only recorded."""

from common import *

SBATCH = """#!{python}
import os, re, shutil, sys
args, options = sys.argv[1:], dict()
while args and args[0].startswith("-"):
    name, has, value = args.pop(0).partition("=")
    options[name] = value if has or name == "--parsable" else args.pop(0)
if not os.path.exists(args[0]): sys.exit("sbatch: error: Unable to open file " + args[0])
if max(map(int, re.findall(r"\\d+", options.get("--array", "0")))) > 1000: sys.exit("sbatch: error: Batch job submission failed: Invalid job array specification")
if "--array" in options: sys.exit(open("{dir}/submitted", "a").close())
os.makedirs("{dir}/spool/job00001"); copy = shutil.copy(args[0], "{dir}/spool/job00001/slurm_script")
os.execve(copy, [copy, *args[1:]], dict(os.environ, SLURM_JOB_ID="1", SLURM_SUBMIT_DIR=os.getcwd()))
"""


def submits_workers(c, most, jobs, as_job):
    """Runs follow.sh for up to 10 s, and says whether it has submitted any worker."""
    follow = os.path.abspath("deploy/slurm/follow.sh")
    write(c, "bin/sbatch", SBATCH.format(python=sys.executable, dir=c.dir))
    write(
        c,
        "bin/scontrol",
        f"#!/bin/sh\necho 'MaxArraySize            = 1001'; echo '   Command={follow}'\n",
    )
    for name in "squeue", "scancel":
        write(c, f"bin/{name}", "#!/bin/sh\n")
    (c.dir / "bin/shardline").symlink_to(shutil.which(BIN))
    os.chmod(write(c, "DIR/credentials/worker.json", "{}"), 0o600)
    c.http().must("out", tuples=[["job", n] for n in range(jobs)])
    env = {**c.env, "PATH": f"{c.dir}/bin:{os.environ['PATH']}", "SHARDLINE_INTERVAL": "3"}
    p = subprocess.Popen(
        [
            *([c.dir / "bin/sbatch"] if as_job else []),
            follow,
            str(most),
            c.dir / "DIR",
            '("job", ?int)',
            "true",
        ],
        env=env,
        start_new_session=True,
    )
    try:
        return until((c.dir / "submitted").exists, 10)
    finally:
        os.killpg(p.pid, signal.SIGKILL)
        p.wait()
