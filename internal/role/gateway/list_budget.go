package gateway

import (
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/faircam/faircam/internal/api"
)

const (
	// maxListedItemCount bounds the cameras, users, tokens, holds, segments and events in all replies that are being
	// built or sent. An item takes about 3 KB until its reply is written.
	maxListedItemCount = 4 * api.MaxPageSize
	// unreservedItemCount is the number of events or segments that a list reads before it needs a reservation.
	unreservedItemCount = 1000
	// maxShortListItemCount bounds the items of the replies without a reservation, which slow readers keep in memory.
	maxShortListItemCount = 20 * api.MaxPageSize
	itemsPerListSlot      = unreservedItemCount / reservedSlotsPerClient
)

// listLimiter bounds the memory of the lists that are being built or sent.
type listLimiter struct {
	listSlots  *slotLimit
	listBudget *semaphore.Weighted
}

// reserveListItems waits until itemCount more items fit in maxListedItemCount. They are released after the reply.
func (l *listLimiter) reserveListItems(call *request, itemCount int) error {
	if l.listBudget.Acquire(call, int64(itemCount)) != nil {
		return newListBudgetProblem()
	}
	call.listedItemCount += int64(itemCount)
	return nil
}

// releaseListItems returns the part of a reservation that the reply does not need.
func (l *listLimiter) releaseListItems(call *request, itemCount int) {
	call.listedItemCount -= int64(itemCount)
	l.listBudget.Release(int64(itemCount))
}

// reserveShortList accounts for a list that has been read without a reservation. It never waits.
func (l *listLimiter) reserveShortList(call *request, itemCount int) error {
	count := itemCount / itemsPerListSlot
	if count > 0 && !l.listSlots.acquireSlots(call.getClientKey(), count) {
		return newListBudgetProblem()
	}
	call.listSlotCount += count
	return nil
}

// releaseLists ends the call's reservations.
func (l *listLimiter) releaseLists(call *request) {
	l.listBudget.Release(call.listedItemCount)
	if call.listSlotCount > 0 {
		l.listSlots.releaseSlots(call.getClientKey(), call.listSlotCount)
	}
	call.listedItemCount, call.listSlotCount = 0, 0
}

func newListBudgetProblem() error {
	return newProblem(http.StatusServiceUnavailable,
		"this gateway is sending other long lists: retry, or use another gateway")
}
