package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/role/gateway/cameraspec"
	"github.com/faircam/faircam/internal/role/gateway/federation"
	"github.com/faircam/faircam/internal/role/gateway/federation/hub"
	"github.com/faircam/faircam/internal/role/gateway/window"
)

const (
	// maxCellReplySize bounds a reply that the hub decodes. It covers a page of 10,000 cameras.
	maxCellReplySize = 64 << 20
	maxSnapshotSize  = 8 << 20
)

// A cell may be stolen, so it gets no credential of the hub's callers, and controls no header that affects the hub's origin.
var (
	forwardedRequestHeaders = []string{"If-Match", "If-None-Match", "If-Range", "Last-Event-Id", "Range", "User-Agent"}
	forwardedReplyHeaders   = []string{
		"Accept-Ranges", "Content-Length", "Content-Range", "Content-Type", "Etag", "Retry-After", "X-Accel-Buffering",
	}
	dispositionPattern = regexp.MustCompile(`^(inline|attachment); filename="[A-Za-z0-9._-]+\.(mp4|tar|zip)"$`)
)

// cellProxy calls a hub's cells in the name of its callers.
type cellProxy struct {
	hub     *hub.Service
	streams *streamSender
	lists   *listLimiter
}

// send calls call.cell with the call's method and headers.
func (p *cellProxy) send(ctx context.Context, call *request, target string, body io.Reader) (*http.Response, error) {
	received, header := call.httpRequest.Header, http.Header{}
	for _, name := range forwardedRequestHeaders {
		if values := received[name]; values != nil {
			header[name] = values
		}
	}
	if id := received.Get(api.CallIDHeader); id != "" { // The cell cannot tell the callers' IDs apart by their credentials.
		header.Set(api.CallIDHeader, fmt.Sprintf("%x", federation.HashSecret(fmt.Sprintf("%q %q", id, call.principal.Name))))
	}
	return p.hub.Forward(ctx, hub.Call{
		Cell: call.cell, Method: call.httpRequest.Method, Target: target, Header: header, Body: body,
		Caller: federation.Caller{
			Name: call.principal.Name, Role: call.principal.Role, Sites: call.principal.Sites,
			Address: call.getClientAddress(), Link: call.link,
		},
	})
}

// applyReceipt completes the call's audit entry with what the cell states.
func applyReceipt(call *request, response *http.Response) federation.Receipt {
	receipt, isValid := federation.GetHeader[federation.Receipt](response.Header, federation.ReceiptHeader)
	if call.auditDetail = receipt.Detail; isValid && call.camera.ID != "" {
		call.recordedSite = new(fmt.Sprintf("%.*s", cameraspec.MaxTextLength, receipt.Site))
	}
	return receipt
}

// forwardCall lets call.cell answer the call.
func (p *cellProxy) forwardCall(call *request) error {
	call.forwardedGrant = new(call.principal.Grant)
	if id := call.httpRequest.PathValue("id"); call.camera.ID == "" && federation.IsCameraOf(call.cell, id) {
		call.camera.ID = id
	}
	if call.route.contentType == "" {
		return p.copyReply(call)
	}
	return p.streams.videoSlots.runInSlot(call, func() error { return p.copyReply(call) })
}

func (p *cellProxy) copyReply(call *request) error {
	var body io.Reader
	if call.httpRequest.ContentLength != 0 && call.route.method != http.MethodGet {
		body = call.httpRequest.Body // The cell limits its size.
	}
	response, err := p.send(call, call, call.httpRequest.URL.RequestURI(), body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	applyReceipt(call, response)
	if err := checkReply(call, response); err != nil {
		return err
	}
	header := call.writer.Header()
	header.Set("Content-Security-Policy", "sandbox")
	for name, values := range response.Header {
		isOwn := strings.HasPrefix(name, "Faircam-") && name != federation.ReceiptHeader && name != federation.TimeHeader
		if isOwn || slices.Contains(forwardedReplyHeaders, name) ||
			name == "Content-Disposition" && dispositionPattern.MatchString(values[0]) {
			header.Set(name, values[0])
		}
	}
	call.writer.WriteHeader(response.StatusCode)
	output := p.streams.newBulkWriter(call)
	defer output.Close()
	buffer := bufferpool.Get(window.ChunkSize)
	defer buffer.Release()
	_, err = io.CopyBuffer(output, response.Body, buffer.Bytes)
	return err
}

// checkReply refuses a redirect, and any content that the call's route does not serve, such as a page with scripts.
func checkReply(call *request, response *http.Response) error {
	mediaType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	status, expected := response.StatusCode, cmp.Or(call.route.contentType, "application/json")
	switch {
	case status == http.StatusNoContent, status == http.StatusNotModified:
	case status >= http.StatusOK && status < http.StatusMultipleChoices && mediaType == expected:
	case status >= http.StatusBadRequest && slices.Contains([]string{"application/problem+json", "text/plain", expected}, mediaType):
	default:
		return newProblem(http.StatusBadGateway, "cell %q replied with status %d and type %.64q, which this route does not have",
			call.cell, status, mediaType)
	}
	return nil
}

// readReply returns the body of a successful reply from call.cell.
func readReply(call *request, response *http.Response, maxSize int64) ([]byte, error) {
	if response.StatusCode >= http.StatusMultipleChoices {
		return nil, hub.ReadProblem(response)
	}
	data, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxSize))
	if err != nil {
		return nil, newProblem(http.StatusServiceUnavailable, "the reply of cell %q is incomplete: retry: %v", call.cell, err)
	}
	return data, nil
}

func decodeReply[Reply any](call *request, response *http.Response) (reply Reply, err error) {
	data, err := readReply(call, response, maxCellReplySize)
	if err == nil && response.StatusCode != http.StatusNoContent && json.Unmarshal(data, &reply) != nil {
		err = newProblem(http.StatusBadGateway, "the reply of cell %q is not the JSON of this route", call.cell)
	}
	return reply, err
}

// repeatInCell sends call.cell a call whose body the hub has already read, with body in its place.
func repeatInCell[Reply any](p *cellProxy, call *request, body any) (reply Reply, receipt federation.Receipt, err error) {
	data, err := json.Marshal(body)
	if err != nil {
		return reply, receipt, err
	}
	response, err := p.send(call, call, call.httpRequest.URL.RequestURI(), bytes.NewReader(data))
	if err != nil {
		return reply, receipt, err
	}
	defer response.Body.Close()
	receipt = applyReceipt(call, response)
	reply, err = decodeReply[Reply](call, response)
	return reply, receipt, err
}

// getWithoutHeaders reads target from call.cell for the hub's own use, which the call's method and headers must not affect.
func (p *cellProxy) getWithoutHeaders(ctx context.Context, call *request, target string) (*http.Response, error) {
	read := *call
	read.httpRequest = &http.Request{Method: http.MethodGet, RemoteAddr: call.httpRequest.RemoteAddr}
	return p.send(ctx, &read, target, nil)
}

func fetchFromCell[Reply any](ctx context.Context, p *cellProxy, call *request, target string) (reply Reply, err error) {
	response, err := p.getWithoutHeaders(ctx, call, target)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	return decodeReply[Reply](call, response)
}

// fetchSnapshot reads the picture that call asks for from call.cell, for all consoles that ask at once.
func (p *cellProxy) fetchSnapshot(ctx context.Context, call *request) ([]byte, error) {
	response, err := p.getWithoutHeaders(ctx, call, call.httpRequest.URL.EscapedPath())
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return readReply(call, response, maxSnapshotSize)
}
