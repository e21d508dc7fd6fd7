package wire

// HandshakeSigns begin every TLS server's answer to a hello: a handshake record, and its version. A node sends them early, and
// one at a time, to a client whose handshake has to wait.
const HandshakeSigns = "\x16\x03\x03"
