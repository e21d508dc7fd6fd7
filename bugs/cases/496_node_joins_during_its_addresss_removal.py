"""When `node remove ADDR` exits with 0, the machine at ADDR may be switched off. Here that machine
joins as a new node while the command waits for its earlier member. Only the simulation has shown
it, so this case replays that seed, which any change of the core may turn into another story."""

import subprocess

from harness.cluster import verdict

command = ["go", "test", "./internal/verify/sim", "-run", "TestSimulation$", "-seed", "902000"]
replay = subprocess.run(command, capture_output=True, text=True)
assert replay.returncode == 0 or "the cluster did not mend" in replay.stdout, replay.stderr
verdict(replay.returncode == 0, f"the seed's replay exited with {replay.returncode}")
