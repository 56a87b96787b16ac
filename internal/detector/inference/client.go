package inference

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/detector/companion"
)

const (
	// maxResponseSize applies to each picture. YOLOv5 returns 2.1 million numbers, which are 48 MB in JSON.
	maxResponseSize = 64 << 20
	// The binary tensor data extension appends the tensors to the JSON of a request or a response.
	jsonLengthHeader   = "Inference-Header-Content-Length"
	maxIdleConnections = 64
)

// wireTensor is the protocol's $request_input, $request_output and $response_output.
type wireTensor struct {
	Name       string `json:"name"`
	Datatype   string `json:"datatype,omitempty"`
	Shape      []int  `json:"shape,omitempty"`
	Parameters struct {
		BinaryData     bool `json:"binary_data,omitempty"`
		BinaryDataSize *int `json:"binary_data_size,omitempty"`
	} `json:"parameters,omitzero"`
	Data json.RawMessage `json:"data,omitempty"`
}

// refusalError is a response with an error status, or a connection that the server closed instead. The same pictures may succeed in another request.
type refusalError struct {
	error
	hasStatus bool
}

// client is a Runner that speaks the HTTP/REST form of the Open Inference Protocol.
type client struct {
	http    *http.Client
	baseURL *url.URL
	config  Config
	// These describe the successful requests since the last FetchSignature.
	hasBinarySucceeded atomic.Bool
	jsonRequestCount   atomic.Uint64
}

func newClient(config Config) (*client, error) {
	baseURL, err := url.Parse(config.URL)
	if err != nil || baseURL.Host == "" || baseURL.Scheme != "http" && baseURL.Scheme != "https" {
		return nil, fmt.Errorf("--inference-url %q is invalid: use the server's REST address, such as http://triton:8000",
			config.URL)
	}
	return &client{baseURL: baseURL, config: config, http: &http.Client{
		Timeout: companion.CallTimeout,
		Transport: &http.Transport{
			// A request's timeout ends neither its dial nor its handshake.
			DialContext: (&net.Dialer{Timeout: companion.CallTimeout}).DialContext, TLSHandshakeTimeout: companion.CallTimeout,
			MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: time.Minute,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

// FetchSignature implements Runner.
func (c *client) FetchSignature(ctx context.Context) (Signature, error) {
	c.hasBinarySucceeded.Store(false)
	c.jsonRequestCount.Store(0)
	var model struct{ Inputs, Outputs []Tensor }
	if _, err := c.sendRequest(ctx, c.getModelURL(), nil, nil, maxResponseSize, &model); err != nil {
		return Signature{}, err
	}
	if len(model.Inputs) != 1 {
		return Signature{}, fmt.Errorf("its metadata lists %d inputs: use a model with one image input", len(model.Inputs))
	}
	return Signature{Input: model.Inputs[0], Outputs: model.Outputs}, nil
}

// Run implements Runner. It tries binary tensors first, because some servers take them without saying so. A refusal
// can have another cause, so it tries them again whenever the number of JSON requests has doubled.
func (c *client) Run(ctx context.Context, input *Input, outputNames []string) (outputs []Tensor, err error) {
	encodings := []string{EncodingBinary, EncodingJSON}
	switch {
	case slices.Contains(encodings, c.config.Encoding):
		encodings = []string{c.config.Encoding}
	case c.hasBinarySucceeded.Load():
		encodings = []string{EncodingBinary}
	case bits.OnesCount64(c.jsonRequestCount.Load()) > 1:
		encodings = []string{EncodingJSON}
	}
	for _, encoding := range encodings {
		outputs, err = c.runInference(ctx, input, outputNames, encoding == EncodingBinary)
		if err == nil && encoding == EncodingBinary {
			c.hasBinarySucceeded.Store(true)
		} else if err == nil {
			c.jsonRequestCount.Add(1)
		}
		if _, isRefusal := errors.AsType[*refusalError](err); !isRefusal {
			break
		}
	}
	return outputs, err
}

func (c *client) runInference(ctx context.Context, input *Input, outputNames []string, isBinary bool) ([]Tensor,
	error) {
	var request struct {
		Inputs     [1]wireTensor `json:"inputs"`
		Outputs    []wireTensor  `json:"outputs,omitempty"`
		Parameters struct {
			BinaryDataOutput bool `json:"binary_data_output"`
		} `json:"parameters,omitzero"`
	}
	request.Parameters.BinaryDataOutput = isBinary && len(outputNames) == 0 // Triton cannot send FP16 as JSON.
	for _, name := range outputNames {
		output := wireTensor{Name: name}
		output.Parameters.BinaryData = isBinary
		request.Outputs = append(request.Outputs, output)
	}
	var binaryData []byte
	request.Inputs[0] = wireTensor{Name: input.Name, Datatype: input.Datatype, Shape: input.Shape}
	if isBinary {
		binaryData = input.AppendBinary(nil)
		request.Inputs[0].Parameters.BinaryDataSize = new(len(binaryData))
	} else {
		request.Inputs[0].Data = encodeJSONElements(input)
	}
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	header := http.Header{"Content-Type": {"application/json"}}
	if isBinary {
		header = http.Header{"Content-Type": {"application/octet-stream"}, jsonLengthHeader: {strconv.Itoa(len(body))}}
	}
	var reply struct{ Outputs []wireTensor }
	binaryData, err = c.sendRequest(ctx, c.getModelURL().JoinPath("infer"), header, append(body, binaryData...),
		int64(input.Shape[0])*maxResponseSize, &reply)
	if err != nil {
		return nil, err
	}
	return decodeOutputs(reply.Outputs, binaryData)
}

func encodeJSONElements(input *Input) []byte {
	if input.Datatype == DatatypeBytes {
		encoded, _ := json.Marshal(input.Files) // byte slices always encode, as base64
		return encoded
	}
	var elements [256][]byte
	for level := range elements {
		elements[level] = fmt.Appendf(nil, "%.4g,", input.getValue(level))
	}
	encoded := append(make([]byte, 0, len(input.Pixels)*len(elements[128])), '[')
	for _, level := range input.Pixels {
		encoded = append(encoded, elements[level]...)
	}
	return append(encoded[:len(encoded)-1], ']')
}

// decodeOutputs omits the outputs that are not numbers. The protocol allows flat or nested arrays.
func decodeOutputs(received []wireTensor, binaryData []byte) (outputs []Tensor, err error) {
	isSeparator := func(character rune) bool {
		return character == '[' || character == ']' || character == ',' || character <= ' '
	}
	for _, wire := range received {
		output := Tensor{Name: wire.Name, Datatype: wire.Datatype, Shape: wire.Shape}
		var data []byte
		if size := wire.Parameters.BinaryDataSize; size != nil {
			if *size < 0 || *size > len(binaryData) {
				return nil, fmt.Errorf("output %q has binary_data_size %d, but %d bytes follow", wire.Name, *size, len(binaryData))
			}
			data, binaryData = binaryData[:*size], binaryData[*size:]
		}
		if wire.Datatype == DatatypeBytes || wire.Datatype == "BOOL" {
			continue
		}
		if len(data) > 0 {
			if err := output.DecodeBinary(data); err != nil {
				return nil, err
			}
		}
		for field := range bytes.FieldsFuncSeq(wire.Data, isSeparator) {
			value, err := strconv.ParseFloat(string(field), 32)
			if err != nil {
				return nil, fmt.Errorf("output %q has the element %.20q, which is not a number", output.Name, field)
			}
			output.Values = append(output.Values, float32(value))
		}
		outputs = append(outputs, output)
	}
	return outputs, nil
}

func (c *client) getModelURL() *url.URL { return c.baseURL.JoinPath("v2", "models", c.config.Model) }

// sendRequest sends a GET, or a POST if there is a body. It decodes the response's JSON into result, and
// returns the binary tensors that follow.
func (c *client) sendRequest(ctx context.Context, target *url.URL, header http.Header, body []byte, maxSize int64,
	result any) (binaryData []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if body != nil {
		request.Method, request.Header = http.MethodPost, header
	}
	if c.config.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.config.Token)
	}
	response, err := c.http.Do(request)
	if err != nil {
		c.http.CloseIdleConnections() // Each of them could cost another timeout.
		err = fmt.Errorf("%w: check --inference-url and that the server is running", err)
		if isConnectionClosed(ctx, err) {
			err = &refusalError{error: err}
		}
		return nil, err
	}
	defer response.Body.Close()
	contents, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxSize))
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s answered %d %.200q: check --inference-model and the server's log", target.Redacted(),
			response.StatusCode, contents)
		// An overloaded server would take the same request later, and more requests would make it worse.
		if response.StatusCode != http.StatusTooManyRequests && response.StatusCode <= http.StatusNotImplemented {
			err = &refusalError{error: err, hasStatus: true}
		}
		return nil, err
	}
	if length, parseError := strconv.Atoi(response.Header.Get(jsonLengthHeader)); parseError == nil && length > 0 &&
		length <= len(contents) {
		contents, binaryData = contents[:length], contents[length:]
	}
	if err == nil {
		err = json.Unmarshal(contents, result)
	}
	if err != nil {
		return nil, fmt.Errorf("response of %s is not protocol JSON of at most %d bytes: %w", target.Redacted(), maxSize, err)
	}
	return binaryData, nil
}

// isConnectionClosed reports whether err of http.Client.Do is neither a timeout nor a failed dial. The status of a server that
// refuses a request without reading its body can be lost to the failed write.
func isConnectionClosed(ctx context.Context, err error) bool {
	requestError, _ := errors.AsType[*url.Error](err)
	operationError, isOperation := errors.AsType[*net.OpError](err)
	return ctx.Err() == nil && !requestError.Timeout() && (!isOperation || operationError.Op != "dial")
}
