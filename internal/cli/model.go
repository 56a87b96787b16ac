package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	// modelTimeout bounds each of the download, the gateway's check and the wait for the detect nodes.
	modelTimeout      = 2 * time.Minute
	modelPollInterval = 200 * time.Millisecond
)

// ModelCommand is `faircam model`.
type ModelCommand struct {
	Set     modelSetCommand    `cmd:"" help:"Give every detect node a person model. New cameras then default to the inference detector."`
	Show    modelShowCommand   `cmd:"" help:"Show the model, and its state on each detect node."`
	Remove  modelRemoveCommand `cmd:"" help:"Return the detect nodes to the models of their own flags."`
	Options `embed:""`
}

type modelSetCommand struct {
	Source       string   `arg:"" name:"file-or-url" help:"ONNX file of up to 24 MiB. This command downloads a URL."`
	Format       string   `placeholder:"NAME" help:"Layout of the model's output, such as yolox or yolov8. Default: from its shapes."`
	ChannelOrder string   `placeholder:"ORDER" help:"rgb or bgr. Default: that of the format."`
	PixelMaximum float64  `help:"Value of a fully bright channel. Default: that of the format."`
	Labels       []string `placeholder:"NAME" help:"Class names by index. Default: the file's, or COCO's for 80 classes."`
}

// openSource also returns a name without a URL's credentials and query.
func (c *modelSetCommand) openSource(ctx context.Context) (_ io.ReadCloser, name string, _ error) {
	address, err := url.Parse(c.Source)
	if err != nil || address.Scheme != "http" && address.Scheme != "https" {
		file, err := os.Open(c.Source)
		return file, path.Base(c.Source), err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.Source, nil)
	if err != nil {
		return nil, "", err
	}
	response, err := (&http.Client{Timeout: modelTimeout}).Do(request)
	if err != nil {
		return nil, "", err
	}
	if response.StatusCode != http.StatusOK {
		_ = response.Body.Close()
		return nil, "", fmt.Errorf("%s answered %s: check the URL", address.Redacted(), response.Status)
	}
	return response.Body, path.Base(address.Path), nil
}

func (c *modelSetCommand) Run(ctx context.Context, s *Session) error {
	source, name, err := c.openSource(ctx)
	if err != nil {
		return fmt.Errorf("read the model: %w", err)
	}
	defer source.Close()
	upload := api.ModelUpload{Name: name, ModelLayout: api.ModelLayout{
		Format: c.Format, ChannelOrder: c.ChannelOrder, PixelMaximum: c.PixelMaximum, Labels: c.Labels,
	}}
	if upload.Data, err = io.ReadAll(io.LimitReader(source, controlclient.MaxModelBytes+1)); err != nil {
		return fmt.Errorf("read the model: %w", err)
	} else if len(upload.Data) > controlclient.MaxModelBytes {
		return fmt.Errorf("%s exceeds %s: use a smaller model, or give it to each detect node with --inference-model-file", name,
			humanize.IBytes(controlclient.MaxModelBytes))
	}
	client := s.WithExtraTimeout(modelTimeout)
	defer client.Close()
	var model api.Model
	if err := client.Call(ctx, http.MethodPut, "/model", nil, upload, &model); err != nil {
		return err
	}
	isLoading := func(node api.NodeModel) bool { return node.State == api.ModelLoading }
	for deadline := time.Now().Add(modelTimeout); slices.ContainsFunc(model.Nodes, isLoading) && time.Now().Before(deadline); {
		concurrency.Sleep(ctx, modelPollInterval)
		if model, err = fetchModel(ctx, s); err != nil {
			return err
		}
	}
	for _, node := range model.Nodes {
		if node.State != api.ModelLoaded {
			return fmt.Errorf("the model is stored, but on %s it is %s: see `faircam model show`", node.Node,
				joinNonEmpty(node.State, node.Message))
		}
	}
	return s.printResult(model, "Detect nodes that run %s: %d. New cameras use it; switch another with "+
		"`faircam camera set ID --detector inference`.", model.Name, len(model.Nodes))
}

func fetchModel(ctx context.Context, s *Session) (model api.Model, err error) {
	err = s.Call(ctx, http.MethodGet, "/model", nil, nil, &model)
	return model, err
}

type modelShowCommand struct{}

func (modelShowCommand) Run(ctx context.Context, s *Session) error {
	model, err := fetchModel(ctx, s)
	if err != nil {
		return err
	}
	if s.asJSON {
		return printJSON(model)
	}
	rows := [][]any{{"Model", "not set"}}
	if model.SHA256 != "" {
		rows = [][]any{{"Model", model.Name}, {"Size", humanize.IBytes(uint64(model.Size))}, {"SHA-256", model.SHA256}}
	}
	for _, node := range model.Nodes {
		rows = append(rows, []any{node.Node, joinNonEmpty(node.State, node.Message)})
	}
	return printRows(rows)
}

type modelRemoveCommand struct{}

func (modelRemoveCommand) Run(ctx context.Context, s *Session) error {
	if err := s.Call(ctx, http.MethodDelete, "/model", nil, nil, nil); err != nil {
		return err
	}
	return s.printResult(removal{"model"}, "Removed the model. A detect node without its own now fails the inference detector.")
}
