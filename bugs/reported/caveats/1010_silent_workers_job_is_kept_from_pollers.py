"""A silent worker gets extra time only "while other jobs are waiting", so that "a campaign ends no later than it otherwise would"
(docs/reference/guarantees.md). Here a machine vanishes with the campaign's only job. Another worker asks for a job every second with
try_claim, and must get it about 20 s later. With CONTROL=1 that worker blocks in claim instead. Needs nft."""

from lib import *
import shardline

with Cluster() as c:
    space = shardline.connect(c.addrs)
    space.out("job", 1)
    holder = subprocess.Popen(
        [
            sys.executable,
            "-c",
            "import shardline, time; s = shardline.connect(); j = s.claim('job', int); print(flush=True); time.sleep(300)",
        ],
        env=c.env,
        stdout=subprocess.PIPE,
    )
    c.others.append(holder)
    holder.stdout.readline()
    time.sleep(3)
    holder.send_signal(signal.SIGSTOP)
    sockets = subprocess.run(
        ["ss", "-Htnp"], capture_output=True, text=True, check=True
    ).stdout.splitlines()
    ports = ",".join(
        line.split()[3].rsplit(":", 1)[1] for line in sockets if f"pid={holder.pid}," in line
    )
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table ip vanish {{\n chain in {{\n type filter hook input priority 0;\n tcp sport {{ {ports} }} drop\n tcp dport {{ {ports} }} drop\n }}\n}}\n",
    )
    try:
        holder.kill()
        start, job = time.time(), None
        while not job and time.time() - start < int(os.environ.get("PATIENCE", 75)):
            time.sleep(1)
            job = (
                space.claim("job", int, timeout=70)
                if os.environ.get("CONTROL")
                else space.try_claim("job", int)
            )
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "vanish"])
    counts = space.count("job", int)
    space.close()
    verdict(
        job is not None and time.time() - start < 75,
        f"{time.time() - start:.0f} s after the machine vanished, the idle worker has {'its' if job else 'no'} job: {counts}",
    )
