package control

import (
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// stagedUploadLifetime follows the latest page of an upload. It covers the retries of the request that takes the pages.
const stagedUploadLifetime = time.Minute

// documentStage keeps the pages of documents that precede a controlclient.RecoverRequest. A new leader has none.
type documentStage map[uint64]*stagedUpload

type stagedUpload struct {
	pages     map[int][]controlclient.Document
	updatedAt time.Time
}

func (s documentStage) addPage(page *controlclient.DocumentPage) {
	if s[page.UploadID] == nil {
		s[page.UploadID] = &stagedUpload{pages: map[int][]controlclient.Document{}}
	}
	s[page.UploadID].pages[page.Index], s[page.UploadID].updatedAt = page.Documents, time.Now()
}

// completeRequest gives request its pages, or fails if one is missing.
func (s documentStage) completeRequest(request *controlclient.RecoverRequest) *controlclient.Error {
	if request.PageCount == 0 {
		return nil
	}
	upload := s[request.UploadID]
	if upload == nil || len(upload.pages) != request.PageCount {
		return controlclient.ErrConflict.WithMessage("the control leader has changed during the upload, and nothing is merged: repeat it")
	}
	for _, index := range slices.Sorted(maps.Keys(upload.pages)) {
		request.Documents = append(request.Documents, upload.pages[index]...)
	}
	return nil
}

func (s documentStage) deleteExpiredUploads() {
	maps.DeleteFunc(s, func(_ uint64, upload *stagedUpload) bool { return time.Since(upload.updatedAt) > stagedUploadLifetime })
}
