package clustertest

import (
	"bufio"
	"context"
	"io"
	"net"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Relay joins a client's connection to a node's, until either ends. The functions see each message
// after the greeting, and may change it or hold it up. The greeting names no other node, since that would lead around the relay.
func Relay(client, node net.Conn, onRequest func(*wire.Request), onReply func(*wire.Reply)) {
	go relay(node, client, len(wire.ClientPreamble), func(hello []byte) msgp.Marshaler { return msgp.Raw(hello) }, onRequest)
	go relay(client, node, 0, withoutAddrs, onReply)
}

func withoutAddrs(greeting []byte) msgp.Marshaler {
	var welcome wire.Welcome
	if wire.Decode(greeting, &welcome) != nil {
		return msgp.Raw(greeting)
	}
	welcome.Addrs, welcome.Redirect = nil, false
	return &welcome
}

// DialRelayed connects to a node through a Relay.
func DialRelayed(ctx context.Context, addr string, onRequest func(*wire.Request), onReply func(*wire.Reply)) (net.Conn, error) {
	node, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	client, near := net.Pipe()
	Relay(near, node, onRequest, onReply)
	return client, nil
}

func relay[T any, P interface {
	*T
	msgp.Marshaler
	msgp.Unmarshaler
}](to, from net.Conn, preamble int, greet func([]byte) msgp.Marshaler, change func(P)) {
	defer func() { _ = to.Close() }()
	reader := bufio.NewReader(from)
	_, _ = io.CopyN(to, reader, int64(preamble))
	for greeted := false; ; greeted = true {
		body, err := wire.ReadFrame(reader, limits.FrameBytes)
		if err != nil {
			return
		}
		var message msgp.Marshaler = msgp.Raw(body)
		if !greeted {
			message = greet(body)
		} else if decoded := P(new(T)); wire.Decode(body, decoded) == nil {
			change(decoded)
			message = decoded
		}
		_, _ = to.Write(wire.AppendFrame(nil, message))
	}
}
