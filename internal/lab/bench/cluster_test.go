package bench

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

func TestClockIsMeasuredAgainAfterAStep(t *testing.T) {
	var requestCount atomic.Int64
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		status := api.Status{Time: time.Now()}
		if requestCount.Add(1) > clockSampleCount/2 {
			status.Time = status.Time.Add(time.Hour)
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(status))
	}))
	defer gateway.Close()
	attached := &testCluster{}
	require.NoError(t, attached.connectGateways(apiclient.Options{URLs: []string{gateway.URL}, Token: "token"}))
	defer attached.close()

	measured, err := attached.measureClock(t.Context())
	require.NoError(t, err)
	assert.InDelta(t, time.Hour, measured.Offset, float64(measured.ErrorBound+maxClockJitter))
}
