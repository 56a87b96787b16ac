package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const maxSuggestedActionCount = 5

// checkAction refuses an action that is none of operationIDs, and names those that share the most pairs of letters with it.
func checkAction(action string, operationIDs []string) error {
	if slices.Contains(operationIDs, action) {
		return nil
	}
	typed := strings.ToLower(fmt.Sprintf("%.100s", action))
	countSharedPairs := func(id string) (count int) {
		for index := 2; index <= len(typed); index++ {
			if strings.Contains(id, typed[index-2:index]) {
				count++
			}
		}
		return count
	}
	similar := slices.SortedFunc(slices.Values(operationIDs), func(a, b string) int {
		return cmp.Or(countSharedPairs(b)-countSharedPairs(a), len(a)-len(b), strings.Compare(a, b))
	})
	return newFieldProblem("query.action", action, "no operation has this ID: use one of GET /openapi.json, such as "+
		strings.Join(similar[:min(len(similar), maxSuggestedActionCount)], ", "))
}
