package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"

	"github.com/danielgtaylor/huma/v2"

	"github.com/faircam/faircam/internal/api"
)

// cameraBatchBody is an api.CameraBatch that is validated one item at a time, so that the memory for validation does
// not grow with the body.
type cameraBatchBody struct {
	Items batchItems `json:"items"`
}

type batchItems []json.RawMessage

// Schema implements huma.SchemaProvider.
func (cameraBatchBody) Schema(registry huma.Registry) *huma.Schema {
	return registry.Schema(reflect.TypeFor[api.CameraBatch](), true, "")
}

// UnmarshalJSON exempts the body from maxBodyValueCount, which decodeCameras applies to each item.
func (b *cameraBatchBody) UnmarshalJSON(data []byte) error {
	type plainBody cameraBatchBody
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode((*plainBody)(b)); err != nil || b.Items != nil {
		return err
	}
	return errors.New(`it has no items: send {"items": [CAMERA, ...]}`)
}

// UnmarshalJSON stops at the first item above api.MaxBatchSize.
func (items *batchItems) UnmarshalJSON(data []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	if token, _ := decoder.Token(); token != json.Delim('[') && token != nil {
		return errors.New("items is not a list: send a list of cameras")
	}
	for *items = (batchItems{}); decoder.More(); {
		if len(*items) == api.MaxBatchSize {
			return fmt.Errorf("items has more than %d cameras: split it", api.MaxBatchSize)
		}
		*items = append(*items, nil)
		if err := decoder.Decode(&(*items)[len(*items)-1]); err != nil {
			return err
		}
	}
	return nil
}

// decodeCameras checks the items against their schema, and stops after maxReportedFieldErrors.
func (s *cameraService) decodeCameras(items batchItems) ([]api.CameraInput, error) {
	schema := s.schemas.Map()["CameraInput"]
	cameras, result := make([]api.CameraInput, len(items)), &huma.ValidateResult{}
	for index := 0; index < len(items) && len(result.Errors) < maxReportedFieldErrors; index++ {
		path := huma.NewPathBuffer(nil, 0)
		path.Push("body.items")
		path.PushIndex(index)
		var parsed any
		err := unmarshalBody(items[index], &parsed)
		if err == nil {
			huma.Validate(s.schemas, schema, path, huma.ModeWriteToServer, parsed, result)
		}
		if err == nil && len(result.Errors) == 0 {
			err = json.Unmarshal(items[index], &cameras[index])
		}
		if err != nil {
			result.Add(path, nil, err.Error())
		}
	}
	if len(result.Errors) > 0 {
		return nil, huma.NewError(http.StatusUnprocessableEntity, "", result.Errors...)
	}
	return cameras, nil
}
