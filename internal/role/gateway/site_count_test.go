package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLongSiteNamesFitOrAreRefusedByField(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for character, expected := range map[string]int{"a": http.StatusOK, "駅": http.StatusUnprocessableEntity} {
		sites := make([]string, 250)
		for index := range sites {
			sites[index] = fmt.Sprintf("%s%03d", strings.Repeat(character, 197), index)
		}
		encoded, err := json.Marshal(sites)
		require.NoError(t, err)
		for _, call := range [][3]string{
			{http.MethodPut, "/users/alice", `"role":"viewer"`},
			{http.MethodPost, "/tokens", `"role":"viewer","name":"wall"`},
			{http.MethodPut, "/outputs/dispatch", `"url":"http://127.0.0.1:1/"`},
		} {
			response := f.send(getAdminToken(), call[0], call[1], fmt.Sprintf(`{%s,"sites":%s}`, call[2], encoded))
			require.Equal(t, expected/100, response.status/100, "%s: %.300s", call[1], response.body)
			if expected != http.StatusOK {
				require.Contains(t, response.body, `"location":"body.sites"`, call[1])
			}
		}
	}
}
