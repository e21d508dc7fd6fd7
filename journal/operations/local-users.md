# Keeping a machine's other users out

## The problem

A node without credentials listened on loopback and served anyone there. On a login node, a second user who followed the README got
`ready` from `dev`, because the health probe reached the first user's nodes. That user could then read the cluster, empty it, and have its
workers run jobs.

## Options

| Option | Verdict |
|---|---|
| A token in the data folder by default | Breaks `curl`, the dashboard and the released libraries. |
| A Unix socket with `SO_PEERCRED` | Browsers and the released libraries cannot use one. |
| Reading `/proc/net/tcp` for each connection | Its cost grows with the number of sockets, so 6,000 workers that connect at once would read 12,000 lines each. Not built. |
| One `sock_diag` lookup by the four-tuple | Chosen: four system calls for each new connection, whatever the number of sockets. |

Two properties of the lookup would have let a stranger in, and each has a test. A socket that its owner has closed is reported as root's, so on
a node run by root, anyone could write a request and hang up. And when no connected socket matches, the kernel answers with a listener on
the same port. So the answer must have an inode and the right remote port. A node also checks the peers that it dials, after their greeting,
since a socket has no owner until it is accepted.

Root is refused like any other user. Root can read the data anyway, but a proxy that root runs would have let everyone in.

## Systems that cannot tell

macOS has the owner in `net.inet.tcp.pcblist64`, whose layout we could not test. Serving everyone with a warning is the old fault. So a node
there refuses to start without `--credentials` or `--trust-local-users`.

At first, `demo`, `bench` and `shardline.local()` passed the second flag by themselves, and so served every user. Now every local cluster makes credentials there, `dev` included.
They stay in the cluster's folder and are renewed at each start, since new ones would lock out the clients of a restarted `dev`. Benchmarks there now include TLS.
This was tried on Linux, with a build whose lookup of owners always fails, and not on macOS.

## `dev`

`/readyz` stays open, so the refusal alone does not stop `dev` from trusting it. `dev` now refuses ports that are in use, which also keeps its
nodes from joining another cluster of the same user. For two that start at once, the health answer names its process.
