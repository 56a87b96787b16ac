package controlclient

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/cluster"
)

// The cluster's model is part of the control state, so it is replicated and backed up, and a new detect node needs no
// other node. Both kinds need cluster.FormatVersion3.
const (
	// ModelKind has one cluster.Model under modelKey, and is in every view.
	ModelKind = "model/1"
	// ModelChunkKind has the file in order, under the keys SHA256/INDEX. Detect nodes fetch these.
	ModelChunkKind = "model_chunk/1"
	// MaxModelBytes lets two models fit one message, while one replaces the other.
	MaxModelBytes = 24 << 20

	modelKey = "current"
	// chunkConcurrency lets chunks share commits.
	chunkConcurrency = 8
)

// ComputeModelDigest returns cluster.Model.SHA256 of a file.
func ComputeModelDigest(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:])
}

// GetModel returns the view's model, or the zero value.
func (v *view) GetModel() (model cluster.Model) {
	document, _ := v.GetDocument(ModelKind, modelKey)
	if Decoder.Unmarshal(document.Value, &model) != nil {
		return cluster.Model{}
	}
	return model
}

// GetModelRevision changes with the result of GetModel. It is zero until a model has been set.
func (v *view) GetModelRevision() int64 {
	document, _ := v.GetDocument(ModelKind, modelKey)
	return document.Revision
}

// HasModel reports whether a camera with the inference detector can be analyzed once the detect nodes are up.
func (v *view) HasModel() bool {
	return v.GetModel().SHA256 != "" || slices.ContainsFunc(v.ListNodes(cluster.RoleDetect), func(node cluster.Node) bool {
		return node.Capacity.HasModel && !node.IsLeaving()
	})
}

// GetClassCount returns the largest cluster.Capacity.ClassCount of the detect nodes.
func (v *view) GetClassCount() (classCount int) {
	for _, node := range v.ListNodes(cluster.RoleDetect) {
		if !node.IsLeaving() {
			classCount = max(classCount, node.Capacity.ClassCount)
		}
	}
	return classCount
}

func runForChunks(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(chunkConcurrency)
	for index := range count {
		group.Go(func() error { return run(ctx, index) })
	}
	return group.Wait()
}

func getChunkKey(model cluster.Model, index int) string { return fmt.Sprint(model.SHA256, "/", index) }

// SetModel stores a model with its file, or removes it with the zero value. The guards keep a concurrent call from
// deleting a chunk of the model that wins.
func (c *Client) SetModel(ctx context.Context, model cluster.Model, data []byte) error {
	chunks := slices.Collect(slices.Chunk(data, MaxDocumentBytes))
	guards := make([]Document, len(chunks))
	err := runForChunks(ctx, len(chunks), func(ctx context.Context, index int) (err error) {
		guards[index], err = c.PutDocument(ctx, ModelChunkKind, getChunkKey(model, index), chunks[index], AnyRevision)
		guards[index].Value = nil
		return err
	})
	if err != nil {
		return err
	}
	value, err := cbor.Marshal(model)
	if err != nil {
		return err
	}
	stored, err := c.PutDocument(ctx, ModelKind, modelKey, value, AnyRevision, guards...)
	if err != nil {
		return err
	}
	unused := slices.DeleteFunc(c.ListDocuments(ModelChunkKind), func(chunk Document) bool {
		return strings.HasPrefix(chunk.Key, model.SHA256+"/")
	})
	// The model is set whatever happens here, and the next call deletes the chunks that remain.
	_ = runForChunks(ctx, len(unused), func(ctx context.Context, index int) error {
		return c.DeleteDocument(ctx, ModelChunkKind, unused[index].Key, AnyRevision, stored)
	})
	return nil
}

// FetchModelFile reads and verifies the file of model.
func (c *Client) FetchModelFile(ctx context.Context, model cluster.Model) ([]byte, error) {
	chunks := make([][]byte, (model.Size+MaxDocumentBytes-1)/MaxDocumentBytes)
	err := runForChunks(ctx, len(chunks), func(ctx context.Context, index int) error {
		chunk, err := c.FetchDocument(ctx, ModelChunkKind, getChunkKey(model, index))
		chunks[index] = chunk.Value
		return err
	})
	data := slices.Concat(chunks...)
	if digest := ComputeModelDigest(data); err == nil && digest != model.SHA256 {
		err = fmt.Errorf("the stored model has the SHA-256 %s, expected %s: run `faircam model set` again", digest, model.SHA256)
	}
	return data, err
}
