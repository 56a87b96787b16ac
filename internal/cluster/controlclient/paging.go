package controlclient

import (
	"context"
	"iter"
	"math/rand/v2"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// MaxPageBytes bounds the estimated size of the cameras or the documents in one message. It leaves a factor of eight below
	// rpc.MaxMessageSize for the error of the estimates, and for an object that is a page by itself.
	MaxPageBytes = 8 << 20
	// maxUploadedDocumentBytes is the size above which an upload sends its documents ahead, in pages.
	maxUploadedDocumentBytes = 4 * MaxPageBytes
)

// DocumentPage is a part of RecoverRequest.Documents. The leader keeps it in memory until that request arrives.
type DocumentPage struct {
	UploadID  uint64     `cbor:"UploadID"`
	Index     int        `cbor:"Index"`
	Documents []Document `cbor:"Documents"`
}

// EstimateCameraBytes returns about the encoded size of camera. It counts the lists that grow with time.
func EstimateCameraBytes(camera *cluster.Camera) int {
	const fixedBytes, epochBytes, holdBytes, entryBytes = 2048, 96, 192, 64
	size := fixedBytes + entryBytes*(len(camera.Losses)+len(camera.ReleasedHolds)+len(camera.Removals)+len(camera.PrunedIntervals))
	for index := range camera.Epochs {
		epoch := &camera.Epochs[index]
		size += epochBytes + len(epoch.Owner)
		for _, member := range epoch.Nodeset {
			size += len(member)
		}
	}
	for index := range camera.Holds {
		size += holdBytes + len(camera.Holds[index].Reason)
	}
	return size
}

// EstimateDocumentBytes returns about the encoded size of document.
func EstimateDocumentBytes(document Document) int {
	const fixedBytes = 64
	return fixedBytes + len(document.Kind) + len(document.Key) + len(document.Value)
}

// CountFirstPage returns how many of items fit into one message, which is at least one if there is any.
func CountFirstPage[Item any](items []Item, estimateBytes func(Item) int) (count int) {
	for size := 0; count < len(items); count++ {
		if size += estimateBytes(items[count]); size > MaxPageBytes && count > 0 {
			break
		}
	}
	return count
}

// splitIntoPages also limits a page to maxCount items, which bounds the time for which the leader applies it.
func splitIntoPages[Item any](items []Item, maxCount int, estimateBytes func(Item) int) iter.Seq[[]Item] {
	return func(yield func([]Item) bool) {
		for len(items) > 0 {
			count := CountFirstPage(items[:min(len(items), maxCount)], estimateBytes)
			if !yield(items[:count]) {
				return
			}
			items = items[count:]
		}
	}
}

// stageDocuments moves the documents of request into pages, if they may not fit into it. A merge needs them all at once,
// because it takes an absent one for deleted.
func (c *Client) stageDocuments(ctx context.Context, request *RecoverRequest) error {
	size := 0
	for _, document := range request.Documents {
		size += EstimateDocumentBytes(document)
	}
	if size <= maxUploadedDocumentBytes {
		return nil
	}
	request.UploadID = rand.Uint64()
	for documents := range splitIntoPages(request.Documents, len(request.Documents), EstimateDocumentBytes) {
		page := DocumentPage{UploadID: request.UploadID, Index: request.PageCount, Documents: documents}
		if _, err := c.call(ctx, Request{StageDocuments: &page}); err != nil {
			return err
		}
		request.PageCount++
	}
	request.Documents = nil
	return nil
}
