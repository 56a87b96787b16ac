package gateway

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestSearchForSignedExportsFindsThoseOfSeveralCameras(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	start := f.getTime()
	f.recordFrames("a", newOpaqueFrames(start, 2*time.Second, 100), 25)
	f.advanceClock(time.Minute)
	response := f.get(fmt.Sprintf("/case.zip?camera=a&start=%s&end=%s", start, start.Add(time.Second)))
	require.Equal(t, http.StatusOK, response.status, response.body)
	for _, action := range []string{"export_case", "export_evidence_zip", "export_evidence"} {
		clitest.WaitUntil(t, action+" finds the export", func() bool {
			return len(listPages[api.AuditEntry](t, f.client, "/audit", "action="+action)) > 0
		})
	}
	require.Empty(t, listPages[api.AuditEntry](t, f.client, "/audit", "action=view_live"))
}

func TestMistypedActionIsRefusedWithTheSimilarOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, action := range []string{"export-evidence", "Export_Evidence", "exprt_evidence"} {
		response := f.get("/audit?action=" + action)
		require.Equal(t, http.StatusUnprocessableEntity, response.status, response.body)
		require.Contains(t, response.body, "such as export_evidence,")
	}
	for action, related := range relatedActions {
		require.Subset(t, f.server.router.operationIDs, append([]string{action}, related...))
	}
	for id := range operationNotes {
		require.Contains(t, f.server.router.operationIDs, id)
	}
}
