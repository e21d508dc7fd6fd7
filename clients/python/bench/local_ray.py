"""Starts Ray for the benchmarks that compare with it."""

import os
import socket
import sys
from typing import Any


def start(cores: int) -> Any:
    """Return the module, with a cluster on loopback."""
    # Whatever its settings, Ray asks the clouds' metadata addresses where it runs.
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        sys.exit("Ray contacts other hosts, so run this in a network namespace with only loopback")
    os.environ |= {
        "RAY_USAGE_STATS_ENABLED": "0",
        "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0",
        "PYTHONPATH": os.pathsep.join(sys.path),
    }
    import ray

    ray.init(num_cpus=cores, include_dashboard=False, _node_ip_address="127.0.0.1")
    return ray
