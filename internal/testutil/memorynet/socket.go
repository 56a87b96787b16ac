package memorynet

import "context"

// Socket is a Conn with the methods of rtsp.Socket.
type Socket struct {
	*Conn
	nonBlocking, wakeupsSuppressed bool
}

// DialSocket connects to a listener from Listen.
func DialSocket(ctx context.Context, address string) (*Socket, error) {
	conn, err := DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &Socket{Conn: conn.(*Conn)}, nil
}

// SetNonBlocking makes Read act as ReadBuffered.
func (s *Socket) SetNonBlocking(nonBlocking bool) { s.nonBlocking = nonBlocking }

// SuppressWakeups makes a blocking Read panic, since arriving data would not end it on a TCP socket.
func (s *Socket) SuppressWakeups(suppressed bool) { s.wakeupsSuppressed = suppressed }

// Read implements net.Conn.
func (s *Socket) Read(destination []byte) (int, error) {
	switch {
	case s.nonBlocking:
		return s.ReadBuffered(destination)
	case s.wakeupsSuppressed:
		panic("blocking read while wakeups are suppressed")
	}
	return s.Conn.Read(destination)
}
