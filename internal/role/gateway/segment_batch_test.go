package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/media/segment"
)

// readBatch returns the checksum of each segment, or the status of its error.
func readBatch(t *testing.T, client *apiclient.Client, names ...string) map[string]any {
	results := map[string]any{}
	_, err := client.ReadSegmentBatch(t.Context(), names, nil, func(name string, body []byte, readError error) {
		require.NotContains(t, results, name)
		if results[name] = segment.ComputeChecksum(body); readError != nil {
			results[name] = apiclient.GetStatusCode(readError)
		}
	})
	require.NoError(t, err)
	return results
}

func TestBatchHasTheResultAndTheAuditEntryOfEachSegment(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	expected, names := map[string]any{"a/9-9": http.StatusNotFound}, []string{"a/9-9"}
	for camera, site := range map[string]string{"a": "east", "b": "west"} {
		f.recordFrames(camera, newOpaqueFrames(f.putCamera(camera, site), 4*time.Second, 5000), 25)
		for _, listed := range listPages[api.Segment](t, f.client, "/cameras/"+camera+"/segments", "") {
			expected[camera+"/"+listed.ID], names = listed.CRC32C, append(names, camera+"/"+listed.ID)
		}
	}
	require.Equal(t, expected, readBatch(t, f.client, names...))
	for _, query := range []string{"camera=a&site=east", "camera=b&site=west"} {
		waitUntil(t, query, func() bool {
			return len(listPages[api.AuditEntry](t, f.client, "/audit", "action=read_segment_batch&"+query)) == 4
		})
	}

	east, tooMany := f.createToken("viewer", "east").Token, make([]string, api.MaxSegmentBatchLength+1)
	for index := range tooMany {
		tooMany[index] = fmt.Sprint("a/1-", index+1)
	}
	for ids, status := range map[string]int{
		"a/1-1": 200, "a/1-1,b/1-1": 403, "a/1-1,c/1-1": 404, "": 422, "a": 422, "a/first": 422, strings.Join(tooMany, ","): 422,
	} {
		require.Equal(t, status, f.send(east, http.MethodGet, "/segments.tar?id="+ids, "").status, "%.20s", ids)
	}
	require.Equal(t, http.StatusOK, f.send(east, http.MethodHead, "/segments.tar?id=a/1-1,a/1-2,a/1-3,a/1-4", "").status)

	for _, stop := range f.stopRecord {
		stop()
	}
	require.Equal(t, map[string]any{"a/1-1": http.StatusServiceUnavailable}, readBatch(t, f.client, "a/1-1"))
}
