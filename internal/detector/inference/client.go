package inference

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

const (
	requestTimeout  = 10 * time.Second
	maxResponseSize = 16 << 20
	// The binary tensor data extension appends the tensor to the JSON request.
	binaryExtension    = "binary_tensor_data"
	jsonLengthHeader   = "Inference-Header-Content-Length"
	maxIdleConnections = 64
)

// tensor is the protocol's $metadata_tensor, $request_input and $response_output.
type tensor struct {
	Name       string          `json:"name"`
	Datatype   string          `json:"datatype"`
	Shape      []int           `json:"shape"`
	Parameters map[string]any  `json:"parameters,omitempty"`
	Data       json.RawMessage `json:"data,omitempty"`
}

// client speaks the HTTP/REST form of the Open Inference Protocol.
type client struct {
	http    *http.Client
	baseURL *url.URL
	config  Config
}

func newClient(config Config) (*client, error) {
	baseURL, err := url.Parse(config.URL)
	if err != nil || baseURL.Host == "" || baseURL.Scheme != "http" && baseURL.Scheme != "https" {
		return nil, fmt.Errorf("--inference-url %q is invalid: use the server's REST address, such as http://triton:8000",
			config.URL)
	}
	return &client{baseURL: baseURL, config: config, http: &http.Client{
		Timeout:       requestTimeout,
		Transport:     &http.Transport{MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: time.Minute},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

// fetchInputFormat reads the server's and the model's metadata.
func (c *client) fetchInputFormat(ctx context.Context) (*inputFormat, error) {
	var server struct{ Extensions []string }
	if c.config.Encoding == EncodingAuto {
		if err := c.sendRequest(ctx, c.baseURL.JoinPath("v2"), nil, nil, &server); err != nil {
			return nil, err
		}
	}
	var model struct{ Inputs []tensor }
	if err := c.sendRequest(ctx, c.getModelURL(), nil, nil, &model); err != nil {
		return nil, err
	}
	if len(model.Inputs) != 1 {
		return nil, fmt.Errorf("its metadata lists %d inputs: use a model with one image input", len(model.Inputs))
	}
	return newInputFormat(model.Inputs[0], c.config.Encoding == EncodingBinary ||
		slices.Contains(server.Extensions, binaryExtension), c.config.PixelMaximum)
}

// runInference returns the model's outputs. binaryData is the input's contents unless input.Data is.
func (c *client) runInference(ctx context.Context, input tensor, binaryData []byte) ([]tensor, error) {
	body, err := json.Marshal(map[string][]tensor{"inputs": {input}})
	if err != nil {
		return nil, err
	}
	header := http.Header{"Content-Type": {"application/json"}}
	if binaryData != nil {
		header = http.Header{"Content-Type": {"application/octet-stream"}, jsonLengthHeader: {strconv.Itoa(len(body))}}
	}
	var reply struct{ Outputs []tensor }
	err = c.sendRequest(ctx, c.getModelURL().JoinPath("infer"), header, append(body, binaryData...), &reply)
	return reply.Outputs, err
}

func (c *client) getModelURL() *url.URL { return c.baseURL.JoinPath("v2", "models", c.config.Model) }

// sendRequest sends a GET, or a POST if there is a body, and decodes the JSON response into result.
func (c *client) sendRequest(ctx context.Context, target *url.URL, header http.Header, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	if body != nil {
		request.Method, request.Header = http.MethodPost, header
	}
	if c.config.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.config.Token)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return fmt.Errorf("%w: check --inference-url and that the server is running", err)
	}
	defer response.Body.Close()
	contents, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponseSize))
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %d %.200q: check --inference-model and the server's log", target.Redacted(),
			response.StatusCode, contents)
	}
	if err == nil {
		err = json.Unmarshal(contents, result)
	}
	if err != nil {
		return fmt.Errorf("response of %s is not protocol JSON of at most %d bytes: %w", target.Redacted(), maxResponseSize,
			err)
	}
	return nil
}
