package gateway

import (
	"net/http"

	"github.com/faircam/faircam/internal/api"
)

// maxListedItemCount bounds the cameras, users and tokens in all replies that are being built or sent. An item takes
// about 3 KB until its reply is written.
const maxListedItemCount = 4 * api.MaxPageSize

// reserveListItems waits until itemCount more items fit in maxListedItemCount. They are released after the reply.
func (s *server) reserveListItems(call *request, itemCount int) error {
	if s.listBudget.Acquire(call, int64(itemCount)) != nil {
		return newProblem(http.StatusServiceUnavailable,
			"this gateway is sending other long lists: retry, or use another gateway")
	}
	call.listedItemCount += int64(itemCount)
	return nil
}
