"""Shared by the cases: a TCP forwarder on loopback that behaves like a load balancer or a slow link."""

import select, socket, threading, time


class Forwarder:
    """Listens on `port` and passes connections on to `target`. It closes one that has carried nothing either way for `idle`
    seconds, as HAProxy, nginx and cloud balancers do, and lets `rate` bytes a second through towards the target."""

    def __init__(self, port, target, idle=None, rate=None):
        self.addr, self.target, self.idle, self.rate = f"127.0.0.1:{port}", target, idle, rate
        self.open, self.accepted, self.uploaded = [], 0, 0
        self.listener = socket.create_server(("127.0.0.1", port))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self):
        """Ends the open connections, as a restart of the balancer does."""
        for end in list(self.open):
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def _accept(self):
        while True:
            near = self.listener.accept()[0]
            self.accepted += 1
            threading.Thread(target=self._carry, args=(near,), daemon=True).start()

    def _carry(self, near):
        host, port = self.target.rsplit(":", 1)
        try:
            with near, socket.create_connection((host, int(port))) as far:
                self.open.append(near)
                while ready := select.select([near, far], [], [], self.idle)[0]:
                    for end in ready:
                        if not (data := end.recv(8192)):
                            return
                        if end is near:
                            self.uploaded += len(data)
                            if self.rate:
                                time.sleep(len(data) / self.rate)
                        (far if end is near else near).sendall(data)
        except OSError:
            pass
