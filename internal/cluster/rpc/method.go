// Package rpc carries all traffic between nodes over one mutual TLS port. ALPN selects the protocol
// of each connection: gRPC with CBOR bodies for typed calls ([Method], [Stream]), or length-prefixed
// frames on a dedicated connection for hot paths ([Protocol]).
//
// Method and protocol names include their wire version. Handlers return errors with codes from
// google.golang.org/grpc/status.
package rpc

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"
)

// Empty is the request or response of a call that has none.
type Empty struct{}

// Method is the name of a typed call, declared once for both sides:
//
//	const GetStatus rpc.Method[StatusRequest, Status] = "capture.v1/GetStatus"
type Method[Request, Response any] string

// Handle registers the method's handler. Until then, callers get codes.Unavailable.
func (m Method[Request, Response]) Handle(server *Server, callers Callers,
	handler func(context.Context, Request) (Response, error)) {
	Stream[Request, Response](m).Handle(server, callers,
		func(ctx context.Context, request Request, send func(Response) error) error {
			response, err := handler(ctx, request)
			if err != nil {
				return err
			}
			return send(response)
		})
}

// Call invokes the method on the node at address. It fails at once when the node refuses
// connections. A paused or partitioned node is silent, so ctx should have a deadline.
func (m Method[Request, Response]) Call(ctx context.Context, client *Client, address string, request Request) (Response,
	error) {
	var response Response
	channel, err := client.getChannel(address)
	if err != nil {
		return response, err
	}
	err = channel.Invoke(ctx, "/"+string(m), &request, &response)
	return response, err
}

// Stream is the name of a typed call whose handler sends any number of items.
type Stream[Request, Item any] string

// Handle registers the stream's handler. send blocks when the receiver is slow, and must not be
// called concurrently.
func (s Stream[Request, Item]) Handle(server *Server, callers Callers,
	handler func(ctx context.Context, request Request, send func(Item) error) error) {
	server.methods.Store("/"+string(s), func(stream grpc.ServerStream) error {
		if err := callers.authorize(GetPeer(stream.Context()), string(s)); err != nil {
			return err
		}
		var request Request
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		return handler(stream.Context(), request, func(item Item) error { return stream.SendMsg(&item) })
	})
}

// Receive opens the stream and calls receive for each item. It returns nil when the handler does.
// Keepalives end a stream to a silent node only after 15 s, so send periodic items to notice sooner.
func (s Stream[Request, Item]) Receive(ctx context.Context, client *Client, address string, request Request,
	receive func(Item) error) error {
	channel, err := client.getChannel(address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := channel.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/"+string(s))
	if err != nil {
		return err
	}
	if err := stream.SendMsg(&request); err != nil {
		return err
	}
	for {
		var item Item
		if err := stream.RecvMsg(&item); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := receive(item); err != nil {
			return err
		}
	}
}
