// Command schema prints the OpenAPI schemas of the API types that the console uses. `make web-types` turns them into
// TypeScript, so that the type checker finds a console that disagrees with the API.
package main

import (
	"encoding/json"
	"log"
	"os"
	"reflect"

	"github.com/danielgtaylor/huma/v2"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/cameracsv"
)

// rootTypes bring the types of their fields with them.
var rootTypes = []any{
	api.Activity{},
	api.AuditEntry{}, api.Camera{}, api.CameraSpec{}, api.Cell{}, api.Coverage{}, api.FeedState{}, api.Layout{}, api.Loss{},
	api.Output{}, api.OutputRefusal{}, api.ProbeResult{}, api.Retention{}, api.Session{},
	api.Availability{}, api.Escalation{}, api.ResponseSummary{}, api.Site{}, api.Status{},
	api.StatusSample{}, api.Timeline{}, api.Token{}, api.UnreachableVideo{}, api.User{},
	api.Authorization{}, api.AuthorizationCode{}, api.Group{}, api.IdentityProvider{},
	api.PTZCommand{}, api.PTZState{}, api.SubstreamSettings{},
	cameracsv.ImportRequest{}, cameracsv.ImportResult{},
}

func main() {
	huma.DefaultArrayNullable = false // Replies have [] for an empty list.
	registry := huma.NewMapRegistry("#/components/schemas/", huma.DefaultSchemaNamer)
	for _, value := range rootTypes {
		registry.Schema(reflect.TypeOf(value), true, "")
	}
	document := map[string]any{"openapi": "3.1.0", "components": map[string]any{"schemas": registry.Map()}}
	if err := json.NewEncoder(os.Stdout).Encode(document); err != nil {
		log.Fatal(err)
	}
}
