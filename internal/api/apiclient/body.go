package apiclient

import (
	"context"
	"fmt"
	"io"
	"time"
)

// timedBody fails a Read that gets no data within the response timeout, and makes the client use the next gateway.
type timedBody struct {
	io.ReadCloser
	client       *Client
	gatewayIndex int64
	cancel       context.CancelCauseFunc
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	timeout := b.client.transport.ResponseHeaderTimeout
	timer := time.AfterFunc(timeout, func() {
		b.client.skipGateway(b.gatewayIndex)
		b.cancel(fmt.Errorf("gateway %s sent nothing for %s", b.client.urls[b.gatewayIndex], timeout))
	})
	defer timer.Stop()
	return b.ReadCloser.Read(buffer)
}

func (b *timedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
